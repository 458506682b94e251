/*
 * renewal.c
 *		Holds a commit's reply until the lease has been renewed, if the operator asks for that.
 *
 * A lease rests on the server's clocks.  If a hypervisor freezes them all with
 * the machine until after a failover, the server wakes with the rest of its lease.
 * Only etcd can then tell it so.  With tidemark.commit_awaits_renewal, a reply
 * waits for a lease whose token was given out after the commit was durable.  etcd
 * has allowed that lease after the commit, so no failover had begun before it.
 * Tokens are compared by their serial numbers, and no clock takes part.
 *
 * The agent sleeps in await_commit() between its renewals, and starts one as soon
 * as a commit wants it.  One renewal serves all the commits that were waiting when
 * it began.  If none comes, the lease ends, and the clients are cut off.  So the
 * wait lasts at most for a lease.
 *
 * The wait comes after the locks are released.  So a hot row keeps its rate, and a
 * renewal never waits for a lock of a transaction that waits for the renewal.
 * The renewal's own commits need no lease, and do not wait.
 */
#include "postgres.h"

#include "fmgr.h"
#include "miscadmin.h"
#include "utils/guc.h"
#include "utils/resowner.h"
#include "utils/wait_event.h"

#include "commit/commit.h"
#include "node/node.h"

/* Nothing wakes a waiter when the lease runs out, so it looks this often. */
#define LEASE_END_POLL_MS 50

/*
 * On, a primary that was frozen with all its clocks acknowledges no write that it
 * gets after a failover.  It is off by default, because it breaks two promises.
 * When renewals stop, writers are cut off with no cause and an unknown outcome.
 * And the primary cannot carry its load: with a link of 80 ms a commit took 230 ms
 * instead of 2.  Turn it on where a primary's machine may be resumed from a pause
 * or a memory snapshot before its wall clock is set right, if the applications can
 * bear both.  See journal/N58-a-machine-whose-clocks-were-frozen.md.
 */
static bool commit_awaits_renewal = false;

/* The reply that this backend holds. */
static struct
{
	int64		serial;			/* of the first token that will do; 0 if none is held */
	int64		reign;
}			held;

/*
 * Our commit is durable, and passed the fence in "reign".  This comes before its
 * flight ends, so that a drain goes on waiting, and the epoch is not closed to
 * renewals while the reply needs one.
 */
void
tm_renewal_want(int64 reign)
{
	if (likely(!commit_awaits_renewal) || tm_mode() != TM_ARMED)
		return;
	pg_memory_barrier();
	held.serial = tm_get(&tm_shared->last_token) + 1;
	held.reign = reign;
	tm_flights[MyProcNumber].awaits_renewal = true;
	if (tm_get(&tm_shared->wanted_token) < held.serial)
	{
		tm_raise(&tm_shared->wanted_token, held.serial);
		ConditionVariableBroadcast(&tm_shared->renewal_wanted);
	}
}

/* A server that Tidemark was removed from while it held its lease needs no renewal. */
static bool
renewal_comes(void)
{
	for (;;)
	{
		bool		renewed = tm_get(&tm_shared->redeemed_token) >= held.serial || tm_mode() == TM_UNENROLLED;

		pg_read_barrier();
		if (tm_reign_was_lost(held.reign))
			return false;
		if (renewed)
			return true;
		if (ProcDiePending || tm_fence_verdict(TM_NEED_LEASE, 0) != TM_ALLOWED)
			return false;
		ConditionVariableTimedSleep(&tm_shared->renewed, LEASE_END_POLL_MS, PG_WAIT_EXTENSION);
	}
}

/* The wait cannot be cancelled, because an error would tell the client that it has not committed. */
void
tm_renewal_await(void)
{
	if (likely(held.serial == 0))
		return;
	HOLD_INTERRUPTS();
	if (!renewal_comes())
		tm_cut_off_client("No renewal of the lease followed the commit, and tidemark.commit_awaits_renewal is on.");
	ConditionVariableCancelSleep();
	held.serial = 0;
	tm_flights[MyProcNumber].awaits_renewal = false;
	RESUME_INTERRUPTS();
}

static void
on_release(ResourceReleasePhase phase, bool committed, bool top_level, void *arg)
{
	if (phase != RESOURCE_RELEASE_AFTER_LOCKS || !top_level)
		return;
	tm_renewal_await();
	tm_order_await(committed);
}

/* Sleeps until a value reaches "goal", and says whether it did so by the monotonic time "until". */
static bool
reaches(pg_atomic_uint64 *value, int64 goal, ConditionVariable *raised, int64 until)
{
	int64		now;

	while (tm_get(value) < goal && (now = tm_monotonic()) < until)
		ConditionVariableTimedSleep(raised, (until - now + 999) / 1000, PG_WAIT_EXTENSION);
	ConditionVariableCancelSleep();
	return tm_get(value) >= goal;
}

/*
 * await_commit(wait_ms, grace_ms) returns true once a commit has wanted a renewal
 * for grace_ms, in which another renewer may serve it.  It returns false if there
 * is no such commit among those that come within wait_ms.
 */
PG_FUNCTION_INFO_V1(tm_await_commit);
Datum
tm_await_commit(PG_FUNCTION_ARGS)
{
	TmShared   *s = tm_shared;
	int64		until = tm_monotonic() + (int64) PG_GETARG_INT32(0) * 1000;
	int64		grace = (int64) PG_GETARG_INT32(1) * 1000;

	while (reaches(&s->wanted_token, tm_get(&s->redeemed_token) + 1, &s->renewal_wanted, until))
	{
		if (!reaches(&s->redeemed_token, tm_get(&s->wanted_token), &s->renewed, tm_monotonic() + grace))
			PG_RETURN_BOOL(true);
		if (tm_monotonic() >= until)
			break;
	}
	PG_RETURN_BOOL(false);
}

void
tm_renewal_init(void)
{
	DefineCustomBoolVariable("tidemark.commit_awaits_renewal",
							 "Holds a commit's reply until etcd has allowed a lease that was asked for after the commit.",
							 "The fence then holds even if all the machine's clocks were frozen with it.",
							 &commit_awaits_renewal, false,
							 PGC_SIGHUP, 0, NULL, NULL, NULL);
	RegisterResourceReleaseCallback(on_release, NULL);
}
