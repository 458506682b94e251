package promote

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// sequenceNode is a node whose sequences a test sets under a term.
type sequenceNode struct {
	*testing.T
	conn *pgx.Conn
	term history.Term
}

func startSequenceNode(t *testing.T, settings ...string) sequenceNode {
	t.Parallel()
	server := pgtest.Start(t, settings...)
	server.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	n := sequenceNode{T: t, conn: server.Connect(pgserver.Superuser)}
	n.run(`SET tidemark.internal = on`)
	var err error
	n.term, err = history.TakeTerm(t.Context(), n.conn)
	pgtest.Must(t, err)
	return n
}

func (n sequenceNode) run(sql string) {
	n.Helper()
	_, err := n.conn.Exec(n.Context(), sql)
	pgtest.Must(n.T, err)
}

func (n sequenceNode) ask(sql string) (value int64) {
	n.Helper()
	pgtest.Must(n.T, n.conn.QueryRow(n.Context(), sql).Scan(&value))
	return value
}

// sawOnly gives contents in which the new sequence s has given out the values from low to high.
func (n sequenceNode) sawOnly(low, high int64) history.Contents {
	span := history.Span{Low: history.SequencePosition{Value: low, Called: true}, High: history.SequencePosition{Value: high, Called: true}}
	return history.Contents{Sequences: map[change.TableID]history.Range{change.TableID(n.ask(`SELECT tidemark.track('s')`)): {Span: span}}}
}

// failOver moves the sequences as a failover does, after the trials that an agent runs ahead of it.
func (n sequenceNode) failOver(contents history.Contents, gap int64) {
	n.Helper()
	n.run(`SET search_path = pg_catalog`) // as in an agent's session
	pgtest.Must(n.T, history.TrySequences(n.Context(), n.conn))
	pgtest.Must(n.T, contents.MoveSequences(n.Context(), n.conn, n.term, history.Move{Gap: gap, Gaps: 1}))
	n.run(`RESET search_path`)
}

func (n sequenceNode) dropAll() {
	n.run(`DELETE FROM tidemark.tables; DROP SCHEMA public CASCADE; CREATE SCHEMA public`)
}

func TestSequencesMoveBeyondWhatWasSeenAndNeverBack(t *testing.T) {
	n := startSequenceNode(t)
	for name, c := range map[string]struct {
		options, own string
		seen         []int64 // the lowest and the highest value
		gap, want    int64
	}{
		"in a restore":              {"", "", []int64{1, 50}, 0, 51},
		"unused":                    {"START 7", "", nil, 0, 7},
		"after a failover":          {"INCREMENT 10", "", []int64{1, 51}, 100, 1061},
		"first used by lost writes": {"", "", nil, 100, 102},
		"descending":                {"INCREMENT -1", "", []int64{-50, -1}, 100, -151},
		"ahead from its own reign":  {"", "900", []int64{1, 50}, 100, 901},
		"with little room":          {"MAXVALUE 1650", "", []int64{1, 50}, 1 << 40, 151},
		"at the edge of bigint":     {"MINVALUE -9223372036854775808 START 0", "", []int64{-1 << 63, -1 << 63}, 5, -1<<63 + 6},
	} {
		n.run("CREATE SEQUENCE s " + c.options + "; SELECT tidemark.track('s')")
		if c.own != "" {
			n.run("SELECT setval('s', " + c.own + ")")
		}
		var contents history.Contents
		if c.seen != nil {
			contents = n.sawOnly(c.seen[0], c.seen[1])
		}
		for range 2 { // as after a crash
			pgtest.Must(t, contents.MoveSequences(t.Context(), n.conn, n.term, history.Move{Gap: c.gap, Gaps: 1}))
		}
		if next := n.ask(`SELECT nextval('s')`); next != c.want {
			t.Errorf("%s: the next value is %d, not %d", name, next, c.want)
		}
		n.dropAll()
	}
}

