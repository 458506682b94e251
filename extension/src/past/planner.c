/*
 * planner.c
 *		Lets reads at a sync point use indexes.
 *
 * To the planner a function is a closed box, so looking up one row would read
 * the whole table.  Before planning, tidemark.at(NULL::t, d) becomes
 *
 *		SELECT * FROM t WHERE tidemark.at_keeps(...)
 *		UNION ALL
 *		SELECT * FROM tidemark.at_restores(...)
 *
 * and conditions reach the scan of t.  A call that is not plainly safe to
 * replace stays as it is, and gives the same rows.
 *
 * Both halves are told what the query wants of a row, and skip the history of
 * all other rows: see condition.c.
 *
 * A lock on t does not keep a partition or child from joining it, so the scan
 * may lack one that the sync point has.  Both halves are therefore told which
 * tables belonged to t just before it was planned.  Those are locked, and stay.
 */
#include "postgres.h"

#include "access/attmap.h"
#include "access/htup_details.h"
#include "access/relation.h"
#include "access/table.h"
#include "access/transam.h"
#include "catalog/objectaddress.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "common/hashfn.h"
#include "executor/executor.h"
#include "funcapi.h"
#include "lib/ilist.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "optimizer/planner.h"
#include "parser/analyze.h"
#include "parser/parser.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/rls.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "past/past.h"

static planner_hook_type next_planner;

/* Nothing locks a function, so one that the query names may have been dropped by now. */
static bool
is_at(Oid function)
{
	HeapTuple	tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
	bool		is_ours;

	if (tuple == NULL)
		return false;
	is_ours = namestrcmp(&((Form_pg_proc) GETSTRUCT(tuple))->proname, "at") == 0 &&
		((Form_pg_proc) GETSTRUCT(tuple))->pronamespace == tm_own_schema();
	ReleaseSysCache(tuple);
	return is_ours;
}

bool
tm_is_call_of_at(Node *node)
{
	FuncExpr   *call = (FuncExpr *) node;

	return IsA(node, FuncExpr) && call->funcid >= FirstNormalObjectId && list_length(call->args) == 2 && is_at(call->funcid);
}

/* The call, if the entry is tidemark.at() and nothing else. */
static FuncExpr *
call_of_at(RangeTblEntry *entry)
{
	FuncExpr   *call;

	if (entry->rtekind != RTE_FUNCTION || entry->funcordinality || list_length(entry->functions) != 1)
		return NULL;
	call = (FuncExpr *) linitial_node(RangeTblFunction, entry->functions)->funcexpr;
	if (!tm_is_call_of_at((Node *) call))
		return NULL;

	/* D will be computed twice. */
	if (!IsA(linitial(call->args), Const) || IsA(lsecond(call->args), NamedArgExpr) ||
		contain_volatile_functions(lsecond(call->args)))
		return NULL;
	return call;
}

/* A stored query is not parsed again when a row type changes. */
static bool
columns_still_match(Query *query, int number, TupleDesc desc)
{
	ListCell   *cell;

	if (list_length(rt_fetch(number, query->rtable)->eref->colnames) != desc->natts)
		return false;
	foreach(cell, pull_vars_of_level((Node *) query, 0))
	{
		Var		   *var = lfirst(cell);
		Form_pg_attribute column;

		if (!IsA(var, Var) || var->varno != number || var->varattno <= 0)
			continue;
		column = TupleDescAttr(desc, var->varattno - 1);
		if (column->attisdropped || column->atttypid != var->vartype ||
			column->atttypmod != var->vartypmod || column->attcollation != var->varcollid)
			return false;
	}
	return true;
}

/*
 * A query that writes or locks rows keeps a copy of each row of a subquery, as a
 * record.  PostgreSQL confuses that with the same row as a value of the table's type.
 */
