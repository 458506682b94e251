/*
 * effects.c
 *		Keeps a refusal from a client whose statement has already had an effect.
 *
 * SQLSTATE 25006 and TM001 promise that nothing was written, so clients run the statement
 * again.  That is untrue in three cases.  A procedure may have committed before one of its later
 * transactions is refused.  No rollback undoes setval() or dblink_exec().  And a foreign data
 * wrapper commits on its own server just before we check the fence.  The client is then cut
 * off, which tells it that the outcome is unknown.
 *
 * To make the last case rare, a transaction that has written a foreign table is also checked
 * before the wrapper commits.  Only a fence that closes during that commit is then too late.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_foreign_table.h"
#include "catalog/pg_inherits.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "commit/commit.h"
#include "node/node.h"

static bool has_effect;			/* the client's present statement */
static bool outlasts_statement; /* it counts until the open transaction has ended */
static bool wrote_foreign;		/* this transaction */
static List *foreign_uses;		/* likewise */

void		(*tm_identify_foreign_use) (TmForeignUse *use);
void		(*tm_check_foreign_uses) (List *uses);
bool		(*tm_foreign_may_have_written) (List *uses);

/* Loading the extension changes nothing; enrolling does. */
void
tm_effects_note(void)
{
	has_effect |= tm_mode() != TM_UNENROLLED;
}

/* For an effect that a refusal of the transaction's later statements would seem to deny too. */
void
tm_effects_note_for_transaction(void)
{
	tm_withhold_watch();
	tm_effects_note();
	outlasts_statement = has_effect;
}

bool
tm_effects_exist(void)
{
	return has_effect;
}

/* In the extended protocol a procedure's completion is sent before its last transaction commits.  A refusal of that one still speaks for all of it. */
void
tm_effects_after_procedure(void)
{
	outlasts_statement = has_effect;
}

void
tm_effects_after_transaction(void)
{
	outlasts_statement = false;
}

void
tm_effects_forget(void)
{
	has_effect = outlasts_statement;
}

List *
tm_foreign_uses(void)
{
	return foreign_uses;
}

/* postgres_fdw makes this hash table, and registers its callback, when it first connects in a session. */
bool
tm_wrapper_has_connected(void)
{
	for (MemoryContext child = TopMemoryContext->firstchild; child != NULL; child = child->nextchild)
		if (child->ident != NULL && strcmp(child->ident, "postgres_fdw connections") == 0)
			return true;
	return false;
}

/*
 * A read of a foreign view, or a write to a temporary foreign table, is no write to the fence here.  The other
 * node has its own.  But only this session has tidemark.max_loss, so under that we ask what the other has done.
 */
static void
before_wrappers(XactEvent event, void *arg)
{
	bool		commits_foreign = wrote_foreign;
	List	   *uses = foreign_uses;

	wrote_foreign = false;
	foreign_uses = NIL;
	if (event != XACT_EVENT_PRE_COMMIT || (uses == NIL && !commits_foreign))
		return;
	tm_check_foreign_uses(uses);
	if (!commits_foreign)
	{
		tm_finding_before_result();
		if (!tm_max_loss_is_set() || !tm_serves_application() || !tm_foreign_may_have_written(uses))
			return;
		tm_note_write();
	}
	tm_fence_check(TM_NEED_OPEN);
	tm_finding_before_foreign_commit();
	tm_max_loss_before_effect();
	tm_effects_note();
}

/*
 * A wrapper registers its callback when it first connects, and the newest callback is called
 * first.  So ours is registered anew whenever a statement has used a foreign table.
 */
static void
precede_wrappers(bool is_write)
{
	wrote_foreign |= is_write && tm_writes().fenced;
	UnregisterXactCallback(before_wrappers, NULL);
	RegisterXactCallback(before_wrappers, NULL);
}

static void
note_foreign_table(Oid relid, Oid user, bool is_write)
{
	HeapTuple	row = SearchSysCache1(FOREIGNTABLEREL, ObjectIdGetDatum(relid));
	TmForeignUse use = {.relid = relid,.user = user};
	MemoryContext caller;
	ListCell   *cell;

	precede_wrappers(is_write);
	tm_finding_note_foreign();
	if (row == NULL)
		return;
	use.server = ((Form_pg_foreign_table) GETSTRUCT(row))->ftserver;
	ReleaseSysCache(row);
	tm_identify_foreign_use(&use);
	foreach(cell, foreign_uses)
	{
		TmForeignUse *known = lfirst(cell);

		if (known->relid == relid && known->user == user && known->mapping == use.mapping)
		{
			known->found_unwritten = false;
			return;
		}
	}
	caller = MemoryContextSwitchTo(TopTransactionContext);
	foreign_uses = lappend(foreign_uses, memcpy(palloc(sizeof(use)), &use, sizeof(use)));
	MemoryContextSwitchTo(caller);
}

