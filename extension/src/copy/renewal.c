/*
 * renewal.c
 *		Takes a scan that is half done from one snapshot to the next.
 *
 * While both snapshots are held, every row version that either sees is still
 * on its page.  So the scan can take back the rows that only the old one sees,
 * and add those that only the new one sees.  It need look only at the pages
 * written by transactions that ended in between, and the WAL names those.
 * The Go package internal/scan drives this.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "access/xlogutils.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "copy/copy.h"
#include "image/image.h"

PG_FUNCTION_INFO_V1(tidemark_changed_images);
PG_FUNCTION_INFO_V1(tidemark_ends_by_next_snapshot);
PG_FUNCTION_INFO_V1(tidemark_logged_writes);
PG_FUNCTION_INFO_V1(tidemark_next_snapshot);
PG_FUNCTION_INFO_V1(tidemark_unseen_writes);

/* Until the transaction ends. */
static Snapshot next_snapshot = NULL;

typedef void (*VersionVisitor) (HeapTuple version, Buffer buffer, void *arg);

/* The versions that one snapshot sees and another does not. */
typedef struct Difference
{
	TmScan	   *scan;
	Snapshot	sees;
	Snapshot	misses;
	List	   *tids;
	int			given;
} Difference;

static void
forget_next_snapshot(void *arg)
{
	next_snapshot = NULL;
}

static TransactionId *
copy_xids(const TransactionId *xids, int count)
{
	return memcpy(palloc(sizeof(TransactionId) * count), xids, sizeof(TransactionId) * count);
}

static Snapshot
require_next_snapshot(void)
{
	if (next_snapshot == NULL)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("this transaction has not called tidemark.next_snapshot()")));
	return next_snapshot;
}

/* The copy counts as registered, because the export keeps its rows until the transaction ends. */
Datum
tidemark_next_snapshot(PG_FUNCTION_ARGS)
{
	Snapshot	latest = GetLatestSnapshot();
	MemoryContext caller = MemoryContextSwitchTo(TopTransactionContext);
	MemoryContextCallback *at_end = palloc0(sizeof(MemoryContextCallback));
	Snapshot	copy = palloc(sizeof(SnapshotData));
	char	   *name;

	*copy = *latest;
	copy->xip = copy_xids(latest->xip, latest->xcnt);
	copy->subxip = copy_xids(latest->subxip, latest->subxcnt);
	MemoryContextSwitchTo(caller);
	name = ExportSnapshot(copy);
	copy->regd_count = 1;
	at_end->func = forget_next_snapshot;
	MemoryContextRegisterResetCallback(TopTransactionContext, at_end);
	next_snapshot = copy;
	PG_RETURN_TEXT_P(cstring_to_text(name));
}

Datum
tidemark_ends_by_next_snapshot(PG_FUNCTION_ARGS)
{
	PG_RETURN_BOOL(!XidInMVCCSnapshot((TransactionId) PG_GETARG_INT64(0), require_next_snapshot()));
}

/* Visits a page's row versions, with the page locked.  It passes over a page on which all snapshots agree. */
static void
each_version(Relation rel, BlockNumber block, BufferAccessStrategy strategy, VersionVisitor visit, void *arg)
{
	Buffer		buffer = ReadBufferExtended(rel, MAIN_FORKNUM, block, RBM_NORMAL, strategy);
	Page		page = BufferGetPage(buffer);

	LockBuffer(buffer, BUFFER_LOCK_SHARE);
	for (OffsetNumber offset = FirstOffsetNumber; !PageIsAllVisible(page) && offset <= PageGetMaxOffsetNumber(page); offset++)
	{
		ItemId		item = PageGetItemId(page, offset);
		HeapTupleData version = {.t_len = ItemIdGetLength(item),.t_tableOid = RelationGetRelid(rel)};

		if (!ItemIdIsNormal(item))
			continue;
		version.t_data = (HeapTupleHeader) PageGetItem(page, item);
		ItemPointerSet(&version.t_self, block, offset);
		visit(&version, buffer, arg);
	}
	UnlockReleaseBuffer(buffer);
	CHECK_FOR_INTERRUPTS();
}

