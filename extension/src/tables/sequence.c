/*
 * sequence.c
 *		Sequence positions, read without locking the sequences.
 *
 * Every sync point needs them, so a transaction that renames or drops a
 * sequence and stays open must not hold them up.  Without a lock the file can
 * vanish at any moment, and the buffer manager must not be asked to load it.
 * So a page comes from shared buffers if it is there, and otherwise straight
 * from the file, which is then up to date.
 *
 * The agent asks fifty times a second, and most sequences stand still.  For such a
 * one it costs a glance at the buffer in which it was last seen: see unchanged.c.
 * If there are many, it glances only at those that somebody has locked: see touched.c.
 */
#include "postgres.h"

#include <fcntl.h>
#include <unistd.h>

#include "access/genam.h"
#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xlog.h"
#include "catalog/pg_class.h"
#include "commands/sequence.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "storage/buf_internals.h"
#include "storage/checksum.h"
#include "storage/fd.h"
#include "storage/lmgr.h"
#include "utils/fmgroids.h"
#include "utils/hsearch.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"

#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_sequence_values);

#define LOOK_AHEAD 8

/* With fewer, a glance at each costs less than keeping track of locks. */
#define MANY_SEQUENCES 512

/* What this backend remembers of a sequence. */
typedef struct Sighting
{
	int64		id;				/* the key */
	Oid			relid;
	ItemPointerData class_row;	/* where its row in pg_class was: only a hint */
	bool		told;
	bool		told_called;
	int64		told_value;

	/* If the buffer is valid: the sequence has this file for as long as the page of its row keeps this LSN. */
	Buffer		buffer;
	uint16		offset;			/* of its position in there */
	RelFileLocator file;
	XLogRecPtr	class_lsn;
} Sighting;

static HTAB *sightings;

/* The sightings of all tracked sequences, and how the registry's pages stood just before they were listed. */
static List *listed;
static TmPageMarks listed_at;
static bool list_is_final;		/* for as long as those pages stay so */

/* The round in which the news of all those was last told, or 0. */
static int64 told_in_round;

/* Where on its page the sequence that was last read from a buffer had its position. */
static uint16 position_offset;

static RelFileLocator
file_of(Form_pg_class class)
{
	return (RelFileLocator) {OidIsValid(class->reltablespace) ? class->reltablespace : MyDatabaseTableSpace,
		MyDatabaseId, class->relfilenode};
}

/* The file that the sequence has in a snapshot, or false if it does not exist there. */
static bool
locate_in(Snapshot snapshot, Relation classes, Oid relid, RelFileLocator *file, ItemPointer class_row)
{
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;
	bool		found = false;

	ScanKeyInit(&key, Anum_pg_class_oid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(relid));
	scan = systable_beginscan(classes, ClassOidIndexId, true, snapshot, 1, &key);
	if ((tuple = systable_getnext(scan)) != NULL)
	{
		*file = file_of((Form_pg_class) GETSTRUCT(tuple));
		*class_row = tuple->t_self;
		found = ((Form_pg_class) GETSTRUCT(tuple))->relkind == RELKIND_SEQUENCE;
	}
	systable_endscan(scan);
	return found;
}

/*
 * The file that the sequence has now, or false if it was dropped.  The catalog
 * cache would not do: a commit is visible a moment before its invalidations arrive.
 */
static bool
locate(Relation classes, Oid relid, RelFileLocator *file, ItemPointer class_row)
{
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	bool		found = locate_in(snapshot, classes, relid, file, class_row);

	UnregisterSnapshot(snapshot);
	return found;
}

/* The same without the index, if the snapshot still sees the sequence's row where it was.  It is final unless somebody is changing it. */
static bool
locate_by_hint(Relation classes, BlockNumber pages, Snapshot snapshot, Oid relid, RelFileLocator *file, ItemPointer class_row, bool *is_final)
{
	HeapTupleData tuple = {.t_self = *class_row};
	Buffer		buffer;
	Form_pg_class class;
	bool		found;

	if (!ItemPointerIsValid(class_row) || ItemPointerGetBlockNumber(class_row) >= pages ||
		!heap_fetch(classes, snapshot, &tuple, &buffer, false))
		return false;
	class = (Form_pg_class) GETSTRUCT(&tuple);
	found = class->oid == relid && class->relkind == RELKIND_SEQUENCE;
	*file = file_of(class);
	LockBuffer(buffer, BUFFER_LOCK_SHARE);
	*is_final = (tuple.t_data->t_infomask & HEAP_XMAX_INVALID) != 0;
	UnlockReleaseBuffer(buffer);
	return found;
}

