package handoff_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The rejoin asks for consent unless its log explains every row, and the log has neither the dropped values nor the documents.
func TestARejoinAccountsForALostDropOfAColumnAndANewKey(t *testing.T) {
	o := withNotes(t, 1)
	o.run("east", 0, "CREATE TABLE public.wide (id int PRIMARY KEY, n int, gone int, body text)",
		"INSERT INTO public.wide SELECT i, 0, i, repeat('x', 600) FROM generate_series(1, 2000) i",
		"UPDATE public.wide SET body = (SELECT string_agg(md5(id || '.' || j), '') FROM generate_series(1, 300) j) WHERE id < 9")
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(t.Context(), "agent:east"))
	o.awaitWrite("east", 0, `UPDATE public.wide SET gone = 0 WHERE id < 5; ALTER TABLE public.wide DROP gone; UPDATE public.wide SET n = 1 WHERE id < 9;
		UPDATE public.wide SET n = id; ALTER TABLE public.wide DROP CONSTRAINT wide_pkey, ADD PRIMARY KEY (n);
		UPDATE public.wide SET id = -id WHERE n < 9; UPDATE public.wide SET id = 0 WHERE n < 5; DELETE FROM public.wide WHERE n = 1`)
	o.loseEast()
	pgtest.Must(t, o.Start(t.Context(), "east"))
	o.must("rejoin --yes")
	o.awaitPoint("west")
	if sum := o.ask("east", 0, "SELECT sum(gone + n) FROM public.wide"); sum != 2000*2001/2 {
		t.Fatalf("the values add up to %d", sum)
	}
}

// A node notes how to read a dropped column's values while it is the standby. Nothing keeps that note true once it is the primary.
func TestARejoinNeedsNoTypeOfAColumnThatWasDroppedBeforeTheNodesReign(t *testing.T) {
	o := withNotes(t, 1)
	o.run("east", 0, "CREATE TYPE public.mood AS ENUM ('calm')", "CREATE TABLE public.t (id int PRIMARY KEY, n int, m public.mood)",
		"INSERT INTO public.t VALUES (1, 7, 'calm')", "SET tidemark.small_table_size = 0; ALTER TABLE public.t DROP m")
	o.awaitPoint("east")
	o.insist("switchover --yes --to west")
	o.awaitWrite("west", 0, "DROP TYPE IF EXISTS public.mood")
	o.awaitPoint("west")
	pgtest.Must(t, o.Kill(t.Context(), "agent:west"))
	o.awaitWrite("west", 0, "UPDATE public.t SET n = 8")
	pgtest.Must(t, o.Kill(t.Context(), "west"))
	o.insist("failover --yes --to east")
	pgtest.Must(t, o.Start(t.Context(), "west"))
	o.must("rejoin --yes")
	o.awaitPoint("east")
	if n := o.ask("west", 0, "SELECT n FROM public.t"); n != 7 {
		t.Fatalf("the lost update left %d", n)
	}
}
