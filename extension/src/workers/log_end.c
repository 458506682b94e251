/*
 * log_end.c
 *		Lets a primary's stream go on across pg_upgrade.
 *
 * pg_upgrade gives the server another system identifier, and throws away its log
 * and its slot.  That loses nothing if the twin has every commit of that log.  So a
 * primary that shuts down notes where its last commit lies, if its slot has passed
 * that.  The note has three readers:
 *
 *	- pg_upgrade is refused without it (ddl/major.c).
 *	- The new system is admitted as the heir of the life that wrote it (internal/lease).
 *	- A twin that asks for the old log from beyond that commit is given the new log from
 *	  its start.  Any other finds a gap (internal/primary/ship).
 *
 * The note is stored with the final clock (hand_back.c), and the next life of the same
 * system deletes it.  A new system gets no lease until it has a slot: see sql/48_major.sql.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/table.h"
#include "access/xlog.h"
#include "catalog/indexing.h"
#include "miscadmin.h"
#include "replication/slot.h"
#include "storage/lmgr.h"
#include "utils/pg_lsn.h"

#include "commit/commit.h"
#include "node/node.h"
#include "workers/workers.h"

/*
 * A position beyond the start of every commit that the stream could carry, or none
 * while one may be on its way.  A prepared part has a flight before it stops being one.
 */
static XLogRecPtr
past_last_commit(void)
{
	XLogRecPtr	last = InvalidXLogRecPtr;

	if (tm_prepared_any())
		return InvalidXLogRecPtr;
	for (int i = 0; i < MaxBackends; i++)
	{
		volatile TmFlight *flight = &tm_flights[i];

		if (pg_atomic_read_u64(&flight->floor) != 0)
			return InvalidXLogRecPtr;
		pg_read_barrier();
		last = Max(last, flight->last_commit);
	}
	return last + 1;
}

/* The same, but only if the slot has passed it. */
static XLogRecPtr
quiet_from(void)
{
	XLogRecPtr	past = past_last_commit();
	XLogRecPtr	confirmed = InvalidXLogRecPtr;
	ReplicationSlot *slot;

	LWLockAcquire(ReplicationSlotControlLock, LW_SHARED);
	if ((slot = SearchNamedReplicationSlot(TM_SLOT_NAME, false)) != NULL)
	{
		SpinLockAcquire(&slot->mutex);
		confirmed = slot->data.confirmed_flush;
		SpinLockRelease(&slot->mutex);
	}
	LWLockRelease(ReplicationSlotControlLock);
	return confirmed >= past ? past : InvalidXLogRecPtr;
}

/* Once this life can commit no more.  A note that is still there is an earlier system's, and this one has had no lease. */
void
tm_note_log_end(void)
{
	Oid			relid = tm_own_table("log_end");	/* format 3 has none */
	XLogRecPtr	from = quiet_from();
	Datum		values[] = {LSNGetDatum(from), Int64GetDatum(tm_shared->incarnation), Int64GetDatum(GetSystemIdentifier())};
	bool		nulls[lengthof(values)] = {false};
	TupleDesc	columns;
	Relation	table;

	if (from == InvalidXLogRecPtr || !OidIsValid(relid) || !ConditionalLockRelationOid(relid, RowExclusiveLock) || tm_read_singleton("log_end", &columns) != NULL)
		return;
	table = table_open(relid, NoLock);
	CatalogTupleInsert(table, heap_form_tuple(columns, values, nulls));
	table_close(table, NoLock);
}

PG_FUNCTION_INFO_V1(tm_slot_is_past_commits);
Datum
tm_slot_is_past_commits(PG_FUNCTION_ARGS)
{
	tm_node_require();
	PG_RETURN_BOOL(quiet_from() != InvalidXLogRecPtr);
}
