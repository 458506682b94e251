package client_test

import (
	"os/exec"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestPartsMayDifferInTheirRolesAndInTheirLogins(t *testing.T) {
	t.Parallel()
	start := func(name string) *pgtest.Server {
		return startPrimary(t, name, "CREATE ROLE tenant_"+name+"; CREATE ROLE app LOGIN IN ROLE tenant_"+name+"; CREATE ROLE other LOGIN IN ROLE app;"+
			"CREATE SCHEMA shard_"+name+" AUTHORIZATION tenant_"+name+" CREATE TABLE t (a int)")
	}
	home := start("a")
	other := start("b")
	asTenant := func(name string) client.Part {
		batch := &pgx.Batch{}
		batch.Queue("SET LOCAL ROLE tenant_" + name)
		batch.Queue("INSERT INTO shard_" + name + ".t VALUES (1)")
		return client.Part{Shard: "shard_" + name, Batch: batch}
	}
	commit := func(otherLogin string) error {
		fleet, err := client.New(client.Config{Servers: []client.Server{
			{Node: "a", Conninfo: home.Conninfo("app")}, {Node: "b", Conninfo: other.Conninfo(otherLogin)},
		}})
		pgtest.Must(t, err)
		defer fleet.Close()
		_, err = fleet.Commit(t.Context(), asTenant("a"), asTenant("b"))
		return err
	}
	pgtest.Must(t, commit("app"))
	pgtest.Must(t, commit("other"))
	onHome := ask[int](t, home.Connect("postgres"), `SELECT count(*) FROM shard_a.t`)
	// The client does not wait for ever for its last step, but the server takes it all the same.
	conn := other.Connect("postgres")
	pgtest.Eventually(t, "the other part is committed", func() bool { return ask[int](t, conn, `SELECT count(*) FROM shard_b.t`) == 2 })
	if onHome != 2 {
		t.Errorf("the home has %d rows", onHome)
	}
}

func TestThePythonExampleTakesTwoLogins(t *testing.T) {
	t.Parallel()
	const schema = `CREATE ROLE app LOGIN; CREATE ROLE other LOGIN IN ROLE app;
		CREATE SCHEMA shard AUTHORIZATION app CREATE TABLE accounts (id int, balance int); INSERT INTO shard.accounts VALUES (1, 100)`
	home := startPrimary(t, "a", schema)
	other := startPrimary(t, "b", schema)
	out, err := exec.CommandContext(t.Context(), "../examples/python/transfer.py",
		"a", home.Conninfo("app"), "shard", "1", other.Conninfo("other"), "shard", "1", "30").CombinedOutput()
	if err != nil {
		t.Errorf("got %v: %s", err, out)
	}
	for server, want := range map[*pgtest.Server]int{home: 70, other: 130} {
		if balance := ask[int](t, server.Connect("postgres"), `SELECT balance FROM shard.accounts`); balance != want {
			t.Errorf("a balance is %d, want %d", balance, want)
		}
	}
}
