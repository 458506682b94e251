package extension_test

import (
	"fmt"
	"testing"
)

// truncateFromC empties a table as pglogical does, with no utility statement. It names the table twice.
const truncateFromC = `
#include "postgres.h"
#include "access/xact.h"
#include "commands/tablecmds.h"
#include "fmgr.h"
#include "nodes/makefuncs.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(empty);
Datum empty(PG_FUNCTION_ARGS) {
	TruncateStmt *truncate = makeNode(TruncateStmt);
	RangeVar *name = makeRangeVar("s", PG_GETARG_CSTRING(0), -1);

	truncate->relations = list_make2(name, name);
	truncate->behavior = DROP_CASCADE;
	ExecuteTruncate(truncate);
	CommandCounterIncrement();
	PG_RETURN_VOID();
}`

func TestATruncateFromCIsReplicated(t *testing.T) {
	w := startLargeTwins(t)
	w.exec(w.admin, `CREATE FUNCTION scratch.empty(cstring) RETURNS void LANGUAGE c AS '`+w.compile(truncateFromC)+`'`)
	const fill = "INSERT INTO t VALUES (1); INSERT INTO heir VALUES (2); INSERT INTO refers VALUES (1);"
	before := w.replicates("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE heir () INHERITS (t); CREATE TABLE refers (id int REFERENCES t)", fill)
	w.replicates("SELECT scratch.empty('t')")
	w.replicates(fill, "BEGIN; SAVEPOINT p; SELECT scratch.empty('t'); ROLLBACK TO p; SELECT scratch.empty('t');"+fill+"SELECT scratch.empty('heir'); COMMIT")
	w.replicates("CREATE TABLE new AS SELECT 1 AS id; SELECT scratch.empty('new'); INSERT INTO new VALUES (2); SELECT scratch.empty('new')")
	w.expect(w.reader, fmt.Sprintf("SELECT count(*) FROM tidemark.at(NULL::s.t, %d)", before), "2")
}