static Form_pg_sequence_data
position_on(Page page)
{
	HeapTupleHeader tuple = (HeapTupleHeader) PageGetItem(page, PageGetItemId(page, FirstOffsetNumber));

	return (Form_pg_sequence_data) ((char *) tuple + tuple->t_hoff);
}

/* Gives the buffer, or InvalidBuffer if none has the page. */
static Buffer
read_from_buffers(RelFileLocator file, FormData_pg_sequence_data *position)
{
	BufferTag	tag;
	uint32		hash;
	Buffer		buffer;

	InitBufferTag(&tag, &file, MAIN_FORKNUM, 0);
	hash = BufTableHashCode(&tag);
	LWLockAcquire(BufMappingPartitionLock(hash), LW_SHARED);
	buffer = BufTableLookup(&tag, hash) + 1;
	LWLockRelease(BufMappingPartitionLock(hash));
	if (buffer == InvalidBuffer || !ReadRecentBuffer(file, MAIN_FORKNUM, 0, buffer))
		return InvalidBuffer;
	LockBuffer(buffer, BUFFER_LOCK_SHARE);
	*position = *position_on(BufferGetPage(buffer));
	position_offset = (char *) position_on(BufferGetPage(buffer)) - BufferGetPage(buffer);
	UnlockReleaseBuffer(buffer);
	return buffer;
}

static bool
read_page(RelFileLocator file, PGAlignedBlock *page)
{
	int			fd = OpenTransientFile(tm_relation_path(file), O_RDONLY | PG_BINARY);
	bool		whole;

	if (fd < 0)
		return false;
	whole = read(fd, page->data, BLCKSZ) == BLCKSZ && PageGetMaxOffsetNumber(page->data) == 1;
	CloseTransientFile(fd);
	return whole;
}

static bool
read_from_file(RelFileLocator file, FormData_pg_sequence_data *position)
{
	PGAlignedBlock page;

	if (!read_page(file, &page))
		return false;
	*position = *position_on(page.data);
	return true;
}

/* False if the sequence was dropped. */
static bool
read_position(Relation classes, Oid relid, FormData_pg_sequence_data *position, ItemPointer class_row)
{
	RelFileLocator file;
	Oid			unreadable = InvalidOid;

	while (locate(classes, relid, &file, class_row))
	{
		if (read_from_buffers(file, position) || read_from_file(file, position))
			return true;
		if (file.relNumber == unreadable)
			ereport(ERROR,
					(errcode(ERRCODE_IO_ERROR),
					 errmsg("could not read the sequence in file \"%s\"", tm_relation_path(file))));
		unreadable = file.relNumber;
	}
	return false;
}

/*
 * If this transaction has dropped the sequence, or has given it a new file as a
 * restart does, this gives the position in the file that others still see.  That
 * position cannot move any more, because we hold a lock that stops nextval().
 */
bool
tm_replaced_position(Oid relid, int64 *value, bool *called)
{
	Relation	classes = table_open(RelationRelationId, AccessShareLock);
	Snapshot	latest = RegisterSnapshot(GetLatestSnapshot());
	SnapshotData without_our_changes = *latest;
	FormData_pg_sequence_data position;
	RelFileLocator former;
	RelFileLocator present;
	ItemPointerData class_row;
	bool		replaced;

	without_our_changes.curcid = FirstCommandId;
	replaced = locate_in(&without_our_changes, classes, relid, &former, &class_row) &&
		(!locate_in(latest, classes, relid, &present, &class_row) || present.relNumber != former.relNumber);
	UnregisterSnapshot(latest);
	table_close(classes, AccessShareLock);

	/* A sequence whose file is damaged must still be possible to drop. */
	if (!replaced || !(read_from_buffers(former, &position) || read_from_file(former, &position)))
		return false;
	*value = position.last_value;
	*called = position.is_called;
	return true;
}

