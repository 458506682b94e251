package lease_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAThirdServerTakesOverFromOneThatPublishedAloneOnTheSameTimeline(t *testing.T) {
	n, ctx := startOneNode(t, 2), t.Context()
	n.exec("east-n0-a", "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitPoint("east-n0-a")
	n.awaitPoint("east-n0-a")
	n.promoteSecond("west-n0")
	pgtest.Must(t, n.Start(ctx, "coordinator:all"))
	n.exec("east-n0-a", "INSERT INTO public.t VALUES (1)")
	n.awaitPoint("east-n0-a")

	pgtest.Must(t, n.Kill(ctx, "west-n0-b"))
	n.exec("west-n0-c", "SELECT pg_promote(true, 120)")
	n.doWithoutReplicas("west-n0-c")
	n.awaitLeader("west-n0-c")
	n.awaitPoint("east-n0-a")
	pgtest.Eventually(t, "the third server has what the second published alone", func() bool { return n.is("west-n0-c", "count(*) = 1 FROM public.t") })
}
