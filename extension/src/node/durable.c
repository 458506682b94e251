/*
 * durable.c
 *		What the node can no longer lose, and what to tell a client otherwise.
 *
 * PostgreSQL's own wait for the synchronous replica is not proof.  A client can
 * cancel it, and then gets a success with a warning.  And it ends for whoever
 * matches synchronous_standby_names.  That may be a subscriber or an archiver of
 * the log, above all under the "*" that Patroni sets when the replica is down.
 * Neither can be promoted.  So on a node that has replicas, only those count.
 */
#include "postgres.h"

#include <sys/socket.h>

#include "access/htup_details.h"
#include "access/xlog.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "funcapi.h"
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "replication/syncrep.h"
#include "replication/walsender.h"
#include "replication/walsender_private.h"
#include "storage/pmsignal.h"
#include "storage/procarray.h"
#include "tcop/tcopprot.h"
#include "utils/wait_event.h"

#include "gate/gate.h"
#include "node/node.h"

#define FIRST_POLL_US 200
#define LAST_POLL_US 20000

static emit_log_hook_type next_emit_log;

/* Asks shared memory, as the commit's own wait does: our settings may be stale. */
bool
tm_has_replica(void)
{
	if (max_wal_senders == 0)
		return false;
#ifdef SYNC_STANDBY_DEFINED
	{
		bits8		status = ((volatile WalSndCtlData *) WalSndCtl)->sync_standbys_status;

		if (status & SYNC_STANDBY_INIT)
			return (status & SYNC_STANDBY_DEFINED) != 0;
		return SyncRepStandbyNames != NULL && SyncRepStandbyNames[0] != '\0';
	}
#else
	return ((volatile WalSndCtlData *) WalSndCtl)->sync_standbys_defined;
#endif
}

/* Why the node could lose a commit that it acknowledged now, or NULL.  Loading the extension changes nothing; enrolling does. */
const char *
tm_why_not_durable(void)
{
	if (!tm_mode_is_primary(tm_mode()))
		return NULL;
	if (unlikely(!enableFsync))
		return "fsync is off";
	if (tm_require_replica && unlikely(!tm_has_replica()))
		return "the node has replicas, and synchronous_standby_names names none";
	return NULL;
}

/*
 * How far PostgreSQL's own wait is over.  If it waits for nobody, there is no limit.
 *
 * This does without SyncRepLock.  A WAL sender holds that until it has woken the last of a
 * group of commits, so the first would only go to sleep again.  It stores the position
 * before it wakes any, and that only rises.
 */
static XLogRecPtr
released_lsn(void)
{
	StaticAssertStmt(SIZEOF_VOID_P == sizeof(XLogRecPtr), "a position must be read in one piece");
	if (!tm_has_replica())
		return PG_UINT64_MAX;
	pg_memory_barrier();
	return ((volatile WalSndCtlData *) WalSndCtl)->lsn[SYNC_REP_WAIT_FLUSH];
}

/*
 * Has PostgreSQL's own wait for a position ended without anybody's word for it?  When the
 * last name leaves synchronous_standby_names, the waiters are woken before that is stored.
 * Both happen under the lock.
 */
static bool
was_cancelled(XLogRecPtr end)
{
	bool		cancelled;

	LWLockAcquire(SyncRepLock, LW_SHARED);
	cancelled = end > released_lsn();
	LWLockRelease(SyncRepLock);
	return cancelled;
}

/* Only a sender that decodes the log is connected to a database. */
static bool
is_physical_sender(pid_t pid)
{
	PGPROC	   *proc;
	bool		physical;

	LWLockAcquire(ProcArrayLock, LW_SHARED);
	proc = BackendPidGetProcWithLock(pid);
	physical = proc != NULL && !OidIsValid(proc->databaseId);
	LWLockRelease(ProcArrayLock);
	return physical;
}

/* Notes how far the true replicas have come.  pg_receivewal and pg_basebackup take the log too, but replay none of it. */
static void
look_at_replicas(void)
{
	for (int i = 0; i < max_wal_senders; i++)
	{
		WalSnd	   *sender = &WalSndCtl->walsnds[i];
		pid_t		pid;
		XLogRecPtr	flushed;

		if (sender->pid == 0)
			continue;
		SpinLockAcquire(&sender->mutex);
		pid = sender->pid;
		flushed = sender->sync_standby_priority > 0 && sender->apply != InvalidXLogRecPtr ? sender->flush : InvalidXLogRecPtr;
		SpinLockRelease(&sender->mutex);
		if (flushed > tm_get(&tm_shared->on_replica) && is_physical_sender(pid))
			tm_raise(&tm_shared->on_replica, flushed);
	}
}

/* How far the synchronous replica has flushed.  With none, there is no limit. */
XLogRecPtr
tm_replicated_lsn(void)
{
	XLogRecPtr	released = released_lsn();
	XLogRecPtr	on_replica;

	if (!tm_require_replica || released == PG_UINT64_MAX)
		return released;
	if (tm_get(&tm_shared->on_replica) < released)
		look_at_replicas();
	on_replica = tm_get(&tm_shared->on_replica);
	return Min(released, on_replica);
}

