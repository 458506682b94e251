/*
 * virtual.c
 *		Computes the virtual generated columns of past rows.
 *
 * Such a column has no stored value: PostgreSQL puts its expression into each
 * query that scans the table.  The rows that a function returns get no such help.
 *
 * The expression can call only what is built in, so it needs no gate.  But it may
 * print a bytea or a float, so it runs under the reader's settings, as for a live row.
 * A read from before a change of the expression is refused: see ddl/retyped.c.
 */
#include "postgres.h"

#include "access/table.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "optimizer/optimizer.h"
#include "rewrite/rewriteHandler.h"
#include "utils/rel.h"

#include "past/past.h"

/*
 * Completes the rows of one member of a table's family, moves them to the result, and ends their
 * store.  As in any query, the expressions are those of the table that was named, whatever
 * the member's are.  The "young" columns stay NULL.
 */
void
tm_compute_virtual_columns(Oid relid, Oid member, List *young, Tuplestorestate *rows, ReturnSetInfo *result)
{
	Relation	rel = table_open(relid, NoLock);
	TupleDesc	desc = result->setDesc;
	TupleTableSlot *slot = MakeSingleTupleTableSlot(desc, &TTSOpsMinimalTuple);
	ExprContext *context = CreateStandaloneExprContext();
	ExprState **expressions = palloc0(sizeof(ExprState *) * desc->natts);

	for (int i = 0; i < desc->natts; i++)
		if (tm_is_virtual(TupleDescAttr(RelationGetDescr(rel), i)) && !list_member_int(young, i + 1))
			expressions[i] = ExecInitExpr(expression_planner((Expr *) build_column_default(rel, i + 1)), NULL);
	context->ecxt_scantuple = slot;
	while (tuplestore_gettupleslot(rows, true, false, slot))
	{
		CHECK_FOR_INTERRUPTS();
		slot_getallattrs(slot);
		slot->tts_tableOid = member;
		for (int i = 0; i < desc->natts; i++)
			if (expressions[i] != NULL)
				slot->tts_values[i] = ExecEvalExprSwitchContext(expressions[i], context, &slot->tts_isnull[i]);
		tuplestore_putvalues(result->setResult, desc, slot->tts_values, slot->tts_isnull);
		ResetExprContext(context);
	}
	FreeExprContext(context, true);
	ExecDropSingleTupleTableSlot(slot);
	tuplestore_end(rows);
	table_close(rel, NoLock);
}
