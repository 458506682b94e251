/*
 * merge.c
 *		Attaches a row's old values to the heap's own record, for our decoder alone.
 *
 * We keep each of our records until the heap's record of the same transaction and
 * row version follows.  This process's copy of that record is then made to look
 * as if the table had REPLICA IDENTITY FULL, with our record for the old tuple.
 * From there on PostgreSQL holds the two as one change, so a spill, a block of a
 * streamed transaction or a savepoint cannot part them.  Other plugins are shown
 * the heap's record as it is, and PostgreSQL passes over ours for them.
 */
#include "postgres.h"

#include "access/heapam_xlog.h"
#include "access/xact.h"
#include "access/xlog_internal.h"
#include "catalog/pg_control.h"
#include "replication/decode.h"
#include "utils/hsearch.h"

#include "capture/capture.h"
#include "rows/decoders.h"

/* A transaction changes one row at a time, so at most one of its records of each kind is waiting. */
typedef struct Key
{
	TransactionId xid;
	uint32		magic;
} Key;

typedef struct Waiting
{
	Key			key;
	int			length;
	TmOldValuesHeader *record;
} Waiting;

/* It belongs to the one decoding context that this process can have, and goes with that. */
static HTAB *waiting;

static void (*next_decode_xlog) (LogicalDecodingContext *, XLogRecordBuffer *);
static void (*next_decode_heap) (LogicalDecodingContext *, XLogRecordBuffer *);
static void (*next_decode_transaction) (LogicalDecodingContext *, XLogRecordBuffer *);

static void
forget_all(void *table)
{
	if (waiting == table)
		waiting = NULL;
}

