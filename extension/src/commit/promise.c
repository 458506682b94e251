/*
 * promise.c
 *		Keeps a slow client from holding the marks back.
 *
 * No mark may pass a prepared part's floor, and its client may pause anywhere
 * between PREPARE and COMMIT PREPARED.  So once a part has waited for as long as
 * lies between two marks, its agent asks the home, and again after each such time.
 *
 * A home that has not decided promises a timestamp that any decision will be
 * above, and the agent raises the floor to that.  Neither stores anything.  The
 * home's next incarnation starts above its ceiling, and the part's falls back to
 * the first floor and asks again.
 *
 * If the home has decided, the agent commits the part.  It first notes that in
 * tidemark.taken_over, so that the client's own COMMIT PREPARED can succeed.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_type.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/backend_status.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"

#include "commit/commit.h"
#include "node/node.h"

/* The columns of tidemark.taken_over, from 0. */
enum
{
	TAKEN_TS, TAKEN_GID, TAKEN_XID, TAKEN_REIGN, TAKEN_NATTS
};

/* Gives the gids of the parts to ask about, as soon as there are any, or none after wait_ms. */
PG_FUNCTION_INFO_V1(tm_await_slow_parts);
Datum
tm_await_slow_parts(PG_FUNCTION_ARGS)
{
	int64		wait = (int64) PG_GETARG_INT32(0) * 1000;
	int64		until = tm_monotonic() + wait;
	ArrayBuildState *gids = initArrayResult(TEXTOID, CurrentMemoryContext, false);

	pgstat_report_activity(STATE_IDLE, NULL);	/* as in peer_hear() */
	for (;;)
	{
		int64		due = tm_prepared_report_slow(tm_mark_spacing(), gids);
		int64		now = tm_monotonic();

		if (gids->nelems > 0 || now >= until || until - now > wait)
			PG_RETURN_DATUM(makeArrayResult(gids, CurrentMemoryContext));
		(void) WaitLatch(NULL, WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, Max(Min(due, until) - now, 0) / 1000 + 1, PG_WAIT_EXTENSION);
		CHECK_FOR_INTERRUPTS();
	}
}

/*
 * A timestamp such that a snapshot taken from now on sees every decision that this
 * node will ever make at or below it.  A mark will not do: it passes a commit that
 * is logged, and stays invisible while it waits for the replica.
 */
PG_FUNCTION_INFO_V1(tm_promise);
Datum
tm_promise(PG_FUNCTION_ARGS)
{
	int64		promised;

	tm_node_require();
	if (IsolationUsesXactSnapshot() || !tm_is_primary())
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot promise a timestamp here"),
				 errhint("Ask the leader of a primary's node, at the isolation level READ COMMITTED.")));
	promised = tm_clock_shown();
	for (int i = 0; i < MaxBackends; i++)
	{
		int64		floor = tm_get(&tm_flights[i].floor);

		pg_read_barrier();
		if (floor != 0 && !tm_flights[i].is_part)
			promised = Min(promised, floor);
	}
	pg_memory_barrier();
	tm_fence_check(TM_NEED_LEASE);
	/* A promoted replica does not wait for the end of our lease, and may have decided already. */
	if ((tm_has_replica() || tm_require_replica) && tm_mode() == TM_ARMED && tm_hearing_is_required() &&
		!tm_reply_is_heard_anew(InvalidXLogRecPtr))
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot promise a timestamp: no other machine has confirmed that this server still leads its node"),
				 errhint("Ask the node's present leader.")));
	PG_RETURN_INT64(promised);
}

/* A floor above our own clock would gain nothing, and a home could use it to make a part uncommittable. */
PG_FUNCTION_INFO_V1(tm_raise_floor);
Datum
tm_raise_floor(PG_FUNCTION_ARGS)
{
	int64		now = tm_clock_peek();

	tm_prepared_raise_floor(text_to_cstring(PG_GETARG_TEXT_PP(0)), Min(PG_GETARG_INT64(1), now));
	PG_RETURN_VOID();
}

/* Has an agent committed this part at this timestamp?  What was committed in an earlier reign may have been undone since. */
bool
tm_agent_has_committed(const char *gid, int64 ts)
{
	Oid			relid = tm_own_table("taken_over");
	Relation	table;
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;
	bool		committed = false;

	if (!OidIsValid(relid))
		return false;
	tm_lock_own_relation(relid, AccessShareLock);
	table = table_open(relid, NoLock);
	ScanKeyInit(&key, TAKEN_TS + 1, BTEqualStrategyNumber, F_INT8EQ, Int64GetDatum(ts));
	scan = systable_beginscan(table, tm_own_table("taken_over_pkey"), true, SnapshotSelf, 1, &key);
	while (!committed && HeapTupleIsValid(row = systable_getnext(scan)))
	{
		Datum		values[TAKEN_NATTS];
		bool		nulls[TAKEN_NATTS];

		heap_deform_tuple(row, RelationGetDescr(table), values, nulls);
		committed = strcmp(TextDatumGetCString(values[TAKEN_GID]), gid) == 0 &&
			DatumGetInt64(values[TAKEN_REIGN]) == tm_get(&tm_shared->reign) &&
			TransactionIdDidCommit(DatumGetTransactionId(values[TAKEN_XID]));
	}
	systable_endscan(scan);
	table_close(table, NoLock);
	return committed;
}
