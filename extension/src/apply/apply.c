/*
 * apply.c
 *		One delta into one table.
 *
 * The primary has already run the triggers, constraints and defaults, so this
 * goes below the executor and stores exactly what the delta says.  In return
 * it checks that every row it replaces, and every row it stores, encodes to
 * the image in the delta.  That is why a hash of the deltas is a hash of what
 * the tables held and now hold.
 *
 * A delta has no order, and a unique value may pass from one row to another.
 * So there are three passes, and nothing takes a unique value before the last:
 *
 * 1. Find old rows by an index.  Update a row in place if that changes
 *	  no column of a unique or exclusion index, and otherwise delete it.
 * 2. Delete the old rows that no index could find, in one scan.
 * 3. Insert.
 *
 * Deferrable constraints are not checked, since a delta may end in the middle
 * of the transaction that deferred them.  Nor is a unique index that calls an
 * application's function.  The primary's older entries may have been made under
 * other settings, or by another body, so rows that it accepted could conflict here.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/heaptoast.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "catalog/pg_am.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "image/image.h"
#include "image/multiset.h"

/* Inserts are written together, up to these bounds. */
#define INSERT_ROWS		256
#define INSERT_BYTES	(64 * 1024)

#define PREFETCH_ROWS	128

typedef struct Applier
{
	Relation	rel;
	TmLayout   *layout;
	TmAccess   *access;
	TmSaver    *saver;			/* NULL unless the rows hide values of dropped columns */
	Snapshot	snapshot;		/* sees none of this delta's own work */
	CommandId	command;
	int			insert_options;
	bool		loading;		/* for a copy or a restore */
	bool		unchecked;		/* new rows are not encoded again */
	bool		emptied;		/* the old rows are gone, and the indexes come last */
	bool		runs_code;		/* an index calls an application's function */
	TmBounds   *bounds;			/* NULL unless new rows are tested: see placement.c */
	bool		misplaced;		/* a new row has failed that test */
	MemoryContext per_table;
	MemoryContext per_row;
	StringInfoData scratch;
	TmBytes    *old_texts;
	TmBytes    *new_texts;
	TmRow		row;			/* the new row, while it is built */
	bool		needs_squeeze;	/* the row that was built last does: see tm_shrink_row */
	ItemPointerData deleted;	/* the row that was deleted last */

	/* Each of these is set up when first needed, since most deltas are tiny. */
	TmFinder   *finder;
	EState	   *estate;
	ResultRelInfo *target;
	List	   *lenient;		/* the indexes in which entries may conflict */
	TupleTableSlot *slots[INSERT_ROWS];
	tm_multiset_hash *unfound;	/* old images left for the scan */
} Applier;

/* A new row for the last pass. */
typedef struct Insertion
{
	TmPair	   *pair;
	ItemPointerData source;		/* if it omits values: the deleted row that has them */
} Insertion;

static void
diverged(Applier *applier, const char *detail)
{
	ereport(ERROR,
			(errcode(ERRCODE_TM_DIVERGED),
			 errmsg("table \"%s.%s\" does not hold what the delta says",
					get_namespace_name(RelationGetNamespace(applier->rel)),
					RelationGetRelationName(applier->rel)),
			 errdetail_internal("%s", detail),
			 errtable(applier->rel)));
}

static void
split(Applier *applier, TmBytes image, TmBytes *texts)
{
	if (!tm_split_image(applier->layout, image, texts))
		diverged(applier, "An image has a column that the table lacks.");
}

static void
seek(Applier *applier, TmBytes old)
{
	split(applier, old, applier->old_texts);
	if (applier->finder == NULL)
	{
		MemoryContextSwitchTo(applier->per_table);
		applier->finder = tm_begin_finder(applier->rel, applier->layout, applier->snapshot);
		MemoryContextSwitchTo(applier->per_row);
	}
	tm_seek(applier->finder, applier->old_texts);
}

/* A disk can read many pages in the time of one, but each lookup would wait for its own. */
static void
prefetch_old_rows(Applier *applier, TmPair *pairs, int count)
{
	int			old_rows = 0;

	for (int i = 0; i < count; i++)
		old_rows += pairs[i].old.data != NULL;
	if (applier->emptied || !applier->access->exact || !tm_should_prefetch(old_rows) || old_rows < 2)
		return;
	for (int i = 0; i < count; i++)
		if (pairs[i].old.data != NULL)
		{
			seek(applier, pairs[i].old);
			tm_prefetch_row(applier->finder);
		}
}

