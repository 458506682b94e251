package extension_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
)

// unitFromC reads a number, and looks it up in a table. Like PostGIS, it remembers what it has found.
const unitFromC = `
#include "postgres.h"
#include "executor/spi.h"
#include "fmgr.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(unit_in);
Datum unit_in(PG_FUNCTION_ARGS)
{
	static int known;
	int id = atoi(PG_GETARG_CSTRING(0));
	if (id == known)
		PG_RETURN_INT32(id);
	SPI_connect();
	SPI_execute(psprintf("SELECT FROM s.units WHERE id = %d", id), true, 1);
	if (SPI_processed == 0)
		elog(ERROR, "there is no unit %d", id);
	SPI_finish();
	PG_RETURN_INT32(known = id);
}`

func TestAValueWhoseTypeLooksUpARowIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE TABLE s.units AS SELECT 1 AS id; CREATE TYPE s.unit;
		CREATE FUNCTION s.unit_in(cstring) RETURNS s.unit IMMUTABLE STRICT LANGUAGE c AS '`+w.compile(unitFromC)+`';
		CREATE FUNCTION s.unit_out(s.unit) RETURNS cstring IMMUTABLE STRICT LANGUAGE internal AS 'int4out';
		CREATE TYPE s.unit (INPUT = s.unit_in, OUTPUT = s.unit_out, LIKE = int4); CREATE CAST (int AS s.unit) WITHOUT FUNCTION;
		CREATE TABLE s.readings (unit s.unit); CREATE TABLE s.lists (units s.unit[]); CREATE TABLE scratch.own (unit s.unit);
		CREATE EXTENSION citext SCHEMA s; CREATE TABLE s.names (name s.citext)`)
	w.exec(w.admin, `SELECT '1'::s.unit`) // from here on the type remembers
	for _, sql := range []string{`INSERT INTO s.readings VALUES ('1')`, `INSERT INTO s.lists VALUES ('{1}')`, `CREATE TABLE s.more AS SELECT '1'::s.unit`} {
		w.refuses(w.admin, sql)
	}
	// These sessions read no value from text.
	for _, sql := range []string{`INSERT INTO s.readings VALUES (1::s.unit)`, `INSERT INTO s.lists VALUES (ARRAY[1::s.unit])`, `CREATE TABLE s.more AS SELECT 1::s.unit`} {
		w.refuses(w.primary.Connect(pgserver.Superuser), sql)
	}
	loader := w.primary.Connect(pgserver.Superuser)
	if _, err := loader.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), `COPY s.readings FROM STDIN`); err == nil || !strings.Contains(err.Error(), "cannot replicate") {
		t.Fatalf("COPY gave %v", err)
	}
	w.exec(w.admin, `INSERT INTO scratch.own VALUES ('1'); INSERT INTO s.names VALUES ('Ann')`,
		`SET tidemark.lookup_types = other, unit; INSERT INTO s.readings VALUES ('1')`)
	w.replicates()
	w.expect(w.reader, `TABLE s.readings`, "1")

	enroller := w.primary.Connect(pgserver.Superuser)
	w.exec(enroller, `SET tidemark.internal = on`)
	w.refuses(enroller, `SELECT tidemark.admit_pages(id, 0, 1) FROM tidemark.tables WHERE relid = 's.readings'::regclass`)
}
