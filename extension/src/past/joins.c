/*
 * joins.c
 *		Lets a join look up the rows that a table has lost since a sync point.
 *
 * planner.c turns a read of the past into a scan of the live table and a call of at_restores().
 * A nested loop can use the table's index only if the call takes the same parameters.  So the
 * call gets a path for each parameterised one of the table.  That runs it once, keeps its rows
 * by the hash of a join key (spill.c), and gives each outer row those with its own hash.
 *
 * PostgreSQL has no statistics for a union, and would take each join to multiply the rows.  So it is given the live table's.
 */
#include "postgres.h"

#include "executor/executor.h"
#include "miscadmin.h"
#include "nodes/extensible.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/cost.h"
#include "optimizer/optimizer.h"
#include "optimizer/pathnode.h"
#include "optimizer/paths.h"
#include "optimizer/restrictinfo.h"
#include "parser/parsetree.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/selfuncs.h"

#include "past/past.h"

#define NAME "TidemarkPastRows"

/* One side of the join clause that is hashed. */
typedef struct Key
{
	ExprState  *value;			/* NULL if no clause can be hashed; all rows then have one hash */
	FmgrInfo	hash;
} Key;

typedef struct Probe
{
	CustomScanState scan;
	Key			own;
	Key			outer;
	Oid			collation;
	MemoryContext memory;
	TmSpill    *rows;			/* NULL until they are needed */
	bool		has_sought;
	TmSpillCursor cursor;
	TupleTableSlot *found;
	int64		repeats;		/* of that row */
} Probe;

static set_rel_pathlist_hook_type next_set_pathlist;
static get_relation_stats_hook_type next_relation_stats;

static uint32
hash_of(Probe *probe, Key *key)
{
	ExprContext *context = probe->scan.ss.ps.ps_ExprContext;
	MemoryContext caller = MemoryContextSwitchTo(context->ecxt_per_tuple_memory);
	bool		isnull = true;
	Datum		value = key->value != NULL ? ExecEvalExpr(key->value, context, &isnull) : 0;
	uint32		hash = isnull ? 0 : DatumGetUInt32(FunctionCall1Coll(&key->hash, probe->collation, value));

	MemoryContextSwitchTo(caller);
	return hash;
}

static void
keep_rows(Probe *probe)
{
	ExprContext *context = probe->scan.ss.ps.ps_ExprContext;
	MemoryContext caller = MemoryContextSwitchTo(probe->memory);
	TupleTableSlot *row;

	probe->rows = tm_spill_begin();
	MemoryContextSwitchTo(caller);
	while (row = ExecProcNode(linitial(probe->scan.custom_ps)), !TupIsNull(row))
	{
		MinimalTuple tuple = ExecCopySlotMinimalTuple(row);

		context->ecxt_scantuple = ExecCopySlot(probe->scan.ss.ss_ScanTupleSlot, row);
		tm_spill_add(probe->rows, hash_of(probe, &probe->own), (TmBytes) {(char *) tuple, tuple->t_len}, 1);
		pfree(tuple);
		ResetExprContext(context);
	}
	tm_spill_finish(probe->rows);
}

static TupleTableSlot *
next_candidate(ScanState *scan)
{
	Probe	   *probe = (Probe *) scan;

	if (probe->rows == NULL)
		keep_rows(probe);
	if (tm_spill_is_empty(probe->rows))
		return ExecClearTuple(scan->ss_ScanTupleSlot);
	if (!probe->has_sought)
		probe->cursor = tm_spill_seek(probe->rows, hash_of(probe, &probe->outer));
	probe->has_sought = true;
	if (probe->repeats == 0)
	{
		TmSpilled  *entry = tm_spill_next(probe->rows, &probe->cursor);

		if (entry == NULL)
			return ExecClearTuple(scan->ss_ScanTupleSlot);
		ExecStoreMinimalTuple(memcpy(MemoryContextAlloc(scan->ps.state->es_query_cxt, entry->length), entry->bytes, entry->length), probe->found, true);
		probe->repeats = entry->count;
	}
	probe->repeats--;
	return ExecCopySlot(scan->ss_ScanTupleSlot, probe->found);
}

static bool
recheck(ScanState *scan, TupleTableSlot *row)
{
	return true;
}

static TupleTableSlot *
next_row(CustomScanState *scan)
{
	return ExecScan(&scan->ss, next_candidate, recheck);
}