static inline bool
is_unchanged(Applier *applier, int position)
{
	TmBytes		old = applier->old_texts[position];
	TmBytes		new = applier->new_texts[position];

	if (old.data == NULL || new.data == NULL || tm_is_omitted(old) || tm_is_omitted(new))
		return old.data == new.data;
	return tm_bytes_equal(old, new);
}

/* Builds the row in new_texts.  Unchanged values come from "old", if given. */
static TupleTableSlot *
build_row(Applier *applier, TmBytes image, const TmRow *old, int slot_number)
{
	TupleDesc	desc = RelationGetDescr(applier->rel);
	TupleTableSlot **slot = &applier->slots[slot_number];
	TmRow		row = applier->row;

	Assert(slot_number < INSERT_ROWS && CurrentMemoryContext == applier->per_row);
	for (int i = 0; i < applier->layout->ncolumns; i++)
	{
		TmColumn   *column = &applier->layout->columns[i];

		row.nulls[column->index] = applier->new_texts[i].data == NULL;
		if (row.nulls[column->index])
		{
			/* Compiled code relies on NOT NULL when it takes a row apart. */
			if (column->not_null)
				diverged(applier, "A new row lacks a column that is NOT NULL.");
		}
		else if (old != NULL && is_unchanged(applier, i))
			row.values[column->index] = old->values[column->index];
		else if (tm_is_omitted(applier->new_texts[i]))
			diverged(applier, "A new row omits a value that its old row does not.");
		else if (applier->loading)
			row.values[column->index] = tm_parse_loaded_value(column, applier->new_texts[i]);
		else
			row.values[column->index] = tm_parse_value(column, applier->new_texts[i]);
	}
	if (*slot == NULL)
	{
		MemoryContextSwitchTo(applier->per_table);
		*slot = MakeSingleTupleTableSlot(desc, &TTSOpsHeapTuple);
		MemoryContextSwitchTo(applier->per_row);
	}
	applier->needs_squeeze = !tm_shrink_row(applier->rel, row);
	ExecStoreHeapTuple(heap_form_tuple(desc, row.values, row.nulls), *slot, true);
	if (!applier->unchecked && !tm_row_matches(applier->layout, tm_row_of(*slot), image, &applier->scratch))
		diverged(applier, "A new row would be stored with other values than it came with.");
	if (applier->bounds != NULL && !applier->misplaced)
		applier->misplaced = !tm_is_within_bounds(applier->bounds, *slot);
	return *slot;
}

/* A row's entries in some of the table's indexes. */
typedef struct Entries
{
	Applier    *applier;
	ResultRelInfo *indexes;
	TupleTableSlot *slot;
	bool		update;
	TU_UpdateIndexes which;
} Entries;

static void
insert_entries(void *arg)
{
	Entries    *entries = arg;

	(void) tm_index_tuples(entries->indexes, entries->slot, entries->applier->estate, entries->update, entries->which, entries->applier->lenient);
}

/* Could the index have to compress something for this row, other than a value that tm_shrink_row has seen to? */
static bool
may_compress(Relation index, TupleTableSlot *slot, Relation rel)
{
	for (int i = 0; i < RelationGetNumberOfAttributes(index); i++)
		if (TupleDescAttr(RelationGetDescr(index), i)->attlen == -1 &&
			(index->rd_index->indkey.values[i] == InvalidAttrNumber ||
			 (index->rd_rel->relam != BTREE_AM_OID && tm_raw_length(rel, tm_row_of(slot)) > TOAST_INDEX_TARGET)))
			return true;
	return false;
}

/*
 * An invalid index here is most likely a spare.  That may refuse a row that the primary took, since the
 * primary's index was not ready yet, or its build has failed.  That must not stop apply.
 */
