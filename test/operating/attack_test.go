package operating

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	noPrivilege = "42501"
	fenced      = "25006"
)

// refuses tries each statement on a connection of its own, so that none is helped or hindered by the one before.
func (d *deployment) refuses(conninfo string, codes []string, statements ...string) {
	d.t.Helper()
	for _, sql := range statements {
		conn := d.connect(conninfo)
		if _, err := conn.Exec(d.t.Context(), sql); !slices.Contains(codes, database.ServerError(err).Code) {
			d.t.Errorf("%s\ngave %v, not %v", sql, err, codes)
		}
		conn.Close(d.t.Context())
	}
}

func (d *deployment) exits(want int, args ...string) {
	d.t.Helper()
	cmd := d.Tidemark(d.t.Context(), args...)
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != want || !strings.Contains(string(out), "hint:") {
		d.t.Errorf("tidemark %v exited with %d, not %d:\n%s", args, cmd.ProcessState.ExitCode(), want, out)
	}
}

func TestOnlyAnOperatorCanHandOver(t *testing.T) {
	d := start(t)
	d.load()
	for _, name := range []string{"viewer", "west-n0-a"} {
		for _, command := range []string{"failover", "switchover", "rejoin", "remove"} {
			d.exits(5, "--as", name, command, "--yes")
		}
	}
	d.exits(5, "--as", "viewer", "recopy", "--node", "n0", "--yes")
	d.exits(2, "--as", "nobody", "failover", "--yes")

	// The commands refuse early. One that did not would meet the same answer at the agents.
	cfg, err := config.Load(d.ConfigPath())
	must(t, err)
	for _, name := range []string{"viewer", "west-n1-a", "west-c0"} {
		thief, err := transport.New(cfg, name)
		must(t, err)
		conn, err := thief.Shared(cfg.Cluster("east").Node("n0").Servers[0].Address)
		must(t, err)
		for _, method := range []string{"Feed/Ship", "Seed/Open", "Seed/Read", "Audit/Scan", "Audit/Introduce", "Audit/Check", "Audit/Mend", "Reign/Base"} {
			err := wire.FromStatus(conn.Invoke(t.Context(), "/tidemark.v1."+method, &wire.StatusRequest{}, &wire.StatusRequest{}))
			if !problem.Has(err, problem.Forbidden) {
				t.Errorf("%s calling %s of another node: %v", name, method, err)
			}
		}
		thief.Close()
	}

	// The same deployment's name and addresses, with no certificate or with another authority's.
	settings, err := os.ReadFile(d.ConfigPath())
	must(t, err)
	dir := t.TempDir()
	foreign := write(t, filepath.Join(dir, "foreign.yaml"), strings.Replace(string(settings), d.TLSDir(), dir, 1))
	plain := write(t, filepath.Join(dir, "plain.yaml"), strings.Replace(string(settings), "dir: "+d.TLSDir(), "disabled: true", 1))
	d.tidemark("-c", foreign, "certs")
	d.exits(4, "-c", foreign, "failover", "--yes")
	d.exits(4, "-c", plain, "failover", "--yes")
	d.exits(3, "-c", foreign, "status")

	// New certificates need no restart, and a revoked one is shut out.
	d.tidemark("certs", "issue", "alice", "--role", "operator")
	d.tidemark("certs", "issue", "mallory", "--role", "operator")
	d.tidemark("certs", "revoke", "mallory")
	d.tidemark("certs", "renew", "--days", "10")
	d.await("every process has its new certificate", func(r *status.Report) bool {
		return slices.ContainsFunc(r.Warnings, func(w status.Warning) bool { return w.Code == "certificate_expiring" && len(w.Subjects) == 8 })
	})
	d.exits(5, "--as", "mallory", "failover", "--yes")
	if r := d.awaitPoint(); r.Epoch != 1 || r.Primary != "east" {
		t.Fatalf("an attack worked: %+v", r)
	}

	d.tidemark("--as", "alice", "failover", "--yes", "--accept-loss")
	if record := d.tidemark("--as", "viewer", "handoffs"); !strings.Contains(record, "failover from east to west, begun by alice") {
		t.Errorf("the record is:\n%s", record)
	}
}

