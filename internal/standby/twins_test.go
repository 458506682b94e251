package standby_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/agent"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// twins is the smallest deployment: one server on each side. Its agents run in this process, so a test sees the code as it is
// now, and under the race detector. The member of etcd and the coordinator are the programs of "make build".
type twins struct {
	t                *testing.T
	configPath       string
	primary, standby *pgtest.Server
}

const twinsConfig = `
deployment: twins
shards: public
waive: [narrow_roles, archive, outside_settings, page_checksums]
state_dir: %[1]s/state
tls: {dir: %[1]s/tls}
etcd:
  - {name: etcd, site: north, client: %[2]q, peer: %[3]q}
clusters:
  - name: east
    coordinators: [{name: east-c0, address: %[4]q}]
    nodes: [{name: n0, servers: [{name: east-n0, conninfo: %[5]q, address: %[6]q}]}]
  - name: west
    coordinators: [{name: west-c0, address: %[7]q}]
    nodes: [{name: n0, servers: [{name: west-n0, conninfo: %[8]q, address: %[9]q}]}]
`

// newTwins runs the schema on the primary, and enrols both servers. It starts no agent.
func newTwins(t *testing.T, schema string) *twins {
	settings := []string{"superuser_reserved_connections = 40", "max_slot_wal_keep_size = 1GB"}
	dir := t.TempDir()
	w := &twins{t: t, configPath: filepath.Join(dir, "tidemark.yaml"), primary: pgtest.Start(t, settings...), standby: pgtest.Start(t, settings...)}
	w.primary.WaiveAsTheGuideDoes()
	w.standby.WaiveAsTheGuideDoes()
	w.primary.Exec(schema)
	address := func() string { return fmt.Sprint("127.0.0.1:", pgtest.FreePort(t)) }
	text := fmt.Sprintf(twinsConfig, dir, address(), address(),
		address(), w.primary.Conninfo(pgserver.Superuser), address(), address(), w.standby.Conninfo(pgserver.Superuser), address())
	pgtest.Must(t, os.WriteFile(w.configPath, []byte(text), 0o600))
	pgtest.Must(t, w.command("certs").Run())
	for _, args := range [][]string{{"witness", "--name", "etcd"}, {"coordinator", "--name", "west-c0"}} {
		process := w.command(args...)
		pgtest.Must(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // the end of the test's context has killed it
	}
	return w
}

func (w *twins) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(w.t.Context(), filepath.Join(pgtest.BinDir(), "tidemark"), append([]string{"-c", w.configPath}, args...)...)
	cmd.Stdout = w.t.Output()
	cmd.Stderr = cmd.Stdout
	return cmd
}

// startAgent gives the function that stops the agent and waits for it.
func (w *twins) startAgent(name fleet.ServerName) (stop func()) {
	cfg, err := config.Load(w.configPath)
	pgtest.Must(w.t, err)
	server, err := cfg.Server(name)
	pgtest.Must(w.t, err)
	connections, err := transport.New(cfg, string(name))
	pgtest.Must(w.t, err)
	etcd, err := store.Open(cfg, server.Cluster, connections)
	pgtest.Must(w.t, err)

	ctx, cancel := context.WithCancel(w.t.Context())
	log := slog.New(slog.NewTextHandler(w.t.Output(), nil)).With("agent", name)
	var running sync.WaitGroup
	running.Go(func() {
		if err := agent.New(cfg, server, etcd, connections, log).Run(ctx); ctx.Err() == nil {
			w.t.Errorf("the agent of %s ended: %v", name, err)
		}
	})
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		etcd.Close()
		connections.Close()
	})
	w.t.Cleanup(stop)
	return stop
}

// commit waits for the primary to have a lease, and gives the timestamp of the statement's commit.
func (w *twins) commit(sql string) (timestamp int64) {
	conn := w.primary.Connect(pgserver.Superuser)
	pgtest.Eventually(w.t, "the primary takes writes", func() (writable bool) {
		pgtest.Must(w.t, conn.QueryRow(w.t.Context(), `SELECT writable FROM tidemark.state()`).Scan(&writable))
		return writable
	})
	_, err := conn.Exec(w.t.Context(), sql)
	pgtest.Must(w.t, err)
	pgtest.Must(w.t, conn.QueryRow(w.t.Context(), `SELECT tidemark.last_commit_ts()`).Scan(&timestamp))
	return timestamp
}

// pointAfter waits for a sync point that holds a commit, and gives its D.
func (w *twins) pointAfter(commit int64) (d int64) {
	conn := w.standby.Connect(pgserver.Superuser)
	pgtest.Eventually(w.t, "a sync point holds the commit", func() bool {
		return conn.QueryRow(w.t.Context(), `SELECT d FROM tidemark.sync_points WHERE u >= $1 ORDER BY number DESC LIMIT 1`, commit).Scan(&d) == nil
	})
	return d
}

