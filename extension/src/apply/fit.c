/*
 * fit.c
 *		Makes a row and its index entries as small as the primary's can have been.
 *
 * A row must fit a page, and an entry a part of one.  Whether it does depends on
 * how its values are compressed, which their text does not say, and nor does the
 * table's definition: each session chooses its own method, and SET STORAGE and
 * SET COMPRESSION leave the old values as they are.  So the standby does not go
 * by the definition alone.
 *
 * 1. In a large row, a value that some method makes small enough for a page is
 *	  stored in its smallest form.  An index takes the value in that form, even
 *	  one that is built later.
 * 2. If the row is still too wide, its values may all leave the page, even from
 *	  columns whose storage is PLAIN.
 * 3. What an index computes is compressed by the session's method.  If that
 *	  fails, the other is tried, entry by entry.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/genam.h"
#include "access/heaptoast.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/toast_compression.h"
#include "access/toast_internals.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "nodes/makefuncs.h"
#include "utils/guc.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/resowner.h"

#include "apply/apply.h"
#include "image/image.h"

/* PostgreSQL never moves a value out of the page unless it is longer than this. */
#define MAX_UNMOVED_BYTES	MAXALIGN(TOAST_POINTER_SIZE)

/* pglz is slow, and never so much better than lz4 that it could get this onto a page. */
#define HOPELESS_BYTES		(4 * BLCKSZ)

static bool
is_toastable(Form_pg_attribute column)
{
	return column->attlen == -1 && !column->attisdropped &&
		(column->attstorage != TYPSTORAGE_PLAIN || get_typstorage(column->atttypid) != TYPSTORAGE_PLAIN);
}

static Size
length_of(Datum value)
{
	return VARSIZE_ANY(DatumGetPointer(value));
}

Size
tm_raw_length(Relation rel, TmRow row)
{
	TupleDesc	desc = RelationGetDescr(rel);
	Size		length = 0;

	for (int i = 0; i < desc->natts; i++)
		if (!row.nulls[i])
			length += TupleDescAttr(desc, i)->attlen == -1 ? toast_raw_datum_size(row.values[i]) : TupleDescAttr(desc, i)->attlen;
	return length;
}

/* Gives the value itself if the method saves nothing. */
static Datum
compress_with(Datum value, char method)
{
	Datum		compressed = toast_compress_datum(value, method);

	return DatumGetPointer(compressed) != NULL ? compressed : value;
}

/* A value that is too long for a page by any method is stored as its column says. */
static Datum
shrink_value(Form_pg_attribute column, Datum value)
{
	bool		compresses = column->attstorage == TYPSTORAGE_EXTENDED || column->attstorage == TYPSTORAGE_MAIN;
	char		method = CompressionMethodIsValid(column->attcompression) ? column->attcompression : default_toast_compression;
	Datum		by_lz4 = value;
	Datum		by_pglz;
	Datum		smallest;

#ifdef USE_LZ4
	by_lz4 = compress_with(value, TOAST_LZ4_COMPRESSION);
	if (length_of(by_lz4) > HOPELESS_BYTES)
		return compresses && method == TOAST_LZ4_COMPRESSION ? by_lz4 : value;
#endif
	by_pglz = compress_with(value, TOAST_PGLZ_COMPRESSION);
	smallest = length_of(by_lz4) < length_of(by_pglz) ? by_lz4 : by_pglz;
	if (length_of(smallest) <= BLCKSZ)
		return smallest;
	if (!compresses)
		return value;
	return method == TOAST_LZ4_COMPRESSION ? by_lz4 : by_pglz;
}

/* With a header of one byte, which PostgreSQL gives no value in a PLAIN column. */
static Datum
pack(Datum value)
{
	char	   *plain = DatumGetPointer(value);
	char	   *packed;

	if (!VARATT_CAN_MAKE_SHORT(plain))
		return value;
	packed = palloc(VARATT_CONVERTED_SHORT_SIZE(plain));
	SET_VARSIZE_SHORT(packed, VARATT_CONVERTED_SHORT_SIZE(plain));
	memcpy(VARDATA_SHORT(packed), VARDATA(plain), VARSIZE(plain) - VARHDRSZ);
	return PointerGetDatum(packed);
}

/* A compressed value that is too short to be moved, and with its padding takes more room than a pointer to it would. */
static bool
is_better_moved(Datum value)
{
	return VARATT_IS_COMPRESSED(DatumGetPointer(value)) && length_of(value) + sizeof(int32) - 1 > TOAST_POINTER_SIZE &&
		length_of(value) <= MAX_UNMOVED_BYTES;
}

