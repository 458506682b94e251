/*
 * copied.c
 *		Has each row that COPY stores checked.
 *
 * COPY is not planned, so writes.c cannot add a condition to it, and a scan for
 * its rows would take as long as the table is large.  The WAL says where they
 * are.  It is read only after a COPY into a table whose rows might be refused,
 * and the replication slot keeps it, since the transaction has not committed.
 */
#include "postgres.h"

#include "access/heapam_xlog.h"
#include "access/relation.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlogutils.h"
#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "storage/standbydefs.h"
#include "tcop/utility.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "admit/admit.h"

static ProcessUtility_hook_type next_process_utility;

typedef struct Target
{
	Relation	rel;
	TmAdmission *admission;
} Target;

/* Whoever stores a row keeps the lock on its table, and on the TOAST table if a value went there. */
static bool
was_written(Oid relid)
{
	return OidIsValid(relid) && CheckRelationOidLockedByMe(relid, RowExclusiveLock, true);
}

static List *
open_targets(List *relids)
{
	List	   *targets = NIL;
	ListCell   *cell;

	foreach(cell, relids)
	{
		Relation	rel;

		if (!was_written(lfirst_oid(cell)))
			continue;
		rel = relation_open(lfirst_oid(cell), NoLock);
		tm_check_stray_write(rel);
		if (tm_needs_admission(rel, was_written(rel->rd_rel->reltoastrelid)))
		{
			Target	   *target = palloc(sizeof(Target));

			*target = (Target) {rel, tm_begin_admission(rel)};
			targets = lappend(targets, target);
		}
		else
			relation_close(rel, NoLock);
	}
	return targets;
}

static void
admit_at(Target *target, BlockNumber block, OffsetNumber offset)
{
	ItemPointerData tid;

	ItemPointerSet(&tid, block, offset);
	tm_admit_stored(target->admission, target->rel, &tid);
	MemoryContextReset(CurrentMemoryContext);
}

static void
admit_record(XLogReaderState *record, List *targets)
{
	uint8		operation = XLogRecGetInfo(record) & XLOG_HEAP_OPMASK;
	bool		is_one = XLogRecGetRmid(record) == RM_HEAP_ID && operation == XLOG_HEAP_INSERT;
	bool		is_update = XLogRecGetRmid(record) == RM_HEAP_ID && (operation == XLOG_HEAP_UPDATE || operation == XLOG_HEAP_HOT_UPDATE);
	bool		is_many = XLogRecGetRmid(record) == RM_HEAP2_ID && operation == XLOG_HEAP2_MULTI_INSERT;
	RelFileLocator file;
	BlockNumber block;
	ListCell   *cell;

	if (!(is_one || is_update || is_many) || !TransactionIdIsCurrentTransactionId(XLogRecGetXid(record)))
		return;
	XLogRecGetBlockTag(record, 0, &file, NULL, &block);
	foreach(cell, targets)
	{
		Target	   *target = lfirst(cell);
		xl_heap_multi_insert *many = (xl_heap_multi_insert *) XLogRecGetData(record);

		if (memcmp(&file, &target->rel->rd_locator, sizeof(file)) != 0)
			continue;
		if (is_one)
			admit_at(target, block, ((xl_heap_insert *) XLogRecGetData(record))->offnum);
		if (is_update)
			admit_at(target, block, ((xl_heap_update *) XLogRecGetData(record))->new_offnum);
		/* The rows of a new page are numbered from the first, and the record does not list them. */
		for (int i = 0; is_many && i < many->ntuples; i++)
			admit_at(target, block, XLogRecGetInfo(record) & XLOG_HEAP_INIT_PAGE ? FirstOffsetNumber + i : many->offsets[i]);
	}
}

static XLogRecord *
read_record(XLogReaderState *reader)
{
	char	   *failure = NULL;
	XLogRecord *record;

	CHECK_FOR_INTERRUPTS();
	record = XLogReadRecord(reader, &failure);
	if (record == NULL)
		elog(ERROR, "could not read back the WAL of stored rows: %s", failure ? failure : "it ends early");
	return record;
}

