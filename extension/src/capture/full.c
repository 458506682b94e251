/*
 * full.c
 *		REPLICA IDENTITY FULL, for the tables that cannot be captured.
 *
 * With it PostgreSQL logs the whole old row by itself, at the cost of copying
 * every out-of-line value in each update.  All tables get it if the operator asks
 * for that, or if the heap's methods could not be wrapped.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/indexing.h"
#include "catalog/pg_index.h"
#include "executor/executor.h"
#include "replication/logicalworker.h"
#include "storage/lmgr.h"
#include "utils/guc.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "capture/capture.h"
#include "rows/registry.h"
#include "tidemark.h"

enum
{
	OLD_ROWS_CAPTURE, OLD_ROWS_FULL
};

static int	old_rows = OLD_ROWS_CAPTURE;

static ExecutorFinish_hook_type next_executor_finish;

/* An extension may write to its own tables as to catalogs, past their access method.  pg_cron does. */
bool
tm_needs_full_identity(Relation rel)
{
	return old_rows == OLD_ROWS_FULL || rel->rd_tableam != GetHeapamTableAmRoutine() ||
		OidIsValid(getExtensionOfObject(RelationRelationId, RelationGetRelid(rel)));
}

/* ALTER TABLE would ask for ownership, pass through the hooks for schema changes, and lock out readers too. */
static void
set_full_identity(Relation rel)
{
	Oid			index = rel->rd_rel->relreplident == REPLICA_IDENTITY_INDEX ? RelationGetReplicaIndex(rel) : InvalidOid;
	Relation	catalog = table_open(RelationRelationId, RowExclusiveLock);
	HeapTuple	tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(RelationGetRelid(rel)));

	((Form_pg_class) GETSTRUCT(tuple))->relreplident = REPLICA_IDENTITY_FULL;
	CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
	table_close(catalog, RowExclusiveLock);

	if (OidIsValid(index))
	{
		catalog = table_open(IndexRelationId, RowExclusiveLock);
		tuple = SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index));
		((Form_pg_index) GETSTRUCT(tuple))->indisreplident = false;
		CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
		table_close(catalog, RowExclusiveLock);
	}
	CommandCounterIncrement();
}

void
tm_ensure_old_rows(Oid relid)
{
	Relation	rel = table_open(relid, AccessShareLock);

	if (rel->rd_rel->relreplident != REPLICA_IDENTITY_FULL && tm_needs_full_identity(rel))
	{
		LockRelationOid(relid, ShareRowExclusiveLock);
		set_full_identity(rel);
	}
	table_close(rel, NoLock);
}

/*
 * The server may have captured until this start.  Nobody can write yet, so a weak
 * lock will do, and need not be kept.  A table that a prepared transaction has
 * locked or created is left out, and refuse_uncaptured_writes guards that one.
 */
void
tm_fall_back_at_start(void)
{
	ListCell   *cell;

	if (old_rows != OLD_ROWS_FULL || !tm_has_registry())
		return;
	foreach(cell, tm_identities(false))
	{
		TmIdentity *table = lfirst(cell);
		Relation	rel;

		if (table->is_sequence || !ConditionalLockRelationOid(table->relid, ShareUpdateExclusiveLock))
			continue;
		rel = try_table_open(table->relid, NoLock);
		if (rel != NULL)
		{
			if (rel->rd_rel->relreplident != REPLICA_IDENTITY_FULL)
				set_full_identity(rel);
			table_close(rel, NoLock);
		}
		UnlockRelationOid(table->relid, ShareUpdateExclusiveLock);
	}
}

static void
refuse_uncaptured_writes(List *targets)
{
	ListCell   *cell;

	foreach(cell, targets)
	{
		Relation	rel = lfirst_node(ResultRelInfo, cell)->ri_RelationDesc;

		if (rel->rd_rel->relreplident != REPLICA_IDENTITY_FULL && tm_layout(rel) != NULL)
			ereport(ERROR,
					(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
					 errmsg("cannot write to replicated table \"%s\", because its old rows would not be logged", RelationGetRelationName(rel)),
					 errdetail("tidemark.old_rows is \"full\", and the table does not have that replica identity."),
					 errhint("Use ALTER TABLE ... REPLICA IDENTITY FULL."),
					 errtable(rel)));
	}
}

/* Only now are the partitions known that rows were routed to. */
static void
on_executor_finish(QueryDesc *query)
{
	(next_executor_finish ? next_executor_finish : standard_ExecutorFinish) (query);
	refuse_uncaptured_writes(query->estate->es_opened_result_relations);
	refuse_uncaptured_writes(query->estate->es_tuple_routing_result_relations);
}

/*
 * A subscription's worker runs no statement, so nothing else would keep it from
 * writing before tm_fall_back_at_start.  Its first transaction only reads.
 */
static void
hold_back_subscriptions(XactEvent event, void *arg)
{
	if (event == XACT_EVENT_PRE_COMMIT && IsLogicalWorker())
		(void) tm_is_enrolled();	/* waits until the node is loaded */
}

void
tm_capture_init(void)
{
	static const struct config_enum_entry choices[] = {{"capture", OLD_ROWS_CAPTURE}, {"full", OLD_ROWS_FULL}, {NULL}};

	DefineCustomEnumVariable("tidemark.old_rows",
							 "How the old row of an update or a delete gets into the log.",
							 "With \"full\", every replicated table is given REPLICA IDENTITY FULL.",
							 &old_rows, OLD_ROWS_CAPTURE, choices,
							 PGC_POSTMASTER, 0, NULL, NULL, NULL);
	if (old_rows == OLD_ROWS_CAPTURE && !tm_wrap_heap())
	{
		ereport(WARNING,
				(errmsg("cannot capture old rows on this system, so tidemark.old_rows is \"full\""),
				 errdetail("The memory that holds the heap's methods could not be made writable.")));
		SetConfigOption("tidemark.old_rows", "full", PGC_POSTMASTER, PGC_S_OVERRIDE);
	}
	if (old_rows == OLD_ROWS_FULL)
	{
		next_executor_finish = ExecutorFinish_hook;
		ExecutorFinish_hook = on_executor_finish;
		RegisterXactCallback(hold_back_subscriptions, NULL);
	}

	/* The log may hold captured rows from before this start. */
	tm_merge_init();
	tm_publications_init();
}
