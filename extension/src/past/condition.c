/*
 * condition.c
 *		Lets a read at a sync point skip the history of the rows that it does not want.
 *
 * A read keeps in memory each row that has changed since its sync point.  But a row
 * that fails the query's WHERE clause is dropped later anyway.  So the planner passes
 * on the parts of that clause which are about this table alone, and each image in
 * history is tested against them.  An image stays whenever there is any doubt.
 *
 * Those parts must not run an application's code, since they also meet versions of
 * rows that the reader may never have been allowed to see.  A built-in function can
 * quote such a version too, in an error or a notice.  So unless the reader is known to
 * have had its rights all the time since the sync point, only leakproof parts are used.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/sysattr.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/clauses.h"
#include "optimizer/optimizer.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "past/past.h"

/* SQL cannot make a pg_node_tree, but can pass on one from the catalogs.  None of those begins so. */
#define MARK "tidemark "

/* One of the conditions that must all hold. */
typedef struct Part
{
	ExprState  *test;
	Bitmapset  *attnums;		/* that it reads */
} Part;

struct TmFilter
{
	TmLayout   *layout;
	TmBytes    *texts;
	List	   *parts;
	ExprContext *context;
};

static bool
is_procedural(Oid function, void *arg)
{
	HeapTuple	tuple = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
	Oid			language = tuple ? ((Form_pg_proc) GETSTRUCT(tuple))->prolang : InvalidOid;

	return language != INTERNALlanguageId && language != ClanguageId;
}

/* Does it need more than the query's parameters, and the columns of the table with this number? */
static bool
needs_more(Node *node, int *number)
{
	if (node == NULL)
		return false;
	if (IsA(node, Var))
		return ((Var *) node)->varno != *number || ((Var *) node)->varlevelsup != 0 || ((Var *) node)->varattno <= 0;
	if (IsA(node, Param))
		return ((Param *) node)->paramkind != PARAM_EXTERN || get_typtype(((Param *) node)->paramtype) == TYPTYPE_PSEUDO;
	return IsA(node, SubLink) || IsA(node, CoerceToDomain) || IsA(node, CurrentOfExpr) ||
		check_functions_in_node(node, is_procedural, NULL) || expression_tree_walker(node, needs_more, number);
}

/* Adds a value to the list, and gives a parameter that stands for it. */
static Node *
take_out(Node *value, List **values)
{
	Param	   *place = makeNode(Param);

	*values = lappend(*values, copyObject(value));
	*place = (Param) {.xpr = place->xpr,.paramkind = PARAM_EXEC,.paramid = list_length(*values),
		.paramtype = exprType(value),.paramtypmod = exprTypmod(value),.paramcollid = exprCollation(value)};
	return (Node *) place;
}

static Node *
take_out_parameters(Node *node, List **values)
{
	if (node != NULL && IsA(node, Param) && ((Param *) node)->paramkind == PARAM_EXTERN)
		return take_out(node, values);
	return expression_tree_mutator(node, take_out_parameters, values);
}

/* The text of a bytea or a float depends on settings, though PostgreSQL calls printing it immutable. */
static bool
prints_a_value(Node *node, void *arg)
{
	if (node == NULL)
		return false;
	return IsA(node, CoerceViaIO) || IsA(node, XmlExpr) || (IsA(node, FuncExpr) && exprType(node) == CSTRINGOID) ||
		expression_tree_walker(node, prints_a_value, arg);
}

static bool
depends_on_settings(Node *node)
{
	return contain_mutable_functions(node) || prints_a_value(node, NULL);
}

/* History is read under fixed settings.  So the query itself must compute an operand such as now() - '1 day'. */
static List *
usable_parts(Node *clause, int number, bool must_be_strict, List **values)
{
	List	   *parts = NIL;
	List	   *with_own = list_copy(*values);
	ListCell   *cell;

	foreach(cell, is_andclause(clause) ? ((BoolExpr *) clause)->args : NIL)
		parts = list_concat(parts, usable_parts(lfirst(cell), number, must_be_strict, values));
	if (clause == NULL || is_andclause(clause) || needs_more(clause, &number) || contain_volatile_functions(clause) || !contain_var_clause(clause))
		return parts;
	if (must_be_strict && !bms_is_member(number, find_nonnullable_rels(clause)))
		return NIL;
	clause = copyObject(clause);
	foreach(cell, is_opclause(clause) ? ((OpExpr *) clause)->args : IsA(clause, ScalarArrayOpExpr) ? ((ScalarArrayOpExpr *) clause)->args : NIL)
		if (!contain_var_clause(lfirst(cell)) && depends_on_settings(lfirst(cell)))
			lfirst(cell) = take_out(lfirst(cell), &with_own);
	if (depends_on_settings(clause))
		return NIL;
	clause = take_out_parameters(clause, &with_own);

	/* The values travel as one row.  Only the parser checks a row's width, and the executor overwrites memory for a wider one. */
	if (list_length(with_own) > MaxTupleAttributeNumber)
		return NIL;
	*values = with_own;
	return list_make1(clause);
}

/* A row that is missing from an outer join leaves NULLs in its place, and those may pass the clause. */
static bool
has_outer_join(Query *query)
{
	ListCell   *cell;

	foreach(cell, query->rtable)
		if (lfirst_node(RangeTblEntry, cell)->rtekind == RTE_JOIN && lfirst_node(RangeTblEntry, cell)->jointype != JOIN_INNER)
			return true;
	return false;
}

