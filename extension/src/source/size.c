/*
 * size.c
 *		Refuses a row whose text is too long for the decoder.
 *
 * Nearly every table has a column of varying length, so this check must cost next
 * to nothing.  A row is encoded only if the most that its values could grow to is
 * over the limit.  And a query that needs no other check does not get the call of
 * writes.c, which the executor would have to compile each time.  Once it has
 * started it is given a condition that is a C function already.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/heapam.h"
#include "access/htup_details.h"
#include "executor/executor.h"
#include "storage/bufmgr.h"
#include "utils/datum.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "capture/capture.h"
#include "rows/image.h"
#include "source/source.h"

/* An update's old and new images travel together, and PostgreSQL allocates at most 1 GiB at once. */
#define MAX_IMAGE_BYTES		500000000

/* Updates that are not measured whole may add this much.  Two such images still fit. */
#define SPARE_IMAGE_BYTES	24000000

/* No compression puts more than this on a page. */
#define MAX_INLINE_BYTES	(255.0 * BLCKSZ)

static ExecutorStart_hook_type next_executor_start;

/* Could a row be too long although all of it is on its page? */
bool
tm_may_swell(TmLayout *layout)
{
	return layout->most_growth * MAX_INLINE_BYTES > MAX_IMAGE_BYTES;
}

static double
most_text(TmLayout *layout, TmRow row)
{
	double		most = 0;

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->typlen == -1 && !row.nulls[column->index])
			most += column->growth * toast_raw_datum_size(row.values[column->index]);
	return most;
}

/*
 * Was this row stored by an update that left out-of-line values alone, and are its
 * other values short?  Those that it left then need not be read again.  Each value
 * of a row was either there when the whole row was last measured, or is within its
 * column's share of SPARE_IMAGE_BYTES, so no series of updates can get further.
 */
static bool
adds_little_to_kept_values(Relation rel, TmLayout *layout, TupleTableSlot *slot)
{
	TupleDesc	desc = RelationGetDescr(rel);
	TmRow		new = tm_row_of(slot);
	bool		skipped[MaxHeapAttributeNumber];
	bool		keeps_any = false;
	HeapTupleData old;
	Buffer		buffer;

	if (!tm_find_replaced_version(rel, &slot->tts_tid, &old.t_self) || !heap_fetch(rel, SnapshotAny, &old, &buffer, false))
		return false;
	for (int i = 0; i < desc->natts; i++)
	{
		skipped[i] = new.nulls[i];
		if (!new.nulls[i] && TupleDescAttr(desc, i)->attlen == -1 && VARATT_IS_EXTERNAL_ONDISK(DatumGetPointer(new.values[i])))
		{
			bool		was_null;
			Datum		was = heap_getattr(&old, i + 1, desc, &was_null);

			skipped[i] = !was_null && datumIsEqual(was, new.values[i], false, -1);
			keeps_any |= skipped[i];
		}
	}
	ReleaseBuffer(buffer);
	return keeps_any && tm_image_size(layout, (TmRow) {new.values, skipped}) <= SPARE_IMAGE_BYTES / layout->ncolumns;
}

void
tm_check_size(Relation rel, TmLayout *layout, TupleTableSlot *slot)
{
	MemoryContext memory = CurrentMemoryContext;
	volatile bool fits = false;

	if (most_text(layout, tm_row_of(slot)) <= MAX_IMAGE_BYTES)
		return;

	PG_TRY();
	{
		int			level = tm_fix_settings();

		fits = adds_little_to_kept_values(rel, layout, slot) || tm_image_size(layout, tm_row_of(slot)) <= MAX_IMAGE_BYTES;
		tm_restore_settings(level);
	}
	PG_CATCH();
	{
		(void) tm_take_error(memory);	/* one value's text was too long for PostgreSQL itself */
	}
	PG_END_TRY();
	if (!fits)
		tm_refuse_row(rel, psprintf("Its values, written as text, are longer than %d MB. A bytea counts twice.", MAX_IMAGE_BYTES / 1000000),
					  "Divide the data among several rows.");
}

