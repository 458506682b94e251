/*
 * pace.c
 *		Makes whoever creates much work wait for it, before the commit takes a timestamp.
 *
 * The synchronous replica and the decoder take the WAL in order, so every other
 * commit and every mark queues behind a bulk statement that outruns them.  And once a
 * transaction has its timestamp, every node's sync points wait until the twin has
 * applied it.  So a large transaction sleeps instead:
 *
 *	- between rows, while the replica or the decoder is too far behind it;
 *	- at the end of a statement, while the twin has much of it left to apply.  The
 *	  twin's backlog delays nobody before the commit, so there is no need to wait
 *	  sooner.  The commit itself does not wait, since other nodes may hold prepared parts.
 *
 * A session that changes the schema again and again sleeps before the next change,
 * while it holds no locks.
 *
 * The commit would wait for the replica anyway, so that wait lasts while the replica
 * moves.  The others are paid for from a credit, which grows with the time worked.
 * Nobody sleeps while another session waits for one of their locks.
 */
#include "postgres.h"

#include "access/parallel.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "executor/instrument.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "parser/parse_func.h"
#include "storage/proc.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/guc.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"

#include "capture/capture.h"
#include "gate/gate.h"
#include "node/node.h"

/* A transaction is large once it has logged this much.  It then looks at its followers after each step. */
#define LARGE_BYTES			(4 * 1024 * 1024)
#define STEP_BYTES			(256 * 1024)

/* By how many steps each follower may lag. */
#define REPLICA_STEPS		16
#define DECODER_STEPS		64

#define REPLICA_SILENCE_US	1000000
#define POLL_MS				2

/* A longer time between two looks was mostly spent idle or waiting, and earns no more credit. */
#define LONGEST_WORK_US		250000

/* As TM_SLEEP_PER_WORK.  The twin takes about twice as long for a schema change, and more for each batch that has one. */
#define SLEEP_PER_CHANGE	4

/* The longest sleep for commits that the twin has yet to apply, in one transaction. */
#define LONGEST_BACKLOG_US	1000000

static ProcessUtility_hook_type next_process_utility;

static bool is_on = true;

/* The value of pgWalUsage.wal_bytes at which this transaction takes its next step. */
static uint64 next_step_at = LARGE_BYTES;

/* Times are on the monotonic clock. */
static struct
{
	int64		steps;
	int64		steps_at_end;	/* of the last statement */
	int64		looked_at;
	int64		credit;
	int64		slept_for_backlog;
	int64		changing_since; /* the start of its first schema change */
	bool		earns;			/* it is about to commit a replicated one */
	bool		is_awaited;		/* another session has waited for one of its locks */
}			transaction;

/* Where the WAL ended at each of the transaction's last steps. */
static XLogRecPtr step_ends[DECODER_STEPS];

/* What the session's schema changes have earned. */
static int64 schema_credit;

/* Whoever waits for a row waits for the lock on our xid.  A lock with a waiter is never among a backend's fast ones. */
static bool
keeps_others_waiting(void)
{
	bool		found = false;

	for (int partition = 0; !found && partition < NUM_LOCK_PARTITIONS; partition++)
	{
		dlist_iter	each;

		LWLockAcquire(LockHashPartitionLockByIndex(partition), LW_SHARED);
		dlist_foreach(each, tm_locks_of(MyProc, partition))
		{
			PROCLOCK   *held = (PROCLOCK *) ((char *) each.cur - offsetof(PROCLOCK, procLink));
			LOCK	   *lock = held->tag.myLock;

			for (LOCKMODE mode = 1; lock->waitMask != 0 && mode <= MaxLockMode; mode++)
				found |= (held->holdMask & LOCKBIT_ON(mode)) != 0 && (GetLocksMethodTable(lock)->conflictTab[mode] & lock->waitMask) != 0;
		}
		LWLockRelease(LockHashPartitionLockByIndex(partition));
	}
	return found;
}

/* Nobody knows how much work is left, so the second half of the time is kept for that. */
static bool
is_half_over(TimeoutId timeout)
{
	return get_timeout_active(timeout) &&
		GetCurrentTimestamp() > get_timeout_start_time(timeout) + (get_timeout_finish_time(timeout) - get_timeout_start_time(timeout)) / 2;
}

