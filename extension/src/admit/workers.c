/*
 * workers.c
 *		Has each row checked that a background worker stores from C.
 *
 * A worker's own code needs no query, statement or function to store a row.  What it
 * has logged outside any statement is therefore read back from the WAL, as the rows of
 * COPY are, before its next statement and before it commits.  The rows of its
 * statements have been checked as they were stored, and are not looked at again.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "replication/logicalworker.h"
#include "tcop/utility.h"
#include "utils/snapmgr.h"

#include "admit/admit.h"
#include "ddl/ddl.h"

static ProcessUtility_hook_type next_process_utility;

/* Every row that this process logged before this position has been checked.  It may be days old, or 0. */
static XLogRecPtr checked;

/* A statement is running, or a check is, whose trial can run statements too. */
static bool is_busy;

/* A subscription's worker has subscribed.c. */
static bool
is_in_own_code(void)
{
	return MyBackendType == B_BG_WORKER && !is_busy && !IsLogicalWorker() && IsTransactionState() && !IsInParallelMode() && tm_is_captured();
}

static void
check_own_rows(void)
{
	XLogRecPtr	end = XactLastRecEnd;

	if (end <= checked || !TransactionIdIsValid(GetTopTransactionIdIfAny()))
		return;
	is_busy = true;
	PG_TRY();
	{
		PushActiveSnapshot(GetTransactionSnapshot());
		tm_admit_logged_since(tm_tracked_tables(), checked, end);
		PopActiveSnapshot();
	}
	PG_FINALLY();
	{
		is_busy = false;
	}
	PG_END_TRY();
	checked = end;
}

/* Makes a call that runs a statement.  If that fails, its rows are rolled back, and the next check passes over them. */
#define RUN_STATEMENT(call) \
	do { \
		if (!is_in_own_code()) \
		{ \
			call; \
			break; \
		} \
		check_own_rows(); \
		is_busy = true; \
		PG_TRY(); \
		{ \
			call; \
		} \
		PG_FINALLY(); \
		{ \
			is_busy = false; \
		} \
		PG_END_TRY(); \
		checked = Max(checked, XactLastRecEnd); \
	} while (0)

void
tm_worker_rows_run_query(ExecutorRun_hook_type run, TM_EXECUTOR_RUN_PARAMETERS)
{
	RUN_STATEMENT(run(TM_EXECUTOR_RUN_ARGUMENTS));
}

void
tm_worker_rows_finish_query(ExecutorFinish_hook_type run, QueryDesc *query)
{
	RUN_STATEMENT(run(query));
}

static void
on_process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	RUN_STATEMENT((next_process_utility ? next_process_utility : standard_ProcessUtility)
				  (plan, source, read_only_tree, context, params, environment, dest, completion));
}

/*
 * The xid is looked at first, because tm_is_captured waits for the keeper to load the
 * node.  The transaction in which the keeper itself connects has none, but may prune a page.
 */
void
tm_worker_rows_on_transaction(XactEvent event)
{
	if ((event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && TransactionIdIsValid(GetTopTransactionIdIfAny()) && is_in_own_code())
		check_own_rows();
}

void
tm_worker_rows_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