/* Gives the first two arguments for tm_begin_filter as expressions, or NIL if a SELECT says nothing usable of one of its tables. */
List *
tm_condition_arguments(Query *query, int number)
{
	RowExpr    *values = makeNode(RowExpr);
	List	   *parts = usable_parts(query->jointree->quals, number, has_outer_join(query), &values->args);

	if (parts == NIL)
		return NIL;
	values->row_typeid = RECORDOID;
	values->location = -1;
	for (int i = 0; i < list_length(values->args); i++)
		values->colnames = lappend(values->colnames, makeString(psprintf("f%d", i + 1)));
	return list_make2(makeConst(PG_NODE_TREEOID, -1, InvalidOid, -1, CStringGetTextDatum(psprintf(MARK "%s", nodeToString(parts))), false, false), values);
}

typedef struct Binding
{
	Oid			root;
	Oid			member;
	HeapTupleHeader values;
	Bitmapset  *attnums;
} Binding;

/* Puts in the values, and the member's numbers for the columns. */
static Node *
fill_in(Node *node, Binding *binding)
{
	if (node != NULL && IsA(node, Var))
	{
		Var		   *column = (Var *) node;
		AttrNumber	attnum = get_attnum(binding->member, get_attname(binding->root, column->varattno, false));

		binding->attnums = bms_add_member(binding->attnums, attnum);
		return (Node *) makeVar(1, attnum, column->vartype, column->vartypmod, column->varcollid, 0);
	}
	if (node != NULL && IsA(node, Param))
	{
		Const	   *value = makeNullConst(exprType(node), exprTypmod(node), exprCollation(node));

		value->constvalue = GetAttributeByNum(binding->values, ((Param *) node)->paramid, &value->constisnull);
		return (Node *) value;
	}
	return expression_tree_mutator(node, fill_in, binding);
}

/* For one member of the table that the query names. */
TmFilter *
tm_begin_filter(const char *condition, HeapTupleHeader values, Oid root, Relation member, bool only_leakproof)
{
	TmFilter   *filter = palloc0(sizeof(TmFilter));
	ListCell   *cell;

	if (strncmp(condition, MARK, strlen(MARK)) != 0)
		ereport(ERROR, (errcode(ERRCODE_INVALID_PARAMETER_VALUE), errmsg("only the planner can pass a condition")));
	foreach(cell, (List *) stringToNode(condition + strlen(MARK)))
	{
		Binding		binding = {root, RelationGetRelid(member), values};
		Part	   *part = palloc(sizeof(Part));

		if (only_leakproof && contain_leaked_vars(lfirst(cell)))
			continue;
		part->test = ExecInitQual(list_make1(expression_planner((Expr *) fill_in(lfirst(cell), &binding))), NULL);
		part->attnums = binding.attnums;
		filter->parts = lappend(filter->parts, part);
	}
	filter->layout = tm_require_layout(member);
	filter->texts = palloc(sizeof(TmBytes) * filter->layout->ncolumns);
	filter->context = CreateStandaloneExprContext();
	filter->context->ecxt_scantuple = MakeSingleTupleTableSlot(CreateTupleDescCopy(RelationGetDescr(member)), &TTSOpsVirtual);
	ExecStoreAllNullTuple(filter->context->ecxt_scantuple);
	return filter;
}

/*
 * A value that reads back as another is from before a change of the column's type,
 * and is for the caller to accept or refuse.  One that history may omit is never
 * judged, so that all images of one version of a row get the same answer.
 *
 * A column with a birth value is shown as NULL if it is younger than the sync point.
 */
static bool
surely_fails(TmFilter *filter, Part *part)
{
	TupleTableSlot *row = filter->context->ecxt_scantuple;
	TmColumn   *born = NULL;

	for (int i = 0; i < filter->layout->ncolumns; i++)
	{
		TmColumn   *column = &filter->layout->columns[i];
		TmBytes		text = filter->texts[i];

		if (!bms_is_member(column->index + 1, part->attnums))
			continue;
		if (tm_is_omitted(text) || text.length > TM_LARGE_ABOVE || OidIsValid(column->checked_in) || (column->birth.data != NULL && born != NULL))
			return false;
		if (column->birth.data != NULL)
			born = column;
		if ((row->tts_isnull[column->index] = text.data == NULL))
			continue;
		row->tts_values[column->index] = tm_parse_value(column, text);
		if (!tm_value_has_text(column, row->tts_values[column->index], text))
			return false;
	}
	if (ExecQual(part->test, filter->context))
		return false;
	if (born == NULL)
		return true;
	row->tts_isnull[born->index] = true;
	return !ExecQual(part->test, filter->context);
}

/* The fixed settings must be in force. */
bool
tm_may_pass_filter(TmFilter *filter, TmBytes image)
{
	MemoryContext caller = MemoryContextSwitchTo(filter->context->ecxt_per_tuple_memory);
	volatile bool fails = false;

	(void) tm_split_image(filter->layout, image, filter->texts);
	PG_TRY();
	{
		for (int i = 0; !fails && i < list_length(filter->parts); i++)
			fails = surely_fails(filter, list_nth(filter->parts, i));
	}
	PG_CATCH();
	{
		if (ERRCODE_TO_CATEGORY(geterrcode()) != ERRCODE_DATA_EXCEPTION)
			PG_RE_THROW();
		FlushErrorState();
	}
	PG_END_TRY();
	MemoryContextSwitchTo(caller);
	ResetExprContext(filter->context);
	return !fails;
}
