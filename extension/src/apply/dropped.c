/*
 * dropped.c
 *		Keeps the values of a dropped column for reads of the past.
 *
 * The primary logs no rows when a large table with a binding loses a column.  But
 * DROP COLUMN only hides the values: each stays in its row until that is next
 * written.  So history gets the missing change late, row by row.  Whatever is about
 * to erase such a value first adds the pair (row with it, row without it) to history,
 * at the place of the drop.  A reader of the past takes the hidden values of all other
 * rows from the table.  Together that is just as if the drop had been logged.
 *
 * The table tidemark.dropped_columns says how to read the hidden values, until
 * history no longer reaches back to the drop.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/pg_type.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "tables/tables.h"

/* The columns of tidemark.dropped_columns, from 0. */
enum
{
	DROPPED_TABLE_ID, DROPPED_U, DROPPED_STEP, DROPPED_COLUMN_ID, DROPPED_STATE,
	DROPPED_ATTNUM, DROPPED_TYPE, DROPPED_BIRTH, DROPPED_MISSING, DROPPED_NEEDS, DROPPED_NATTS
};

/* Where a dropped column's values are. */
#define STATE_HIDDEN	'h'		/* some are still in the table */
#define STATE_SAVED		's'		/* all are in history */
#define STATE_DOUBTED	'd'		/* saved, but perhaps after damage that has since been repaired */
#define STATE_LOST		'l'		/* the table has been written without saving them */

/* A row that cannot be wider than this has room for the birth values of its dropped columns. */
#define NARROW_ROW_BYTES 5000

typedef struct Dropped
{
	int64		u;
	int32		step;
	char		state;
	TmColumn	column;
	HeapTuple	tuple;
	Datum		values[DROPPED_NATTS];
	bool		nulls[DROPPED_NATTS];
	StringInfoData delta;		/* not yet in history; only the last column of each statement has one */
} Dropped;

struct TmSaver
{
	List	   *dropped;		/* oldest first */
	TmLayout   *whole;			/* with those columns */
	TmLayout   *hidden;			/* only those */
};

static Datum
bytea_or_null(TmBytes bytes, bool *isnull)
{
	*isnull = bytes.data == NULL;
	return *isnull ? (Datum) 0 : PointerGetDatum(cstring_to_text_with_len(bytes.data, bytes.length));
}

void
tm_note_dropped_column(Relation rel, int32 column_id, int64 u, int32 step)
{
	TmLayout	only = *tm_require_layout(rel);
	Relation	notes = table_open(tm_own_relid("dropped_columns"), RowExclusiveLock);
	Datum		values[DROPPED_NATTS] = {Int64GetDatum(only.id), Int64GetDatum(u), Int32GetDatum(step), Int32GetDatum(column_id), CharGetDatum(STATE_HIDDEN)};
	bool		nulls[DROPPED_NATTS] = {0};
	TmColumn   *end = only.columns + only.ncolumns;
	Datum		missing;

	while (only.columns < end && only.columns->id != column_id)
		only.columns++;
	if (only.columns == end)
		ereport(ERROR,
				(errcode(ERRCODE_TM_DIVERGED),
				 errmsg("table \"%s\" has no column with the id %d to drop", RelationGetRelationName(rel), column_id),
				 errtable(rel)));
	only.ncolumns = 1;
	values[DROPPED_ATTNUM] = Int32GetDatum(only.columns->index + 1);
	values[DROPPED_TYPE] = ObjectIdGetDatum(only.columns->type);
	values[DROPPED_BIRTH] = bytea_or_null(only.columns->birth, &nulls[DROPPED_BIRTH]);
	values[DROPPED_NEEDS] = tm_needs_of(&only);

	/* Rows that are older than the column do not store it, and the drop erases the value that they read as. */
	missing = getmissingattr(RelationGetDescr(rel), only.columns->index + 1, &nulls[DROPPED_MISSING]);
	if (!nulls[DROPPED_MISSING])
		values[DROPPED_MISSING] = bytea_or_null(tm_text_of(only.columns, missing), &nulls[DROPPED_MISSING]);
	CatalogTupleInsert(notes, heap_form_tuple(RelationGetDescr(notes), values, nulls));
	table_close(notes, NoLock);
	tm_require_layout(rel)->hides_nothing = false;
	CommandCounterIncrement();
}