func (w *twins) expectBalances(d int64, want string) {
	w.t.Helper()
	var got string
	pgtest.Must(w.t, w.standby.Connect(pgserver.Superuser).QueryRow(w.t.Context(),
		`SELECT string_agg(id || '=' || balance, ' ' ORDER BY id) FROM tidemark.at(NULL::accounts, $1)`, d).Scan(&got))
	if got != want {
		w.t.Errorf("at D %d the standby has %q, and should have %q", d, got, want)
	}
}

func TestChangesReachTheTwinAndOutliveARestartOfEitherAgent(t *testing.T) {
	w := newTwins(t, `CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 100)`)
	stopPrimary := w.startAgent("east-n0")
	stopStandby := w.startAgent("west-n0")
	pgtest.Eventually(t, "init succeeds, which needs etcd to be up", func() bool { return w.command("init", "--primary", "east").Run() == nil })

	copied := w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
	moved := w.pointAfter(w.commit(`UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -30 ELSE 30 END WHERE id IN (1, 3)`))

	stopStandby()
	missed := w.commit(`DELETE FROM accounts WHERE id = 2`)
	w.startAgent("west-n0")
	deleted := w.pointAfter(missed)

	stopPrimary()
	w.startAgent("east-n0")
	altered := w.pointAfter(w.commit(`CREATE TABLE notes (id int); INSERT INTO accounts VALUES (4, 7)`))

	w.expectBalances(copied, "1=100 2=100 3=0")
	w.expectBalances(moved, "1=70 2=100 3=30")
	w.expectBalances(deleted, "1=70 3=30")
	w.expectBalances(altered, "1=70 3=30 4=7")
	pgtest.Must(t, w.command("verify", "--deep").Run())
}

// The larger table's rows would be stored first if nothing kept the order of the log.
func TestAFunctionFindsTheRowsThatCameBeforeItsOwn(t *testing.T) {
	t.Parallel()
	w := newTwins(t, `CREATE TABLE merchants (id int PRIMARY KEY, country text);
		CREATE FUNCTION "Look up"(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT country FROM public.merchants WHERE id = $1';
		CREATE FUNCTION ask(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public."Look up"($1); END';
		CREATE OPERATOR @@@ (RIGHTARG = int, FUNCTION = ask);
		CREATE FUNCTION country_of(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN OPERATOR(public.@@@) $1; END';
		CREATE TABLE payments (id int PRIMARY KEY, merchant int); CREATE INDEX ON payments (country_of(merchant));
		CREATE DOMAIN merchant AS int CHECK (country_of(VALUE) IS NOT NULL); CREATE TABLE groups (members merchant[]);
		CREATE TABLE tree (id int PRIMARY KEY, parent int, root text);
		CREATE FUNCTION root_of(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT root FROM public.tree WHERE id = $1';
		CREATE INDEX ON tree (root_of(parent))`)
	w.startAgent("east-n0")
	w.startAgent("west-n0")
	pgtest.Eventually(t, "init succeeds, which needs etcd to be up", func() bool { return w.command("init", "--primary", "east").Run() == nil })
	w.pointAfter(w.commit(`INSERT INTO merchants VALUES (0, 'FR')`))
	w.pointAfter(w.commit(`INSERT INTO merchants VALUES (1, 'DE'); INSERT INTO payments SELECT generate_series(1, 100), 1`))
	conn := w.standby.Connect(pgserver.Superuser)
	_, err := conn.Exec(t.Context(), `SET enable_seqscan = off`)
	pgtest.Must(t, err)
	var found int
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT count(*) FROM payments WHERE country_of(merchant) = 'DE'`).Scan(&found))
	if found != 100 {
		t.Fatalf("the standby's index has %d of 100 rows", found)
	}

	// Within one table, the rows would be stored in the order of their keys.
	w.pointAfter(w.commit(`INSERT INTO tree VALUES (9000, NULL, 'oak'); INSERT INTO tree SELECT generate_series(1, 300), 9000`))
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT count(*) FROM tree WHERE root_of(parent) = 'oak'`).Scan(&found))
	if found != 300 {
		t.Fatalf("the standby's index has %d of 300 rows", found)
	}
	w.pointAfter(w.commit(`INSERT INTO merchants VALUES (2, 'IT'); INSERT INTO groups SELECT '{2}' FROM generate_series(1, 100); DELETE FROM merchants WHERE id = 2`))
}
