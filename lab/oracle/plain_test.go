package oracle_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Few accounts and many workers make transfers collide, so a deadlock between nodes would show as a failed transfer.
func TestAgreesWithStockPostgreSQLUntilARowIsChanged(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	layout := payments.Layout{Nodes: 3, Shards: 3, Accounts: 5, Seed: 1}
	cluster := oracle.Cluster{}
	var nodes []payments.Server
	var conninfos []string
	var server *pgtest.Server
	for i := range layout.Nodes {
		server = pgtest.New(t)
		pgtest.Must(t, server.Init())
		pgtest.Must(t, server.Configure("max_prepared_transactions = 50", "fsync = off"))
		server.Boot()
		name, conninfo := fmt.Sprint("n", i), server.Conninfo(pgserver.Superuser)
		cluster[name], conninfos = conninfo, append(conninfos, conninfo)
		nodes = append(nodes, payments.Server{Cluster: "east", Name: name, Conninfo: conninfo})
	}
	pgtest.Must(t, layout.Create(ctx, conninfos))
	fleet, err := payments.OpenPlain(ctx, layout, nodes, 4)
	pgtest.Must(t, err)
	defer fleet.Close()
	bank, err := payments.OpenBank(ctx, layout, fleet)
	pgtest.Must(t, err)

	const count = 3000
	folder := oracle.Folder(t.TempDir())
	recorder, err := payments.NewRecorder(folder.TransfersPath("load"))
	pgtest.Must(t, err)
	load := payments.Load{Layout: layout, Rate: payments.Peak, Count: count, Workers: 12, Patience: pgtest.Patience}
	generator := payments.Start(ctx, bank, load, recorder.Add)
	<-generator.Done()
	pgtest.Must(t, recorder.Close())
	if counts := generator.Counts(); counts.Acknowledged != count {
		t.Fatalf("%+v: %v", counts, generator.LastError())
	}

	pgtest.Must(t, folder.Save(oracle.History{Layout: layout, FirstPrimary: "east"}))
	judge := func() oracle.Verdict {
		snapshot, err := oracle.ReadTables(ctx, "east", cluster, layout, oracle.Everything)
		pgtest.Must(t, err)
		pgtest.Must(t, folder.SaveSnapshot(snapshot))
		verdict, err := folder.Judge()
		pgtest.Must(t, err)
		return verdict
	}
	if verdict := judge(); verdict.Violations() != 0 || verdict.RowsChecked < count {
		t.Fatalf("%+v", verdict)
	}
	server.Exec("UPDATE shard_0002.ledger SET memo = 'x' WHERE id = (SELECT min(id) FROM shard_0002.ledger)")
	server.Exec("UPDATE shard_0002.accounts SET holder = 'x' WHERE id = 12")
	if verdict := judge(); verdict.Counts[oracle.WrongRow] != 2 || verdict.Violations() != 2 {
		t.Fatalf("%+v", verdict)
	}
}