static void
start_waiting(LogicalDecodingContext *ctx)
{
	HASHCTL		by_key = {.keysize = sizeof(Key),.entrysize = sizeof(Waiting),.hcxt = ctx->context};
	MemoryContextCallback *callback = MemoryContextAlloc(ctx->context, sizeof(MemoryContextCallback));

	waiting = hash_create("tidemark old values", 64, &by_key, HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
	*callback = (MemoryContextCallback) {.func = forget_all,.arg = waiting};
	MemoryContextRegisterResetCallback(ctx->context, callback);
}

static bool
is_any_waiting(LogicalDecodingContext *ctx)
{
	return waiting != NULL && hash_get_num_entries(waiting) > 0 && tm_is_our_decoder(ctx);
}

static void
forget(Key key)
{
	Waiting    *entry = hash_search(waiting, &key, HASH_REMOVE, NULL);

	if (entry != NULL)
		pfree(entry->record);
}

static bool
is_ours(XLogReaderState *record)
{
	return (XLogRecGetInfo(record) & ~XLR_INFO_MASK) == XLOG_NOOP && XLogRecGetDataLen(record) >= sizeof(TmOldValuesHeader) &&
		tm_has_old_values((TmOldValuesHeader *) XLogRecGetData(record));
}

static void
keep(LogicalDecodingContext *ctx, XLogReaderState *record)
{
	Waiting		kept = {{XLogRecGetXid(record), ((TmOldValuesHeader *) XLogRecGetData(record))->magic}, XLogRecGetDataLen(record)};
	Waiting    *entry;
	bool		found;

	if (waiting == NULL)
		start_waiting(ctx);
	kept.record = MemoryContextAlloc(ctx->context, kept.length);
	memcpy(kept.record, XLogRecGetData(record), kept.length);
	entry = hash_search(waiting, &kept.key, HASH_ENTER, &found);
	if (found)
		pfree(entry->record);	/* its change was never made */
	*entry = kept;
}

static void
decode_xlog(LogicalDecodingContext *ctx, XLogRecordBuffer *buffer)
{
	if (tm_is_our_decoder(ctx) && is_ours(buffer->record))
		keep(ctx, buffer->record);
	next_decode_xlog(ctx, buffer);
}

/* Changes to the row's TOAST table come between our record and its partner. */
static Waiting *
find_partner(XLogReaderState *record, uint16 magic, uint8 old_block_id, OffsetNumber old_offset)
{
	Key			key = {XLogRecGetXid(record), magic};
	Waiting    *entry = hash_search(waiting, &key, HASH_FIND, NULL);
	TmOldValuesHeader *header;
	RelFileLocator file;
	BlockNumber block;

	if (entry == NULL)
		return NULL;
	header = entry->record;
	XLogRecGetBlockTag(record, old_block_id, &file, NULL, &block);
	return header->file == file.relNumber && ItemPointerGetBlockNumber(&header->tid) == block &&
		ItemPointerGetOffsetNumber(&header->tid) == old_offset ? entry : NULL;
}

/* The old key that the heap may have logged after its "size" bytes is replaced. */
static void
decode_merged(LogicalDecodingContext *ctx, XLogRecordBuffer *buffer, int size, Waiting *partner)
{
	DecodedXLogRecord *record = buffer->record->record;
	xl_heap_header old_tuple = {.t_hoff = TM_OLD_VALUES_HOFF};
	char	   *logged = record->main_data;
	uint32		logged_length = record->main_data_len;
	char	   *merged = MemoryContextAlloc(ctx->context, size + SizeOfHeapHeader + partner->length);

	memcpy(merged, logged, size);
	memcpy(merged + size, &old_tuple, SizeOfHeapHeader);
	memcpy(merged + size + SizeOfHeapHeader, partner->record, partner->length);
	record->main_data = merged;
	record->main_data_len = size + SizeOfHeapHeader + partner->length;
	forget(partner->key);
	next_decode_heap(ctx, buffer);
	record->main_data = logged;
	record->main_data_len = logged_length;
	pfree(merged);
}

static void
decode_heap(LogicalDecodingContext *ctx, XLogRecordBuffer *buffer)
{
	XLogReaderState *record = buffer->record;
	uint8		operation = XLogRecGetInfo(record) & XLOG_HEAP_OPMASK;

	if ((operation == XLOG_HEAP_UPDATE || operation == XLOG_HEAP_HOT_UPDATE) && is_any_waiting(ctx))
	{
		xl_heap_update *update = (xl_heap_update *) XLogRecGetData(record);

		/* Block 0 is the new version's, and block 1 the old one's if that is another. */
		Waiting    *partner = find_partner(record, TM_OLD_VALUES_MAGIC, XLogRecHasBlockRef(record, 1) ? 1 : 0, update->old_offnum);

		if (partner != NULL)
		{
			update->flags |= XLH_UPDATE_CONTAINS_OLD_TUPLE;
			decode_merged(ctx, buffer, SizeOfHeapUpdate, partner);
			return;
		}
	}
	else if (operation == XLOG_HEAP_DELETE && is_any_waiting(ctx))
	{
		xl_heap_delete *delete = (xl_heap_delete *) XLogRecGetData(record);
		Waiting    *partner = find_partner(record, TM_OLD_VALUES_MAGIC, 0, delete->offnum);

		if (partner == NULL)
			partner = find_partner(record, TM_LOCKED_ROW_MAGIC, 0, delete->offnum);
		if (partner != NULL)
		{
			delete->flags |= XLH_DELETE_CONTAINS_OLD_TUPLE;
			decode_merged(ctx, buffer, SizeOfHeapDelete, partner);
			return;
		}
	}
	next_decode_heap(ctx, buffer);
}

static void
forget_transaction(TransactionId xid, TransactionId *subtransactions, int count)
{
	forget((Key) {xid, TM_OLD_VALUES_MAGIC});
	forget((Key) {xid, TM_LOCKED_ROW_MAGIC});
	for (int i = 0; i < count; i++)
		forget_transaction(subtransactions[i], NULL, 0);
}

/* A record whose change was never made goes when its transaction ends. */
static void
decode_transaction(LogicalDecodingContext *ctx, XLogRecordBuffer *buffer)
{
	XLogReaderState *record = buffer->record;
	uint8		operation = XLogRecGetInfo(record) & XLOG_XACT_OPMASK;

	if ((operation == XLOG_XACT_COMMIT || operation == XLOG_XACT_COMMIT_PREPARED) && is_any_waiting(ctx))
	{
		xl_xact_parsed_commit commit;

		ParseCommitRecord(XLogRecGetInfo(record), (xl_xact_commit *) XLogRecGetData(record), &commit);
		forget_transaction(operation == XLOG_XACT_COMMIT ? XLogRecGetXid(record) : commit.twophase_xid, commit.subxacts, commit.nsubxacts);
	}
	else if ((operation == XLOG_XACT_ABORT || operation == XLOG_XACT_ABORT_PREPARED) && is_any_waiting(ctx))
	{
		xl_xact_parsed_abort abort;

		ParseAbortRecord(XLogRecGetInfo(record), (xl_xact_abort *) XLogRecGetData(record), &abort);
		forget_transaction(operation == XLOG_XACT_ABORT ? XLogRecGetXid(record) : abort.twophase_xid, abort.subxacts, abort.nsubxacts);
	}
	next_decode_transaction(ctx, buffer);
}

void
tm_merge_init(void)
{
	next_decode_xlog = RmgrTable[RM_XLOG_ID].rm_decode;
	RmgrTable[RM_XLOG_ID].rm_decode = decode_xlog;
	next_decode_heap = RmgrTable[RM_HEAP_ID].rm_decode;
	RmgrTable[RM_HEAP_ID].rm_decode = decode_heap;
	next_decode_transaction = RmgrTable[RM_XACT_ID].rm_decode;
	RmgrTable[RM_XACT_ID].rm_decode = decode_transaction;
}