/* Fills in how to read the values that are still in the table's rows. */
static void
describe_hidden_column(Dropped *dropped, Relation rel)
{
	TmColumn   *column = &dropped->column;
	Datum	   *values = dropped->values;
	bool	   *nulls = dropped->nulls;
	FormData_pg_attribute attribute;

	attribute = *TupleDescAttr(RelationGetDescr(rel), DatumGetInt32(values[DROPPED_ATTNUM]) - 1);
	attribute.atttypid = DatumGetObjectId(values[DROPPED_TYPE]);
	attribute.atttypmod = -1;
	tm_describe_column(column, &attribute, CurrentMemoryContext);
	column->id = DatumGetInt32(values[DROPPED_COLUMN_ID]);
	if (!nulls[DROPPED_BIRTH])
		column->birth = tm_bytes_of(DatumGetByteaPP(values[DROPPED_BIRTH]));
	if (!nulls[DROPPED_MISSING])
	{
		int			level = tm_fix_settings();

		column->missing = tm_parse_value(column, tm_bytes_of(DatumGetByteaPP(values[DROPPED_MISSING])));
		column->has_missing = true;
		tm_restore_settings(level);
	}
}

/* The columns that a table has lost after batch u, oldest first. */
static List *
find_notes(int64 table_id, int64 u, Snapshot snapshot)
{
	Relation	notes = table_open(tm_own_relid("dropped_columns"), AccessShareLock);
	Relation	index = index_open(tm_own_relid("dropped_columns_pkey"), AccessShareLock);
	List	   *found = NIL;
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	tuple;

	ScanKeyInit(&keys[0], DROPPED_TABLE_ID + 1, BTEqualStrategyNumber, F_INT8EQ, Int64GetDatum(table_id));
	ScanKeyInit(&keys[1], DROPPED_U + 1, BTGreaterStrategyNumber, F_INT8GT, Int64GetDatum(u));
	scan = systable_beginscan_ordered(notes, index, snapshot, lengthof(keys), keys);
	while ((tuple = systable_getnext_ordered(scan, ForwardScanDirection)) != NULL)
	{
		Dropped    *dropped = palloc0(sizeof(Dropped));

		dropped->tuple = heap_copytuple(tuple);
		heap_deform_tuple(dropped->tuple, RelationGetDescr(notes), dropped->values, dropped->nulls);
		dropped->u = DatumGetInt64(dropped->values[DROPPED_U]);
		dropped->step = DatumGetInt32(dropped->values[DROPPED_STEP]);
		dropped->state = DatumGetChar(dropped->values[DROPPED_STATE]);
		found = lappend(found, dropped);
	}
	systable_endscan_ordered(scan);
	index_close(index, AccessShareLock);
	table_close(notes, AccessShareLock);
	return found;
}

/* Those of them whose values are hidden, or are in the other state. */
static List *
read_notes(Relation rel, int64 u, Snapshot snapshot, char other)
{
	List	   *found = find_notes(tm_require_layout(rel)->id, u, snapshot);
	ListCell   *cell;

	foreach(cell, found)
	{
		Dropped    *dropped = lfirst(cell);

		if (dropped->state == STATE_HIDDEN)
			describe_hidden_column(dropped, rel);
		else if (dropped->state != other)
			found = foreach_delete_current(found, cell);
	}
	return found;
}

static void
set_state(List *dropped, char state)
{
	Relation	notes = table_open(tm_own_relid("dropped_columns"), RowExclusiveLock);
	ListCell   *cell;

	foreach(cell, dropped)
	{
		HeapTuple	tuple = heap_modify_tuple_by_cols(((Dropped *) lfirst(cell))->tuple, RelationGetDescr(notes), 1,
													  &(int) {DROPPED_STATE + 1}, &(Datum) {CharGetDatum(state)}, &(bool) {false});

		CatalogTupleUpdate(notes, &tuple->t_self, tuple);
	}
	table_close(notes, NoLock);
	CommandCounterIncrement();
}

