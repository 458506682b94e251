package payments_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestCreateFillsEveryShard(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	layout := payments.Layout{Nodes: 1, Shards: 3, Accounts: 100, Seed: 7}
	pgtest.Must(t, layout.Create(t.Context(), []string{server.Conninfo(pgserver.Superuser)}))
	var first, sum int64
	var holder string
	pgtest.Must(t, server.Connect(pgserver.Superuser).QueryRow(t.Context(),
		"SELECT min(id), sum(balance), min(holder) FILTER (WHERE id = 250) FROM shard_0002.accounts").Scan(&first, &sum, &holder))
	if first != 200 || sum != 100*payments.OpeningBalance || holder != layout.Holder(250) {
		t.Fatalf("the last shard starts at %d, sums to %d and has the holder %q", first, sum, holder)
	}
}