func TestACycleGoesBackOnlyWhereItHasGoneRound(t *testing.T) {
	n := startSequenceNode(t)
	const point, gap = 100, 10
	for name, c := range map[string]struct {
		options      string
		before, last int64   // a sample before the promoted sync point, and one that came with it but was taken later
		former       []int64 // what the latter tells of
		abandoned    int64   // the last sample of the sync points that are given up, or 0
		want         int64
	}{
		"gone round":                 {"", 9990, 5, nil, 0, 16},
		"a lost restart":             {"", 400, 1, []int64{500}, 0, 511},
		"a lost restart, descending": {"INCREMENT -1", 9000, 9999, []int64{8000}, 0, 7989},
		"gone round, then restarted": {"", 9990, 1, []int64{500}, 0, 511},
		"an abandoned restart":       {"", 400, 500, nil, 1, 511},
		"abandoned values":           {"", 400, 500, nil, 700, 711},
	} {
		n.run("CREATE SEQUENCE s MINVALUE 1 MAXVALUE 9999 CYCLE " + c.options)
		id := n.ask(`SELECT tidemark.track('s')`)
		sample := func(value, taken int64, former ...int64) *wire.Cut {
			cut := &wire.Cut{SampledAt: taken, Sequences: map[int64]*wire.SequencePosition{id: {Value: value, Called: true}}}
			for _, value := range former {
				cut.FormerPositions = append(cut.FormerPositions, &wire.FormerPosition{Id: id, Position: &wire.SequencePosition{Value: value, Called: true}})
			}
			return cut
		}
		contents := history.NewContents()
		contents.SeeSample(sample(c.before, point-10), point-20)
		contents.SeeSample(sample(c.last, point+10, c.former...), point)
		role := fleet.Role{Diverged: true, Lease: gap * time.Microsecond, Base: fleet.Marker{U: point}}
		if c.abandoned != 0 {
			role.Fork.To = fleet.Marker{Number: 1, U: point}
			abandoned := history.NewContents()
			abandoned.SeeSample(sample(c.abandoned, point+50), point+40)
			n.run(fmt.Sprintf(`INSERT INTO tidemark.forks VALUES (2, 0, 0, true, '\x%x')`, abandoned.FullSummary()))
		}
		pgtest.Must(t, moveSequences(t.Context(), lease.Env{Log: slog.New(slog.DiscardHandler)}, n.conn, n.term, role, contents))
		if next := n.ask(`SELECT nextval('s')`); next != c.want {
			t.Errorf("%s: the next value is %d, not %d", name, next, c.want)
		}
		n.run(`DELETE FROM tidemark.forks`)
		n.dropAll()
	}
}

func TestTheGapLeavesRoomInTheColumnThatASequenceFills(t *testing.T) {
	n := startSequenceNode(t)
	const gap, seen = 1 << 40, 15
	sixteenthOf := func(largest int64) int64 { return seen + (largest-seen)/16 + 1 }
	const parted = `CREATE TABLE t (id bigint DEFAULT nextval('s')) PARTITION BY RANGE (id);
		CREATE TABLE a PARTITION OF t FOR VALUES FROM (MINVALUE) TO (500); CREATE TABLE b PARTITION OF t FOR VALUES FROM (500) TO (1000);`
	for tables, want := range map[string]int64{
		`CREATE TABLE t (id bigint DEFAULT nextval('s') UNIQUE); CREATE TABLE u (a bigint, b int REFERENCES t (id))`: sixteenthOf(1<<31 - 1),
		`CREATE DOMAIN d AS smallint DEFAULT nextval('s')`:                                                           sixteenthOf(1<<15 - 1),
		parted: sixteenthOf(999),
		parted + `CREATE TABLE c PARTITION OF t DEFAULT`: seen + gap + 1,

		`CREATE TABLE t (id int DEFAULT nextval('s'))`:                                           sixteenthOf(1<<31 - 1),
		`CREATE TABLE t (id smallint); ALTER SEQUENCE s OWNED BY t.id`:                           sixteenthOf(1<<15 - 1),
		`CREATE TABLE t (id numeric(8, 2) DEFAULT nextval('s'))`:                                 sixteenthOf(999_999),
		`CREATE DOMAIN d AS numeric(5); CREATE TABLE t (id d DEFAULT nextval('s'))`:              sixteenthOf(99_999),
		`CREATE TABLE t (a bigint DEFAULT nextval('s'), b smallint DEFAULT nextval('s'))`:        sixteenthOf(1<<15 - 1),
		`CREATE TABLE t (id int) -- The application calls nextval itself, as Hibernate does.`:    sixteenthOf(1<<31 - 1),
		`CREATE TABLE t (a bigint DEFAULT nextval('s'), b numeric DEFAULT nextval('s'), c int2)`: seen + gap + 1,
	} {
		n.run("CREATE SEQUENCE s; " + tables)
		pgtest.Must(t, n.sawOnly(1, seen).MoveSequences(t.Context(), n.conn, n.term, history.Move{Gap: gap, Gaps: 1}))
		if next := n.ask(`SELECT nextval('s')`); next != want {
			t.Errorf("%s: the next value is %d, not %d", tables, next, want)
		}
		n.dropAll()
	}
}

