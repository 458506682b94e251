/*
 * own_log.c
 *		Reads the WAL that a replica has in pg_wal.
 *
 * It may be the only copy of the node's last commits.  So whatever would replace
 * it is compared with it first: see receiver.c and archived.c.
 */
#include "postgres.h"

#include <fcntl.h>
#include <unistd.h>

#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "storage/fd.h"

#include "node/own_log.h"

/* Reads within one segment.  It gives false if the server has no such file, or the file ends too early. */
bool
tm_read_own_log(TimeLineID timeline, XLogRecPtr start, char *buffer, int size)
{
	char		path[MAXPGPATH];
	XLogSegNo	segment;
	int			file;
	ssize_t		got = -1;

	XLByteToSeg(start, segment, wal_segment_size);
	XLogFilePath(path, timeline, segment, wal_segment_size);
	file = BasicOpenFile(path, O_RDONLY | PG_BINARY);
	if (file < 0 && errno == ENOENT)
		return false;
	if (file >= 0)
		got = pread(file, buffer, size, XLogSegmentOffset(start, wal_segment_size));
	if (got < 0)
		ereport(ERROR, (errcode_for_file_access(), errmsg("could not read file \"%s\": %m", path)));
	close(file);
	return got == size;
}

/* Beyond what was received, a recycled file has old records that look valid. */
static int
read_page(XLogReaderState *reader, XLogRecPtr page, int needed, XLogRecPtr record, char *buffer)
{
	TmOwnLog   *log = reader->private_data;

	if (page + needed > log->end || !tm_read_own_log(log->timeline, page, buffer, XLOG_BLCKSZ))
		return -1;
	return Min(log->end - page, XLOG_BLCKSZ);
}

/* The caller frees the reader, and keeps "log" until then. */
XLogReaderState *
tm_own_log_reader(TmOwnLog *log)
{
	XLogReaderState *reader = XLogReaderAllocate(wal_segment_size, NULL, XL_ROUTINE(.page_read = read_page), log);

	if (reader == NULL)
		ereport(ERROR, (errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory")));
	return reader;
}
