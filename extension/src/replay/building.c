/*
 * building.c
 *		Builds a spare on the standby, while apply goes on.
 *
 * The steps are those of CREATE INDEX CONCURRENTLY.  But each is a call and a
 * transaction of its own, and the spare's stage says which comes next.
 *
 * 1. Make the index, with an empty file.
 * 2. Fill it from one snapshot.  From then on apply keeps it up to date.
 * 3. Wait for the writers that began earlier, and add the rows that came in between.
 *
 * Nothing waits for readers.  See apply/spares.c, and adoption.c for what follows.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/index.h"
#include "commands/defrem.h"
#include "miscadmin.h"
#include "parser/parse_utilcmd.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "replay/replay.h"

/* The spare that this session has filled last.  Every transaction below filled_before had ended when it took that snapshot. */
static Oid	filled;
static TransactionId filled_before;

/* Apply may queue behind a lock that we hold or ask for.  So we give up soon, and the agent tries again. */
void
tm_be_impatient(void)
{
	(void) set_config_option("lock_timeout", "150ms", PGC_SUSET, PGC_S_SESSION, GUC_ACTION_LOCAL, true, 0, false);
	/* Autovacuum gives way when its waiter looks for a deadlock. */
	(void) set_config_option("deadlock_timeout", "20ms", PGC_SUSET, PGC_S_SESSION, GUC_ACTION_LOCAL, true, 0, false);
}

/* Call this before a spare or a shadow is made. */
void
tm_begin_guess(void)
{
	tm_be_impatient();
	tm_lock_spares();
	if (tm_query("SELECT nullif(side, 'standby') FROM tidemark.node", true, 0, NULL) != 0)
		ereport(ERROR, (errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE), errmsg("only a standby builds spares")));
}

/* Waits for the transactions whose present locks on the table conflict with this mode. */
static void
await_users(Oid relid, LOCKMODE mode)
{
	LOCKTAG		table;

	SET_LOCKTAG_RELATION(table, MyDatabaseId, relid);
	WaitForLockers(table, mode, false);
}

static IndexStmt *
parse_definition(const char *sql)
{
	List	   *parsed = tm_parse_with(sql, true);
	IndexStmt  *index = list_length(parsed) == 1 ? (IndexStmt *) linitial_node(RawStmt, parsed)->stmt : NULL;

	if (index == NULL || !IsA(index, IndexStmt))
		ereport(ERROR, (errcode(ERRCODE_INVALID_PARAMETER_VALUE), errmsg("a spare's definition must be one CREATE INDEX")));
	tm_adapt_tablespaces((Node *) index);
	index->unique = index->concurrent = false;
	return index;
}

/* Writers are locked out for this instant, so every later one knows which columns it may not change by a heap-only update. */
static void
make_spare(int64 build, int64 table_id, const char *sql)
{
	IndexStmt  *statement = parse_definition(sql);
	Relation	rel;
	Oid			relid;
	Oid			spare;
	int			gate;

	tm_be_impatient();
	rel = tm_open_table(table_id, ShareUpdateExclusiveLock);
	relid = RelationGetRelid(rel);
	tm_begin_guess();
	LockRelationOid(relid, ShareLock);
	statement->idxname = tm_choose_spare_name(build, RelationGetNamespace(rel));

	/* The definition's names are meant for the fixed search path, and the bodies of its functions for the owner's. */
	gate = tm_gate_enter(rel->rd_rel->relowner);
	(void) tm_fix_settings();
	statement = transformIndexStmt(relid, statement, sql);
	tm_gate_take_settings(tm_settings_of_role(rel->rd_rel->relowner, RelationGetNamespace(rel)));
	table_close(rel, NoLock);
	spare = tm_define_unbuilt_index(relid, statement).objectId;
	tm_gate_leave(gate);
	CommandCounterIncrement();
	tm_mark_as_spare(spare);
	tm_set_stage_of_spare(spare, TM_SPARE_EMPTY);
}

/* A step that failed has left pages behind.  Then this one only gets a new file, since it must not keep a transaction id for long. */
static void
fill(Relation rel, Oid spare)
{
	Relation	index = index_open(spare, RowExclusiveLock);

	filled = spare;
	filled_before = GetLatestSnapshot()->xmin;
	if (RelationGetNumberOfBlocks(index) > 0)
		RelationSetNewRelfilenumber(index, index->rd_rel->relpersistence);
	else
		index_concurrently_build(RelationGetRelid(rel), spare);
	index_close(index, NoLock);
}

/* A frozen row may seem new, which does no harm. */
static bool
has_rows_from(Relation rel, TransactionId first)
{
	BufferAccessStrategy strategy = GetAccessStrategy(BAS_BULKREAD);
	bool		found = rel->rd_tableam != GetHeapamTableAmRoutine();

	/* New rows mostly lie at the end. */
	for (BlockNumber left = RelationGetNumberOfBlocks(rel); !found && left > 0; left--)
	{
		Buffer		buffer = ReadBufferExtended(rel, MAIN_FORKNUM, left - 1, RBM_NORMAL, strategy);
		Page		page = BufferGetPage(buffer);

		LockBuffer(buffer, BUFFER_LOCK_SHARE);
		for (OffsetNumber offset = FirstOffsetNumber; !found && offset <= PageGetMaxOffsetNumber(page); offset++)
			found = ItemIdIsNormal(PageGetItemId(page, offset)) &&
				TransactionIdFollowsOrEquals(HeapTupleHeaderGetRawXmin((HeapTupleHeader) PageGetItem(page, PageGetItemId(page, offset))), first);
		UnlockReleaseBuffer(buffer);
		CHECK_FOR_INTERRUPTS();
	}
	FreeAccessStrategy(strategy);
	return found;
}

