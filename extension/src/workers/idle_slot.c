/*
 * idle_slot.c
 *		Keeps PostgreSQL 18 from taking our slot for a forgotten one.
 *
 * With idle_replication_slot_timeout, a checkpoint invalidates every slot that
 * nobody has used for that long.  Ours is unused just when it matters most: while
 * the other region is away, on a former primary that awaits its rejoin, and on a
 * replica.  To lose it costs a new copy, and the list of the lost writes.
 * max_slot_wal_keep_size still bounds what it holds.
 *
 * PostgreSQL notes the time whenever a slot is released or read from disk, and
 * spares a slot that has no such time.  So this worker erases it.  The other two
 * workers could not: they do not run during recovery, and may wait for a replica.
 */
#include "postgres.h"

#include "miscadmin.h"
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "replication/slot.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "utils/wait_event.h"

#include "workers/workers.h"

/* The shortest timeout is a second. */
#define ROUND_MS	250

static void
erase_idle_time(void)
{
	ReplicationSlot *slot;

	LWLockAcquire(ReplicationSlotControlLock, LW_SHARED);
	slot = SearchNamedReplicationSlot(TM_SLOT_NAME, false);
	if (slot != NULL)
		tm_erase_idle_time(slot);
	LWLockRelease(ReplicationSlotControlLock);
}

void
tm_idle_slot_main(Datum arg)
{
	pqsignal(SIGTERM, SignalHandlerForShutdownRequest);
	BackgroundWorkerUnblockSignals();
	while (!ShutdownRequestPending)
	{
		erase_idle_time();
		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, ROUND_MS, PG_WAIT_EXTENSION);
		ResetLatch(MyLatch);
		CHECK_FOR_INTERRUPTS();
	}
	/* Any other status than 0 has it started again, unless the server is stopping. */
	proc_exit(1);
}
