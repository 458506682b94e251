/*
 * long_scans.c
 *		Keeps a replayed statement from reading large tables.
 *
 * No sync point is published while a statement is replayed.  It reads a table for
 * three reasons.  To validate a constraint is needless, since the primary has done
 * that on rows which the checksums prove equal.  To build an index can wait: see
 * indexes/indexes.h.  Only to rewrite the table must it read the rows.
 *
 * Validations and builds hide in many statements.  ATTACH PARTITION has both, a new
 * partition reads the default one, and widening a varchar repeats the column's
 * checks.  So this does not go by statements.  It wraps the methods by which the
 * heap begins a scan and an index build, and there lets a large table seem empty.
 * The statement then does to the catalogs exactly what it did on the primary.
 *
 * PostgreSQL has no hook for those methods.  A session replaces them in its own copy
 * of the heap's table when it first replays a statement, so no application's session
 * is affected.  If the system forbids that, the tables are read.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/relation.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
#include "storage/proc.h"
#include "utils/guc.h"
#include "utils/memutils.h"
#include "utils/rel.h"

#include "capture/capture.h"
#include "gate/gate.h"
#include "indexes/indexes.h"
#include "rows/rows.h"
#include "schema/schema.h"

/* The flags that table_beginscan gives, which is how PostgreSQL begins every validation. */
#define PLAIN_SCAN (SO_TYPE_SEQSCAN | SO_ALLOW_STRAT | SO_ALLOW_SYNC | SO_ALLOW_PAGEMODE)

/* The statement that is being replayed. */
typedef struct Replay
{
	MemoryContext memory;

	/* The queries and index builds in progress, whose own scans must be whole.  An error leaves it too high, which skips nothing. */
	int			nesting;
	bool		rewrites;		/* it has begun to rewrite a table */
	int			parallel_workers;	/* the real max_parallel_maintenance_workers */
	List	   *unbuilt;		/* the indexes that were left empty */
} Replay;

static Replay *replay;

/* tidemark.inline_scan_limit, and how much of it this transaction has used, in pages. */
static int	limit_pages = 16 * 1024 * 1024 / BLCKSZ;
static int64 used_pages;
static LocalTransactionId used_by;

static bool tried_wrapping;
static TableAmRoutine heap;		/* the methods as they were */
static object_access_hook_type next_object_access;
static ExecutorRun_hook_type next_executor_run;

static bool
is_statements_own_work(void)
{
	return replay != NULL && replay->nesting == 0 && !tm_in_helper && !tm_in_gated_call();
}

static bool
may_skip_scans(void)
{
	return is_statements_own_work() && !replay->rewrites;
}

/* The limit is for a whole batch, or one statement on a thousand small partitions would pass it. */
static bool
may_read(int64 pages)
{
	if (used_by != tm_local_xid(MyProc))
	{
		used_by = tm_local_xid(MyProc);
		used_pages = 0;
	}
	if (pages > 0 && used_pages + pages > limit_pages)
		return false;
	used_pages += pages;
	return true;
}

/* If the answer is no, the table counts as read. */
bool
tm_is_too_large_to_read(Relation rel)
{
	return rel->rd_rel->relkind == RELKIND_RELATION && tm_in_scope(RelationGetRelid(rel)) && !may_read(RelationGetNumberOfBlocks(rel));
}

static bool
must_skip(Relation rel)
{
	return may_skip_scans() && tm_is_too_large_to_read(rel);
}

static TableScanDesc
begin_scan(Relation rel, Snapshot snapshot, int nkeys, struct ScanKeyData *keys, ParallelTableScanDesc parallel, uint32 flags)
{
	TableScanDesc scan;

	if (replay == NULL || flags != PLAIN_SCAN || nkeys > 0 || parallel != NULL || !must_skip(rel))
		return heap.scan_begin(rel, snapshot, nkeys, keys, parallel, flags);
	scan = heap.scan_begin(rel, snapshot, 0, NULL, NULL, flags & ~SO_ALLOW_SYNC);
	heap_setscanlimits(scan, 0, 0);
	return scan;
}

/* Gives the number of the table's rows, which goes into its statistics. */
static double
scan_for_index(Relation rel, Relation index, struct IndexInfo *info, bool allow_sync, bool any_visible, bool progress,
			   BlockNumber start, BlockNumber count, IndexBuildCallback callback, void *callback_state, TableScanDesc scan)
{
	double		rows;

	if (replay == NULL)
		return heap.index_build_range_scan(rel, index, info, allow_sync, any_visible, progress, start, count, callback, callback_state, scan);
	if (scan == NULL && must_skip(rel))
	{
		MemoryContext caller = MemoryContextSwitchTo(replay->memory);

		replay->unbuilt = list_append_unique_oid(replay->unbuilt, RelationGetRelid(index));
		MemoryContextSwitchTo(caller);

		/* The index is valid until the statement ends.  This keeps the statement's own queries from reading it. */
		info->ii_BrokenHotChain = true;
		return rel->rd_rel->reltuples;
	}
	replay->nesting++;
	rows = heap.index_build_range_scan(rel, index, info, allow_sync, any_visible, progress, start, count, callback, callback_state, scan);
	replay->nesting--;
	return rows;
}

