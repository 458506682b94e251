/*
 * receiver.c
 *		Keeps a replica from following a server whose log is not its own.
 *
 * A leader that comes back with an old disk, or is reverted to a snapshot, writes
 * a second log at the same positions of the same timeline.  Its replica may then
 * hold the only copy of the node's last commits.  PostgreSQL does not notice this.
 * Its WAL receiver asks for the log from the start of a segment, and writes that
 * over what it has.  It also reports its own position at once, which the other
 * server takes for the confirmation of commits that the replica has never seen.
 *
 * So whatever arrives for a position that the replica has already is compared
 * with its own log, and a difference ends the connection before anything is
 * written.  Until all of that has arrived and was equal, the replica confirms
 * nothing.  This needs no agent, and holds from the server's first second.
 *
 * Only whole, valid records count as the replica's own.  A torn or damaged end
 * of its log is fetched again, as it is without Tidemark.
 *
 * journal/bugs/B401-a-replica-follows-an-old-disk.md has the other designs.
 */
#include "postgres.h"

#include <fcntl.h>
#include <unistd.h>

#include "access/xlog_internal.h"
#include "access/xlogrecovery.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "port/pg_bswap.h"
#include "replication/walreceiver.h"
#include "storage/fd.h"

#include "node/node.h"

/* Two messages of the streaming protocol.  Each has its kind in the first byte, and then numbers of 8 bytes. */
#define LOG_DATA			'w'	/* its start, the sender's end, a time; then the log */
#define LOG_DATA_HEADER		(1 + 3 * sizeof(uint64))
#define STATUS_UPDATE		'r'	/* the positions written, flushed and replayed; then more */
#define STATUS_POSITIONS	(3 * sizeof(uint64))

static WalReceiverFunctionsType next;
static WalReceiverFunctionsType ours;

/* A stretch of this server's own log. */
typedef struct OwnLog
{
	TimeLineID	timeline;		/* in the names of its files */
	XLogRecPtr	end;
} OwnLog;

/* What the present stream must still repeat.  Its end is 0 if that is nothing. */
static OwnLog unmatched;

/* Reads within one segment.  It gives false if the server has no such file. */
static bool
read_own_log(TimeLineID timeline, XLogRecPtr start, char *buffer, int size)
{
	char		path[MAXPGPATH];
	XLogSegNo	segment;
	int			file;

	XLByteToSeg(start, segment, wal_segment_size);
	XLogFilePath(path, timeline, segment, wal_segment_size);
	file = BasicOpenFile(path, O_RDONLY | PG_BINARY);
	if (file < 0 && errno == ENOENT)
		return false;
	if (file >= 0)
		errno = EIO;			/* for a file that is too short */
	if (file < 0 || pread(file, buffer, size, XLogSegmentOffset(start, wal_segment_size)) != size)
		ereport(ERROR, (errcode_for_file_access(), errmsg("could not read file \"%s\": %m", path)));
	close(file);
	return true;
}

/* Beyond what was received, a recycled file has old records that look valid. */
static int
read_received_page(XLogReaderState *reader, XLogRecPtr page, int needed, XLogRecPtr record, char *buffer)
{
	OwnLog	   *received = reader->private_data;

	if (page + needed > received->end || !read_own_log(received->timeline, page, buffer, XLOG_BLCKSZ))
		return -1;
	return Min(received->end - page, XLOG_BLCKSZ);
}

