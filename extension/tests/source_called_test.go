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

// compile builds a library on the primary, and gives its path.
func (w *schemaTwins) compile(source string) string {
	headers := w.text(w.admin, `SELECT setting FROM pg_config WHERE name = 'INCLUDEDIR-SERVER'`)
	library := filepath.Join(w.text(w.admin, `current_setting('data_directory')`), "store.so")
	compile := exec.Command("cc", "-shared", "-fPIC", "-I"+headers, "-idirafter", "../build/include", "-x", "c", "-o", library, "-")
	compile.Stdin = strings.NewReader(source)
	compile.Stderr = w.t.Output()
	pgtest.Must(w.t, compile.Run())
	return library
}

func TestARowThatAFunctionStoresFromCIsChecked(t *testing.T) {
	w := startSchemaTwins(t)
	library := w.compile(storeFromC)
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

// storeFromWorker starts a background worker and waits for it. The worker does each step in a list that is parted by bars:
// a number is the radius of a circle to store in s.zones from C, a full stop commits, and anything else is a statement.
const storeFromWorker = `
#include "postgres.h"
#include "access/heapam.h"
#include "access/xact.h"
#include "executor/spi.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "postmaster/bgworker.h"
#include "utils/geo_decls.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(in_worker);
PGDLLEXPORT void work(Datum unused)
{
	BackgroundWorkerUnblockSignals();
	BackgroundWorkerInitializeConnection("postgres", "app", 0);
	StartTransactionCommand();
	for (char *rest = MyBgworkerEntry->bgw_extra, *step; (step = strsep(&rest, "|")) != NULL;)
	{
		CIRCLE circle = {.radius = atoi(step)};
		Datum value = PointerGetDatum(&circle);
		bool null = false;
		if (strcmp(step, ".") == 0)
		{
			CommitTransactionCommand();
			StartTransactionCommand();
			continue;
		}
		PushActiveSnapshot(GetTransactionSnapshot());
		if (circle.radius != 0)
		{
			Relation table = table_openrv(makeRangeVar("s", "zones", -1), RowExclusiveLock);
			simple_heap_insert(table, heap_form_tuple(RelationGetDescr(table), &value, &null));
			table_close(table, NoLock);
		}
		else
		{
			SPI_connect();
			SPI_execute(step, false, 0);
			SPI_finish();
		}
		PopActiveSnapshot();
	}
	CommitTransactionCommand();
}
Datum in_worker(PG_FUNCTION_ARGS)
{
	BackgroundWorker worker = {.bgw_name = "store", .bgw_function_name = "work", .bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
		.bgw_start_time = BgWorkerStart_RecoveryFinished, .bgw_restart_time = BGW_NEVER_RESTART, .bgw_notify_pid = MyProcPid};
	BackgroundWorkerHandle *handle;
	strlcpy(worker.bgw_library_name, PG_GETARG_CSTRING(0), sizeof(worker.bgw_library_name));
	strlcpy(worker.bgw_extra, PG_GETARG_CSTRING(1), sizeof(worker.bgw_extra));
	if (!RegisterDynamicBackgroundWorker(&worker, &handle))
		elog(ERROR, "no worker is free");
	WaitForBackgroundWorkerShutdown(handle);
	PG_RETURN_VOID();
}`

func TestARowThatABackgroundWorkerStoresFromCIsChecked(t *testing.T) {
	w := startSchemaTwins(t)
	library := w.compile(storeFromWorker)
	w.exec(w.admin, `CREATE FUNCTION scratch.in_worker(cstring, cstring) RETURNS void LANGUAGE c AS '`+library+`'`)
	w.replicates(`CREATE TABLE zones (area circle); CREATE TABLE names (name regclass); CREATE TABLE brief ()`)

	// The name of a worker's library must be short, so it is given from the data directory.
	for _, c := range []struct{ steps, radii string }{
		{"1|2", "{1,2}"},
		{"3|-1|4", "{1,2}"},
		{"3|.|-1", "{1,2,3}"},
		{"-1|DELETE FROM s.zones", "{1,2,3}"},
		{"SELECT pg_current_xact_id()|CHECKPOINT|4|CHECKPOINT|-1", "{1,2,3}"},
		// The rows of its statements are not checked a second time, when what they name has gone.
		{"INSERT INTO s.names VALUES ('s.brief')|DELETE FROM s.names|DROP TABLE s.brief|4", "{1,2,3,4}"},
	} {
		w.exec(w.admin, `SELECT scratch.in_worker('./`+filepath.Base(library)+`', $$`+c.steps+`$$)`)
		w.replicates()
		w.expect(w.reader, `SELECT array_agg(radius(area) ORDER BY radius(area)) FROM s.zones`, c.radii)
	}
}
