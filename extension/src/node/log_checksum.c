/*
 * log_checksum.c
 *		Tells two logs apart that reach the same position.
 *
 * A machine that is taken back with its memory goes on as the same life of its
 * server, and soon writes as much log as it has lost.  While it runs, the nonces of
 * serial.c show that.  If it restarts before it has reached anybody, those are gone,
 * and its log reaches every position that its partner and etcd have heard of.
 *
 * So each of them also hears a checksum of the log's last page, up to that position.
 * Commits and marks have timestamps in microseconds, so two runs do not write the
 * same page.  Any disk of the node can compute the checksum again.
 *
 * It has 16 bits, because a note carries it within its signature (partner.c).  It is
 * keyed, since checksums of ever longer parts would spell out the page.
 */
#include "postgres.h"

#include <fcntl.h>
#include <unistd.h>

#include "access/timeline.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "fmgr.h"
#include "port/pg_crc32c.h"

#include "node/node.h"

/* The file is there, and has no page of the log at that place.  No note has this for a checksum. */
#define NO_SUCH_PAGE	(-1)

/* It raises no error, and gives 0 with errno set if the file cannot be read. */
static int
checksum_on(TimeLineID timeline, XLogRecPtr through)
{
	XLogRecPtr	start = TYPEALIGN64(XLOG_BLCKSZ, through) - XLOG_BLCKSZ;
	PGAlignedXLogBlock page;
	char		path[MAXPGPATH];
	XLogSegNo	segment;
	int			file;
	bool		complete;
	int64		keyed;
	struct
	{
		char		purpose[24];
		uint64		through;
		uint64		crc;
	}			text = {"tidemark log's checksum", through};
	pg_crc32c	crc;

	XLByteToSeg(start, segment, wal_segment_size);
	XLogFilePath(path, timeline, segment, wal_segment_size);
	file = open(path, O_RDONLY | O_CLOEXEC);
	if (file < 0)
		return 0;
	errno = EIO;				/* for a file that is too short */
	complete = pread(file, page.data, XLOG_BLCKSZ, XLogSegmentOffset(start, wal_segment_size)) == XLOG_BLCKSZ;
	close(file);
	if (!complete)
		return 0;
	if (((XLogPageHeader) page.data)->xlp_pageaddr != start)
	{
		errno = ENOENT;			/* if it has been recycled just now */
		return segment <= XLogGetLastRemovedSegno() ? 0 : NO_SUCH_PAGE;
	}
	INIT_CRC32C(crc);
	COMP_CRC32C(crc, page.data, through - start);
	text.crc = crc;
	return tm_sign(&text, sizeof(text), &keyed) ? 1 + (uint64) keyed % TM_LOG_CHECKSUM_MASK : 0;
}

/*
 * The checksum for a note, or 0 if there is none.  An idle server's last commit
 * may lie in a file that is gone.  It raises no error.
 */
int
tm_log_checksum(XLogRecPtr through)
{
	static XLogRecPtr last_through;
	static int	last;
	TimeLineID	timeline;

	if (through == last_through)
		return last;
	if (through == InvalidXLogRecPtr || RecoveryInProgress() || through > GetFlushRecPtr(&timeline))
		return 0;
	last = checksum_on(timeline, through);
	last = Max(last, 0);
	last_through = through;
	return last;
}

/*
 * log_checksum(through) is for a position that may lie on an earlier timeline.  A
 * timeline's first file has a copy of the part before it.
 *
 * It gives 0 if the file is gone.  A second run of a life cannot have removed it, because
 * the slot keeps all that the standby lacks, and no stream opens from that run.
 */
PG_FUNCTION_INFO_V1(tm_checksum_of_log);
Datum
tm_checksum_of_log(PG_FUNCTION_ARGS)
{
	XLogRecPtr	through = PG_GETARG_INT64(0);
	TimeLineID	newest;
	ListCell   *cell;

	if (through == InvalidXLogRecPtr || RecoveryInProgress() || through > GetFlushRecPtr(&newest))
		PG_RETURN_INT32(0);
	foreach(cell, readTimeLineHistory(newest))
	{
		TimeLineHistoryEntry *timeline = lfirst(cell);
		int			checksum = checksum_on(timeline->tli, through);

		if (checksum != 0)
			PG_RETURN_INT32(checksum);
		if (errno != ENOENT)
			ereport(ERROR, (errcode_for_file_access(), errmsg("could not read the WAL before %X/%X: %m", LSN_FORMAT_ARGS(through))));
		if (timeline->begin < through)
			break;
	}
	PG_RETURN_INT32(0);
}