/* The end of the last valid record that was received after "start", or else "start". */
static XLogRecPtr
end_of_records(XLogRecPtr start, OwnLog *received)
{
	XLogReaderState *reader = XLogReaderAllocate(wal_segment_size, NULL, XL_ROUTINE(.page_read = read_received_page), received);
	XLogRecPtr	end = start;
	char	   *failure;

	if (reader == NULL)
		ereport(ERROR, (errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory")));
	if (start % XLOG_BLCKSZ == 0)
		start += XLogSegmentOffset(start, wal_segment_size) == 0 ? SizeOfXLogLongPHD : SizeOfXLogShortPHD;
	XLogBeginRead(reader, start);
	while (XLogReadRecord(reader, &failure) != NULL)
		end = reader->EndRecPtr;
	XLogReaderFree(reader);
	/* A record that switches files ends with its segment, whose rest may not have come. */
	return Min(end, received->end);
}

/*
 * As a rule a stream starts only once all valid records have been replayed.  But
 * after a change of primary_conninfo, replay can be far behind what was confirmed.
 */
static OwnLog
find_own_log(TimeLineID streamed)
{
	OwnLog		replayed;
	OwnLog		received;
	XLogRecPtr	end;

	replayed.end = GetXLogReplayRecPtr(&replayed.timeline);
	received.end = GetWalRcvFlushRecPtr(NULL, &received.timeline);
	if (replayed.end == InvalidXLogRecPtr || received.timeline != streamed || received.end <= replayed.end)
		return replayed;
	end = end_of_records(replayed.end, &received);
	return end > replayed.end ? (OwnLog) {streamed, end} : replayed;
}

static bool
start_streaming(WalReceiverConn *connection, const WalRcvStreamOptions *options)
{
	if (!options->logical)
	{
		unmatched = find_own_log(options->proto.physical.startpointTLI);
		if (unmatched.end <= options->startpoint)
			unmatched.end = InvalidXLogRecPtr;
	}
	return (next.walrcv_startstreaming) (connection, options);
}

static void
require_same_log(XLogRecPtr position, const char *log, int size)
{
	XLogRecPtr	end = Min(position + size, unmatched.end);

	while (position < end)
	{
		PGAlignedXLogBlock own;
		int			part = Min(end - position, XLOG_BLCKSZ - position % XLOG_BLCKSZ);

		if (read_own_log(unmatched.timeline, position, own.data, part) && memcmp(own.data, log, part) != 0)
		{
			for (int i = 0; own.data[i] == log[i]; i++)
				position++;
			ereport(ERROR,
					(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
					 errmsg("refusing to follow a server whose WAL differs from this replica's"),
					 errdetail("They differ at %X/%X on timeline %u, and this replica's WAL ends at %X/%X. "
							   "That server may have an old disk, and this replica the only copy of the last commits.",
							   LSN_FORMAT_ARGS(position), unmatched.timeline, LSN_FORMAT_ARGS(unmatched.end)),
					 errhint("If \"tidemark status\" shows that server as the node's leader, make this replica anew from a base backup. "
							 "If it shows an old disk, promote this replica.")));
		}
		position += part;
		log += part;
	}
	if (end == unmatched.end)
		unmatched.end = InvalidXLogRecPtr;
}

static int
receive(WalReceiverConn *connection, char **message, pgsocket *socket)
{
	int			size = (next.walrcv_receive) (connection, message, socket);
	uint64		start;

	if (MyBackendType != B_WAL_RECEIVER || size <= (int) LOG_DATA_HEADER || **message != LOG_DATA)
		return size;
	memcpy(&start, *message + 1, sizeof(start));
	if (unmatched.end != InvalidXLogRecPtr)
		require_same_log(pg_ntoh64(start), *message + LOG_DATA_HEADER, size - LOG_DATA_HEADER);
	tm_note_received(pg_ntoh64(start), *message + LOG_DATA_HEADER, size - LOG_DATA_HEADER);
	return size;
}

/* A status without positions keeps the connection alive, and releases no commit. */
static void
send_message(WalReceiverConn *connection, const char *message, int size)
{
	char	   *blank;

	if (unmatched.end == InvalidXLogRecPtr || size <= (int) STATUS_POSITIONS || *message != STATUS_UPDATE)
	{
		(next.walrcv_send) (connection, message, size);
		return;
	}
	blank = memcpy(palloc(size), message, size);
	memset(blank + 1, 0, STATUS_POSITIONS);
	(next.walrcv_send) (connection, blank, size);
	pfree(blank);
}

static WalReceiverConn *
connect_to_leader(TM_WALRCV_CONNECT_PARAMETERS)
{
	if (MyBackendType == B_WAL_RECEIVER)
	{
		tm_state_life();
		tm_state_incarnation();
	}
	return (next.walrcv_connect) (TM_WALRCV_CONNECT_ARGUMENTS);
}

/* No hook runs in a WAL receiver before it connects.  So the postmaster loads its library, and the receiver inherits our table. */
void
tm_receiver_init(void)
{
	load_file("libpqwalreceiver", false);
	ours = next = *WalReceiverFunctions;
	ours.walrcv_connect = connect_to_leader;
	ours.walrcv_startstreaming = start_streaming;
	ours.walrcv_receive = receive;
	ours.walrcv_send = send_message;
	WalReceiverFunctions = &ours;
}
