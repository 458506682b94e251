/*
 * trial.c
 *		Runs the functions of a row's indexes as the standby will.
 *
 * They have just worked for the session that wrote the row.  But the standby has
 * only the owner's rights and settings, and lets them write nothing.  No analysis
 * of a function's text can tell whether it needs more, so it is simply run again,
 * inside the gate.
 *
 * Each index must also get the same entry there.  If its function depends on a
 * setting, a query that finds the row here would miss it after a handoff, and two
 * unique values that differ for their writers could collide on the standby.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_index.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "utils/builtins.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "gate/gate.h"
#include "image/image.h"

/* What an index computes from a row. */
typedef struct Entry
{
	ExprState  *predicate;		/* or NULL */
	List	   *expressions;	/* ExprState */

	/* For the row that is being tried. */
	bool		exists;
	NullableDatum values[INDEX_MAX_KEYS];
} Entry;

typedef struct TriedIndex
{
	HeapTuple	definition;
	bool		is_compared;	/* it computes something */
	Entry	   *standbys;
	Entry	   *writers;		/* NULL until it is first compared */
} TriedIndex;

struct TmTrial
{
	MemoryContext memory;
	ExprContext *context;		/* NULL until the indexes have been prepared */
	List	   *indexes;
	bool		compares;		/* some index is compared */
};

TmTrial *
tm_begin_trial(Relation rel)
{
	TmTrial    *trial = palloc0(sizeof(TmTrial));

	trial->memory = CurrentMemoryContext;
	return trial;
}

/* The relation cache's copy has had its functions inlined under this session's search path, so this reads the catalog. */
static Node *
planned_part(HeapTuple index, AttrNumber column)
{
	bool		isnull;
	Datum		stored = SysCacheGetAttr(INDEXRELID, index, column, &isnull);

	return isnull ? NULL : (Node *) expression_planner(stringToNode(TextDatumGetCString(stored)));
}

static Entry *
prepare_entry(TmTrial *trial, HeapTuple index)
{
	MemoryContext caller = MemoryContextSwitchTo(trial->memory);
	Entry	   *entry = palloc(sizeof(Entry));

	entry->predicate = ExecInitExpr((Expr *) planned_part(index, Anum_pg_index_indpred), NULL);
	entry->expressions = ExecInitExprList((List *) planned_part(index, Anum_pg_index_indexprs), NULL);
	Assert(list_length(entry->expressions) <= INDEX_MAX_KEYS);
	MemoryContextSwitchTo(caller);
	return entry;
}

/* The standby has only the indexes that are valid. */
static void
prepare_indexes(TmTrial *trial, Relation rel)
{
	MemoryContext caller = MemoryContextSwitchTo(trial->memory);
	ListCell   *cell;

	Assert(tm_in_gate());
	tm_check_rights_to_code(rel);
	foreach(cell, RelationGetIndexList(rel))
	{
		HeapTuple	tuple = SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(lfirst_oid(cell)));
		Form_pg_index form = tuple ? (Form_pg_index) GETSTRUCT(tuple) : NULL;
		TriedIndex *index = palloc0(sizeof(TriedIndex));

		if (form == NULL || !form->indisvalid)
			continue;
		index->definition = tuple;
		index->standbys = prepare_entry(trial, tuple);
		index->is_compared = index->standbys->predicate != NULL || index->standbys->expressions != NIL;
		trial->compares |= index->is_compared;
		trial->indexes = lappend(trial->indexes, index);
	}
	trial->context = CreateStandaloneExprContext();
	MemoryContextSwitchTo(caller);
}

static void
compute(Entry *entry, ExprContext *context)
{
	bool		isnull = false;
	ListCell   *cell;

	entry->exists = entry->predicate == NULL || (DatumGetBool(ExecEvalExprSwitchContext(entry->predicate, context, &isnull)) && !isnull);
	if (!entry->exists)
		return;
	foreach(cell, entry->expressions)
	{
		NullableDatum *result = &entry->values[foreach_current_index(cell)];

		result->value = ExecEvalExprSwitchContext(lfirst(cell), context, &result->isnull);
	}
}

/* The results last until the next row is tried. */
static void
evaluate(TmTrial *trial, TupleTableSlot *row)
{
	ListCell   *cell;

	ResetExprContext(trial->context);
	trial->context->ecxt_scantuple = row;
	foreach(cell, trial->indexes)
		compute(((TriedIndex *) lfirst(cell))->standbys, trial->context);
}

/* With no row, this only loads the expressions, which calls the functions whose arguments are constant. */
void
tm_try_indexes(TmTrial *trial, Relation rel, TupleTableSlot *row)
{
	MemoryContext memory = CurrentMemoryContext;
	const char *path = tm_path_for_trial(rel);

	PG_TRY();
	{
		int			gate;

		tm_lend_path(path);
		gate = tm_enter_code_of(rel);
		tm_lend_path(NULL);
		tm_begin_lacking();
		if (trial->context == NULL)
			prepare_indexes(trial, rel);
		if (row != NULL)
			evaluate(trial, row);
		tm_end_lacking();
		tm_gate_leave(gate);
	}
	PG_CATCH();
	{
		tm_lend_path(NULL);
		tm_end_lacking();
		tm_refuse_row(rel, psprintf("A function in one of its indexes would fail on the standby: %s.", tm_take_error(memory)),
					  "There it runs as the table's owner, with that role's default settings, cannot write, and finds no rows in unlogged tables or materialized views. "
					  "Give the function a SET search_path, and define its custom settings with ALTER DATABASE ... SET.");
	}
	PG_END_TRY();
}

static bool
have_same_values(Entry *a, Entry *b)
{
	ListCell   *cell;

	foreach(cell, a->expressions)
	{
		NullableDatum *ours = &a->values[foreach_current_index(cell)];
		NullableDatum *theirs = &b->values[foreach_current_index(cell)];
		int16		length;
		bool		by_value;

		get_typlenbyval(exprType((Node *) ((ExprState *) lfirst(cell))->expr), &length, &by_value);
		if (ours->isnull != theirs->isnull || (!ours->isnull && !datum_image_eq(ours->value, theirs->value, by_value, length)))
			return false;
	}
	return true;
}

/*
 * Follows tm_try_indexes, for a row that this session has just stored, or for
 * the one index that it has just built.  The settings are those with which
 * PostgreSQL made the entries.
 */
void
tm_compare_entries(TmTrial *trial, Relation rel, Oid only)
{
	ListCell   *cell;
	int			gate;

	if (!trial->compares)
		return;
	gate = tm_gate_enter(GetUserId());
	foreach(cell, trial->indexes)
	{
		TriedIndex *index = lfirst(cell);
		Oid			id = ((Form_pg_index) GETSTRUCT(index->definition))->indexrelid;

		if (!index->is_compared || (OidIsValid(only) && id != only))
			continue;
		if (index->writers == NULL)
			index->writers = prepare_entry(trial, index->definition);
		compute(index->writers, trial->context);
		if (index->writers->exists != index->standbys->exists || (index->writers->exists && !have_same_values(index->standbys, index->writers)))
			tm_refuse_row(rel, psprintf("Its entry in index \"%s\" would be another on the standby, where queries could miss the row, or it could conflict with another.",
										get_rel_name(id)),
						  "A function in the index depends on a setting, such as TimeZone, and the standby uses the defaults of the table's owner. "
						  "Give the function a SET clause for that setting, and rebuild the index.");
	}
	tm_gate_leave(gate);
}
