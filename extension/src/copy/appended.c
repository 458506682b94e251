/*
 * appended.c
 *		A range of pages as an earlier snapshot saw it, if no row has left since.
 *
 * A table without a key cannot be put together from pieces of different times.
 * But most such tables only ever gain rows.  So a scan takes a "bookmark" of its
 * first snapshot, lets that snapshot go, and has each later piece leave out the
 * rows that the bookmark does not hold.  A bookmark keeps no row from being
 * pruned.  The caller must therefore learn from the log that none was deleted
 * or updated meanwhile.  See the Go package internal/replicate/scan.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/xlog.h"
#include "executor/tuptable.h"
#include "fmgr.h"
#include "storage/bufmgr.h"
#include "utils/builtins.h"
#include "utils/snapmgr.h"

#include "rows/scan.h"

PG_FUNCTION_INFO_V1(tidemark_bookmark);
PG_FUNCTION_INFO_V1(tidemark_page_images_at_bookmark);

/* Transaction ids compare rightly only while they are less than 2^31 apart. */
#define MAX_BOOKMARK_AGE	((uint32) 1 << 30)

typedef struct Bookmark
{
	int32		vl_len_;
	int32		count;
	XLogRecPtr	lsn;			/* the end of the log, while the snapshot was held */
	TransactionId xmin;
	TransactionId xmax;
	TransactionId running[FLEXIBLE_ARRAY_MEMBER];	/* sorted, with subtransactions */
} Bookmark;

#define BOOKMARK_SIZE(count) (offsetof(Bookmark, running) + sizeof(TransactionId) * (Size) (count))

typedef struct BookmarkedScan
{
	TmScan	   *scan;
	Bookmark   *bookmark;
} BookmarkedScan;

/* NULL if the snapshot does not list every running subtransaction.  pg_subtrans will have forgotten them. */
Datum
tidemark_bookmark(PG_FUNCTION_ARGS)
{
	Snapshot	snapshot = GetActiveSnapshot();
	Bookmark   *bookmark;
	int			count = snapshot->xcnt + snapshot->subxcnt;

	if (snapshot->suboverflowed || RecoveryInProgress())
		PG_RETURN_NULL();
	bookmark = palloc0(BOOKMARK_SIZE(count));
	SET_VARSIZE(bookmark, BOOKMARK_SIZE(count));
	bookmark->lsn = GetXLogInsertRecPtr();
	bookmark->xmin = snapshot->xmin;
	bookmark->xmax = snapshot->xmax;
	for (int i = 0; i < snapshot->xcnt; i++)
		bookmark->running[bookmark->count++] = snapshot->xip[i];
	for (int i = 0; i < snapshot->subxcnt; i++)
		bookmark->running[bookmark->count++] = snapshot->subxip[i];
	qsort(bookmark->running, count, sizeof(TransactionId), xidComparator);
	PG_RETURN_POINTER(bookmark);
}

static void
outlived(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
			 errmsg("cannot tell any longer which rows are older than the bookmark")));
}

/* Was the row at which the scan stands there at the bookmark? */
static bool
was_there(TmScan *scan, Bookmark *bookmark)
{
	HeapTupleHeader header = ExecFetchSlotHeapTuple(scan->slot, false, NULL)->t_data;
	TransactionId xid = HeapTupleHeaderGetRawXmin(header);
	Buffer		buffer = ((HeapScanDesc) scan->desc)->rs_cbuf;
	bool		frozen;
	bool		written_since;

	if (!TransactionIdIsNormal(xid) || TransactionIdPrecedes(xid, bookmark->xmin) ||
		TransactionIdFollowsOrEquals(xid, scan->desc->rs_snapshot->xmax))
		return true;			/* the present snapshot sees it, so in the last case it is frozen and very old */
	if (TransactionIdPrecedes(xid, bookmark->xmax) &&
		bsearch(&xid, bookmark->running, bookmark->count, sizeof(TransactionId), xidComparator) == NULL)
		return true;

	/*
	 * A frozen row keeps its id, which may be from before ids last wrapped
	 * around.  It is old for certain if it was frozen before the bookmark.
	 */
	LockBuffer(buffer, BUFFER_LOCK_SHARE);
	frozen = HeapTupleHeaderXminFrozen(header);
	written_since = BufferGetLSNAtomic(buffer) > bookmark->lsn;
	LockBuffer(buffer, BUFFER_LOCK_UNLOCK);
	if (frozen && written_since)
		outlived();
	return frozen;
}

static bool
next_image(void *arg, StringInfo image)
{
	BookmarkedScan *source = arg;

	do
	{
		if (!tm_scan_next(source->scan))
			return false;
	} while (!was_there(source->scan, source->bookmark));
	tm_put_image(image, source->scan->layout, tm_row_of(source->scan->slot));
	return true;
}

static void
open_pages(FunctionCallInfo fcinfo, TmImageStream *stream)
{
	BookmarkedScan *source = palloc(sizeof(BookmarkedScan));
	Bookmark   *bookmark = (Bookmark *) PG_GETARG_BYTEA_P_COPY(3);

	if (VARSIZE(bookmark) < BOOKMARK_SIZE(0) || bookmark->count < 0 || VARSIZE(bookmark) != BOOKMARK_SIZE(bookmark->count))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("the value is not a bookmark")));
	if ((uint32) (GetActiveSnapshot()->xmax - bookmark->xmin) > MAX_BOOKMARK_AGE)
		outlived();
	source->bookmark = bookmark;
	source->scan = tm_scan_pages(stream->rel, RegisterSnapshot(GetActiveSnapshot()), PG_GETARG_INT64(1), PG_GETARG_INT64(2));
	stream->scan = source->scan;
	stream->next = next_image;
	stream->arg = source;
}

Datum
tidemark_page_images_at_bookmark(PG_FUNCTION_ARGS)
{
	return tm_return_deltas(fcinfo, open_pages);
}
