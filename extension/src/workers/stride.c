/*
 * stride.c
 *		How many lines of the grid go into one mark.
 *
 * A mark, and the sync point that follows it, cost the same whether they carry
 * one commit or a thousand.  On a machine that is short of CPU, that cost delays
 * the commits themselves.  So a node that writes little, and whose marker keeps
 * waking late, marks only every second, fourth or eighth line.  So does one whose
 * twin says that the whole fleet has little to do.
 *
 * The nodes need not agree.  A mark resolves every line below it, and a sync point
 * lies on the newest line that all nodes have marked.  Strides are powers of two, so
 * the lines of a longer one are among those of each shorter one.
 *
 * Only the marker chooses.  Times are in microseconds.
 */
#include "postgres.h"

#include "access/transam.h"
#include "access/xlog.h"
#include "fmgr.h"

#include "node/node.h"
#include "workers/workers.h"

/*
 * Marks lie up to SPACING_PER_DELAY times as far apart as the marker wakes late, beyond USUAL_DELAY.  Linux favours a process
 * that mostly sleeps: an idle machine wakes it 0.13 ms late, and one without an idle core only 0.7 ms.
 */
#define USUAL_DELAY			250
#define SPACING_PER_DELAY	400
#define WIDEST_SPACING		160000
/* The delay is a mean over about this many wake-ups, and none counts for more than LONGEST_DELAY.  So one pause changes nothing. */
#define WAKE_UPS			32
#define LONGEST_DELAY		10000
/* With more than this in a mark, its fixed cost is too small a share to be worth any age. */
#define MOST_TRANSACTIONS	40
#define MOST_WAL			(1024 * 1024)

static int64 mean_delay;

void
tm_stride_note_delay(int64 delay)
{
	mean_delay += (Min(Max(delay, 0), LONGEST_DELAY) - mean_delay) / WAKE_UPS;
}

/* Says how far apart the marks may be, however promptly the marker wakes. */
PG_FUNCTION_INFO_V1(tm_space_marks);
Datum
tm_space_marks(PG_FUNCTION_ARGS)
{
	int			spacing = Min(Max(PG_GETARG_INT64(0), 0), WIDEST_SPACING);

	tm_node_require();
	if (spacing < tm_shared->fleet_spacing)
		tm_shared->skipped_lines = 0;
	tm_shared->fleet_spacing = spacing;
	PG_RETURN_VOID();
}

/* Chooses the stride to the next mark.  "span" is the time since the one before. */
void
tm_stride_choose(int64 grid, int64 span)
{
	static uint64 last_xid;
	static XLogRecPtr last_end;
	XLogRecPtr	end = GetXLogInsertRecPtr();
	uint64		xid = U64FromFullTransactionId(ReadNextFullTransactionId());
	int64		widest = Min((mean_delay - USUAL_DELAY) * SPACING_PER_DELAY, WIDEST_SPACING);
	int			stride = 1;

	span = Min(span, WIDEST_SPACING);
	widest = Min(widest, span * MOST_TRANSACTIONS / (int64) Max(xid - last_xid, 1));
	widest = Min(widest, span * MOST_WAL / (int64) Max(end - last_end, 1));
	widest = Max(widest, tm_shared->fleet_spacing);
	last_xid = xid;
	last_end = end;
	while (2 * stride * grid <= widest)
		stride *= 2;
	tm_shared->skipped_lines = stride - 1;
}
