/*
 * shedding.c
 *		Keeps a long batch within PostgreSQL's table of locks.
 *
 * A batch replays in one transaction what the primary ran in many.  It is usually cut short
 * before it has many locks.  But the first one after another node's copy must span all that
 * happened meanwhile, and cannot commit in parts, since a failover may have to undo it.
 *
 * Most of its locks keep nobody out.  Other sessions cannot see a relation that it has made,
 * reach an index by way of its table, and change no schema on a standby.  Without those it
 * needs a lock for each table, TOAST table, view and sequence that was there when it began.
 *
 * A replica keeps each exclusive lock until the transaction ends, and shuts down for good if
 * it has no room for one.  So a leader that has replicas keeps all too, and fails first.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/twophase.h"
#include "access/xact.h"
#include "catalog/pg_class.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_index.h"
#include "catalog/pg_namespace.h"
#include "miscadmin.h"
#include "replication/syncrep.h"
#include "storage/lock.h"
#include "utils/fmgroids.h"
#include "utils/resowner.h"
#include "utils/snapmgr.h"

#include "replay/replay.h"

/* A transaction keeps all of its locks while they fill less than one such part of the table. */
#define PARTS_OF_LOCK_TABLE 4

/* Gives a copy of a catalog's row whose first column has this OID, or NULL. */
static HeapTuple
find_row(Oid catalog, Oid index, Oid oid, Snapshot snapshot)
{
	Relation	rows = table_open(catalog, AccessShareLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;

	ScanKeyInit(&key, 1, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(oid));
	scan = systable_beginscan(rows, index, true, snapshot, 1, &key);
	row = heap_copytuple(systable_getnext(scan));
	systable_endscan(scan);
	table_close(rows, AccessShareLock);
	return row;
}

static bool
is_needless(const LOCKTAG *tag, Snapshot of_others)
{
	Oid			relid = tag->locktag_field2;
	HeapTuple	index;
	LOCKTAG		table;

	if (tag->locktag_field1 != MyDatabaseId)
		return false;
	if (tag->locktag_type == LOCKTAG_OBJECT)
		return tag->locktag_field3 >= FirstNormalObjectId && relid != ExtensionRelationId && relid != NamespaceRelationId;
	if (tag->locktag_type != LOCKTAG_RELATION || relid < FirstNormalObjectId)
		return false;
	if ((index = find_row(IndexRelationId, IndexRelidIndexId, relid, of_others)) == NULL)
		return find_row(RelationRelationId, ClassOidIndexId, relid, of_others) == NULL;
	SET_LOCKTAG_RELATION(table, MyDatabaseId, ((Form_pg_index) GETSTRUCT(index))->indrelid);
	return tm_lock_is_held(&table, AccessExclusiveLock);
}

/* Call this before a statement has locked any of the application's objects.  The locks of earlier ones belong to the transaction itself. */
void
tm_shed_locks(void)
{
	LockData   *locks;
	ResourceOwner owner = CurrentResourceOwner;
	Snapshot	of_others;
	int			held = 0;

	if (SyncRepStandbyNames != NULL && SyncRepStandbyNames[0] != '\0')
		return;
	locks = GetLockStatusData();
	for (int i = 0; i < locks->nelements; i++)
		if (locks->locks[i].pid == MyProcPid)
			locks->locks[held++] = locks->locks[i];
	if (IsSubTransaction() || held < (int64) max_locks_per_xact * (MaxBackends + max_prepared_xacts) / PARTS_OF_LOCK_TABLE)
		return;

	/* As of its first command, the transaction sees none of its own changes. */
	PushCopiedSnapshot(GetLatestSnapshot());
	of_others = GetActiveSnapshot();
	of_others->curcid = FirstCommandId;
	for (int i = 0; i < held; i++)
	{
		LOCKTAG    *tag = &locks->locks[i].locktag;

		if (!is_needless(tag, of_others))
			continue;
		CurrentResourceOwner = TopTransactionResourceOwner;
		for (LOCKMODE mode = AccessShareLock; mode <= AccessExclusiveLock; mode++)
			while (tm_lock_is_held(tag, mode) && LockRelease(tag, mode, false))
				;
		CurrentResourceOwner = owner;
	}
	PopActiveSnapshot();
}