/* Is the row no larger than a page, with nothing out of line?  This looks at none of its columns. */
static bool
fits_a_page(TupleTableSlot *row)
{
	HeapTuple	tuple = TTS_IS_BUFFERTUPLE(row) ? ((BufferHeapTupleTableSlot *) row)->base.tuple : NULL;

	return tuple != NULL && tuple->t_len <= BLCKSZ && !HeapTupleHasExternal(tuple);
}

/* The executor calls this as it would a compiled condition, with the row that it has just stored. */
static Datum
check_stored_row(ExprState *condition, ExprContext *context, bool *isnull)
{
	Relation	rel = condition->evalfunc_private;
	TmLayout   *layout = tm_layout(rel);

	if (layout != NULL && (tm_may_swell(layout) || !fits_a_page(context->ecxt_scantuple)))
		tm_check_size(rel, layout, context->ecxt_scantuple);
	*isnull = false;
	return BoolGetDatum(true);
}

/*
 * An UPDATE that assigns only columns of a fixed length, such as a balance, adds
 * at most a few bytes to a row's text, and the limit on that leaves room for them.
 * A trigger or a generated column could change any other column too.
 */
static bool
may_enlarge_rows(ModifyTableState *writer)
{
	Relation	rel = writer->resultRelInfo->ri_RelationDesc;
	TupleDesc	columns = RelationGetDescr(rel);
	ListCell   *cell;

	if (writer->operation != CMD_UPDATE || (rel->trigdesc != NULL && rel->trigdesc->trig_update_before_row) ||
		(columns->constr != NULL && columns->constr->has_generated_stored))
		return true;
	foreach(cell, (List *) linitial(((ModifyTable *) writer->ps.plan)->updateColnosLists))
		if (TupleDescAttr(columns, lfirst_int(cell) - 1)->attlen < 0)
			return true;
	return false;
}

static void
add_check(EState *estate, ResultRelInfo *target)
{
	static WithCheckOption option = {.type = T_WithCheckOption,.kind = WCO_VIEW_CHECK};
	MemoryContext caller = MemoryContextSwitchTo(estate->es_query_cxt);
	ExprState  *condition = makeNode(ExprState);

	condition->flags = EEO_FLAG_IS_QUAL;
	condition->evalfunc = check_stored_row;
	condition->evalfunc_private = target->ri_RelationDesc;

	/* The first of these lists belongs to the plan. */
	target->ri_WithCheckOptions = lappend(list_copy(target->ri_WithCheckOptions), &option);
	target->ri_WithCheckOptionExprs = lappend(target->ri_WithCheckOptionExprs, condition);
	MemoryContextSwitchTo(caller);
}

/* A query that writes to several tables has the planner's check. */
static void
watch(ModifyTableState *writer)
{
	ResultRelInfo *target = writer->resultRelInfo;
	Relation	rel = target->ri_RelationDesc;
	TmLayout   *layout;

	if (writer->operation == CMD_DELETE || writer->mt_nrels != 1 || rel->rd_rel->relkind != RELKIND_RELATION ||
		!may_enlarge_rows(writer) || tm_has_planned_check((ModifyTable *) writer->ps.plan))
		return;
	layout = tm_layout(rel);
	if (layout != NULL && (OidIsValid(rel->rd_rel->reltoastrelid) || tm_may_swell(layout)))
		add_check(writer->ps.state, target);
}

static void
on_executor_start(QueryDesc *query, int flags)
{
	ListCell   *cell;

	(next_executor_start ? next_executor_start : standard_ExecutorStart) (query, flags);
	if (flags & EXEC_FLAG_EXPLAIN_ONLY)
		return;

	/* The writers that do not give the query its result are listed, even the one at its top. */
	if (IsA(query->planstate, ModifyTableState) && ((ModifyTableState *) query->planstate)->canSetTag)
		watch((ModifyTableState *) query->planstate);
	foreach(cell, query->estate->es_auxmodifytables)
		watch(lfirst(cell));
}

void
tm_size_init(void)
{
	next_executor_start = ExecutorStart_hook;
	ExecutorStart_hook = on_executor_start;
}