/* The result of a function that lists writes. */
typedef struct Writes
{
	ReturnSetInfo *result;
	Oid			file;
	Datum		last[3];
} Writes;

static Writes
begin_writes(FunctionCallInfo fcinfo)
{
	InitMaterializedSRF(fcinfo, 0);
	return (Writes) {(ReturnSetInfo *) fcinfo->resultinfo};
}

static void
put_write(Writes *writes, BlockNumber block, TransactionId xid)
{
	Datum		values[3] = {ObjectIdGetDatum(writes->file), Int64GetDatum(block), Int64GetDatum(xid)};
	bool		nulls[3] = {0};

	if (memcmp(values, writes->last, sizeof(values)) == 0)
		return;
	memcpy(writes->last, values, sizeof(values));
	tuplestore_putvalues(writes->result->setResult, writes->result->setDesc, values, nulls);
}

static void
put_unseen_writers(HeapTuple version, Buffer buffer, void *arg)
{
	HeapTupleHeader header = version->t_data;
	bool		is_deleted = !(header->t_infomask & HEAP_XMAX_INVALID) && !HEAP_XMAX_IS_LOCKED_ONLY(header->t_infomask);
	TransactionId writers[] = {HeapTupleHeaderGetXmin(header), is_deleted ? HeapTupleHeaderGetUpdateXid(header) : InvalidTransactionId};

	for (int i = 0; i < lengthof(writers); i++)
		if (TransactionIdIsNormal(writers[i]) && XidInMVCCSnapshot(writers[i], GetActiveSnapshot()))
			put_write(arg, BufferGetBlockNumber(buffer), writers[i]);
}

Datum
tidemark_unseen_writes(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_open_table(PG_GETARG_INT64(0), AccessShareLock);
	BufferAccessStrategy strategy = GetAccessStrategy(BAS_BULKREAD);
	int64		first = Max(PG_GETARG_INT64(1), 0);
	int64		length = RelationGetNumberOfBlocks(rel);
	Writes		writes = begin_writes(fcinfo);

	writes.file = rel->rd_locator.relNumber;
	for (int64 block = first; block < length && block - first < PG_GETARG_INT64(2); block++)
		each_version(rel, block, strategy, put_unseen_writers, &writes);
	table_close(rel, NoLock);
	PG_RETURN_VOID();
}

/* An insert position may lie just behind a page's header, where nothing can be flushed yet. */
static XLogRecPtr
end_of_record_before(XLogRecPtr position)
{
	if (XLogSegmentOffset(position, wal_segment_size) == SizeOfXLogLongPHD)
		return position - SizeOfXLogLongPHD;
	return position % XLOG_BLCKSZ == SizeOfXLogShortPHD ? position - SizeOfXLogShortPHD : position;
}

static void
put_logged_writes(Writes *writes, XLogReaderState *reader, List *files)
{
	if (!TransactionIdIsValid(XLogRecGetXid(reader)) || (XLogRecGetRmid(reader) != RM_HEAP_ID && XLogRecGetRmid(reader) != RM_HEAP2_ID))
		return;
	for (int i = 0; i <= XLogRecMaxBlockId(reader); i++)
	{
		RelFileLocator file;
		ForkNumber	fork;
		BlockNumber block;

		if (!XLogRecGetBlockTagExtended(reader, i, &file, &fork, &block, NULL) ||
			fork != MAIN_FORKNUM || tm_database_of_file(file) != MyDatabaseId || !list_member_oid(files, file.relNumber))
			continue;
		writes->file = file.relNumber;
		put_write(writes, block, XLogRecGetXid(reader));
	}
}

