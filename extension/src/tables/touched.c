/*
 * touched.c
 *		Which relations may have changed since an earlier look?
 *
 * PostgreSQL tells nobody that a sequence has moved.  But whoever moves one holds a
 * lock on it until that transaction ends, whatever becomes of a savepoint.  So time is
 * cut into rounds.  A transaction stamps the relations that it has locked with the
 * round in which it ends, and whoever begins a round stamps those that are locked then.
 *
 * Relations share their stamps, so one may seem touched that was not.  Nothing is
 * stamped before the first round, which begins only on a node with many sequences.
 */
#include "postgres.h"

#include "access/xact.h"
#include "miscadmin.h"
#include "storage/lock.h"
#include "storage/proc.h"

#include "node/node.h"
#include "tables/tables.h"

static pg_atomic_uint64 *
stamp_of(Oid relid)
{
	return &tm_shared->touched_in[relid % lengthof(tm_shared->touched_in)];
}

/*
 * A lock can move from a backend's own slots to the shared table, and never back, so
 * they are read in that order.  A slot keeps its OID until it is used again.
 */
static void
each_locked(PGPROC *proc, void (*visit) (Oid relid, void *arg), void *arg)
{
	for (int slot = 0; slot < tm_fast_path_slots(); slot++)
		visit(proc->fpRelId[slot], arg);
	pg_read_barrier();
	for (int partition = 0; partition < NUM_LOCK_PARTITIONS; partition++)
	{
		dlist_head *locks = tm_locks_of(proc, partition);
		dlist_iter	each;

		if (dlist_is_empty(locks))
			continue;
		LWLockAcquire(LockHashPartitionLockByIndex(partition), LW_SHARED);
		dlist_foreach(each, locks)
		{
			PROCLOCK   *held = (PROCLOCK *) ((char *) each.cur - offsetof(PROCLOCK, procLink));
			LOCKTAG    *tag = &held->tag.myLock->tag;

			if (held->holdMask >= LOCKBIT_ON(RowExclusiveLock) && tag->locktag_type == LOCKTAG_RELATION)
				visit(tag->locktag_field2, arg);
		}
		LWLockRelease(LockHashPartitionLockByIndex(partition));
	}
}

static void
stamp(Oid relid, void *round)
{
	tm_raise(stamp_of(relid), *(int64 *) round);
}

static void
collect(Oid relid, void *list)
{
	LOCKTAG		tag;

	SET_LOCKTAG_RELATION(tag, MyDatabaseId, relid);
	if (OidIsValid(relid) && tm_lock_is_held(&tag, RowExclusiveLock))
		*(List **) list = lappend_oid(*(List **) list, relid);
}

/* The tables and sequences that this transaction has locked in order to write to them or draw on them.  It looks at no other session. */
List *
tm_locked_for_writing(void)
{
	List	   *relids = NIL;

	each_locked(MyProc, collect, &relids);
	return relids;
}

/* Gives the new round's number.  It overlooks prepared transactions, which can draw no more values. */
int64
tm_begin_round(void)
{
	int64		round = pg_atomic_add_fetch_u64(&tm_shared->touch_round, 1);

	for (int i = 0; i < ProcGlobal->allProcCount; i++)
		if (ProcGlobal->allProcs[i].databaseId == MyDatabaseId)
			each_locked(&ProcGlobal->allProcs[i], stamp, &round);
	pg_memory_barrier();
	return round;
}

bool
tm_is_touched_since(Oid relid, int64 round)
{
	return tm_get(stamp_of(relid)) >= round;
}

void
tm_touched_on_transaction(XactEvent event)
{
	int64		round;

	if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT && event != XACT_EVENT_PRE_PREPARE)
		return;
	if ((round = tm_get(&tm_shared->touch_round)) != 0)
		each_locked(MyProc, stamp, &round);
}
