package handoff_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The rejoin asks for consent unless its log explains every row, and the log has none of the dropped values.
func TestARejoinAccountsForALostDropOfAColumn(t *testing.T) {
	o := withNotes(t, 1)
	o.run("east", 0, "CREATE TABLE public.wide (id int PRIMARY KEY, n int, gone int, body text)",
		"INSERT INTO public.wide SELECT i, 0, i, repeat('x', 600) FROM generate_series(1, 2000) i")
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(t.Context(), "agent:east"))
	o.awaitWrite("east", 0, `UPDATE public.wide SET gone = 0 WHERE id < 5; ALTER TABLE public.wide DROP gone; UPDATE public.wide SET n = 1 WHERE id < 9`)
	o.loseEast()
	pgtest.Must(t, o.Start(t.Context(), "east"))
	o.must("rejoin --yes")
	o.awaitPoint("west")
	if sum := o.ask("east", 0, "SELECT sum(gone + n) FROM public.wide"); sum != 2000*2001/2 {
		t.Fatalf("the values add up to %d", sum)
	}
}
