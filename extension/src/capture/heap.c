/*
 * heap.c
 *		Stands in front of the heap's update and delete.
 *
 * Every update and delete of an application's row goes through two pointers in
 * the heap's table of methods, whether it comes from a query, a foreign key or a
 * subscription's worker.  PostgreSQL has no hook there, and cannot be given a copy
 * of the table, because it recognises the heap by the table's address.  So the
 * postmaster replaces the pointers, once, before it has any children.
 *
 * We log first and then call the heap, so our record precedes the heap's.  If the
 * heap finds that somebody else has changed the row, our record has no partner,
 * and the decoder drops it.
 *
 * pglogical's worker deletes past these methods, and cannot use a table that has
 * REPLICA IDENTITY FULL.  But it locks each row first, so that is wrapped too.
 */
#include "postgres.h"

#include <sys/mman.h>
#include <unistd.h>

#include "access/htup_details.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/catalog.h"
#include "catalog/pg_control.h"
#include "postmaster/bgworker.h"
#include "storage/bufmgr.h"
#include "storage/fd.h"
#include "utils/fmgrprotos.h"
#include "utils/rel.h"

#include "capture/capture.h"
#include "tidemark.h"

/* Recovery cannot read a record of 1 GiB, and PostgreSQL 15 does not refuse to write one. */
#define MAX_RECORD_BYTES 1000000000

/* The methods as they were before ours. */
static TableAmRoutine heap;

/* The last update of a table that can have out-of-line values. */
static struct
{
	Oid			relid;
	TransactionId xid;
	CommandId	command;
	ItemPointerData old;
	ItemPointerData new;
}			last_update;

/* NULL if nobody will ask the log for this table's old rows, or if PostgreSQL logs them itself. */
static TmLayout *
captured_layout(Relation rel)
{
	if (rel->rd_rel->relreplident == REPLICA_IDENTITY_FULL || !RelationIsLogicallyLogged(rel))
		return NULL;

	/* What Tidemark applies to a standby is never decoded.  A promoted node is captured from its first write. */
	if (tm_internal && tm_is_enrolled() && !tm_is_primary())
		return NULL;
	return tm_layout(rel);
}

static void
log_old_values(Relation rel, TmLayout *layout, HeapTuple tuple, TupleTableSlot *replacement, uint16 magic)
{
	TmOldValuesHeader header = {rel->rd_locator.relNumber, tuple->t_self, magic};
	Datum		values[MaxHeapAttributeNumber];
	bool		nulls[MaxHeapAttributeNumber];
	TmRow		new = replacement ? tm_row_of(replacement) : (TmRow) {0};
	StringInfoData record;

	Assert(replacement == NULL || replacement->tts_tupleDescriptor->natts == RelationGetNumberOfAttributes(rel));
	heap_deform_tuple(tuple, RelationGetDescr(rel), values, nulls);
	initStringInfo(&record);
	appendBinaryStringInfoNT(&record, (char *) &header, sizeof(header));
	tm_put_old_values(&record, RelationGetDescr(rel), layout, (TmRow) {values, nulls}, replacement ? &new : NULL);
	if (record.len > MAX_RECORD_BYTES)
		ereport(ERROR,
				(errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
				 errmsg("the old values of a row of \"%s\" are too large to be logged", RelationGetRelationName(rel)),
				 errtable(rel)));

	/* The decoder pairs the records by the transaction's id, which the heap would assign only later. */
	(void) GetCurrentTransactionId();
	XLogBeginInsert();
	XLogRegisterData(record.data, record.len);
	(void) XLogInsert(RM_XLOG_ID, XLOG_NOOP);
	pfree(record.data);
}

/*
 * A pin keeps others from starting to prune a page, but one may have started
 * before we took ours.  The lock waits for that.  From then on the version cannot
 * move, and its values never change, so they are read without the lock.
 */
static void
capture(Relation rel, ItemPointer tid, TupleTableSlot *replacement, uint16 magic)
{
	TmLayout   *layout = captured_layout(rel);
	OffsetNumber offset = ItemPointerGetOffsetNumber(tid);
	HeapTupleData tuple = {.t_self = *tid,.t_tableOid = RelationGetRelid(rel)};
	Buffer		buffer;
	Page		page;

	if (layout == NULL)
		return;
	buffer = ReadBuffer(rel, ItemPointerGetBlockNumber(tid));
	page = BufferGetPage(buffer);
	LockBuffer(buffer, BUFFER_LOCK_SHARE);
	if (offset <= PageGetMaxOffsetNumber(page) && ItemIdIsNormal(PageGetItemId(page, offset)))
	{
		tuple.t_len = ItemIdGetLength(PageGetItemId(page, offset));
		tuple.t_data = (HeapTupleHeader) PageGetItem(page, PageGetItemId(page, offset));
	}
	LockBuffer(buffer, BUFFER_LOCK_UNLOCK);
	if (tuple.t_data != NULL)
		log_old_values(rel, layout, &tuple, replacement, magic);
	ReleaseBuffer(buffer);
}

