/*
 * lives.c
 *		How far the log of the server's last life reaches.
 *
 * A disk that has lost the end of its log looks like one that merely crashed.
 * The ceiling cannot tell them apart, because it is written a second ahead.
 * The last mark can: no sync point and no secured watermark lies beyond the
 * last mark that a node has logged.
 *
 * Each update of the ceiling stores a position in the log and the newest mark
 * up to there (sql/40_role.sql).  So the next life has only a quarter of a
 * second of WAL to read for the rest.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "access/xlogutils.h"
#include "miscadmin.h"
#include "port/pg_bswap.h"
#include "replication/message.h"
#include "utils/pg_lsn.h"

#include "node/node.h"
#include "workers/workers.h"

/* The timestamp in a record that is one of our marks, or else 0. */
static int64
mark_in(XLogReaderState *record)
{
	xl_logical_message *message = (xl_logical_message *) XLogRecGetData(record);
	char		prefix[TM_PREFIX_SIZE];
	uint64		big_endian;

	if (XLogRecGetRmid(record) != RM_LOGICALMSG_ID || OidIsValid(message->dbId))
		return 0;
	tm_format_message_prefix(prefix);
	if (strcmp(message->message, prefix) != 0 || message->message_size != 1 + sizeof(big_endian) ||
		message->message[message->prefix_size] != TM_MESSAGE_MARK)
		return 0;
	memcpy(&big_endian, message->message + message->prefix_size + 1, sizeof(big_endian));
	return (int64) pg_ntoh64(big_endian);
}

/*
 * Gives the last mark from a position on that is not above a ceiling, or 0 if
 * there is none.  Higher marks are those of a later life.  It gives NULL if the
 * log cannot be read, and on a server that is not a primary, where the position
 * may be years old.
 */
PG_FUNCTION_INFO_V1(tm_last_mark_since);
Datum
tm_last_mark_since(PG_FUNCTION_ARGS)
{
	XLogRecPtr	start = PG_GETARG_LSN(0);
	int64		ceiling = PG_GETARG_INT64(1);
	XLogReaderRoutine routine = {read_local_xlog_page_no_wait, wal_segment_open, wal_segment_close};
	ReadLocalXLogPageNoWaitPrivate state = {0};
	XLogReaderState *reader;
	XLogRecPtr	end;
	int64		last = 0;
	bool		readable = true;

	if (RecoveryInProgress() || !tm_is_primary())
		PG_RETURN_NULL();
	end = GetFlushRecPtr(NULL);
	reader = XLogReaderAllocate(wal_segment_size, NULL, &routine, &state);
	if (reader == NULL)
		ereport(ERROR, (errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory")));
	PG_TRY();
	{
		XLogBeginRead(reader, start);
		while (reader->EndRecPtr < end)
		{
			char	   *failure = NULL;
			int64		mark;

			CHECK_FOR_INTERRUPTS();
			if (XLogReadRecord(reader, &failure) == NULL)
			{
				/* The flushed part may end in the middle of a record. */
				readable = state.end_of_wal;
				break;
			}
			mark = mark_in(reader);
			if (mark > ceiling)
				break;
			last = Max(last, mark);
		}
	}
	PG_FINALLY();
	{
		XLogReaderFree(reader); /* nothing else would close its file */
	}
	PG_END_TRY();
	if (!readable)
		PG_RETURN_NULL();
	PG_RETURN_INT64(last);
}

/* The timeline of the last record that a replica has replayed. */
PG_FUNCTION_INFO_V1(tm_replayed_timeline);
Datum
tm_replayed_timeline(PG_FUNCTION_ARGS)
{
	TimeLineID	timeline;

	GetXLogReplayRecPtr(&timeline);
	PG_RETURN_INT64(timeline);
}

/* With true, notes that this life has been admitted as its node's leader.  It says whether that is so. */
PG_FUNCTION_INFO_V1(tm_admitted);
Datum
tm_admitted(PG_FUNCTION_ARGS)
{
	if (PG_GETARG_BOOL(0))
		tm_shared->admitted = true;
	PG_RETURN_BOOL(tm_shared->admitted);
}

/* At or above every mark that this life has put into the log. */
PG_FUNCTION_INFO_V1(tm_newest_mark);
Datum
tm_newest_mark(PG_FUNCTION_ARGS)
{
	PG_RETURN_INT64(tm_get(&tm_shared->marking));
}
