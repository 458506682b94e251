/*
 * way.c
 *		Tells a reader that what it waits for is waiting for it.
 *
 * A reader that waits for apply or for replay keeps its locks and its snapshot.  The rest of a batch
 * may be a schema change of a table that it has locked.  And replay stops before it removes rows that
 * the snapshot could see, which holds up a promotion too.  So the reader gives up, and its client tries again.
 *
 * The others' waits are read without a lock: a wrong answer costs one more poll, or another try.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "miscadmin.h"
#include "storage/proc.h"
#include "utils/wait_event.h"

#include "past/past.h"

/* Replay waits only for the snapshots that it found at first, so a conflict from before our wait is probably with another's. */
#define OLDER_CONFLICT_PATIENCE_US 100000

static bool
is_ours(const LOCKTAG *lock, List *tables)
{
	return lock->locktag_type == LOCKTAG_RELATION && lock->locktag_field1 == MyDatabaseId &&
		(list_member_oid(tables, lock->locktag_field2) || (RecoveryInProgress() && tm_lock_is_held(lock, AccessShareLock)));
}

/* "tables" are those of the query.  The watch is all zeros as a wait begins. */
bool
tm_is_in_the_way(TmWayWatch *watch, List *tables)
{
	bool		in_conflict = false;

	for (int i = 0; i < ProcGlobal->allProcCount; i++)
	{
		volatile PGPROC *other = &ProcGlobal->allProcs[i];
		LOCK	   *awaited = other->waitLock;
		LOCKTAG		lock;

		if (awaited != NULL && (lock = awaited->tag, is_ours(&lock, tables)))
			return true;
		in_conflict |= other->wait_event_info == WAIT_EVENT_RECOVERY_CONFLICT_SNAPSHOT;
	}
	if (watch->began == 0)
		watch->began = tm_monotonic();
	watch->saw_no_conflict |= !in_conflict;
	return in_conflict && (watch->saw_no_conflict || tm_monotonic() - watch->began >= OLDER_CONFLICT_PATIENCE_US);
}