static bool
needs_whole_row_twice(Query *query, int number)
{
	ListCell   *cell;

	if (query->commandType == CMD_SELECT && query->rowMarks == NIL)
		return false;
	foreach(cell, pull_vars_of_level((Node *) query, 0))
	{
		Var		   *var = lfirst(cell);

		if (IsA(var, Var) && var->varno == number && var->varattno == InvalidAttrNumber)
			return true;
	}
	return false;
}

/* The replacement, with 0 for D.  Dropped columns keep their places. */
static Query *
parse_union(Relation rel, int site)
{
	char	   *table = quote_qualified_identifier(get_namespace_name(RelationGetNamespace(rel)),
												   RelationGetRelationName(rel));
	ParseState *state = make_parsestate(NULL);
	int64		family = tm_family_digest(find_all_inheritors(RelationGetRelid(rel), AccessShareLock, NULL));
	char	   *last_arguments = psprintf("NULL, NULL, '" INT64_FORMAT "'::bigint", family);
	List	   *young = tm_young_columns(RelationGetRelid(rel));
	StringInfoData columns;
	StringInfoData live_columns;

	initStringInfo(&columns);
	initStringInfo(&live_columns);
	for (int i = 0; i < RelationGetNumberOfAttributes(rel); i++)
	{
		Form_pg_attribute column = TupleDescAttr(RelationGetDescr(rel), i);
		const char *name = column->attisdropped ? "NULL::integer" : quote_identifier(NameStr(column->attname));

		appendStringInfo(&columns, "%s%s", i > 0 ? ", " : "", name);
		if (list_member_int(young, i + 1))
			name = psprintf("tidemark.at_column(%s, 0::bigint, tableoid, %s::pg_catalog.name)", name, quote_literal_cstr(NameStr(column->attname)));
		appendStringInfo(&live_columns, "%s%s", i > 0 ? ", " : "", name);
	}
	state->p_sourcetext =
		psprintf("SELECT %s FROM %s WHERE tidemark.at_keeps(NULL::%s, 0::bigint, %d, tableoid, ctid, %s) "
				 "UNION ALL SELECT %s FROM tidemark.at_restores(NULL::%s, 0::bigint, %d, %s)",
				 live_columns.data, table, table, site, last_arguments, columns.data, table, site, last_arguments);
	return transformTopLevelStmt(state, linitial(raw_parser(state->p_sourcetext, RAW_PARSE_DEFAULT)));
}

/* Puts D and the condition into a call in one arm of the union, two levels below where they were. */
static void
pass_arguments(Query *arm, Node *call, Node *d, List *key)
{
	List	   *arguments = castNode(FuncExpr, call)->args;

	for (int i = 0; i < list_length(key); i++)
		lfirst(list_nth_cell(arguments, list_length(arguments) - 3 + i)) = copyObject(list_nth(key, i));
	d = copyObject(d);
	IncrementVarSublevelsUp(d, 2, 0);
	lsecond(arguments) = d;
	arm->hasSubLinks = checkExprHasSubLink(d);
}

/* An operator may have taken our functions from PUBLIC, and granted only at(), which the application names. */
static bool
may_call_replacement(void)
{
	static const char *const names[] = {"at_keeps", "at_restores", "at_column"};

	for (int i = 0; i < lengthof(names); i++)
	{
		CatCList   *named = SearchSysCacheList1(PROCNAMEARGSNSP, CStringGetDatum(names[i]));
		bool		allowed = true;

		for (int j = 0; j < named->n_members; j++)
		{
			Form_pg_proc function = (Form_pg_proc) GETSTRUCT(&named->members[j]->tuple);

			if (function->pronamespace == tm_own_schema() && tm_function_aclcheck(function->oid, GetUserId(), ACL_EXECUTE) != ACLCHECK_OK)
				allowed = false;
		}
		ReleaseSysCacheList(named);
		if (!allowed)
			return false;
	}
	return true;
}

