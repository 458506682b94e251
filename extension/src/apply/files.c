/*
 * files.c
 *		Replacing all of a table's rows, by giving it new files.
 *
 * Deleting rows one by one leaves them in the heap and in each index until
 * the batch commits, where they slow every insert and index build after them.
 * A rollback brings the old files back.  A snapshot from before the commit
 * finds no rows, as after any rewrite, so this is only for tables that a
 * schema change has altered.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/heapam_xlog.h"
#include "access/table.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/catalog.h"
#include "catalog/index.h"
#include "catalog/indexing.h"
#include "miscadmin.h"
#include "pgstat.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "image/image.h"
#include "image/multiset.h"

/* A rebuild would bring an invalid index to life, or fail for the reason that it did. */
static bool
has_invalid_index(Relation rel)
{
	bool		any = false;
	ListCell   *cell;

	foreach(cell, RelationGetIndexList(rel))
	{
		Relation	index = index_open(lfirst_oid(cell), AccessShareLock);

		any |= !index->rd_index->indisvalid;
		index_close(index, AccessShareLock);
	}
	if (OidIsValid(rel->rd_rel->reltoastrelid))
	{
		Relation	toast = table_open(rel->rd_rel->reltoastrelid, AccessShareLock);

		any |= has_invalid_index(toast);
		table_close(toast, AccessShareLock);
	}
	return any;
}

/* Are the table's rows exactly the delta's old ones? */
static bool
holds_old_rows(Relation rel, TmBytes delta)
{
	MemoryContext memory = AllocSetContextCreate(CurrentMemoryContext, "tidemark old rows", ALLOCSET_DEFAULT_SIZES);
	MemoryContext per_row = AllocSetContextCreate(memory, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller = MemoryContextSwitchTo(memory);
	tm_multiset_hash *unseen = tm_multiset_create(memory, 1024, NULL);
	TmScan	   *scan = tm_scan_begin(rel, GetActiveSnapshot());
	StringInfoData encoded;
	TmBytes		old;
	TmBytes		new;
	bool		holds = true;

	initStringInfo(&encoded);
	while (tm_next_pair(&delta, &old, &new))
		if (old.data != NULL)
			tm_multiset_add(unseen, old, 1);

	MemoryContextSwitchTo(per_row);
	while (holds && tm_scan_next(scan))
	{
		resetStringInfo(&encoded);
		tm_put_image(&encoded, scan->layout, tm_row_of(scan->slot));
		old = (TmBytes) {encoded.data, encoded.len};
		holds = tm_multiset_lookup(unseen, old) != NULL;
		tm_multiset_add(unseen, old, -1);
		MemoryContextReset(per_row);
	}
	holds &= unseen->members == 0;
	tm_scan_end(scan);
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(memory);
	return holds;
}

/* As in any delta, neither a deferrable constraint nor a unique index that calls an application's function is checked. */
void
tm_build_some_indexes(Relation rel, List *indexes)
{
	int			gate = tm_enter_code_of(rel);
	List	   *lenient;
	ListCell   *cell;

	CommandCounterIncrement();
	lenient = tm_layout(rel) ? list_copy(tm_indexes_with_code(rel, tm_layout(rel))) : NIL;
	foreach(cell, indexes)
	{
		Relation	index = index_open(lfirst_oid(cell), AccessExclusiveLock);
		bool		unchecked = !index->rd_index->indimmediate || !index->rd_index->indisvalid || list_member_oid(lenient, lfirst_oid(cell));

		index_close(index, NoLock);
		tm_rebuild_index(lfirst_oid(cell), unchecked, rel->rd_rel->relpersistence);
		CommandCounterIncrement();
	}
	tm_gate_leave(gate);
}

void
tm_build_indexes(Relation rel)
{
	CommandCounterIncrement();
	tm_build_some_indexes(rel, RelationGetIndexList(rel));
}

static void
renew_files(Relation rel)
{
	Assert(CheckRelationLockedByMe(rel, AccessExclusiveLock, false));
	RelationSetNewRelfilenumber(rel, rel->rd_rel->relpersistence);
	if (OidIsValid(rel->rd_rel->reltoastrelid))
	{
		Relation	toast = table_open(rel->rd_rel->reltoastrelid, AccessExclusiveLock);

		renew_files(toast);
		table_close(toast, NoLock);
	}
	tm_build_indexes(rel);
}

/* Leaves the table and its indexes empty.  If false, nothing has changed. */
bool
tm_renew_files(Relation rel)
{
	if (has_invalid_index(rel))
		return false;
	renew_files(rel);
	return true;
}

#define SWAP(type, field) do { type saved = a->field; a->field = b->field; b->field = saved; } while (0)

/* For two tables or two indexes. */
void
tm_swap_storage(Oid first, Oid second)
{
	Relation	classes = table_open(RelationRelationId, RowExclusiveLock);
	HeapTuple	rows[] = {SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(first)), SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(second))};
	Form_pg_class a = (Form_pg_class) GETSTRUCT(rows[0]);
	Form_pg_class b = (Form_pg_class) GETSTRUCT(rows[1]);

	Assert(a->reltablespace == b->reltablespace && a->relam == b->relam && a->relpersistence == b->relpersistence);
	SWAP(Oid, relfilenode);
	SWAP(Oid, reltoastrelid);
	SWAP(TransactionId, relfrozenxid);
	SWAP(TransactionId, relminmxid);
	SWAP(int32, relpages);
	SWAP(int32, relallvisible);
	SWAP(float4, reltuples);
	for (int i = 0; i < lengthof(rows); i++)
		CatalogTupleUpdate(classes, &rows[i]->t_self, rows[i]);
	table_close(classes, RowExclusiveLock);
	CommandCounterIncrement();
}

/* New files leave no trace that logical decoding shows.  So this tells the log's other consumers, as TRUNCATE does. */
void
tm_log_truncation(Relation rel)
{
	xl_heap_truncate record = {.dbId = MyDatabaseId,.nrelids = 1};

	if (!RelationIsLogicallyLogged(rel))
		return;
	XLogBeginInsert();
	XLogRegisterData((char *) &record, SizeOfHeapTruncate);
	XLogRegisterData((char *) &rel->rd_id, sizeof(Oid));
	XLogSetRecordFlags(XLOG_INCLUDE_ORIGIN);
	(void) XLogInsert(RM_HEAP_ID, XLOG_HEAP_TRUNCATE);
}

bool
tm_discard_old_rows(Relation rel, TmBytes delta)
{
	if (has_invalid_index(rel) || !holds_old_rows(rel, delta))
		return false;
	if (RelationGetNumberOfBlocks(rel) > 0)
	{
		tm_save_all_dropped_values(rel, NULL);
		renew_files(rel);
		tm_log_truncation(rel);
		pgstat_count_truncate(rel);
	}
	return true;
}
