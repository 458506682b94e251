package promote

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/history/headroom"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestASequenceThatOnlyAFunctionNamesGetsTheGapThatFitsOrAsksForConsent(t *testing.T) {
	n := startSequenceNode(t)
	const gap, seen = 1 << 40, 15
	fits := func(largest int64) history.ShortGap {
		return history.ShortGap{Sequence: "public.s", Values: (largest - seen) / 16}
	}
	wide := fits(1<<31 - 1)
	doubted := func(largest int64, doubt headroom.Doubt) history.ShortGap {
		gap := fits(largest)
		gap.Guessed, gap.Doubt = true, doubt
		return gap
	}
	guess := doubted(99, headroom.Hidden) // the values gain no digit
	plpgsql := func(result, body string) string {
		return `CREATE FUNCTION f() RETURNS ` + result + ` LANGUAGE plpgsql AS $$` + body + `$$;`
	}
	returns := func(expression string) string { return plpgsql("text", `BEGIN RETURN `+expression+`; END`) }
	trigger := func(table, statements string) string {
		return `CREATE TABLE t ` + table + `;` + plpgsql("trigger", `BEGIN `+statements+` RETURN NEW; END`) +
			`CREATE TRIGGER number BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f();`
	}
	const draw = `NEW.id := nextval('public.s');`
	receipt := returns(`'R-' || nextval('public.s')`)
	variable := plpgsql("text", `DECLARE n bigint := nextval('s'); BEGIN RETURN lpad(n::text, 8, '0'); END`)
	for tables, want := range map[string]history.ShortGap{
		receipt + `CREATE TABLE t (receipt text, currency char(3), line smallint)`:                             wide,
		receipt + `CREATE TABLE t (receipt text DEFAULT f(), other varchar(6))`:                                wide,
		receipt + `CREATE TABLE t (receipt varchar(8) DEFAULT f())`:                                            fits(999_999),
		returns(`'INV-' || lpad(nextval('s')::text, 6, '0')`):                                                  fits(999_999),
		returns(`to_char(now(), 'YYYY-') || to_char(nextval('s'), 'FM0000000')`):                               fits(9_999_999),
		returns(`right('0000' || nextval('s'), 4)`):                                                            fits(9999),
		returns(`nextval('s') || '-EU'`) + `CREATE TABLE t (id char(8) DEFAULT f())`:                           fits(99_999),
		`CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT nextval('s') * 1000 + 17; END`:                    fits(2_147_483),
		`CREATE FUNCTION f() RETURNS bigint RETURN nextval('s'); CREATE TABLE t (id smallint DEFAULT f())`:     fits(1<<15 - 1),
		`CREATE FUNCTION f() RETURNS bigint LANGUAGE sql AS 'SELECT nextval(''s'')'; CREATE TABLE t (id int8)`: wide,

		trigger(`(id bigint PRIMARY KEY, line smallint)`, draw):                                wide,
		trigger(`(id numeric(6))`, `IF NEW.id IS NULL THEN NEW.ID = nextval('s'); END IF;`):    fits(999_999),
		trigger(`(id smallint)`, draw):                                                         fits(1<<15 - 1),
		trigger(`(id bigint PRIMARY KEY)`, draw) + `CREATE TABLE u (id smallint REFERENCES t)`: fits(1<<15 - 1),

		// The value goes where it cannot be followed.
		variable: guess,
		returns(`nextval('s') % 97 || '-' || currval('s')`):                                                   guess,
		receipt + `CREATE TABLE t (receipt varchar(6))`:                                                       doubted(9999, headroom.Hidden),
		receipt + `CREATE TABLE t (receipt text DEFAULT left(f(), 8))`:                                        guess,
		receipt + `CREATE FUNCTION g() RETURNS text LANGUAGE sql AS 'SELECT left(f(), 8)'`:                    guess,
		receipt + `CREATE DOMAIN d AS varchar(8); CREATE TABLE t (id d DEFAULT f())`:                          guess,
		returns(`abs/**/(nextval('s'))`):                                                                      guess,
		returns(`setval('s', nextval('s') + 9)`):                                                              guess,
		trigger(`(id bigint, code text)`, draw+`NEW.code := lpad(NEW.id::text, 6, '0');`):                     guess,
		trigger(`(id text, land text)`, `NEW.id := NEW.land || nextval('s');`):                                doubted(seen, headroom.Failed),
		trigger(`(id bigint CHECK (id < 99999))`, draw):                                                       guess,
		trigger(`(id bigint) PARTITION BY RANGE (id)`, draw):                                                  guess,
		trigger(`(id bigint, code text GENERATED ALWAYS AS (lpad(id::text, 6, '0')) STORED)`, draw):           guess,
		trigger(`(id bigint)`, draw) + `CREATE FUNCTION g(n int) RETURNS text RETURN n || nextval('s')::text`: guess,

		// No consent is needed for these.
		variable + `ALTER SEQUENCE s MAXVALUE 99999999`:                                  fits(99_999_999),
		returns(`nextval('elsewhere.s')::smallint`):                                      wide,
		plpgsql("bigint", `DECLARE n int := nextval('s') % 1024; BEGIN RETURN n; END`):   fits(1<<15 - 1),
		`CREATE TABLE t (id bigint DEFAULT nextval('s') CHECK (id <= 99999));` + receipt: fits(99_999),
	} {
		n.run("CREATE SEQUENCE s; SELECT setval('s', 15); " + tables)
		contents := n.sawOnly(1, seen)
		n.run(`SET search_path = pg_catalog`) // as in an agent's session
		pgtest.Must(t, history.TrySequences(t.Context(), n.conn))
		foreseen, err := history.ShortGaps(t.Context(), n.conn, gap)
		pgtest.Must(t, err)
		if !slices.Equal(foreseen, []history.ShortGap{want}) {
			t.Errorf("%s: the short gaps are %#v, not %#v", tables, foreseen, want)
		}
		pgtest.Must(t, contents.MoveSequences(t.Context(), n.conn, n.term, history.Move{Gap: gap, Gaps: 1}))
		n.run(`RESET search_path`)
		if skipped := n.ask(`SELECT nextval('s')`) - seen - 1; skipped != want.Values {
			t.Errorf("%s: it skipped %d values, not %d", tables, skipped, want.Values)
		}
		n.dropAll()
	}
}

func TestAGuessNeedsConsentHoweverManyValuesItLeaves(t *testing.T) {
	n := startSequenceNode(t)
	n.run(`CREATE SEQUENCE s; SELECT setval('s', 20000000); CREATE VIEW v AS SELECT nextval('s')`)
	n.sawOnly(1, 20_000_000)
	short, err := history.ShortGaps(t.Context(), n.conn, 5_000_000)
	pgtest.Must(t, err)
	if len(short) != 1 || short[0].Values != 1_250_000 || !short[0].NeedsConsent() {
		t.Errorf("the short gaps are %#v", short)
	}
}

func TestANodeThatAGuessKeepsClosedNamesAWayOutThatWorks(t *testing.T) {
	guessed := shortGaps{{Sequence: "public.s", Values: 2047, Guessed: true}}
	refusal := guessed.refusal("a", fleet.Role{Primary: "west"})
	if hint := problem.From(refusal).Hint; !strings.Contains(hint, "failover --to west --accept-short-gaps") {
		t.Errorf("the hint is %q", hint)
	}
}
