/*
 * waiver.c
 *		Keeps a waiver that has been ended from coming back with an old disk.
 *
 * Whoever installs the library turns tidemark.require_enrolment off with ALTER
 * SYSTEM, so that the server takes writes until its first lease.  That is the
 * waiver.  The agent then turns the setting on.  But every base backup and disk
 * image from before then still holds the waiver, and a server that starts from one
 * would take writes whichever cluster is the primary.  Two rules prevent that.
 *
 *	- A server that is enrolled when it starts needs a lease, whatever its waiver.
 *	- Ending the waiver leaves an empty file outside the data directory.  While that
 *	  exists no waiver counts.
 *
 * Giving the waiver again with ALTER SYSTEM lifts the first rule until the next
 * start, and deletes the file.
 *
 * Neither rule covers a setting that is turned off in another file, or on the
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

#include "node/node.h"

#define SETTING "tidemark.require_enrolment"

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

/* After ALTER SYSTEM has succeeded. */
void
tm_waiver_follow(VariableSetStmt *change)
{
	char		path[MAXPGPATH];
	char	   *value;
	bool		required;

	if (change->name == NULL || pg_strcasecmp(change->name, SETTING) != 0)
		return;
	value = ExtractSetVariableArgs(change);
	if (value == NULL || !parse_bool(value, &required) || required)
	{
		note_end_of_waiver();
		return;
	}
	tm_shared->started_enrolled = false;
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
	pg_atomic_exchange_u32(&tm_shared->enrolment_required, tm_require_enrolment || (on_disk && ended));
}

/* May a server in this mode write, although it has never had a lease? */
bool
tm_is_waived(TmMode mode)
{
	if (mode == TM_UNARMED && tm_shared->started_enrolled && tm_shared->waiver_on_disk)
		return false;
	return pg_atomic_read_u32(&tm_shared->enrolment_required) == 0;
}
