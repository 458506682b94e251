/*
 * listen.c
 *		Ends the sessions that listen, or take advisory locks, on a former primary.
 *
 * Such a session writes nothing, so it would stay there, hear nothing more and exclude
 * nobody.  A step down ends those that it finds in pg_locks.  PostgreSQL shows a session's
 * channels to nobody else, so a listener holds a shared lock of a kind that nothing else uses.
 *
 * A session that was idle at the step down ends itself when it first listens or locks.  One
 * that logged in to a standby knew what it chose, and is left alone.
 */
#include "postgres.h"

#include "access/xact.h"
#include "miscadmin.h"
#include "storage/lock.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"

static bool listens;
static bool will_listen;		/* if this transaction commits */
static bool knew_primary;		/* the server has been the primary during this session */

void
tm_listen_note_side(void)
{
	if (!knew_primary && MyBackendType == B_BACKEND && tm_shared != NULL)
		knew_primary = tm_mode_is_primary(tm_mode());
}

/* The caller holds a lock by now.  So a step down either finds that, or has begun before we look. */
static void
end_if_stepped_down(void)
{
	bool		leaves;

	if (!knew_primary || tm_internal)
		return;
	pg_memory_barrier();
	leaves = tm_shared->leaves_reign && tm_fence_verdict(TM_NEED_LEASE, 0) != TM_ALLOWED;
	pg_read_barrier();
	if (leaves || tm_mode() == TM_STANDBY)
		ereport(FATAL,
				(errcode(ERRCODE_ADMIN_SHUTDOWN),
				 errmsg("terminating connection because this server is no longer the primary"),
				 errdetail("An advisory lock here would exclude nobody, and LISTEN would hear nothing."),
				 errhint("Connect to the primary again.")));
}

/* A statement may take its advisory lock long after this, so a lock of our kind stands in for it until the transaction ends. */
void
tm_listen_before_advisory_lock(void)
{
	LOCKTAG		tag = {.locktag_field1 = MyDatabaseId,.locktag_field2 = MyProcPid,
	.locktag_type = LOCKTAG_USERLOCK,.locktag_lockmethodid = USER_LOCKMETHOD};

	tm_listen_note_side();
	if (!knew_primary || tm_internal)
		return;
	(void) LockAcquire(&tag, AccessShareLock, false, false);
	end_if_stepped_down();
}

/* This runs at each commit of a listener, since pg_advisory_unlock_all() frees the lock too. */
static void
on_transaction_event(XactEvent event, void *arg)
{
	LOCKTAG		tag = {.locktag_field1 = MyDatabaseId,.locktag_type = LOCKTAG_USERLOCK,.locktag_lockmethodid = USER_LOCKMETHOD};

	if (event == XACT_EVENT_PRE_COMMIT && (listens || will_listen) && LockAcquire(&tag, AccessShareLock, true, false) != LOCKACQUIRE_OK)
		LockRelease(&tag, AccessShareLock, true);	/* it was held already */
	if (event == XACT_EVENT_PRE_COMMIT && will_listen)
		end_if_stepped_down();
	if (event == XACT_EVENT_COMMIT && listens && !will_listen)
		LockRelease(&tag, AccessShareLock, true);
	if (event == XACT_EVENT_COMMIT)
		listens = will_listen;
	else if (event == XACT_EVENT_ABORT)
		will_listen = listens;
}

/* A session counts as a listener until it has surely left all channels at once. */
void
tm_listen_note(Node *statement)
{
	static bool registered;

	if (IsA(statement, ListenStmt))
	{
		if (!registered)
			RegisterXactCallback(on_transaction_event, NULL);
		registered = will_listen = true;
		tm_withhold_watch();	/* a notification may have to wait */
	}
	else if (!IsSubTransaction() &&
			 ((IsA(statement, UnlistenStmt) && ((UnlistenStmt *) statement)->conditionname == NULL) ||
			  (IsA(statement, DiscardStmt) && ((DiscardStmt *) statement)->target == DISCARD_ALL)))
		will_listen = false;
}
