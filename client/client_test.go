package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func insert(shard string, key int) client.Part {
	batch := &pgx.Batch{}
	batch.Queue("INSERT INTO "+shard+".t VALUES ($1)", key)
	return client.Part{Shard: shard, Batch: batch}
}

func TestCommitsAcrossNodesAndFollowsThePrimary(t *testing.T) {
	t.Parallel()
	const grant = `SELECT tidemark.grant_lease(tidemark.begin_lease(), $1, 600000, 20000)`
	var config client.Config
	start := func(cluster, node, side string) *pgtest.Server {
		s := pgtest.Start(t, "tidemark.max_clock_skew = 10s")
		s.Exec("CREATE SCHEMA shard_" + node + "; CREATE TABLE shard_" + node + ".t (a int PRIMARY KEY)")
		s.Exec(`SELECT tidemark.enrol('d', $1, $2, $3, 1, 'shard_*', '{}')`, cluster, node, side)
		s.Exec(grant, 1)
		config.Servers = append(config.Servers, client.Server{Node: node, Cluster: cluster, Conninfo: s.Conninfo("postgres")})
		return s
	}
	a, west, b := start("east", "a", "primary"), start("west", "a", "standby"), start("east", "b", "primary")
	c, err := client.New(config)
	pgtest.Must(t, err)
	defer c.Close()

	first, err := c.Commit(t.Context(), insert("shard_a", 1), insert("shard_b", 1))
	pgtest.Must(t, err)
	if _, err := c.Commit(t.Context(), insert("shard_a", 2), insert("shard_b", 1)); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a duplicate on the home gave %v", err)
	}
	var ahead client.Timestamp
	pgtest.Must(t, b.Connect("postgres").QueryRow(t.Context(), `SELECT tidemark.advance_clock(tidemark.clock() + 5000000)`).Scan(&ahead))
	var rows int
	_, err = c.Transact(t.Context(), []string{"shard_a", "shard_b"}, pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(tx client.Tx) error {
		return tx.On("shard_a").QueryRow(t.Context(), `SELECT count(*) + (SELECT count(*) FROM pg_prepared_xacts) FROM shard_a.t`).Scan(&rows)
	})
	if err != nil || rows != 1 || first.Timestamp == 0 {
		t.Fatalf("%d rows or prepared transactions after %+v: %v", rows, first, err)
	}

	a.Exec(`SELECT tidemark.drain(1)`)
	west.Exec(`SELECT tidemark.take_side('primary', 2)`)
	west.Exec(grant, 2)
	if got, err := c.Commit(t.Context(), insert("shard_a", 3)); err != nil || got.Cluster != "west" || got.Timestamp <= ahead {
		t.Fatalf("want a commit in the west above %d, got %+v: %v", ahead, got, err)
	}
}

func TestAFailureThatRestsOnAFormerPrimarysRowsIsNoAnswer(t *testing.T) {
	t.Parallel()
	const grant = `SELECT tidemark.grant_lease(tidemark.begin_lease(), $1, 600000, 20000)`
	var config client.Config
	start := func(cluster, side string) *pgtest.Server {
		s := pgtest.Start(t)
		s.Exec("CREATE SCHEMA shard_a; CREATE TABLE shard_a.t (a int)")
		s.Exec(`SELECT tidemark.enrol('d', $1, 'a', $2, 1, 'shard_*', '{}')`, cluster, side)
		s.Exec(grant, 1)
		config.Servers = append(config.Servers, client.Server{Node: "a", Cluster: cluster, Conninfo: s.Conninfo("postgres")})
		return s
	}
	east := start("east", "primary")
	west := start("west", "standby")
	find := func(c *client.Client) error {
		_, err := c.Transact(t.Context(), []string{"shard_a"}, pgx.TxOptions{}, func(tx client.Tx) error {
			return tx.On("shard_a").QueryRow(t.Context(), `SELECT a FROM shard_a.t`).Scan(new(int))
		})
		return err
	}
	idleClient := func() *client.Client {
		c, err := client.New(config)
		pgtest.Must(t, err)
		t.Cleanup(c.Close)
		if err := find(c); !errors.Is(err, pgx.ErrNoRows) {
			t.Fatalf("the primary has no row, and the client gave %v", err)
		}
		return c
	}
	ofRow := idleClient()
	ofColumn := idleClient()
	ofShard := idleClient()
	// A search that still lingered would find the new primary by itself.
	pgtest.Eventually(t, "the clients have stopped searching", func() bool {
		return ofRow.Searches()+ofColumn.Searches()+ofShard.Searches() == 0
	})

	east.Exec(`SELECT tidemark.drain(1)`)
	west.Exec(`SET tidemark.internal = on; INSERT INTO shard_a.t VALUES (1); ALTER TABLE shard_a.t ADD b int; CREATE SCHEMA shard_b`)
	west.Exec(`SELECT tidemark.take_side('primary', 2)`)
	west.Exec(grant, 2)

	if err := find(ofRow); err != nil {
		t.Errorf("the new row: %v", err)
	}
	batch := &pgx.Batch{}
	batch.Queue(`SELECT b FROM shard_a.t`)
	if _, err := ofColumn.Commit(t.Context(), client.Part{Shard: "shard_a", Batch: batch}); err != nil {
		t.Errorf("the new column: %v", err)
	}
	if _, err := ofShard.NodeOf(t.Context(), "shard_b"); err != nil {
		t.Errorf("the new shard: %v", err)
	}
}

