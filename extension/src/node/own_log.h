/*
 * own_log.h
 *		Reads the WAL that a replica has in pg_wal.
 */
#ifndef TIDEMARK_OWN_LOG_H
#define TIDEMARK_OWN_LOG_H

#include "access/xlogreader.h"

/* A stretch of this server's own log. */
typedef struct TmOwnLog
{
	TimeLineID	timeline;		/* in the names of its files */
	XLogRecPtr	end;
} TmOwnLog;

extern bool tm_read_own_log(TimeLineID timeline, XLogRecPtr start, char *buffer, int size);
extern XLogReaderState *tm_own_log_reader(TmOwnLog *log);

#endif