/*
 * PostgreSQL's search for missing entries sorts the whole index, and takes half as long
 * as the build did.  During a plain build nobody writes the table, so we look first.
 */
static void
complete(Relation rel, Oid spare)
{
	await_users(RelationGetRelid(rel), ShareLock);
	if (filled != spare || has_rows_from(rel, filled_before))
	{
		PushActiveSnapshot(GetLatestSnapshot());
		validate_index(RelationGetRelid(rel), spare, GetActiveSnapshot());
		PopActiveSnapshot();
	}
	tm_set_stage_of_spare(spare, TM_SPARE_COMPLETE);
}

static void
take_step(Oid spare)
{
	Relation	rel;
	int			gate;

	tm_lock_as_builder(spare);
	if (tm_stage_of_spare(spare) != TM_SPARE_EMPTY && tm_stage_of_spare(spare) != TM_SPARE_FILLED)
		return;
	rel = table_open(IndexGetRelation(spare, false), ShareUpdateExclusiveLock);
	gate = tm_enter_code_of(rel);
	(tm_stage_of_spare(spare) == TM_SPARE_EMPTY ? fill : complete) (rel, spare);
	tm_gate_leave(gate);
	table_close(rel, NoLock);
}

PG_FUNCTION_INFO_V1(tidemark_advance_spare);
Datum
tidemark_advance_spare(PG_FUNCTION_ARGS)
{
	ListCell   *cell;

	/* Each step relies on the one before having committed. */
	if (IsTransactionBlock() || TransactionIdIsValid(GetTopTransactionIdIfAny()) || IsolationUsesXactSnapshot())
		ereport(ERROR,
				(errcode(ERRCODE_ACTIVE_SQL_TRANSACTION),
				 errmsg("each step of building a spare needs a transaction of its own, under READ COMMITTED")));
	foreach(cell, tm_spares(false))
	{
		Oid			spare = lfirst_oid(cell);

		if (tm_build_of_spare(spare) != PG_GETARG_INT64(0))
			continue;
		if (tm_stage_of_spare(spare) != TM_SPARE_COMPLETE)
			take_step(spare);
		PG_RETURN_BOOL(tm_stage_of_spare(spare) == TM_SPARE_COMPLETE);
	}
	make_spare(PG_GETARG_INT64(0), PG_GETARG_INT64(1), text_to_cstring(PG_GETARG_TEXT_PP(2)));
	PG_RETURN_BOOL(false);
}

static bool
has_ended(int64 build, int64 through, ArrayType *going_on)
{
	Datum	   *going;
	int			count;
	bool		ended = build <= through;

	deconstruct_array(going_on, INT8OID, sizeof(int64), FLOAT8PASSBYVAL, TYPALIGN_DOUBLE, &going, NULL, &count);
	for (int i = 0; i < count; i++)
		ended &= DatumGetInt64(going[i]) != build;
	return ended;
}

PG_FUNCTION_INFO_V1(tidemark_retire_spares);
Datum
tidemark_retire_spares(PG_FUNCTION_ARGS)
{
	ListCell   *cell;

	tm_lock_spares();
	foreach(cell, tm_spares(false))
		if (has_ended(tm_build_of_spare(lfirst_oid(cell)), PG_GETARG_INT64(0), PG_GETARG_ARRAYTYPE_P(1)))
			tm_retire_spare(lfirst_oid(cell));
	foreach(cell, tm_guesses(RELKIND_RELATION))
		if (has_ended(tm_build_of_shadow(lfirst_oid(cell)), PG_GETARG_INT64(0), PG_GETARG_ARRAYTYPE_P(1)))
			tm_drop_shadow(lfirst_oid(cell));
	PG_RETURN_VOID();
}

/* As the end of REINDEX CONCURRENTLY.  Only a transaction that knew the spare alive could still open it. */
PG_FUNCTION_INFO_V1(tidemark_drop_retired_spare);
Datum
tidemark_drop_retired_spare(PG_FUNCTION_ARGS)
{
	Oid			spare = PG_GETARG_OID(0);
	Oid			relid = IndexGetRelation(spare, true);

	if (!list_member_oid(tm_spares(true), spare))
		PG_RETURN_VOID();
	tm_be_impatient();
	await_users(relid, AccessExclusiveLock);
	LockRelationOid(relid, ShareUpdateExclusiveLock);
	if (list_member_oid(tm_spares(true), spare))
		performDeletion(&(ObjectAddress) {RelationRelationId, spare, 0}, DROP_RESTRICT, PERFORM_DELETION_CONCURRENT_LOCK | PERFORM_DELETION_INTERNAL);
	PG_RETURN_VOID();
}
