/*
 * steer.c
 *		Chooses when PostgreSQL's decoder lets go of a large transaction's changes.
 *
 * By itself it waits until its memory is full.  It then hands the largest
 * transaction to the plugin if that takes pieces, or else writes it to disk.  It
 * looks at its memory whenever a change is queued.  So we queue a message, which
 * exists only in this process, and which the plugin ignores.
 */
#include "postgres.h"

#include "access/xlogreader.h"
#include "replication/snapbuild.h"

#include "decode/decode.h"

/* The size of the blocks after the first.  What is left at a commit has yet to be shipped and applied. */
#define LATER_BLOCK_SIZE	(1024 * 1024)

/* Each block costs a pass over the subtransactions and the changed catalog rows, so it grows by this much for each of those. */
#define BLOCK_SIZE_PER_PART	32

/* The message's share of logical_decoding_work_mem, and the most bytes that it has. */
#define PADDING_SHARE		64
#define MAX_PADDING			((Size) 16 * 1024 * 1024)

/* With fewer, the searches cost little. */
#define MIN_SUBTRANSACTIONS	1000

/* The transaction must free this many times the room that its message takes. */
#define MIN_GAIN			4

static void
queue_padding(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, Size size)
{
	char	   *zeroes = palloc0(size);

	ReorderBufferQueueMessage(ctx->reorder, txn->xid, NULL, ctx->reader->ReadRecPtr, true, TM_PADDING_PREFIX, size, zeroes);
	pfree(zeroes);
}

static bool
has_full_block(ReorderBufferTXN *txn)
{
	Size		parts = txn->nsubtxns + txn->ninvalidations + txn->ntuplecids;

	return txn->total_size >= (rbtxn_is_streamed(txn) ? LATER_BLOCK_SIZE : TM_FIRST_BLOCK_SIZE) + BLOCK_SIZE_PER_PART * parts &&
		!rbtxn_has_partial_change(txn) && txn->base_snapshot != NULL;
}

/*
 * A block of all the memory would hold up the marks for a good part of a second.
 * But with less memory, small transactions would be handed over too, whenever the
 * large one is in the middle of a row.  So the limit is lowered only for a moment.
 */
static void
hand_over_block(LogicalDecodingContext *ctx)
{
	ReorderBuffer *buffer = ctx->reorder;
	int			work_mem = logical_decoding_work_mem;
	dlist_iter	each;

	if (buffer->size < LATER_BLOCK_SIZE)
		return;
	dlist_foreach(each, &buffer->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);

		if (!has_full_block(txn))
			continue;
		PG_TRY();
		{
			logical_decoding_work_mem = Min(work_mem, (buffer->size - LATER_BLOCK_SIZE / 2) / 1024);
			queue_padding(ctx, txn, 1);
		}
		PG_FINALLY();
		{
			logical_decoding_work_mem = work_mem;
		}
		PG_END_TRY();
		return;
	}
}

/*
 * PostgreSQL before 17 looks through every transaction and subtransaction for the
 * largest, and writes that one out.  If there are very many small ones, that makes
 * room for one more row, and each row costs a search.
 *
 * But a transaction takes its subtransactions with it.  So when memory is nearly
 * full, we fill it with a message of the transaction itself, which makes that the
 * largest.
 */
static void
spill_subtransactions(LogicalDecodingContext *ctx)
{
	ReorderBuffer *buffer = ctx->reorder;
	Size		limit = logical_decoding_work_mem * (Size) 1024;
	Size		padding = Min(limit / PADDING_SHARE, MAX_PADDING);
	dlist_iter	each;

	if (PG_VERSION_NUM >= 170000 || buffer->size + padding < limit)
		return;
	dlist_foreach(each, &buffer->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);

		if (txn->nsubtxns >= MIN_SUBTRANSACTIONS && txn->total_size >= MIN_GAIN * padding)
		{
			queue_padding(ctx, txn, padding);
			return;
		}
	}
}

void
tm_steer_decoder(LogicalDecodingContext *ctx)
{
	RmgrId		kind = XLogRecGetRmid(ctx->reader);

	if (kind != RM_HEAP_ID && kind != RM_HEAP2_ID && kind != RM_LOGICALMSG_ID)
		return;
	if (ctx->streaming && SnapBuildCurrentState(ctx->snapshot_builder) == SNAPBUILD_CONSISTENT &&
		!SnapBuildXactNeedsSkip(ctx->snapshot_builder, ctx->reader->ReadRecPtr))
		hand_over_block(ctx);
	if (kind != RM_LOGICALMSG_ID)
		spill_subtransactions(ctx);
}
