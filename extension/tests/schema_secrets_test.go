package extension_test

import (
	"fmt"
	"strings"
	"testing"
)

const secretsInHistory = `SELECT coalesce(string_agg(encode(delta, 'escape'), E'\n'), '') FROM tidemark.history WHERE table_id = 0 AND encode(delta, 'escape') ~ 'hunter'`

func TestSchemaHistoryHasNoOptionAndNoCustomSetting(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin,
		"CREATE FOREIGN DATA WRAPPER nowhere OPTIONS (api_key 'hunter2', password $q$hunter2$q$)",
		`ALTER FOREIGN DATA WRAPPER nowhere OPTIONS (DROP api_key, SET password E'\'hunter3', "set" U&'hunter!0034' UESCAPE '!', add 'hunter'`+"\n'5')",
		"CREATE SERVER far TYPE 'open' FOREIGN DATA WRAPPER nowhere OPTIONS (dsn 'user=me pw=hunter2')",
		"ALTER SERVER far VERSION '2' OPTIONS (ADD drop 'hunter2', SET dsn /* hunter */ 'hunter3')",
		"CREATE USER MAPPING FOR app SERVER far OPTIONS (key 'hunter2')", "ALTER USER MAPPING FOR app SERVER far OPTIONS (ADD user 'hunter')",
		"CREATE FOREIGN TABLE s.options (a int DEFAULT '1', b text OPTIONS (token 'hunter2')) SERVER far OPTIONS (url 'hunter2')",
		"ALTER TABLE s.options OPTIONS (SET url 'hunter3'), ADD c int OPTIONS (x 'hunter2'), ALTER b OPTIONS (SET token 'hunter3')",
		"SET standard_conforming_strings = off", `ALTER SERVER far OPTIONS (ADD quoted 'a\', b \'hunter2')`, "RESET standard_conforming_strings",
		"ALTER ROLE app SET app.jwt = 'hunter2'", `ALTER DATABASE postgres SET "app.key" TO hunter2`, "ALTER ROLE ALL SET a.b.c = -7",
		"SET app.card = 'hunter2'", "ALTER ROLE app IN DATABASE postgres SET app.card FROM CURRENT",
		"CREATE FUNCTION s.f() RETURNS int SET app.card FROM CURRENT SET app.other = 'hunter2' SET work_mem FROM CURRENT RETURN 1",
		"ALTER FUNCTION s.f SET app.third TO 'hunter2' STABLE")
	w.exec(connectTo(t, w.primary.Conninfo("postgres")+" dbname=template1"), "ALTER ROLE app SET app.elsewhere = 'hunter2'")
	w.exec(w.admin, "SELECT tidemark.log_role_changes()")
	w.replicates()
	const values = `SELECT string_agg(v::text, ' ' ORDER BY v::text) FROM (
		SELECT fdwoptions FROM pg_foreign_data_wrapper UNION ALL SELECT srvoptions FROM pg_foreign_server UNION ALL SELECT umoptions FROM pg_user_mapping
		UNION ALL SELECT ftoptions FROM pg_foreign_table UNION ALL SELECT attfdwoptions FROM pg_attribute UNION ALL SELECT setconfig FROM pg_db_role_setting
		UNION ALL SELECT proconfig FROM pg_proc WHERE proname = 'f') all_of (v)`
	w.expect(w.applier, values, w.text(w.admin, values))
	// A comment is no value.
	w.expect(w.applier, strings.Replace(secretsInHistory, "~ 'hunter'", "~ 'hunter[^ ]'", 1), "")
}

func TestTheOpenFormOfAStatementLacksOnlyItsSecrets(t *testing.T) {
	w := startSchemaTwins(t)
	for _, c := range [][2]string{
		{"CREATE FOREIGN TABLE options (a int DEFAULT '1') SERVER s OPTIONS (k 'v')", "CREATE FOREIGN TABLE options (a int DEFAULT '1') SERVER s OPTIONS (k '<sealed>')"},
		{"ALTER ROLE r SET a.b = 'x', 2, -3", "ALTER ROLE r SET a.b  TO DEFAULT /* <sealed> */ "},
		{"ALTER ROLE r ENCRYPTED PASSWORD 'x' LOGIN", "ALTER ROLE r PASSWORD NULL LOGIN"},
		{"CREATE PROCEDURE p() SET a.b = 1 BEGIN ATOMIC UPDATE t SET c.d = 2; END", "CREATE PROCEDURE p() SET a.b  TO DEFAULT /* <sealed> */ BEGIN ATOMIC UPDATE t SET c.d = 2; END"},
		{"ALTER ROLE r SET a.b TO DEFAULT"}, {"ALTER ROLE r RESET a.b"}, {"ALTER ROLE r SET tidemark.epoch = 3"}, {"ALTER ROLE r SET work_mem = '1MB'"},
		{"ALTER TABLE options SET (toast.autovacuum_enabled = 'off'), ALTER a SET DEFAULT s.f('x')"}, {"COMMENT ON SERVER s IS 'OPTIONS (a ''b'')'"},
	} {
		if c[1] == "" {
			c[1] = c[0]
		}
		w.expect(w.admin, fmt.Sprintf("SELECT tidemark.without_secrets($q$%s$q$, true)", c[0]), c[1])
	}
}

func TestSchemaAChangeCarriesOnlyTheSettingsThatItReads(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t AS SELECT 1 id;
		CREATE FUNCTION of_app(name text) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('app.' || name); END$$`)
	w.exec(w.app, "SET app.card_key = 'unrelated'; SET app.tenant = 'hunter2'; SET app.region = 'hunter3'",
		"ALTER TABLE t ADD tenant text DEFAULT s.of_app('tenant')", "ALTER TABLE t ADD region text DEFAULT current_setting('app.region')")
	w.read()
	for _, record := range w.pending {
		if text := string(record.Schema); strings.Contains(text, "unrelated") || strings.Contains(text, "hunter2") && strings.Contains(text, "hunter3") {
			t.Errorf("a change carries a setting that it did not read: %s", text)
		}
	}
	// There are more settings than can be watched.
	w.replicates("SELECT count(set_config('app.s' || lpad(n::text, 2, '0'), 'hunter', false)) FROM generate_series(0, 99) n",
		"ALTER TABLE t ADD two text DEFAULT s.of_app('s00') || s.of_app('s99')")
	w.expect(w.applier, secretsInHistory, "")
}

func TestAReplacementsSecretsStayOutOfHistory(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE ROLE pay")
	w.read()
	w.exec(w.applier, `INSERT INTO tidemark.failed_changes (id, commit_ts, role, statements, replacement)
		VALUES ('failed', 1, 'postgres', '{}', ARRAY['CREATE ROLE pay PASSWORD ''hunter2''', 'ALTER ROLE pay SET app.key = hunter3'])`)
	if _, err := w.applier.Exec(t.Context(), "SELECT tidemark.apply_replacement($1, $2, 0, $3, 'failed')", w.term, w.u+1, w.pending[0].Schema); err != nil {
		t.Fatal(schemaErrorText(err))
	}
	w.expect(w.applier, "SELECT concat(a.rolpassword IS NOT NULL, rolconfig) FROM pg_authid a JOIN pg_roles USING (rolname) WHERE rolname = 'pay'", "t{app.key=hunter3}")
	w.expect(w.applier, secretsInHistory, "")
}
