package handoff_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const sumOfLarge = "SELECT sum(id) FROM public.large"

// loseTruncates fails over to west, which lacks two TRUNCATEs of a large table and the writes around them.
func (o operator) loseTruncates() {
	t := o.t
	o.run("east", 0, "CREATE TABLE public.large (id int PRIMARY KEY, pad text)", "INSERT INTO public.large SELECT i, repeat('x', 200) FROM generate_series(1, 10000) i")
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(t.Context(), "agent:east"))
	o.awaitWrite("east", 0, `DELETE FROM public.large WHERE id < 5; TRUNCATE public.large; INSERT INTO public.large VALUES (1), (-1);
		SET tidemark.small_table_size = 0; TRUNCATE public.large; INSERT INTO public.large VALUES (2), (-2)`)
	o.loseEast()
	o.run("west", 0, "DELETE FROM public.large WHERE id = 5000")
	pgtest.Must(t, o.Start(t.Context(), "east"))
}

func TestARejoinTakesOnlyATruncatedTableFromTheArchive(t *testing.T) {
	o := withNotes(t, 1)
	o.loseTruncates()
	o.expectRejoin("west", "2")
	if sum := o.ask("east", 0, sumOfLarge); sum != 50_000_000 || o.timesLogged("agent:east-n0-a", "tables=1 ") != 1 {
		t.Fatalf("one table should have been restored, and its ids add up to %d", sum)
	}
}

func TestARejoinWithNoArchiveCopiesTheNodeAfterALostTruncate(t *testing.T) {
	o := withTunedNotes(t, 1, func(c *config.Config) { shortLease(c); c.Archive.URL = "" })
	o.loseTruncates()
	if out := o.must("rejoin --yes --json"); !strings.Contains(out, "truncated a large table, and there is no archive") {
		t.Fatalf("the rejoin should copy the node, and gave %s", out)
	}
	o.awaitPoint("west")
	if sum := o.ask("east", 0, sumOfLarge); sum != 50_000_000 {
		t.Fatalf("the ids add up to %d", sum)
	}
}