/*
 * Gives a position, no earlier than "earliest", from which on this transaction's rows lie.  No
 * hook tells where a transaction began.  But the keeper logs the next free xid once a
 * second, so this goes back from our last record to one such that is from before our xid.
 */
static XLogRecPtr
find_start(XLogReaderState *reader, XLogRecPtr earliest)
{
	XLogRecPtr	at = ProcLastRecPtr;

	while (at > earliest)
	{
		XLogRecord *record;

		XLogBeginRead(reader, at);
		record = read_record(reader);
		if (record->xl_rmid == RM_STANDBY_ID && (record->xl_info & ~XLR_INFO_MASK) == XLOG_RUNNING_XACTS &&
			TransactionIdPrecedesOrEquals(((xl_running_xacts *) XLogRecGetData(reader))->nextXid, GetTopTransactionId()))
			return at;
		at = record->xl_prev;
	}
	return earliest;
}

/* With "may_be_old", the start may lie long before this transaction, in WAL that has been removed. */
static void
read_log(List *targets, XLogRecPtr start, bool may_be_old, XLogRecPtr end)
{
	XLogReaderRoutine routine = {read_local_xlog_page_no_wait, wal_segment_open, wal_segment_close};
	ReadLocalXLogPageNoWaitPrivate state = {0};
	XLogReaderState *reader = XLogReaderAllocate(wal_segment_size, NULL, &routine, &state);
	MemoryContext memory = CurrentMemoryContext;
	MemoryContext per_row = AllocSetContextCreate(memory, "tidemark row", ALLOCSET_DEFAULT_SIZES);

	if (reader == NULL)
		ereport(ERROR, (errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory")));
	XLogFlush(may_be_old ? Max(end, XactLastRecEnd) : end);
	PG_TRY();
	{
		XLogBeginRead(reader, may_be_old ? find_start(reader, start) : start);
		while (reader->EndRecPtr < end)
		{
			(void) read_record(reader);
			MemoryContextSwitchTo(per_row);
			admit_record(reader, targets);
			MemoryContextSwitchTo(memory);
		}
	}
	PG_FINALLY();
	{
		XLogReaderFree(reader); /* nothing else would close its file */
	}
	PG_END_TRY();
}

static void
admit_logged(List *relids, XLogRecPtr start, bool may_be_old, XLogRecPtr end)
{
	MemoryContext memory = AllocSetContextCreate(CurrentMemoryContext, "tidemark admission", ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller = MemoryContextSwitchTo(memory);
	List	   *targets = open_targets(relids);
	ListCell   *cell;

	Assert(ActiveSnapshotSet());
	if (targets != NIL)
		read_log(targets, start, may_be_old, end);
	foreach(cell, targets)
		relation_close(((Target *) lfirst(cell))->rel, NoLock);
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(memory);
}

void
tm_admit_logged(List *relids, XLogRecPtr start, XLogRecPtr end)
{
	admit_logged(relids, start, false, end);
}

/* Like that, for a caller that does not know where its transaction began. */
void
tm_admit_logged_since(List *relids, XLogRecPtr earliest, XLogRecPtr end)
{
	admit_logged(relids, earliest, true, end);
}

static void
on_process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	CopyStmt   *copy = (CopyStmt *) plan->utilityStmt;
	bool		loads = IsA(copy, CopyStmt) && copy->is_from && !RecoveryInProgress();
	XLogRecPtr	start = loads ? GetXLogInsertRecPtr() : InvalidXLogRecPtr;

	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(plan, source, read_only_tree, context, params, environment, dest, completion);
	if (loads && XactLastRecEnd > start)
		tm_admit_logged(find_all_inheritors(RangeVarGetRelid(copy->relation, NoLock, false), NoLock, NULL), start, XactLastRecEnd);
}

void
tm_copied_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
