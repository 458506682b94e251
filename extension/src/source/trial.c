/*
 * trial.c
 *		Runs the functions of a row's indexes as the standby will.
 *
 * They have just worked for the session that wrote the row.  But the standby has
 * only the owner's rights and settings, and lets them write nothing.  No analysis
 * of a function's text can tell whether it needs more, so it is simply run again,
 * inside the gate.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_index.h"
#include "executor/executor.h"
#include "optimizer/optimizer.h"
#include "utils/builtins.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "rows/rows.h"
#include "source/source.h"

typedef struct TriedIndex
{
	ExprState  *predicate;		/* or NULL */
	List	   *expressions;	/* ExprState */
} TriedIndex;

struct TmTrial
{
	MemoryContext memory;
	ExprContext *context;		/* NULL until the indexes have been prepared */
	List	   *indexes;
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
		TriedIndex *index = palloc(sizeof(TriedIndex));

		if (tuple == NULL || !((Form_pg_index) GETSTRUCT(tuple))->indisvalid)
			continue;
		index->predicate = ExecInitExpr((Expr *) planned_part(tuple, Anum_pg_index_indpred), NULL);
		index->expressions = ExecInitExprList((List *) planned_part(tuple, Anum_pg_index_indexprs), NULL);
		trial->indexes = lappend(trial->indexes, index);
	}
	trial->context = CreateStandaloneExprContext();
	MemoryContextSwitchTo(caller);
}

static void
evaluate(TmTrial *trial, TupleTableSlot *row)
{
	ListCell   *cell;

	trial->context->ecxt_scantuple = row;
	foreach(cell, trial->indexes)
	{
		TriedIndex *index = lfirst(cell);
		bool		isnull = false;
		ListCell   *expression;

		if (index->predicate != NULL && (!DatumGetBool(ExecEvalExprSwitchContext(index->predicate, trial->context, &isnull)) || isnull))
			continue;
		foreach(expression, index->expressions)
			(void) ExecEvalExprSwitchContext(lfirst(expression), trial->context, &isnull);
	}
	ResetExprContext(trial->context);
}

/* With no row, this only loads the expressions, which calls the functions whose arguments are constant. */
void
tm_try_indexes(TmTrial *trial, Relation rel, TupleTableSlot *row)
{
	MemoryContext memory = CurrentMemoryContext;
	int			gate = tm_enter_code_of(rel);

	PG_TRY();
	{
		tm_begin_lacking();
		if (trial->context == NULL)
			prepare_indexes(trial, rel);
		if (row != NULL)
			evaluate(trial, row);
	}
	PG_CATCH();
	{
		tm_end_lacking();
		tm_refuse_row(rel, psprintf("A function in one of its indexes would fail on the standby: %s.", tm_take_error(memory)),
					  "There it runs as the table's owner, with that role's default settings, cannot write, and finds no rows in unlogged tables or materialized views. "
					  "Give the function a SET search_path, and define its custom settings with ALTER DATABASE ... SET.");
	}
	PG_END_TRY();
	tm_end_lacking();
	tm_gate_leave(gate);
}
