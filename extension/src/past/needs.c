/*
 * needs.c
 *		Which of an application's rows a plan may read.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "catalog/pg_proc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "past/past.h"
#include "tables/tables.h"

static int64
find_replicated(Snapshot unused, Oid relid)
{
	char		kind = get_rel_relkind(relid);

	return kind == RELKIND_PARTITIONED_TABLE ? tm_schema_in_scope(get_rel_namespace(relid)) :
		(kind == RELKIND_RELATION || kind == RELKIND_SEQUENCE) && tm_in_scope(relid);
}

bool
tm_is_replicated_table(Oid relid)
{
	return tm_remembered(find_replicated, NULL, relid);
}

/* A plan knows the functions that are not built in only by their hashes in the catalog cache. */
bool
tm_calls_foreign_function(PlannedStmt *plan)
{
	static List *own;
	ListCell   *cell;

	if (plan->invalItems == NIL || (own == NIL && !OidIsValid(tm_own_schema())))
		return plan->invalItems != NIL;
	if (own == NIL)
	{
		Relation	rel = table_open(ProcedureRelationId, AccessShareLock);
		SysScanDesc scan = systable_beginscan(rel, InvalidOid, false, NULL, 0, NULL);
		List	   *hashes = NIL;
		HeapTuple	tuple;
		MemoryContext caller;

		while ((tuple = systable_getnext(scan)) != NULL)
			if (((Form_pg_proc) GETSTRUCT(tuple))->pronamespace == tm_own_schema())
				hashes = lappend_int(hashes, GetSysCacheHashValue1(PROCOID, ObjectIdGetDatum(((Form_pg_proc) GETSTRUCT(tuple))->oid)));
		systable_endscan(scan);
		table_close(rel, AccessShareLock);
		caller = MemoryContextSwitchTo(TopMemoryContext);
		own = list_copy(hashes);
		MemoryContextSwitchTo(caller);
	}
	foreach(cell, plan->invalItems)
	{
		PlanInvalItem *item = lfirst(cell);

		if (item->cacheId == PROCOID && !list_member_int(own, item->hashValue))
			return true;
	}
	return false;
}

TmReads
tm_reads_of(PlannedStmt *plan)
{
	TmReads		reads = {NIL};
	ListCell   *cell;

	foreach(cell, plan->rtable)
	{
		RangeTblEntry *entry = lfirst(cell);

		if (entry->relkind == RELKIND_VIEW && entry->relid == tm_own_relid("sync_points"))
			reads.listing = entry->relid;
		if (entry->rtekind != RTE_RELATION || !tm_is_replicated_table(entry->relid))
			continue;
		/* The scan that serves a read at a sync point is not in FROM; see planner.c. */
		if (entry->inFromCl)
			reads.tables = lappend_oid(reads.tables, entry->relid);
		else
			reads.past = true;
	}
	return reads;
}

/* Does a relation hold rows of an application that outlast its session?  Every read on a primary asks, so this opens no table. */
bool
tm_holds_lasting_rows(Oid relid, char kind)
{
	Oid			schema;

	if (relid < FirstNormalObjectId || kind == RELKIND_VIEW || kind == RELKIND_FOREIGN_TABLE)
		return false;
	schema = get_rel_namespace(relid);
	return schema != get_namespace_oid("tidemark", true) && !isTempNamespace(schema);
}

List *
tm_lasting_relations(PlannedStmt *plan)
{
	List	   *relids = NIL;
	ListCell   *cell;

	foreach(cell, plan->rtable)
	{
		RangeTblEntry *entry = lfirst(cell);

		if (entry->rtekind == RTE_RELATION && tm_holds_lasting_rows(entry->relid, entry->relkind))
			relids = lappend_oid(relids, entry->relid);
	}
	return relids;
}

/* A parallel worker checks nothing, and its functions may read any table. */
bool
tm_workers_may_read(PlannedStmt *plan)
{
	return plan->parallelModeNeeded && tm_calls_foreign_function(plan);
}

/* A server that has lost its enrolment does not know which schemas are excluded. */
bool
tm_schema_may_be_replicated(Oid schema)
{
	return !(RecoveryInProgress() ? OidIsValid(tm_own_schema()) : tm_is_enrolled()) || tm_schema_in_scope(schema);
}

/* Does the plan rest on anything that an application has defined?  A read at a sync point has checks of its own: see naming.c. */
bool
tm_uses_applications_schema(PlannedStmt *plan)
{
	ListCell   *cell;

	foreach(cell, plan->rtable)
	{
		RangeTblEntry *entry = lfirst(cell);

		if ((entry->relkind == RELKIND_VIEW || (entry->rtekind == RTE_RELATION && (entry->inFromCl || plan->commandType != CMD_SELECT))) &&
			tm_holds_lasting_rows(entry->relid, RELKIND_RELATION) && tm_schema_may_be_replicated(get_rel_namespace(entry->relid)))
			return true;
	}
	return tm_calls_foreign_function(plan);
}
