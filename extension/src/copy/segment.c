/*
 * segment.c
 *		Gives a replica WAL from before its base backup.
 *
 * A failover tool copies the leader's slot to a new replica, but the slot
 * restarts before the oldest segment that the replica was given.  The agent
 * brings the others.  Recovery is past them, so only decoding reads them.
 */
#include "postgres.h"

#include <sys/stat.h>

#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "access/xlogarchive.h"
#include "access/xlogrecovery.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/fd.h"
#include "utils/builtins.h"

#include "copy/copy.h"

/* Is this the whole segment of that number, and of this system? */
static bool
is_segment(bytea *content, XLogSegNo number)
{
	XLogLongPageHeaderData header;

	if (VARSIZE_ANY_EXHDR(content) != wal_segment_size)
		return false;
	memcpy(&header, VARDATA_ANY(content), sizeof(header));
	return header.std.xlp_magic == XLOG_PAGE_MAGIC &&
		header.std.xlp_pageaddr == number * wal_segment_size &&
		header.xlp_sysid == GetSystemIdentifier();
}

PG_FUNCTION_INFO_V1(tidemark_keep_slot_segment);
Datum
tidemark_keep_slot_segment(PG_FUNCTION_ARGS)
{
	char	   *name = text_to_cstring(PG_GETARG_TEXT_PP(0));
	bytea	   *content = PG_GETARG_BYTEA_PP(1);
	char	   *path = psprintf(XLOGDIR "/%s", name);

	/* The server removes files of this name when it recovers from a crash. */
	char	   *partial = psprintf(XLOGDIR "/xlogtemp.%d", MyProcPid);
	TimeLineID	timeline;
	XLogSegNo	number = 0;
	struct stat existing;
	FILE	   *file;

	if (IsXLogFileName(name))
		XLogFromFileName(name, &timeline, &number, wal_segment_size);
	if (number == 0 || !is_segment(content, number))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot keep \"%s\": it is not that segment of this system's WAL", name)));
	if (!RecoveryInProgress() || number >= GetXLogReplayRecPtr(NULL) / wal_segment_size)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot keep \"%s\": this is not a replica that has replayed beyond it", name)));
	if (stat(path, &existing) == 0)
		PG_RETURN_VOID();

	file = AllocateFile(partial, PG_BINARY_W);
	if (file == NULL || fwrite(VARDATA_ANY(content), wal_segment_size, 1, file) != 1 || FreeFile(file) != 0)
	{
		int			cause = errno;

		(void) remove(partial);
		errno = cause;
		ereport(ERROR, (errcode_for_file_access(), errmsg("could not write file \"%s\": %m", partial)));
	}
	/* Archiving it is the leader's job, and a second try may fail for ever. */
	XLogArchiveForceDone(name);
	(void) durable_rename(partial, path, ERROR);
	PG_RETURN_VOID();
}
