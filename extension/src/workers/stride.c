/*
 * stride.c
 *		How many lines of the grid go into one mark.
 *
 * A mark, and the sync point that follows it, cost the same whether they carry
 * one commit or a thousand.  On a machine that is short of CPU, that cost delays
 * the commits themselves.  So a node that has few commits, and whose marker keeps
 * waking late, marks only every second, fourth or eighth line.
 *
 * The nodes need not agree.  A mark resolves every line below it, and a sync point
 * lies on the newest line that all nodes have marked.  Strides are powers of two, so
 * the lines of a longer one are among those of each shorter one.
 *
 * Only the marker runs this file.  Times are in microseconds.
 */
#include "postgres.h"

#include "access/transam.h"

#include "node/node.h"
#include "workers/workers.h"

/* Marks lie up to this many times as far apart as the marker wakes late.  A machine with room wakes it within 0.3 ms. */
#define SPACING_PER_DELAY	48
#define WIDEST_SPACING		160000
/* The delay is a mean over about this many wake-ups, and none counts for more than LONGEST_DELAY.  So one pause changes nothing. */
#define WAKE_UPS			32
#define LONGEST_DELAY		10000
/* With more transactions in a mark, its fixed cost is too small a share to be worth any age. */
#define MOST_TRANSACTIONS	40

static int64 usual_delay;

void
tm_stride_note_delay(int64 delay)
{
	usual_delay += (Min(Max(delay, 0), LONGEST_DELAY) - usual_delay) / WAKE_UPS;
}

/* Chooses the stride to the next mark.  "span" is the time since the one before. */
void
tm_stride_choose(int64 grid, int64 span)
{
	static uint64 last_xid;
	uint64		xid = U64FromFullTransactionId(ReadNextFullTransactionId());
	int64		widest = Min(usual_delay * SPACING_PER_DELAY, WIDEST_SPACING);
	int			stride = 1;

	widest = Min(widest, Min(span, WIDEST_SPACING) * MOST_TRANSACTIONS / (int64) Max(xid - last_xid, 1));
	last_xid = xid;
	while (2 * stride * grid <= widest)
		stride *= 2;
	tm_shared->skipped_lines = stride - 1;
}
