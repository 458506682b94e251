/*
 * clock.c
 *		The node's hybrid clock, in microseconds since 1970.
 *
 * A reading is the highest of three things: the wall clock, the last reading,
 * and the last value that the clock was raised to, running on at 99% of the
 * monotonic clock.  Without the third, a node that a fast peer had raised
 * would stand still until its own wall clock caught up, and pin the watermark
 * meanwhile.  At 100% a lead would never decay, and nodes that raise each
 * other would drift away from real time together.
 *
 * All such running values have the same slope, so the highest is described by
 * one number, "run_on": its value at monotonic time zero.
 *
 * On a primary no reading leaves the server until a durable, replicated
 * ceiling is at or above it.  The next incarnation starts from that ceiling.
 */
#include "postgres.h"

#include <time.h>

#include "fmgr.h"
#include "miscadmin.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

#include "commit/commit.h"

/* How long a client may wait for the clock to reach a timestamp it may not jump to. */
#define MAX_CATCH_UP_US	2000000

/* The year 9999.  Sums of timestamps and leads cannot overflow below it. */
#define MAX_TIMESTAMP	INT64CONST(253402300800000000)

/* Counts time in which the machine was suspended too, where the system can. */
int64
tm_monotonic(void)
{
	struct timespec now;

#ifdef CLOCK_BOOTTIME
	clock_gettime(CLOCK_BOOTTIME, &now);
#else
	clock_gettime(CLOCK_MONOTONIC, &now);
#endif
	return (int64) now.tv_sec * USECS_PER_SEC + now.tv_nsec / 1000;
}

static int64
wall_clock(void)
{
	return GetCurrentTimestamp() + TM_EPOCH_OFFSET;
}

static int64
slow_monotonic(void)
{
	int64		now = tm_monotonic();

	return now - now / 100;
}

/* What the clock shows.  It promises nothing about later readings. */
int64
tm_clock_peek(void)
{
	int64		wall = wall_clock();
	int64		running = tm_get(&tm_shared->run_on) + slow_monotonic();
	int64		last = tm_get(&tm_shared->last);

	return Max(Max(wall, running), last);
}

/* A reading above every earlier one, and a full barrier.  It may be above the ceiling. */
int64
tm_clock_next(void)
{
	int64		now = tm_clock_peek();
	uint64		last = pg_atomic_read_u64(&tm_shared->last);
	int64		next;

	do
		next = Max(now, (int64) last + 1);
	while (!pg_atomic_compare_exchange_u64(&tm_shared->last, &last, next));
	return next;
}

void
tm_clock_raise(int64 ts)
{
	tm_raise(&tm_shared->last, ts);
	tm_raise(&tm_shared->run_on, ts - slow_monotonic());
}

static bool
is_covered(int64 ts)
{
	return ts <= tm_get(&tm_shared->ceiling) || !tm_mode_is_primary(tm_mode());
}

/*
 * Waits until a reading may leave the server, and says whether it had to wait.
 * With a negative timeout, it fails once the keeper has stalled.
 */
bool
tm_await_ceiling(int64 ts, int timeout_ms)
{
	int64		deadline;

	if (is_covered(ts))
		return false;
	deadline = tm_monotonic() + (int64) timeout_ms * 1000;
	while (!is_covered(ts) && (timeout_ms < 0 || tm_monotonic() < deadline))
	{
		tm_stall_watch();
		if (tm_is_stalled())
		{
			if (timeout_ms < 0)
				tm_stall_refuse();
			break;
		}
		tm_wake(tm_shared->keeper);
		ConditionVariableTimedSleep(&tm_shared->progress, 100, PG_WAIT_EXTENSION);
	}
	ConditionVariableCancelSleep();
	return true;
}

/*
 * A reading that needs no wait.  Commits are below the ceiling too, so it is at
 * or above all of them, once the ceiling has passed "unbounded_until".
 */
int64
tm_clock_shown(void)
{
	int64		now = tm_clock_next();

	return is_covered(now) ? now : Min(now, tm_get(&tm_shared->ceiling));
}

/* A reading at or above every commit that is visible. */
int64
tm_clock_visible(void)
{
	tm_await_ceiling(tm_get(&tm_shared->unbounded_until), -1);
	return tm_clock_shown();
}

int64
tm_clock_tick(void)
{
	int64		now;

	tm_node_require();
	now = tm_clock_next();
	tm_await_ceiling(now, -1);
	return now;
}

static void
refuse_timestamp(int64 ts)
{
	ereport(ERROR,
			(errcode(ERRCODE_DATETIME_VALUE_OUT_OF_RANGE),
			 errmsg("timestamp " INT64_FORMAT " is too far ahead of this node's clock", ts),
			 errdetail("The clock shows " INT64_FORMAT ".", tm_clock_peek()),
			 errhint("Pass only timestamps that a node gave you. If this is one, check the nodes' wall clocks, or raise tidemark.max_clock_skew.")));
}

/*
 * Raises the clock to a timestamp from a client.  The bound is on the wall
 * clock, not on ours, so that many small jumps cannot add up to a large one.
 */
void
tm_clock_observe(int64 ts)
{
	while (ts > tm_clock_peek())
	{
		int64		allowed = wall_clock() + (int64) tm_max_clock_skew_ms * 1000;
		int64		now = tm_clock_peek();
		int64		excess = ts - Max(allowed, now);

		if (ts > MAX_TIMESTAMP || (excess > MAX_CATCH_UP_US && !tm_internal))
			refuse_timestamp(ts);
		if (excess <= 0 || tm_internal)
		{
			tm_clock_raise(ts);
			break;
		}
		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH,
						 Min(excess / 1000 + 1, 10), PG_WAIT_EXTENSION);
		ResetLatch(MyLatch);
		CHECK_FOR_INTERRUPTS();
	}
	tm_raise(&tm_shared->last, ts);
	tm_await_ceiling(ts, -1);
}

PG_FUNCTION_INFO_V1(tm_clock);
Datum
tm_clock(PG_FUNCTION_ARGS)
{
	tm_node_require();
	PG_RETURN_INT64(tm_clock_visible());
}

PG_FUNCTION_INFO_V1(tm_observe);
Datum
tm_observe(PG_FUNCTION_ARGS)
{
	tm_node_require();
	tm_clock_observe(PG_GETARG_INT64(0));
	PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(tm_advance_clock);
Datum
tm_advance_clock(PG_FUNCTION_ARGS)
{
	int64		ts = PG_GETARG_INT64(0);

	tm_node_require();
	if (ts > MAX_TIMESTAMP)
		refuse_timestamp(ts);
	tm_clock_raise(Max(ts, 0));
	PG_RETURN_INT64(tm_clock_tick());
}

PG_FUNCTION_INFO_V1(tm_next_ceiling);
Datum
tm_next_ceiling(PG_FUNCTION_ARGS)
{
	tm_node_require();
	PG_RETURN_INT64(tm_clock_peek() + TM_CEILING_LEAD_US);
}
