/*
 * listen.c
 *		Lets a step down find the sessions that listen for notifications.
 *
 * Such a session writes nothing, so it would stay on a former primary and hear
 * nothing more.  PostgreSQL shows a session's channels to nobody else.  So a listener
 * holds a shared lock of a kind that nothing else uses, which pg_locks shows.
 */
#include "postgres.h"

#include "access/xact.h"
#include "miscadmin.h"
#include "storage/lock.h"

#include "commit/commit.h"

static bool listens;
static bool will_listen;		/* if this transaction commits */

/* This runs at each commit of a listener, since pg_advisory_unlock_all() frees the lock too. */
static void
on_transaction_event(XactEvent event, void *arg)
{
	LOCKTAG		tag = {.locktag_field1 = MyDatabaseId,.locktag_type = LOCKTAG_USERLOCK,.locktag_lockmethodid = USER_LOCKMETHOD};

	if (event == XACT_EVENT_PRE_COMMIT && (listens || will_listen) && LockAcquire(&tag, AccessShareLock, true, false) != LOCKACQUIRE_OK)
		LockRelease(&tag, AccessShareLock, true);	/* it was held already */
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
	}
	else if (!IsSubTransaction() &&
			 ((IsA(statement, UnlistenStmt) && ((UnlistenStmt *) statement)->conditionname == NULL) ||
			  (IsA(statement, DiscardStmt) && ((DiscardStmt *) statement)->target == DISCARD_ALL)))
		will_listen = false;
}
