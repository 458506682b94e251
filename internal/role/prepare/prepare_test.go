package prepare

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const odd = "pa:ss 'w\\örd\u00a0"

// plain is a server that preloads two libraries of its own, and takes only passwords from Tidemark's roles.
func plain(t *testing.T) (*pgtest.Server, func(Options) (Result, error)) {
	t.Parallel()
	s := pgtest.New(t)
	pgtest.Must(t, s.Init())
	pgtest.Must(t, s.Configure(slices.DeleteFunc(slices.Clone(s.Install.Settings), func(line string) bool { return strings.HasPrefix(line, "tidemark.") })...))
	pgtest.Must(t, s.Configure("shared_buffers = 32MB", "shared_preload_libraries = 'auto_explain, \"pg_stat_statements\"'", "wal_level = replica", "max_prepared_transactions = 0",
		"max_connections = 50", "superuser_reserved_connections = 3", "max_slot_wal_keep_size = -1", "log_statement = all"))
	pgtest.Must(t, s.Install.WriteFile(filepath.Join(s.Dir, "pg_hba.conf"), []byte("host all postgres all trust\nhost all all all scram-sha-256\n")))
	s.Boot()
	server := config.Server{Name: "e0", Cluster: "east", Node: "n0", Endpoint: config.Endpoint{Address: "10.0.0.1:7401"}, Conninfo: s.Conninfo("tidemark")}
	cfg := &config.Config{Agent: config.Agent{CopyWorkers: 4}, Clusters: []config.Cluster{
		{Name: "east", Nodes: []config.Node{{Name: "n0", Servers: []config.Server{server}}}},
		{Name: "west", Coordinators: []config.Coordinator{{Endpoint: config.Endpoint{Address: "control.west:7400"}}}},
	}}
	return s, func(o Options) (Result, error) {
		o.Conninfo, o.WALLimit = s.Conninfo("postgres"), "2GB"
		return Server(t.Context(), cfg, server, o)
	}
}

func show(t *testing.T, s *pgtest.Server, sql string) (text string) {
	pgtest.Must(t, s.Connect("postgres").QueryRow(t.Context(), sql).Scan(&text))
	return text
}

func TestOneRunAndOneRestartPrepareAServer(t *testing.T) {
	s, prepare := plain(t)
	passwords, err := ReadPasswords(strings.NewReader("\ufefftidemark:" + odd + "\r\n\r\ntidemark_lease:b\r\ntidemark_peer:c"))
	pgtest.Must(t, err)
	const changed = `SELECT (SELECT count(*) FROM pg_roles WHERE rolname ^@ 'tidemark') + count(*) || '' FROM pg_file_settings WHERE sourcefile LIKE '%auto.conf'`
	if _, err := prepare(Options{Passwords: map[string]string{"tidemark": "a"}}); !problem.Has(err, problem.BadConfig) {
		t.Errorf("a missing password gave %v", err)
	}
	if r, err := prepare(Options{Passwords: passwords, DryRun: true}); err != nil || len(r.Roles) != 3 || show(t, s, changed) != "0" {
		t.Fatalf("a dry run gave %+v, %v, and %s things have changed", r, err, show(t, s, changed))
	}

	first, err := prepare(Options{Passwords: passwords})
	pgtest.Must(t, err)
	for _, line := range []string{`host "postgres" "tidemark" 10.0.0.1/32 scram-sha-256`, `host "postgres" "tidemark_lease" control.west scram-sha-256`} {
		if !slices.Contains(first.Access, line) || len(first.Access) != 5 {
			t.Errorf("%q is not in %q", line, first.Access)
		}
	}
	expectNoChange := func(restart bool) {
		t.Helper()
		if r, err := prepare(Options{}); err != nil || len(r.Roles)+len(r.Settings) > 0 || r.Restart != restart {
			t.Errorf("another run gave %+v, %v", r, err)
		}
	}
	expectNoChange(true)
	s.Stop()
	s.Boot()
	expectNoChange(false)

	if got := show(t, s, `SELECT concat_ws('|', current_setting('shared_preload_libraries'), current_setting('wal_level'), current_setting('max_slot_wal_keep_size'),
		current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int)`); got != "auto_explain, pg_stat_statements, tidemark|logical|2GB|47" {
		t.Errorf("the settings are %s", got)
	}
	login, err := pgx.ParseConfig(s.Conninfo("tidemark"))
	pgtest.Must(t, err)
	login.Password = odd
	conn, err := pgx.ConnectConfig(t.Context(), login)
	pgtest.Must(t, err)
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), `CREATE TABLE t (a int); INSERT INTO t VALUES (1)`)
	pgtest.Must(t, err)
	if log, err := os.ReadFile(s.LogPath()); err != nil || strings.Contains(string(log), "pa:ss") || !strings.Contains(string(log), "CREATE ROLE") {
		t.Errorf("the server's log has the password, or no statements: %v", err)
	}
}

// Such a server may be a new disk of a primary, and must stay fenced.
func TestAServerThatHasTheLibraryGetsNoWaiver(t *testing.T) {
	f := facts{Settings: map[string]setting{"tidemark.database": {Now: "payments", Next: "payments"}, "tidemark.require_enrolment": {Now: "on", Next: "on"}}}
	if changes := fmt.Sprint(plan(f, config.Agent{}, "payments", "1GB", false)); strings.Contains(changes, "require_enrolment") {
		t.Error(changes)
	}
}

func TestTheLockTableGrowsWithTheTables(t *testing.T) {
	for tables, want := range map[int]bool{100: false, 18_000: true} {
		f := facts{Tables: tables, Settings: map[string]setting{"max_connections": {Next: "100"}, "max_locks_per_transaction": {Next: "64"}}}
		if changes := fmt.Sprint(plan(f, config.Agent{}, "payments", "1GB", false)); strings.Contains(changes, "max_locks_per_transaction") != want {
			t.Errorf("%d tables gave %s", tables, changes)
		}
	}
}

func TestAServerThatWouldNotStartIsLeftAlone(t *testing.T) {
	s, prepare := plain(t)
	s.Exec(`ALTER DATABASE postgres SET dynamic_library_path = '/nowhere'`)
	_, err := prepare(Options{Passwords: map[string]string{"tidemark": "a", "tidemark_lease": "b", "tidemark_peer": "c"}})
	if !problem.Has(err, problem.Refused) || show(t, s, `SELECT count(*)::text FROM pg_roles WHERE rolname ^@ 'tidemark'`) != "0" {
		t.Errorf("it gave %v", err)
	}
}

func TestABadLineOfPasswordsIsNotQuoted(t *testing.T) {
	for _, text := range []string{"secret", "tidemark:", ":secret", "a:secret\na:secret"} {
		if _, err := ReadPasswords(strings.NewReader(text)); !problem.Has(err, problem.BadConfig) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
