package handoff_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const sumOfLarge = "SELECT sum(id) FROM public.large"

// awaitShortcuts waits until east destroys the rows of a large table without logging them, as it does once west has a base snapshot.
func (o operator) awaitShortcuts() {
	pgtest.Eventually(o.t, "the primary has heard of the base snapshot", func() bool { return o.ask("east", 0, "SELECT count(*) FROM tidemark.unbased_twin") == 0 })
}

// loseTruncates fails over to west, which lacks two TRUNCATEs of a large table and the writes around them.
func (o operator) loseTruncates() {
	t := o.t
	o.run("east", 0, "CREATE TABLE public.large (id int PRIMARY KEY, pad text)", "INSERT INTO public.large SELECT i, repeat('x', 200) FROM generate_series(1, 10000) i")
	o.awaitPoint("east")
	o.awaitShortcuts()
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

func TestARejoinTakesOnlyTheSchemasOfALostMigrationFromTheArchive(t *testing.T) {
	const layout = `CREATE SCHEMA %[1]s; CREATE TYPE %[1]s.mood AS ENUM ('ok');
		CREATE TABLE %[1]s.t (id serial PRIMARY KEY, legacy text DEFAULT 'kept', m %[1]s.mood DEFAULT 'ok') PARTITION BY RANGE (id);
		CREATE TABLE %[1]s.low PARTITION OF %[1]s.t FOR VALUES FROM (0) TO (100); CREATE TABLE %[1]s.high PARTITION OF %[1]s.t DEFAULT;
		CREATE VIEW %[1]s.v AS SELECT id FROM %[1]s.t; GRANT USAGE ON SCHEMA %[1]s TO PUBLIC; INSERT INTO %[1]s.t SELECT generate_series(1, 3000);`
	const published = `ALTER TABLE %[1]s.t ADD fee int DEFAULT 1; CREATE INDEX ON %[1]s.t (fee); GRANT SELECT ON %[1]s.v TO PUBLIC; COMMENT ON COLUMN %[1]s.t.fee IS 'new';`
	const files = `SELECT sum(relfilenode::bigint) FROM pg_class WHERE relnamespace = 'spared'::regnamespace`
	onBoth := func(sql string) string { return fmt.Sprintf(sql, `"Hit"`) + fmt.Sprintf(sql, "spared") }
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: shortLease, Populate: func(ctx context.Context, lab *rig.Lab) error {
		return trial.Exec(ctx, lab.Leaders("east")[0].Conninfo, "CREATE TABLE public.notes (note text)", onBoth(layout))
	}})
	o.awaitPoint("east")
	o.awaitArchived(o.head().Number)
	o.awaitWrite("east", 0, "SET tidemark.small_table_size = '16kB';"+onBoth(published))
	o.awaitPoint("east")
	o.awaitShortcuts()
	before := o.ask("east", 0, files)

	pgtest.Must(t, o.Kill(t.Context(), "agent:east"))
	o.awaitWrite("east", 0, `SET tidemark.small_table_size = '16kB'; UPDATE "Hit".t SET fee = 2; ALTER TABLE "Hit".t DROP legacy, ADD more int DEFAULT 3;
		DROP TABLE "Hit".high; DROP VIEW "Hit".v; REVOKE USAGE ON SCHEMA "Hit" FROM PUBLIC; CREATE SCHEMA added CREATE TABLE t (); DELETE FROM spared.t WHERE id < 9`)
	o.loseEast()
	pgtest.Must(t, o.Start(t.Context(), "east"))
	o.expectRejoin("west", "2") // its deep verification compares the schemas too
	if o.ask("east", 0, files) != before || o.timesLogged("agent:east-n0-a", "tables=2 ") != 1 {
		t.Fatal("the other schema should have been left alone")
	}

	t.Log("a schema that another depends on cannot be restored alone")
	o.awaitWrite("west", 0, `CREATE OR REPLACE VIEW spared.across AS TABLE "Hit".v`)
	o.awaitPoint("west")
	pgtest.Must(t, o.Kill(t.Context(), "agent:west"))
	o.awaitWrite("west", 0, `CREATE INDEX IF NOT EXISTS lost ON "Hit".t (legacy)`)
	pgtest.Must(t, o.Kill(t.Context(), "west"))
	o.insist("failover --yes --to east")
	pgtest.Must(t, o.Start(t.Context(), "west"))
	if out := o.must("rejoin --yes --json"); !strings.Contains(out, "spared.across depends on them") {
		t.Fatalf("the rejoin should copy the node, and gave %s", out)
	}
	o.awaitPoint("east")
	o.must("verify --deep")
}