static bool
may_sleep(void)
{
	/* With a floor, the commit is under way and marks wait for it. */
	if (!is_on || transaction.is_awaited || !INTERRUPTS_CAN_BE_PROCESSED() || tm_get(&tm_flights[MyProcNumber].floor) != 0 ||
		is_half_over(STATEMENT_TIMEOUT))
		return false;
#if PG_VERSION_NUM >= 170000
	if (is_half_over(TRANSACTION_TIMEOUT))
		return false;
#endif
	transaction.is_awaited = keeps_others_waiting();
	return !transaction.is_awaited;
}

/* Sleeps while the condition holds, for no longer than the limit, and gives the time that it took. */
int64
tm_pace_while(bool (*condition) (void), int64 limit, const char *follower)
{
	int64		began = tm_monotonic();
	int64		slept = 0;

	while (slept < limit && condition() && may_sleep())
	{
		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, POLL_MS, tm_wait_events[TM_WAIT_PACE]);
		ResetLatch(MyLatch);
		CHECK_FOR_INTERRUPTS();
		slept = tm_monotonic() - began;
	}
	if (slept > 0)
		ereport(DEBUG1, (errmsg("slept %.0f ms for %s", slept / 1000.0, follower)));
	return slept;
}

/*
 * Only our own steps count, or we would wait for other sessions' WAL again after each
 * of them.  And no follower is given what has not been flushed.
 */
static bool
lags(XLogRecPtr follower, int steps)
{
	return follower != InvalidXLogRecPtr && transaction.steps >= steps && follower < step_ends[(transaction.steps - steps) % DECODER_STEPS] &&
		follower + (uint64) steps * STEP_BYTES < GetFlushRecPtr(NULL);
}

static bool
replica_lags(void)
{
	static XLogRecPtr seen;
	static int64 seen_since;
	XLogRecPtr	replicated = tm_replicated_lsn();

	if (!lags(replicated, REPLICA_STEPS))
		return false;
	if (replicated != seen)
	{
		seen = replicated;
		seen_since = tm_monotonic();
	}
	return tm_monotonic() - seen_since < REPLICA_SILENCE_US;
}

static bool
decoder_lags(void)
{
	return lags(tm_decoded_lsn(), DECODER_STEPS);
}

static bool
twin_lags(void)
{
	return tm_twin_is_applying(GetTopTransactionIdIfAny());
}

static bool
is_paced(void)
{
	return is_on && !IsParallelWorker() && tm_is_captured();
}

static void
take_steps(void)
{
	uint64		count = 1 + (pgWalUsage.wal_bytes - next_step_at) / STEP_BYTES;

	next_step_at += count * STEP_BYTES;
	if (!is_paced())
		return;
	if (transaction.steps > 0)
		transaction.credit += TM_SLEEP_PER_WORK * Min(tm_monotonic() - transaction.looked_at, LONGEST_WORK_US);
	for (int i = 0; i < Min(count, DECODER_STEPS); i++)
		step_ends[transaction.steps++ % DECODER_STEPS] = XactLastRecEnd;
	(void) tm_pace_while(replica_lags, PG_INT64_MAX, "the replica");
	transaction.credit -= tm_pace_while(decoder_lags, transaction.credit, "the decoder");
	transaction.looked_at = tm_monotonic();
}

/* Call this between two rows, with no buffer locked.  For a small transaction it is one comparison. */
void
tm_pace_row(void)
{
	if (unlikely(pgWalUsage.wal_bytes >= next_step_at))
		take_steps();
}

/* A series of large transactions may each be too short to be applied early, and so shows only as a backlog of commits. */
static void
end_statement(void)
{
	int64		for_own;
	int64		for_backlog;

	if (likely(transaction.steps == transaction.steps_at_end) || !is_paced())
		return;
	transaction.steps_at_end = transaction.steps;
	for_own = tm_pace_while(twin_lags, transaction.credit, "early apply");
	for_backlog = tm_pace_while(tm_twin_is_behind, Min(transaction.credit - for_own, LONGEST_BACKLOG_US - transaction.slept_for_backlog),
								"the twin's backlog");
	transaction.slept_for_backlog += for_backlog;
	transaction.credit -= for_own + for_backlog;
	transaction.looked_at += for_own + for_backlog;
}

