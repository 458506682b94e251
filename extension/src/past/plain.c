/*
 * plain.c
 *		Lets an ordinary query see only whole transactions, and nothing stale.
 *
 * A statement is current only if its catalog, its plan, its snapshot and its reign all date from after its wait.
 * So before a query reads an application's table, it takes these steps.  Apply never waits for a reader here.
 *
 *	1. It waits (waits.c) until its snapshot and its reign are current (current.c), and on the standby until
 *	   the snapshot is not torn (shown.c).  The snapshot is moved on meanwhile (moving.c).
 *	2. If a schema change has arrived since it was parsed, it is planned again (overtaken.c), and begins anew.
 *	3. Its snapshot is settled, and is refused if it still has a flaw, or is older than a table's file (refiled.c).
 *
 * A stable function shares its caller's snapshot, and a transaction may have one for all its statements.  Those
 * may read a table when it is too late for the first two steps.  So a query that calls a function of the application's, and
 * the first of such a transaction, take them too, but wait only briefly.
 *
 * A transaction can outlive a handoff.  So a snapshot that has been read with is noted
 * on either side, and one from another reign is looked at on a primary too.
 */
#include "postgres.h"

#include "access/parallel.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "replication/walsender.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "past/past.h"
#include "tables/tables.h"

#define WHOLE_PATIENCE_MS	30000

/* A new plan may have to wait too, and be overtaken in its turn. */
#define MOST_NEW_PLANS		5

/* What one query's wait began with. */
typedef struct Wait
{
	bool		is_first;		/* of the client's statement, on a server whose catalog may be behind */
	uint64		moves;
} Wait;

/*
 * The planner may call a function, whose query then takes the wait for the transaction's one snapshot.  If that query needs no
 * new plan, the client's own still may.  This is the start of the last statement in which that happened.
 */
static TimestampTz overtaken_in;

static ProcessUtility_hook_type next_process_utility;
static object_access_hook_type next_object_access;

/*
 * Tidemark's own sessions know what they read, and a parallel worker has its leader's snapshot.
 * A WAL sender is a reader when it runs its client's SQL, as for a subscription's first copy.
 */
bool
tm_is_reader(void)
{
	return !tm_internal && !tm_in_gate() && !IsParallelWorker() && !(am_walsender && HistoricSnapshotActive());
}

static Wait
begin_wait(Snapshot snapshot)
{
	Wait		wait = {.moves = tm_snapshot_moves};

	wait.is_first = tm_is_follower() && !tm_has_waited() && (!tm_was_current(snapshot) || overtaken_in == GetCurrentStatementStartTimestamp());
	if (!wait.is_first)
		tm_forget_schema_changes();
	return wait;
}

/* Says whether the query's plan is older than its wait.  "is_current" says that the snapshot has passed. */
static bool
end_wait(Wait wait, bool is_current)
{
	if (((wait.is_first && is_current) || wait.moves != tm_snapshot_moves) && tm_is_overtaken())
	{
		overtaken_in = GetCurrentStatementStartTimestamp();
		return true;
	}
	if (wait.is_first && is_current)
		tm_note_waited();
	return false;
}

static bool
lacks_rows_or_markers(Snapshot snapshot)
{
	return tm_is_stale(snapshot) || tm_lacks_markers(snapshot);
}

/* For a snapshot that may be read with when it is too late to move it on, and that may never be. */
static bool
becomes_current(Snapshot snapshot, List *tables)
{
	return tm_catch_up(snapshot, tables, tm_readers_must_ask() ? lacks_rows_or_markers : tm_is_stale, TM_BRIEF_PATIENCE_MS) || !tm_is_stale(snapshot);
}

/*
 * Judges a transaction's one snapshot at each statement until it passes.  The first table may be
 * read much later, as by pg_dump, and by then a replica's agent demands a newer one.
 */
static bool
judge_early(Snapshot snapshot, List *tables)
{
	if (!IsolationUsesXactSnapshot() || tm_wants_stale_reads() || IsInParallelMode() || tm_was_current(snapshot) || !becomes_current(snapshot, tables))
		return false;
	tm_note_transaction_current();
	tm_finding_note_snapshot();
	return true;
}

/* The same for a statement that is about to settle or to pin its snapshot, and whose functions may read a table that it does not name. */
static bool
judge_for_functions(Snapshot snapshot, List *tables)
{
	return !IsolationUsesXactSnapshot() && !tm_wants_stale_reads() && tm_is_follower() && !tm_was_current(snapshot) && becomes_current(snapshot, tables);
}

