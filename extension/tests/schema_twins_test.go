package extension_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// schemaExcluded is the schema that the twins do not replicate. Only the primary has it.
const schemaExcluded = "scratch"

// schemaTwins is a primary and a standby with no agents: the test carries the log from one to the other.
type schemaTwins struct {
	t                *testing.T
	primary, standby *pgtest.Server
	app, admin       *pgx.Conn // on the primary
	applier, reader  *pgx.Conn // on the standby
	term, u          int64
	pending          []change.Record
}

func startSchemaTwins(t *testing.T) *schemaTwins {
	return startSchemaTwinsFrom(t, pgtest.BinDir(), pgtest.BinDir())
}

func startSchemaTwinsFrom(t *testing.T, primaryBuild, standbyBuild string) *schemaTwins {
	t.Parallel()
	w := &schemaTwins{t: t, primary: pgtest.StartFrom(t, primaryBuild), standby: pgtest.StartFrom(t, standbyBuild)}
	for side, server := range map[string]*pgtest.Server{"primary": w.primary, "standby": w.standby} {
		server.Exec("CREATE ROLE app LOGIN; GRANT CREATE ON DATABASE postgres TO app; CREATE SCHEMA s AUTHORIZATION app")
		server.Exec("ALTER ROLE app SET search_path = s")
		server.Exec("SELECT tidemark.enrol('test', $1, 'n0', $1, 1, 'shard_*', $2)", side, []string{schemaExcluded})
	}
	w.app, w.admin = w.primary.Connect("app"), w.primary.Connect(pgserver.Superuser)
	w.applier, w.reader = w.standby.Connect(pgserver.Superuser), w.standby.Connect(pgserver.Superuser)
	w.exec(w.admin, "SELECT pg_create_logical_replication_slot('twin', 'tidemark')", "CREATE SCHEMA scratch AUTHORIZATION app")
	w.exec(w.applier, "SET tidemark.internal = on")
	pgtest.Must(t, w.applier.QueryRow(t.Context(), "SELECT tidemark.take_term()").Scan(&w.term))
	return w
}

func (w *schemaTwins) exec(conn *pgx.Conn, statements ...string) {
	w.t.Helper()
	for _, sql := range statements {
		if _, err := conn.Exec(w.t.Context(), sql); err != nil {
			w.t.Fatalf("%s: %s", sql, schemaErrorText(err))
		}
	}
}

func schemaErrorText(err error) string {
	var pg *pgconn.PgError
	if errors.As(err, &pg) {
		return fmt.Sprintf("%v\n%s\n%s", err, pg.Detail, pg.Where)
	}
	return err.Error()
}

// text runs a query that gives one value.
func (w *schemaTwins) text(conn *pgx.Conn, sql string) string {
	w.t.Helper()
	var value string
	if err := conn.QueryRow(w.t.Context(), "SELECT coalesce(("+sql+")::text, 'NULL')", pgx.QueryExecModeExec).Scan(&value); err != nil {
		w.t.Fatalf("%s: %s", sql, schemaErrorText(err))
	}
	return value
}

func (w *schemaTwins) expect(conn *pgx.Conn, sql, want string) {
	w.t.Helper()
	if got := w.text(conn, sql); got != want {
		w.t.Fatalf("%s\n gives %s\n not   %s", sql, got, want)
	}
}

// fails runs a statement that must fail with this SQLSTATE.
func (w *schemaTwins) fails(conn *pgx.Conn, sql, code string) *pgconn.PgError {
	w.t.Helper()
	_, err := conn.Exec(w.t.Context(), sql)
	var pg *pgconn.PgError
	if !errors.As(err, &pg) || pg.Code != code {
		w.t.Fatalf("%s: want SQLSTATE %s, got %v", sql, code, err)
	}
	return pg
}

// read decodes what the primary has committed, and counts the new schema changes and rows.
func (w *schemaTwins) read() (changes, rows int) {
	w.t.Helper()
	result, _ := w.admin.Query(w.t.Context(), "SELECT data FROM pg_logical_slot_get_binary_changes('twin', NULL, NULL, 'omit', 'on')")
	messages, err := pgx.CollectRows(result, pgx.RowTo[[]byte])
	pgtest.Must(w.t, err)
	for _, message := range messages {
		pgtest.Must(w.t, change.EachRecord(message, func(r *change.Record) error {
			switch r.Kind {
			case change.KindSchema:
				changes++
			case change.KindRow:
				rows++
			default:
				return nil
			}
			w.pending = append(w.pending, *r)
			return nil
		}))
	}
	return changes, rows
}