static void
insert_into_spare(Entries *entries, Relation index, IndexInfo *info)
{
	bool		takes_any_row = index->rd_rel->relam == BTREE_AM_OID && info->ii_Expressions == NIL && info->ii_Predicate == NIL &&
		tm_raw_length(entries->applier->rel, tm_row_of(entries->slot)) <= TOAST_TUPLE_THRESHOLD;

	if (takes_any_row)
		insert_entries(entries);
	else if (!tm_attempt_code(insert_entries, entries))
	{
		if (!list_member_oid(list_concat(tm_spares(false), tm_spares(true)), RelationGetRelid(index)))
			tm_with_either_compression(insert_entries, entries);
		else
		{
			tm_retire_spare(RelationGetRelid(index));
			info->ii_ReadyForInserts = false;
		}
	}
}

/* One index at a time, because the entries that were made before a failure stay. */
static void
insert_each_entry(Entries entries)
{
	ResultRelInfo *all = entries.indexes;
	ResultRelInfo one = *all;

	one.ri_NumIndices = 1;
	entries.indexes = &one;
	for (int i = 0; i < all->ri_NumIndices; i++)
	{
		one.ri_IndexRelationDescs = &all->ri_IndexRelationDescs[i];
		one.ri_IndexRelationInfo = &all->ri_IndexRelationInfo[i];
		if (!all->ri_IndexRelationDescs[i]->rd_index->indisvalid)
			insert_into_spare(&entries, all->ri_IndexRelationDescs[i], all->ri_IndexRelationInfo[i]);
		else if (may_compress(all->ri_IndexRelationDescs[i], entries.slot, all->ri_RelationDesc))
			tm_with_either_compression(insert_entries, &entries);
		else
			insert_entries(&entries);
	}
}

/*
 * ExecOpenIndices would also load the expressions of an index that is switched
 * off, and so call their functions before a restore has the rows that they read.
 */
static void
open_ready_indexes(ResultRelInfo *target)
{
	List	   *indexes = RelationGetIndexList(target->ri_RelationDesc);
	ListCell   *cell;

	target->ri_IndexRelationDescs = palloc(sizeof(Relation) * list_length(indexes));
	target->ri_IndexRelationInfo = palloc(sizeof(IndexInfo *) * list_length(indexes));
	foreach(cell, indexes)
	{
		Relation	index = index_open(lfirst_oid(cell), RowExclusiveLock);

		if (index->rd_index->indisready)
		{
			target->ri_IndexRelationDescs[target->ri_NumIndices] = index;
			target->ri_IndexRelationInfo[target->ri_NumIndices++] = BuildIndexInfo(index);
		}
		else
			index_close(index, RowExclusiveLock);
	}
}

static void
index_row(Applier *applier, TupleTableSlot *slot, bool update, TU_UpdateIndexes which)
{
	int			gate = 0;

	if (!applier->rel->rd_rel->relhasindex || applier->emptied)
		return;

	/* Row by row, so that no setting which that code changes is in force when the next row is read and checked. */
	if (applier->runs_code)
		gate = tm_enter_code_of(applier->rel);
	if (applier->target == NULL)
	{
		MemoryContextSwitchTo(applier->per_table);
		applier->estate = CreateExecutorState();
		applier->target = makeNode(ResultRelInfo);
		InitResultRelInfo(applier->target, applier->rel, 0, NULL, 0);
		open_ready_indexes(applier->target);

		/* Updates mostly repeat their keys, so B-trees should clean up before they split. */
		for (int i = 0; i < applier->target->ri_NumIndices; i++)
		{
			applier->target->ri_IndexRelationInfo[i]->ii_CheckedUnchanged = true;
			applier->target->ri_IndexRelationInfo[i]->ii_IndexUnchanged = true;
		}
		applier->lenient = tm_indexes_with_code(applier->rel, applier->layout);
		MemoryContextSwitchTo(applier->per_row);
	}
	insert_each_entry((Entries) {applier, applier->target, slot, update, which});
	ResetPerTupleExprContext(applier->estate);
	if (gate != 0)
		tm_gate_leave(gate);
}

/* Follows a delete or an update.  False if an earlier pair of this delta has taken the row. */
static bool
was_ours(Applier *applier, TupleTableSlot *old, TM_Result result)
{
	if (result != TM_Ok && result != TM_SelfModified)
		diverged(applier, "Another transaction changed an old row.");
	if (result == TM_Ok && applier->saver != NULL)
		tm_save_dropped_values(applier->saver, old);
	return result == TM_Ok;
}

