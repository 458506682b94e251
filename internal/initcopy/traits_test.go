package initcopy_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const tariffScript = `
	CREATE TABLE tariffs (id serial CONSTRAINT tariffs_key PRIMARY KEY, code text, rate int CONSTRAINT sane CHECK (rate > 0));
	CREATE UNIQUE INDEX one_code ON tariffs (code);
	CREATE INDEX by_rate ON tariffs (rate);
	CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
	CREATE TRIGGER frozen BEFORE UPDATE ON tariffs FOR EACH ROW EXECUTE FUNCTION veto();
	CREATE RULE kept AS ON DELETE TO tariffs DO INSTEAD NOTHING;
	ALTER TABLE tariffs ENABLE ROW LEVEL SECURITY;
	CREATE POLICY everybody ON tariffs USING (true);
	CREATE VIEW cheap WITH (security_barrier) AS SELECT * FROM tariffs WHERE rate < 5;
	COMMENT ON VIEW cheap IS 'by the script';
	CREATE FUNCTION announce() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
	CREATE EVENT TRIGGER announce ON table_rewrite EXECUTE FUNCTION announce();
	CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int);
	CREATE OPERATOR FAMILY rates USING btree;
	CREATE AGGREGATE tally(*) (SFUNC = int8inc, STYPE = bigint, INITCOND = '0');
	CREATE TYPE band AS (low int, high int);
	CREATE COLLATION plain FROM "C";
	CREATE FOREIGN DATA WRAPPER elsewhere;`

func startTwinsWithTariffs(t *testing.T) *twins {
	w := newTwins(t)
	for _, server := range []*pgtest.Server{w.primary, w.standby} {
		base := filepath.Join(server.Install.ExtensionDir, "tariffs")
		pgtest.Must(t, os.WriteFile(base+".control", []byte("default_version = '1'"), 0o644))
		pgtest.Must(t, os.WriteFile(base+"--1.sql", []byte(tariffScript), 0o644))
	}
	w.primary.Exec(`CREATE EXTENSION tariffs SCHEMA public`)
	w.enrol()
	return w
}

func TestACopyHasWhatWasDoneToAnExtensionsObjectsOrThatIsRefused(t *testing.T) {
	t.Parallel()
	w := startTwinsWithTariffs(t)
	w.primary.Exec(`
		CREATE ROLE clerk;
		DROP INDEX one_code, by_rate; CREATE INDEX by_rate ON tariffs (rate DESC);
		DROP TRIGGER frozen ON tariffs; DROP RULE kept ON tariffs; DROP POLICY everybody ON tariffs;
		ALTER SEQUENCE tariffs_id_seq AS bigint INCREMENT 60 MINVALUE 7 START 7 RESTART;
		ALTER VIEW cheap RESET (security_barrier), SET (security_invoker);
		CREATE TRIGGER quiet INSTEAD OF INSERT ON cheap FOR EACH ROW EXECUTE FUNCTION veto();
		COMMENT ON VIEW cheap IS NULL; COMMENT ON COLUMN tariffs.rate IS 'it''s in cents'; COMMENT ON AGGREGATE tally(*) IS 'counts';
		COMMENT ON FOREIGN DATA WRAPPER elsewhere IS 'unused'; COMMENT ON OPERATOR FAMILY rates USING btree IS 'empty';
		ALTER EVENT TRIGGER announce DISABLE;
		ALTER OPERATOR === (int, int) OWNER TO clerk; ALTER AGGREGATE tally(*) OWNER TO clerk`)
	w.primary.Exec(`INSERT INTO tariffs (code, rate) VALUES ('a', 1), ('a', 2)`)
	for _, copy := range []func(){w.finish, w.recopy} {
		copy()
		w.mustAgree(`SELECT count(*) FROM public.tariffs`)
		w.mustAgree(`SELECT ARRAY(SELECT indexdef FROM pg_indexes WHERE tablename = 'tariffs' ORDER BY 1)`)
		w.mustAgree(`SELECT ARRAY(SELECT tgname FROM pg_trigger WHERE tgfoid = 'public.veto'::regproc ORDER BY 1)`)
		w.mustAgree(`SELECT ((SELECT count(*) FROM pg_policies), (SELECT count(*) FROM pg_rules WHERE tablename = 'tariffs'))`)
		w.mustAgree(`SELECT (data_type, start_value, min_value, max_value, increment_by) FROM pg_sequences WHERE sequencename = 'tariffs_id_seq'`)
		w.mustAgree(`SELECT reloptions FROM pg_class WHERE relname = 'cheap'`)
		w.mustAgree(`SELECT ARRAY(SELECT description FROM pg_description WHERE objoid >= 16384 AND classoid <> 'pg_namespace'::regclass ORDER BY 1)`)
		w.mustAgree(`SELECT evtenabled FROM pg_event_trigger WHERE evtname = 'announce'`)
		w.mustAgree(`SELECT (oprowner::regrole, proowner::regrole) FROM pg_operator, pg_proc WHERE oprname = '===' AND proname = 'tally'`)
	}

	conn := w.primary.Connect(pgserver.Superuser)
	w.primary.Exec(`CREATE SCHEMA other; CREATE TABLE parent (rate int)`)
	for _, sql := range []string{
		`ALTER OPERATOR === (int, int) SET SCHEMA other`, `ALTER OPERATOR === (int, int) SET (RESTRICT = eqsel)`,
		`ALTER OPERATOR FAMILY rates USING btree ADD OPERATOR 3 === (int, int)`, `ALTER OPERATOR FAMILY rates USING btree RENAME TO x`,
		`ALTER COLLATION plain RENAME TO x`, `ALTER SEQUENCE tariffs_id_seq RENAME TO x`, `ALTER TYPE band RENAME ATTRIBUTE low TO x`,
		`ALTER TABLE tariffs RENAME CONSTRAINT sane TO x`, `ALTER INDEX tariffs_key RENAME TO x`, `ALTER TABLE tariffs INHERIT parent`,
		`ALTER TYPE band ADD ATTRIBUTE middle int`, `ALTER FOREIGN DATA WRAPPER elsewhere OPTIONS (a 'b')`, `ALTER EVENT TRIGGER announce RENAME TO x`,
	} {
		if _, err := conn.Exec(t.Context(), `BEGIN; `+sql); err == nil || !strings.Contains(err.Error(), "cannot replicate a change to") {
			t.Errorf("%s, which no copy could reproduce, gave %v", sql, err)
		}
		_, err := conn.Exec(t.Context(), `ROLLBACK`)
		pgtest.Must(t, err)
	}
	w.primary.Exec(`ALTER INDEX by_rate RENAME TO x; ALTER TRIGGER quiet ON cheap RENAME TO x; ALTER SCHEMA other RENAME TO x`)
}
