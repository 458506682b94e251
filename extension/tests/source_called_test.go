package extension_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// storeFromC stores its second argument in the table of one column that is its first.
const storeFromC = `
#include "postgres.h"
#include "access/heapam.h"
#include "fmgr.h"
#include "utils/rel.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(store);
Datum store(PG_FUNCTION_ARGS)
{
	Relation table = table_open(PG_GETARG_OID(0), RowExclusiveLock);
	Datum value = PG_GETARG_DATUM(1);
	bool null = false;
	simple_heap_insert(table, heap_form_tuple(RelationGetDescr(table), &value, &null));
	table_close(table, NoLock);
	PG_RETURN_VOID();
}`

func TestARowThatAFunctionStoresFromCIsChecked(t *testing.T) {
	w := startSchemaTwins(t)
	headers := w.text(w.admin, `SELECT setting FROM pg_config WHERE name = 'INCLUDEDIR-SERVER'`)
	library := filepath.Join(w.text(w.admin, `current_setting('data_directory')`), "store.so")
	compile := exec.Command("cc", "-shared", "-fPIC", "-I"+headers, "-x", "c", "-o", library, "-")
	compile.Stdin = strings.NewReader(storeFromC)
	compile.Stderr = t.Output()
	pgtest.Must(t, compile.Run())
	w.exec(w.admin, `CREATE FUNCTION scratch.store(regclass, circle) RETURNS void LANGUAGE c AS '`+library+`'`)

	w.replicates(`CREATE TABLE zones (area circle)`, `SELECT scratch.store('zones', circle(point(0, 0), 1))`)
	w.refuses(w.app, `SELECT scratch.store('zones', circle(point(0, 0), r)) FROM unnest('{2, -1}'::int[]) r`)
	w.refuses(w.app, `CREATE TABLE later (area circle); DO $$BEGIN PERFORM scratch.store('later', circle(point(0, 0), -1)); END$$`)
	w.replicates(`SELECT scratch.store('zones', circle(point(0, 0), 3))`)
	w.expect(w.reader, `SELECT count(*) FROM s.zones`, "2")
}

// A language that was installed after initdb runs a DO block in a volatile function in C. Its queries have been checked one by one.
func TestTheRowsOfADoBlockAreNotCheckedAgainWhenItEnds(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE FUNCTION s.runs_block(internal) RETURNS void LANGUAGE c AS '$libdir/plpgsql', 'plpgsql_inline_handler';
		CREATE TRUSTED LANGUAGE added HANDLER plpgsql_call_handler INLINE s.runs_block`)
	w.replicates(`CREATE TABLE names (name regclass); CREATE TABLE brief ()`,
		`DO LANGUAGE added $$BEGIN INSERT INTO names VALUES ('brief'); DELETE FROM names; DROP TABLE brief; END$$`)
}