static bool
delete_row(Applier *applier, TupleTableSlot *old)
{
	TM_FailureData failure;

	applier->deleted = old->tts_tid;
	return was_ours(applier, old, table_tuple_delete(applier->rel, &old->tts_tid, applier->command, applier->snapshot,
													 InvalidSnapshot, true, &failure, false));
}

/* A row that has to be squeezed is only deleted here, and *in_place is cleared. */
static bool
update_row(Applier *applier, TupleTableSlot *old, TmBytes image, bool *in_place)
{
	TmRow		old_row = tm_row_of(old);
	TupleTableSlot *new = build_row(applier, image, &old_row, 0);
	TM_FailureData failure;
	LockTupleMode lockmode;
	TU_UpdateIndexes reindex;
	bool		done;

	if (applier->needs_squeeze)
	{
		ExecClearTuple(new);
		*in_place = false;
		return delete_row(applier, old);
	}
	tm_narrow_identity(applier->rel, old, new);
	done = was_ours(applier, old, table_tuple_update(applier->rel, &old->tts_tid, new, applier->command, applier->snapshot,
													 InvalidSnapshot, true, &failure, &lockmode, &reindex));
	tm_restore_identity();
	if (done && reindex != TU_None)
		index_row(applier, new, true, reindex);
	ExecClearTuple(new);
	return done;
}

/* The table has had its primary key taken away on this side.  An image that omits values equals no stored one, so it gets a scan of its own. */
static void
delete_match(Applier *applier, TmBytes old)
{
	TmScan	   *scan;

	MemoryContextSwitchTo(applier->per_table);
	scan = tm_scan_begin(applier->rel, applier->snapshot);
	MemoryContextSwitchTo(applier->per_row);
	do
	{
		MemoryContextReset(applier->per_row);
		if (!tm_scan_next(scan))
			diverged(applier, "An old row is missing.");
	} while (!tm_row_matches(applier->layout, tm_row_of(scan->slot), old, &applier->scratch) || !delete_row(applier, scan->slot));
	tm_scan_end(scan);
}

static bool
leave_for_scan(Applier *applier, TmBytes old)
{
	if (tm_image_omits(old))
	{
		delete_match(applier, old);
		return false;
	}
	if (applier->unfound == NULL)
		applier->unfound = tm_multiset_create(applier->per_table, 64, NULL);
	tm_multiset_add(applier->unfound, old, 1);
	return false;
}

/* The first pass, for one pair.  True if that stored the new row too. */
static bool
replace_row(Applier *applier, TmBytes old, TmBytes new)
{
	bool		in_place = new.data != NULL;
	bool		key_exists = false;
	TupleTableSlot *found;

	Assert(old.data != NULL && !applier->emptied);
	seek(applier, old);
	if (in_place)
		split(applier, new, applier->new_texts);
	for (int i = 0; in_place && i < applier->layout->ncolumns; i++)
		in_place = !applier->access->guarded[i] || is_unchanged(applier, i);

	while ((found = tm_next_candidate(applier->finder)) != NULL)
	{
		key_exists = true;
		if (tm_row_matches(applier->layout, tm_row_of(found), old, &applier->scratch) &&
			(in_place ? update_row(applier, found, new, &in_place) : delete_row(applier, found)))
			return in_place;
		CHECK_FOR_INTERRUPTS();
		MemoryContextReset(applier->per_row);
	}
	if (!tm_has_searched_a_key(applier->finder))
		return leave_for_scan(applier, old);
	diverged(applier, key_exists ? "The row with the key of an old row has other values." : "An old row is missing.");
	return false;
}

static void
delete_by_scan(Applier *applier)
{
	TmScan	   *scan;

	MemoryContextSwitchTo(applier->per_table);
	scan = tm_scan_begin(applier->rel, applier->snapshot);
	MemoryContextSwitchTo(applier->per_row);
	while (applier->unfound->members > 0)
	{
		TmBytes		image;

		if (!tm_scan_next(scan))
			diverged(applier, "An old row is missing.");
		resetStringInfo(&applier->scratch);
		tm_put_image(&applier->scratch, applier->layout, tm_row_of(scan->slot));
		image = (TmBytes) {applier->scratch.data, applier->scratch.len};
		if (tm_multiset_lookup(applier->unfound, image) != NULL && delete_row(applier, scan->slot))
			tm_multiset_add(applier->unfound, image, -1);
		MemoryContextReset(applier->per_row);
	}
	tm_scan_end(scan);
}

