/*
 * former_positions.c
 *		Keeps where a sequence stood before it was restarted, dropped or set back.
 *
 * The agent samples sequences when it ships a cut, which can be long after the
 * cut's commits.  If a sequence is restarted or dropped in between, no sample
 * shows how far it had come, and a restore or a failover to that cut would give
 * out ids that its rows hold.  So the transaction that does this stores the old
 * position in tidemark.former_positions, which the agent reads with each sample.
 * setval.c does the same for a sequence that is set back.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/indexing.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "nodes/execnodes.h"
#include "replication/slot.h"
#include "storage/lmgr.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/pg_lsn.h"

#include "commit/commit.h"
#include "node/node.h"
#include "tables/tables.h"

/* The columns of tidemark.former_positions, from 0. */
enum
{
	FORMER_LSN, FORMER_CLOCK, FORMER_ID, FORMER_VALUE, FORMER_CALLED, FORMER_NATTS
};

/* A sequence that this transaction may have restarted or dropped.  By the commit a dropped one has no identity. */
typedef struct Touched
{
	Oid			relid;
	int64		id;
} Touched;

static object_access_hook_type next_object_access;
static List *touched;			/* in TopTransactionContext */
static XLogRecPtr first_kept;	/* where this transaction first stored a position, or 0 */

static void
note(Oid sequence)
{
	int64		id = tm_table_id(sequence);
	MemoryContext caller;
	Touched    *entry;

	if (id == 0)
		return;
	caller = MemoryContextSwitchTo(TopTransactionContext);
	entry = palloc(sizeof(Touched));
	entry->relid = sequence;
	entry->id = id;
	touched = lappend(touched, entry);
	MemoryContextSwitchTo(caller);
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	ListCell   *cell;

	if (class == RelationRelationId && column == 0)
	{
		/* TRUNCATE ... RESTART IDENTITY calls the hook for the table alone. */
		if (access == OAT_TRUNCATE && tm_is_primary())
			foreach(cell, getOwnedSequences(object))
				note(lfirst_oid(cell));
		else if ((access == OAT_DROP || access == OAT_POST_ALTER) && get_rel_relkind(object) == RELKIND_SEQUENCE && tm_is_primary())
			note(object);
	}
	if (next_object_access != NULL)
		next_object_access(access, class, object, column, arg);
}

/* Does the archive keep some of the log that the slot has passed? */
static bool
has_overflow(void)
{
	Oid			relid;
	Relation	spans;
	SysScanDesc scan;
	bool		found;

	relid = tm_own_relid("overflow");
	tm_lock_own_relation(relid, AccessShareLock);
	spans = table_open(relid, NoLock);
	scan = systable_beginscan(spans, InvalidOid, false, NULL, 0, NULL);
	found = systable_getnext(scan) != NULL;
	systable_endscan(scan);
	table_close(spans, NoLock);
	return found;
}

/*
 * No stream can begin before this position of the log.  The slot is read first,
 * since a span of the overflow is recorded before the slot passes it.
 */
static XLogRecPtr
earliest_stream(void)
{
	ReplicationSlot *slot;
	XLogRecPtr	confirmed = GetXLogInsertRecPtr();

	LWLockAcquire(ReplicationSlotControlLock, LW_SHARED);
	slot = SearchNamedReplicationSlot(TM_SLOT_NAME, false);
	if (slot != NULL)
	{
		SpinLockAcquire(&slot->mutex);
		confirmed = slot->data.confirmed_flush;
		SpinLockRelease(&slot->mutex);
	}
	LWLockRelease(ReplicationSlotControlLock);
	return has_overflow() ? InvalidXLogRecPtr : confirmed;
}

/*
 * The commits that drew a former position's values lie before its row in the
 * log.  Once the slot has passed the row they are never shipped again, and the
 * row can go.  One transaction at a time removes rows, and none waits for that.
 */
static void
prune(Relation positions)
{
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;

	if (!ConditionalLockRelation(positions, ShareUpdateExclusiveLock))
		return;
	ScanKeyInit(&key, FORMER_LSN + 1, BTLessStrategyNumber, F_PG_LSN_LT, LSNGetDatum(Min(earliest_stream(), first_kept)));
	scan = systable_beginscan(positions, tm_own_relid("former_positions_lsn_idx"), true, NULL, 1, &key);
	while ((tuple = systable_getnext(scan)) != NULL)
		CatalogTupleDelete(positions, &tuple->t_self);
	systable_endscan(scan);
}

/*
 * Stores a position, frozen.  setval() takes effect at once and is not undone by
 * a rollback, so the row must be visible at once and for good too.  If a restart
 * is rolled back, its row does no harm: the sequence did stand there.
 */
void
tm_keep_position(int64 id, int64 value, bool called)
{
	Oid			relid = tm_own_relid("former_positions");
	Datum		values[FORMER_NATTS];
	bool		nulls[FORMER_NATTS] = {0};
	Relation	positions;
	HeapTuple	row;
	CatalogIndexState indexes;

	tm_lock_own_relation(relid, RowExclusiveLock);
	positions = table_open(relid, NoLock);
	values[FORMER_LSN] = LSNGetDatum(GetXLogInsertRecPtr());
	values[FORMER_CLOCK] = Int64GetDatum(tm_clock_tick());
	values[FORMER_ID] = Int64GetDatum(id);
	values[FORMER_VALUE] = Int64GetDatum(value);
	values[FORMER_CALLED] = BoolGetDatum(called);
	row = heap_form_tuple(RelationGetDescr(positions), values, nulls);
	indexes = CatalogOpenIndexes(positions);
	heap_insert(positions, row, GetCurrentCommandId(true), HEAP_INSERT_FROZEN, NULL);
	for (int i = 0; i < indexes->ri_NumIndices; i++)
	{
		IndexInfo  *index = indexes->ri_IndexRelationInfo[i];

		Assert(index->ii_NumIndexAttrs == 1);
		index_insert(indexes->ri_IndexRelationDescs[i], &values[index->ii_IndexAttrNumbers[0] - 1], nulls, &row->t_self,
					 positions, UNIQUE_CHECK_NO, false, index);
	}
	CatalogCloseIndexes(indexes);
	heap_freetuple(row);
	table_close(positions, NoLock);
	if (XLogRecPtrIsInvalid(first_kept))
		first_kept = DatumGetLSN(values[FORMER_LSN]);
}

static void
before_commit(List *sequences)
{
	ListCell   *cell;

	CommandCounterIncrement();
	foreach(cell, sequences)
	{
		Touched    *sequence = lfirst(cell);
		int64		value;
		bool		called;

		if (tm_replaced_position(sequence->relid, &value, &called))
		{
			tm_keep_position(sequence->id, value, called);
			tm_hold_marks_until_visible();
		}
	}
	if (!XLogRecPtrIsInvalid(first_kept))
	{
		Relation	positions = table_open(tm_own_relid("former_positions"), AccessShareLock);

		prune(positions);
		table_close(positions, NoLock);
	}
}

void
tm_former_positions_on_transaction(XactEvent event)
{
	List	   *sequences = touched;

	touched = NIL;
	if ((sequences != NIL || !XLogRecPtrIsInvalid(first_kept)) &&
		(event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && tm_has_registry())
		before_commit(sequences);
	first_kept = InvalidXLogRecPtr;
}

void
tm_former_positions_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