/* Step 1 off the standby.  Says whether the snapshot has passed. */
static bool
await_primarys_lease(Snapshot snapshot, List *relids, bool may_read_any)
{
	bool		is_current;
	ListCell   *cell;

	if (relids == NIL && !may_read_any)
		return false;
	is_current = !tm_is_stale(snapshot);
	foreach(cell, relids)
		if (!is_current && tm_schema_may_be_replicated(get_rel_namespace(lfirst_oid(cell))))
		{
			tm_require_current(snapshot, relids, tm_is_stale, lfirst_oid(cell));
			is_current = true;
		}
	if (!is_current && may_read_any)
		tm_require_current(snapshot, relids, tm_is_stale, InvalidOid);
	tm_finding_note_read();
	if (unlikely(MyBackendType != B_BACKEND) && (is_current || may_read_any))
		tm_finding_before_unwatched_read();
	return is_current || may_read_any;
}

/* The end of step 1 on the standby.  "tables" are the replicated ones that are about to be read. */
static void
await_whole(Snapshot snapshot, List *tables)
{
	/* A transaction's snapshot is older than the locks of its first query, which may have waited for a TRUNCATE. */
	if (IsolationUsesXactSnapshot() && tm_can_move(snapshot) && OidIsValid(tm_first_refiled(snapshot, tables)))
		tm_move_to_latest(snapshot);
	if (tables != NIL)
		tm_get_past(snapshot, tables, tm_is_torn, WHOLE_PATIENCE_MS);
	else if (IsolationUsesXactSnapshot())
		tm_get_past(snapshot, NIL, tm_is_torn, TM_BRIEF_PATIENCE_MS);
}

static int64
newest_published(void)
{
	Snapshot	fresh = RegisterSnapshot(GetLatestSnapshot());
	int64		u = tm_newest_marker(fresh);

	UnregisterSnapshot(fresh);
	return u;
}

/*
 * A function may tell its client of what is read here, even one that the transaction has yet to call: see commit/finding.c.
 * Until a rejoin is over, the rows may be lost writes.
 */
static void
note_for_finding(Snapshot snapshot)
{
	tm_finding_note_read();
	tm_finding_note_batch(tm_is_rejoining(snapshot) ? TM_NEVER_PUBLISHED : tm_newest_batch(snapshot), newest_published);
	tm_finding_note_published(tm_newest_marker(snapshot));
}

/* "relid" may be InvalidOid. */
void
tm_refuse_unfilled(Oid relid)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("cannot read %s, because this node is being copied or restored",
					OidIsValid(relid) ? psprintf("table \"%s\"", get_rel_name(relid)) : "replicated tables"),
			 errhint("\"tidemark status\" shows how far it has got.")));
}

/* Step 3 on the standby. */
static void
require_whole(Snapshot snapshot, List *tables)
{
	tm_settle_snapshot(snapshot, tables != NIL);
	if (tables == NIL)
		return;
	if (tm_is_being_filled(snapshot))
		tm_refuse_unfilled(linitial_oid(tables));
	if (tm_is_torn(snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("could not read table \"%s\", because the standby has applied only a part of a batch", get_rel_name(linitial_oid(tables))),
				 errhint("Try the transaction again, or read at a sync point with tidemark.at().")));
	tm_refuse_refiled(snapshot, tables);
	note_for_finding(snapshot);
}

/* A parallel worker does not look at its snapshot, so it gets no torn one. */
static void
require_whole_for_workers(Snapshot snapshot)
{
	if (tm_is_torn(snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("could not run a function in parallel, because the standby has applied only a part of a batch"),
				 errhint("Try the transaction again, or set max_parallel_workers_per_gather to 0.")));
	note_for_finding(snapshot);
}

/* Step 3 on a primary, for a snapshot from another reign.  No later batch will come that could make it whole. */
static void
check_carried(Snapshot snapshot, List *tables)
{
	if (tm_is_being_filled(snapshot) || tm_is_torn(snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("could not read with a snapshot from before this server became the primary"),
				 errdetail("The server's tables were not complete then, or have been filled anew since."),
				 errhint("Try the transaction again.")));
	tm_refuse_refiled(snapshot, tables);
}