static void
build_insertion(Applier *applier, Insertion *insertion, int slot_number)
{
	TupleTableSlot *source;
	TmRow		old;

	split(applier, insertion->pair->new, applier->new_texts);
	if (!ItemPointerIsValid(&insertion->source))
	{
		build_row(applier, insertion->pair->new, NULL, slot_number);
		return;
	}
	source = table_slot_create(applier->rel, NULL);
	if (!table_tuple_fetch_row_version(applier->rel, &insertion->source, applier->snapshot, source))
		elog(ERROR, "a row that this delta has deleted is gone");
	old = tm_row_of(source);
	split(applier, insertion->pair->old, applier->old_texts);
	build_row(applier, insertion->pair->new, &old, slot_number);
	ExecDropSingleTupleTableSlot(source);
}

static void
insert_rows(Applier *applier, Insertion *insertions, int count)
{
	while (count > 0)
	{
		int			rows = 0;

		CHECK_FOR_INTERRUPTS();
		applier->needs_squeeze = false;
		for (int bytes = 0; rows < Min(count, INSERT_ROWS) && bytes < INSERT_BYTES && !applier->needs_squeeze; rows++)
		{
			build_insertion(applier, &insertions[rows], rows);
			bytes += insertions[rows].pair->new.length;
			if (ItemPointerIsValid(&insertions[rows].source))
				bytes += INSERT_BYTES;	/* its values are about to be read into memory */
		}
		if (applier->needs_squeeze)
			tm_insert_squeezed(applier->rel, applier->slots[rows - 1], applier->command, applier->insert_options);
		table_multi_insert(applier->rel, applier->slots, applier->needs_squeeze ? rows - 1 : rows, applier->command, applier->insert_options, NULL);
		for (int i = 0; i < rows; i++)
		{
			index_row(applier, applier->slots[i], false, TU_All);
			ExecClearTuple(applier->slots[i]);
		}
		MemoryContextReset(applier->per_row);
		insertions += rows;
		count -= rows;
	}
}

static void
run_passes(Applier *applier, TmBytes delta, bool inverse)
{
	int			count;
	TmPair	   *pairs = tm_pairs_in_key_order(applier->layout, delta, inverse, &count);
	Insertion  *inserts = palloc_extended(sizeof(Insertion) * count, MCXT_ALLOC_HUGE | MCXT_ALLOC_ZERO);
	int			ninserts = 0;

	Assert(tm_in_gate() && !tm_internal);
	Assert(CheckRelationLockedByMe(applier->rel, RowExclusiveLock, true));
	MemoryContextSwitchTo(applier->per_row);
	for (TmPair *pair = pairs; pair < pairs + count; pair++)
	{
		bool		stored;

		if ((pair - pairs) % PREFETCH_ROWS == 0)
			prefetch_old_rows(applier, pair, Min(PREFETCH_ROWS, pairs + count - pair));
		stored = pair->old.data != NULL && !applier->emptied && replace_row(applier, pair->old, pair->new);
		CHECK_FOR_INTERRUPTS();
		MemoryContextReset(applier->per_row);
		if (stored || pair->new.data == NULL)
			continue;
		if (pair->old.data != NULL && tm_image_omits(pair->old))
			inserts[ninserts].source = applier->deleted;
		inserts[ninserts++].pair = pair;
	}
	if (applier->unfound != NULL)
		delete_by_scan(applier);

	/* No unique value is taken until every old row is gone, and the snapshot sees none of this delta's work. */
	Assert(applier->unfound == NULL || applier->unfound->members == 0);
	Assert(applier->snapshot->curcid <= applier->command);
	insert_rows(applier, inserts, ninserts);
	MemoryContextSwitchTo(applier->per_table);
	if (applier->emptied && ninserts > 0)
		tm_build_indexes(applier->rel);
}

