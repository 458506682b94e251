/*
 * room.c
 *		How much room a disk of the server has left.
 *
 * The agent cannot always see the server's disks, so it asks the server.
 */
#include "postgres.h"

#include <sys/statvfs.h>

#include "fmgr.h"
#include "utils/builtins.h"

#include "copy/copy.h"

/* The bytes that are free on the disk which holds a file or a folder. */
PG_FUNCTION_INFO_V1(tidemark_free_bytes);
Datum
tidemark_free_bytes(PG_FUNCTION_ARGS)
{
	char	   *path = text_to_cstring(PG_GETARG_TEXT_PP(0));
	struct statvfs disk;

	if (statvfs(path, &disk) != 0)
		ereport(ERROR,
				(errcode_for_file_access(),
				 errmsg("could not find the free space of \"%s\": %m", path)));
	/* Some file systems report no size at all. */
	if (disk.f_blocks == 0)
		PG_RETURN_INT64(PG_INT64_MAX);
	PG_RETURN_INT64((int64) disk.f_bavail * disk.f_frsize);
}
