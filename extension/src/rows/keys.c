/*
 * keys.c
 *		Finding rows by the keys that their large values are bound to.
 *
 * Unlike access.c, this serves readers, so it takes no lock that a replica
 * would refuse, and loads no index's expressions.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "utils/array.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "rows/keys.h"
#include "rows/scan.h"

PG_FUNCTION_INFO_V1(tidemark_key_images);

typedef struct Search
{
	TmLayout   *layout;
	tm_multiset_hash *keys;
	TmKeyVisitor visit;
	void	   *arg;
	MemoryContext per_row;
} Search;

/* An index finds the row whose key is equal, as 1.0 is to 1.00.  Only the same text is the same key. */
static void
visit_if_wanted(Search *search, TupleTableSlot *slot, TmCounted *only)
{
	MemoryContext caller = MemoryContextSwitchTo(search->per_row);
	StringInfoData key;
	TmCounted  *wanted;

	initStringInfo(&key);
	tm_put_key(&key, search->layout, tm_row_of(slot));
	wanted = tm_multiset_lookup(search->keys, (TmBytes) {key.data, key.len});
	if (wanted != NULL && (only == NULL || wanted == only))
		search->visit(wanted, slot, search->arg);
	MemoryContextSwitchTo(caller);
	MemoryContextReset(search->per_row);
}

static Search
begin_search(Relation rel, tm_multiset_hash *keys, TmKeyVisitor visit, void *arg)
{
	return (Search) {tm_require_layout(rel), keys, visit, arg,
	AllocSetContextCreate(CurrentMemoryContext, "tidemark row", ALLOCSET_DEFAULT_SIZES)};
}

void
tm_scan_for_keys(Relation rel, Snapshot snapshot, tm_multiset_hash *keys, TmKeyVisitor visit, void *arg)
{
	Search		search = begin_search(rel, keys, visit, arg);
	TmScan	   *scan = tm_scan_begin(rel, snapshot);

	while (tm_scan_next(scan))
		visit_if_wanted(&search, scan->slot, NULL);
	tm_scan_end(scan);
	MemoryContextDelete(search.per_row);
}

/*
 * The primary key's index, if it is on the binding's columns and the snapshot
 * may use it.  "positions" gets the place in the layout of each of its columns.
 */
static Relation
open_key_index(Relation rel, TmLayout *layout, int *positions)
{
	Relation	index;
	bool		usable;

	list_free(RelationGetIndexList(rel));	/* sets rd_pkindex, if that index is valid */
	if (!OidIsValid(rel->rd_pkindex))
		return NULL;
	index = index_open(rel->rd_pkindex, AccessShareLock);
	usable = !index->rd_index->indisexclusion &&
		(!index->rd_index->indcheckxmin || TransactionIdPrecedes(HeapTupleHeaderGetXmin(index->rd_indextuple->t_data), TransactionXmin));
	for (int i = 0; usable && i < index->rd_index->indnkeyatts; i++)
	{
		positions[i] = 0;
		while (positions[i] < layout->ncolumns && layout->columns[positions[i]].index != index->rd_index->indkey.values[i] - 1)
			positions[i]++;
		usable = positions[i] < layout->ncolumns && layout->columns[positions[i]].in_binding;
	}
	if (usable)
		return index;
	index_close(index, AccessShareLock);
	return NULL;
}

/* False if the key lacks one of the index's columns, and so is no row's. */
static bool
set_scan_keys(ScanKey scan_keys, int count, TmLayout *layout, const int *positions, TmBytes key)
{
	TmBytes    *texts = palloc(sizeof(TmBytes) * layout->ncolumns);

	tm_split_image(layout, key, texts);
	for (int i = 0; i < count; i++)
	{
		if (texts[positions[i]].data == NULL)
			return false;
		scan_keys[i].sk_argument = tm_parse_value(&layout->columns[positions[i]], texts[positions[i]]);
	}
	return true;
}

