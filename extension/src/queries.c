/*
 * queries.c
 *		Our one hook at each step of the executor.  It names the parts that see a query, in their order.
 *
 * Half of them watch only what runs inside the gate, for a schema change, in a worker or on
 * a replica.  An application's plain query passes those by after one test.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "executor/executor.h"
#include "miscadmin.h"

#include "admit/admit.h"
#include "capture/capture.h"
#include "commit/commit.h"
#include "gate/gate.h"
#include "hooks.h"
#include "image/image.h"
#include "past/past.h"
#include "replay/replay.h"
#include "workers/workers.h"

/* What other libraries had installed before us, or PostgreSQL's own. */
static ExecutorStart_hook_type their_start;
static ExecutorRun_hook_type their_run;
static ExecutorFinish_hook_type their_finish;

static bool
is_plain(void)
{
	return MyBackendType == B_BACKEND && tm_statement == NULL && tm_gate_is_idle() && !RecoveryInProgress();
}

static void
start_with_sequences(QueryDesc *query, int flags)
{
	their_start(query, flags);
	tm_sequences_after_start(query);
}

static void
check_plan(QueryDesc *query, int flags)
{
	bool		plain = is_plain();

	if (!plain)
	{
		tm_gate_before_query(query);
		tm_smart_shutdown_before_query();
	}
	tm_statement_before_query(query, flags);	/* the fence */
	tm_lookups_before_query(query);
	if (!plain)
	{
		tm_circular_before_query(query);
		tm_constants_before_query(query);
		tm_lacking_before_query(query);
	}
}

static void
on_start(QueryDesc *query, int flags)
{
	tm_plain_start_query(check_plan, start_with_sequences, query, flags);
	tm_pace_after_start(query);
	tm_effects_after_start(query);
}

static void
run_any(TM_EXECUTOR_RUN_PARAMETERS)
{
	tm_unlogged_run_query(their_run, TM_EXECUTOR_RUN_ARGUMENTS);
	tm_nextval_check();
}

static void
run_behind_gate(TM_EXECUTOR_RUN_PARAMETERS)
{
	if (tm_query_is_needless(query))
		direction = NoMovementScanDirection;
	tm_worker_rows_run_query(run_any, TM_EXECUTOR_RUN_ARGUMENTS);
}

static void
on_run(TM_EXECUTOR_RUN_PARAMETERS)
{
	if (is_plain())
		run_any(TM_EXECUTOR_RUN_ARGUMENTS);
	else
		tm_gate_run_query(run_behind_gate, TM_EXECUTOR_RUN_ARGUMENTS);
}

static void
finish_any(QueryDesc *query)
{
	tm_unlogged_finish_query(their_finish, query);
	tm_pace_after_query();
	tm_effects_after_query(query);
}

static void
on_finish(QueryDesc *query)
{
	if (is_plain())
		finish_any(query);
	else
		tm_worker_rows_finish_query(finish_any, query);
	tm_departed_after_query(query);
	tm_missing_shard_after_query();
}

void
tm_queries_init(void)
{
	their_start = ExecutorStart_hook ? ExecutorStart_hook : standard_ExecutorStart;
	their_run = ExecutorRun_hook ? ExecutorRun_hook : standard_ExecutorRun;
	their_finish = ExecutorFinish_hook ? ExecutorFinish_hook : standard_ExecutorFinish;
	ExecutorStart_hook = on_start;
	ExecutorRun_hook = on_run;
	ExecutorFinish_hook = on_finish;
}