/* The position of a sequence now, or false if it was dropped. */
bool
tm_present_position(Oid relid, int64 *value, bool *called)
{
	Relation	classes = table_open(RelationRelationId, AccessShareLock);
	FormData_pg_sequence_data position = {0};
	ItemPointerData class_row;
	bool		found = read_position(classes, relid, &position, &class_row);

	table_close(classes, AccessShareLock);
	*value = position.last_value;
	*called = position.is_called;
	return found;
}

static Sighting *
sighting_of(int64 id)
{
	bool		known;
	Sighting   *sighting;

	if (sightings == NULL)
		sightings = hash_create("tidemark sequences", 256, &(HASHCTL) {.keysize = sizeof(int64),.entrysize = sizeof(Sighting)},
								HASH_ELEM | HASH_BLOBS);
	sighting = hash_search(sightings, &id, HASH_ENTER, &known);
	if (!known)
		*sighting = (Sighting) {.id = id};
	return sighting;
}

static void
list_sequences(void)
{
	Relation	registry = tm_open_registry();
	TmPageMarks marks = tm_page_marks(registry);
	bool		is_still = marks.file == listed_at.file && marks.pages == listed_at.pages && marks.sum == listed_at.sum;
	bool		is_listed = is_still && list_is_final;
	bool		is_final = is_listed || (is_still && !tm_has_open_changes(registry) && !TransactionIdIsValid(GetTopTransactionIdIfAny()));
	MemoryContext caller;
	List	   *sequences;
	ListCell   *cell;

	table_close(registry, AccessShareLock);
	if (is_listed)
		return;
	list_is_final = false;
	told_in_round = 0;
	InvalidateCatalogSnapshot();
	sequences = tm_identities(true);
	list_free(listed);
	listed = NIL;

	/* Those of dropped sequences must not pile up. */
	if (sightings != NULL && hash_get_num_entries(sightings) > 2 * list_length(sequences) + 256)
	{
		hash_destroy(sightings);
		sightings = NULL;
	}
	caller = MemoryContextSwitchTo(TopMemoryContext);
	foreach(cell, sequences)
	{
		listed = lappend(listed, sighting_of(((TmIdentity *) lfirst(cell))->id));
		((Sighting *) llast(listed))->relid = ((TmIdentity *) lfirst(cell))->relid;
	}
	MemoryContextSwitchTo(caller);
	listed_at = marks;
	list_is_final = is_final;
}

static bool
stands_where_told(Sighting *sighting, TmPageMarks *classes)
{
	BlockNumber page = ItemPointerGetBlockNumberNoCheck(&sighting->class_row);
	volatile FormData_pg_sequence_data *position;

	if (!sighting->told || sighting->buffer == InvalidBuffer || page >= classes->pages || classes->lsns[page] != sighting->class_lsn)
		return false;
	position = (Form_pg_sequence_data) (BufferGetPage(sighting->buffer) + sighting->offset);
	return tm_buffer_holds(sighting->buffer, sighting->file) &&
		position->last_value == sighting->told_value && position->is_called == sighting->told_called &&
		tm_buffer_holds(sighting->buffer, sighting->file);
}

/* Each sequence has a page of its own, so a glance is mostly a wait for memory. */
static void
prefetch(Sighting *sighting)
{
	if (sighting->buffer == InvalidBuffer)
		return;
	__builtin_prefetch(GetBufferDescriptor(sighting->buffer - 1));
	__builtin_prefetch(BufferGetPage(sighting->buffer) + sighting->offset);
}

/* A file costs a hundred times as much to read as a buffer.  So this loads the page, if it is sound and the lock is free. */
static void
load_page(Relation classes, Sighting *sighting)
{
	PGAlignedBlock page;
	RelFileLocator file;

	/* This is nextval()'s lock.  A reader's would not keep a restart from dropping the file. */
	if (!ConditionalLockRelationOid(sighting->relid, RowExclusiveLock))
		return;
	if (locate(classes, sighting->relid, &file, &sighting->class_row) && read_page(file, &page) &&
		(!DataChecksumsEnabled() || pg_checksum_page(page.data, 0) == ((PageHeader) page.data)->pd_checksum))
		ReleaseBuffer(ReadBufferWithoutRelcache(file, MAIN_FORKNUM, 0, RBM_NORMAL, NULL,
												get_rel_persistence(sighting->relid) == RELPERSISTENCE_PERMANENT));
	UnlockRelationOid(sighting->relid, RowExclusiveLock);
}

