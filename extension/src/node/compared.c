/*
 * compared.c
 *		Is this node's clock known to be level with the other nodes'?
 *
 * This matters only during the upgrade to format 4, which brings timekeepers.c.
 *
 * It is once the gossip has compared them.  Until then
 * commits allow for the worst difference (commit/order.c).
 *
 * A machine that is paused with its clocks wakes behind the others, and cannot tell
 * by itself.  But its partner answers with a reading of its own
 * clock, which was made between our question and that answer.  So each exchange
 * bounds that clock's lead over ours from both sides.  If the lead is now surely
 * greater than it could be before, we have lost time, and need a new comparison.
 */
#include "postgres.h"

#include "fmgr.h"

#include "node/node.h"

/* The partner's clock is a raw one too, and no quartz gains one part in so many. */
#define RAW_CLOCK_GAIN	1000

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

/* By how much a reading of the partner's clock leads one of ours, less all that it may have gained in the ordinary way. */
static int64
lead(int64 reading, int64 ours)
{
	return reading - ours - ours / RAW_CLOCK_GAIN;
}

/* A cluster's only node has no other clock to be behind. */
static bool
is_only_node(void)
{
	return pg_atomic_read_u32(&tm_shared->unseen_lag) == 0;
}

/*
 * A lease brings another partner, or the same one on a new connection, or none.
 * Its clock cannot be compared with the last one's, and a long pause of this machine
 * is just what ends a partner's connection.  So we may have lost time meanwhile.
 */
void
tm_clock_change_partner(const TmListeners *next, bool had_lease)
{
	TmOtherClock *other = &tm_shared->hearing.partner_clock;

	if (had_lease && !is_only_node())
		tm_clock_doubt();
	SpinLockAcquire(&other->mutex);
	other->source = next->partner_secret;
	other->greatest_lead = lead(next->partner_clock, next->partner_asked_at);
	SpinLockRelease(&other->mutex);
}

/* Takes a reading of a partner's clock, made since "asked_at" on our raw clock. */
void
tm_hear_partners_clock(int64 secret, int64 reading, int64 asked_at)
{
	TmOtherClock *other = &tm_shared->hearing.partner_clock;
	int64		least_lead = lead(reading, tm_raw_clock());
	int64		greatest_lead = lead(reading, asked_at);
	bool		lost_time;

	if (is_only_node() || tm_shared->time.named)
		return;
	SpinLockAcquire(&other->mutex);
	lost_time = secret == other->source && least_lead - LEAST_LOSS_US > other->greatest_lead;
	if (lost_time)
	{
		/* This comes before another backend can find the new bound, and reply. */
		tm_clock_doubt();
		tm_raise(&tm_shared->time_lost, Min(tm_get(&tm_shared->time_lost) + least_lead - other->greatest_lead, GREATEST_LOSS_US));
	}
	if (lost_time || (secret == other->source && greatest_lead < other->greatest_lead))
		other->greatest_lead = greatest_lead;
	SpinLockRelease(&other->mutex);
	if (lost_time)
		ereport(LOG,
				(errmsg("the clock of this server's partner has leapt ahead of its own"),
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
