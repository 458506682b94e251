/*
 * archived.c
 *		Keeps restore_command from replacing a replica's log with another.
 *
 * A leader that comes back with an old disk writes a second log at the same
 * positions, and archives it.  The archive takes that segment, since the true one
 * was never finished.  A replica asks the archive before it looks into pg_wal, at
 * each start and after each failed stream, and renames what it gets over its own
 * file.  That file may be the only copy of the node's last commits.
 *
 * So a fetched segment is compared with the replica's own.  If they first differ
 * within a whole, valid record of the replica, the fetched one is thrown away.
 * As in receiver.c, a torn or damaged record does not count, and is replaced.
 *
 * PostgreSQL has no hook for this.  But between the command and the rename it logs
 * "restored log file", and emit_log_hook sees that.  The hook cannot prevent the
 * rename, so it puts the replica's own file in the fetched one's place.
 *
 * journal/bugs/X201-a-replica-restores-an-old-disks-log.md has the other designs.
 */
#include "postgres.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "access/xlogrecovery.h"
#include "catalog/pg_control.h"
#include "miscadmin.h"
#include "storage/fd.h"
#include "storage/ipc.h"
#include "utils/guc_tables.h"

#include "node/node.h"
#include "node/own_log.h"

/* Both are from RestoreArchivedFile() and its caller. */
#define RESTORED_MESSAGE	"restored log file \"%s\" from archive"
#define FETCHED_PATH		XLOGDIR "/RECOVERYXLOG"

/* A segment's second name: see keep_own_segment(). */
#define KEPT_SUFFIX			".kept"

static emit_log_hook_type next_emit_log;
static shmem_startup_hook_type next_shmem_startup;

/* A recycled file waits under a later name with its old contents, and a new one has zeros. */
static bool
has_begun_segment(TimeLineID timeline, XLogRecPtr start)
{
	XLogPageHeaderData header;

	return tm_read_own_log(timeline, start, (char *) &header, sizeof(header)) &&
		header.xlp_magic == XLOG_PAGE_MAGIC && header.xlp_pageaddr == start;
}

/* Where the fetched segment first differs from the replica's own, or InvalidXLogRecPtr. */
static XLogRecPtr
first_difference(TimeLineID timeline, XLogRecPtr start)
{
	int			file = BasicOpenFile(FETCHED_PATH, O_RDONLY | PG_BINARY);
	XLogRecPtr	found = InvalidXLogRecPtr;

	for (int offset = 0; offset < wal_segment_size && found == InvalidXLogRecPtr; offset += XLOG_BLCKSZ)
	{
		PGAlignedXLogBlock own;
		PGAlignedXLogBlock fetched;

		if (file < 0 || pread(file, fetched.data, XLOG_BLCKSZ, offset) != XLOG_BLCKSZ)
			ereport(FATAL, (errcode_for_file_access(), errmsg("could not read file \"%s\": %m", FETCHED_PATH)));
		if (!tm_read_own_log(timeline, start + offset, own.data, XLOG_BLCKSZ))
			break;
		if (memcmp(own.data, fetched.data, XLOG_BLCKSZ) == 0)
			continue;
		found = start + offset;
		for (int i = 0; own.data[i] == fetched.data[i]; i++)
			found++;
	}
	close(file);
	return found;
}

/* For the reader, a record that switches files ends with its segment.  But the rest of that may never have come. */
static XLogRecPtr
end_of_contents(XLogReaderState *reader)
{
	if (XLogRecGetRmid(reader) == RM_XLOG_ID && (XLogRecGetInfo(reader) & ~XLR_INFO_MASK) == XLOG_SWITCH)
		return reader->ReadRecPtr + SizeOfXLogRecord;
	return reader->EndRecPtr;
}

/*
 * Does a position in the segment at "start" lie within the replica's valid
 * records?  The one that has it may begin in an earlier segment.
 */
static bool
is_in_own_record(TimeLineID timeline, XLogRecPtr start, XLogRecPtr position)
{
	TmOwnLog	log = {timeline, PG_UINT64_MAX};
	XLogReaderState *reader = tm_own_log_reader(&log);
	bool		found = false;
	XLogRecPtr	first;
	char	   *failure;

	do
	{
		first = XLogFindNextRecord(reader, start);
		while (first != InvalidXLogRecPtr && !found && XLogReadRecord(reader, &failure) != NULL)
			found = end_of_contents(reader) > position;
		start -= wal_segment_size;
	} while (!found && first == InvalidXLogRecPtr && start > 0 && has_begun_segment(timeline, start));
	XLogReaderFree(reader);
	return found;
}