/* False if the sequence was dropped.  The marks must be older than the snapshot. */
static bool
look_again(Sighting *sighting, Relation classes, TmPageMarks *marks, Snapshot snapshot, FormData_pg_sequence_data *position)
{
	bool		is_final;
	Buffer		buffer;

	sighting->buffer = InvalidBuffer;
	if (!locate_by_hint(classes, marks->pages, snapshot, sighting->relid, &sighting->file, &sighting->class_row, &is_final))
		return read_position(classes, sighting->relid, position, &sighting->class_row);
	if ((buffer = read_from_buffers(sighting->file, position)) == InvalidBuffer)
	{
		if (sighting->told && list_length(listed) <= NBuffers / 2 && !RecoveryInProgress())
			load_page(classes, sighting);
		return read_position(classes, sighting->relid, position, &sighting->class_row);
	}
	if (is_final)
	{
		sighting->buffer = buffer;
		sighting->offset = position_offset;
		sighting->class_lsn = marks->lsns[ItemPointerGetBlockNumber(&sighting->class_row)];
	}
	return true;
}

/* The sequences that may have moved since their news was told.  One whose row a prepared transaction has changed has no buffer. */
static List *
touched_sequences(void)
{
	List	   *touched = NIL;
	ListCell   *cell;

	foreach(cell, listed)
	{
		Sighting   *sighting = lfirst(cell);

		if (!sighting->told || sighting->buffer == InvalidBuffer || tm_is_touched_since(sighting->relid, told_in_round))
			touched = lappend(touched, sighting);
	}
	return touched;
}

/* With "only_news", it leaves out the positions that such a call in this session has already given. */
Datum
tidemark_sequence_values(PG_FUNCTION_ARGS)
{
	bool		only_news = PG_GETARG_BOOL(0);
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	Relation	classes = table_open(RelationRelationId, AccessShareLock);
	TmPageMarks marks = tm_no_page_marks(classes);
	int64		round = 0;
	List	   *wanted;
	Snapshot	snapshot;
	ListCell   *cell;

	list_sequences();
	if (only_news && list_length(listed) >= MANY_SEQUENCES && !RecoveryInProgress())
		round = tm_begin_round();
	wanted = round != 0 ? touched_sequences() : listed;
	foreach(cell, wanted)
		tm_mark_page(&marks, classes, ItemPointerGetBlockNumberNoCheck(&((Sighting *) lfirst(cell))->class_row));
	snapshot = RegisterSnapshot(GetLatestSnapshot());
	InitMaterializedSRF(fcinfo, 0);
	foreach(cell, wanted)
	{
		Sighting   *sighting = lfirst(cell);
		FormData_pg_sequence_data position;
		Datum		values[3];
		bool		nulls[3] = {0};

		if (foreach_current_index(cell) + LOOK_AHEAD < list_length(wanted))
			prefetch(list_nth(wanted, foreach_current_index(cell) + LOOK_AHEAD));
		if ((only_news && stands_where_told(sighting, &marks)) || !look_again(sighting, classes, &marks, snapshot, &position))
			continue;
		if (only_news && sighting->told &&
			sighting->told_value == position.last_value && sighting->told_called == position.is_called)
			continue;
		values[0] = Int64GetDatum(sighting->id);
		values[1] = Int64GetDatum(position.last_value);
		values[2] = BoolGetDatum(position.is_called);
		tuplestore_putvalues(result->setResult, result->setDesc, values, nulls);
		sighting->told = only_news;
		sighting->told_value = position.last_value;
		sighting->told_called = position.is_called;
	}
	if (only_news)
		told_in_round = round;
	UnregisterSnapshot(snapshot);
	table_close(classes, AccessShareLock);
	return (Datum) 0;
}
