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
#include "catalog/objectaccess.h"
#include "executor/executor.h"
#include "foreign/fdwapi.h"
#include "foreign/foreign.h"
#include "miscadmin.h"
#include "storage/lock.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"

#include "admit/admit.h"
#include "commit/commit.h"
#include "node/node.h"
#include "tables/tables.h"

static ProcessUtility_hook_type next_utility;
static object_access_hook_type next_object_access;

static List *dropped_tables;	/* replicated ones, since this transaction's first foreign write */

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
is_replicated_table(Oid relid)
{
	return list_member_oid(dropped_tables, relid) || (get_rel_relkind(relid) == RELKIND_RELATION && tm_in_scope(relid));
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
			is_replicated_table(relid))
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

/*
 * The wrapper makes this hash table, and registers its callback, when it first connects.  Until then
 * it has written nothing.  A question at the commit must not be its first, or it would miss that commit.
 */
static bool
wrapper_has_connected(void)
{
	for (MemoryContext child = TopMemoryContext->firstchild; child != NULL; child = child->nextchild)
		if (child->ident != NULL && strcmp(child->ident, "postgres_fdw connections") == 0)
			return true;
	return false;
}

/* The first question is one that any server can answer.  The last tells whether a write was sent, since none is to a pruned partition. */
static bool
has_reached_deployment(const TmForeignWrite *write)
{
	return gives_row(write, "SELECT NULL FROM pg_catalog.pg_namespace WHERE nspname = 'tidemark'") &&
		gives_row(write, psprintf("SELECT NULL WHERE current_setting('tidemark.deployment', true) = %s", quote_literal_cstr(show_deployment()))) &&
		gives_row(write, "SELECT NULL FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')");
}

/* The connection that a write may have used, since postgres_fdw keeps one for each user mapping. */
static Oid
mapping_of(const TmForeignWrite *write)
{
	if (!is_locked_for_writing(write->relid))
		return InvalidOid;
	if (write->settled)
		return write->mapping;
	if (!uses_postgres_fdw(write->server) || !wrapper_has_connected())
		return InvalidOid;
	return GetUserMapping(write->user, write->server)->umid;
}

/* Asks once on each connection.  None can be asked through a table that has gone unnoticed, so that one counts. */
static void
settle(List *writes)
{
	List	   *inside = NIL;
	List	   *outside = NIL;
	ListCell   *cell;

	foreach(cell, writes)
	{
		TmForeignWrite *write = lfirst(cell);
		Oid			mapping = write->settled ? InvalidOid : mapping_of(write);

		if (OidIsValid(mapping) && !list_member_oid(outside, mapping))
		{
			if (list_member_oid(inside, mapping) || get_rel_relkind(write->relid) != RELKIND_FOREIGN_TABLE || has_reached_deployment(write))
			{
				inside = list_append_unique_oid(inside, mapping);
				namestrcpy(&write->server_name, GetForeignServer(write->server)->servername);
				write->mapping = mapping;
			}
			else
				outside = lappend_oid(outside, mapping);
		}
		write->settled = true;
	}
}

/* One write for each connection. */
static List *
connections_of(List *writes)
{
	List	   *mappings = NIL;
	List	   *connections = NIL;
	ListCell   *cell;

	foreach(cell, writes)
	{
		Oid			mapping = mapping_of(lfirst(cell));

		if (!OidIsValid(mapping) || list_member_oid(mappings, mapping))
			continue;
		mappings = lappend_oid(mappings, mapping);
		connections = lappend(connections, lfirst(cell));
	}
	return connections;
}

static void
require_one_commit(List *writes)
{
	List	   *connections = *show_deployment() != '\0' ? connections_of(writes) : NIL;
	int			commits = connections != NIL && has_written_replicated_table() ? 1 : 0;
	ListCell   *cell;

	if (commits + list_length(connections) < 2)
		return;
	settle(writes);
	foreach(cell, connections_of(writes))
	{
		TmForeignWrite *write = lfirst(cell);

		if (++commits > 1)
			ereport(ERROR,
					(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
					 errmsg("cannot commit a transaction that has written to this deployment both through foreign server \"%s\" and in another way",
							NameStr(write->server_name)),
					 errdetail("postgres_fdw commits its part separately, so a sync point or a failover could keep half of the transaction."),
					 errhint("Nothing was written. Use separate transactions, or commit across nodes as docs/applications.md describes.")));
	}
}

static bool
has_foreign_writes(void)
{
	return tm_foreign_writes() != NIL && *show_deployment() != '\0';
}

/* These statements can take away the table, the server or the mapping that the questions need. */
static void
on_utility(PlannedStmt *plan, const char *sql, bool read_only_tree, ProcessUtilityContext context,
		   ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	Node	   *tree = plan->utilityStmt;

	if (has_foreign_writes() &&
		(IsA(tree, DropStmt) || IsA(tree, DropOwnedStmt) || IsA(tree, DiscardStmt) || IsA(tree, DropUserMappingStmt) || IsA(tree, CreateUserMappingStmt)))
		settle(tm_foreign_writes());
	(next_utility ? next_utility : standard_ProcessUtility) (plan, sql, read_only_tree, context, parameters, environment, dest, completion);
}

static void
on_object_access(ObjectAccessType access, Oid catalog, Oid object, int column, void *argument)
{
	if (access == OAT_DROP && catalog == RelationRelationId && column == 0 && has_foreign_writes() && is_replicated_table(object))
	{
		MemoryContext caller = MemoryContextSwitchTo(TopTransactionContext);

		dropped_tables = lappend_oid(dropped_tables, object);
		MemoryContextSwitchTo(caller);
	}
	if (next_object_access)
		next_object_access(access, catalog, object, column, argument);
}

static void
forget_dropped_tables(XactEvent event, void *arg)
{
	if (event != XACT_EVENT_PRE_COMMIT)
		dropped_tables = NIL;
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
	next_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_utility;
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
	RegisterXactCallback(forget_dropped_tables, NULL);
}
