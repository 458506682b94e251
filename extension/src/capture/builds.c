/*
 * builds.c
 *		Keeps other schema changes from committing while a concurrent build ends.
 *
 * The standby runs CREATE INDEX CONCURRENTLY where its last transaction commits.
 * A change that commits after the build has checked its names and rights, and
 * before the build does, could take those away.  The build cannot take the lock
 * for schema changes, whose holder may be waiting for the build's table.
 *
 * So there is a second lock.  A build holds it from that check on.  Any other
 * schema change takes it, shared, only when it has nothing left to do but commit.
 * A validation does as a build does: see validations.c.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/pg_extension.h"
#include "storage/lmgr.h"

#include "capture/capture.h"

static bool logged_a_change;

static void
lock_commits(LOCKMODE mode)
{
	LockDatabaseObject(ExtensionRelationId, InvalidOid, 2, mode);
}

/* Waits for the schema changes that are committing, and keeps others from it until this transaction ends. */
void
tm_exclude_schema_commits(void)
{
	lock_commits(ExclusiveLock);
}

/* Waits for the builds that are ending, and keeps others from it until this transaction ends. */
void
tm_exclude_build_commits(void)
{
	lock_commits(ShareLock);
}

void
tm_note_logged_change(void)
{
	logged_a_change = true;
}

/* In this transaction, though perhaps under a savepoint that was rolled back. */
bool
tm_has_logged_change(void)
{
	return logged_a_change;
}

void
tm_builds_on_transaction(XactEvent event)
{
	if (event != XACT_EVENT_PRE_COMMIT && event != XACT_EVENT_PRE_PREPARE)
		logged_a_change = false;
	else if (logged_a_change)
	{
		tm_check_validations_at_commit();	/* first, since two that raised their lock would deadlock */
		lock_commits(ShareLock);
	}
}
