package client_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAFailureThatRestsOnAReplicasRowsIsNoAnswer(t *testing.T) {
	t.Parallel()
	const grant = `SELECT tidemark.grant_lease(tidemark.begin_lease(), $1, 600000, 20000)`
	var config client.Config
	start := func(side string) *pgtest.Server {
		s := pgtest.Start(t)
		s.Exec("CREATE SCHEMA shard_a; CREATE TABLE shard_a.t (a int)")
		s.Exec(`SELECT tidemark.enrol('d', $1, 'a', $1, 1, 'shard_*', '{}')`, side)
		s.Exec(grant, 1)
		// The pool then reconnects unseen, as it does after an idle second.
		config.Servers = append(config.Servers, client.Server{Node: "a", Conninfo: s.Conninfo("postgres") + " pool_max_conn_idle_time=1ms pool_health_check_period=10ms"})
		return s
	}
	former, next := start("primary"), start("standby")
	c, err := client.New(config)
	pgtest.Must(t, err)
	defer c.Close()
	transact := func(work func(client.Querier) error) error {
		_, err := c.Transact(t.Context(), []string{"shard_a"}, pgx.TxOptions{}, func(tx client.Tx) error { return work(tx.On("shard_a")) })
		return err
	}
	// The primary's answer stands even if the connection is too busy to be asked.
	if err := transact(func(q client.Querier) error {
		_, _ = q.Query(t.Context(), `SELECT a FROM shard_a.t`)
		return pgx.ErrNoRows
	}); !errors.Is(err, pgx.ErrNoRows) {
		t.Fatalf("the primary has no row, and the client gave %v", err)
	}
	admin := former.Connect("postgres")
	pgtest.Eventually(t, "the client is idle", func() bool {
		var sessions int
		pgtest.Must(t, admin.QueryRow(t.Context(), `SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'`).Scan(&sessions))
		return c.Searches() == 0 && sessions == 1
	})

	former.Crash()
	pgtest.Must(t, former.Install.WriteFile(filepath.Join(former.Dir, "standby.signal"), nil))
	former.Boot()
	next.Exec(`SET tidemark.internal = on; INSERT INTO shard_a.t VALUES (1)`)
	next.Exec(`SELECT tidemark.take_side('primary', 2)`)
	next.Exec(grant, 2)
	if err := transact(func(q client.Querier) error { return q.QueryRow(t.Context(), `SELECT a FROM shard_a.t`).Scan(new(int)) }); err != nil {
		t.Errorf("the leader has the row, and the client gave %v", err)
	}
}