/* A copy of a layout that also has these columns.  In the middle of their drop it may have them already. */
static TmLayout *
with_columns(TmLayout *layout, List *dropped)
{
	TmLayout   *wider = palloc(sizeof(TmLayout));
	ListCell   *cell;

	*wider = *layout;
	wider->columns = palloc(sizeof(TmColumn) * (layout->ncolumns + list_length(dropped)));
	for (int i = 0; i < layout->ncolumns; i++)
		wider->columns[i] = layout->columns[i];
	foreach(cell, dropped)
	{
		TmColumn   *column = &((Dropped *) lfirst(cell))->column;
		int			at = 0;

		while (at < wider->ncolumns && wider->columns[at].id < column->id)
			at++;
		if (at < wider->ncolumns && wider->columns[at].id == column->id)
			continue;
		memmove(&wider->columns[at + 1], &wider->columns[at], sizeof(TmColumn) * (wider->ncolumns++ - at));
		wider->columns[at] = *column;
		wider->has_missing |= column->has_missing;
	}
	return wider;
}

pg_noreturn static void
cannot_show(Relation rel, int64 u)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 rel != NULL ? errmsg("cannot show \"%s\" as it was at U = " INT64_FORMAT, RelationGetRelationName(rel), u) :
			 errmsg("cannot show a dropped table as it was at U = " INT64_FORMAT, u),
			 errdetail("It has lost a column since, and has then been repaired or has been on the primary."),
			 errhint("Read at a later sync point, or use \"tidemark restore\".")));
}

void
tm_show_dropped_columns(TmScan *scan, int64 u)
{
	List	   *dropped = read_notes(scan->desc->rs_rd, u, scan->desc->rs_snapshot, STATE_LOST);
	ListCell   *cell;

	foreach(cell, dropped)
		if (((Dropped *) lfirst(cell))->state == STATE_LOST)
			cannot_show(scan->desc->rs_rd, u);
	scan->layout = with_columns(scan->layout, dropped);
}

/* The notes outlive the table, whose relation is then NULL. */
void
tm_require_dropped_values(int64 table_id, Relation rel, int64 u, Snapshot snapshot)
{
	ListCell   *cell;

	foreach(cell, find_notes(table_id, u, snapshot))
		if (((Dropped *) lfirst(cell))->state != STATE_HIDDEN && ((Dropped *) lfirst(cell))->state != STATE_SAVED)
			cannot_show(rel, u);
}

TmSaver *
tm_begin_saving(Relation rel)
{
	TmLayout   *layout = tm_require_layout(rel);
	List	   *dropped = layout->hides_nothing ? NIL : read_notes(rel, 0, NULL, STATE_HIDDEN);
	TmSaver    *saver;

	/* Only a schema change can alter that, and it invalidates the layout.  So does the rollback of whatever has saved all values. */
	layout->hides_nothing = dropped == NIL;
	if (dropped == NIL)
		return NULL;
	saver = palloc(sizeof(TmSaver));
	*saver = (TmSaver) {dropped, with_columns(layout, dropped), with_columns(&(TmLayout) {0}, dropped)};
	for (int i = 0; i < list_length(dropped); i++)
		initStringInfo(&((Dropped *) list_nth(dropped, i))->delta);
	return saver;
}

static void
store_deltas(TmSaver *saver, int at_least)
{
	ListCell   *cell;

	foreach(cell, saver->dropped)
	{
		Dropped    *dropped = lfirst(cell);
		int			gate;

		if (dropped->delta.len < at_least)
			continue;
		gate = tm_gate_suspend();
		tm_store_history(dropped->u, dropped->step, saver->whole->id, cstring_to_text_with_len(dropped->delta.data, dropped->delta.len));
		tm_gate_leave(gate);
		resetStringInfo(&dropped->delta);
	}
}

static TmBytes
image_of(TmLayout *layout, TupleTableSlot *slot)
{
	StringInfoData image;

	initStringInfo(&image);
	tm_fill_missing(layout, slot);
	tm_put_image(&image, layout, tm_row_of(slot));
	return (TmBytes) {image.data, image.len};
}

void
tm_save_dropped_values(TmSaver *saver, TupleTableSlot *slot)
{
	TmBytes		before;
	TmBytes		after;
	ListCell   *cell;

	if (image_of(saver->hidden, slot).length == 0)
		return;
	before = after = image_of(saver->whole, slot);
	foreach(cell, saver->dropped)
	{
		Dropped    *dropped = lfirst(cell);
		Dropped    *next = lnext(saver->dropped, cell) ? lfirst(lnext(saver->dropped, cell)) : NULL;

		after = tm_image_without(after, dropped->column.id, makeStringInfo());
		if ((next != NULL && next->u == dropped->u && next->step == dropped->step) || after.length == before.length)
			continue;
		tm_put_optional(&dropped->delta, before);
		tm_put_optional(&dropped->delta, after);
		before = after;
	}
	store_deltas(saver, TM_DELTA_TARGET);
}

