/*
 * waiver.c
 *		Keeps a waiver that has been ended from coming back with an old disk.
 *
 * Whoever installs the library turns tidemark.require_enrolment off with ALTER
 * SYSTEM, so that the server takes writes until its first lease.  That is the
 * waiver.  The agent then turns the setting on.  But every base backup and disk
 * image from before then still holds the waiver, and a server that starts from one
 * would take writes whichever cluster is the primary.  Three rules prevent that.
 *
 *	- A server that is enrolled when it starts needs a lease, whatever its waiver.
 *	- Ending the waiver leaves an empty file outside the data directory.  While that
 *	  exists no waiver counts.
 *	- A waiver counts only until the machine reboots.  A file in the data directory
 *	  names the boot, so an image that starts on any machine has none.  Only the
 *	  commands that release a server for good give a waiver that lasts.
 *
 * Giving the waiver again with ALTER SYSTEM lifts the first rule until the next
 * start, deletes the first file, and names the present boot in the second.
 *
 * No rule covers a setting that is turned off in another file, or on the
 * command line.  "tidemark init" refuses such a server.
 */
#include "postgres.h"

#include <fcntl.h>
#include <unistd.h>

#include "access/xlog.h"
#include "common/hashfn.h"
#include "miscadmin.h"
#include "storage/fd.h"
#include "utils/builtins.h"
#include "utils/guc_tables.h"

#include "gate/gate.h"
#include "node/node.h"

#define SETTING "tidemark.require_enrolment"

/* In the data directory.  It holds one line: the kernel's id of a boot, or LASTING. */
#define BOOT_FILE	"tidemark_waiver"
#define LASTING		"lasting\n"
#define LINE_SIZE	64
#define UNKNOWN_BOOT "unknown\n"

struct config_generic *
tm_find_setting(const char *name)
{
	int			count;
	struct config_generic **settings = tm_settings(&count);

	for (int i = 0; i < count; i++)
		if (strcmp(settings[i]->name, name) == 0)
			return settings[i];
	elog(ERROR, "there is no setting \"%s\"", name);
}

static bool
is_set_by_alter_system(void)
{
	const char *file = tm_find_setting(SETTING)->sourcefile;

	return file != NULL && strcmp(last_dir_separator(file) + 1, PG_AUTOCONF_FILENAME) == 0;
}

/*
 * The file lies beside the one that loads the library, since that must outlive the
 * data directory anyway.  Failing that, it lies beside the data directory.  Its name
 * stands for this server alone, so a copy in another folder and a new initdb are free.
 */
static void
path_of_note(char path[MAXPGPATH])
{
	const char *loader = tm_find_setting("shared_preload_libraries")->sourcefile;
	char		folder[MAXPGPATH];

	strlcpy(folder, loader != NULL && !path_is_prefix_of_path(DataDir, loader) ? loader : DataDir, sizeof(folder));
	get_parent_directory(folder);
	snprintf(path, MAXPGPATH, "%s/tidemark-waiver-ended-%016llx", folder,
			 (unsigned long long) hash_bytes_extended((const unsigned char *) DataDir, strlen(DataDir), GetSystemIdentifier()));
}

static void
note_end_of_waiver(void)
{
	char		path[MAXPGPATH];
	int			file;

	path_of_note(path);
	file = BasicOpenFile(path, O_WRONLY | O_CREAT);
	if (file < 0)
	{
		ereport(WARNING,
				(errcode_for_file_access(),
				 errmsg("could not create file \"%s\": %m", path),
				 errdetail("Without it, a backup from before \"tidemark init\" takes writes if it is restored here.")));
		return;
	}
	close(file);
	(void) fsync_fname_ext(path, false, false, WARNING);
	get_parent_directory(path);
	(void) fsync_fname_ext(path, true, false, WARNING);
}

/*
 * Gives the file's path if this server has been given a waiver, and the file is not
 * there though the waiver has ended, or could not be made when it does.  Else "".
 * It is shown as a setting, because "tidemark init" asks before there is an extension.
 */
const char *
tm_show_missing_waiver_note(void)
{
	static char path[MAXPGPATH];
	char		folder[MAXPGPATH];

	path_of_note(path);
	if (!is_set_by_alter_system() || access(path, F_OK) == 0)
		return "";
	strlcpy(folder, path, sizeof(folder));
	get_parent_directory(folder);
	return tm_require_enrolment || access(folder, W_OK) != 0 ? path : "";
}

/* Says whether the file exists.  The line is empty if it cannot be read. */
static bool
read_line(const char *path, char line[LINE_SIZE])
{
	int			file = BasicOpenFile(path, O_RDONLY);

	memset(line, 0, LINE_SIZE);
	if (file < 0)
		return errno != ENOENT;
	if (read(file, line, LINE_SIZE - 1) < 0)
		line[0] = '\0';
	close(file);
	return true;
}

