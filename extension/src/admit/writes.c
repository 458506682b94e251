/*
 * writes.c
 *		Has each row that a query stores checked.
 *
 * PostgreSQL has no hook for a stored row, and a trigger would show in dumps and
 * could be disabled.  But a query carries a list of conditions that are checked
 * after each row is stored, for views WITH CHECK OPTION.  They see the row as
 * triggers and generated columns left it, in whichever partition it went to.  So
 * the planner adds one: tidemark.admit(tableoid, ctid).
 */
#include "postgres.h"

#include "access/relation.h"
#include "access/sysattr.h"
#include "catalog/namespace.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "nodes/makefuncs.h"
#include "optimizer/planner.h"
#include "parser/parsetree.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "gate/gate.h"
#include "tables/tables.h"

/* The parser gives this form only to calls of PostgreSQL's own functions, such as EXTRACT. */
#define PLANNERS_CALL COERCE_SQL_SYNTAX

static planner_hook_type next_planner;

/* What one call of admit() in one query knows about a table. */
typedef struct Target
{
	Oid			relid;
	TmAdmission *admission;		/* NULL if its rows need no check */
	struct Target *next;
} Target;

static Target *
find_target(FmgrInfo *call, Relation rel)
{
	MemoryContext caller;
	Target	   *target;

	for (target = call->fn_extra; target != NULL; target = target->next)
		if (target->relid == RelationGetRelid(rel))
			return target;

	tm_check_stray_write(rel);
	caller = MemoryContextSwitchTo(call->fn_mcxt);
	target = palloc0(sizeof(Target));
	target->relid = RelationGetRelid(rel);
	target->admission = tm_needs_admission(rel, true) ? tm_begin_admission(rel) : NULL;
	target->next = call->fn_extra;
	call->fn_extra = target;
	MemoryContextSwitchTo(caller);
	return target;
}

/*
 * Any role can call this, but only the planner's own call does anything.  What a
 * call keeps about a table is right only while a query is writing to it, and an
 * application's call could outlive an ALTER TABLE.
 */
PG_FUNCTION_INFO_V1(tidemark_admit);
Datum
tidemark_admit(PG_FUNCTION_ARGS)
{
	ItemPointer tid = (ItemPointer) PG_GETARG_POINTER(1);
	Relation	rel;
	Target	   *target;
	FuncExpr   *call = (FuncExpr *) fcinfo->flinfo->fn_expr;

	if (call == NULL || !IsA(call, FuncExpr) || call->funcformat != PLANNERS_CALL)
		PG_RETURN_BOOL(true);

	/* Asking for the invalid block would add one to the table. */
	if (!ItemPointerIsValid(tid) || !BlockNumberIsValid(ItemPointerGetBlockNumber(tid)) ||
		!CheckRelationOidLockedByMe(PG_GETARG_OID(0), RowExclusiveLock, true))
		PG_RETURN_BOOL(true);
	rel = relation_open(PG_GETARG_OID(0), NoLock);
	target = find_target(fcinfo->flinfo, rel);
	if (target->admission != NULL)
		tm_admit_stored(target->admission, rel, tid);
	relation_close(rel, NoLock);
	PG_RETURN_BOOL(true);
}

/*
 * An UPDATE that assigns only columns of a fixed length, such as a balance, adds
 * at most a few bytes to a row's text, and the limit on that leaves room for them.
 * A trigger or a generated column could change any other column too.
 */
static bool
may_enlarge_rows(Query *query, Relation rel)
{
	TupleDesc	columns = RelationGetDescr(rel);
	ListCell   *cell;

	if (query->commandType != CMD_UPDATE || (rel->trigdesc != NULL && rel->trigdesc->trig_update_before_row) ||
		(columns->constr != NULL && columns->constr->has_generated_stored))
		return true;
	foreach(cell, query->targetList)
	{
		TargetEntry *assignment = lfirst_node(TargetEntry, cell);

		if (!assignment->resjunk && TupleDescAttr(columns, assignment->resno - 1)->attlen < 0)
			return true;
	}
	return false;
}

/* A parent's plan outlives changes to its partitions, so it always has the check. */
static bool
may_need_admission(Query *query)
{
	Relation	rel = relation_open(rt_fetch(query->resultRelation, query->rtable)->relid, NoLock);
	bool		needs = rel->rd_rel->relkind == RELKIND_PARTITIONED_TABLE || tm_is_stray(rel) ||
		(rel->rd_rel->relkind == RELKIND_RELATION &&
		 (rel->rd_rel->relhassubclass || tm_inspects_every_row(rel) || (may_enlarge_rows(query, rel) && tm_needs_admission(rel, true))));

	relation_close(rel, NoLock);
	return needs;
}

/* InvalidOid if the extension has not been created. */
static Oid
admit_function(void)
{
	const Oid	types[] = {OIDOID, TIDOID};

	return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("admit"), PointerGetDatum(buildoidvector(types, lengthof(types))),
						   ObjectIdGetDatum(tm_own_schema()));
}

static void
add_check(Query *query)
{
	int			target = query->resultRelation;
	WithCheckOption *check;
	Oid			function;

	if (query->commandType != CMD_INSERT && query->commandType != CMD_UPDATE && query->commandType != CMD_MERGE)
		return;
	if (!may_need_admission(query) || !OidIsValid(function = admit_function()) ||
		!tm_has_registry())
		return;
	check = makeNode(WithCheckOption);
	check->kind = WCO_VIEW_CHECK;
	check->relname = "tidemark.admit";
	check->qual = (Node *) makeFuncExpr(function, BOOLOID,
										list_make2(makeVar(target, TableOidAttributeNumber, OIDOID, -1, InvalidOid, 0),
												   makeVar(target, SelfItemPointerAttributeNumber, TIDOID, -1, InvalidOid, 0)),
										InvalidOid, InvalidOid, PLANNERS_CALL);
	query->withCheckOptions = lappend(query->withCheckOptions, check);
}

/* Only a query's top level, and the WITH queries there, can write. */
static PlannedStmt *
plan(Query *query, const char *text, int options, ParamListInfo parameters)
{
	ListCell   *cell;

	/* We must hear of all that a schema change's expressions read and do, and no hook tells us what a parallel worker does. */
	if (tm_is_evaluating())
		options &= ~CURSOR_OPT_PARALLEL_OK;
	add_check(query);
	foreach(cell, query->cteList)
		add_check(castNode(Query, lfirst_node(CommonTableExpr, cell)->ctequery));
	return (next_planner ? next_planner : standard_planner) (query, text, options, parameters);
}

void
tm_writes_init(void)
{
	next_planner = planner_hook;
	planner_hook = plan;
}