static TM_Result
update_row(Relation rel, ItemPointer tid, TupleTableSlot *slot, CommandId command, Snapshot snapshot, Snapshot crosscheck,
		   bool wait, TM_FailureData *failure, LockTupleMode *lock, TU_UpdateIndexes *indexes)
{
	ItemPointerData old = *tid;
	TM_Result	result;

	capture(rel, tid, slot, TM_OLD_VALUES_MAGIC);
	result = heap.tuple_update(rel, tid, slot, command, snapshot, crosscheck, wait, failure, lock, indexes);
	if (result == TM_Ok && OidIsValid(rel->rd_rel->reltoastrelid))
	{
		last_update.relid = RelationGetRelid(rel);
		last_update.xid = GetCurrentTransactionId();
		last_update.command = GetCurrentCommandId(false);
		last_update.old = old;
		last_update.new = slot->tts_tid;
	}
	return result;
}

/* Within one command a place is given to only one version, and the one that it replaced cannot be pruned. */
bool
tm_find_replaced_version(Relation rel, ItemPointer new, ItemPointer old)
{
	*old = last_update.old;
	return last_update.relid == RelationGetRelid(rel) && last_update.xid == GetCurrentTransactionIdIfAny() &&
		last_update.command == GetCurrentCommandId(false) && ItemPointerIsValid(new) && ItemPointerEquals(&last_update.new, new);
}

static TM_Result
delete_row(Relation rel, ItemPointer tid, CommandId command, Snapshot snapshot, Snapshot crosscheck,
		   bool wait, TM_FailureData *failure, bool changing_partition)
{
	capture(rel, tid, NULL, TM_OLD_VALUES_MAGIC);
	return heap.tuple_delete(rel, tid, command, snapshot, crosscheck, wait, failure, changing_partition);
}

/* A row that a trigger locks is not the one that the worker is about to delete. */
static bool
is_pglogical_itself(void)
{
	LOCAL_FCINFO(no_arguments, 0);

	if (MyBgworkerEntry == NULL || strcmp(MyBgworkerEntry->bgw_library_name, "pglogical") != 0)
		return false;
	InitFunctionCallInfoData(*no_arguments, NULL, 0, InvalidOid, NULL, NULL);
	return DatumGetInt32(pg_trigger_depth(no_arguments)) == 0;
}

static TM_Result
lock_row(Relation rel, ItemPointer tid, Snapshot snapshot, TupleTableSlot *slot, CommandId command,
		 LockTupleMode mode, LockWaitPolicy policy, uint8 flags, TM_FailureData *failure)
{
	TM_Result	result = heap.tuple_lock(rel, tid, snapshot, slot, command, mode, policy, flags, failure);

	if (result == TM_Ok && unlikely(is_pglogical_itself()))
		capture(rel, &slot->tts_tid, NULL, TM_LOCKED_ROW_MAGIC);
	return result;
}

/* The protection of the mapping that holds all of these bytes, as for mprotect, or -1 if that is not known. */
static int
protection_of(uintptr_t start, uintptr_t end)
{
	FILE	   *maps = AllocateFile("/proc/self/maps", "r");
	unsigned long from;
	unsigned long to;
	char		rights[5];
	int			protection = -1;

	if (maps == NULL)
		return -1;
	while (fscanf(maps, "%lx-%lx %4s%*[^\n]", &from, &to, rights) == 3)
		if (from <= start && end <= to)
			protection = PROT_READ | (rights[1] == 'w' ? PROT_WRITE : 0) | (rights[2] == 'x' ? PROT_EXEC : 0);
	FreeFile(maps);
	return protection;
}

/* Replaces the heap's methods, in this process and in those that it forks later.  False if the system forbids it. */
bool
tm_set_heap_methods(const TableAmRoutine *replacement)
{
	volatile TableAmRoutine *methods = unconstify(TableAmRoutine *, GetHeapamTableAmRoutine());
	uintptr_t	start = TYPEALIGN_DOWN(sysconf(_SC_PAGESIZE), methods);
	uintptr_t	end = (uintptr_t) (methods + 1);
	int			protection = protection_of(start, end);

	if (protection < 0 || mprotect((void *) start, end - start, protection | PROT_WRITE) != 0)
		return false;
	*methods = *replacement;
	if (mprotect((void *) start, end - start, protection) != 0)
		ereport(WARNING, (errmsg("could not make the heap's methods read-only again: %m")));
	return true;
}

bool
tm_wrap_heap(void)
{
	TableAmRoutine wrapped = *GetHeapamTableAmRoutine();

	heap = wrapped;
	wrapped.tuple_update = update_row;
	wrapped.tuple_delete = delete_row;
	wrapped.tuple_lock = lock_row;
	return tm_set_heap_methods(&wrapped);
}
