package handoff_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestARepeatedRejoinGivesTheWholeReportOrSaysWhatItLacks(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 1})
	ctx := t.Context()
	expect := func(lost int, incomplete ...string) {
		t.Helper()
		var got struct {
			Lost       int      `json:"lost_transactions"`
			Incomplete []string `json:"incomplete"`
		}
		pgtest.Must(t, json.Unmarshal([]byte(o.must("rejoin --yes --json")), &got))
		if got.Lost != lost || !slices.Equal(got.Incomplete, incomplete) {
			t.Errorf("got %+v, want %d lost and %v incomplete", got, lost, incomplete)
		}
	}
	for node := range 2 {
		o.run("east", node, "CREATE TABLE public.payments (id int)")
	}
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "agent:west"))
	for node := range 2 {
		o.run("east", node, "INSERT INTO public.payments VALUES (1)")
	}
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.Start(ctx, "agent:west"))
	o.must("failover --yes --to west --accept-loss --accept-unarchived --deadline 5m")
	pgtest.Must(t, o.Mend(ctx))
	expect(2)

	t.Log("a rebuild has lost the record of the failover")
	o.switchOver("east")
	o.awaitPoint("east")
	pgtest.Must(t, o.LoseEtcd(ctx))
	o.insist("rebuild --yes")
	o.awaitPoint("east")
	expect(2)

	t.Log("a node has lost its report with its disk")
	o.switchOver("west")
	o.awaitPoint("west")
	pgtest.Must(t, o.EmptyDisk(ctx, "server:east-n1"))
	o.awaitPoint("west")
	expect(1, "n1")

	t.Log("a node has been retired")
	o.insist("retire --yes --node n1")
	expect(1, "n1")
}
