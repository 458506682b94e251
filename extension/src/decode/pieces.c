/*
 * pieces.c
 *		Sends a large transaction in pieces, while it is still open.
 *
 * Otherwise it would all be decoded at its commit, and every later commit and
 * mark would wait for that.  PostgreSQL calls this streaming, and hands over a
 * block of changes at a time.  Their B has no timestamp, and gives their own
 * place in the log.  A C or an A says later what has become of them.
 *
 * Pieces only save time.  Wherever they could differ from what the commit would
 * give, we raise an error, and the reader starts again without them.
 */
#include "postgres.h"

#include "replication/origin.h"
#include "utils/inval.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "commit/commit.h"
#include "decode/decoder.h"
#include "image/image.h"
#include "node/node.h"
#include "tables/tables.h"

/* A transaction's output_plugin_private, once it is not NULL. */
static const char has_sent_rows;
static const char has_lost_changes;
static const char has_undone_catalog_changes;

pg_noreturn static void
give_up(ReorderBufferTXN *txn, const char *why)
{
	ereport(ERROR,
			(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
			 errmsg("cannot send transaction %u in pieces, because %s", txn->xid, why),
			 errhint("Nothing is lost. The agent asks for it again as a whole.")));
}

/* Whether PostgreSQL would soon hand it over. */
static bool
is_large(ReorderBufferTXN *txn)
{
	dlist_iter	each;

	if (rbtxn_is_serialized(txn) || txn->total_size >= TM_FIRST_BLOCK_SIZE)
		return true;
	dlist_foreach(each, &txn->subtxns)
		if (rbtxn_is_serialized(dlist_container(ReorderBufferTXN, node, each.cur)))
			return true;
	return false;
}

/* A reader that has had to start again names a mark.  Any large transaction that is open there may be the cause, so it must end first. */
void
tm_start_pieces_at_mark(LogicalDecodingContext *ctx, int64 mark)
{
	Pieces	   *pieces = &((Decoder *) ctx->output_plugin_private)->pieces;
	dlist_iter	each;

	if (ctx->streaming || pieces->after < 0 || mark < pieces->after)
		return;
	if (pieces->wanted_from == InvalidXLogRecPtr)
		pieces->wanted_from = ctx->reader->ReadRecPtr;
	dlist_foreach(each, &ctx->reorder->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);

		if (txn->first_lsn < pieces->wanted_from && is_large(txn))
			return;
	}

	/* So far PostgreSQL has not noted which are in the middle of a row.  Each one's next insert or update clears this. */
	dlist_foreach(each, &ctx->reorder->toplevel_by_lsn)
		dlist_container(ReorderBufferTXN, node, each.cur)->txn_flags |= RBTXN_HAS_PARTIAL_CHANGE;
	ctx->streaming = true;
}

/*
 * When PostgreSQL writes a transaction to disk, it flags the parts that had no
 * changes too, but gives them no last position.  After a block it asserts that
 * they have one, while it looks for files that do not exist.
 */
static void
give_last_position(ReorderBufferTXN *txn)
{
	if (rbtxn_is_serialized(txn) && txn->final_lsn == InvalidXLogRecPtr)
		txn->final_lsn = txn->first_lsn;
}

/*
 * A block is read while the catalogs already hold what the transaction did later.  The
 * decoder takes a row's deletion to lie in the future if it has no record of that yet.
 * But before 15.20, 16.16, 17.12 and 18.7 it keeps the records of a savepoint that was
 * rolled back.  A row that the savepoint deleted, and that a later statement deletes
 * again, then seems to be gone in between.  So no block may follow such a rollback.
 * The rule is the same on every version.
 *
 * Call this for each subtransaction of an abort record, just before that is decoded.
 */
void
tm_note_rollback(ReorderBuffer *buffer, TransactionId subxid)
{
	dlist_iter	top;
	dlist_iter	sub;

	if (!ReorderBufferXidHasCatalogChanges(buffer, subxid))
		return;
	dlist_foreach(top, &buffer->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, top.cur);

		dlist_reverse_foreach(sub, &txn->subtxns)
			if (dlist_container(ReorderBufferTXN, node, sub.cur)->xid == subxid)
			{
				txn->output_plugin_private = unconstify(char *, &has_undone_catalog_changes);
				return;
			}
	}
}

static void
require_sound_catalogs(ReorderBufferTXN *txn)
{
	if (txn->output_plugin_private == &has_undone_catalog_changes)
		give_up(txn, "it has rolled back a change of the schema");
}

static void
on_block_start(LogicalDecodingContext *ctx, ReorderBufferTXN *txn)
{
	dlist_iter	each;

	tm_send_records(ctx);
	require_sound_catalogs(txn);
	((Decoder *) ctx->output_plugin_private)->pieces.untracked = NIL;
	give_last_position(txn);

	/*
	 * We are told of the abort only of a subtransaction that has this flag.
	 * PostgreSQL sets it if some of the changes are in memory after the block,
	 * and none is if they were read back from disk in several parts.
	 */
	dlist_foreach(each, &txn->subtxns)
	{
		ReorderBufferTXN *sub = dlist_container(ReorderBufferTXN, node, each.cur);

		if (sub->nentries > 0)
			sub->txn_flags |= RBTXN_IS_STREAMED;
		give_last_position(sub);
	}

	/* Since the last block, others may have filled the caches with rows that this transaction has replaced. */
	for (uint32 i = 0; i < txn->ninvalidations; i++)
		LocalExecuteInvalidationMessage(&txn->invalidations[i]);
}

