package client_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAHandoffFindsConnectionsOpenAndStatementsPrepared(t *testing.T) {
	t.Parallel()
	const schema = `CREATE SCHEMA shard_a; CREATE TABLE shard_a.t (a int)`
	east, west := startPrimary(t, "a", schema+`; CREATE TABLE shard_a.only_here (a int)`), pgtest.Start(t)
	west.Exec(schema)
	west.Exec(`SELECT tidemark.enrol('d', 'west', 'a', 'standby', 1, 'shard_*', '{}')`)
	fleet, err := client.New(client.Config{Connections: 2, Warm: 3, Servers: []client.Server{
		{Node: "a", Cluster: "east", Conninfo: east.Conninfo("postgres")},
		{Node: "a", Cluster: "west", Conninfo: west.Conninfo("postgres") + " application_name=spare"},
	}})
	pgtest.Must(t, err)
	defer fleet.Close()

	// Preparing a statement takes its locks, which shows who does.
	admin, holder := west.Connect("postgres"), west.Connect("postgres")
	_, err = holder.Exec(t.Context(), `SET tidemark.internal = on; BEGIN; LOCK shard_a.t`)
	pgtest.Must(t, err)
	// One that the standby refuses must not keep the others from it.
	refused := client.Part{Shard: "shard_a", Batch: &pgx.Batch{}}
	refused.Batch.Queue(`INSERT INTO shard_a.only_here VALUES (1)`)
	_, err = fleet.Commit(t.Context(), refused, insert("shard_a", 1))
	pgtest.Must(t, err)
	var warm []int
	pgtest.Eventually(t, "as many connections as the pool allows are preparing", func() bool {
		warm = ask[[]int](t, admin, `SELECT ARRAY(SELECT pid FROM pg_stat_activity WHERE application_name = 'spare' AND wait_event = 'relation')`)
		return len(warm) == 2
	})
	pgtest.Must(t, holder.Close(t.Context()))

	east.Exec(`SELECT tidemark.drain(1)`)
	west.Exec(`SELECT tidemark.take_side('primary', 2)`)
	west.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 2, 600000, 20000)`)
	var pid int
	var prepared bool
	look := client.Part{Shard: "shard_a", Batch: &pgx.Batch{}}
	look.Batch.Queue(`SELECT pg_backend_pid(), EXISTS (SELECT FROM pg_prepared_statements WHERE statement LIKE 'INSERT INTO shard_a.t %')`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&pid, &prepared) })
	if got, err := fleet.Commit(t.Context(), look); err != nil || got.Cluster != "west" || !slices.Contains(warm, pid) || !prepared {
		t.Errorf("got %+v and %v from backend %d, not one of %v, or not prepared: %v", got, err, pid, warm, !prepared)
	}
	if _, err := fleet.Commit(t.Context(), insert("shard_a", 2)); err != nil || ask[int](t, admin, `SELECT count(*) FROM shard_a.t`) != 1 {
		t.Errorf("the write after the handoff is missing: %v", err)
	}
}

func TestWarmingOpensConnectionsOneByOne(t *testing.T) {
	t.Parallel()
	east, west := startPrimary(t, "a", `CREATE SCHEMA shard_a; CREATE TABLE shard_a.t (a int)`), pgtest.Start(t)
	west.Exec(`SELECT tidemark.enrol('d', 'west', 'a', 'standby', 1, 'shard_*', '{}')`)
	fleet, err := client.New(client.Config{Connections: 3, Warm: 3, Servers: []client.Server{
		{Node: "a", Conninfo: east.Conninfo("postgres")},
		{Node: "a", Conninfo: west.Conninfo("postgres") + " application_name=spare"},
	}})
	pgtest.Must(t, err)
	defer fleet.Close()
	_, err = fleet.Commit(t.Context(), insert("shard_a", 1))
	pgtest.Must(t, err)

	// Only a least time is asserted, which a busy machine cannot break. A search's connection does not count.
	admin := west.Connect("postgres")
	pgtest.Eventually(t, "three connections have been opened a second apart", func() bool {
		return ask[bool](t, admin, `
			SELECT count(*) = 3 AND max(backend_start) - min(backend_start) >= interval '2s'
			FROM pg_stat_activity WHERE application_name = 'spare' AND query NOT LIKE '%current_epoch%'`)
	})
}