static void
replace_call(Query *query, int number, FuncExpr *call, int *sites)
{
	RangeTblEntry *entry = rt_fetch(number, query->rtable);
	Oid			relid = get_typ_typrelid(call->funcresulttype);
	char		kind = get_rel_relkind(relid);
	Relation	rel;

	if ((kind != RELKIND_RELATION && kind != RELKIND_PARTITIONED_TABLE) ||
		pg_class_aclcheck(relid, GetUserId(), ACL_SELECT) != ACLCHECK_OK ||
		tm_schema_aclcheck(get_rel_namespace(relid), ACL_USAGE) != ACLCHECK_OK || !may_call_replacement())
		return;

	/* An index or partitions that another version of a collation has sorted would hide rows.  The call itself reads them all. */
	if (tm_collations_outdated() || tm_holds_misplaced(relid))
		return;
	rel = try_relation_open(relid, AccessShareLock);
	if (rel == NULL)
		return;

	/* The scan has no policies, and a condition could leak what it is shown. */
	if (!rel->rd_rel->relrowsecurity && columns_still_match(query, number, RelationGetDescr(rel)))
	{
		/* The condition of a MERGE does not drop the rows that fail it. */
		List	   *key = query->commandType == CMD_SELECT ? tm_condition_arguments(query, number) : NIL;
		Query	   *both = parse_union(rel, ++*sites);
		Query	   *live = rt_fetch(1, both->rtable)->subquery;
		Query	   *removed = rt_fetch(2, both->rtable)->subquery;
		ListCell   *cell;

		/* This scan is right with any snapshot, so it need not wait for a whole one; see plain.c. */
		rt_fetch(1, live->rtable)->inFromCl = false;
		pass_arguments(live, live->jointree->quals, lsecond(call->args), key);
		foreach(cell, live->targetList)
			if (IsA(lfirst_node(TargetEntry, cell)->expr, FuncExpr))
				pass_arguments(live, (Node *) lfirst_node(TargetEntry, cell)->expr, lsecond(call->args), NULL);
		pass_arguments(removed, linitial_node(RangeTblFunction, rt_fetch(1, removed->rtable)->functions)->funcexpr,
					   lsecond(call->args), key);
		entry->rtekind = RTE_SUBQUERY;
		entry->subquery = both;
		entry->functions = NIL;
	}
	relation_close(rel, NoLock);
}

static bool
replace_calls(Node *node, int *sites)
{
	Query	   *query = (Query *) node;
	ListCell   *cell;

	if (node == NULL)
		return false;
	if (IsA(node, FuncExpr))
		tm_redirect_sequence_call((FuncExpr *) node);
	if (!IsA(node, Query))
		return expression_tree_walker(node, replace_calls, sites);

	foreach(cell, query->rtable)
	{
		FuncExpr   *call = call_of_at(lfirst(cell));

		if (call != NULL && !needs_whole_row_twice(query, foreach_current_index(cell) + 1))
			replace_call(query, foreach_current_index(cell) + 1, call, sites);
	}
	return query_tree_walker(query, replace_calls, sites, 0);
}

static PlannedStmt *
plan(Query *query, const char *text, int options, ParamListInfo parameters)
{
	int			sites = 0;
	PlannedStmt *planned;

	replace_calls((Node *) query, &sites);
	planned = (next_planner ? next_planner : standard_planner) (query, text, options, parameters);
	tm_redirect_inlined_sequence_calls(planned);

	/* Another role may lack the rights that a replacement needs. */
	planned->dependsOnRole |= sites > 0;
	return planned;
}

void
tm_planner_init(void)
{
	next_planner = planner_hook;
	planner_hook = plan;
}

/* Tells one set of tables from another, whatever their order. */
int64
tm_family_digest(List *relids)
{
	uint64		digest = 0;
	ListCell   *cell;

	foreach(cell, relids)
		digest += hash_bytes_uint32_extended(lfirst_oid(cell), 0);
	return (int64) digest;
}
