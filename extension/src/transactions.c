/*
 * transactions.c
 *		Our one callback for the end of a transaction.  It names the parts that see that, in their order.
 *
 * commit/phases.c has the commit itself.  No mark can pass a commit that has its timestamp,
 * so whatever may wait, run a query or write comes before that if it can.
 */
#include "postgres.h"

#include "miscadmin.h"
#include "utils/resowner.h"

#include "admit/admit.h"
#include "capture/capture.h"
#include "commit/commit.h"
#include "decode/decode.h"
#include "gate/gate.h"
#include "hooks.h"
#include "node/node.h"
#include "past/past.h"
#include "tables/tables.h"
#include "workers/workers.h"

/* Before COMMIT or PREPARE.  Any of these may refuse. */
static void
before_end(XactEvent event)
{
	bool		logs_in = IsInitProcessingMode();
	bool		is_worker = MyBackendType != B_BACKEND;

	tm_gate_on_transaction(event);
	tm_departed_on_transaction(event);	/* it runs a query */
	if (is_worker)
		tm_worker_rows_on_transaction(event);	/* it reads the WAL, which it may not do with a timestamp */
	tm_former_positions_on_transaction(event);	/* it writes */
	tm_setval_on_transaction(event);	/* likewise */
	tm_overtaken_on_transaction(event); /* its invalidation must be the last */
	tm_builds_on_transaction(event);	/* it may wait for a commit, and ours must then get a later timestamp */
	tm_elsewhere_on_transaction(event);
	tm_dblink_on_transaction(event);
	if (logs_in)
		tm_skip_login_triggers(event);

	tm_commit_advance(event);

	if (logs_in)
	{
		tm_absent_check_database(event);
		tm_report_at_login(event);
		tm_unknown_at_login();
	}
	tm_holders_on_transaction(event);
	if (is_worker)
		tm_truncations_on_transaction(event);
	tm_strays_on_transaction(event);
	tm_capture_on_transaction(event);
	tm_pace_on_transaction(event);
	tm_lookups_on_transaction(event);
	if (is_worker)
		tm_subscribed_on_transaction(event);
	tm_unloaded_on_transaction(event);
	tm_touched_on_transaction(event);
}

/* After COMMIT, PREPARE or an abort, and at every event of a parallel worker.  The locks are still held. */
static void
after_end(XactEvent event)
{
	tm_gate_on_transaction(event);
	tm_departed_on_transaction(event);
	tm_former_positions_on_transaction(event);
	tm_setval_on_transaction(event);
	tm_builds_on_transaction(event);
	tm_lock_waits_on_transaction(event);

	tm_commit_advance(event);

	tm_announce_on_transaction(event);
	tm_dblink_on_transaction(event);
	tm_overtaken_on_transaction(event);
	tm_strays_on_transaction(event);
	tm_recoded_on_transaction(event);
	if (event == XACT_EVENT_ABORT)
		tm_capture_forget_at_exit(event);
	tm_validations_on_transaction(event);
	tm_pace_on_transaction(event);
	if (MyBackendType != B_BACKEND)
		tm_subscribed_on_transaction(event);
	tm_touched_on_transaction(event);
}

static void
on_event(XactEvent event, void *arg)
{
	if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE)
		before_end(event);
	else
		after_end(event);
}

static void
on_release(ResourceReleasePhase phase, bool committed, bool top_level, void *arg)
{
	if (phase == RESOURCE_RELEASE_AFTER_LOCKS)
		tm_commit_after_locks(committed, top_level);
}

void
tm_transactions_init(void)
{
	RegisterXactCallback(on_event, NULL);
	RegisterResourceReleaseCallback(on_release, NULL);
}
