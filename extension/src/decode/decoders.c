/*
 * decoders.c
 *		Decides what each reader of the log is shown of Tidemark.
 *
 * Our plugin gets our messages and nobody else's.  Other plugins get none of
 * ours (see node/message.c), and see our commits as they would without the
 * extension.  Both are done by editing this process's copy of a record, just
 * before PostgreSQL decodes it.  The table of resource managers is the only place
 * where that is possible: no callback of a plugin comes early enough.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog_internal.h"
#include "miscadmin.h"
#include "replication/decode.h"
#include "replication/message.h"
#include "replication/origin.h"
#include "replication/snapbuild.h"
#include "utils/inval.h"

#include "commit/commit.h"
#include "decode/decode.h"
#include "node/node.h"

/* About what 500 new tables send. */
#define INVALIDATIONS_PER_RESET 50000

static void (*next_decode_message) (LogicalDecodingContext *, XLogRecordBuffer *);
static void (*next_decode_transaction) (LogicalDecodingContext *, XLogRecordBuffer *);

static bool
is_own_message(const xl_logical_message *message)
{
	char		prefix[TM_PREFIX_SIZE];

	if (OidIsValid(message->dbId))
		return false;
	tm_format_message_prefix(prefix);
	return strcmp(message->message, prefix) == 0;
}

static void
decode_message(LogicalDecodingContext *ctx, XLogRecordBuffer *record)
{
	if (tm_is_our_decoder(ctx))
	{
		xl_logical_message *message = (xl_logical_message *) XLogRecGetData(record->record);

		Assert(XLogRecGetDataLen(record->record) >= SizeOfLogicalMessage);
		message->dbId = is_own_message(message) ? MyDatabaseId : InvalidOid;
	}
	next_decode_message(ctx, record);
}

/*
 * PostgreSQL keeps a map from files to relations for decoding, and goes through all of
 * it for each invalidation.  A migration that visits thousands of tables would take
 * quadratic time.  The map can be emptied only together with all other caches.
 */
static void
keep_caches_small(int invalidations)
{
	static int64 since_reset;

	if ((since_reset += invalidations) < INVALIDATIONS_PER_RESET)
		return;
	since_reset = 0;
	InvalidateSystemCaches();
}

/* Gives true for the commit of a transaction that changed a catalog. */
static bool
prepare_commit(LogicalDecodingContext *ctx, XLogReaderState *record)
{
	uint8		operation = XLogRecGetInfo(record) & XLOG_XACT_OPMASK;
	xl_xact_parsed_commit commit;
	TransactionId xid;

	if (operation != XLOG_XACT_COMMIT && operation != XLOG_XACT_COMMIT_PREPARED)
		return false;
	ParseCommitRecord(XLogRecGetInfo(record), (xl_xact_commit *) XLogRecGetData(record), &commit);
	xid = operation == XLOG_XACT_COMMIT ? XLogRecGetXid(record) : commit.twophase_xid;
	keep_caches_small(commit.nmsgs);
	tm_check_commit_record(ctx, xid, &commit);
	tm_forget_replaced_catalog_rows(ctx->reorder, xid);
	return commit.nmsgs > 0;
}

static void
prepare_abort(LogicalDecodingContext *ctx, XLogReaderState *record)
{
	xl_xact_parsed_abort aborted;

	if ((XLogRecGetInfo(record) & XLOG_XACT_OPMASK) != XLOG_XACT_ABORT)
		return;
	ParseAbortRecord(XLogRecGetInfo(record), (xl_xact_abort *) XLogRecGetData(record), &aborted);
	tm_note_rollback(ctx->reorder, XLogRecGetXid(record));
	for (int i = 0; i < aborted.nsubxacts; i++)
		tm_note_rollback(ctx->reorder, aborted.subxacts[i]);
}

/* A slot that is being made or advanced gives out nothing, nor one that reads again what its consumer has confirmed. */
static bool
may_give_out(LogicalDecodingContext *ctx, XLogRecordBuffer *record)
{
	uint8		operation = XLogRecGetInfo(record->record) & XLOG_XACT_OPMASK;

	return (operation == XLOG_XACT_COMMIT || operation == XLOG_XACT_COMMIT_PREPARED || operation == XLOG_XACT_PREPARE) && !ctx->fast_forward &&
		SnapBuildCurrentState(ctx->snapshot_builder) == SNAPBUILD_CONSISTENT && !SnapBuildXactNeedsSkip(ctx->snapshot_builder, record->origptr);
}

/*
 * A commit carries its timestamp as if it had come from another server, with
 * the origin DoNotReplicateId.  pgoutput asserts that it never sees that one,
 * and a consumer that asks only for local changes would be sent nothing at all.
 */
static void
decode_transaction(LogicalDecodingContext *ctx, XLogRecordBuffer *record)
{
	bool		adds_snapshots = false;

	if (tm_is_our_decoder(ctx))
	{
		adds_snapshots = prepare_commit(ctx, record->record);
		prepare_abort(ctx, record->record);
	}
	else
	{
		if (may_give_out(ctx, record))
			tm_finding_before_decoding(record->endptr);
		tm_watch_for_retirement(ctx);
		tm_watch_for_applied(ctx);
		if (XLogRecGetOrigin(record->record) == DoNotReplicateId)
			record->record->record->record_origin = InvalidRepOriginId;
	}
	next_decode_transaction(ctx, record);
	if (adds_snapshots)
		tm_drop_unused_snapshots(ctx->reorder);
}

void
tm_decoders_init(void)
{
	next_decode_message = RmgrTable[RM_LOGICALMSG_ID].rm_decode;
	RmgrTable[RM_LOGICALMSG_ID].rm_decode = decode_message;
	next_decode_transaction = RmgrTable[RM_XACT_ID].rm_decode;
	RmgrTable[RM_XACT_ID].rm_decode = decode_transaction;
}
