/*
 * xid_epoch.c
 *		Raises the upper half of the server's 64-bit transaction ids.
 *
 * Applications store pg_current_xact_id() in rows and order by it, so a new
 * primary must give out higher ids than the old one did.  This does to a
 * running server what "pg_resetwal --epoch" does to a stopped one.  The lower
 * 32 bits do not move.  They are all that rows, pg_xact, freezing and the
 * wraparound limits know of, so none of those is affected.
 *
 * Two things in PostgreSQL do compare 64-bit ids: a backend's cached bounds
 * for pruning (GlobalVisState), and the id after which a deleted index page
 * may be reused.  Across a raise, either would take something for dead that an
 * older snapshot still needs.  So no snapshot may live across one.
 *
 * Nor may a prepared transaction.  Its 64-bit id would be below every later
 * snapshot's xmin while it is still running, and PostgreSQL 17 names its file by
 * that id.
 *
 * The raise has a WAL record of its own.  A checkpoint would carry it too, but
 * a replica takes a checkpoint's id whole if it is higher, and that would move
 * its lower 32 bits back to where they were when the checkpoint began.
 */
#include "postgres.h"

#include "access/transam.h"
#include "access/twophase.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "access/xloginsert.h"
#include "access/xlogutils.h"
#include "catalog/pg_type_d.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "storage/standby.h"
#include "utils/array.h"

#include "node/node.h"

/* This number is in the WAL, and must never change. */
#define TM_RMGR_ID		201

/* For about this many milliseconds new snapshots are held back, so that short queries can end. */
#define QUIET_POLLS		5

typedef struct EpochRaise
{
	FullTransactionId next_xid; /* just before the raise */
	uint64		distance;		/* a multiple of 2^32 */
} EpochRaise;

static void
shift_counters(uint64 distance)
{
	Assert(LWLockHeldByMeInMode(ProcArrayLock, LW_EXCLUSIVE) && LWLockHeldByMeInMode(XidGenLock, LW_EXCLUSIVE));
	Assert((uint32) distance == 0);

	TransamVariables->nextXid.value += distance;
	if (FullTransactionIdIsValid(TransamVariables->latestCompletedXid))
		TransamVariables->latestCompletedXid.value += distance;
	/* A backend that reused its last snapshot would keep its bounds for pruning. */
	TransamVariables->xactCompletionCount++;
}

static void
redo_raise(XLogReaderState *record)
{
	EpochRaise	raise;

	memcpy(&raise, XLogRecGetData(record), sizeof(raise));
	LWLockAcquire(ProcArrayLock, LW_EXCLUSIVE);
	LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
	/* The checkpoint from which recovery began may already have the new epoch. */
	if (FullTransactionIdPrecedesOrEquals(TransamVariables->nextXid, raise.next_xid))
		shift_counters(raise.distance);
	LWLockRelease(XidGenLock);
	LWLockRelease(ProcArrayLock);

	if (InHotStandby)
		tm_resolve_snapshot_conflicts(XidFromFullTransactionId(raise.next_xid));
}

static void
describe_raise(StringInfo text, XLogReaderState *record)
{
	EpochRaise	raise;

	memcpy(&raise, XLogRecGetData(record), sizeof(raise));
	appendStringInfo(text, "by %u", (uint32) (raise.distance >> 32));
}

static const char *
identify_raise(uint8 info)
{
	return "RAISE_XID_EPOCH";
}

/* We log no pages.  But only a manager with this may be named in wal_consistency_checking: see internal/database/workers.go. */
static void
mask_nothing(char *page, BlockNumber block)
{
}

void
tm_xid_epoch_init(void)
{
	static RmgrData manager = {.rm_name = "tidemark",.rm_redo = redo_raise,.rm_desc = describe_raise,.rm_identify = identify_raise,.rm_mask = mask_nothing};

	RegisterCustomRmgr(TM_RMGR_ID, &manager);
}

/*
 * Those of every database count, since all share the ids.  The PGPROC of a
 * prepared transaction keeps its xid when it is finished, but is then no longer
 * in ProcGlobal->xids.
 */
