/*
 * keeper.c
 *		The worker that loads the node and keeps the clock's ceiling ahead.
 *
 * It is not the marker's job, because these writes wait for the replica.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "executor/spi.h"
#include "miscadmin.h"
#include "pgstat.h"
#include "postmaster/interrupt.h"
#include "storage/ipc.h"
#include "storage/standby.h"
#include "utils/guc.h"
#include "utils/snapmgr.h"

#include "commit/commit.h"
#include "node/node.h"
#include "workers/workers.h"

#define ROUND_MS			250
/* Renewed each round, so commits stall only if one renewal takes most of the lead. */
#define RENEW_BELOW_US		(TM_CEILING_LEAD_US * 9 / 10)
#define RUNNING_XACTS_US	900000

/* Says whether the ceiling has risen. */
static bool
renew_ceiling(void)
{
	int64		ceiling = 0;
	bool		isnull;

	SetCurrentStatementStartTimestamp();
	StartTransactionCommand();
	PushActiveSnapshot(GetTransactionSnapshot());
	if (OidIsValid(tm_own_table("clock_ceiling")))
	{
		SPI_connect();
		if (SPI_execute("SELECT tidemark.raise_ceiling()", false, 1) != SPI_OK_SELECT)
			elog(ERROR, "could not raise the clock's ceiling");
		ceiling = DatumGetInt64(SPI_getbinval(SPI_tuptable->vals[0], SPI_tuptable->tupdesc, 1, &isnull));
		SPI_finish();
	}
	else if (tm_is_primary())
		elog(ERROR, "the table tidemark.clock_ceiling is missing");
	PopActiveSnapshot();
	CommitTransactionCommand();
	pgstat_report_stat(false);

	if (!tm_is_durable(XactLastCommitEnd) || ceiling <= tm_get(&tm_shared->ceiling))
		return false;
	tm_raise(&tm_shared->ceiling, ceiling);
	ConditionVariableBroadcast(&tm_shared->progress);
	return true;
}

static void
recall_last_life(void)
{
	tm_prepared_load();
	tm_find_end_of_last_life();
}

static void
resign(int code, Datum arg)
{
	tm_shared->keeper = NULL;
}

void
tm_keeper_main(Datum arg)
{
	int64		running_xacts_at = 0;

	tm_worker_start(TM_KEEPER);
	before_shmem_exit(resign, 0);
	before_shmem_exit(tm_hand_back, 0);
	tm_shared->keeper = MyLatch;
	tm_waiver_share();
	tm_node_forget_replaced();
	if (!tm_node_is_loaded())
		tm_node_load(recall_last_life);

	for (;;)
	{
		ResetLatch(MyLatch);
		CHECK_FOR_INTERRUPTS();
		if (ConfigReloadPending)
		{
			ConfigReloadPending = false;
			ProcessConfigFile(PGC_SIGHUP);
			tm_waiver_share();
		}

		tm_clock_keep_pace();

		if (!tm_is_primary() || tm_get(&tm_shared->ceiling) - tm_clock_peek() >= RENEW_BELOW_US || renew_ceiling())
			tm_worker_succeeded();

		/*
		 * A slot's restart_lsn can only move to a record of running
		 * transactions, and PostgreSQL logs one only every 15 seconds.  Every
		 * new stream would decode all of that again.
		 */
		if (tm_mode() != TM_UNENROLLED && XLogStandbyInfoActive() &&
			tm_monotonic() - running_xacts_at >= RUNNING_XACTS_US)
		{
			LogStandbySnapshot();
			running_xacts_at = tm_monotonic();
		}

		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, ROUND_MS, PG_WAIT_EXTENSION);
	}
}
