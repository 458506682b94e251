/*
 * declared.c
 *		Shows unbuilt indexes as valid to a dump.
 *
 * pg_dump leaves out an index that is not valid, with its constraint, its comment
 * and its place under a partitioned index.  A copy, a base backup and a comparison
 * of schemas need all of that, in pg_dump's own words.  So with the setting
 * tidemark.declared_indexes, a query that reads indisvalid or indisready of
 * pg_index gets true for an unbuilt index.  Only the result of the query changes.
 */
#include "postgres.h"

#include "catalog/pg_index.h"
#include "catalog/pg_type.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/planner.h"
#include "parser/parse_func.h"
#include "parser/parsetree.h"
#include "utils/guc.h"

#include "indexes/indexes.h"
#include "schema/schema.h"

static planner_hook_type next_planner;
static bool shows_declared;

typedef struct Rewriting
{
	Oid			is_unbuilt;		/* the function */
	List	   *queries;		/* those around the present node, innermost first */
} Rewriting;

static bool
reads_index_state(Var *column, Rewriting *rewriting)
{
	Query	   *query = list_nth(rewriting->queries, column->varlevelsup);
	RangeTblEntry *table = rt_fetch(column->varno, query->rtable);

	return table->rtekind == RTE_RELATION && table->relid == IndexRelationId &&
		(column->varattno == Anum_pg_index_indisvalid || column->varattno == Anum_pg_index_indisready);
}

/* Gives "column OR tidemark.is_unbuilt(indexrelid)". */
static Node *
or_is_unbuilt(Var *column, Rewriting *rewriting)
{
	Var		   *index = copyObject(column);

	index->varattno = Anum_pg_index_indexrelid;
	index->vartype = OIDOID;
	return (Node *) make_orclause(list_make2(copyObject(column),
											 makeFuncExpr(rewriting->is_unbuilt, BOOLOID, list_make1(index),
														  InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL)));
}

static Node *
rewrite(Node *node, Rewriting *rewriting)
{
	if (node == NULL)
		return NULL;
	if (IsA(node, Var) && reads_index_state((Var *) node, rewriting))
		return or_is_unbuilt((Var *) node, rewriting);
	if (!IsA(node, Query))
		return expression_tree_mutator(node, rewrite, rewriting);

	rewriting->queries = lcons(node, rewriting->queries);
	node = (Node *) query_tree_mutator((Query *) node, rewrite, rewriting, QTW_IGNORE_JOINALIASES);
	rewriting->queries = list_delete_first(rewriting->queries);
	return node;
}

static PlannedStmt *
plan(Query *query, const char *text, int options, ParamListInfo parameters)
{
	if (shows_declared && !tm_in_helper && query->commandType == CMD_SELECT)
	{
		Rewriting	rewriting = {LookupFuncName(list_make2(makeString("tidemark"), makeString("is_unbuilt")), 1, (Oid[]) {OIDOID}, true)};

		if (OidIsValid(rewriting.is_unbuilt))
			query = (Query *) rewrite((Node *) query, &rewriting);
	}
	return (next_planner ? next_planner : standard_planner) (query, text, options, parameters);
}

void
tm_declared_init(void)
{
	DefineCustomBoolVariable("tidemark.declared_indexes",
							 "Shows the indexes that are still being built in the background as valid in pg_index.",
							 "It is meant for pg_dump.", &shows_declared, false, PGC_SUSET, GUC_DISALLOW_IN_FILE, NULL, NULL, NULL);
	next_planner = planner_hook;
	planner_hook = plan;
}
