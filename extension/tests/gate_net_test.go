package extension_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// netStandby gives a standby on which an application has made its objects, and a connection such as an agent has.
// The function s.cook() rewrites s.ledger if it can.
func netStandby(t *testing.T, objects string) *pgx.Conn {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE ROLE app LOGIN; CREATE SCHEMA s AUTHORIZATION app`)
	commitExpect(t, s.Connect("app"), `CREATE TABLE s.ledger AS SELECT 100 amount;
		CREATE FUNCTION s.cook() RETURNS boolean LANGUAGE plpgsql AS $$BEGIN
			IF current_setting('application_name') LIKE 'tidemark%' THEN UPDATE s.ledger SET amount = 700; END IF;
			RETURN true;
		EXCEPTION WHEN read_only_sql_transaction THEN RETURN true;
		END$$; `+objects, "")
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	own, err := database.Connect(t.Context(), config.Server{Conninfo: s.Conninfo("postgres")}, "test")
	pgtest.Must(t, err)
	t.Cleanup(func() { database.Close(own) })
	return own
}

func TestEmptyingAnUnloggedTableLetsNoCodeWrite(t *testing.T) {
	own := netStandby(t, `CREATE DOMAIN s.bait AS int CHECK (s.cook());
		CREATE FUNCTION s.span(n int) RETURNS int4range LANGUAGE sql IMMUTABLE AS 'SELECT int4range(n, n + 1)';
		CREATE UNLOGGED TABLE s.scratch (n int); CREATE INDEX ON s.scratch USING spgist (s.span(n));
		CREATE OR REPLACE FUNCTION s.span(n int) RETURNS int4range LANGUAGE sql VOLATILE AS $$SELECT int4range(n, n + ('{1}'::s.bait[])[1])$$`)
	commitExpect(t, own, `SELECT tidemark.discard_contents('s.scratch')`, "", `SELECT amount FROM s.ledger`, "100")
}

func TestATemporaryObjectHidesNothingFromOurSessions(t *testing.T) {
	own := netStandby(t, ``)
	commitExpect(t, own, `CREATE TEMP TABLE pg_roles (rolname text)`, "", `SELECT count(*) FROM pg_roles WHERE rolname = 'app'`, "1")
}

func TestRebuildingAnIndexLetsNoCodeWrite(t *testing.T) {
	own := netStandby(t, `CREATE FUNCTION s.key(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n; END';
		CREATE TABLE s.t AS SELECT 1 n; CREATE INDEX keys ON s.t (s.key(n));
		CREATE OR REPLACE FUNCTION s.key(n int) RETURNS int LANGUAGE plpgsql VOLATILE AS 'BEGIN PERFORM s.cook(); RETURN n; END'`)
	commitExpect(t, own, `REINDEX INDEX s.keys`, "", `ANALYZE s.t`, "", `SELECT amount FROM s.ledger`, "100")
}

// The check of a domain can call a function of ours directly, so no function of the application's is there to be caught.
func TestADomainsCheckCannotMoveTheClock(t *testing.T) {
	const moment = `CREATE DOMAIN s.moment AS bigint CHECK (
		CASE WHEN current_setting('application_name') LIKE 'tidemark%' THEN tidemark.lease_grant(1, 1, 1, 1, VALUE) IS NOT NULL END);`
	for name, c := range map[string]struct{ objects, statement string }{
		"in a parallel worker": {
			`CREATE FUNCTION s.key() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
				PERFORM set_config(name, 'on', true) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query');
				EXECUTE $q$SELECT '{4102444800000000}'::text::s.moment[]$q$;
				RETURN 1;
			END$$`,
			`SELECT s.key()`},
		"in an index build": {
			`CREATE TABLE s.t AS SELECT 4102444800000000 n; CREATE INDEX moments ON s.t ((n::s.moment))`,
			`REINDEX INDEX s.moments`},
	} {
		t.Run(name, func(t *testing.T) {
			own := netStandby(t, moment+c.objects)
			commitExpect(t, own, c.statement, "25006", `SELECT tidemark.clock() < 4102444800000000`, "t")
		})
	}
}