/* A hash index writes as many empty buckets as this estimate calls for, before it reads any row. */
static void
estimate_size(Relation rel, int32 *widths, BlockNumber *pages, double *rows, double *all_visible)
{
	heap.relation_estimate_size(rel, widths, pages, rows, all_visible);
	if (may_skip_scans() && *pages > limit_pages)
		*rows = 0;
}

static void
wrap_heap_methods(void)
{
	TableAmRoutine wrapped = *GetHeapamTableAmRoutine();

	tried_wrapping = true;
	heap = wrapped;
	wrapped.scan_begin = begin_scan;
	wrapped.index_build_range_scan = scan_for_index;
	wrapped.relation_estimate_size = estimate_size;
	if (!tm_set_heap_methods(&wrapped))
		ereport(WARNING,
				(errmsg("could not wrap the heap's scans"),
				 errdetail("Constraints are validated and indexes are built while sync points wait.")));
}

static int64
pages_read_by(QueryDesc *query)
{
	int64		pages = 0;
	ListCell   *cell;

	foreach(cell, query->plannedstmt->rtable)
	{
		RangeTblEntry *entry = lfirst(cell);

		if (entry->rtekind == RTE_RELATION && entry->relkind == RELKIND_RELATION)
		{
			Relation	rel = relation_open(entry->relid, AccessShareLock);

			pages += RelationGetNumberOfBlocks(rel);
			relation_close(rel, NoLock);
		}
	}
	return pages;
}

/*
 * A foreign key is validated by one query for the rows that break it, and so is
 * the detach of a partition that a key refers to.  A query that is run in no
 * direction finds none.  It cannot be mistaken for the scan of a rewrite, and so it
 * is skipped after one too: the table that the key refers to may be waiting for its rows.
 */
static void
on_executor_run(TM_EXECUTOR_RUN_PARAMETERS)
{
	ExecutorRun_hook_type run = next_executor_run ? next_executor_run : standard_ExecutorRun;

	if (replay == NULL)
	{
		run(TM_EXECUTOR_RUN_ARGUMENTS);
		return;
	}
	if (is_statements_own_work() && tm_seeks_broken_foreign_key(query) && (tm_replay_lacks_rows() || !may_read(pages_read_by(query))))
		direction = NoMovementScanDirection;
	replay->nesting++;
	run(TM_EXECUTOR_RUN_ARGUMENTS);
	replay->nesting--;
}

/*
 * A rewrite begins its scan just as a validation does, and must get every row.  It
 * first makes the table that it writes to, so from then on no scan is skipped.
 */
static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	if (replay != NULL && access == OAT_POST_CREATE && class == RelationRelationId && column == 0)
	{
		Relation	created = RelationIdGetRelation(object);

		if (created == NULL || OidIsValid(created->rd_rel->relrewrite))
		{
			replay->rewrites = true;
			max_parallel_maintenance_workers = replay->parallel_workers;
		}
		if (created != NULL)
			RelationClose(created);
	}
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

/* An extension's script may read tables for reasons of its own, and so it is not among these. */
static bool
validates_or_builds(Node *tree)
{
	return IsA(tree, AlterTableStmt) || IsA(tree, IndexStmt) || IsA(tree, AlterDomainStmt) || IsA(tree, CreateStmt) ||
		IsA(tree, CreateForeignTableStmt);
}

/* This is tm_run_replayed, for a statement that has succeeded on the primary with the rows that are here. */
void
tm_run_without_long_scans(TmStatement *statement, PlannedStmt *plan, const char *sql)
{
	Replay	   *state;
	ListCell   *cell;

	Assert(replay == NULL);
	if (!validates_or_builds(plan->utilityStmt))
	{
		tm_run_replayed(statement, plan, sql);
		return;
	}
	if (!tried_wrapping)
		wrap_heap_methods();
	state = palloc0(sizeof(Replay));
	state->memory = CurrentMemoryContext;
	state->parallel_workers = max_parallel_maintenance_workers;
	PG_TRY();
	{
		/* Workers would read the table by themselves. */
		max_parallel_maintenance_workers = 0;
		replay = state;
		tm_run_replayed(statement, plan, sql);
	}
	PG_FINALLY();
	{
		replay = NULL;
		max_parallel_maintenance_workers = state->parallel_workers;
	}
	PG_END_TRY();
	CommandCounterIncrement();
	foreach(cell, state->unbuilt)
		tm_mark_unbuilt(lfirst_oid(cell));
}

void
tm_long_scans_init(void)
{
	DefineCustomIntVariable("tidemark.inline_scan_limit",
							"How much of its tables one batch on the standby may read to validate constraints and build indexes.",
							"Beyond that, constraints are taken on the primary's word, and indexes are built in the background.",
							&limit_pages, limit_pages, 0, INT_MAX, PGC_SUSET, GUC_UNIT_BLOCKS, NULL, NULL, NULL);
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
	next_executor_run = ExecutorRun_hook;
	ExecutorRun_hook = on_executor_run;
}