/* Removes the second names.  If the fetched file is still such a segment, its rename was cut short, and is made up for. */
static void
recover_kept_segments(void)
{
	DIR		   *folder = AllocateDir(XLOGDIR);
	struct dirent *entry;

	while ((entry = ReadDirExtended(folder, XLOGDIR, LOG)) != NULL)
	{
		char		own[MAXPGPATH];
		char		kept[MAXPGPATH];
		struct stat of_kept;
		struct stat of_fetched;

		if (strlen(entry->d_name) <= XLOG_FNAME_LEN || strcmp(entry->d_name + XLOG_FNAME_LEN, KEPT_SUFFIX) != 0)
			continue;
		snprintf(own, sizeof(own), XLOGDIR "/%.*s", XLOG_FNAME_LEN, entry->d_name);
		snprintf(kept, sizeof(kept), XLOGDIR "/%s", entry->d_name);
		if (access(own, F_OK) != 0 && stat(kept, &of_kept) == 0 && stat(FETCHED_PATH, &of_fetched) == 0 && of_kept.st_ino == of_fetched.st_ino)
			durable_rename(kept, own, FATAL);
		else
			durable_unlink(kept, FATAL);
	}
	FreeDir(folder);
}

/*
 * PostgreSQL is about to unlink the segment, and then rename the fetched file.
 * After a crash between the two it would delete that file too.  So the segment
 * gets a second name that lasts, from which recover_kept_segments() brings it back.
 */
static void
keep_own_segment(const char *name)
{
	char		own[MAXPGPATH];
	char		kept[MAXPGPATH];

	snprintf(own, sizeof(own), XLOGDIR "/%s", name);
	snprintf(kept, sizeof(kept), XLOGDIR "/%s" KEPT_SUFFIX, name);
	recover_kept_segments();
	if (link(own, kept) != 0 || unlink(FETCHED_PATH) != 0 || link(own, FETCHED_PATH) != 0)
		ereport(FATAL,
				(errcode_for_file_access(),
				 errmsg("could not keep file \"%s\" from being replaced by a different one from the archive: %m", own),
				 errhint("This replica may have the only copy of the last commits. Start it without restore_command.")));
	fsync_fname(XLOGDIR, true);
}

/* The message may be translated.  That for a timeline's history has no segment's name. */
static bool
find_segment_name(const char *message, char *name)
{
	for (; *message != '\0'; message++)
	{
		strlcpy(name, message, XLOG_FNAME_LEN + 1);
		if (IsXLogFileName(name))
			return true;
	}
	return false;
}

static void
check_fetched_segment(ErrorData *report)
{
	char		name[MAXFNAMELEN];
	TimeLineID	timeline;
	XLogSegNo	segment;
	XLogRecPtr	start;
	XLogRecPtr	differs;

	if (!find_segment_name(report->message, name))
		return;
	XLogFromFileName(name, &timeline, &segment, wal_segment_size);
	XLogSegNoOffsetToRecPtr(segment, 0, wal_segment_size, start);
	if (!has_begun_segment(timeline, start))
		return;
	differs = first_difference(timeline, start);
	if (differs == InvalidXLogRecPtr || !is_in_own_record(timeline, start, differs))
		return;
	keep_own_segment(name);
	report->message = psprintf("refusing archived log file \"%s\", whose WAL differs from this replica's", name);
	report->detail = psprintf("They differ at %X/%X on timeline %u. "
							  "A server with an old disk may have archived it, and this replica may have the only copy of the last commits.",
							  LSN_FORMAT_ARGS(differs), timeline);
	report->hint = pstrdup("If \"tidemark status\" shows an old disk, promote this replica. "
						   "If it shows a leader that takes writes, make this replica anew from a base backup.");
}

static void
on_log(ErrorData *report)
{
	if (MyBackendType == B_STARTUP && report->message_id != NULL && strcmp(report->message_id, RESTORED_MESSAGE) == 0)
		check_fetched_segment(report);
	if (next_emit_log)
		next_emit_log(report);
}

/* With log_min_messages at "fatal" or "panic", the hook would not be called. */
static int
level_with_log_messages(int level)
{
	return level > ERROR ? LOG : level;
}

static bool
check_log_level(int *level, void **extra, GucSource source)
{
	if (MyBackendType == B_STARTUP)
		*level = level_with_log_messages(*level);
	return true;
}

/* The postmaster calls this before each recovery, whose process inherits its settings. */
static void
before_recovery(void)
{
	if (next_shmem_startup)
		next_shmem_startup();
	recover_kept_segments();
	if (recoveryRestoreCommand != NULL && recoveryRestoreCommand[0] != '\0')
		log_min_messages = level_with_log_messages(log_min_messages);
}

void
tm_archived_init(void)
{
	((struct config_enum *) tm_find_setting("log_min_messages"))->check_hook = check_log_level;
	next_emit_log = emit_log_hook;
	emit_log_hook = on_log;
	next_shmem_startup = shmem_startup_hook;
	shmem_startup_hook = before_recovery;
}