/* Does the row fit a page once every value has left it that can?  "squeezed" says how it is stored. */
static bool
fits_page(Relation rel, TmRow row, bool squeezed)
{
	TupleDesc	desc = RelationGetDescr(rel);
	Datum	   *values = memcpy(palloc(sizeof(Datum) * desc->natts), row.values, sizeof(Datum) * desc->natts);
	char	   *pointer = palloc0(TOAST_POINTER_SIZE);
	Size		header = SizeofHeapTupleHeader;

	SET_VARTAG_EXTERNAL(pointer, VARTAG_ONDISK);
	for (int i = 0; i < desc->natts; i++)
	{
		Form_pg_attribute column = TupleDescAttr(desc, i);

		if (row.nulls[i])
			header = SizeofHeapTupleHeader + BITMAPLEN(desc->natts);
		else if (is_toastable(column) && (squeezed || column->attstorage != TYPSTORAGE_PLAIN))
		{
			values[i] = pack(values[i]);
			if (OidIsValid(rel->rd_rel->reltoastrelid) &&
				(length_of(values[i]) > MAX_UNMOVED_BYTES || (squeezed && is_better_moved(values[i]))))
				values[i] = PointerGetDatum(pointer);
		}
	}
	return MAXALIGN(header) + heap_compute_data_size(desc, values, row.nulls) <= MaxHeapTupleSize;
}

bool
tm_shrink_row(Relation rel, TmRow row)
{
	TupleDesc	desc = RelationGetDescr(rel);

	if (tm_raw_length(rel, row) <= TOAST_TUPLE_THRESHOLD)
		return true;
	for (int i = 0; i < desc->natts; i++)
	{
		Form_pg_attribute column = TupleDescAttr(desc, i);
		char	   *value = DatumGetPointer(row.values[i]);

		if (!row.nulls[i] && is_toastable(column) && !VARATT_IS_EXTERNAL(value) && !VARATT_IS_COMPRESSED(value) &&
			VARSIZE_ANY(value) > MAX_UNMOVED_BYTES)
			row.values[i] = shrink_value(column, row.values[i]);
	}
	if (fits_page(rel, row, false))
		return true;
	for (int i = 0; i < desc->natts; i++)
	{
		if (row.nulls[i] || !is_toastable(TupleDescAttr(desc, i)))
			continue;
		if (OidIsValid(rel->rd_rel->reltoastrelid) && is_better_moved(row.values[i]))
			row.values[i] = PointerGetDatum(PG_DETOAST_DATUM(row.values[i]));
		row.values[i] = pack(row.values[i]);
	}
	return false;
}

/* PostgreSQL takes a column's storage from this session's cached descriptor, so that is changed for the one row. */
void
tm_insert_squeezed(Relation rel, TupleTableSlot *slot, CommandId command, int options)
{
	TupleDesc	desc = RelationGetDescr(rel);
	char	   *declared = palloc(desc->natts);

	for (int i = 0; i < desc->natts; i++)
		declared[i] = TupleDescAttr(desc, i)->attstorage;
	PinTupleDesc(desc);
	PG_TRY();
	{
		for (int i = 0; i < desc->natts; i++)
			if (is_toastable(TupleDescAttr(desc, i)))
				TupleDescAttr(desc, i)->attstorage = TYPSTORAGE_EXTERNAL;
		table_tuple_insert(rel, slot, command, options, NULL);
	}
	PG_FINALLY();
	{
		for (int i = 0; i < desc->natts; i++)
			TupleDescAttr(desc, i)->attstorage = declared[i];
	}
	PG_END_TRY();
	ReleaseTupleDesc(desc);
}

bool
tm_may_be_too_wide(Relation rel)
{
	TupleDesc	desc = RelationGetDescr(rel);
	Size		most = MAXALIGN(SizeofHeapTupleHeader + BITMAPLEN(desc->natts));

	for (int i = 0; i < desc->natts; i++)
	{
		Form_pg_attribute column = TupleDescAttr(desc, i);

		if (column->attisdropped)
			continue;
		if (column->attlen > 0)
			most += MAXALIGN(column->attlen);
		else if (column->attstorage != TYPSTORAGE_PLAIN || (is_toastable(column) && OidIsValid(rel->rd_rel->reltoastrelid)))
			most += MAX_UNMOVED_BYTES;
		else
			return true;
	}
	return most > MaxHeapTupleSize;
}

bool
tm_is_too_wide(Relation rel, TmRow row)
{
	return !fits_page(rel, row, true);
}