Datum
tidemark_logged_writes(PG_FUNCTION_ARGS)
{
	ArrayIterator wanted = array_create_iterator(PG_GETARG_ARRAYTYPE_P(0), 0, NULL);
	XLogRecPtr	end = end_of_record_before(Min((XLogRecPtr) PG_GETARG_INT64(2), GetXLogInsertRecPtr()));
	Writes		writes = begin_writes(fcinfo);
	XLogReaderState *reader;
	List	   *files = NIL;
	Datum		file;
	bool		isnull;
	char	   *complaint = NULL;

	while (array_iterate(wanted, &file, &isnull))
		files = lappend_oid(files, DatumGetObjectId(file));
	XLogFlush(end);
	reader = XLogReaderAllocate(wal_segment_size, NULL,
								XL_ROUTINE(.page_read = read_local_xlog_page,.segment_open = wal_segment_open,.segment_close = wal_segment_close), NULL);
	if (reader == NULL)
		ereport(ERROR, (errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory")));
	PG_TRY();
	{
		for (XLogBeginRead(reader, PG_GETARG_INT64(1)); reader->EndRecPtr < end;)
		{
			if (XLogReadRecord(reader, &complaint) == NULL)
				ereport(ERROR,
						(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
						 errmsg("could not read the WAL since a scan's last snapshot: %s", complaint ? complaint : "it has ended")));
			put_logged_writes(&writes, reader, files);
			CHECK_FOR_INTERRUPTS();
		}
	}
	PG_FINALLY();
	{
		XLogReaderFree(reader); /* closes its file */
	}
	PG_END_TRY();
	PG_RETURN_VOID();
}

static void
note_difference(HeapTuple version, Buffer buffer, void *arg)
{
	Difference *difference = arg;

	if (HeapTupleSatisfiesVisibility(version, difference->sees, buffer) && !HeapTupleSatisfiesVisibility(version, difference->misses, buffer))
		difference->tids = lappend(difference->tids, memcpy(palloc(sizeof(ItemPointerData)), &version->t_self, sizeof(ItemPointerData)));
}

static bool
next_image(void *arg, StringInfo image)
{
	Difference *difference = arg;
	TmScan	   *scan = difference->scan;

	if (difference->given == list_length(difference->tids))
		return false;
	if (!table_tuple_fetch_row_version(scan->desc->rs_rd, list_nth(difference->tids, difference->given++), difference->sees, scan->slot))
		elog(ERROR, "a row that a snapshot sees has gone");
	tm_fill_missing(scan->layout, scan->slot);
	tm_put_image(image, scan->layout, tm_row_of(scan->slot));
	CHECK_FOR_INTERRUPTS();
	return true;
}

static void
open_difference(FunctionCallInfo fcinfo, TmImageStream *stream)
{
	ArrayIterator pages = array_create_iterator(PG_GETARG_ARRAYTYPE_P(1), 0, NULL);
	BufferAccessStrategy strategy = GetAccessStrategy(BAS_BULKREAD);
	Snapshot	next = require_next_snapshot();
	Snapshot	own = RegisterSnapshot(GetActiveSnapshot());
	bool		arrived = PG_GETARG_BOOL(3);
	uint64		length = RelationGetNumberOfBlocks(stream->rel);
	Difference *difference = palloc(sizeof(Difference));
	Datum		block;
	bool		isnull;

	stream->scan = tm_scan_pages(stream->rel, own, 0, 0);
	tm_show_dropped_columns(stream->scan, PG_GETARG_INT64(2));
	*difference = (Difference) {stream->scan, arrived ? next : own, arrived ? own : next};

	/* Vacuum may have cut off pages, but none with a row that either snapshot sees. */
	while (array_iterate(pages, &block, &isnull))
		if (!isnull && DatumGetUInt64(block) < length)
			each_version(stream->rel, DatumGetUInt64(block), strategy, note_difference, difference);
	stream->next = next_image;
	stream->arg = difference;
}

Datum
tidemark_changed_images(PG_FUNCTION_ARGS)
{
	return tm_return_deltas(fcinfo, open_difference);
}
