/*
 * history.c
 *		Apply and undo, with the history that links them.
 *
 * A delta and its row in tidemark.history are written in one transaction, and
 * removed in one.  So in every snapshot, a table with the history above u
 * taken back is that table at u.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "tcop/utility.h"
#include "utils/array.h"
#include "utils/fmgroids.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "image/image.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_apply);
PG_FUNCTION_INFO_V1(tidemark_load_unchecked);
PG_FUNCTION_INFO_V1(tidemark_replace_rows);
PG_FUNCTION_INFO_V1(tidemark_undo);

void		(*tm_before_delta) (int64 table_id, const char *delta, int length) = NULL;

/* The columns of tidemark.history, from 0. */
enum
{
	HISTORY_U, HISTORY_STEP, HISTORY_TABLE_ID, HISTORY_DELTA, HISTORY_NATTS
};

/* An ordered scan of the rows above some u, in history, commits or batches. */
typedef struct Above
{
	Relation	rel;
	Relation	index;
	SysScanDesc scan;
} Above;

/* A table_id of -1 matches every row. */
static Above
begin_above(const char *table, const char *index, LOCKMODE lockmode, Snapshot snapshot, int64 u, int64 table_id)
{
	Above		above;
	ScanKeyData keys[2];

	ScanKeyInit(&keys[0], HISTORY_U + 1, BTGreaterStrategyNumber, F_INT8GT, Int64GetDatum(u));
	ScanKeyInit(&keys[1], HISTORY_TABLE_ID + 1, BTEqualStrategyNumber, F_INT8EQ, Int64GetDatum(table_id));
	above.rel = table_open(tm_own_relid(table), lockmode);
	above.index = index_open(tm_own_relid(index), lockmode);
	above.scan = systable_beginscan_ordered(above.rel, above.index, snapshot, table_id < 0 ? 1 : 2, keys);
	return above;
}

static void
end_above(Above above)
{
	systable_endscan_ordered(above.scan);
	index_close(above.index, NoLock);
	table_close(above.rel, NoLock);
}

static void
append(Relation history, CatalogIndexState indexes, int64 u, int32 step, int64 table_id, Datum delta)
{
	Datum		values[] = {Int64GetDatum(u), Int32GetDatum(step), Int64GetDatum(table_id), delta};
	bool		nulls[HISTORY_NATTS] = {0};
	HeapTuple	tuple = heap_form_tuple(RelationGetDescr(history), values, nulls);

	Assert(!tm_in_gate());
	CatalogTupleInsertWithInfo(history, tuple, indexes);
	heap_freetuple(tuple);
}

void
tm_store_history(int64 u, int32 step, int64 table_id, bytea *delta)
{
	Relation	history = table_open(tm_own_relid("history"), RowExclusiveLock);
	CatalogIndexState indexes = CatalogOpenIndexes(history);

	append(history, indexes, u, step, table_id, PointerGetDatum(delta));
	CatalogCloseIndexes(indexes);
	table_close(history, NoLock);
	CommandCounterIncrement();
}

void
tm_read_history(int64 table_id, int64 u, Snapshot snapshot, TmDeltaSink sink, void *arg)
{
	Above		history = begin_above("history", "history_order", AccessShareLock, snapshot, u, table_id);
	MemoryContext per_delta = AllocSetContextCreate(CurrentMemoryContext, "tidemark delta", ALLOCSET_DEFAULT_SIZES);
	HeapTuple	tuple;

	while ((tuple = systable_getnext_ordered(history.scan, ForwardScanDirection)) != NULL)
	{
		MemoryContext caller = MemoryContextSwitchTo(per_delta);
		bool		isnull;
		Datum		stored = heap_getattr(tuple, HISTORY_DELTA + 1, RelationGetDescr(history.rel), &isnull);
		TmBytes		delta = tm_bytes_of(DatumGetByteaPP(stored));

		CHECK_FOR_INTERRUPTS();
		sink(delta.data, delta.length, arg);
		MemoryContextSwitchTo(caller);
		MemoryContextReset(per_delta);
	}
	MemoryContextDelete(per_delta);
	end_above(history);
}

