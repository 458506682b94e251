/*
 * order.c
 *		Orders commits on different nodes for clients that carry no timestamps.
 *
 * A client commits on one node, hears the reply, and commits on another.  The
 * second timestamp is the higher only if that node's clock has passed the first
 * by then.  tidemark.order_delay holds the first reply until it must have, as
 * Spanner's commit wait does.  The time runs from the moment of the timestamp,
 * so the flush and the replica's answer count towards it.  The wait comes after
 * the locks are released, so a hot row keeps its rate.
 *
 * By default a reply is held only while the agents see that some node's clock
 * lags, and for as long as they say (internal/primary/gossip).  If our own agent falls
 * silent while wall clocks differ, the others no longer hear of our clock, and
 * fall back from it by 1% of the time that passes, until they have reached their
 * own wall clocks.  So the delay grows by as much.
 */
#include "postgres.h"

#include "fmgr.h"
#include "utils/guc.h"
#include "utils/resowner.h"
#include "utils/wait_event.h"

#include "commit/commit.h"
#include "node/node.h"

/* The wait cannot be cancelled, because the transaction has committed. */
#define MAX_DELAY_MS 1000

#define AS_THE_AGENTS_SAY (-1)

static int	order_delay_ms = AS_THE_AGENTS_SAY;
static int64 reply_at;			/* on the monotonic clock; 0 if no reply is held */

/* In microseconds. */
static int64
delay_by_the_agents(int64 ts)
{
	int64		delay = (int64) pg_atomic_read_u32(&tm_shared->uneven_delay_ms) * 1000;
	int64		spread = tm_get(&tm_shared->wall_spread);
	int64		drift;

	/* After Tidemark has been removed, no agent comes back to end the delay. */
	if (spread == 0 || tm_mode() != TM_ARMED)
		return ts < tm_get(&tm_shared->uneven_until) ? delay : 0;
	drift = (tm_monotonic() - tm_get(&tm_shared->steered_at)) / 100;
	return Min(delay + Min(drift, spread), MAX_DELAY_MS * 1000);
}

/* An application's commit has just taken its timestamp. */
void
tm_order_begin(int64 ts)
{
	int64		delay = order_delay_ms == AS_THE_AGENTS_SAY ? delay_by_the_agents(ts) : (int64) order_delay_ms * 1000;

	reply_at = delay > 0 ? tm_monotonic() + delay : 0;
}

PG_FUNCTION_INFO_V1(tm_hold_replies);
Datum
tm_hold_replies(PG_FUNCTION_ARGS)
{
	pg_atomic_write_u32(&tm_shared->uneven_delay_ms, Min(Max(PG_GETARG_INT32(1), 0), MAX_DELAY_MS));
	tm_raise(&tm_shared->uneven_until, PG_GETARG_INT64(0));
	pg_atomic_write_u64(&tm_shared->steered_at, tm_monotonic());
	pg_atomic_write_u64(&tm_shared->wall_spread, Max(PG_GETARG_INT64(2), 0));
	PG_RETURN_VOID();
}

static void
on_release(ResourceReleasePhase phase, bool committed, bool top_level, void *arg)
{
	if (reply_at == 0 || phase != RESOURCE_RELEASE_AFTER_LOCKS || !top_level)
		return;
	pgstat_report_wait_start(PG_WAIT_EXTENSION);
	for (int64 now = tm_monotonic(); committed && now < reply_at; now = tm_monotonic())
		pg_usleep(reply_at - now);
	pgstat_report_wait_end();
	reply_at = 0;
}

void
tm_order_init(void)
{
	/*
	 * A fixed delay also covers a difference between clocks that no agent has seen. With one clock 200 ms ahead, 343
	 * of 678 pairs of commits were out of order with no delay, and none of 186 with 5 ms. It is off because every
	 * commit would wait. Set it for clients that need the order and pass no timestamps. See
	 * journal/what-a-reply-promises.md and journal/C10c-a-difference-that-nobody-has-seen.md.
	 */
	DefineCustomIntVariable("tidemark.order_delay",
							"Holds a commit's reply until this long after its timestamp was taken.",
							"Later commits on nodes whose clocks are behind by less than this are then ordered after it. "
							"-1 holds replies while the nodes' clocks are seen to differ.",
							&order_delay_ms, AS_THE_AGENTS_SAY, AS_THE_AGENTS_SAY, MAX_DELAY_MS,
							PGC_USERSET, GUC_UNIT_MS, NULL, NULL, NULL);
	RegisterResourceReleaseCallback(on_release, NULL);
}