static void
begin(CustomScanState *scan, EState *estate, int flags)
{
	Probe	   *probe = (Probe *) scan;
	CustomScan *plan = (CustomScan *) scan->ss.ps.plan;

	scan->custom_ps = list_make1(ExecInitNode(linitial(plan->custom_plans), estate, flags & ~(EXEC_FLAG_REWIND | EXEC_FLAG_BACKWARD | EXEC_FLAG_MARK)));
	probe->memory = AllocSetContextCreate(estate->es_query_cxt, "tidemark past rows", ALLOCSET_DEFAULT_SIZES);
	probe->found = ExecInitExtraTupleSlot(estate, scan->ss.ss_ScanTupleSlot->tts_tupleDescriptor, &TTSOpsMinimalTuple);
	if (plan->custom_exprs == NIL)
		return;
	probe->own.value = ExecInitExpr(linitial(plan->custom_exprs), &scan->ss.ps);
	probe->outer.value = ExecInitExpr(lsecond(plan->custom_exprs), &scan->ss.ps);
	fmgr_info(linitial_oid(plan->custom_private), &probe->own.hash);
	fmgr_info(lsecond_oid(plan->custom_private), &probe->outer.hash);
	probe->collation = lthird_oid(plan->custom_private);
}

static void
end(CustomScanState *scan)
{
	ExecEndNode(linitial(scan->custom_ps));
}

/* The call runs again only if its own arguments or conditions have changed. */
static void
rescan(CustomScanState *scan)
{
	Probe	   *probe = (Probe *) scan;
	PlanState  *call = linitial(scan->custom_ps);

	if (scan->ss.ps.chgParam != NULL)
		UpdateChangedParamSet(call, scan->ss.ps.chgParam);
	if (call->chgParam != NULL)
	{
		probe->rows = NULL;
		MemoryContextReset(probe->memory);
	}
	probe->has_sought = false;
	probe->repeats = 0;
	ExecScanReScan(&scan->ss);
}

static Node *
make_state(CustomScan *plan)
{
	static const CustomExecMethods methods = {.CustomName = NAME,.BeginCustomScan = begin,.ExecCustomScan = next_row,.EndCustomScan = end,.ReScanCustomScan = rescan};
	Probe	   *probe = (Probe *) newNode(sizeof(Probe), T_CustomScanState);

	probe->scan.methods = &methods;
	return (Node *) probe;
}

static const CustomScanMethods scan_methods = {.CustomName = NAME,.CreateCustomScanState = make_state};

/* The rows are kept across rescans, so their side of the clause must be a plain column. */
static bool
is_own_column(Node *side, RelOptInfo *rel)
{
	while (IsA(side, RelabelType))
		side = (Node *) ((RelabelType *) side)->arg;
	return IsA(side, Var) && ((Var *) side)->varno == rel->relid;
}

static void
choose_key(CustomScan *plan, RelOptInfo *rel, List *clauses)
{
	ListCell   *cell;

	foreach(cell, clauses)
	{
		RestrictInfo *clause = lfirst(cell);
		OpExpr	   *test = (OpExpr *) clause->clause;
		Oid			hashes[2];

		if (!IsA(test, OpExpr) || list_length(test->args) != 2 || contain_volatile_functions((Node *) test) ||
			!op_hashjoinable(test->opno, exprType(linitial(test->args))) || !get_op_hash_functions(test->opno, &hashes[0], &hashes[1]))
			continue;
		for (int own = 0; own < 2; own++)
		{
			if (!is_own_column(list_nth(test->args, own), rel) || bms_overlap(own == 0 ? clause->right_relids : clause->left_relids, rel->relids))
				continue;
			plan->custom_exprs = list_make2(copyObject(list_nth(test->args, own)), copyObject(list_nth(test->args, 1 - own)));
			plan->custom_private = list_make3_oid(hashes[own], hashes[1 - own], test->inputcollid);
			return;
		}
	}
}

/* The call's own plan checks the conditions that are about this table alone. */
static Plan *
make_plan(PlannerInfo *root, RelOptInfo *rel, CustomPath *path, List *targets, List *clauses, List *children)
{
	CustomScan *plan = makeNode(CustomScan);

	plan->scan.plan.targetlist = targets;
	plan->scan.plan.qual = extract_actual_clauses(path->path.param_info->ppi_clauses, false);
	plan->custom_plans = children;
	plan->custom_scan_tlist = copyObject(((Plan *) linitial(children))->targetlist);
	plan->methods = &scan_methods;
	choose_key(plan, rel, path->path.param_info->ppi_clauses);
	return &plan->scan.plan;
}