static void
look_up_keys(Relation rel, Snapshot snapshot, Relation index, const int *positions, Search *search)
{
	int			count = index->rd_index->indnkeyatts;
	IndexScanDesc lookup = tm_index_beginscan(rel, index, snapshot, count);
	TupleTableSlot *slot = table_slot_create(rel, NULL);
	MemoryContext per_key = AllocSetContextCreate(CurrentMemoryContext, "tidemark key", ALLOCSET_DEFAULT_SIZES);
	ScanKeyData scan_keys[INDEX_MAX_KEYS];
	tm_multiset_iterator each;
	TmCounted  *key;

	for (int i = 0; i < count; i++)
	{
		Oid			type = index->rd_opcintype[i];
		Oid			equals = get_opfamily_member(index->rd_opfamily[i], type, type, BTEqualStrategyNumber);

		ScanKeyEntryInitialize(&scan_keys[i], 0, i + 1, BTEqualStrategyNumber, InvalidOid,
							   index->rd_indcollation[i], get_opcode(equals), (Datum) 0);
	}
	tm_multiset_start_iterate(search->keys, &each);
	while ((key = tm_multiset_iterate(search->keys, &each)) != NULL)
	{
		MemoryContext caller = MemoryContextSwitchTo(per_key);
		bool		complete = set_scan_keys(scan_keys, count, search->layout, positions, key->image);

		MemoryContextSwitchTo(caller);
		CHECK_FOR_INTERRUPTS();
		if (complete)
			index_rescan(lookup, scan_keys, count, NULL, 0);
		while (complete && index_getnext_slot(lookup, ForwardScanDirection, slot))
			visit_if_wanted(search, slot, key);
		MemoryContextReset(per_key);
	}
	ExecDropSingleTupleTableSlot(slot);
	index_endscan(lookup);
	MemoryContextDelete(per_key);
}

void
tm_find_by_keys(Relation rel, Snapshot snapshot, tm_multiset_hash *keys, TmKeyVisitor visit, void *arg)
{
	int			positions[INDEX_MAX_KEYS];
	Relation	index;
	Search		search;

	if (keys->members == 0 || !tm_require_layout(rel)->has_binding)
		return;
	index = open_key_index(rel, tm_require_layout(rel), positions);
	if (index == NULL)
	{
		tm_scan_for_keys(rel, snapshot, keys, visit, arg);
		return;
	}
	search = begin_search(rel, keys, visit, arg);
	look_up_keys(rel, snapshot, index, positions, &search);
	MemoryContextDelete(search.per_row);
	index_close(index, AccessShareLock);
}

/* The rows that key_images has found.  It reads their large values only as it returns them. */
typedef struct Found
{
	TmScan	   *scan;
	ItemPointerData *tids;
	int			count;
	int			capacity;
	int			next;
} Found;

static void
note_row(TmCounted *key, TupleTableSlot *slot, void *arg)
{
	Found	   *found = arg;

	if (found->count == found->capacity)
		found->tids = repalloc(found->tids, sizeof(ItemPointerData) * (found->capacity *= 2));
	found->tids[found->count++] = slot->tts_tid;
}

static bool
next_found_image(void *arg, StringInfo image)
{
	Found	   *found = arg;
	TmScan	   *scan = found->scan;

	if (found->next == found->count)
		return false;
	if (!table_tuple_fetch_row_version(scan->desc->rs_rd, &found->tids[found->next++], scan->desc->rs_snapshot, scan->slot))
		elog(ERROR, "a row that the snapshot saw is gone");
	tm_put_image(image, scan->layout, tm_row_of(scan->slot));
	return true;
}

static void
open_by_keys(FunctionCallInfo fcinfo, TmImageStream *stream)
{
	tm_multiset_hash *keys = tm_multiset_create(CurrentMemoryContext, 64, NULL);
	Found	   *found = palloc0(sizeof(Found));
	int			level = tm_fix_settings();
	Datum	   *given;
	int			count;

	deconstruct_array(PG_GETARG_ARRAYTYPE_P(1), BYTEAOID, -1, false, TYPALIGN_INT, &given, NULL, &count);
	for (int i = 0; i < count; i++)
		tm_multiset_add(keys, tm_bytes_of(DatumGetByteaPP(given[i])), 1);
	found->capacity = count + 1;
	found->tids = palloc(sizeof(ItemPointerData) * found->capacity);
	found->scan = stream->scan = tm_scan_begin(stream->rel, RegisterSnapshot(GetActiveSnapshot()));
	tm_find_by_keys(stream->rel, stream->scan->desc->rs_snapshot, keys, note_row, found);
	tm_restore_settings(level);
	stream->next = next_found_image;
	stream->arg = found;
}

/* key_images(id, keys) */
Datum
tidemark_key_images(PG_FUNCTION_ARGS)
{
	return tm_return_deltas(fcinfo, open_by_keys);
}