/* A partition that is pruned as the statement starts has no scan, and the wrapper never hears of it. */
static bool
note_scans(PlanState *node, void *unused)
{
	if (node == NULL)
		return false;
	if (IsA(node, ForeignScanState))
	{
		ForeignScan *plan = (ForeignScan *) node->plan;
		ResultRelInfo *target = ((ForeignScanState *) node)->resultRelInfo;

		if (target != NULL)
			note_foreign_table(RelationGetRelid(target->ri_RelationDesc), tm_writer_of(target, node->state), true);
		else
		{
			RangeTblEntry *table = exec_rt_fetch(bms_next_member(tm_scanned_by(plan), -1), node->state);
			Oid			owner = tm_view_owner_in(plan, table);

			note_foreign_table(table->relid, OidIsValid(owner) ? owner : GetUserId(), false);
		}
	}
	return planstate_tree_walker(node, note_scans, NULL);
}

static bool
names_foreign_table(const PlannedStmt *plan)
{
	ListCell   *cell;

	foreach(cell, plan->rtable)
		if (lfirst_node(RangeTblEntry, cell)->relkind == RELKIND_FOREIGN_TABLE)
			return true;
	return false;
}

static void
note_all_scans(QueryDesc *query)
{
	ListCell   *cell;

	if ((query->estate->es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0 || !names_foreign_table(query->plannedstmt))
		return;
	note_scans(query->planstate, NULL);
	foreach(cell, query->estate->es_subplanstates)
		note_scans(lfirst(cell), NULL);
}

/* A cursor that fails is never finished, but what its earlier fetches have done remains. */
void
tm_effects_after_start(QueryDesc *query)
{
	note_all_scans(query);
}

/* A target that the wrapper modifies directly has a scan. */
static void
note_targets(List *targets, QueryDesc *query)
{
	ListCell   *cell;

	foreach(cell, targets)
	{
		ResultRelInfo *target = lfirst(cell);

		if (target->ri_FdwRoutine != NULL && !target->ri_usesFdwDirectModify)
			note_foreign_table(RelationGetRelid(target->ri_RelationDesc), tm_writer_of(target, query->estate), true);
	}
}

void
tm_effects_after_query(QueryDesc *query)
{
	note_targets(query->estate->es_opened_result_relations, query);
	note_targets(query->estate->es_tuple_routing_result_relations, query);
}

/* The partitions that were not written are not locked, and may be dropped as we look. */
static void
note_foreign_members(Oid relid)
{
	Relation	inherits;
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;

	check_stack_depth();
	if (get_rel_relkind(relid) == RELKIND_FOREIGN_TABLE)
		note_foreign_table(relid, GetUserId(), true);
	inherits = table_open(InheritsRelationId, AccessShareLock);
	ScanKeyInit(&key, Anum_pg_inherits_inhparent, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(relid));
	scan = systable_beginscan(inherits, InheritsParentIndexId, true, NULL, 1, &key);
	while ((row = systable_getnext(scan)) != NULL)
		note_foreign_members(((Form_pg_inherits) GETSTRUCT(row))->inhrelid);
	systable_endscan(scan);
	table_close(inherits, AccessShareLock);
}

static void
note_family(const RangeVar *name)
{
	Oid			relid = RangeVarGetRelid(name, NoLock, true);

	/* A trigger may have changed the search path.  We then assume the worst. */
	if (OidIsValid(relid))
		note_foreign_members(relid);
	else
		precede_wrappers(true);
}

/* ANALYZE reads a foreign table as its owner, whether that was named or is a partition.  Either way it keeps its lock. */
static void
note_analyzed(void)
{
	Relation	tables = table_open(ForeignTableRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(tables, InvalidOid, false, NULL, 0, NULL);
	HeapTuple	row;

	while ((row = systable_getnext(scan)) != NULL)
	{
		Oid			relid = ((Form_pg_foreign_table) GETSTRUCT(row))->ftrelid;
		LOCKTAG		tag;
		Relation	table;

		SET_LOCKTAG_RELATION(tag, MyDatabaseId, relid);
		if (!tm_lock_is_held(&tag, ShareUpdateExclusiveLock) && !tm_lock_is_held(&tag, AccessShareLock))
			continue;
		table = table_open(relid, NoLock);
		note_foreign_table(relid, table->rd_rel->relowner, false);
		table_close(table, NoLock);
	}
	systable_endscan(scan);
	table_close(tables, AccessShareLock);
}

/* These statements use a foreign table without the executor. */
void
tm_effects_after_utility(Node *statement)
{
	ListCell   *cell;

	if (IsA(statement, CopyStmt) && ((CopyStmt *) statement)->is_from)
		note_family(((CopyStmt *) statement)->relation);
	else if (IsA(statement, TruncateStmt))
		foreach(cell, ((TruncateStmt *) statement)->relations)
			note_family(lfirst(cell));
	else if (IsA(statement, VacuumStmt) && tm_wrapper_has_connected())
		note_analyzed();
}
