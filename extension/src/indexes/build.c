/*
 * build.c
 *		Filling an unbuilt index.
 *
 * The steps are those of CREATE INDEX CONCURRENTLY.  But each is a call and a
 * transaction of its own, and which comes next is read from the index itself.  So
 * no lock is held between them, and whoever comes after a crash or a cancel goes
 * on from the last one that committed.
 *
 * 1. Give the index an empty file.
 * 2. Fill it from one snapshot, and mark it ready.  Writers now keep it up to date.
 * 3. Wait for the writers that began earlier, add the rows that came in between,
 *	  and mark it valid.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "commands/progress.h"
#include "miscadmin.h"
#include "nodes/execnodes.h"
#include "pgstat.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "gate/gate.h"
#include "indexes/indexes.h"
#include "rows/image.h"

PG_FUNCTION_INFO_V1(tidemark_build_index_step);

/* Apply does not enforce a deferrable index, or one that calls an application's function, so rows may conflict in those. */
static bool
rows_may_conflict(Relation rel, Relation index)
{
	return !index->rd_index->indimmediate || list_member_oid(tm_indexes_with_code(rel, tm_layout(rel)), RelationGetRelid(index));
}

/* Nobody reads or writes the pages of an index that is not ready, so this needs no exclusive lock. */
static void
empty_file(Relation index)
{
	Assert(!index->rd_index->indisready);
	RelationSetNewRelfilenumber(index, index->rd_rel->relpersistence);
	CommandCounterIncrement();
}

static void
fill(Relation rel, Relation index)
{
	int			gate = tm_enter_code_of(rel);
	IndexInfo  *info = BuildIndexInfo(index);

	Assert(!info->ii_ReadyForInserts && !IsolationUsesXactSnapshot());
	info->ii_Concurrent = true;
	info->ii_Unique &= !rows_may_conflict(rel, index);
	info->ii_ExclusionOps = NULL;	/* PostgreSQL cannot check one while others write */
	index_build(rel, index, info, false, true);
	tm_gate_leave(gate);
}

/* The caller has made sure that every writer which did not know the index as ready has ended. */
static void
add_missing_rows(Relation rel, Relation index)
{
	int			gate = tm_enter_code_of(rel);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	bool		is_unique = index->rd_index->indisunique;

	/* validate_index takes no options.  It goes by this session's cached copy of the index's row. */
	index->rd_index->indisunique &= !rows_may_conflict(rel, index);
	PG_TRY();
	{
		validate_index(RelationGetRelid(rel), RelationGetRelid(index), snapshot);
	}
	PG_FINALLY();
	{
		index->rd_index->indisunique = is_unique;
	}
	PG_END_TRY();
	UnregisterSnapshot(snapshot);
	tm_gate_leave(gate);
}

static void
await_writers(Relation rel)
{
	LOCKTAG		table;

	SET_LOCKTAG_RELATION(table, MyDatabaseId, RelationGetRelid(rel));
	WaitForLockers(table, ShareLock, false);
}

/* True if the index needs no further step. */
static bool
take_step(Relation rel, Relation index)
{
	if (index->rd_index->indisready)
	{
		await_writers(rel);
		add_missing_rows(rel, index);
		tm_mark_built(RelationGetRelid(index));
		return true;
	}
	if (RelationGetNumberOfBlocks(index) > 0)
		empty_file(index);
	else
	{
		fill(rel, index);
		tm_set_index_state(RelationGetRelid(index), (TmIndexState) {.ready = true});
	}
	return false;
}

/* True once the index is built, or is gone. */
Datum
tidemark_build_index_step(PG_FUNCTION_ARGS)
{
	Oid			index_oid = PG_GETARG_OID(0);
	Oid			relid = IndexGetRelation(index_oid, true);
	Relation	rel;
	Relation	index;
	bool		done;

	/* Step 3 relies on step 2 having committed. */
	if (IsTransactionBlock() || TransactionIdIsValid(GetTopTransactionIdIfAny()) || IsolationUsesXactSnapshot())
		ereport(ERROR,
				(errcode(ERRCODE_ACTIVE_SQL_TRANSACTION),
				 errmsg("each step of an index build needs a transaction of its own, under READ COMMITTED")));
	rel = OidIsValid(relid) ? try_table_open(relid, ShareUpdateExclusiveLock) : NULL;
	if (rel == NULL)
		PG_RETURN_BOOL(true);
	done = !tm_is_unbuilt(index_oid);
	if (!done)
	{
		pgstat_progress_start_command(PROGRESS_COMMAND_CREATE_INDEX, relid);
		pgstat_progress_update_param(PROGRESS_CREATEIDX_COMMAND, PROGRESS_CREATEIDX_COMMAND_CREATE_CONCURRENTLY);
		pgstat_progress_update_param(PROGRESS_CREATEIDX_INDEX_OID, index_oid);
		index = index_open(index_oid, RowExclusiveLock);
		pgstat_progress_update_param(PROGRESS_CREATEIDX_ACCESS_METHOD_OID, index->rd_rel->relam);
		done = take_step(rel, index);
		index_close(index, NoLock);
		pgstat_progress_end_command();
	}
	table_close(rel, NoLock);
	PG_RETURN_BOOL(done);
}

/*
 * Takes all the steps that are left within the caller's transaction, which has
 * written to the table.  That is right only if nobody else is writing to it.  Such
 * a writer may be waiting for the caller to finish, so then this does nothing.
 */
void
tm_build_now(Relation rel, Oid index_oid)
{
	Relation	index;

	LockRelationOid(RelationGetRelid(rel), ShareUpdateExclusiveLock);	/* the builder gives way */
	if (!ConditionalLockRelationOid(RelationGetRelid(rel), ShareLock) || !tm_is_unbuilt(index_oid))
		return;
	CommandCounterIncrement();
	index = index_open(index_oid, RowExclusiveLock);
	if (index->rd_index->indisready)
		add_missing_rows(rel, index);
	else
	{
		empty_file(index);
		fill(rel, index);
	}
	tm_mark_built(index_oid);
	index_close(index, NoLock);
}