/* Where the system does not tell, all boots look alike. */
static void
read_boot(char line[LINE_SIZE])
{
	if (!read_line("/proc/sys/kernel/random/boot_id", line) || line[0] == '\0')
		strlcpy(line, UNKNOWN_BOOT, LINE_SIZE);
}

PG_FUNCTION_INFO_V1(tm_machine);
Datum
tm_machine(PG_FUNCTION_ARGS)
{
	char		line[LINE_SIZE];

	read_boot(line);
	if (strcmp(line, UNKNOWN_BOOT) == 0)
		PG_RETURN_NULL();
	PG_RETURN_TEXT_P(cstring_to_text_with_len(line, strcspn(line, "\n")));
}

static void
write_boot_file(const char *line, int level)
{
	char		draft[MAXPGPATH];
	int			file;

	snprintf(draft, sizeof(draft), BOOT_FILE ".%d", (int) getpid());
	file = BasicOpenFile(draft, O_WRONLY | O_CREAT | O_TRUNC);
	if (file >= 0 && write(file, line, strlen(line)) == strlen(line))
	{
		close(file);
		(void) durable_rename(draft, BOOT_FILE, level);
		return;
	}
	if (file >= 0)
	{
		close(file);
		unlink(draft);
	}
	ereport(level, (errcode_for_file_access(), errmsg("could not write file \"%s\": %m", BOOT_FILE)));
}

/* A waiver that was given before the library was loaded belongs to the first boot that has the library. */
static bool
is_of_another_boot(void)
{
	char		given[LINE_SIZE];
	char		boot[LINE_SIZE];

	read_boot(boot);
	if (!read_line(BOOT_FILE, given))
	{
		write_boot_file(boot, WARNING);
		return false;
	}
	if (strcmp(given, boot) == 0 || strcmp(given, LASTING) == 0)
		return false;
	ereport(WARNING,
			(errmsg("\"%s\" was turned off before this machine started, so it counts as on", SETTING),
			 errhint("If Tidemark is only being installed here, turn it off again with ALTER SYSTEM, and reload.")));
	return true;
}

/* After ALTER SYSTEM has succeeded. */
void
tm_waiver_follow(VariableSetStmt *change)
{
	char		path[MAXPGPATH];
	char		line[LINE_SIZE];
	char	   *value;
	bool		required;

	if (change->name == NULL || pg_strcasecmp(change->name, SETTING) != 0)
		return;
	value = ExtractSetVariableArgs(change);
	if (value == NULL || !parse_bool(value, &required) || required)
	{
		note_end_of_waiver();
		if (access(BOOT_FILE, F_OK) == 0)
			durable_unlink(BOOT_FILE, WARNING);
		return;
	}
	if (tm_internal)
		write_boot_file(LASTING, ERROR);
	else if (!read_line(BOOT_FILE, line) || strcmp(line, LASTING) != 0)
	{
		read_boot(line);
		write_boot_file(line, ERROR);
	}
	tm_shared->started_enrolled = false;
	tm_shared->waiver_is_void = false;
	path_of_note(path);
	if (access(path, F_OK) == 0)
		durable_unlink(path, ERROR);
}

/*
 * Each backend rereads the configuration at a moment of its own.  The fence goes
 * by one copy instead, so that "tidemark remove" can turn the setting off, see that
 * it is off for everybody, and only then release the node.  The postmaster makes
 * that copy at a start, and the keeper after each reload.
 */
void
tm_waiver_share(void)
{
	bool		on_disk = is_set_by_alter_system();
	char		path[MAXPGPATH];
	bool		ended;

	path_of_note(path);
	ended = access(path, F_OK) == 0;
	/* A replica on a new machine gets the setting with its base backup, and sees no ALTER SYSTEM. */
	if (on_disk && tm_require_enrolment && !ended)
		note_end_of_waiver();
	tm_shared->waiver_on_disk = on_disk;
	tm_shared->waiver_is_void = !tm_require_enrolment && on_disk && (ended || is_of_another_boot());
	pg_atomic_exchange_u32(&tm_shared->enrolment_required, tm_require_enrolment || tm_shared->waiver_is_void);
}

/* A replica has no keeper to follow a reload, so each backend goes by its own setting. */
bool
tm_replica_is_waived(void)
{
	return !tm_require_enrolment && !tm_shared->waiver_is_void;
}

/* May a server in this mode write, although it has never had a lease? */
bool
tm_is_waived(TmMode mode)
{
	if (mode == TM_UNARMED && tm_shared->started_enrolled && tm_shared->waiver_on_disk)
		return false;
	return pg_atomic_read_u32(&tm_shared->enrolment_required) == 0;
}
