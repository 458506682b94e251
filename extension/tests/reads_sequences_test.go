package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// sequenceBooks seals batches whose summaries have samples, as an agent does.
type sequenceBooks struct {
	*rowsServer
	contents history.Contents
	batches  int
}

func (b *sequenceBooks) id(name string) int64 {
	return rowsValue[int64](b.rowsConn, `SELECT id FROM tidemark.tables WHERE relid = $1::text::regclass`, name)
}

func (b *sequenceBooks) seal(t *testing.T, u fleet.Timestamp, cut *wire.Cut) {
	moved := b.contents.SeeSample(cut, u)
	batch := history.Batch{Full: b.batches%7 == 0, Summary: b.contents.PartialSummary([]change.TableID{1}, moved, nil, nil)}
	if batch.U = u; batch.Full {
		batch.Summary = b.contents.FullSummary()
	}
	b.batches++
	statements := &pgx.Batch{}
	batch.Queue(statements)
	pgtest.Must(t, b.SendBatch(t.Context(), statements).Close())
}

func TestADumpOfTheStandbyHasTheSequencesOfItsSnapshot(t *testing.T) {
	t.Parallel()
	b := &sequenceBooks{rowsServer: rowsStart(t, "standby"), contents: history.NewContents()}
	b.define(`CREATE SEQUENCE invoices; CREATE SEQUENCE unused START 5`)
	b.run(`CREATE ROLE clerk LOGIN`)
	invoices := b.id("invoices")
	b.seal(t, 100, &wire.Cut{SampledAt: 105, Sequences: map[int64]*wire.SequencePosition{invoices: {Value: 1000, Called: true}}})
	b.seal(t, 200, &wire.Cut{SampledAt: 205})

	dump, err := b.Install.Command("pg_dump", "--data-only", "--dbname", b.Conninfo(pgserver.Superuser)).CombinedOutput()
	for _, want := range []string{`setval('public.invoices', 1000, true)`, `setval('public.unused', 5, false)`} {
		if !strings.Contains(string(dump), want) {
			t.Errorf("the dump lacks %s: %v\n%s", want, err, dump)
		}
	}
	reader := b.Connect(pgserver.Superuser)
	const view = `SELECT string_agg(coalesce(last_value, 0)::text, ' ' ORDER BY sequencename) FROM pg_sequences WHERE schemaname = 'public'`
	commitExpect(t, reader, view, "1000 0", `SELECT count(*) FROM invoices WHERE last_value = 1000`, "1", `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`, "1")
	b.seal(t, 300, &wire.Cut{SampledAt: 305, Sequences: map[int64]*wire.SequencePosition{invoices: {Value: 2000, Called: true}}})
	commitExpect(t, reader, `TABLE invoices`, "1000", `COMMIT`, "", `TABLE invoices`, "2000", view, "2000 0")
	commitExpect(t, b.Connect("clerk"), view, "0 0", `TABLE invoices`, "42501")
	b.expect("1", `SELECT last_value FROM invoices`) // Tidemark's own sessions see the sequence itself

	b.run(`GRANT SELECT ON invoices TO clerk; REVOKE EXECUTE ON FUNCTION tidemark.sequence_last_value FROM PUBLIC`)
	commitExpect(t, b.Connect("clerk"), view, "42501")
	b.run(`SELECT tidemark.take_side('primary', 2)`)
	b.run(fmt.Sprintf(commitGrant, 2, 600_000))
	commitExpect(t, b.Connect("clerk"), view, "0 0")
}

func TestAFunctionThatIsInlinedShowsTheSequencesOfThePrimary(t *testing.T) {
	t.Parallel()
	b := &sequenceBooks{rowsServer: rowsStart(t, "standby"), contents: history.NewContents()}
	b.define(`CREATE SEQUENCE invoices; CREATE VIEW counters AS SELECT * FROM pg_sequences WHERE schemaname = 'public';
		CREATE FUNCTION listed() RETURNS SETOF counters LANGUAGE sql STABLE AS 'TABLE public.counters';
		CREATE FUNCTION last_id() RETURNS bigint LANGUAGE sql RETURN pg_sequence_last_value('public.invoices')`)
	b.seal(t, 100, &wire.Cut{SampledAt: 105, Sequences: map[int64]*wire.SequencePosition{b.id("invoices"): {Value: 500, Called: true}}})
	b.seal(t, 200, &wire.Cut{SampledAt: 205})
	reader := b.Connect(pgserver.Superuser)
	for _, sql := range []string{
		`SELECT last_value FROM listed()`, `SELECT last_id()`, `SELECT (SELECT last_id())`, `SELECT max(v) FROM (VALUES (1), (last_id())) t (v)`,
		`SELECT count(*) FROM generate_series(1, last_id())`, `SELECT count(*) FROM generate_series(1, 900) i WHERE i <= last_id()`,
		`SELECT count(*) FROM (SELECT generate_series(1, 900) LIMIT last_id()) t`, `SELECT 1 UNION ALL SELECT last_value FROM listed()`,
	} {
		commitExpect(t, reader, sql, "500")
	}
}

// The extension reads the agent's summaries, and must come to the agent's result.
func TestTheStandbyShowsASequenceWhereARestoreWouldSetIt(t *testing.T) {
	t.Parallel()
	b := &sequenceBooks{rowsServer: rowsStart(t, "standby"), contents: history.NewContents()}
	names := []string{"up", "down", "round_up", "round_down"}
	b.define(`CREATE SEQUENCE up MINVALUE -9 MAXVALUE 9; CREATE SEQUENCE down INCREMENT -1 MINVALUE -9 MAXVALUE 9;
		CREATE SEQUENCE round_up MINVALUE -9 MAXVALUE 9 CYCLE; CREATE SEQUENCE round_down INCREMENT -1 MINVALUE -9 MAXVALUE 9 CYCLE`)
	reader := b.Connect(pgserver.Superuser)
	// The steps have lengths without a common divisor, so they meet in many combinations. Some positions lie beyond the limits.
	position := func(n int) *wire.SequencePosition {
		return &wire.SequencePosition{Value: int64(n*n%23 - 11), Called: n%3 != 0}
	}
	for step := range 150 {
		u := fleet.Timestamp(100 * (step + 1))
		cut := &wire.Cut{SampledAt: int64(u) + []int64{5, 150, 150, 250, 150, 100}[step%6], Sequences: map[int64]*wire.SequencePosition{}}
		for i, name := range names {
			if step == 0 || (step+i)%11 < 6 {
				cut.Sequences[b.id(name)] = position(step + i)
			}
			if (step+i)%5 == 4 {
				cut.FormerPositions = append(cut.FormerPositions, &wire.FormerPosition{Id: b.id(name), Position: position(2*step + i)})
			}
		}
		b.seal(t, u, cut)

		restored := history.NewContents()
		pgtest.Must(t, restored.Advance(history.Batch{Full: true, Summary: b.contents.FullSummary()}))
		restored.NarrowSequences(u)
		shown := map[string]string{}
		const where = `SELECT last_value || ' ' || is_called FROM %s`
		for _, name := range names {
			b.run(`SELECT setval($1::text::regclass, 0, false)`, name)
			shown[name] = commitAsk(t, reader, fmt.Sprintf(where, name))
		}
		pgtest.Must(t, restored.MoveSequences(t.Context(), b.Conn, history.Term(b.term), history.Move{}))
		for _, name := range names {
			if want := rowsValue[string](b.rowsConn, fmt.Sprintf(where, name)); shown[name] != want {
				t.Fatalf("at batch %d, %s is shown at %s, and a restore sets %s", u, name, shown[name], want)
			}
		}
	}
}
