package extension_test

import (
	"strings"
	"testing"
)

// PL/pgSQL prepares an expression again whenever the search path has changed, and keeps each copy until the transaction ends.
func TestTryingAFunctionForEachRowTakesBoundedMemory(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "GRANT pg_read_all_stats TO app; CREATE EXTENSION citext")
	w.exec(w.admin, "CREATE SCHEMA reports; CREATE VIEW reports.mail AS SELECT") // no path leads to this namesake of a parameter
	w.exec(w.app, `CREATE FUNCTION normal(mail text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN nullif(replace(lower(mail), ' ', ''), ''); END$$;
		CREATE FUNCTION is_mail(mail text) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN normal(mail) <> '@'; END$$;
		CREATE DOMAIN address AS text CHECK (is_mail(VALUE)); CREATE TABLE lists (mails address[]);
		CREATE TABLE t (mail text); CREATE INDEX by_mail ON t (normal(mail))`, "SET search_path = s, public")
	for _, work := range []string{
		"INSERT INTO t SELECT generate_series(1, 20000)",
		"REINDEX INDEX by_mail",
		"SET LOCAL search_path = public; INSERT INTO s.t SELECT generate_series(1, 20000)",
		"DO $$BEGIN FOR i IN 1..20000 LOOP INSERT INTO t VALUES (i); END LOOP; END$$",
		"INSERT INTO lists SELECT ARRAY[i::text::address] FROM generate_series(1, 20000) i",
	} {
		w.exec(w.app, "BEGIN", work)
		if mib := w.text(w.app, "SELECT sum(total_bytes)::bigint >> 20 FROM pg_backend_memory_contexts HAVING sum(total_bytes) > 30e6"); mib != "NULL" {
			t.Errorf("%s has left %s MiB", work, mib)
		}
		w.exec(w.app, "COMMIT")
	}
}

func TestALateRowIsStillTriedWithTheOwnersSearchPath(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE SCHEMA mine; SET search_path = s, mine; CREATE FUNCTION mine.helper(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN 0;
		CREATE FUNCTION f(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN IF i = 0 THEN RETURN helper(i); END IF; RETURN abs(i)`+
		strings.Repeat(" + i - i", 10)+`; END$$; CREATE TABLE t (i int); CREATE INDEX ON t (f(i))`)
	if err := w.fails(w.app, "INSERT INTO t SELECT generate_series(-8000, 0)", "0A000"); !strings.Contains(err.Detail, "helper") {
		t.Fatal(err, err.Detail)
	}
	if err := w.fails(w.app, "INSERT INTO t SELECT generate_series(1, 200000)", "0A000"); !strings.Contains(err.Detail, "memory") {
		t.Fatal(err, err.Detail)
	}
	w.exec(w.app, "ALTER FUNCTION f SET search_path = s, mine", "INSERT INTO t SELECT generate_series(-50000, 0)")
}