/* The arguments are (term, u, step, table_ids, deltas).  With no u, no history is kept. */
static void
apply_deltas(FunctionCallInfo fcinfo, TmApplyMode mode)
{
	bool		keep = !PG_ARGISNULL(1);
	Datum	   *ids;
	Datum	   *deltas;
	int			nids;
	int			ndeltas;
	Relation	history;
	CatalogIndexState indexes;
	int			level;

	PreventCommandIfReadOnly("tidemark.apply()");
	if (PG_ARGISNULL(0) || (keep && PG_ARGISNULL(2)) || PG_ARGISNULL(3) || PG_ARGISNULL(4))
		ereport(ERROR,
				(errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED),
				 errmsg("only u, and with it step, may be null")));
	deconstruct_array(PG_GETARG_ARRAYTYPE_P(3), INT8OID, sizeof(int64), FLOAT8PASSBYVAL, TYPALIGN_DOUBLE,
					  &ids, NULL, &nids);
	deconstruct_array(PG_GETARG_ARRAYTYPE_P(4), BYTEAOID, -1, false, TYPALIGN_INT, &deltas, NULL, &ndeltas);
	if (nids != ndeltas)
		ereport(ERROR,
				(errcode(ERRCODE_ARRAY_SUBSCRIPT_ERROR),
				 errmsg("there are %d tables and %d deltas", nids, ndeltas)));

	tm_hold_term(PG_GETARG_INT64(0));
	level = tm_fix_settings();
	history = table_open(tm_own_relid("history"), RowExclusiveLock);
	indexes = CatalogOpenIndexes(history);
	for (int i = 0; i < nids; i++)
	{
		TmBytes		delta = tm_bytes_of(DatumGetByteaPP(deltas[i]));

		if (delta.length == 0)
			continue;
		if (tm_before_delta != NULL)
			tm_before_delta(DatumGetInt64(ids[i]), delta.data, delta.length);
		tm_apply_delta(DatumGetInt64(ids[i]), delta, mode);
		if (keep)
			append(history, indexes, PG_GETARG_INT64(1), PG_GETARG_INT32(2), DatumGetInt64(ids[i]), deltas[i]);
	}
	CatalogCloseIndexes(indexes);
	table_close(history, NoLock);
	tm_restore_settings(level);
	CommandCounterIncrement();
}

Datum
tidemark_apply(PG_FUNCTION_ARGS)
{
	apply_deltas(fcinfo, PG_ARGISNULL(1) ? TM_LOAD : TM_APPLY);
	PG_RETURN_VOID();
}

Datum
tidemark_load_unchecked(PG_FUNCTION_ARGS)
{
	/* History is hashed in place of the stored rows, so it must be checked. */
	apply_deltas(fcinfo, PG_ARGISNULL(1) ? TM_LOAD_UNCHECKED : TM_APPLY);
	PG_RETURN_VOID();
}

Datum
tidemark_replace_rows(PG_FUNCTION_ARGS)
{
	apply_deltas(fcinfo, TM_REPLACE);
	PG_RETURN_VOID();
}

static void
delete_above(const char *table, const char *index, int64 u, Snapshot snapshot)
{
	Above		rows = begin_above(table, index, RowExclusiveLock, snapshot, u, -1);
	HeapTuple	tuple;

	while ((tuple = systable_getnext_ordered(rows.scan, ForwardScanDirection)) != NULL)
		CatalogTupleDelete(rows.rel, &tuple->t_self);
	end_above(rows);
}

/* Takes back one row of history and removes it.  Gives the size of its delta. */
static int
take_back(Relation history, HeapTuple tuple)
{
	Datum		values[HISTORY_NATTS];
	bool		nulls[HISTORY_NATTS];
	TmBytes		delta;

	heap_deform_tuple(tuple, RelationGetDescr(history), values, nulls);
	if (DatumGetInt64(values[HISTORY_TABLE_ID]) == TM_SCHEMA_CHANGE_ID)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot undo batch " INT64_FORMAT, DatumGetInt64(values[HISTORY_U])),
				 errdetail("It holds a schema change."),
				 errhint("The node must be copied again.")));
	delta = tm_bytes_of(DatumGetByteaPP(values[HISTORY_DELTA]));
	tm_apply_delta(DatumGetInt64(values[HISTORY_TABLE_ID]), delta, TM_TAKE_BACK);
	CatalogTupleDelete(history, &tuple->t_self);
	return delta.length;
}

/*
 * undo(term, above, max_bytes)
 *
 * The batches go first, so that a batch that is half undone is never taken
 * for a sealed one.
 */
Datum
tidemark_undo(PG_FUNCTION_ARGS)
{
	int64		budget = Max(PG_GETARG_INT64(2), 1);
	MemoryContext per_delta = AllocSetContextCreate(CurrentMemoryContext, "tidemark delta", ALLOCSET_DEFAULT_SIZES);
	Snapshot	snapshot;
	Above		history;
	HeapTuple	tuple;
	int			level;

	PreventCommandIfReadOnly("tidemark.undo()");
	tm_hold_term(PG_GETARG_INT64(0));
	level = tm_fix_settings();
	snapshot = RegisterSnapshot(GetLatestSnapshot());
	delete_above("batches", "batches_pkey", PG_GETARG_INT64(1), snapshot);
	delete_above("commits", "commits_order", PG_GETARG_INT64(1), snapshot);

	history = begin_above("history", "history_order", RowExclusiveLock, snapshot, PG_GETARG_INT64(1), -1);
	while ((tuple = systable_getnext_ordered(history.scan, BackwardScanDirection)) != NULL && budget > 0)
	{
		MemoryContext caller = MemoryContextSwitchTo(per_delta);

		budget -= take_back(history.rel, tuple);
		MemoryContextSwitchTo(caller);
		MemoryContextReset(per_delta);
	}
	end_above(history);
	UnregisterSnapshot(snapshot);
	tm_restore_settings(level);
	CommandCounterIncrement();
	PG_RETURN_BOOL(tuple == NULL);
}