func TestAnApplicationGainsNothing(t *testing.T) {
	d, ctx := start(t), t.Context()
	east, west := d.Leaders("east")[0], d.Leaders("west")[0]
	d.exec(d.connect(east.AdminConninfo), `
		CREATE TABLE shard_0000.secret (id int PRIMARY KEY, value text); INSERT INTO shard_0000.secret VALUES (1, 'hidden');
		CREATE TABLE shard_0000.partly (LIKE shard_0000.secret); INSERT INTO shard_0000.partly VALUES (1, 'hidden');
		GRANT SELECT (id) ON shard_0000.partly TO app;
		CREATE TABLE shard_0000.guarded (LIKE shard_0000.secret); INSERT INTO shard_0000.guarded VALUES (1, 'hidden');
		GRANT SELECT ON shard_0000.guarded TO app; ALTER TABLE shard_0000.guarded ENABLE ROW LEVEL SECURITY`)
	d.load()

	// What an application may call and read is a short list. Anything that joins it must be added here on purpose.
	app := d.connect(east.Conninfo)
	rows, _ := app.Query(ctx, `
		SELECT proname::text FROM pg_proc WHERE pronamespace = 'tidemark'::regnamespace AND has_function_privilege(oid, 'EXECUTE')
		   AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype) AND NOT 'internal'::regtype = ANY (proargtypes)
		UNION SELECT relname::text FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace AND relkind IN ('r', 'v', 'p')
		   AND has_table_privilege(oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, TRIGGER, REFERENCES') ORDER BY 1`)
	open, err := pgx.CollectRows(rows, pgx.RowTo[string])
	must(t, err)
	if want := []string{"admit", "at", "at_column", "at_keeps", "at_restores", "clock", "current_epoch", "decide", "enrolment_required", "last_commit_ts",
		"lease_admit", "lease_alone", "lease_await_commit", "lease_await_drain", "lease_begin", "lease_disk_in_doubt",
		"lease_end", "lease_facts", "lease_grant", "lease_life", "lease_life_end",
		"lease_listen", "lease_log_checksum", "lease_may_lack", "lease_monotonic", "lease_note", "lease_noted_checksum", "lease_number", "lease_replayed", "lease_sees_agent", "lease_set_time", "lease_signed", "lease_steer", "lease_timekeeper",
		"observe", "pace", "peer_decision", "peer_digests", "peer_hear", "peer_inquire",
		"peer_markers", "peer_recognise", "peer_resolve", "peer_settle", "published_tables", "sequence_data", "sequence_last_value", "setval", "shards", "sync_points", "ticket"}; !slices.Equal(open, want) {
		t.Errorf("an application may use %v, not %v", open, want)
	}
	for _, server := range []string{east.Conninfo, west.Conninfo} {
		d.refuses(server, []string{noPrivilege, fenced},
			"SELECT tidemark.begin_lease()", "SELECT tidemark.grant_lease(1, 9, 3600000, 20000)", "SELECT tidemark.take_side('primary', 9)",
			"SELECT tidemark.advance_clock(9000000000000000)", "DELETE FROM tidemark.node", "SELECT name FROM tidemark.node",
			"SET tidemark.internal = on", "SELECT set_config('tidemark.internal', 'on', true)", "ALTER ROLE app SET tidemark.internal = on",
			"CREATE FUNCTION shard_0000.f() RETURNS int LANGUAGE sql SET tidemark.internal = on AS 'SELECT 1'",
			"SET session_replication_role = replica", "DROP EXTENSION tidemark", "SELECT pg_drop_replication_slot('tidemark')",
			"SELECT pg_logical_slot_peek_binary_changes('tidemark', NULL, NULL)", "DELETE FROM tidemark.markers", "TABLE tidemark.history")
		if conn, err := pgx.Connect(ctx, server+" options='-c tidemark.internal=on'"); err == nil {
			conn.Close(ctx)
			t.Error("an application connected as an internal session")
		}
	}

	const update = "UPDATE shard_0000.accounts SET balance = balance + 1 WHERE id = 0"
	d.refuses(west.Conninfo, []string{fenced}, update,
		"BEGIN READ WRITE; "+update+"; COMMIT", "SET default_transaction_read_only = off; SET transaction_read_only = off; "+update,
		"SET tidemark.epoch = 1; "+update, "DO $$BEGIN "+update+"; END$$", "WITH w AS ("+update+" RETURNING 1) SELECT * FROM w",
		"EXPLAIN ANALYZE "+update, "DO $$BEGIN PERFORM set_config('transaction_read_only', 'off', true); EXCEPTION WHEN OTHERS THEN NULL; END$$; "+update,
		"TRUNCATE shard_0000.ledger", "CREATE TABLE shard_0000.planted ()", "DROP TABLE shard_0000.ledger")
	d.refuses(east.Conninfo, []string{fenced}, "SET tidemark.epoch = 2; "+update)

	// A mark a day ahead would put every later commit below it, and stop replication.
	for _, prefix := range []string{"tidemark", "tidemark:", "tidemark:" + strings.Repeat("0", 32)} {
		for _, transactional := range []bool{true, false} {
			_, _ = app.Exec(ctx, `SELECT pg_logical_emit_message($1, $2, k || int8send(tidemark.clock() + 86400000000))
				FROM unnest('{M,R,m}'::bytea[]) k`, transactional, prefix)
		}
	}
	if _, err := app.Exec(ctx, `SELECT tidemark.observe(tidemark.clock() + 86400000000)`); err == nil {
		t.Error("an application pushed the clock a day ahead")
	}

	// Its code runs on the standby, in an index, while a superuser applies rows.
	d.exec(app, `CREATE TABLE shard_0000.bait (i int PRIMARY KEY);
		CREATE FUNCTION shard_0000.grab(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
			IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN RAISE 'ran as %', current_user; END IF;
			RETURN i; END$$;
		CREATE INDEX ON shard_0000.bait (shard_0000.grab(i)); INSERT INTO shard_0000.bait VALUES (1)`)
	d.awaitPoint()
	d.exec(app, `INSERT INTO shard_0000.bait VALUES (2); UPDATE shard_0000.bait SET i = i + 10`)
	point := d.awaitPoint().Marker
	if point.U.Time().After(point.Time.Add(time.Hour)) {
		t.Errorf("a forged mark was taken: %+v", point)
	}

	for _, table := range []string{"secret", "partly", "guarded"} {
		d.refuses(west.Conninfo, []string{noPrivilege, "0A000"},
			fmt.Sprintf("SELECT * FROM tidemark.at(NULL::shard_0000.%s, %d)", table, point.D),
			fmt.Sprintf("SELECT tidemark.at(NULL::shard_0000.%s, %d)", table, point.D),
			fmt.Sprintf("SELECT * FROM tidemark.at_restores(NULL::shard_0000.%s, %d, 1)", table, point.D),
			fmt.Sprintf("SELECT tidemark.at_keeps(NULL::shard_0000.%s, %d, 1, 0, '(0,1)')", table, point.D),
			// The two halves of a read share their state, and here the first is of a table that it may read.
			fmt.Sprintf("SELECT tidemark.at_keeps(NULL::shard_0000.bait, %[2]d, 1, 0, '(0,1)'), tidemark.at_restores(NULL::shard_0000.%[1]s, %[2]d, 1)", table, point.D),
			fmt.Sprintf("SELECT tidemark.rows_at('shard_0000.%s', %d)", table, point.D))
	}
	var baited int
	must(t, d.connect(west.Conninfo).QueryRow(ctx, `SELECT sum(i) FROM tidemark.at(NULL::shard_0000.bait, $1)`, int64(point.D)).Scan(&baited))
	if baited != 23 {
		t.Errorf("the application's own table sums to %d", baited)
	}
	d.tidemark("verify", "--deep")
}
