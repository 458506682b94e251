/*
 * unbuilt.c
 *		Which indexes are unbuilt.
 *
 * An index is unbuilt if it has a row in tidemark.unbuilt_indexes and is not
 * valid.  So anything that rebuilds or drops it, such as a rewrite of its table,
 * need not know about that row.  The agent removes the rows that mean nothing.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/pg_index.h"
#include "catalog/pg_type.h"
#include "utils/inval.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "indexes/indexes.h"
#include "rows/image.h"
#include "rows/registry.h"
#include "schema/schema.h"

bool
tm_read_index_state(Oid index, TmIndexState *state)
{
	HeapTuple	tuple = SearchSysCache1(INDEXRELID, ObjectIdGetDatum(index));
	Form_pg_index form;

	if (tuple == NULL)
		return false;
	form = (Form_pg_index) GETSTRUCT(tuple);
	*state = (TmIndexState) {.ready = form->indisready,.valid = form->indisvalid,.check_xmin = form->indcheckxmin};
	ReleaseSysCache(tuple);
	return true;
}

void
tm_set_index_state(Oid index, TmIndexState state)
{
	Relation	catalog = table_open(IndexRelationId, RowExclusiveLock);
	HeapTuple	tuple = SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index));
	Form_pg_index form;

	if (tuple == NULL)
		elog(ERROR, "cache lookup failed for index %u", index);
	form = (Form_pg_index) GETSTRUCT(tuple);
	form->indisready = state.ready;
	form->indisvalid = state.valid;
	form->indcheckxmin = state.check_xmin;
	CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
	table_close(catalog, RowExclusiveLock);

	/* Plans, and apply's choice of an index, are cached with the table. */
	CacheInvalidateRelcacheByRelid(form->indrelid);
	CommandCounterIncrement();
}

/* The OIDs of all that are unbuilt now, whatever the transaction's snapshot. */
List *
tm_unbuilt_indexes(void)
{
	Relation	table = table_open(tm_own_relid("unbuilt_indexes"), AccessShareLock);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	SysScanDesc scan = systable_beginscan(table, InvalidOid, false, snapshot, 0, NULL);
	List	   *indexes = NIL;
	HeapTuple	tuple;

	while ((tuple = systable_getnext(scan)) != NULL)
	{
		bool		isnull;
		Oid			index = DatumGetObjectId(heap_getattr(tuple, 1, RelationGetDescr(table), &isnull));
		TmIndexState state;

		if (tm_read_index_state(index, &state) && !state.valid)
			indexes = lappend_oid(indexes, index);
	}
	systable_endscan(scan);
	UnregisterSnapshot(snapshot);
	table_close(table, AccessShareLock);
	return indexes;
}

bool
tm_is_unbuilt(Oid index)
{
	TmIndexState state;

	return tm_read_index_state(index, &state) && !state.valid && list_member_oid(tm_unbuilt_indexes(), index);
}

/* For an index that this transaction has made, or has locked exclusively.  Whatever its file holds will be thrown away. */
void
tm_mark_unbuilt(Oid index)
{
	tm_set_index_state(index, (TmIndexState) {0});

	/* A row that is left from an earlier time must be locked, or the agent could remove it before we commit. */
	(void) tm_query("WITH noted AS (INSERT INTO tidemark.unbuilt_indexes (index) VALUES ($1)"
					" ON CONFLICT (index) DO UPDATE SET since = DEFAULT, error = NULL) SELECT NULL::text",
					false, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(index)});
}

/*
 * The index lacks the rows that were deleted before it was filled.  CREATE INDEX
 * CONCURRENTLY waits until no snapshot can see those, which on a standby with
 * long reports could take hours.  We keep the index from such snapshots instead.
 */
void
tm_mark_built(Oid index)
{
	tm_set_index_state(index, (TmIndexState) {.ready = true,.valid = true,.check_xmin = true});
	(void) tm_query("WITH forgotten AS (DELETE FROM tidemark.unbuilt_indexes WHERE index = $1) SELECT NULL::text",
					false, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(index)});
}

/* Those of one replicated table.  Writers ask, so the answer is cached. */
List *
tm_unbuilt_indexes_of(Relation rel)
{
	TmLayout   *layout = tm_layout(rel);
	List	   *indexes = NIL;
	MemoryContext caller;
	ListCell   *cell;

	if (layout == NULL)
		return NIL;
	if (layout->knows_unbuilt)
		return layout->unbuilt;
	foreach(cell, RelationGetIndexList(rel))
		if (tm_is_unbuilt(lfirst_oid(cell)))
			indexes = lappend_oid(indexes, lfirst_oid(cell));
	caller = MemoryContextSwitchTo(GetMemoryChunkContext(layout));
	layout->unbuilt = list_copy(indexes);
	layout->knows_unbuilt = true;
	MemoryContextSwitchTo(caller);
	return layout->unbuilt;
}
