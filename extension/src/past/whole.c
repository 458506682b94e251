/*
 * whole.c
 *		Lets an ordinary query on the standby see only whole transactions.
 *
 * A large batch is applied on several connections, in several commits, and an
 * undo takes several too.  A snapshot from between them holds a part of a
 * batch, and so perhaps half of one of the primary's transactions.  Such a
 * snapshot is "torn", and it can tell that by itself: each delta commits with
 * its row of history, and the batch's own row commits last and is removed
 * first.  So a torn snapshot sees history above the newest batch that it sees.
 * That is as true after a crash, and on a replica of the standby's node.
 *
 * Before a query reads a replicated table with a torn snapshot, it waits for a
 * whole one, and its snapshot is moved on to that.  PostgreSQL has no hook
 * where a snapshot is taken, so this is done as the executor starts, when the
 * query has read nothing yet.  Apply never waits for a reader here.
 *
 * A transaction with one snapshot for all its statements can be moved on only
 * before its first.  If that one needs no replicated table, it may be a monitor
 * or a read at a sync point, which must work while apply is stuck.  It waits
 * only briefly, and a later statement fails if the snapshot is still torn.
 *
 * journal/Y1-whole-transactions-on-the-standby.md has the other designs.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/parallel.h"
#include "access/table.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "replication/walsender.h"
#include "storage/latch.h"
#include "storage/proc.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"

#include "gate/gate.h"
#include "node/node.h"
#include "past/past.h"
#include "tables/tables.h"

#define POLL_MS				2
#define PATIENCE_MS			30000
#define BRIEF_PATIENCE_MS	1000

static ExecutorStart_hook_type next_executor_start;
static ProcessUtility_hook_type next_process_utility;

/* The transaction whose one snapshot has been read with, or was imported. */
static LocalTransactionId settled_in = InvalidLocalTransactionId;

/* Tidemark's own sessions know what they read, and a parallel worker has its leader's snapshot. */
static bool
is_reader_on_standby(void)
{
	Datum		side;

	if (tm_internal || tm_in_gate() || IsParallelWorker() || am_walsender)
		return false;
	if (!RecoveryInProgress())
		return tm_node_here() && tm_mode() == TM_STANDBY;
	/* A replica has no keeper to load the node. */
	return OidIsValid(tm_own_schema()) && tm_node_column("side", &side) && strcmp(TextDatumGetCString(side), "standby") == 0;
}

/* The highest u in history or in batches, which both begin with that column.  0 if there is none. */
static int64
newest_u(const char *table, const char *index_name, Snapshot snapshot)
{
	Relation	rel = table_open(tm_own_relid(table), AccessShareLock);
	Relation	index = index_open(tm_own_relid(index_name), AccessShareLock);
	SysScanDesc scan = systable_beginscan_ordered(rel, index, snapshot, 0, NULL);
	HeapTuple	tuple = systable_getnext_ordered(scan, BackwardScanDirection);
	int64		u = tuple ? *(int64 *) GETSTRUCT(tuple) : 0;

	systable_endscan_ordered(scan);
	index_close(index, AccessShareLock);
	table_close(rel, AccessShareLock);
	return u;
}

static int64
newest_batch(Snapshot snapshot)
{
	return newest_u("batches", "batches_pkey", snapshot);
}

static bool
is_torn(Snapshot snapshot)
{
	return newest_u("history", "history_order", snapshot) > newest_batch(snapshot);
}

static bool
is_unfinished(const char *table, Snapshot snapshot)
{
	Datum		stage;

	return tm_only_row_column_in(snapshot, table, "stage", &stage) && strcmp(TextDatumGetCString(stage), "done") != 0;
}

/* A copy reads each table at another moment.  They fit together only once the stream has passed the last of those. */
static bool
is_being_filled(Snapshot snapshot)
{
	Datum		ready_at;
	int64		batch = newest_batch(snapshot);

	return is_unfinished("copy", snapshot) || is_unfinished("restore", snapshot) ||
		(batch != 0 && tm_only_row_column_in(snapshot, "copy", "ready_at", &ready_at) && batch < DatumGetInt64(ready_at));
}

static TransactionId *
copy_xids(Snapshot owner, TransactionId *xids, int count)
{
	return memcpy(MemoryContextAlloc(GetMemoryChunkContext(owner), count * sizeof(TransactionId)), xids, count * sizeof(TransactionId));
}

/*
 * Makes a snapshot see what a later one sees.  Its xmin stays, since registered
 * snapshots are ordered by it, and one that is too low only costs a search.
 */
static void
move_on(Snapshot snapshot, Snapshot later)
{
	Assert(snapshot->copied);
	if (snapshot == later)
		return;
	snapshot->xmax = later->xmax;
	snapshot->xcnt = later->xcnt;
	snapshot->xip = copy_xids(snapshot, later->xip, later->xcnt);
	/* A copy of a snapshot leaves out subtransactions that have overflowed, unless it is from a recovery. */
	snapshot->subxcnt = later->subxip ? later->subxcnt : 0;
	snapshot->subxip = copy_xids(snapshot, later->subxip, snapshot->subxcnt);
	snapshot->suboverflowed = later->suboverflowed;
	snapshot->takenDuringRecovery = later->takenDuringRecovery;
}