/*
 * Follows PostgreSQL's own wait, and says whether the replica has the log up to
 * "end".  If somebody else has ended that wait, this one takes its place, and can
 * be cancelled in the same ways.
 */
bool
tm_finish_wait_for_replica(XLogRecPtr end)
{
	for (int64 pause = FIRST_POLL_US; end > tm_replicated_lsn(); pause = Min(pause + pause / 8, LAST_POLL_US))
	{
		if (was_cancelled(end) || ProcDiePending || QueryCancelPending || !PostmasterIsAlive())
			return false;
		pgstat_report_wait_start(WAIT_EVENT_SYNC_REP);
		pg_usleep(pause);
		pgstat_report_wait_end();
	}
	return true;
}

/* Gives the replica something to acknowledge that is no part of this transaction, and returns its end. */
XLogRecPtr
tm_log_for_replica(void)
{
	char		nothing = 0;
	XLogRecPtr	last = XactLastRecEnd;
	XLogRecPtr	own;

	XLogBeginInsert();
	XLogRegisterData(&nothing, sizeof(nothing));
	own = XLogInsert(RM_XLOG_ID, XLOG_NOOP);
	XactLastRecEnd = last;
	XLogFlush(own);
	return own;
}

/*
 * Waits a limited time for the replica to have all that is flushed now, which
 * PostgreSQL's own wait cannot do.  Gives that position and the replica's, which
 * is NULL if the node has none.  One that has confirmed nothing since this server
 * started or was promoted is not waited for.
 */
PG_FUNCTION_INFO_V1(tm_await_replica);
Datum
tm_await_replica(PG_FUNCTION_ARGS)
{
	int64		began = tm_monotonic();
	int64		patience = PG_GETARG_INT32(0) * INT64CONST(1000);
	XLogRecPtr	flushed = GetFlushRecPtr(NULL);
	XLogRecPtr	replicated;
	TupleDesc	columns;
	Datum		values[2];
	bool		nulls[2] = {0};

	if (get_call_result_type(fcinfo, NULL, &columns) != TYPEFUNC_COMPOSITE)
		elog(ERROR, "return type must be a row type");
	for (;;)
	{
		int64		waited = tm_monotonic() - began;

		replicated = tm_replicated_lsn();
		if (replicated >= flushed || replicated == InvalidXLogRecPtr || waited >= patience)
			break;
		pg_usleep(FIRST_POLL_US + waited / 8);
		CHECK_FOR_INTERRUPTS();
	}
	if (tm_mode() == TM_STANDBY)
		tm_outlast_readers_of_batch(flushed);
	values[0] = Int64GetDatum(flushed);
	values[1] = Int64GetDatum(replicated);
	nulls[1] = replicated == PG_UINT64_MAX;
	PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns), values, nulls)));
}

bool
tm_is_durable(XLogRecPtr lsn)
{
	return !RecoveryInProgress() && lsn <= GetFlushRecPtr(NULL) && lsn <= tm_replicated_lsn() && tm_why_not_durable() == NULL;
}

/*
 * Ends the session without a reply, which is the only way to say "outcome
 * unknown".  The commit has happened, so an error would be a lie, and a panic
 * too.  Asking the backend to die is not enough, because it sends the success
 * before it looks.
 */
void
tm_cut_off_client(const char *why)
{
	if (MyProcPort != NULL)
	{
		shutdown(MyProcPort->sock, SHUT_RDWR);
		whereToSendOutput = DestNone;
	}
	ProcDiePending = true;
	InterruptPending = true;
	SetLatch(MyLatch);
	ereport(LOG_SERVER_ONLY,
			(errmsg("closing the connection instead of acknowledging a commit"),
			 errdetail_internal("%s", why)));
}

/*
 * A server that steps down ends the sessions that have written, because their
 * locks would hold up the applier, and nothing less can abort a transaction that
 * is idle.  PostgreSQL would say that an administrator did it, and a client that
 * was about to commit would have to take the outcome for unknown.  But a session
 * that still has an xid has not committed, so it is told what any write is told.
 */
static void
explain_termination(ErrorData *error)
{
	if (error->elevel == FATAL && error->sqlerrcode == ERRCODE_ADMIN_SHUTDOWN && MyProcPort != NULL && !tm_internal &&
		TransactionIdIsValid(GetTopTransactionIdIfAny()) &&
		pg_atomic_read_u32(&tm_shared->database) == MyDatabaseId && tm_fence_verdict(TM_NEED_OPEN, 0) != TM_ALLOWED)
	{
		error->sqlerrcode = ERRCODE_READ_ONLY_SQL_TRANSACTION;
		error->message = pstrdup("cannot write: this server is fenced");
		error->detail = pstrdup("The open transaction is rolled back, and its connection is closed.");
		error->hint = pstrdup("Nothing was written. Retry on the primary; \"tidemark status\" shows which cluster that is.");
	}
	if (next_emit_log)
		next_emit_log(error);
}

void
tm_durable_init(void)
{
	next_emit_log = emit_log_hook;
	emit_log_hook = explain_termination;
}