/* Call this before a schema change takes any lock.  The twin sees nothing of a transaction's changes before the commit, so only the first waits. */
void
tm_pace_schema_change(void)
{
	if (transaction.changing_since != 0)
		return;
	if (!TransactionIdIsValid(GetTopTransactionIdIfAny()))
		schema_credit -= tm_pace_while(tm_twin_is_behind, schema_credit, "the twin's backlog");
	transaction.changing_since = tm_monotonic();
}

/* Takes the place of the function through which PostgreSQL fetches a node's rows, and does what that would. */
static TupleTableSlot *
next_row(PlanState *node)
{
	TupleTableSlot *row;

	tm_pace_row();
	if (node->instrument == NULL)
		return node->ExecProcNodeReal(node);
	InstrStartNode(node->instrument);
	row = node->ExecProcNodeReal(node);
	InstrStopNode(node->instrument, TupIsNull(row) ? 0 : 1);
	return row;
}

/* PostgreSQL has no hook for a row, so this watches the plans from which the rows to be written come. */
void
tm_pace_after_start(QueryDesc *query)
{
	ListCell   *cell;

	if (IsA(query->planstate, ModifyTableState))
		outerPlanState(query->planstate)->ExecProcNode = next_row;
	else if (query->dest->mydest == DestIntoRel)
		query->planstate->ExecProcNode = next_row;
	foreach(cell, query->estate->es_auxmodifytables)
		outerPlanState(lfirst(cell))->ExecProcNode = next_row;
}

void
tm_pace_after_query(void)
{
	end_statement();
}

PG_FUNCTION_INFO_V1(tidemark_pace);
Datum
tidemark_pace(PG_FUNCTION_ARGS)
{
	tm_pace_row();
	PG_RETURN_BOOL(true);
}

/* COPY has no plan, but evaluates its WHERE clause for each row.  The call is looked up with the role's own rights. */
static PlannedStmt *
with_paced_rows(PlannedStmt *plan)
{
	List	   *name = list_make2(makeString("tidemark"), makeString("pace"));
	Node	   *call = (Node *) makeFuncCall(name, NIL, COERCE_EXPLICIT_CALL, -1);
	CopyStmt   *copy;
	Oid			function;

	if (tm_schema_aclcheck(tm_own_schema(), ACL_USAGE) != ACLCHECK_OK ||
		!OidIsValid(function = LookupFuncName(name, 0, NULL, true)) || tm_function_aclcheck(function, GetUserId(), ACL_EXECUTE) != ACLCHECK_OK)
		return plan;
	plan = copyObject(plan);
	copy = (CopyStmt *) plan->utilityStmt;
	copy->whereClause = copy->whereClause == NULL ? call : (Node *) makeBoolExpr(AND_EXPR, list_make2(call, copy->whereClause), -1);
	return plan;
}

static void
on_process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	bool		loads = IsA(plan->utilityStmt, CopyStmt) && ((CopyStmt *) plan->utilityStmt)->is_from && is_paced();

	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(loads ? with_paced_rows(plan) : plan, source, read_only_tree, context, params, environment, dest, completion);
	if (loads)
		end_statement();
}

void
tm_pace_on_transaction(XactEvent event)
{
	if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE)
	{
		transaction.earns = transaction.changing_since != 0 && tm_has_logged_change();
		return;
	}
	if (transaction.earns)
	{
		schema_credit += SLEEP_PER_CHANGE * (tm_monotonic() - transaction.changing_since);
		schema_credit = Min(schema_credit, LONGEST_BACKLOG_US);
	}
	memset(&transaction, 0, sizeof(transaction));
	next_step_at = pgWalUsage.wal_bytes + LARGE_BYTES;
}

void
tm_pace_init(void)
{
	DefineCustomBoolVariable("tidemark.pace", "Makes bulk statements and runs of schema changes wait for the replica and the standby.",
							 "Without it they end sooner, and other commits and sync points wait instead.",
							 &is_on, true, PGC_USERSET, 0, NULL, NULL, NULL);
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