void
tm_end_saving(TmSaver *saver)
{
	store_deltas(saver, 1);
}

/*
 * A new row must have no entry for a dropped column.  If the column had a birth
 * value, a NULL would be one, so the row stores the birth value there.
 */
void
tm_blank_dropped_values(TmSaver *saver, TmRow row)
{
	for (TmColumn *column = saver->hidden->columns; column < saver->hidden->columns + saver->hidden->ncolumns; column++)
	{
		if (column->birth.data == NULL)
			continue;
		row.values[column->index] = tm_parse_value(column, column->birth);
		row.nulls[column->index] = false;
	}
}

/* A column keeps its birth value through a change of its type, or of a label.  No value may have that text any more. */
static void
require_birth_to_fit(void *arg)
{
	TmColumn   *column = arg;

	if (!tm_value_has_text(column, tm_parse_value(column, column->birth), column->birth))
		elog(ERROR, "no value has the text of this birth value");
}

bool
tm_can_blank_dropped_values(Relation rel)
{
	TmSaver    *saver = tm_begin_saving(rel);
	TupleDesc	desc = RelationGetDescr(rel);
	TmRow		row = {palloc0(sizeof(Datum) * desc->natts), memset(palloc(desc->natts), true, desc->natts)};
	bool		fits = true;
	Size		width;
	int			level;

	if (saver == NULL)
		return true;
	level = tm_fix_settings();
	for (TmColumn *column = saver->hidden->columns; fits && column < saver->hidden->columns + saver->hidden->ncolumns; column++)
		fits = column->birth.data == NULL || tm_attempt_code(require_birth_to_fit, column);
	if (fits)
		tm_blank_dropped_values(saver, row);
	tm_restore_settings(level);
	if (!fits)
		return false;
	if ((width = tm_raw_length(rel, row)) == 0)
		return true;
	for (int i = 0; i < desc->natts; i++)
		width += MAXIMUM_ALIGNOF + (TupleDescAttr(desc, i)->attlen > 0 ? TupleDescAttr(desc, i)->attlen : MAXALIGN(TOAST_POINTER_SIZE));
	return width <= NARROW_ROW_BYTES;
}

void
tm_save_all_dropped_values(Relation rel, TmForm *form)
{
	TmSaver    *saver = tm_begin_saving(rel);
	MemoryContext per_row;
	MemoryContext caller;
	Snapshot	snapshot;
	TmScan	   *scan;
	int			level;

	if (saver == NULL)
		return;
	Assert(CheckRelationLockedByMe(rel, AccessExclusiveLock, false));
	level = tm_fix_settings();
	snapshot = RegisterSnapshot(GetLatestSnapshot());
	scan = tm_scan_as(rel, snapshot, form);
	saver->whole = with_columns(scan->layout, saver->dropped);
	per_row = AllocSetContextCreate(CurrentMemoryContext, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	caller = MemoryContextSwitchTo(per_row);
	for (; tm_scan_next(scan); MemoryContextReset(per_row))
		tm_save_dropped_values(saver, scan->slot);
	tm_end_saving(saver);
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(per_row);
	tm_scan_end(scan);
	UnregisterSnapshot(snapshot);
	tm_restore_settings(level);
	CacheInvalidateRelcache(rel);
	set_state(saver->dropped, STATE_SAVED);
}

void
tm_lose_dropped_values(Relation rel, TmSaver *saver)
{
	int			gate = tm_gate_suspend();

	CacheInvalidateRelcache(rel);
	set_state(saver->dropped, STATE_LOST);
	tm_gate_leave(gate);
}

void
tm_doubt_saved_values(Relation rel)
{
	List	   *saved = read_notes(rel, 0, NULL, STATE_SAVED);
	int			gate;

	if (saved == NIL)
		return;
	gate = tm_gate_suspend();
	set_state(saved, STATE_DOUBTED);
	tm_gate_leave(gate);
}