static bool
any_prepared(void)
{
	for (int i = 0; i < max_prepared_xacts; i++)
	{
		volatile PGPROC *proc = &PreparedXactProcs[i];
		TransactionId xid = proc->xid;

		if (TransactionIdIsValid(xid) && ProcGlobal->xids[proc->pgxactoff] == xid)
			return true;
	}
	return false;
}

/*
 * Lists the other processes that have a snapshot or a transaction id.  Logical
 * decoding prunes catalogs without showing a snapshot.  A physical WAL sender
 * shows its replica's, which redo_raise() deals with.  A 0 stands for all
 * prepared transactions.
 */
static int
find_busy(Datum *pids)
{
	int			count = 0;

	Assert(LWLockHeldByMeInMode(ProcArrayLock, LW_EXCLUSIVE));
	for (uint32 i = 0; i < ProcGlobal->allProcCount; i++)
	{
		volatile PGPROC *proc = &ProcGlobal->allProcs[i];

		if (proc == MyProc || proc->pid == 0 || (proc->statusFlags & PROC_AFFECTS_ALL_HORIZONS))
			continue;
		if (TransactionIdIsValid(proc->xmin) || TransactionIdIsValid(proc->xid) || (proc->statusFlags & PROC_IN_LOGICAL_DECODING))
			pids[count++] = Int32GetDatum(proc->pid);
	}
	if (any_prepared())
		pids[count++] = Int32GetDatum(0);
	return count;
}

PG_FUNCTION_INFO_V1(tm_next_xid);
Datum
tm_next_xid(PG_FUNCTION_ARGS)
{
	PG_RETURN_INT64(U64FromFullTransactionId(ReadNextFullTransactionId()));
}

/* Gives the processes that were in the way.  If there are none, the epoch is now at least the one asked for. */
PG_FUNCTION_INFO_V1(tm_raise_xid_epoch);
Datum
tm_raise_xid_epoch(PG_FUNCTION_ARGS)
{
	int64		epoch = PG_GETARG_INT32(0);
	Datum	   *pids = palloc((ProcGlobal->allProcCount + 1) * sizeof(Datum));
	XLogRecPtr	logged = InvalidXLogRecPtr;
	EpochRaise	raise;
	int			busy;

	PreventCommandDuringRecovery("raise_xid_epoch()");
	if (epoch <= EpochFromFullTransactionId(ReadNextFullTransactionId()))
		PG_RETURN_ARRAYTYPE_P(construct_empty_array(INT4OID));
	if (IsTransactionBlock() || TransactionIdIsValid(GetTopTransactionIdIfAny()))
		ereport(ERROR,
				(errcode(ERRCODE_ACTIVE_SQL_TRANSACTION),
				 errmsg("raise_xid_epoch() must be alone in its transaction")));

	/* Taking a snapshot needs this lock, and letting go of one does not. */
	LWLockAcquire(ProcArrayLock, LW_EXCLUSIVE);
	for (int poll = 0; poll < QUIET_POLLS && find_busy(pids) > 0; poll++)
		pg_usleep(1000);
	LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
	busy = find_busy(pids);
	raise.next_xid = TransamVariables->nextXid;
	if (busy == 0 && epoch > EpochFromFullTransactionId(raise.next_xid))
	{
		raise.distance = (uint64) (epoch - EpochFromFullTransactionId(raise.next_xid)) << 32;
		XLogBeginInsert();
		XLogRegisterData((char *) &raise, sizeof(raise));
		logged = XLogInsert(TM_RMGR_ID, 0);
		shift_counters(raise.distance);
	}
	LWLockRelease(XidGenLock);
	LWLockRelease(ProcArrayLock);

	if (!XLogRecPtrIsInvalid(logged))
	{
		/* This recomputes our own bounds for pruning. */
		(void) GetOldestNonRemovableTransactionId(NULL);
		XLogFlush(logged);
		ereport(LOG, (errmsg("raised the epoch of transaction ids from %u to %u",
							 EpochFromFullTransactionId(raise.next_xid), (uint32) epoch)));
	}
	PG_RETURN_ARRAYTYPE_P(construct_array(pids, busy, INT4OID, sizeof(int32), true, TYPALIGN_INT));
}
