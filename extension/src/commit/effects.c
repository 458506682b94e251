/*
 * effects.c
 *		Keeps a refusal from a client whose statement has already had an effect.
 *
 * SQLSTATE 25006 and TM001 promise that nothing was written, so clients run the statement
 * again.  That is untrue in two cases.  A procedure may have committed before one of its later
 * transactions is refused.  And a foreign data wrapper commits on its own server just before
 * we check the fence.  The client is then cut off, which tells it that the outcome is unknown.
 *
 * To make the second case rare, a transaction that has written a foreign table is also checked
 * before the wrapper commits.  Only a fence that closes during that commit is then too late.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_inherits.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"

#include "commit/commit.h"
#include "node/node.h"

static ExecutorFinish_hook_type next_executor_finish;

static bool has_effect;			/* the client's present statement */
static bool outlasts_statement; /* that was a procedure, whose last transaction is still open */
static bool wrote_foreign;		/* this transaction */

/* Loading the extension changes nothing; enrolling does. */
void
tm_effects_note(void)
{
	has_effect |= tm_mode() != TM_UNENROLLED;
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

static void
before_wrappers(XactEvent event, void *arg)
{
	bool		commits_foreign = wrote_foreign && event == XACT_EVENT_PRE_COMMIT;

	wrote_foreign = false;
	if (!commits_foreign)
		return;
	tm_max_loss_before_write();
	tm_fence_check(TM_NEED_OPEN);
	tm_check_reign();
	tm_max_loss_check(tm_clock_peek());
	tm_effects_note();
}

/*
 * A wrapper registers its callback when it first connects, and the newest callback is called
 * first.  So ours is registered anew after each statement that has written a foreign table.
 */
static void
note_foreign_write(void)
{
	if (!tm_writes().fenced)
		return;
	wrote_foreign = true;
	UnregisterXactCallback(before_wrappers, NULL);
	RegisterXactCallback(before_wrappers, NULL);
}

static bool
any_is_foreign(List *targets)
{
	ListCell   *cell;

	foreach(cell, targets)
		if (((ResultRelInfo *) lfirst(cell))->ri_FdwRoutine != NULL)
			return true;
	return false;
}

static void
on_executor_finish(QueryDesc *query)
{
	(next_executor_finish ? next_executor_finish : standard_ExecutorFinish) (query);
	if (any_is_foreign(query->estate->es_opened_result_relations) || any_is_foreign(query->estate->es_tuple_routing_result_relations))
		note_foreign_write();
}

/* The partitions that were not written are not locked, and may be dropped as we look. */
static bool
family_has_foreign(Oid relid)
{
	Relation	inherits;
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;
	bool		found = get_rel_relkind(relid) == RELKIND_FOREIGN_TABLE;

	check_stack_depth();
	inherits = table_open(InheritsRelationId, AccessShareLock);
	ScanKeyInit(&key, Anum_pg_inherits_inhparent, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(relid));
	scan = systable_beginscan(inherits, InheritsParentIndexId, true, NULL, 1, &key);
	while (!found && (row = systable_getnext(scan)) != NULL)
		found = family_has_foreign(((Form_pg_inherits) GETSTRUCT(row))->inhrelid);
	systable_endscan(scan);
	table_close(inherits, AccessShareLock);
	return found;
}

static void
note_family(const RangeVar *name)
{
	Oid			relid = RangeVarGetRelid(name, NoLock, true);

	/* A trigger may have changed the search path.  We then assume the worst. */
	if (!OidIsValid(relid) || family_has_foreign(relid))
		note_foreign_write();
}

/* COPY and TRUNCATE write without the executor. */
void
tm_effects_after_utility(Node *statement)
{
	ListCell   *cell;

	if (IsA(statement, CopyStmt) && ((CopyStmt *) statement)->is_from)
		note_family(((CopyStmt *) statement)->relation);
	else if (IsA(statement, TruncateStmt))
		foreach(cell, ((TruncateStmt *) statement)->relations)
			note_family(lfirst(cell));
}

void
tm_effects_init(void)
{
	next_executor_finish = ExecutorFinish_hook;
	ExecutorFinish_hook = on_executor_finish;
}