func TestTheGapLeavesRoomInWhatIsMadeOfASequencesValues(t *testing.T) {
	n := startSequenceNode(t)
	const gap, seen = 1 << 40, 15
	const whole = seen + gap + 1
	sixteenthOf := func(largest int64) int64 { return seen + (largest-seen)/16 + 1 }
	const trigger = `CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id = NEXTVAL('public."s"'); RETURN NEW; END $$;`
	for tables, want := range map[string]int64{
		`CREATE TABLE t (id text DEFAULT 'INV-' || lpad(nextval('s')::text, 6, '0'))`: sixteenthOf(999_999),
		`CREATE TABLE t (id text DEFAULT to_char(nextval('s'), 'FM00000'))`:           sixteenthOf(99_999),
		`CREATE TABLE t (id varchar(6) DEFAULT nextval('s'))`:                         sixteenthOf(999_998),
		`CREATE TABLE t ("Id" char(8) DEFAULT nextval('s') || '-EU')`:                 sixteenthOf(99_998),
		`CREATE TABLE t (id int DEFAULT nextval('s') * 1000 + 17)`:                    sixteenthOf(2_147_482),
		`CREATE TABLE t (id real DEFAULT nextval('s'))`:                               sixteenthOf(1<<24 - 1),
		`CREATE TABLE t (id bigint DEFAULT nextval('s') * 2)`:                         whole,
		`CREATE TABLE t (id bigint DEFAULT nextval('s') % 1024)`:                      whole,

		`CREATE TABLE t (id bigint DEFAULT nextval('s'), land text, code text GENERATED ALWAYS AS (land || lpad(id::text, 6, '0')) STORED);
		INSERT INTO t VALUES (1, 'DE')`: sixteenthOf(999_999),
		`CREATE TABLE t (id bigint DEFAULT nextval('s'), net int, gross int GENERATED ALWAYS AS (net * 2) STORED)`: whole,

		`CREATE TABLE t (id bigint DEFAULT nextval('s')) PARTITION BY RANGE (id); CREATE TABLE a PARTITION OF t FOR VALUES FROM (0) TO (1000);
		CREATE TABLE b PARTITION OF t FOR VALUES FROM (9000) TO (MAXVALUE)`: sixteenthOf(999),
		`CREATE TABLE t (id bigint DEFAULT nextval('s')) PARTITION BY LIST ((id / 1000)); CREATE TABLE a PARTITION OF t FOR VALUES IN (0, 1);
		CREATE TABLE b PARTITION OF t FOR VALUES IN (2)`: sixteenthOf(2999),

		trigger: sixteenthOf(99), // a guess, under which the values gain no digit
		`CREATE FUNCTION number() RETURNS smallint RETURN nextval('s')`:        sixteenthOf(1<<15 - 1),
		trigger + `CREATE TABLE t (id bigint); ALTER SEQUENCE s OWNED BY t.id`: whole,
	} {
		n.run("CREATE SEQUENCE s; " + tables)
		n.failOver(n.sawOnly(1, seen), gap)
		if next := n.ask(`SELECT nextval('s')`); next != want {
			t.Errorf("%s: the next value is %d, not %d", tables, next, want)
		}
		n.dropAll()
	}
}