// prepare applies all that is pending as one prepared transaction, as an agent does with a batch.
func (w *schemaTwins) prepare() error {
	ctx, u := w.t.Context(), w.u+1
	batch := &pgx.Batch{}
	batch.Queue("BEGIN")
	for step, r := range w.pending {
		if r.Kind == change.KindSchema {
			batch.Queue("SELECT tidemark.apply_schema_change($1, $2, $3, $4)", w.term, u, step, r.Schema)
		} else {
			batch.Queue("SELECT tidemark.apply($1, $2, $3, ARRAY[$4::bigint], ARRAY[$5::bytea])",
				w.term, u, step, int64(r.Table), []byte(change.Delta(nil).Append(r.Row)))
		}
	}
	batch.Queue(`INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn, digest, is_full, summary)
		VALUES ($1, '0/0', $1, '0/0', '', false, '')`, u)
	batch.Queue("PREPARE TRANSACTION 'batch'")
	err := w.applier.SendBatch(ctx, batch).Close()
	if err != nil {
		w.exec(w.applier, "ROLLBACK")
	}
	return err
}

// ship brings the standby up to date, and gives the D of the new sync point.
func (w *schemaTwins) ship() int64 {
	w.t.Helper()
	w.read()
	if err := w.prepare(); err != nil {
		w.t.Fatalf("cannot apply: %s", schemaErrorText(err))
	}
	return w.publish()
}

// publish commits the prepared batch, and gives the D of its sync point.
func (w *schemaTwins) publish() int64 {
	w.t.Helper()
	w.pending = nil
	w.u++
	w.exec(w.applier, "COMMIT PREPARED 'batch'", fmt.Sprintf(`INSERT INTO tidemark.markers (number, epoch, u, d, time, nodes, checksum, previous)
		VALUES (%d, 1, %[1]d, %[1]d, now(), 1, '', '')`, w.u))
	return w.u
}

// compare checks that both sides have the same schema, rows and identities.
func (w *schemaTwins) compare() {
	w.t.Helper()
	// Proofs and restores go by the definitions that the stream carried, so a statement must send each one that it changes.
	w.expect(w.reader, `
		SELECT coalesce(string_agg(sent::text, E'\n'), 'none is stale') FROM (
			SELECT DISTINCT ON (d->>'id') d FROM tidemark.history, jsonb_array_elements(convert_from(delta, 'UTF8')::jsonb->'defined') d
			WHERE table_id = 0 ORDER BY d->>'id', u DESC, step DESC) latest (sent)
		JOIN tidemark.definitions() present ON present->'id' = sent->'id'
		WHERE sent - 'splittable' <> present - 'splittable'`, "none is stale")
	var sides [2][]string
	for i, conn := range []*pgx.Conn{w.admin, w.reader} {
		lines, err := migrate.Describe(w.t.Context(), conn, "", schemaExcluded)
		pgtest.Must(w.t, err)
		identities := w.text(conn, `SELECT string_agg((d - 'splittable')::text, E'\n' ORDER BY d->'id') FROM tidemark.definitions() d`)
		sides[i] = append(lines, strings.Split(identities, "\n")...)
		w.expect(conn, "SELECT string_agg(u::text, ', ') FROM tidemark.untracked() u", "NULL")
		w.expect(conn, "SELECT count(*) FROM tidemark.tables WHERE relid NOT IN (SELECT oid FROM pg_class)", "0")
	}
	if difference := migrate.Difference(sides[0], sides[1]); difference != "" {
		w.t.Fatal(difference)
	}
}

// replicates runs statements as the application, and checks that the standby follows.
func (w *schemaTwins) replicates(statements ...string) int64 {
	w.t.Helper()
	w.exec(w.app, statements...)
	d := w.ship()
	w.compare()
	return d
}

// diverges runs a statement as the application, and checks that the standby stops at it.
func (w *schemaTwins) diverges(sql string) {
	w.t.Helper()
	w.exec(w.app, sql)
	w.read()
	if err := w.prepare(); database.ServerError(err).Code != database.RowDiverged {
		w.t.Fatalf("%s: the standby gave %v", sql, err)
	}
}

// logs runs a statement, and checks how many schema changes and rows it put into the log.
func (w *schemaTwins) logs(sql string, changes, rows int) {
	w.t.Helper()
	w.read()
	w.exec(w.app, sql)
	if gotChanges, gotRows := w.read(); gotChanges != changes || gotRows != rows {
		w.t.Fatalf("%s logged %d schema changes and %d rows, not %d and %d", sql, gotChanges, gotRows, changes, rows)
	}
}

// refuses checks that the primary turns a statement down, with a hint.
func (w *schemaTwins) refuses(conn *pgx.Conn, sql string) {
	w.t.Helper()
	if err := w.fails(conn, sql, "0A000"); !strings.HasPrefix(err.Message, "cannot replicate") || err.Hint == "" {
		w.t.Fatalf("%s: %v, with the hint %q", sql, err, err.Hint)
	}
}
