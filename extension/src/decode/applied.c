/*
 * applied.c
 *		Keeps what a standby has applied from the subscribers of its publications.
 *
 * A standby reaches the primary's rows by other changes than the primary made.  It
 * deletes the rows of a small table before it drops that, and empties a table to rewrite
 * it.  A subscriber that followed those would lose rows that nobody has deleted.
 *
 * So the commit record of each such transaction is marked (commit/stamp.c), and pgoutput
 * fails as it is about to send a change of one.  The mark is in the log, and so holds for a
 * subscriber that comes only after a promotion.  A publication that nobody reads, or that
 * has none of the changed tables, is left in peace.
 */
#include "postgres.h"

#include "decode/decode.h"

/* One of txn_flags, far above PostgreSQL's: some of the transaction has been sent. */
#define WAS_SENT 0x40000000

static OutputPluginCallbacks pgoutput;
static LogicalOutputPluginWriterWrite next_write;
static ReorderBufferTXN *sending;	/* the transaction of the change that pgoutput was given last */

static void
refuse_if_applied(ReorderBufferTXN *txn)
{
	if (txn->origin_lsn == TM_APPLIED_ORIGIN_LSN)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot publish changes that this server has applied as a standby"),
				 errdetail("They differ from the primary's, so a subscriber could lose rows."),
				 errhint("Create the publication on the primary, and subscribe there anew.")));
}

static void
on_write(LogicalDecodingContext *ctx, XLogRecPtr lsn, TransactionId xid, bool last)
{
	refuse_if_applied(sending);
	sending->txn_flags |= WAS_SENT;
	next_write(ctx, lsn, xid, last);
}

/* Only pgoutput knows whether it publishes a change, so we watch whether it writes.  Decoding can go on after an error in a streamed one. */
static void
watch_writes(LogicalDecodingContext *ctx, ReorderBufferTXN *txn)
{
	sending = txn;
	next_write = ctx->write;
	ctx->write = on_write;
}

/* pgoutput has one function for a change, whether or not its transaction is streamed.  Likewise for a truncation. */
static void
on_change(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, Relation table, ReorderBufferChange *change)
{
	watch_writes(ctx, txn);
	PG_TRY();
	{
		pgoutput.change_cb(ctx, txn, table, change);
	}
	PG_FINALLY();
	{
		ctx->write = next_write;
	}
	PG_END_TRY();
}

static void
on_truncate(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, int count, Relation tables[], ReorderBufferChange *change)
{
	watch_writes(ctx, txn);
	PG_TRY();
	{
		pgoutput.truncate_cb(ctx, txn, count, tables, change);
	}
	PG_FINALLY();
	{
		ctx->write = next_write;
	}
	PG_END_TRY();
}

/* A large transaction is streamed before its mark has been read.  Its subscriber rolls it back unless it gets the commit. */
static void
on_stream_commit(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, XLogRecPtr lsn)
{
	if (txn->txn_flags & WAS_SENT)
		refuse_if_applied(txn);
	pgoutput.stream_commit_cb(ctx, txn, lsn);
}

/* Call this before a commit is decoded. */
void
tm_watch_for_applied(LogicalDecodingContext *ctx)
{
	dlist_iter	each;

	if (ctx->fast_forward || ctx->callbacks.change_cb == on_change || strcmp(NameStr(ctx->slot->data.plugin), "pgoutput") != 0)
		return;
	pgoutput = ctx->callbacks;
	ctx->callbacks.change_cb = ctx->callbacks.stream_change_cb = on_change;
	ctx->callbacks.truncate_cb = ctx->callbacks.stream_truncate_cb = on_truncate;
	ctx->callbacks.stream_commit_cb = on_stream_commit;

	/* Nobody has watched what was streamed until now. */
	dlist_foreach(each, &ctx->reorder->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);

		if (rbtxn_is_streamed(txn))
			txn->txn_flags |= WAS_SENT;
	}
}