/*
 * The rest of the batch may be a schema change of a table that we have locked,
 * and then it waits for us.  The others' waits are read without a lock: a wrong
 * answer costs one more poll, or an error that asks for another try.
 */
static bool
is_in_the_way(List *tables)
{
	for (int i = 0; i < ProcGlobal->allProcCount; i++)
	{
		LOCK	   *awaited = ((volatile PGPROC *) &ProcGlobal->allProcs[i])->waitLock;

		if (awaited != NULL && awaited->tag.locktag_type == LOCKTAG_RELATION &&
			awaited->tag.locktag_field1 == MyDatabaseId && list_member_oid(tables, awaited->tag.locktag_field2))
			return true;
	}
	return false;
}

/* Moves a torn snapshot on to a whole one, if that comes in time.  A parallel query may take no new snapshot. */
static void
await_whole(Snapshot snapshot, List *tables)
{
	int64		deadline = tm_monotonic() + (tables != NIL ? PATIENCE_MS : BRIEF_PATIENCE_MS) * INT64CONST(1000);

	while (!IsInParallelMode())
	{
		Snapshot	fresh = RegisterSnapshot(GetLatestSnapshot());
		bool		whole = !is_torn(fresh);

		if (whole)
			move_on(snapshot, fresh);
		UnregisterSnapshot(fresh);
		if (whole || tm_monotonic() > deadline || is_in_the_way(tables))
			return;
		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, POLL_MS, PG_WAIT_EXTENSION);
		ResetLatch(MyLatch);
		CHECK_FOR_INTERRUPTS();
	}
}

/* "tables" are the replicated ones that are about to be read with this snapshot. */
static void
make_whole(Snapshot snapshot, List *tables)
{
	if (!IsolationUsesXactSnapshot())
	{
		if (tables != NIL && is_torn(snapshot))
			await_whole(snapshot, tables);
	}
	else if (!IsInParallelMode())
	{
		Snapshot	first = GetTransactionSnapshot();

		if (settled_in != tm_local_xid(MyProc) && is_torn(first))
			await_whole(first, tables);
		settled_in = tm_local_xid(MyProc);
		/* This one may have been copied from it before it was moved on. */
		if (is_torn(snapshot) && !TransactionIdPrecedes(first->xmax, snapshot->xmax))
			move_on(snapshot, first);
	}
	if (tables == NIL)
		return;

	if (is_being_filled(snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot read table \"%s\", because this node is being copied or restored", get_rel_name(linitial_oid(tables))),
				 errhint("\"tidemark status\" shows how far it has got.")));
	if (is_torn(snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("could not read table \"%s\", because the standby has applied only a part of a batch", get_rel_name(linitial_oid(tables))),
				 errhint("Try the transaction again, or read at a sync point with tidemark.at().")));
}

static bool
is_replicated_table(Oid relid)
{
	return get_rel_relkind(relid) == RELKIND_RELATION && tm_in_scope(relid);
}

static void
on_executor_start(QueryDesc *query, int flags)
{
	if (!(flags & EXEC_FLAG_EXPLAIN_ONLY) && query->snapshot != NULL && IsMVCCSnapshot(query->snapshot) && is_reader_on_standby())
	{
		List	   *tables = NIL;
		ListCell   *cell;

		foreach(cell, query->plannedstmt->rtable)
		{
			RangeTblEntry *entry = lfirst(cell);

			/* The scan that serves a read at a sync point is not in FROM; see planner.c. */
			if (entry->rtekind == RTE_RELATION && entry->inFromCl && is_replicated_table(entry->relid))
				tables = lappend_oid(tables, entry->relid);
		}
		make_whole(query->snapshot, tables);
	}
	(next_executor_start ? next_executor_start : standard_ExecutorStart) (query, flags);
}

static void
on_process_utility(PlannedStmt *statement, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	Node	   *tree = statement->utilityStmt;

	/* Whoever imports a snapshot wants that very one. */
	if (IsA(tree, VariableSetStmt) && ((VariableSetStmt *) tree)->kind == VAR_SET_MULTI &&
		strcmp(((VariableSetStmt *) tree)->name, "TRANSACTION SNAPSHOT") == 0)
		settled_in = tm_local_xid(MyProc);

	/* COPY reads a table without the executor. */
	if (IsA(tree, CopyStmt) && !((CopyStmt *) tree)->is_from && ((CopyStmt *) tree)->relation != NULL && is_reader_on_standby())
	{
		Oid			relid = RangeVarGetRelid(((CopyStmt *) tree)->relation, AccessShareLock, true);

		if (is_replicated_table(relid))
			make_whole(GetActiveSnapshot(), list_make1_oid(relid));
	}
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(statement, sql, read_only_tree, context, params, environment, dest, completion);
}

void
tm_whole_init(void)
{
	next_executor_start = ExecutorStart_hook;
	ExecutorStart_hook = on_executor_start;
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