bool
tm_entries_fit(void (*action) (void *), void *arg)
{
	MemoryContext memory = CurrentMemoryContext;
	ResourceOwner owner = CurrentResourceOwner;
	volatile bool fit = true;

	BeginInternalSubTransaction(NULL);
	MemoryContextSwitchTo(memory);
	PG_TRY();
	{
		action(arg);
		ReleaseCurrentSubTransaction();
	}
	PG_CATCH();
	{
		ErrorData  *error;

		MemoryContextSwitchTo(memory);
		error = CopyErrorData();
		FlushErrorState();
		RollbackAndReleaseCurrentSubTransaction();
		CurrentResourceOwner = owner;
		if (error->sqlerrcode != ERRCODE_PROGRAM_LIMIT_EXCEEDED)
			ReThrowError(error);
		fit = false;
	}
	PG_END_TRY();
	MemoryContextSwitchTo(memory);
	CurrentResourceOwner = owner;
	return fit;
}

void
tm_with_either_compression(void (*action) (void *), void *arg)
{
	int			level;

	if (tm_entries_fit(action, arg))
		return;
	level = NewGUCNestLevel();

	/* A server without lz4 only warns here, and then fails as before. */
	(void) set_config_option("default_toast_compression", default_toast_compression == TOAST_LZ4_COMPRESSION ? "pglz" : "lz4",
							 PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, WARNING, false);
	action(arg);
	AtEOXact_GUC(true, level);
}

/* An index that is being filled, and the entry that is next. */
typedef struct Filling
{
	Relation	table;
	Relation	index;
	IndexInfo  *info;
	bool		checks_uniqueness;
	MemoryContext per_row;
	ItemPointer row;
	Datum	   *values;
	bool	   *nulls;
	bool		is_alive;
} Filling;

static void
insert_entry(void *arg)
{
	Filling    *filling = arg;

	(void) index_insert(filling->index, filling->values, filling->nulls, filling->row, filling->table,
						filling->checks_uniqueness && filling->is_alive ? UNIQUE_CHECK_YES : UNIQUE_CHECK_NO, false, filling->info);
}

static void
take_row(Relation index, ItemPointer row, Datum *values, bool *nulls, bool is_alive, void *arg)
{
	Filling    *filling = arg;
	MemoryContext caller = MemoryContextSwitchTo(filling->per_row);

	filling->row = row;
	filling->values = values;
	filling->nulls = nulls;
	filling->is_alive = is_alive;
	tm_with_either_compression(insert_entry, filling);
	MemoryContextSwitchTo(caller);
	MemoryContextReset(filling->per_row);
}

/* A build has one method for all entries.  So this builds the index for no row, and then inserts them.  It checks no exclusion constraint. */
void
tm_fill_index(Oid index, bool unchecked)
{
	Filling		filling = {.table = table_open(IndexGetRelation(index, false), ShareLock),.index = index_open(index, AccessExclusiveLock)};
	IndexInfo  *for_no_row = BuildIndexInfo(filling.index);

	for_no_row->ii_Predicate = list_make1(makeBoolConst(false, false));
	for_no_row->ii_ExclusionOps = NULL;
	RelationSetNewRelfilenumber(filling.index, filling.index->rd_rel->relpersistence);
	index_build(filling.table, filling.index, for_no_row, true, false);

	filling.info = BuildIndexInfo(filling.index);
	filling.checks_uniqueness = filling.info->ii_Unique && !unchecked;
	filling.per_row = AllocSetContextCreate(CurrentMemoryContext, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	(void) table_index_build_scan(filling.table, filling.index, filling.info, false, false, take_row, &filling, NULL);
	MemoryContextDelete(filling.per_row);
#if PG_VERSION_NUM >= 170000
	index_insert_cleanup(filling.index, filling.info);
#endif

	if (!filling.index->rd_index->indisready)
		index_set_state_flags(index, INDEX_CREATE_SET_READY);
	CommandCounterIncrement();
	if (!filling.index->rd_index->indisvalid)
		index_set_state_flags(index, INDEX_CREATE_SET_VALID);
	CacheInvalidateRelcache(filling.table);
	CommandCounterIncrement();
	index_close(filling.index, NoLock);
	table_close(filling.table, NoLock);
}

typedef struct Rebuild
{
	Oid			index;
	bool		unchecked;
	char		persistence;
} Rebuild;

static void
rebuild(void *arg)
{
	Rebuild    *what = arg;
	ReindexParams options = {0};

	tm_reindex_index(what->index, what->unchecked, what->persistence, &options);
}

void
tm_rebuild_index(Oid index, bool unchecked, char persistence)
{
	if (!tm_entries_fit(rebuild, &(Rebuild) {index, unchecked, persistence}))
		tm_fill_index(index, unchecked);
}
