/*
 * late.c
 *		What a standby's server gets only after its sync point has been published.
 *
 * No sync point is published before the node's leader has sealed its batch, and as a rule the seal
 * is the batch's commit.  So a leader's rows are never behind the ledger, and a permit covers a replica's.
 * Three things come later.
 *
 *	- A batch with a schema change is only prepared by its seal, and is committed once it is published.
 *	- A sync point's marker, which tidemark.sync_points shows, is stored once it is published.
 *	- PostgreSQL shows a commit's rows a moment before it tells the sessions that their caches of the catalog are out of date.
 *
 * For the first two, a leader knows what it had sealed when the client's statement came, and nothing beyond that can have been
 * published.  So its reader waits until the snapshot shows that much.  But that may never be published, as while
 * another node is down.  So the reader also asks for the ledger's head, and goes on with whichever it reaches first.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "storage/lock.h"
#include "utils/snapmgr.h"

#include "past/past.h"

/* A transaction gives up the lock on its id only after it has sent its invalidations. */
static bool
has_ended(TransactionId xid)
{
	static TransactionId last_ended[2];
	LOCKTAG		tag;

	if (!TransactionIdIsNormal(xid) || xid == last_ended[0] || xid == last_ended[1])
		return true;
	SET_LOCKTAG_TRANSACTION(tag, xid);
	if (LockAcquire(&tag, ShareLock, false, true) == LOCKACQUIRE_NOT_AVAIL)
		return false;
	LockRelease(&tag, ShareLock, false);
	last_ended[1] = last_ended[0];
	last_ended[0] = xid;
	return true;
}

static bool
has_reached_head(int64 reached)
{
	int64		head;

	return tm_ask_for_head(&head) && reached >= head;
}

/* On a leader. */
bool
tm_may_lack_prepared_batch(Snapshot snapshot)
{
	TransactionId prepared = tm_arrival()->prepared;

	return TransactionIdIsValid(prepared) && XidInMVCCSnapshot(prepared, snapshot) && !has_reached_head(tm_newest_batch(snapshot));
}

/* For a statement that reads tidemark.sync_points.  A replica does not know what its leader has sealed, and always asks. */
bool
tm_may_lack_unstored_marker(Snapshot snapshot)
{
	TmArrival  *arrival = tm_arrival();

	if (!arrival->lists_points)
		return false;
	if (arrival->sealed == 0 && !RecoveryInProgress() && tm_has_joined_barrier() && has_ended(arrival->prepared))
		arrival->sealed = tm_newest_batch(NULL);
	return (arrival->sealed == 0 || tm_newest_marker(snapshot) < arrival->sealed) && !has_reached_head(tm_newest_marker(snapshot));
}

/* On a leader: may the snapshot show a batch that the catalog does not? */
bool
tm_applier_is_committing(Snapshot snapshot)
{
	return !has_ended(tm_applier_of_newest_batch(snapshot));
}

/*
 * The same on a replica, for a snapshot that has reached the ledger's head.  The record that is being replayed may be that very commit.
 * An answer with a position in the log needs no such care, since replay passes a record only when it has done with it.
 */
bool
tm_replay_may_be_committing(void)
{
	TmArrival  *arrival = tm_arrival();
	TmReach		goal;

	if (tm_followers_read_lease(true, &goal) == TM_READ_LEASE_HELD && goal.log_end != InvalidXLogRecPtr)
		return false;
	if (arrival->replaying == InvalidXLogRecPtr)
		arrival->replaying = GetCurrentReplayRecPtr(NULL);
	return GetXLogReplayRecPtr(NULL) < arrival->replaying;
}
