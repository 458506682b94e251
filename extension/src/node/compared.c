/*
 * compared.c
 *		Is this node's clock known to be level with the other nodes'?
 *
 * It is once the gossip has compared them (internal/primary/gossip).  Until then
 * commits allow for the worst difference (commit/order.c).
 *
 * A machine that is paused with its clocks wakes behind the others, and cannot tell
 * by itself.  But whoever hears of its commits answers with a reading of its own
 * clock, which was made between our question and that answer.  So each exchange
 * bounds that clock's lead over ours from both sides.  If the lead is now surely
 * greater than it could be before, we have lost time, and need a new comparison.
 */
#include "postgres.h"

#include "fmgr.h"

#include "node/node.h"

/* A loss of less is within what every reply allows for. */
#define LEAST_LOSS_US	500

/* Commits wait out a loss, unless the comparison ends first.  But it may be only a step of the other clock. */
#define GREATEST_LOSS_US 5000000

/* "comparison" counts the doubts, above this bit. */
#define IS_COMPARED		1

bool
tm_clock_is_compared(void)
{
	return pg_atomic_read_u32(&tm_shared->comparison) & IS_COMPARED;
}

void
tm_clock_doubt(void)
{
	uint32		seen = pg_atomic_read_u32(&tm_shared->comparison);

	while (!pg_atomic_compare_exchange_u32(&tm_shared->comparison, &seen, (seen | IS_COMPARED) + 1))
		;
}

/*
 * Takes a reading of the clock that "source" stands for, made since "asked_at" on
 * our raw clock.  In the ordinary way it gains at most one part in "gain" on ours.
 */
void
tm_clock_hear(TmOtherClock *other, int64 source, int gain, int64 reading, int64 asked_at)
{
	int64		now = tm_raw_clock();
	int64		least_lead = reading - now - now / gain;
	int64		greatest_lead = reading - asked_at - asked_at / gain;
	bool		lost_time;

	/* A cluster's only node has no other clock to be behind. */
	if (pg_atomic_read_u32(&tm_shared->unseen_lag) == 0)
		return;
	SpinLockAcquire(&other->mutex);
	lost_time = source == other->source && least_lead - LEAST_LOSS_US > other->greatest_lead;
	if (lost_time)
	{
		/* This comes before another backend can find the new bound, and reply. */
		tm_clock_doubt();
		tm_raise(&tm_shared->time_lost, Min(tm_get(&tm_shared->time_lost) + least_lead - other->greatest_lead, GREATEST_LOSS_US));
	}
	if (lost_time || source != other->source || greatest_lead < other->greatest_lead)
		other->greatest_lead = greatest_lead;
	other->source = source;
	SpinLockRelease(&other->mutex);
	if (lost_time)
		ereport(LOG,
				(errmsg("the clock of this server's partner or replica has leapt ahead of its own"),
				 errdetail("This machine may have been paused. Commits wait until its clock has been compared with the other nodes'.")));
}

/*
 * Whoever compares the clocks may have been paused with us.  So after a doubt, a
 * session's word counts only once it has been told of that doubt.
 */
PG_FUNCTION_INFO_V1(tm_clock_compared);
Datum
tm_clock_compared(PG_FUNCTION_ARGS)
{
	static uint32 told;
	uint64		made_up = pg_atomic_read_u64(&tm_shared->time_lost);

	if (PG_GETARG_BOOL(0) && pg_atomic_compare_exchange_u32(&tm_shared->comparison, &told, told | IS_COMPARED))
		pg_atomic_compare_exchange_u64(&tm_shared->time_lost, &made_up, 0);
	told = pg_atomic_read_u32(&tm_shared->comparison);
	PG_RETURN_BOOL(told & IS_COMPARED);
}

PG_FUNCTION_INFO_V1(tm_doubt_unleased_clock);
Datum
tm_doubt_unleased_clock(PG_FUNCTION_ARGS)
{
	bool		unleased = tm_mode() == TM_ARMED && tm_lease_left() <= 0;

	if (unleased)
		tm_clock_doubt();
	PG_RETURN_BOOL(unleased);
}