/* Step 1 on the standby.  Says whether the snapshot has passed. */
static bool
await_ledger(PlannedStmt *plan, Snapshot snapshot, TmReads reads)
{
	if (OidIsValid(reads.listing))
	{
		tm_arrival()->lists_points |= tm_can_move(snapshot);
		tm_require_current(snapshot, reads.tables, tm_lacks_markers, reads.listing);
	}
	if (reads.tables == NIL && !tm_workers_may_read(plan))
		return reads.past && tm_calls_foreign_function(plan) && judge_for_functions(snapshot, NIL);
	tm_require_current(snapshot, reads.tables, tm_is_stale, reads.tables != NIL ? linitial_oid(reads.tables) : InvalidOid);
	return true;
}

/* Takes the steps, and gives false if the plan is out of date.  The server may change its side while the query waits. */
static bool
before_query(PlannedStmt *plan, Snapshot snapshot, TmReads *reads)
{
	Wait		wait = begin_wait(snapshot);
	bool		has_passed = false;
	bool		is_current;
	List	   *relids = NIL;

	/* A transaction that has written is spared the look at its plan while the lease holds. */
	if (!tm_on_standby() && (!tm_writes().fenced || tm_is_stale(snapshot)))
		has_passed = await_primarys_lease(snapshot, relids = tm_lasting_relations(plan), tm_workers_may_read(plan));
	if (tm_on_standby())
		has_passed = await_ledger(plan, snapshot, *reads = tm_reads_of(plan));
	else if (!has_passed && relids != NIL && RecoveryInProgress() && tm_calls_foreign_function(plan))
		has_passed = judge_for_functions(snapshot, relids);
	is_current = judge_early(snapshot, reads->tables) || has_passed;

	/* The first function that reads an application's rows may still move the snapshot on, but could not have this query planned again. */
	if (!is_current && wait.is_first && !IsolationUsesXactSnapshot() && tm_uses_applications_schema(plan))
		is_current = tm_catch_up(snapshot, NIL, tm_is_stale, TM_BRIEF_PATIENCE_MS);
	if (tm_on_standby())
	{
		await_whole(snapshot, reads->tables);
		if (reads->tables == NIL && (reads->past || plan->parallelModeNeeded) && !IsolationUsesXactSnapshot() && tm_calls_foreign_function(plan))
			tm_get_past(snapshot, NIL, tm_is_torn, TM_BRIEF_PATIENCE_MS);
	}

	if (end_wait(wait, is_current) && tm_uses_applications_schema(plan))
		return false;

	if (has_passed)
		tm_note_current(snapshot);
	if (tm_on_standby())
	{
		require_whole(snapshot, reads->tables);
		if (reads->tables == NIL && tm_workers_may_read(plan))
			require_whole_for_workers(snapshot);
		return true;
	}
	tm_settle_snapshot(snapshot, relids != NIL || !RecoveryInProgress());
	if (tm_is_from_another_reign(snapshot) && (tm_reads_of(plan).tables != NIL || tm_workers_may_read(plan)))
		check_carried(snapshot, tm_reads_of(plan).tables);
	return true;
}

/* "check" is shown each plan before it waits. */
void
tm_plain_start_query(ExecutorStart_hook_type check, ExecutorStart_hook_type run, QueryDesc *query, int flags)
{
	PlannedStmt *first = query->plannedstmt;
	TmReads		reads;

	for (int plans = 0;; plans++)
	{
		reads = (TmReads) {NIL};
		check(query, flags);
		if ((flags & EXEC_FLAG_EXPLAIN_ONLY) || query->snapshot == NULL || !IsMVCCSnapshot(query->snapshot) || !tm_is_reader() ||
			before_query(query->plannedstmt, query->snapshot, &reads))
			break;
		if (plans == MOST_NEW_PLANS)
			tm_refuse_overtaken(NULL);
		query->plannedstmt = tm_plan_again(first, query->sourceText, query->params, query->snapshot);
	}
	/* The leader has judged the snapshot, but did not know which tables a function would read. */
	if (IsParallelWorker() && !tm_internal && !tm_in_gate() && query->snapshot != NULL && IsMVCCSnapshot(query->snapshot) && tm_on_standby())
		tm_refuse_refiled(query->snapshot, tm_reads_of(query->plannedstmt).tables);
	run(query, flags);
	if (reads.past)
		tm_pin_snapshot(query);
}

