package promote

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/history/headroom"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// shortGapOf gives what a failover would say of the sequence s, or the zero value if it skips the whole gap.
func (n sequenceNode) shortGapOf(gap int64) history.ShortGap {
	n.Helper()
	n.run(`SET search_path = pg_catalog`)
	short, err := history.ShortGaps(n.Context(), n.conn, gap)
	pgtest.Must(n.T, err)
	n.run(`RESET search_path`)
	if i := slices.IndexFunc(short, func(g history.ShortGap) bool { return g.Sequence == "public.s" }); i >= 0 {
		return history.ShortGap{Values: short[i].Values, Doubt: short[i].Doubt}
	}
	return history.ShortGap{}
}

func TestASequenceSkipsOnlyWhatIsKnownToFitWhereverItsValuesGo(t *testing.T) {
	n := startSequenceNode(t)
	const gap, seen = 1 << 20, 15
	upTo := func(largest int64) history.ShortGap { return history.ShortGap{Values: (largest - seen) / 16} }
	whole, failed := history.ShortGap{}, history.ShortGap{Doubt: headroom.Failed}
	hidden := history.ShortGap{Values: upTo(99).Values, Doubt: headroom.Hidden}
	const id, number = `id bigint DEFAULT nextval('s')`, `'INV-' || lpad(nextval('s')::text, 6, '0')`
	const forced = `ALTER TABLE t OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (current_setting('app.who') = 'me');`
	const foreign = `CREATE FOREIGN TABLE far (top bigint) SERVER nowhere;`
	function := func(body string) string {
		return `CREATE FUNCTION fits(id bigint) RETURNS boolean STRICT LANGUAGE plpgsql AS $$ BEGIN ` + body + ` END $$;`
	}
	trigger := func(body string) string {
		return `CREATE TABLE t (` + id + `, code text); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + ` RETURN NEW; END $$;
			CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`
	}
	after := func(body string) string {
		return `CREATE TABLE u (receipt text);` + strings.Replace(trigger(body), "BEFORE", "AFTER", 1)
	}
	checked := func(condition string) string {
		return `CREATE TABLE t (` + id + `, parent bigint, "Kind" text, CHECK (` + condition + `)); INSERT INTO t VALUES (1, 0, 'new')`
	}
	const audit = `CREATE TABLE audit (op smallint, wide bigint, narrow numeric(4), at date);
		CREATE FUNCTION note(bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO public.audit (narrow) VALUES ($1)';`
	narrowest := history.ShortGap{Values: upTo(9999).Values, Doubt: headroom.Hidden}
	n.run(`CREATE ROLE app; CREATE FOREIGN DATA WRAPPER none; CREATE SERVER nowhere FOREIGN DATA WRAPPER none`)
	for tables, want := range map[string]history.ShortGap{
		`CREATE DOMAIN d AS text DEFAULT ` + number + `; CREATE TABLE t (n d)`:                                                       upTo(999_999),
		`CREATE DOMAIN d AS bigint DEFAULT nextval('s'); CREATE TABLE t (n d CHECK (n < 5000))`:                                      upTo(4999),
		`CREATE TABLE t (n text DEFAULT lpad(nextval('S'::text)::text, 6, '0'))`:                                                     upTo(999_999),
		`CREATE TABLE t (n text DEFAULT right('000' || nextval('s'), 4))`:                                                            upTo(9999),
		`CREATE TABLE t (` + id + `, n text DEFAULT lpad(currval('s')::text, 5, '0'))`:                                               upTo(99_999),
		`CREATE TABLE t (n text DEFAULT 'A' || nextval('s') UNIQUE); CREATE TABLE u (n varchar(5) REFERENCES t (n))`:                 upTo(9998),
		`CREATE TABLE t (` + id + `, n text GENERATED ALWAYS AS ('A' || id) STORED CHECK (length(n) < 6))`:                           upTo(9999),
		`CREATE TABLE t (` + id + `, n text GENERATED ALWAYS AS (lpad(id::text, 6, '0')) STORED);` + forced:                          upTo(999_999),
		`CREATE TABLE t (` + id + `, k text, CHECK (k <> 'x' OR id < 5000)); INSERT INTO t VALUES (1, 'x');` + forced:                upTo(4999),
		`CREATE TABLE t (` + id + `); CREATE INDEX ON t ((id::smallint))`:                                                            upTo(32_767),
		`CREATE TABLE t (` + id + ` CHECK (id < 5000 OR id > 10000000))`:                                                             upTo(4999),
		`CREATE TABLE base (k int); CREATE TABLE t (` + id + ` CHECK (id < 5000)) INHERITS (base)`:                                   upTo(4999),
		`CREATE TABLE t (` + id + `); CREATE TABLE a (CHECK (id < 0)) INHERITS (t); CREATE TABLE b (CHECK (id < 5000)) INHERITS (t)`: upTo(4999),

		`CREATE TABLE t (k int, ` + id + `) PARTITION BY LIST (k); CREATE TABLE a PARTITION OF t FOR VALUES IN (1) PARTITION BY RANGE (id);
		CREATE TABLE b PARTITION OF a FOR VALUES FROM (0) TO (5000)`: upTo(4999),
		`CREATE TABLE t (k text, ` + id + `) PARTITION BY RANGE (k, id); CREATE TABLE a PARTITION OF t FOR VALUES FROM ('a, 7', 0) TO ('a, 7', 100);
		CREATE TABLE b PARTITION OF t FOR VALUES FROM ('a, 7', 100) TO ('a, 7', 5000)`: upTo(4999),
		`CREATE TABLE t (n text DEFAULT ` + number + `) PARTITION BY RANGE (n); CREATE TABLE a PARTITION OF t FOR VALUES FROM (MINVALUE) TO ('INV-005000')`: upTo(4999),

		`CREATE TABLE t (` + id + `, k int, CHECK (id > 0 OR k = 0)) PARTITION BY RANGE (k);
		CREATE FOREIGN TABLE a PARTITION OF t FOR VALUES FROM (0) TO (9) SERVER nowhere`: whole,
		`CREATE TABLE t (` + id + `, bucket bigint GENERATED ALWAYS AS (id / 1000) STORED)`:                 whole,
		`CREATE TABLE t (` + id + `, at date, u uuid, CHECK (id > 0 AND at IS NOT NULL AND u IS NOT NULL))`: whole,
		`CREATE TABLE t (u uuid); ALTER SEQUENCE s OWNED BY t.u`:                                            whole,
		trigger(`IF NEW.id IS NULL THEN NEW.id := nextval('s'); END IF; NEW.code := 'x';`):                  whole,

		// A trial that fails says nothing, and least of all that there is no limit.
		function(`RETURN id < current_setting('app.top')::bigint;`) + `CREATE TABLE t (` + id + ` CHECK (fits(id)))`:             failed,
		function(`RETURN id < current_setting('app.top')::bigint;`) + `CREATE TABLE t (` + id + `, k int, CHECK (fits(id + k)))`: failed,
		foreign + function(`RETURN id < (SELECT top FROM public.far);`) + `CREATE TABLE t (` + id + ` CHECK (fits(id)))`:         failed,
		`CREATE TABLE t (n text DEFAULT current_setting('app.prefix') || nextval('s'))`:                                          failed,
		`CREATE TABLE t (n text DEFAULT current_setting('app.prefix') || nextval('s')); ALTER SEQUENCE s MAXVALUE 5000`:          upTo(5000),

		trigger(`NEW.code := lpad(NEW.id::text, 3, '0');`):                                                                      hidden,
		`CREATE FUNCTION make(regclass) RETURNS bigint RETURN nextval($1) * 1000; CREATE TABLE t (id bigint DEFAULT make('s'))`: hidden,
		`CREATE VIEW v AS SELECT lpad(nextval('s')::text, 3, '0')`:                                                              hidden,

		after(`INSERT INTO u VALUES ('R-' || lpad(NEW.id::text, 6, '0'));`): hidden,
		after(`INSERT INTO u VALUES (right('00000' || NEW."id", 6));`):      hidden,
		after(`INSERT INTO u VALUES (NEW.id || lpad(NEW.code, 6, '0'));`):   whole,

		// No row of the table is one that the limit binds.
		checked(`"Kind" IS DISTINCT FROM 'old (a OR b' OR id < 5000`):                                        upTo(4999),
		checked(`id > 0 AND NOT ("Kind" = 'old' AND (id >= 5000 OR parent < 0))`):                            upTo(4999),
		checked(`"Kind" <> 'late' OR id > 5000`):                                                             whole,
		checked(`"Kind" <> 'old' OR parent < id AND id IS DISTINCT FROM parent`):                             whole,
		checked(`"Kind" <> 'old' OR id < parent`):                                                            hidden,
		checked(`id < CASE "Kind" WHEN 'old' THEN 5000 ELSE 1e18 END`):                                       hidden,
		checked(`t::text <> ''`):                                                                             hidden,
		`CREATE TABLE t (` + id + `, k text, n varchar(30) GENERATED ALWAYS AS (k || id::text) STORED)`:      hidden,
		`CREATE TABLE t (` + id + `, k text); CREATE INDEX ON t ((CASE k WHEN 'old' THEN id::smallint END))`: hidden,
		`CREATE TABLE t (` + id + `, k text); CREATE INDEX ON t (lower(k), (id / 10))`:                       whole,

		audit + after(`INSERT INTO public.audit VALUES (NEW.id);`):                                                                upTo(32_767),
		audit + after(`INSERT INTO audit (at, "narrow") VALUES (make_date(2000, 1, 1), new.ID);`):                                 upTo(9999),
		audit + after(`INSERT INTO audit SELECT 1, 2, NEW.id * 10;`):                                                              upTo(998),
		audit + after(`UPDATE audit a SET at = now(), narrow = NEW.id WHERE op = 1;`):                                             upTo(9999),
		audit + after(`INSERT INTO audit VALUES (1, NEW.id); UPDATE audit SET op = 2 WHERE wide = NEW.id;`):                       whole,
		audit + after(`PERFORM pg_notify('paid', NEW.id::text);`):                                                                 whole,
		audit + after(`DECLARE n bigint := NEW.id; BEGIN INSERT INTO audit (narrow) VALUES (n); END;`):                            narrowest,
		after(`EXECUTE format('INSERT INTO %I VALUES ($1)', TG_ARGV[0]) USING NEW.id;`):                                           hidden,
		after(`IF NEW.id >= 10000 THEN RAISE 'too many'; END IF;`):                                                                narrowest,
		audit + after(`PERFORM note(NEW.id);`):                                                                                    narrowest,
		audit + after(`EXECUTE 'INSERT INTO audit (narrow) VALUES ($1)' USING NEW.id;`):                                           narrowest,
		audit + after(`INSERT INTO audit (narrow, at) SELECT NEW.*;`):                                                             narrowest,
		audit + `CREATE TABLE t (` + id + `); CREATE RULE r AS ON DELETE TO t DO ALSO INSERT INTO audit (narrow) VALUES (OLD.id)`: upTo(9999),
	} {
		n.run(`CREATE SEQUENCE s; SELECT setval('s', 15);` + tables)
		n.failOver(n.sawOnly(1, seen), gap)
		skipped := n.ask(`SELECT nextval('s')`) - seen - 1
		n.run(`SELECT setval('s', 15)`)
		if said := n.shortGapOf(gap); said != want || skipped != want.Values && want != whole || skipped != gap && want == whole {
			t.Errorf("%s: it skipped %d values and said %#v, not %#v", tables, skipped, said, want)
		}
		n.dropAll()
		n.run(`GRANT USAGE ON SCHEMA public TO app`)
	}
}

func TestAnOpeningRunsNoTrialAndTrustsNoOutcomeOfAnotherSchema(t *testing.T) {
	n := startSequenceNode(t, "track_functions = all")
	const gap, seen = 1 << 20, 15
	fits := func(top string) string {
		return `CREATE OR REPLACE FUNCTION fits(id bigint) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN id <= ` + top + `; END $$;`
	}
	n.run(`CREATE SEQUENCE s; SELECT setval('s', 15);` + fits("1615") + `CREATE TABLE t (id bigint DEFAULT nextval('s'), k int, CHECK (fits(id) AND k IS NOT NULL))`)
	contents := n.sawOnly(1, seen)
	open := func(want history.ShortGap) {
		t.Helper()
		const touched = `SELECT coalesce(pg_stat_get_xact_function_calls('public.fits'::regproc), 0) + pg_stat_get_xact_numscans('public.t'::regclass)`
		n.run(`BEGIN; SET LOCAL search_path = pg_catalog`)
		before := n.ask(touched)
		pgtest.Must(t, contents.MoveSequences(t.Context(), n.conn, n.term, history.Move{Gap: gap, Gaps: 1}))
		if n.ask(touched) != before {
			t.Error("the opening has called the application's function, or read its table")
		}
		n.run(`COMMIT`)
		skipped := n.ask(`SELECT nextval('s')`) - seen - 1
		n.run(`SELECT setval('s', 15)`)
		if said := n.shortGapOf(gap); said != want || skipped != want.Values {
			t.Errorf("it skipped %d values and said %#v, not %#v", skipped, said, want)
		}
	}
	try := func() {
		n.run(`SET search_path = pg_catalog`)
		pgtest.Must(t, history.TrySequences(t.Context(), n.conn))
		n.run(`RESET search_path`)
	}
	untried := history.ShortGap{Doubt: headroom.Untried}
	open(untried)
	try()
	open(history.ShortGap{Values: 100})
	n.run(fits("175"))
	open(untried)
	try()
	open(history.ShortGap{Values: 10})
	n.run(`ALTER TABLE t ADD CHECK (id < 48)`)
	open(untried)
	try()
	open(history.ShortGap{Values: 2})
	if kept := n.ask(`SELECT count(*) FROM tidemark.sequence_trials`); kept != 2 {
		t.Errorf("%d outcomes are kept for two constraints", kept)
	}
}
