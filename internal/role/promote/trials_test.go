package promote

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/history/headroom"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// expectGap makes a sequence s that stands at 15, with some tables, and checks what a failover would say of it after its trials.
func (n sequenceNode) expectGap(tables string, want history.ShortGap) {
	n.Helper()
	n.run(`GRANT ALL ON SCHEMA public TO PUBLIC; CREATE SEQUENCE s; GRANT ALL ON s TO PUBLIC; SELECT setval('s', 15), tidemark.track('s');` + tables + `; RESET ROLE`)
	n.expectGapNow(tables, want)
}

func (n sequenceNode) expectGapNow(what string, want history.ShortGap) {
	n.Helper()
	ctx, cancel := context.WithTimeout(n.Context(), 2*time.Minute)
	defer cancel()
	n.run(`SET search_path = pg_catalog`)
	pgtest.Must(n.T, history.TrySequences(ctx, n.conn))
	if said := n.shortGapOf(1 << 20); said != want {
		n.Errorf("%s: it said %#v, not %#v", what, said, want)
	}
}

func TestATrialLendsNoRoleAnothersRights(t *testing.T) {
	n := startSequenceNode(t)
	n.run(`CREATE ROLE clerk; CREATE ROLE keeper`)
	// The clerk's function fails its trial if it can read the cards.
	const clerks = `CREATE TABLE cards (id numeric CHECK (id < 1616)); SET ROLE clerk;
		CREATE FUNCTION peek(n numeric) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN ASSERT NOT has_table_privilege('public.cards', 'SELECT'); RETURN n; END $$;`
	const trigger = `CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO cards (id) VALUES (NEW.id); RETURN NEW; END';
		CREATE TRIGGER f AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f(); RESET ROLE;`
	const peeking = `CREATE TABLE t (id numeric DEFAULT peek(nextval('s')) - 1 UNIQUE);`
	const domain = `CREATE DOMAIN d AS numeric CHECK (peek(VALUE) < 1616); RESET ROLE;`
	for _, tables := range []string{
		peeking + trigger,
		peeking + trigger + `ALTER TABLE cards OWNER TO keeper`,
		peeking + `RESET ROLE; ALTER TABLE cards ADD FOREIGN KEY (id) REFERENCES t (id)`,
		`CREATE TABLE t (id numeric DEFAULT nextval('s') / (NOT has_table_privilege('public.cards', 'SELECT'))::int);` + trigger,
		domain + `CREATE DOMAIN e AS d; CREATE TABLE t (id e DEFAULT nextval('s'))`,
		`RESET ROLE; CREATE TABLE t (id numeric DEFAULT nextval('s') CHECK (peek(id) < 1616))`,
		`CREATE OPERATOR ! (RIGHTARG = numeric, FUNCTION = peek); RESET ROLE; CREATE TABLE t (id numeric DEFAULT nextval('s') CHECK ((! id) < 1616))`,
	} {
		n.expectGap(clerks+tables, history.ShortGap{Values: 100})
		n.dropAll()
	}
}

func TestATrialLiftsNoOtherOwnersRowSecurity(t *testing.T) {
	startSequenceNode(t).expectGap(`CREATE ROLE tenant; CREATE ROLE keeper; SET ROLE keeper;
		CREATE TABLE cards AS SELECT 1 AS pan; ALTER TABLE cards ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE VIEW own_cards AS TABLE cards; GRANT SELECT ON own_cards TO tenant; SET ROLE tenant;
		CREATE FUNCTION fits(n bigint) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN n < 1616 AND NOT EXISTS (TABLE public.own_cards); END';
		CREATE TABLE t (id bigint DEFAULT nextval('s') CHECK (fits(id)))`, history.ShortGap{Values: 100})
}

func TestATriggerThatMultipliesASequencesValuesEndsInAGuess(t *testing.T) {
	startSequenceNode(t).expectGap(`CREATE TABLE t (id bigint DEFAULT nextval('s'));
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (NEW.id * 2), (NEW.id * 2 + 1); RETURN NULL; END';
		CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`, history.ShortGap{Values: 5, Doubt: headroom.Hidden})
}

func TestAPartitionsBoundMayHaveALineBreak(t *testing.T) {
	startSequenceNode(t).expectGap(`CREATE TABLE t (n text COLLATE "C" DEFAULT lpad(nextval('s')::text, 6, '0')) PARTITION BY RANGE (n);
		CREATE TABLE a PARTITION OF t FOR VALUES FROM (E'\n) TO (') TO (E'001615\n')`, history.ShortGap{Values: 100})
}

func TestAReadersTemporaryObjectsNeitherLimitNorHoldUpASequence(t *testing.T) {
	n := startSequenceNode(t)
	want := history.ShortGap{Values: 100}
	n.expectGap(`CREATE TABLE t (id bigint DEFAULT nextval('s') CHECK (id < 1616)); CREATE TABLE audit (id bigint);
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';
		CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`, want)
	reader, err := pgx.ConnectConfig(t.Context(), n.conn.Config())
	pgtest.Must(t, err)
	defer reader.Close(t.Context())
	n.run(`SET lock_timeout = '10s'`)
	for _, sql := range []string{
		`CREATE TEMP TABLE scratch (LIKE t INCLUDING ALL, CHECK (id <= 1))`,
		`CREATE TEMP TABLE audit (id numeric(2) CHECK (id > 0))`,
		`SET tidemark.internal = on`, // the next two can be made only on a primary
		`CREATE DOMAIN pg_temp.d AS numeric(2) DEFAULT nextval('s')`,
		`CREATE TEMP VIEW v AS SELECT nextval('s')`,
		`BEGIN; TRUNCATE scratch, audit`,
	} {
		_, err := reader.Exec(t.Context(), sql)
		pgtest.Must(t, err)
		n.expectGapNow(sql, want)
	}
}

func TestALackOfMemoryInATrialIsNoLimit(t *testing.T) {
	startSequenceNode(t).expectGap(`CREATE FUNCTION fits(n bigint) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN IF n > 99 THEN RAISE out_of_memory; END IF; RETURN true; END';
		CREATE TABLE t (id bigint DEFAULT nextval('s') CHECK (fits(id)))`, history.ShortGap{Doubt: headroom.Failed})
}

func TestATrialMayUseWhatItsTablesOwnerHasChosenFromAnotherRole(t *testing.T) {
	startSequenceNode(t).expectGap(`CREATE ROLE app; CREATE ROLE platform; CREATE SCHEMA util AUTHORIZATION platform; GRANT USAGE ON SCHEMA util TO app;
		SET ROLE platform; CREATE FUNCTION util.fits(n bigint) RETURNS boolean RETURN n < 1616; CREATE DOMAIN util.id AS bigint CHECK (util.fits(VALUE));
		SET ROLE app; CREATE TABLE t (id util.id DEFAULT nextval('s') CHECK (util.fits(id)))`, history.ShortGap{Values: 100})
}