void
tm_before_reading(Oid relid, Snapshot snapshot)
{
	List	   *tables = list_make1_oid(relid);
	bool		has_passed = false;
	bool		is_current;
	Wait		wait;

	if (!tm_is_reader())
		return;
	wait = begin_wait(snapshot);
	if (!tm_on_standby() && tm_holds_lasting_rows(relid, get_rel_relkind(relid)))
		has_passed = await_primarys_lease(snapshot, tables, false);
	if (tm_on_standby() && tm_is_replicated_table(relid))
	{
		tm_require_current(snapshot, tables, tm_is_stale, relid);
		has_passed = true;
	}
	is_current = judge_early(snapshot, NIL) || has_passed;
	if (tm_on_standby() && tm_is_replicated_table(relid))
		await_whole(snapshot, tables);

	if (end_wait(wait, is_current) && has_passed)
		tm_refuse_overtaken(NULL);

	if (has_passed)
		tm_note_current(snapshot);
	if (!tm_on_standby())
	{
		tm_settle_snapshot(snapshot, true);
		if (tm_is_from_another_reign(snapshot) && tm_is_replicated_table(relid))
			check_carried(snapshot, tables);
	}
	else if (tm_is_replicated_table(relid))
		require_whole(snapshot, tables);
}

/*
 * On the primary's leader an imported snapshot is judged like any other.  Elsewhere a newer one is soon demanded.  So
 * there it passes if the server is current now.  pg_export_snapshot() has refused one that was stale when it was taken.
 */
static void
judge_import(void)
{
	if (!tm_is_follower() || tm_wants_stale_reads() || !tm_server_catches_up(TM_BRIEF_PATIENCE_MS))
		return;
	tm_note_transaction_current();
	tm_note_waited();
}

/* These look up their names only as they run. */
static bool
runs_unparsed_query(Node *tree)
{
	return (IsA(tree, CopyStmt) && !((CopyStmt *) tree)->is_from) || IsA(tree, ExecuteStmt) || IsA(tree, DoStmt);
}

static bool
runs_parsed_query(Node *tree)
{
	return IsA(tree, DeclareCursorStmt) || IsA(tree, ExplainStmt) || IsA(tree, CreateTableAsStmt) || IsA(tree, CallStmt);
}

/* A query inside a utility statement could not be planned again, so the statement takes the first two steps for it, briefly. */
static PlannedStmt *
before_utility(PlannedStmt *statement, const char *sql, ParamListInfo params)
{
	Node	   *tree = statement->utilityStmt;
	Snapshot	snapshot;

	if (!(runs_unparsed_query(tree) || runs_parsed_query(tree)) || !ActiveSnapshotSet() || !tm_is_reader() || !tm_is_follower() || tm_has_waited())
		return statement;
	snapshot = GetActiveSnapshot();
	if (!tm_catch_up(snapshot, NIL, tm_is_stale, TM_BRIEF_PATIENCE_MS))
		return statement;
	if (tm_is_overtaken() && runs_parsed_query(tree))
		return tm_plan_again(statement, sql, params, snapshot);
	if (tm_is_overtaken())
		tm_move_to_latest(snapshot);
	tm_note_waited();
	return statement;
}

static void
on_process_utility(PlannedStmt *statement, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	Node	   *tree = statement->utilityStmt;
	bool		imports = IsA(tree, VariableSetStmt) && ((VariableSetStmt *) tree)->kind == VAR_SET_MULTI &&
		strcmp(((VariableSetStmt *) tree)->name, "TRANSACTION SNAPSHOT") == 0;

	if (imports)
	{
		tm_settle_import();
		tm_note_imported_snapshot();
	}
	if (context == PROCESS_UTILITY_TOPLEVEL)
		statement = before_utility(statement, sql, params);

	/* COPY reads a table without the executor. */
	if (IsA(tree, CopyStmt) && !((CopyStmt *) tree)->is_from && ((CopyStmt *) tree)->relation != NULL && tm_is_reader())
		tm_before_reading(RangeVarGetRelid(((CopyStmt *) tree)->relation, AccessShareLock, true), GetActiveSnapshot());
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(statement, sql, read_only_tree, context, params, environment, dest, completion);
	if (imports && tm_is_reader())
		judge_import();
}

/* See judge_import(). */
static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int sub_id, void *arg)
{
	if (access == OAT_FUNCTION_EXECUTE && object == F_PG_EXPORT_SNAPSHOT && tm_is_reader() && ActiveSnapshotSet())
		tm_require_current(GetActiveSnapshot(), NIL, tm_is_stale, InvalidOid);
	if (next_object_access)
		next_object_access(access, class, object, sub_id, arg);
}

void
tm_plain_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
