package initcopy_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// install loads a dump into the standby as a restore does, or goes on with that.
func (w *twins) install(dump *wire.CopySchema, judge func(schema.Proof) error) error {
	ctx, west := w.t.Context(), w.server("west", w.standby)
	conn, term := w.takeTerm()
	worker, err := schema.ConnectWorker(ctx, west, "restore")
	pgtest.Must(w.t, err)
	defer worker.Close(ctx)
	env := initcopy.Env{Server: west, Conn: conn, Term: term, Log: slog.New(slog.DiscardHandler),
		Judge: func(_ context.Context, p schema.Proof) error { return judge(p) }}
	pgtest.Must(w.t, initcopy.Install(ctx, env, []*pgx.Conn{worker}, dump))
	return initcopy.Complete(ctx, env, []*pgx.Conn{worker})
}

// Each of these objects prints as text that means something else. A note in the dump mends that, and here the notes are taken out.
func TestALoadNamesWhatADumpWithoutItsNotesGetsWrong(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE EXTENSION citext; CREATE TYPE state AS ENUM ('new');
		CREATE TABLE t (id int, a citext, b citext, s state); CREATE TABLE u (id int, old int);
		CREATE VIEW by_operator AS SELECT a IS DISTINCT FROM b FROM t;
		CREATE VIEW by_cast AS SELECT s::text FROM t;
		CREATE VIEW by_field AS SELECT to_jsonb(j) FROM (t JOIN u USING (id)) j;
		CREATE VIEW sound AS SELECT a = b, to_jsonb(r) FROM t, (SELECT old FROM u) r WHERE id BETWEEN 1 AND 2 AND id > 0;
		CREATE TABLE checked (s state CHECK (s::text <> 'new'));
		CREATE TABLE first (t text DEFAULT 'plain'); CREATE TABLE second (t text DEFAULT 'new'::state::text);
		CREATE TABLE child (t text DEFAULT 'own') INHERITS (first, second);
		CREATE FUNCTION label(state) RETURNS text IMMUTABLE RETURN 'other'; CREATE CAST (state AS text) WITH FUNCTION label;
		ALTER TABLE checked ADD g text GENERATED ALWAYS AS (s::text) STORED; ALTER TABLE u RENAME old TO new`)
	w.finish()

	dump, err := schema.Describe(t.Context(), w.server("east", w.primary))
	pgtest.Must(t, err)
	notes := regexp.MustCompile(`\n-- tidemark meaning: .*`)
	for _, step := range dump.Steps {
		step.Sql = notes.ReplaceAllString(step.Sql, "")
	}
	refusal := errors.New("refused")
	var judged int
	judge := func(verdict error) func(schema.Proof) error {
		return func(p schema.Proof) error {
			judged++
			const want = "[view public.by_cast view public.by_field view public.by_operator table public.checked table public.second]"
			if got := fmt.Sprint(p.Differences); got != want {
				t.Errorf("the load names %s, and not %s", got, want)
			}
			return verdict
		}
	}
	if err := w.install(dump, judge(refusal)); !errors.Is(err, refusal) {
		t.Fatalf("a load whose schema was refused gave %v", err)
	}
	// A refused load is judged again when it goes on. One that has passed is not, since migrations may have been replayed by then.
	pgtest.Must(t, w.install(dump, judge(nil)))
	pgtest.Must(t, w.install(dump, judge(refusal)))
	if judged != 2 {
		t.Errorf("the schema was judged %d times", judged)
	}
}

func TestACopyEndsAndNamesWhatNoDumpCanRebuild(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TYPE state AS ENUM ('new');
		CREATE FUNCTION older(state) RETURNS text IMMUTABLE RETURN 'older'; CREATE FUNCTION newer(state) RETURNS text IMMUTABLE RETURN 'newer';
		CREATE CAST (state AS text) WITH FUNCTION older; CREATE TABLE generated (s state, a text GENERATED ALWAYS AS (s::text) STORED);
		DROP CAST (state AS text); CREATE CAST (state AS text) WITH FUNCTION newer; ALTER TABLE generated ADD b text GENERATED ALWAYS AS (s::text) STORED;
		CREATE TABLE t (id int); CREATE TABLE u (id int);
		CREATE VIEW defined AS SELECT x.id FROM t FULL JOIN u USING (id), json_to_record(json_build_object('id', 5)) x (id int);
		CREATE DOMAIN one AS int DEFAULT 1; CREATE TABLE parent (lost one DEFAULT 2, harmless varchar(9) DEFAULT 'x');
		CREATE TABLE heir () INHERITS (parent); ALTER TABLE heir ALTER lost DROP DEFAULT, ALTER harmless DROP DEFAULT`)
	w.finishNaming("view public.defined", "table public.generated", "table public.heir")
	if w.ask(`SELECT count(*)::text FROM tidemark.hand_changes WHERE NOT archived`) != "1" {
		t.Error("the next base snapshot would archive those objects as the standby has them")
	}

	w.primary.Exec(`DROP VIEW defined; ALTER TABLE heir ALTER lost SET DEFAULT 1;
		ALTER TABLE generated DROP a, ADD a text GENERATED ALWAYS AS (older(s)) STORED`)
	pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1))
	w.finish()
}
