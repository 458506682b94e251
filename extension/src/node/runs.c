/*
 * runs.c
 *		Joins the exchanges with one timekeeper into runs of sound lines.
 *
 * A line is sound if, all the time around it, the timekeeper's clock lay between our two
 * offsets (timekeepers.c).  An exchange bounds that clock from above by its question's
 * trip, and from below by its answer's.  These are two claims, and each has its own chain
 * of exchanges.  So a slow question does not spoil the quick answer that follows it.
 *
 * If two exchanges both lie within every offset that was in use from the first to the
 * second, so did all the time between them.  Those in between may have been slow.
 *
 * A sync point needs every node's verdict.  If many nodes are late with theirs, it is only
 * as late as the last of them.  If each gave up some lines instead, hardly any line would
 * be left.  So a chain waits long for a quick exchange.  But the network may have become
 * slower for good, and the offsets wider.  So a second chain goes on meanwhile, and is
 * dropped again if the first catches up.
 *
 * Nothing here reads a clock.  Times are in microseconds, on the raw clock.  The order of
 * commits rests on this file, and model/timekeeper.pml checks its rules.
 */
#include "postgres.h"

#include "node/runs.h"

/* A chain that has lasted for so long is believed when it shows a fault. */
#define STEADY_AFTER	1000000
/* An offset lasts for so long after it is set, beyond the usual gap, before it no longer covers a chain's last exchange. */
#define LONGEST_STALL	400000

#define each_side(side) for (int side = 0; side < TM_SIDES; side++)
#define each_chain(chain, runs, side) \
	for (TmChain *chain = (runs)->chains[side]; chain < (runs)->chains[side] + (runs)->count[side]; chain++)

/* The lower side is mirrored, so that on both an exchange fits if it is below the offset. */
static int64
edge(TmBounds bounds, int side)
{
	return side == TM_ABOVE ? bounds.most : -bounds.least;
}

static int64
drift_since(const TmChain *chain, int64 now)
{
	return TM_DRIFT(Max(now - chain->left_at, 0));
}

/* Drops the chains whose last exchange no longer shows that the clock is within the offsets. */
static void
expire(TmRuns *runs, TmBounds offsets, int64 now)
{
	each_side(side)
	{
		int			kept = 0;

		each_chain(chain, runs, side)
			if (chain->last + drift_since(chain, now) < edge(offsets, side) && now - chain->left_at <= TM_LONGEST_GAP)
				runs->chains[side][kept++] = *chain;
		runs->count[side] = kept;
	}
}

/* Before the offsets change from "former" to "next". */
void
tm_runs_note_offsets(TmRuns *runs, TmBounds former, TmBounds next, int64 now)
{
	expire(runs, former, now);
	expire(runs, next, now);
	each_side(side)
		each_chain(chain, runs, side)
			chain->narrowest = Min(chain->narrowest, edge(next, side));
}

/* Widens the next offsets until they keep all chains alive.  "gap" is the usual time between two exchanges. */
void
tm_runs_widen(TmRuns *runs, TmBounds *next, int64 gap, int64 now)
{
	each_chain(chain, runs, TM_ABOVE)
		next->most = Max(next->most, chain->last + drift_since(chain, now + gap + LONGEST_STALL));
	each_chain(chain, runs, TM_BELOW)
		next->least = Min(next->least, -chain->last - drift_since(chain, now + gap + LONGEST_STALL));
}

/* Does an exchange show that one of the two clocks has stood still or jumped? */
TmFault
tm_runs_find_fault(TmRuns *runs, TmBounds exchange, int64 now)
{
	TmFault		fault = TM_NO_FAULT;

	each_side(side)
		each_chain(chain, runs, side)
			if (-edge(exchange, TM_SIDES - 1 - side) - drift_since(chain, now) >= chain->narrowest)
				fault = Max(fault, chain->through - chain->from >= STEADY_AFTER ? TM_SUDDEN_FAULT : TM_FAULT);
	return fault;
}

void
tm_runs_end(TmRuns *runs)
{
	memset(runs->count, 0, sizeof(runs->count));
}

/* On each side on which it fits, an exchange extends the oldest chain that it can, or else begins one. */
void
tm_runs_judge(TmRuns *runs, const TmExchange *exchange, TmBounds offsets, int64 now)
{
	expire(runs, offsets, now);
	each_side(side)
	{
		TmChain		next = {exchange->from, exchange->through, exchange->left_at, edge(exchange->bounds, side), edge(exchange->narrowest, side)};
		int			place = Min(runs->count[side], TM_CHAINS - 1);

		if (next.last + drift_since(&next, now) >= next.narrowest)
			continue;
		each_chain(chain, runs, side)
		{
			if (next.last + drift_since(chain, now) >= chain->narrowest)
				continue;
			next.from = chain->from;
			place = chain - runs->chains[side];
			break;
		}
		runs->chains[side][place] = next;
		runs->count[side] = place + 1;
	}
}

/* Gives the newest run, if there is one: the lines above "from", up to "through". */
bool
tm_runs_newest(const TmRuns *runs, int64 *from, int64 *through)
{
	*from = 0;
	*through = PG_INT64_MAX;
	each_side(side)
	{
		if (runs->count[side] == 0)
			return false;
		*from = Max(*from, runs->chains[side][runs->count[side] - 1].from);
		*through = Min(*through, runs->chains[side][runs->count[side] - 1].through);
	}
	return true;
}
