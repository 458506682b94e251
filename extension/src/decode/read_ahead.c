/*
 * read_ahead.c
 *		Lets our WAL sender decode a run of records without polling its client.
 *
 * A WAL sender looks for its client's replies, with a system call, before
 * every record of the log.  A bulk statement writes several records for each
 * row, and those calls took about as long as decoding the rows did.  So after
 * a heap record we decode the records that follow it ourselves, exactly as the
 * sender's own loop would.  That loop takes its position from the reader
 * afterwards, and uses nothing else of the record that it began with.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "replication/decode.h"
#include "replication/walsender.h"

#include "decode/decode.h"

/* Well under a millisecond of work, so replies and signals are not kept waiting. */
#define RECORDS_PER_POLL 128

static void (*next_decode_heap) (LogicalDecodingContext *, XLogRecordBuffer *);
static bool reading_ahead;

static void
read_ahead(LogicalDecodingContext *ctx)
{
	XLogRecPtr	flushed = GetFlushRecPtr(NULL);

	for (int i = 0; i < RECORDS_PER_POLL && ctx->reader->EndRecPtr < flushed; i++)
	{
		char	   *failure = NULL;
		XLogRecord *record = XLogReadRecord(ctx->reader, &failure);

		if (failure != NULL)
			elog(ERROR, "could not read the next record of the log: %s", failure);
		if (record == NULL)
			return;				/* the server is shutting down */
		LogicalDecodingProcessRecord(ctx, ctx->reader);
	}
}

static void
decode_heap(LogicalDecodingContext *ctx, XLogRecordBuffer *record)
{
	next_decode_heap(ctx, record);

	/* Only the stream to the twin.  A SQL function runs in a transaction, and may have been told where to stop. */
	if (reading_ahead || !ctx->streaming || !am_walsender || !tm_is_our_decoder(ctx) || IsTransactionState() || RecoveryInProgress())
		return;
	reading_ahead = true;
	PG_TRY();
	{
		read_ahead(ctx);
	}
	PG_FINALLY();
	{
		reading_ahead = false;
	}
	PG_END_TRY();
}

/* This must come after every other hook on heap records, since the record is gone when it returns. */
void
tm_read_ahead_init(void)
{
	next_decode_heap = RmgrTable[RM_HEAP_ID].rm_decode;
	RmgrTable[RM_HEAP_ID].rm_decode = decode_heap;
}
