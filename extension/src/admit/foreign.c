/*
 * foreign.c
 *		Refuses a transaction that postgres_fdw would split into several commits within this deployment.
 *
 * The wrapper commits on each of its connections just before we commit here.  Each of
 * those commits gets a timestamp of its own, so a sync point or a failover could keep
 * one without the others.  A transaction may therefore write to replicated tables of
 * this node, or to the deployment through one connection, but not both.  What it
 * writes to any other server is in no sync point, and is not our concern.
 *
 * An address does not tell whose server it is, since a pooler or a second host name
 * hides that.  So we ask the server itself, over the wrapper's open connection.
 */
#include "postgres.h"

#include "access/table.h"
#include "access/xact.h"
#include "executor/executor.h"
#include "foreign/fdwapi.h"
#include "foreign/foreign.h"
#include "miscadmin.h"
#include "storage/lock.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "admit/admit.h"
#include "commit/commit.h"
#include "node/node.h"
#include "tables/tables.h"

/* PostgreSQL 15 calls this for every read of pg_settings, so it opens no table and waits for nothing. */
static const char *
show_deployment(void)
{
	return tm_shared != NULL && pg_atomic_read_u32(&tm_shared->database) == MyDatabaseId ? pnstrdup(tm_shared->deployment, TM_NAME_SIZE) : "";
}

/* A write that was rolled back to a savepoint has given up its lock, and a partition that was never reached has none. */
static bool
is_locked_for_writing(Oid relid)
{
	LOCKTAG		tag;

	SET_LOCKTAG_RELATION(tag, MyDatabaseId, relid);
	return tm_lock_is_held(&tag, RowExclusiveLock) || tm_lock_is_held(&tag, AccessExclusiveLock);
}

static bool
has_written_replicated_table(void)
{
	LockData   *locks;

	if (!TransactionIdIsValid(GetTopTransactionIdIfAny()))
		return false;
	locks = GetLockStatusData();
	for (int i = 0; i < locks->nelements; i++)
	{
		LockInstanceData *lock = &locks->locks[i];
		Oid			relid = lock->locktag.locktag_field2;

		if (lock->pid == MyProcPid && lock->locktag.locktag_type == LOCKTAG_RELATION && is_locked_for_writing(relid) &&
			get_rel_relkind(relid) == RELKIND_RELATION && tm_in_scope(relid))
			return true;
	}
	return false;
}

static bool
uses_postgres_fdw(Oid server)
{
	ForeignServer *definition = GetForeignServerExtended(server, FSV_MISSING_OK);
	const char *handler = definition != NULL ? get_func_name(GetForeignDataWrapper(definition->fdwid)->fdwhandler) : NULL;

	return handler != NULL && strcmp(handler, "postgres_fdw_handler") == 0;
}

/*
 * Does a query give a row on the server that was written?  The wrapper has no call for that, so it is
 * handed a scan of no columns.  Its plan lists the query, the columns and the number of rows to a fetch.
 */
static bool
gives_row(const TmForeignWrite *write, char *sql)
{
	Relation	table = table_open(write->relid, NoLock);
	FdwRoutine *wrapper = GetFdwRoutineByServerId(write->server);
	RangeTblEntry *entry = makeNode(RangeTblEntry);
	ForeignScan *plan = makeNode(ForeignScan);
	ForeignScanState *scan = makeNode(ForeignScanState);
	EState	   *estate = CreateExecutorState();
	TupleTableSlot *row;
	bool		found;
	Oid			user;
	int			security;

	entry->rtekind = RTE_RELATION;
	entry->relid = write->relid;
	estate->es_range_table = list_make1(entry);
	estate->es_range_table_size = 1;
	plan->scan.scanrelid = 1;
	plan->fdw_private = list_make3(makeString(sql), NIL, makeInteger(2));
	scan->ss.ps.plan = (Plan *) plan;
	scan->ss.ps.state = estate;
	scan->ss.ps.ps_ExprContext = CreateExprContext(estate);
	scan->ss.ss_currentRelation = table;
	scan->ss.ss_ScanTupleSlot = MakeSingleTupleTableSlot(RelationGetDescr(table), &TTSOpsHeapTuple);

	/* The user chooses the connection.  An abort restores ours. */
	GetUserIdAndSecContext(&user, &security);
	SetUserIdAndSecContext(write->user, security | SECURITY_LOCAL_USERID_CHANGE);
	wrapper->BeginForeignScan(scan, 0);
	row = wrapper->IterateForeignScan(scan);
	found = !TupIsNull(row);
	wrapper->EndForeignScan(scan);
	SetUserIdAndSecContext(user, security);

	ExecDropSingleTupleTableSlot(scan->ss.ss_ScanTupleSlot);
	FreeExecutorState(estate);
	table_close(table, NoLock);
	return found;
}

/* The first question is one that any server can answer.  None can be asked through a table that has been dropped since. */
static bool
may_be_in_deployment(const TmForeignWrite *write, const char *deployment)
{
	return get_rel_relkind(write->relid) != RELKIND_FOREIGN_TABLE ||
		(gives_row(write, "SELECT NULL FROM pg_catalog.pg_namespace WHERE nspname = 'tidemark'") &&
		 gives_row(write, psprintf("SELECT NULL WHERE current_setting('tidemark.deployment', true) = %s", quote_literal_cstr(deployment))));
}

/* One write for each connection of postgres_fdw, which keeps one for each user mapping. */
static List *
connections_of(List *writes)
{
	List	   *mappings = NIL;
	List	   *connections = NIL;
	ListCell   *cell;

	foreach(cell, writes)
	{
		TmForeignWrite *write = lfirst(cell);
		Oid			mapping;

		if (!is_locked_for_writing(write->relid) || !uses_postgres_fdw(write->server))
			continue;
		mapping = GetUserMapping(write->user, write->server)->umid;
		if (list_member_oid(mappings, mapping))
			continue;
		mappings = lappend_oid(mappings, mapping);
		connections = lappend(connections, write);
	}
	return connections;
}

static void
require_one_commit(List *writes)
{
	const char *deployment = show_deployment();
	List	   *connections = *deployment != '\0' ? connections_of(writes) : NIL;
	int			commits = connections != NIL && has_written_replicated_table() ? 1 : 0;
	ListCell   *cell;

	if (commits + list_length(connections) < 2)
		return;
	foreach(cell, connections)
	{
		TmForeignWrite *write = lfirst(cell);

		if (may_be_in_deployment(write, deployment) && ++commits > 1)
			ereport(ERROR,
					(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
					 errmsg("cannot commit a transaction that has written to this deployment both through foreign server \"%s\" and in another way",
							GetForeignServer(write->server)->servername),
					 errdetail("postgres_fdw commits its part separately, so a sync point or a failover could keep half of the transaction."),
					 errhint("Nothing was written. Use separate transactions, or commit across nodes as docs/applications.md describes.")));
	}
}

void
tm_foreign_init(void)
{
	static char *only_shown;

	DefineCustomStringVariable("tidemark.deployment",
							   "The deployment in which this database is enrolled, if any.",
							   NULL, &only_shown, "",
							   PGC_INTERNAL, GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE | GUC_NO_SHOW_ALL, NULL, NULL, show_deployment);
	tm_check_foreign_writes = require_one_commit;
}
