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
 * of its log is fetched again, as it is without Tidemark.  archived.c does the same
 * for what comes from a WAL archive.
 *
 * journal/bugs/B401-a-replica-follows-an-old-disk.md has the other designs.
 */
#include "postgres.h"

#include "access/xlog_internal.h"
#include "access/xlogrecovery.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "port/pg_bswap.h"
#include "replication/walreceiver.h"

#include "node/node.h"
#include "node/own_log.h"

/* Two messages of the streaming protocol.  Each has its kind in the first byte, and then numbers of 8 bytes. */
#define LOG_DATA			'w'	/* its start, the sender's end, a time; then the log */
#define LOG_DATA_HEADER		(1 + 3 * sizeof(uint64))
#define STATUS_UPDATE		'r'	/* the positions written, flushed and replayed; then more */
#define STATUS_POSITIONS	(3 * sizeof(uint64))

static WalReceiverFunctionsType next;
static WalReceiverFunctionsType ours;

/* What the present stream must still repeat.  Its end is 0 if that is nothing. */
static TmOwnLog unmatched;

/* Where the receiver wants the stream to begin, while we have it begin earlier.  Else it is 0. */
static XLogRecPtr wanted_from;

/* The end of the last valid record that was received after "start", or else "start". */
static XLogRecPtr
end_of_records(XLogRecPtr start, TmOwnLog *received)
{
	XLogReaderState *reader = tm_own_log_reader(received);
	XLogRecPtr	end = start;
	char	   *failure;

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
static TmOwnLog
find_own_log(TimeLineID streamed)
{
	TmOwnLog	replayed;
	TmOwnLog	received;
	XLogRecPtr	end;

	replayed.end = GetXLogReplayRecPtr(&replayed.timeline);
	received.end = GetWalRcvFlushRecPtr(NULL, &received.timeline);
	if (replayed.end == InvalidXLogRecPtr || received.timeline != streamed || received.end <= replayed.end)
		return replayed;
	end = end_of_records(replayed.end, &received);
	return end > replayed.end ? (TmOwnLog) {streamed, end} : replayed;
}

/* After a record that switches files, the rest of the segment has no pages.  It gives 0 if the file is gone. */
static XLogRecPtr
last_page_before(TimeLineID timeline, XLogRecPtr segment_end)
{
	for (XLogRecPtr page = segment_end - XLOG_BLCKSZ; page > 0 && page >= segment_end - wal_segment_size; page -= XLOG_BLCKSZ)
	{
		XLogPageHeaderData header;

		if (!tm_read_own_log(timeline, page, (char *) &header, sizeof(header)))
			break;
		if (header.xlp_pageaddr == page)
			return page;
	}
	return InvalidXLogRecPtr;
}

/*
 * If the replica's log ends with a segment, the receiver asks for nothing that could
 * be compared.  So we ask for that segment's last page too.  A sound leader may have
 * removed it, and then ends the stream before any data.  The next stream does without.
 */
static bool
start_streaming(WalReceiverConn *connection, const WalRcvStreamOptions *options)
{
	WalRcvStreamOptions earlier = *options;

	if (options->logical)
		return (next.walrcv_startstreaming) (connection, options);
	wanted_from = InvalidXLogRecPtr;
	unmatched = find_own_log(options->proto.physical.startpointTLI);
	if (unmatched.end == options->startpoint && unmatched.timeline == options->proto.physical.startpointTLI &&
		tm_shared->unanswered_before != options->startpoint)
	{
		XLogRecPtr	page = last_page_before(unmatched.timeline, options->startpoint);

		if (page != InvalidXLogRecPtr)
		{
			tm_shared->unanswered_before = wanted_from = options->startpoint;
			earlier.startpoint = page;
			unmatched.end = page + XLOG_BLCKSZ;
		}
	}
	if (unmatched.end <= earlier.startpoint)
		unmatched.end = InvalidXLogRecPtr;
	return (next.walrcv_startstreaming) (connection, &earlier);
}

static void
require_same_log(XLogRecPtr position, const char *log, int size)
{
	XLogRecPtr	end = Min(position + size, unmatched.end);

	while (position < end)
	{
		PGAlignedXLogBlock own;
		int			part = Min(end - position, XLOG_BLCKSZ - position % XLOG_BLCKSZ);

		if (tm_read_own_log(unmatched.timeline, position, own.data, part) && memcmp(own.data, log, part) != 0)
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

/* Cuts off the start of a message's log, and gives the size of what is left. */
static int
skip_to(XLogRecPtr position, XLogRecPtr start, char **message, int size)
{
	uint64		big_endian = pg_hton64(position);

	*message = memmove(*message + (position - start), *message, LOG_DATA_HEADER);
	memcpy(*message + 1, &big_endian, sizeof(big_endian));
	return size - (position - start);
}

static int
receive(WalReceiverConn *connection, char **message, pgsocket *socket)
{
	int			size;
	uint64		start;

	do
	{
		size = (next.walrcv_receive) (connection, message, socket);
		if (MyBackendType != B_WAL_RECEIVER || size <= (int) LOG_DATA_HEADER || **message != LOG_DATA)
			return size;
		memcpy(&start, *message + 1, sizeof(start));
		start = pg_ntoh64(start);
		if (wanted_from != InvalidXLogRecPtr)
			tm_shared->unanswered_before = InvalidXLogRecPtr;
		if (unmatched.end != InvalidXLogRecPtr)
			require_same_log(start, *message + LOG_DATA_HEADER, size - LOG_DATA_HEADER);
	} while (start + (size - LOG_DATA_HEADER) <= wanted_from);
	if (start < wanted_from)
	{
		size = skip_to(wanted_from, start, message, size);
		start = wanted_from;
	}
	wanted_from = InvalidXLogRecPtr;
	tm_note_received(start, *message + LOG_DATA_HEADER, size - LOG_DATA_HEADER);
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