/*
 * If a look-up in the catalogs finds that the present subtransaction has aborted,
 * PostgreSQL ends the block in the middle of a record, and throws the rest of it
 * away.  That may include news of other transactions' schema changes, without
 * which later rows would be misread.
 */
static void
on_block_stop(LogicalDecodingContext *ctx, ReorderBufferTXN *txn)
{
	Decoder    *decoder = ctx->output_plugin_private;

	if (!HistoricSnapshotActive())
		txn->output_plugin_private = unconstify(char *, &has_lost_changes);
	if (decoder->held != NIL)
		give_up(txn, "a schema change holds back some of its rows");
	Assert(decoder->pieces.whole_length <= decoder->records.len);
	decoder->records.len = decoder->pieces.whole_length;
	decoder->pieces.change_at = InvalidXLogRecPtr;
	tm_send_records(ctx);
}

/* A B stands for changes of one subtransaction, so that an abort takes back all of them or none. */
static void
enter_change(LogicalDecodingContext *ctx, TransactionId subxid, XLogRecPtr lsn)
{
	Decoder    *decoder = ctx->output_plugin_private;

	if (subxid != decoder->pieces.subxid || !TransactionIdIsValid(subxid))
		decoder->began = false;
	decoder->pieces.subxid = subxid;
	decoder->pieces.change_at = lsn;
}

static void
leave_change(LogicalDecodingContext *ctx, ReorderBufferTXN *txn)
{
	Decoder    *decoder = ctx->output_plugin_private;

	decoder->pieces.whole_length = decoder->records.len;
	if (decoder->began && txn->output_plugin_private == NULL)
		txn->output_plugin_private = unconstify(char *, &has_sent_rows);
}

/*
 * The rows of a table without an identity are left out, and no checksum would miss them.
 * If the table had one when the transaction began, only the commit can say for certain
 * that it has none at this point.
 */
static void
require_known_identity(Pieces *pieces, ReorderBufferTXN *txn, Relation rel)
{
	if (txn->ntuplecids == 0 || tm_layout(rel) != NULL || list_member_oid(pieces->untracked, RelationGetRelid(rel)))
		return;
	if (tm_has_registry() && tm_historic_identity_is_replaced(RelationGetRelid(rel)))
		give_up(txn, "it writes to a table whose identity it has taken away");
	pieces->untracked = lappend_oid(pieces->untracked, RelationGetRelid(rel));
}

static void
on_open_change(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, Relation rel, ReorderBufferChange *change)
{
	require_known_identity(&((Decoder *) ctx->output_plugin_private)->pieces, txn, rel);
	enter_change(ctx, change->txn->xid, change->lsn);
	ctx->callbacks.change_cb(ctx, txn, rel, change);
	leave_change(ctx, txn);
}

/* We are given neither the message's subtransaction nor its start.  Its end may be where the next subtransaction starts. */
static void
on_open_message(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, XLogRecPtr end, bool transactional,
				const char *prefix, Size size, const char *content)
{
	enter_change(ctx, InvalidTransactionId, end - 1);
	ctx->callbacks.message_cb(ctx, txn, end, transactional, prefix, size, content);
	leave_change(ctx, txn);
}

/* Each block overwrites txn->origin_id, so the commit record itself must say whether it has a timestamp. */
static void
on_open_commit(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, XLogRecPtr lsn)
{
	Assert(ctx->reader->ReadRecPtr == lsn);
	require_sound_catalogs(txn);
	if (txn->output_plugin_private == &has_lost_changes)
		give_up(txn, "a savepoint was rolled back while it was read");
	if (XLogRecGetOrigin(ctx->reader) == InvalidRepOriginId)
	{
		if (txn->output_plugin_private != NULL || txn->ntuplecids > 0)
			give_up(txn, "it has no timestamp");
		return;
	}
	tm_send_records(ctx);
	tm_wait_until_durable(ctx, txn->end_lsn);
	tm_put_commit(ctx, txn, RECORD_COMMIT);
	tm_send_records(ctx);
}

/* All that a transaction has done since a subtransaction began goes with that subtransaction. */
static void
on_open_abort(LogicalDecodingContext *ctx, ReorderBufferTXN *txn, XLogRecPtr lsn)
{
	Decoder    *decoder = ctx->output_plugin_private;

	tm_send_records(ctx);
	if (txn->toptxn != NULL)
		tm_put_transaction(&decoder->records, RECORD_ABORT, 0, txn->first_lsn, txn->toptxn->xid);
	else
		tm_put_transaction(&decoder->records, RECORD_ABORT, 0, InvalidXLogRecPtr, txn->xid);
	tm_send_records(ctx);
}

void
tm_add_piece_callbacks(OutputPluginCallbacks *callbacks)
{
	callbacks->stream_start_cb = on_block_start;
	callbacks->stream_stop_cb = on_block_stop;
	callbacks->stream_change_cb = on_open_change;
	callbacks->stream_message_cb = on_open_message;
	callbacks->stream_commit_cb = on_open_commit;
	callbacks->stream_abort_cb = on_open_abort;
}
