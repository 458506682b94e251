/*
 * slot.c
 *		What PostgreSQL 17 and 18 must be told about our replication slot.
 */
#include "postgres.h"

#include <unistd.h>

#include "access/xlog.h"
#include "fmgr.h"
#include "replication/slot.h"
#if PG_VERSION_NUM >= 170000
#include "replication/slotsync.h"
#endif

#include "node/node.h"
#include "workers/workers.h"

/*
 * A replica with sync_replication_slots keeps a copy of each failover slot.  But Patroni
 * passes over such a slot, so under Patroni ours is one only if that setting is on.  This goes
 * round ALTER_REPLICATION_SLOT, which would have to end the stream.
 *
 * idle_replication_slot_timeout would give the slot up while the twin is merely away, which
 * costs a copy of the node.  It spares a slot that has no time of its last use.  The WAL is
 * bounded by max_slot_wal_keep_size all the same.
 */
void
tm_tend_slot(void)
{
#if PG_VERSION_NUM >= 170000
	bool		leads = !RecoveryInProgress();
	bool		failover = sync_replication_slots || access("patroni.dynamic.json", F_OK) != 0;
	ReplicationSlot *slot;

	LWLockAcquire(ReplicationSlotControlLock, LW_SHARED);
	slot = SearchNamedReplicationSlot(TM_SLOT_NAME, false);
	if (slot != NULL && SlotIsLogical(slot))
	{
		SpinLockAcquire(&slot->mutex);
		if (leads && slot->data.persistency == RS_PERSISTENT && slot->data.failover != failover)
		{
			slot->data.failover = failover;
			slot->dirty = slot->just_dirtied = true;
		}
		if (PG_VERSION_NUM >= 180000)
			slot->inactive_since = 0;
		SpinLockRelease(&slot->mutex);
	}
	LWLockRelease(ReplicationSlotControlLock);
#endif
}

/* For the agent of a replica, where the keeper does not run. */
PG_FUNCTION_INFO_V1(tidemark_tend_slot);
Datum
tidemark_tend_slot(PG_FUNCTION_ARGS)
{
	tm_tend_slot();
	PG_RETURN_VOID();
}
