/*
 * applied.c
 *		Keeps what a standby has applied from the readers of its logical slots.
 *
 * A standby reaches the primary's rows by other changes than the primary made.  It
 * deletes the rows of a small table before it drops that, and empties a table to rewrite
 * it.  A subscriber that followed those would lose rows that nobody has deleted.
 *
 * So the commit record of each such transaction is marked (commit/stamp.c), and decoding
 * fails as a change of one is about to be sent.  The mark is in the log, and so holds for a
 * reader that comes only after a promotion.
 *
 * pgoutput writes each change that it publishes at once, so a publication that has none of
 * the changed tables is left in peace.  Another plugin may gather changes and write them
 * later, so it is taken to send all that it is given.
 */
#include "postgres.h"

#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "decode/decode.h"

/* One of txn_flags, far above PostgreSQL's: some of the transaction has been sent. */
#define WAS_SENT 0x40000000

static OutputPluginCallbacks plugin;
static bool is_pgoutput;
static LogicalOutputPluginWriterWrite next_write;
static ReorderBufferTXN *sending;	/* the transaction of the change that the plugin was given last */

static void
refuse_if_applied(ReorderBufferTXN *txn)
{
	if (txn->origin_lsn == TM_APPLIED_ORIGIN_LSN)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot publish changes that this server has applied as a standby"),
				 errdetail("They differ from the primary's, so a subscriber could lose rows."),
				 errhint("Drop this slot. Make the publication or the slot on the primary, and copy the tables from there anew.")));
}

static void
before_sending(ReorderBufferTXN *txn)
{
	refuse_if_applied(txn);
	txn->txn_flags |= WAS_SENT;
}

static void
on_write(LogicalDecodingContext *ctx, XLogRecPtr lsn, TransactionId xid, bool last)
{
	before_sending(sending);
	next_write(ctx, lsn, xid, last);
}

/* A standby writes Tidemark's own tables all the time, and those are not the application's rows. */
static bool
are_all_ours(int count, Relation tables[])
{
	for (int i = 0; i < count; i++)
		if (strcmp(get_namespace_name(RelationGetNamespace(tables[i])), "tidemark") != 0)
			return false;
	return true;
}

/* One of the two callbacks is given.  Decoding can go on after an error in a streamed change. */
static void
hand_over(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, int count, Relation tables[], ReorderBufferChange *change,
		  LogicalDecodeChangeCB change_cb, LogicalDecodeTruncateCB truncate_cb)
{
	sending = txn;
	next_write = ctx->write;
	if (is_pgoutput)
		ctx->write = on_write;
	else if (!are_all_ours(count, tables))
		before_sending(txn);
	PG_TRY();
	{
		if (change_cb != NULL)
			change_cb(ctx, txn, tables[0], change);
		else
			truncate_cb(ctx, txn, count, tables, change);
	}
	PG_FINALLY();
	{
		ctx->write = next_write;
	}
	PG_END_TRY();
}

static void
on_change(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, Relation table, ReorderBufferChange *change)
{
	hand_over(ctx, txn, 1, &table, change, plugin.change_cb, NULL);
}

static void
on_stream_change(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, Relation table, ReorderBufferChange *change)
{
	hand_over(ctx, txn, 1, &table, change, plugin.stream_change_cb, NULL);
}

static void
on_truncate(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, int count, Relation tables[], ReorderBufferChange *change)
{
	hand_over(ctx, txn, count, tables, change, NULL, plugin.truncate_cb);
}

static void
on_stream_truncate(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, int count, Relation tables[], ReorderBufferChange *change)
{
	hand_over(ctx, txn, count, tables, change, NULL, plugin.stream_truncate_cb);
}

/* A large transaction is streamed before its mark has been read.  Its subscriber rolls it back unless it gets the commit. */
static void
on_stream_commit(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, XLogRecPtr lsn)
{
	if (txn->txn_flags & WAS_SENT)
		refuse_if_applied(txn);
	plugin.stream_commit_cb(ctx, txn, lsn);
}

/* Likewise a prepared one, for a slot that decodes two phases.  If its PREPARE is skipped, an earlier reading of the slot has sent it. */
static void
on_commit_prepared(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, XLogRecPtr lsn)
{
	if ((txn->txn_flags & WAS_SENT) || rbtxn_skip_prepared(txn))
		refuse_if_applied(txn);
	plugin.commit_prepared_cb(ctx, txn, lsn);
}

/* PostgreSQL tells by a callback's absence what a plugin cannot do. */
#define WRAP(callback, wrapper) (ctx->callbacks.callback = plugin.callback != NULL ? (wrapper) : NULL)

/* Call this before a commit is decoded. */
void
tm_watch_for_applied(LogicalDecodingContext *ctx)
{
	dlist_iter	each;

	if (ctx->fast_forward || ctx->callbacks.change_cb == on_change)
		return;
	plugin = ctx->callbacks;
	is_pgoutput = strcmp(NameStr(ctx->slot->data.plugin), "pgoutput") == 0;
	WRAP(change_cb, on_change);
	WRAP(truncate_cb, on_truncate);
	WRAP(stream_change_cb, on_stream_change);
	WRAP(stream_truncate_cb, on_stream_truncate);
	WRAP(stream_commit_cb, on_stream_commit);
	WRAP(commit_prepared_cb, on_commit_prepared);

	/* Nobody has watched what was streamed until now. */
	dlist_foreach(each, &ctx->reorder->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);

		if (rbtxn_is_streamed(txn))
			txn->txn_flags |= WAS_SENT;
	}
}
