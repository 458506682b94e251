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
#include "catalog/pg_control.h"
#include "executor/spi.h"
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
	if (strcmp(message->message, prefix) != 0 || message->message_size < 1 + sizeof(big_endian) ||
		message->message[message->prefix_size] != TM_MESSAGE_MARK)
		return 0;
	memcpy(&big_endian, message->message + message->prefix_size + 1, sizeof(big_endian));
	return (int64) pg_ntoh64(big_endian);
}

/* Visits the flushed records from a position on, for as long as "visit" gives true.  It says whether they could be read. */
static bool
read_log(XLogRecPtr start, bool (*visit) (XLogReaderState *, void *), void *arg)
{
	XLogReaderRoutine routine = {read_local_xlog_page_no_wait, wal_segment_open, wal_segment_close};
	ReadLocalXLogPageNoWaitPrivate state = {0};
	XLogRecPtr	end = GetFlushRecPtr(NULL);
	XLogReaderState *reader = XLogReaderAllocate(wal_segment_size, NULL, &routine, &state);
	volatile bool readable = true;

	if (reader == NULL)
		ereport(ERROR, (errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory")));
	PG_TRY();
	{
		XLogBeginRead(reader, start);
		while (reader->EndRecPtr < end)
		{
			char	   *failure = NULL;

			CHECK_FOR_INTERRUPTS();
			if (XLogReadRecord(reader, &failure) == NULL)
			{
				/* The flushed part may end in the middle of a record. */
				readable = state.end_of_wal;
				break;
			}
			if (!visit(reader, arg))
				break;
		}
	}
	PG_FINALLY();
	{
		XLogReaderFree(reader); /* nothing else would close its file */
	}
	PG_END_TRY();
	return readable;
}

typedef struct MarkSearch
{
	int64		ceiling;
	int64		last;
} MarkSearch;

static bool
note_mark(XLogReaderState *record, void *arg)
{
	MarkSearch *search = arg;
	int64		mark = mark_in(record);

	if (mark > search->ceiling)
		return false;
	search->last = Max(search->last, mark);
	return true;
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
	MarkSearch	search = {.ceiling = PG_GETARG_INT64(1)};

	if (RecoveryInProgress() || !tm_is_primary() || !read_log(PG_GETARG_LSN(0), note_mark, &search))
		PG_RETURN_NULL();
	PG_RETURN_INT64(search.last);
}

/* PostgreSQL logs one of these as it shuts down, and first thing after any recovery. */
static bool
follows_a_life(XLogReaderState *record)
{
	uint8		kind = XLogRecGetInfo(record) & ~XLR_INFO_MASK;

	return XLogRecGetRmid(record) == RM_XLOG_ID &&
		(kind == XLOG_CHECKPOINT_SHUTDOWN || kind == XLOG_END_OF_RECOVERY || kind == XLOG_OVERWRITE_CONTRECORD);
}

static bool
note_end_of_life(XLogReaderState *record, void *arg)
{
	XLogRecPtr *reached = arg;

	if (follows_a_life(record))
	{
		tm_shared->last_life_end = *reached;
		return false;
	}
	*reached = record->EndRecPtr;
	return true;
}

/*
 * A server can start and stop without noting a life: in single-user mode, without
 * our library, or only for a moment.  What it logs then takes the place of commits
 * that the disk has lost, and the log would seem to reach them.  So the keeper looks
 * for the last life's own end before the node is loaded.
 *
 * Our slot keeps that part of the log.  If it is gone all the same, the log's end at
 * this start stands, since any lower guess would refuse a sound disk for good.
 */
void
tm_find_end_of_last_life(void)
{
	MemoryContext context = CurrentMemoryContext;
	TupleDesc	columns;
	HeapTuple	row = tm_read_singleton("node", &columns);
	Datum		start;
	bool		isnull;

	/* On a standby the position may be years old. */
	if (row == NULL || strcmp(SPI_getvalue(row, columns, SPI_fnumber(columns, "side")), "primary") != 0)
		return;
	row = tm_read_singleton("clock_ceiling", &columns);
	if (row == NULL)
		return;
	start = SPI_getbinval(row, columns, SPI_fnumber(columns, "marked_by"), &isnull);
	if (isnull)
		return;
	PG_TRY();
	{
		XLogRecPtr	reached = DatumGetLSN(start);

		(void) read_log(reached, note_end_of_life, &reached);
	}
	PG_CATCH();
	{
		/* The reader holds no lock, and has closed its file. */
		MemoryContextSwitchTo(context);
		if (geterrcode() != ERRCODE_UNDEFINED_FILE && geterrcode() != ERRCODE_DATA_CORRUPTED && geterrcode() != ERRCODE_INTERNAL_ERROR)
			PG_RE_THROW();
		FlushErrorState();
	}
	PG_END_TRY();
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

/* Notes whether the agent has refused this server for an old disk.  See tm_report_at_login. */
PG_FUNCTION_INFO_V1(tm_note_refused_disk);
Datum
tm_note_refused_disk(PG_FUNCTION_ARGS)
{
	tm_shared->disk_refused = PG_GETARG_BOOL(0);
	PG_RETURN_VOID();
}

/* At or above every mark that this life has put into the log. */
PG_FUNCTION_INFO_V1(tm_newest_mark);
Datum
tm_newest_mark(PG_FUNCTION_ARGS)
{
	PG_RETURN_INT64(tm_get(&tm_shared->marking));
}
