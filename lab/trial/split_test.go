package trial_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestLoadAndOracleFollowASplit(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	ctx := t.Context()
	run, err := trial.Start(ctx, rig.Options{Dir: labtest.Dir(t), BinDir: pgtest.BinDir(), RTT: 10 * time.Millisecond},
		payments.Layout{Nodes: 2, Shards: 2, Accounts: 20})
	pgtest.Must(t, err)
	defer run.Close()
	run.Follow(ctx, topology.West)
	load, err := run.StartLoad(ctx, payments.Load{Rate: 300, Workers: 8, Patience: pgtest.Patience})
	pgtest.Must(t, err)
	advance := func() {
		goal := load.Counts().Acknowledged + 300
		pgtest.Eventually(t, "more transfers are acknowledged", func() bool { return load.Counts().Acknowledged >= goal })
	}
	advance()
	pgtest.Must(t, trial.Exec(ctx, run.Lab.Leaders(topology.East)[0].Conninfo, payments.Tables("shard_0002")+payments.Indexes("shard_0002"), `
		SELECT FROM shard_0000.accounts WHERE id >= 10 ORDER BY id FOR UPDATE;
		WITH moved AS (DELETE FROM shard_0000.accounts WHERE id >= 10 RETURNING *) INSERT INTO shard_0002.accounts TABLE moved;
		WITH moved AS (DELETE FROM shard_0000.ledger WHERE account >= 10 RETURNING *) INSERT INTO shard_0002.ledger TABLE moved;
		UPDATE shard_0000.bounds SET end_account = 10;
		INSERT INTO shard_0002.bounds VALUES (10, 20)`))
	advance()
	pgtest.Must(t, run.Conclude(ctx))
	pgtest.Must(t, load.LastError())
	verdict, err := run.Judge()
	pgtest.Must(t, err)
	if verdict.Violations() > 0 || verdict.PointsChecked == 0 {
		t.Errorf("%+v", verdict)
	}
}