func TestTheWayBackSkipsWhatTheOtherSideGaveOutAndAttemptsDoNotAddUp(t *testing.T) {
	n := startSequenceNode(t)
	n.run(`CREATE SEQUENCE s MAXVALUE 1650; SELECT tidemark.track('s'), setval('s', 50)`)
	// The other side went on at 151, and a sixteenth of what is left is 100 values.
	for range 3 {
		pgtest.Must(t, resumeSequences(t.Context(), n.conn, n.term, 3, history.Move{Gap: 1 << 40, Gaps: 2}))
	}
	if next := n.ask(`SELECT nextval('s')`); next != 251 {
		t.Errorf("the next value is %d, not 251", next)
	}
}

func TestMoreSequencesThanTheTableOfLocksHoldsAreSet(t *testing.T) {
	n := startSequenceNode(t, "max_locks_per_transaction = 10", "max_connections = 10", "max_prepared_transactions = 1")
	const count, atOnce = 6000, 100
	for first := 0; first < count; first += atOnce {
		n.run(fmt.Sprintf(`DO $$ BEGIN FOR i IN %d..%d LOOP
			EXECUTE 'CREATE SEQUENCE s' || i; PERFORM tidemark.track(('s' || i)::regclass); END LOOP; END $$`, first, first+atOnce-1))
	}
	pgtest.Must(t, history.NewContents().MoveSequences(t.Context(), n.conn, n.term, history.Move{Gap: 9, Gaps: 1}))
	pgtest.Must(t, resumeSequences(t.Context(), n.conn, n.term, 3, history.Move{Gap: 5, Gaps: 2}))
	if moved := n.ask(`SELECT count(*) FROM tidemark.sequence_values() WHERE value = 20`); moved != count {
		t.Errorf("%d of %d sequences were moved", moved, count)
	}
}

func TestTheGapStopsShortOfWhatACheckRefuses(t *testing.T) {
	n := startSequenceNode(t)
	const gap, seen = 1 << 40, 15
	const short, whole = seen + (99_999-seen)/16 + 1, seen + gap + 1
	table := func(check string) string {
		return `CREATE TABLE t (id bigint DEFAULT nextval('s'), other text NOT NULL, CHECK (` + check + `));`
	}
	function := func(body string) string {
		return `CREATE FUNCTION fits(id bigint) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN ` + body + ` END $$;` + table(`fits(id)`)
	}
	n.run(`CREATE ROLE app`)
	for tables, want := range map[string]int64{
		table(`id <= 99999`):                       short,
		table(`id BETWEEN 1 AND 99999`):            short,
		table(`id < 10 ^ 5 AND other <> ''`):       short,
		table(`length(id::text) <= 5`):             short,
		function(`ASSERT id < 1e5; RETURN true;`):  short,
		table(`id <= 99999 AND other IS NOT NULL`): short,
		table(`other <> 'x' OR id <= 99999`) + `INSERT INTO t VALUES (1, 'y'), (2, 'x');`: short,
		table(`id > 0`):                       whole,
		table(`id::text <> other`):            whole,
		table(`id > 0 AND other IS NOT NULL`): whole,

		`CREATE DOMAIN d AS bigint CHECK (VALUE < 100000); CREATE DOMAIN e AS d; CREATE TABLE t (id e DEFAULT nextval('s'));`: short,
		// The constraint runs as its table's owner, and not as the agent.
		function(`RETURN current_user = 'app' AND id < 1e5;`) + `ALTER TABLE t OWNER TO app;`: short,
	} {
		n.run("CREATE SEQUENCE s; " + tables)
		n.failOver(n.sawOnly(1, seen), gap)
		if next := n.ask(`SELECT nextval('s')`); next != want {
			t.Errorf("%s: the next value is %d, not %d", tables, next, want)
		}
		n.dropAll()
		n.run(`GRANT USAGE ON SCHEMA public TO app`)
	}
}