/* The call itself is left out of the cost, since every plan runs it once. */
static void
add_probe(PlannerInfo *root, RelOptInfo *rel, Path *call, Relids outer)
{
	static const CustomPathMethods methods = {.CustomName = NAME,.PlanCustomPath = make_plan};
	CustomPath *path = makeNode(CustomPath);

	path->path.pathtype = T_CustomScan;
	path->path.parent = rel;
	path->path.pathtarget = rel->reltarget;
	path->path.param_info = get_baserel_parampathinfo(root, rel, outer);
	path->path.rows = Min(path->path.param_info->ppi_rows, 1);
	path->path.total_cost = cpu_tuple_cost;
	path->custom_paths = list_make1(call);
	path->methods = &methods;
	/* add_path() would drop it for one with fewer parameters, and an Append needs exactly these. */
	rel->pathlist = lappend(rel->pathlist, path);
}

/* The scan of the live table comes before the call, so it has its paths. */
static List *
parameters_of_siblings(PlannerInfo *root, Index number)
{
	List	   *all = NIL;
	ListCell   *cell;
	ListCell   *each;

	foreach(cell, root->append_rel_list)
	{
		AppendRelInfo *member = lfirst(cell);
		RelOptInfo *sibling = root->simple_rel_array[member->child_relid];

		if (member->parent_relid != root->append_rel_array[number]->parent_relid || member->child_relid == number || sibling == NULL)
			continue;
		foreach(each, sibling->pathlist)
			if (((Path *) lfirst(each))->param_info != NULL)
				all = list_append_unique_ptr(all, ((Path *) lfirst(each))->param_info);
	}
	return all;
}

static bool
gives_lost_rows(RangeTblEntry *entry)
{
	return entry->rtekind == RTE_FUNCTION && tm_is_call_of(linitial_node(RangeTblFunction, entry->functions)->funcexpr, "at_restores");
}

static void
on_set_pathlist(PlannerInfo *root, RelOptInfo *rel, Index number, RangeTblEntry *entry)
{
	/* A query that locks rows may evaluate its joins again for one of them, which a probe cannot. */
	if (rel->reloptkind == RELOPT_OTHER_MEMBER_REL && root->rowMarks == NIL && gives_lost_rows(entry) && bms_is_empty(rel->lateral_relids) && !IS_DUMMY_REL(rel))
	{
		ListCell   *cell;

		foreach(cell, parameters_of_siblings(root, number))
			add_probe(root, rel, create_functionscan_path(root, rel, NIL, NULL), ((ParamPathInfo *) lfirst(cell))->ppi_req_outer);
	}
	if (next_set_pathlist)
		next_set_pathlist(root, rel, number, entry);
}

/* What the first half of one of our unions has for a column.  NULL for any other union. */
static Node *
live_column(PlannerInfo *root, RangeTblEntry *both, AttrNumber attnum)
{
	Node	   *live = NULL;
	ListCell   *cell;

	foreach(cell, root->append_rel_list)
	{
		AppendRelInfo *member = lfirst(cell);

		if (planner_rt_fetch(member->parent_relid, root) != both)
			continue;
		if (live != NULL)
			return gives_lost_rows(planner_rt_fetch(member->child_relid, root)) ? live : NULL;
		live = list_nth(member->translated_vars, attnum - 1);
	}
	return NULL;
}

static bool
on_relation_stats(PlannerInfo *root, RangeTblEntry *entry, AttrNumber attnum, VariableStatData *stats)
{
	Node	   *live = entry->rtekind == RTE_SUBQUERY && entry->inh && attnum > 0 ? live_column(root, entry, attnum) : NULL;
	VariableStatData own;

	/* The first estimates are made before the halves have their places. */
	if (live == NULL || !IsA(live, Var) || root->simple_rel_array[((Var *) live)->varno] == NULL)
		return next_relation_stats && next_relation_stats(root, entry, attnum, stats);
	examine_variable(root, live, 0, &own);
	stats->statsTuple = own.statsTuple;
	stats->freefunc = own.freefunc;
	stats->acl_ok = own.acl_ok;
	return true;
}

void
tm_joins_init(void)
{
	next_relation_stats = get_relation_stats_hook;
	get_relation_stats_hook = on_relation_stats;
	RegisterCustomScanMethods(&scan_methods);
	next_set_pathlist = set_rel_pathlist_hook;
	set_rel_pathlist_hook = on_set_pathlist;
}