func TestRunsAgainWhatAnAgentTookForAbandoned(t *testing.T) {
	t.Parallel()
	var config client.Config
	start := func(node string) *pgtest.Server {
		s := pgtest.Start(t)
		s.Exec("CREATE SCHEMA shard_" + node + "; CREATE TABLE shard_" + node + ".t (a int)")
		s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, node)
		s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		config.Servers = append(config.Servers, client.Server{Node: node, Conninfo: s.Conninfo("postgres")})
		return s
	}
	a, home := start("a"), start("b")
	c, err := client.New(config)
	pgtest.Must(t, err)
	defer c.Close()

	// The home's commit waits in a deferred trigger, before its decision, while the other part is prepared.
	home.Exec(`
		CREATE FUNCTION shard_b.wait() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER wait AFTER INSERT ON shard_b.t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION shard_b.wait()`)
	blocker, onA := home.Connect("postgres"), a.Connect("postgres")
	_, err = blocker.Exec(t.Context(), `SELECT pg_advisory_lock(1)`)
	pgtest.Must(t, err)
	outcome := make(chan error, 1)
	go func() {
		_, err := c.Commit(t.Context(), insert("shard_b", 1), insert("shard_a", 1))
		outcome <- err
	}()
	var gid string
	pgtest.Eventually(t, "the other part is prepared", func() bool {
		return onA.QueryRow(t.Context(), `SELECT gid FROM pg_prepared_xacts`).Scan(&gid) == nil
	})
	home.Exec(`SELECT tidemark.resolve($1)`, gid)
	a.Exec("ROLLBACK PREPARED '" + gid + "'")
	pgtest.Must(t, blocker.Close(t.Context()))
	pgtest.Must(t, <-outcome)

	for table, s := range map[string]*pgtest.Server{"shard_a.t": a, "shard_b.t": home} {
		var rows int
		pgtest.Must(t, s.Connect("postgres").QueryRow(t.Context(), "SELECT count(*) FROM "+table).Scan(&rows))
		if rows != 1 {
			t.Errorf("%s has %d rows, want 1", table, rows)
		}
	}

	var conflict pgx.Batch
	conflict.Queue(`DO $$BEGIN RAISE serialization_failure; END$$`)
	attempts := 0
	first := insert("shard_a", 2)
	first.Batch.QueuedQueries[0].Exec(func(pgconn.CommandTag) error { attempts++; return nil })
	if _, err := c.Commit(t.Context(), first, client.Part{Shard: "shard_b", Batch: &conflict}); !errors.Is(err, client.ErrRefused) || attempts != 1 {
		t.Errorf("the caller's own serialization failure took %d attempts, and gave %v", attempts, err)
	}
}

// The examples need servers, which an example cannot start for itself.
func TestExamples(t *testing.T) {
	const shard = `CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.accounts (id int PRIMARY KEY, balance bigint); INSERT INTO %[1]s.accounts VALUES (%d, 1000)`
	n0, n1 := startPrimary(t, "n0", fmt.Sprintf(shard, "shard_0003", 17)), startPrimary(t, "n1", fmt.Sprintf(shard, "shard_0042", 90))
	t.Setenv("NODE_0", n0.Conninfo("postgres"))
	t.Setenv("NODE_1", n1.Conninfo("postgres"))
	expect := func(debited, credited int) {
		t.Helper()
		const total = `SELECT coalesce(sum(balance), 0) FROM %s.accounts`
		a, b := ask[int](t, n0.Connect("postgres"), fmt.Sprintf(total, "shard_0003")), ask[int](t, n1.Connect("postgres"), fmt.Sprintf(total, "shard_0042"))
		if a != debited || b != credited {
			t.Fatalf("the balances are %d and %d", a, b)
		}
	}
	ExampleClient_Commit()
	expect(900, 1100)
	ExampleClient_Transact()
	expect(0, 2000)
}
