/*
 * holders.c
 *		A leader waits for the replicas that are being read.
 *
 * A synchronous replica has each commit before its client hears of it, so its readers need only
 * wait for its own replay.  But a node can go on with another replica, or on the standby with
 * none, and the replica cannot tell.  So while it has readers, it holds permits (permits.c) from its
 * leader.  Until the permit ends, the leader releases no reply and reports no seal that this
 * replica has not flushed.  That costs nothing if it is the only one, and at most one permit's length if it dies.
 * One that lags gets no further permit, and its readers ask.
 *
 * A grant comes with the end of the leader's log, which the replica must have replayed too.
 * So a commit waits only for the permits that it finds after its flush.
 *
 * A new leader does not know what its predecessor has granted, and so waits out the longest permit.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "fmgr.h"
#include "libpq/auth.h"
#include "miscadmin.h"
#include "replication/walsender.h"
#include "replication/walsender_private.h"
#include "storage/procarray.h"
#include "utils/wait_event.h"

#include "node/node.h"

/* As STATED_LIFE in unbroken.c. */
#define STATED_INCARNATION "tidemark_replica.incarnation="

#define FIRST_POLL_US	30
#define LAST_POLL_US	2000
/* A replica that is late by this part of a permit's length is given none. */
#define LATE_PART		20

static ClientAuthentication_hook_type next_authentication;

/* The WAL receiver is about to connect.  Nothing else would tell the leader which of its senders serves this server. */
void
tm_state_incarnation(void)
{
	const char *options = getenv("PGOPTIONS");

	(void) setenv("PGOPTIONS", psprintf("%s -c " STATED_INCARNATION INT64_FORMAT, options != NULL ? options : "", tm_shared->incarnation), true);
}

static void
on_authentication(Port *port, int status)
{
	const char *stated;

	if (next_authentication)
		next_authentication(port, status);
	if (!am_walsender || am_db_walsender)
		return;
	stated = port->cmdline_options != NULL ? strstr(port->cmdline_options, STATED_INCARNATION) : NULL;
	tm_flights[MyProc - ProcGlobal->allProcs].sends_to = stated != NULL ? strtoi64(stated + strlen(STATED_INCARNATION), NULL, 10) : 0;
}

/* It is 0 once the sender has gone. */
static XLogRecPtr
flushed_by(const TmHolder *holder)
{
	XLogRecPtr	flushed;

	SpinLockAcquire(&holder->sender->mutex);
	flushed = holder->sender->pid == holder->pid ? holder->sender->flush : InvalidXLogRecPtr;
	SpinLockRelease(&holder->sender->mutex);
	return flushed;
}

/* Without a sender, it waits out the whole permit. */
static bool
flushes_in_time(const TmHolder *holder, XLogRecPtr through)
{
	for (int64 pause = FIRST_POLL_US;; pause = Min(pause + pause / 4, LAST_POLL_US))
	{
		if (holder->sender != NULL && flushed_by(holder) >= through)
			return true;
		if (tm_monotonic() >= holder->until)
			return false;
		pgstat_report_wait_start(WAIT_EVENT_SYNC_REP);
		pg_usleep(pause);
		pgstat_report_wait_end();
	}
}

/* This server has begun to lead, and nobody else gives permits any more. */
void
tm_inherit_permits(bool any)
{
	tm_raise(&tm_shared->permits.inherited_until, any ? tm_monotonic() + TM_STANDBYS_PERMIT_US : 1);
}

/* Returns once no server can be read without the log up to a position, which is flushed.  It raises no error. */
void
tm_outlast_readers(XLogRecPtr through)
{
	static int64 inherited_until_passed;
	TmPermits  *permits = &tm_shared->permits;
	TmHolder	holders[TM_HOLDERS];

	if (unlikely(tm_get(&permits->inherited_until) == 0))
		tm_inherit_permits(true);
	if (unlikely(tm_get(&permits->inherited_until) != inherited_until_passed))
	{
		inherited_until_passed = tm_get(&permits->inherited_until);
		(void) flushes_in_time(&(TmHolder) {.until = inherited_until_passed}, through);
	}
	pg_memory_barrier();
	if (likely(tm_get(&permits->held_until) == 0) || tm_monotonic() >= tm_get(&permits->held_until))
		return;
	SpinLockAcquire(&permits->mutex);
	memcpy(holders, permits->holders, sizeof(holders));
	SpinLockRelease(&permits->mutex);
	for (int i = 0; i < TM_HOLDERS; i++)
		(void) flushes_in_time(&holders[i], through);
}