static void
prepare(Applier *applier)
{
	int			natts = RelationGetNumberOfAttributes(applier->rel);
	TmLayout   *layout = tm_require_layout(applier->rel);

	applier->layout = layout;
	applier->access = tm_access(applier->rel, layout);
	applier->runs_code = tm_indexes_run_code(applier->rel, layout);
	applier->bounds = tm_begin_bounds(applier->rel);
	applier->snapshot = GetActiveSnapshot();
	applier->command = GetCurrentCommandId(true);
	applier->per_row = AllocSetContextCreate(applier->per_table, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	initStringInfo(&applier->scratch);
	applier->old_texts = palloc(sizeof(TmBytes) * layout->ncolumns);
	applier->new_texts = palloc(sizeof(TmBytes) * layout->ncolumns);
	applier->row.values = palloc0(sizeof(Datum) * natts);
	applier->row.nulls = memset(palloc(sizeof(bool) * natts), true, sizeof(bool) * natts);

	/* A repair leaves no history, and cannot know the dropped values of the rows that it puts right. */
	applier->saver = tm_begin_saving(applier->rel);
	if (applier->saver != NULL && applier->loading)
	{
		tm_lose_dropped_values(applier->rel, applier->saver);
		applier->saver = NULL;
	}
	else if (applier->saver != NULL)
		tm_blank_dropped_values(applier->saver, applier->row);
	if (applier->loading)
		tm_doubt_saved_values(applier->rel);
}

static void
release(Applier *applier)
{
	if (applier->saver != NULL)
		tm_end_saving(applier->saver);
	if (applier->finder != NULL)
		tm_end_finder(applier->finder);
	if (applier->target != NULL)
	{
		ExecCloseIndices(applier->target);
		FreeExecutorState(applier->estate);
	}
	if (applier->bounds != NULL)
		tm_end_bounds(applier->bounds);
	for (int i = 0; i < INSERT_ROWS && applier->slots[i] != NULL; i++)
		ExecDropSingleTupleTableSlot(applier->slots[i]);
}

/* A key that is taken means a row that should not be there. */
static void
rethrow_conflict_as_divergence(MemoryContext memory)
{
	ErrorData  *error;

	if (geterrcode() != ERRCODE_UNIQUE_VIOLATION && geterrcode() != ERRCODE_EXCLUSION_VIOLATION)
		PG_RE_THROW();
	MemoryContextSwitchTo(memory);
	error = CopyErrorData();
	FlushErrorState();
	error->sqlerrcode = ERRCODE_TM_DIVERGED;
	ReThrowError(error);
}

typedef struct NamedTable
{
	Relation	rel;
	int64		id;
} NamedTable;

/* The agent finds the table by the id in this text. */
static void
name_table(void *arg)
{
	NamedTable *table = arg;

	errcontext("applying a delta to table \"%s\", whose id is " INT64_FORMAT, RelationGetRelationName(table->rel), table->id);
}

void
tm_apply_delta(int64 table_id, TmBytes delta, TmApplyMode mode)
{
	MemoryContext memory = AllocSetContextCreate(CurrentMemoryContext, "tidemark apply", ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller = MemoryContextSwitchTo(memory);
	Relation	rel = tm_open_table(table_id, mode == TM_REPLACE ? AccessExclusiveLock : RowExclusiveLock);
	bool		loading = mode == TM_LOAD || mode == TM_LOAD_UNCHECKED;
	int			options = loading ? TABLE_INSERT_SKIP_FSM : 0;
	Applier		applier = {.rel = rel,.insert_options = options,.loading = loading,.unchecked = mode == TM_LOAD_UNCHECKED,.per_table = memory};
	NamedTable	named = {rel, table_id};
	ErrorContextCallback context = {error_context_stack, name_table, &named};
	int			gate = tm_gate_enter(rel->rd_rel->relowner);

	PushActiveSnapshot(GetLatestSnapshot());
	PG_TRY();
	{
		error_context_stack = &context;
		applier.emptied = mode == TM_REPLACE && tm_discard_old_rows(rel, delta);
		prepare(&applier);
		run_passes(&applier, delta, mode == TM_TAKE_BACK);
		release(&applier);
	}
	PG_CATCH();
	{
		rethrow_conflict_as_divergence(caller);
	}
	PG_END_TRY();

	PopActiveSnapshot();
	tm_gate_leave(gate);
	if (applier.misplaced)
		tm_note_misplaced(table_id, RelationGetRelid(rel));
	table_close(rel, NoLock);
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(memory);
	CommandCounterIncrement();
}
