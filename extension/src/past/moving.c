/*
 * moving.c
 *		Waits for a snapshot that may be read with, and moves a reader's own on to that.
 *
 * PostgreSQL has no hook where a snapshot is taken.  So a query's snapshot is changed in
 * place as the executor starts, when the query has read nothing yet.
 *
 * That is right only until something has been read with it, which "settles" it.  A transaction with
 * one snapshot for all its statements can therefore be moved on only before its first.  A stable
 * function shares its caller's snapshot.  A read at a sync point needs no whole snapshot, but it needs
 * the same from its first row to its last.  So it pins its snapshot while it runs.
 */
#include "postgres.h"

#include "access/xact.h"
#include "executor/executor.h"
#include "lib/ilist.h"
#include "miscadmin.h"
#include "replication/walsender.h"
#include "storage/latch.h"
#include "storage/proc.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"

#include "past/past.h"

/* The transaction whose one snapshot has been read with, or was imported. */
static LocalTransactionId settled_in = InvalidLocalTransactionId;

/* How often this backend has moved a snapshot on. */
uint64		tm_snapshot_moves;

/* The snapshot of a running query that reads at a sync point.  It is in that query's memory. */
typedef struct Pin
{
	Snapshot	snapshot;
	dlist_node	link;
	MemoryContextCallback unlink;
} Pin;

static dlist_head pins = DLIST_STATIC_INIT(pins);

static void
unpin(void *pin)
{
	dlist_delete(&((Pin *) pin)->link);
}

void
tm_pin_snapshot(QueryDesc *query)
{
	Pin		   *pin = MemoryContextAlloc(query->estate->es_query_cxt, sizeof(Pin));

	*pin = (Pin) {.snapshot = query->snapshot,.unlink = {unpin, pin}};
	MemoryContextRegisterResetCallback(query->estate->es_query_cxt, &pin->unlink);
	dlist_push_head(&pins, &pin->link);
}

static bool
is_pinned(Snapshot snapshot)
{
	dlist_iter	each;

	dlist_foreach(each, &pins)
		if (dlist_container(Pin, link, each.cur)->snapshot == snapshot)
			return true;
	return false;
}

/*
 * Notes that a snapshot must never be moved on again.  A statement's own is shared by its
 * stable functions, whose queries come and go, so the note is kept in the snapshot itself:
 * in a field that only dirty snapshots use, and that is 0 in each new one.
 */
void
tm_settle_snapshot(Snapshot snapshot, bool reads_rows)
{
	if (IsolationUsesXactSnapshot() && !IsInParallelMode())
		settled_in = tm_local_xid(MyProc);
	if (reads_rows && snapshot->copied)
		snapshot->speculativeToken |= TM_SNAPSHOT_SETTLED;
}

static bool
may_move(Snapshot snapshot)
{
	return !(snapshot->speculativeToken & TM_SNAPSHOT_SETTLED) && !is_pinned(snapshot);
}

/* Whoever imports a snapshot wants that very one. */
void
tm_settle_import(void)
{
	settled_in = tm_local_xid(MyProc);
}

/* A parallel query may take no new snapshot, and a WAL sender's one may be that of a new slot. */
bool
tm_can_move(Snapshot snapshot)
{
	return !IsInParallelMode() && (IsolationUsesXactSnapshot() ? settled_in != tm_local_xid(MyProc) && !am_walsender : may_move(snapshot));
}

static TransactionId *
copy_xids(Snapshot owner, TransactionId *xids, int count)
{
	return memcpy(MemoryContextAlloc(GetMemoryChunkContext(owner), count * sizeof(TransactionId)), xids, count * sizeof(TransactionId));
}

/*
 * Makes a snapshot see what a later one sees.  Its xmin stays, since registered
 * snapshots are ordered by it, and one that is too low only costs a search.
 */
static void
move_on(Snapshot snapshot, Snapshot later)
{
	Assert(snapshot->copied);
	if (snapshot == later)
		return;
	tm_snapshot_moves++;
	snapshot->xmax = later->xmax;
	snapshot->xcnt = later->xcnt;
	snapshot->xip = copy_xids(snapshot, later->xip, later->xcnt);
	/* A copy of a snapshot leaves out subtransactions that have overflowed, unless it is from a recovery. */
	snapshot->subxcnt = later->subxip ? later->subxcnt : 0;
	snapshot->subxip = copy_xids(snapshot, later->subxip, snapshot->subxcnt);
	snapshot->suboverflowed = later->suboverflowed;
	snapshot->takenDuringRecovery = later->takenDuringRecovery;
}

/* Replay is as a rule only microseconds behind what has been received. */
static void
pause_briefly(int64 waited)
{
	if (waited / 4 < TM_READER_POLL_MS * 1000)
	{
		pgstat_report_wait_start(PG_WAIT_EXTENSION);
		pg_usleep(Max(waited / 4, 1));
		pgstat_report_wait_end();
	}
	else
	{
		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, TM_READER_POLL_MS, PG_WAIT_EXTENSION);
		ResetLatch(MyLatch);
	}
	CHECK_FOR_INTERRUPTS();
}

/* Moves a snapshot on to one without a flaw, if that comes in time.  "tables" are those that the waiting query has locked. */
void
tm_await_sound(Snapshot snapshot, List *tables, TmFlaw has_flaw, int patience_ms)
{
	int64		began = tm_monotonic();
	int64		deadline = began + patience_ms * INT64CONST(1000);
	TmWayWatch	way = {0};

	while (!IsInParallelMode() && may_move(snapshot))
	{
		Snapshot	fresh = RegisterSnapshot(GetLatestSnapshot());
		bool		sound = !has_flaw(fresh);

		if (sound)
			move_on(snapshot, fresh);
		UnregisterSnapshot(fresh);
		if (sound || tm_monotonic() > deadline || tm_is_in_the_way(&way, tables))
			return;
		pause_briefly(tm_monotonic() - began);
	}
}

/* Moves a statement's snapshot on, or else its transaction's, if nothing has been read with that yet. */
void
tm_get_past(Snapshot snapshot, List *tables, TmFlaw has_flaw, int patience_ms)
{
	if (!IsolationUsesXactSnapshot())
	{
		if (has_flaw(snapshot))
			tm_await_sound(snapshot, tables, has_flaw, patience_ms);
	}
	else if (!IsInParallelMode())
	{
		Snapshot	first = GetTransactionSnapshot();

		if (tm_can_move(first) && has_flaw(first))
			tm_await_sound(first, tables, has_flaw, patience_ms);
		/* This one may have been copied from it before it was moved on. */
		if (has_flaw(snapshot) && !TransactionIdPrecedes(first->xmax, snapshot->xmax))
			move_on(snapshot, first);
	}
}

/* The same, to the latest snapshot, whatever that shows. */
void
tm_move_to_latest(Snapshot snapshot)
{
	if (!tm_can_move(snapshot))
		return;
	move_on(snapshot, GetLatestSnapshot());
	if (IsolationUsesXactSnapshot())
		move_on(GetTransactionSnapshot(), snapshot);
}