/* On the standby, a batch with a schema change is committed only after its publication.  No replica can have flushed that before. */
void
tm_holders_on_transaction(XactEvent event)
{
	if (event == XACT_EVENT_PRE_PREPARE && tm_mode() == TM_STANDBY && TransactionIdIsValid(GetTopTransactionIdIfAny()))
		pg_atomic_exchange_u32(&tm_shared->permits.prepared, GetTopTransactionIdIfAny());
}

/* It may have ended.  An id from so long ago that it could seem to lie in the future is not given. */
TransactionId
tm_last_prepared_batch(void)
{
	TransactionId xid = pg_atomic_read_u32(&tm_shared->permits.prepared);

	pg_read_barrier();
	return XidFromFullTransactionId(*(volatile FullTransactionId *) &TransamVariables->nextXid) - xid < MaxTransactionId / 4 ? xid : InvalidTransactionId;
}

static bool
has_prepared_batch(void)
{
	TransactionId xid = tm_last_prepared_batch();

	return TransactionIdIsValid(xid) && TransactionIdIsInProgress(xid);
}

/* The standby's leader is about to report what it has flushed. */
void
tm_outlast_readers_of_batch(XLogRecPtr flushed)
{
	tm_outlast_readers(has_prepared_batch() ? PG_UINT64_MAX : flushed);
}

static bool
find_sender(int64 replica, TmHolder *holder)
{
	for (int i = 0; i < max_wal_senders; i++)
	{
		WalSnd	   *sender = &WalSndCtl->walsnds[i];
		PGPROC	   *proc;
		bool		streams;

		SpinLockAcquire(&sender->mutex);
		*holder = (TmHolder) {.sender = sender,.pid = sender->pid};
		streams = sender->state == WALSNDSTATE_STREAMING;
		SpinLockRelease(&sender->mutex);
		if (streams && (proc = BackendPidGetProc(holder->pid)) != NULL && !OidIsValid(proc->databaseId) &&
			tm_flights[proc - ProcGlobal->allProcs].sends_to == replica)
			return true;
	}
	return false;
}

static bool
add_holder(const TmHolder *holder, int64 now)
{
	TmPermits  *permits = &tm_shared->permits;
	TmHolder   *place = NULL;

	SpinLockAcquire(&permits->mutex);
	for (TmHolder *other = permits->holders; other < permits->holders + TM_HOLDERS; other++)
		if ((other->sender == holder->sender && other->pid == holder->pid) || (place == NULL && other->until <= now))
			place = other;
	if (place != NULL && place->until < holder->until)
		*place = *holder;
	SpinLockRelease(&permits->mutex);
	if (place != NULL)
		tm_raise(&permits->held_until, holder->until);
	pg_memory_barrier();
	return place != NULL;
}

/*
 * Has this server wait for a replica from now on, if that keeps up.  The caller must find out
 * afterwards that this server still leads, and on the standby that it has no prepared batch.
 */
bool
tm_grant_permit(int64 replica, bool on_standby)
{
	int64		permit = on_standby ? TM_STANDBYS_PERMIT_US : TM_PRIMARYS_PERMIT_US;
	XLogRecPtr	expected = GetFlushRecPtr(NULL);
	TmHolder	holder;
	int64		now;

	if (!on_standby)
		expected = Min(expected, tm_replicated_lsn());
	if (replica == 0 || has_prepared_batch() || !find_sender(replica, &holder))
		return false;
	holder.until = tm_monotonic() + permit / LATE_PART;
	if (!flushes_in_time(&holder, expected))
		return false;
	now = tm_monotonic();
	holder.until = now + permit;
	return add_holder(&holder, now);
}

/* For a drain.  The other side opens after it, and waits for none of this side's replicas. */
PG_FUNCTION_INFO_V1(tm_outlast_permits);
Datum
tm_outlast_permits(PG_FUNCTION_ARGS)
{
	tm_outlast_readers(PG_UINT64_MAX);
	PG_RETURN_VOID();
}

/* note_admission(term) follows each time that etcd has admitted this server on the standby.  The term is that of the node's leader there. */
PG_FUNCTION_INFO_V1(tm_note_admission);
Datum
tm_note_admission(PG_FUNCTION_ARGS)
{
	if (tm_shared->permits.admission != PG_GETARG_INT64(0))
		tm_inherit_permits(true);
	tm_shared->permits.admission = PG_GETARG_INT64(0);
	PG_RETURN_VOID();
}

void
tm_holders_init(void)
{
	next_authentication = ClientAuthentication_hook;
	ClientAuthentication_hook = on_authentication;
}
