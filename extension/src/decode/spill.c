/*
 * spill.c
 *		Has the decoder write all of a transaction's subtransactions to disk at once.
 *
 * When its memory is full, PostgreSQL before 17 looks through every transaction
 * and subtransaction for the largest, and writes that one out.  If there are very
 * many small ones, that makes room for one more row, and each row costs a search.
 *
 * But a transaction takes its subtransactions with it.  So when memory is nearly
 * full, we fill it with a message of the transaction itself, which makes that the
 * largest.  The message exists only in this process, and the plugin ignores it.
 */
#include "postgres.h"

#include "access/xlogreader.h"

#include "decode/decode.h"

/* The message's share of logical_decoding_work_mem, and the most bytes that it has. */
#define PADDING_SHARE		64
#define MAX_PADDING			((Size) 16 * 1024 * 1024)

/* With fewer, the searches cost little. */
#define MIN_SUBTRANSACTIONS	1000

/* The transaction must free this many times the room that its message takes. */
#define MIN_GAIN			4

void
tm_spill_subtransactions(LogicalDecodingContext *ctx)
{
	ReorderBuffer *buffer = ctx->reorder;
	Size		limit = logical_decoding_work_mem * (Size) 1024;
	Size		padding = Min(limit / PADDING_SHARE, MAX_PADDING);
	RmgrId		kind = XLogRecGetRmid(ctx->reader);
	dlist_iter	each;

	if (PG_VERSION_NUM >= 170000 || buffer->size + padding < limit || (kind != RM_HEAP_ID && kind != RM_HEAP2_ID))
		return;
	dlist_foreach(each, &buffer->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);

		if (txn->nsubtxns >= MIN_SUBTRANSACTIONS && txn->total_size >= MIN_GAIN * padding)
		{
			char	   *zeroes = palloc0(padding);

			ReorderBufferQueueMessage(buffer, txn->xid, NULL, ctx->reader->ReadRecPtr, true, TM_PADDING_PREFIX, padding, zeroes);
			pfree(zeroes);
			return;
		}
	}
}
