/*
 * omitted.c
 *		A table's history as whole images.
 *
 * An update omits the large values that it left alone.  Such a value is in the
 * next old image of that row that carries it, or else still in the table.  So an
 * image that omits one waits, in the "trail" of its row, while history is read on.
 *
 * A trail is found by the row's outline, which is its image with all large values
 * omitted.  No two rows had one outline when the primary omitted a value.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/table.h"
#include "catalog/pg_am.h"
#include "common/hashfn.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/hsearch.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"

#include "apply/apply.h"
#include "past/past.h"

typedef struct Trail
{
	TmBytes		outline;		/* of the row, as far as history has been read */
	List	   *waiting;		/* of TmCounted */
	List	   *lookalikes;		/* of TmCounted: other rows that have got this outline, since the key was dropped */
} Trail;

typedef struct Reader
{
	TmImageSink *sink;
	HTAB	   *trails;			/* NULL until the first */
	MemoryContext memory;
	StringInfoData outline;
	StringInfoData filled;
} Reader;

static TmBytes
contents_of(StringInfo buffer)
{
	return (TmBytes) {buffer->data, buffer->len};
}

static TmBytes
keep(Reader *reader, TmBytes bytes)
{
	return (TmBytes) {memcpy(MemoryContextAlloc(reader->memory, bytes.length), bytes.data, bytes.length), bytes.length};
}

static uint32
hash_outline(const void *key, Size size)
{
	return hash_bytes((const unsigned char *) ((const TmBytes *) key)->data, ((const TmBytes *) key)->length);
}

static int
compare_outlines(const void *a, const void *b, Size size)
{
	return !tm_bytes_equal(*(const TmBytes *) a, *(const TmBytes *) b);
}

static bool
has_trails(Reader *reader)
{
	return reader->trails != NULL && hash_get_num_entries(reader->trails) > 0;
}

/* The result lasts until the next call. */
static TmBytes
outline_of(Reader *reader, TmBytes image)
{
	TmImageReader entries = {.rest = image};

	resetStringInfo(&reader->outline);
	while (tm_next_column(&entries))
		tm_put_entry(&reader->outline, entries.id, entries.text.length > TM_LARGE_ABOVE ? TM_OMITTED : entries.text);
	return contents_of(&reader->outline);
}

/* The image with those omitted values that "from" carries.  It lasts until the next call. */
static TmBytes
filled(Reader *reader, TmBytes image, TmBytes from)
{
	TmImageReader entries = {.rest = image};
	TmImageReader source = {.rest = from};

	resetStringInfo(&reader->filled);
	while (tm_next_column(&entries))
	{
		while (source.id < entries.id && tm_next_column(&source))
			;
		tm_put_entry(&reader->filled, entries.id, tm_is_omitted(entries.text) && source.id == entries.id ? source.text : entries.text);
	}
	return contents_of(&reader->filled);
}

static TmCounted *
find_counted(List *list, TmBytes image)
{
	ListCell   *cell;

	foreach(cell, list)
		if (tm_bytes_equal(((TmCounted *) lfirst(cell))->image, image))
			return lfirst(cell);
	return NULL;
}

/* As tm_multiset_add, for the few images of a trail. */
static List *
add_counted(Reader *reader, List *list, TmBytes image, int64 count)
{
	MemoryContext caller = MemoryContextSwitchTo(reader->memory);
	TmCounted  *counted = find_counted(list, image);

	if (counted == NULL)
	{
		counted = palloc0(sizeof(TmCounted));
		counted->image = keep(reader, image);
		list = lappend(list, counted);
	}
	if ((counted->count += count) == 0)
	{
		list = list_delete_ptr(list, counted);
		pfree(unconstify(char *, counted->image.data));
		pfree(counted);
	}
	MemoryContextSwitchTo(caller);
	return list;
}

/* Passes an image on if it is whole, and else adds it to those that wait. */
static List *
pass_on(Reader *reader, List *waiting, TmBytes image, int64 count)
{
	if (image.data == NULL || (reader->sink->wants != NULL && !reader->sink->wants(reader->sink->arg, image)))
		return waiting;
	if (tm_image_omits(image))
		return add_counted(reader, waiting, image, count);
	reader->sink->count(reader->sink->arg, image, count);
	return waiting;
}

static Trail *
trail_of(Reader *reader, TmBytes image)
{
	TmBytes		outline;

	if (image.data == NULL || !has_trails(reader))
		return NULL;
	outline = outline_of(reader, image);
	return hash_search(reader->trails, &outline, HASH_FIND, NULL);
}

/* Ends a trail, if there is one, at this image.  Gives the images that lack a value even with this one's. */
static List *
end_trail(Reader *reader, Trail *found, TmBytes image)
{
	Trail		trail;
	List	   *waiting = NIL;
	ListCell   *cell;

	if (found == NULL)
		return NIL;
	if (find_counted(found->lookalikes, image) != NULL)
	{
		found->lookalikes = add_counted(reader, found->lookalikes, image, -1);
		return NIL;
	}
	trail = *found;
	hash_search(reader->trails, &trail.outline, HASH_REMOVE, NULL);
	foreach(cell, trail.waiting)
	{
		TmCounted  *counted = lfirst(cell);

		waiting = pass_on(reader, waiting, filled(reader, counted->image, image), counted->count);
		pfree(unconstify(char *, counted->image.data));
	}
	list_free_deep(trail.waiting);
	pfree(unconstify(char *, trail.outline.data));
	return waiting;
}

static void
begin_trail(Reader *reader, TmBytes image, List *waiting)
{
	HASHCTL		shape = {.keysize = sizeof(TmBytes),.entrysize = sizeof(Trail),.hash = hash_outline,.match = compare_outlines,.hcxt = reader->memory};
	TmBytes		outline = keep(reader, outline_of(reader, image));
	Trail	   *trail;
	bool		taken;

	if (reader->trails == NULL)
		reader->trails = hash_create("tidemark trails", 256, &shape, HASH_ELEM | HASH_FUNCTION | HASH_COMPARE | HASH_CONTEXT);
	trail = hash_search(reader->trails, &outline, HASH_ENTER, &taken);
	if (taken)
		ereport(ERROR,
				(errcode(ERRCODE_TM_DIVERGED),
				 errmsg("a table's history has two rows with one key"),
				 errhint("Run \"tidemark verify --deep\".")));
	*trail = (Trail) {outline, waiting};
}

static void
read_delta(const char *data, int length, void *arg)
{
	Reader	   *reader = arg;
	TmBytes		delta = {data, length};
	TmBytes		old;
	TmBytes		new;

	while (tm_next_pair(&delta, &old, &new))
	{
		List	   *waiting = end_trail(reader, trail_of(reader, old), old);
		Trail	   *other;

		waiting = pass_on(reader, waiting, old, -1);
		waiting = pass_on(reader, waiting, new, +1);
		if (waiting != NIL)
			begin_trail(reader, new, waiting);
		else if ((other = trail_of(reader, new)) != NULL)
			other->lookalikes = add_counted(reader, other->lookalikes, new, +1);
	}
}

/* "sought" is the outline whose key led to the row, if any.  Resets the current memory context. */
static void
meet_stored_row(Reader *reader, TmLayout *layout, TupleTableSlot *slot, TmBytes sought)
{
	StringInfoData image;
	TmBytes		stored;

	initStringInfo(&image);
	tm_fill_missing(layout, slot);
	tm_put_image(&image, layout, tm_row_of(slot));
	stored = contents_of(&image);
	if (sought.data == NULL || !reader->sink->takes_cut_values || !tm_bytes_equal(filled(reader, sought, stored), stored))
		sought = stored;
	end_trail(reader, trail_of(reader, sought), stored);
	MemoryContextReset(CurrentMemoryContext);
}

/* Points an index scan at the key of an image or an outline.  False if that lacks part of it. */
bool
tm_seek_key(IndexScanDesc lookup, TmLayout *layout, TmBytes outline)
{
	Relation	index = lookup->indexRelation;
	TmBytes    *texts = palloc(sizeof(TmBytes) * layout->ncolumns);
	ScanKeyData keys[INDEX_MAX_KEYS];

	tm_split_image(layout, outline, texts);
	for (int i = 0; i < lookup->numberOfKeys; i++)
	{
		int			position = tm_prepare_key(&keys[i], layout, index, i);

		if (texts[position].data == NULL || tm_is_omitted(texts[position]))
			return false;
		keys[i].sk_argument = tm_parse_value(&layout->columns[position], texts[position]);
	}
	index_rescan(lookup, keys, lookup->numberOfKeys, NULL, 0);
	return true;
}

static void
look_up_rows(Reader *reader, TmScan *scan, Relation index, MemoryContext per_row)
{
	IndexScanDesc lookup = tm_index_beginscan(scan->desc->rs_rd, index, scan->desc->rs_snapshot, index->rd_index->indnkeyatts);
	List	   *outlines = NIL;
	HASH_SEQ_STATUS all;
	Trail	   *trail;
	ListCell   *cell;

	hash_seq_init(&all, reader->trails);
	while ((trail = hash_seq_search(&all)) != NULL)
		outlines = lappend(outlines, cstring_to_text_with_len(trail->outline.data, trail->outline.length));
	foreach(cell, outlines)
	{
		CHECK_FOR_INTERRUPTS();
		if (tm_seek_key(lookup, scan->layout, tm_bytes_of(lfirst(cell))) && index_getnext_slot(lookup, ForwardScanDirection, scan->slot))
		{
			MemoryContextSwitchTo(per_row);
			meet_stored_row(reader, scan->layout, scan->slot, tm_bytes_of(lfirst(cell)));
			MemoryContextSwitchTo(reader->memory);
		}
	}
	index_endscan(lookup);
}

/* Ends the trails that lead to stored rows: by the primary key if the table still has one, and else by a scan. */
static void
end_trails_in(Reader *reader, Relation rel, int64 u, Snapshot snapshot)
{
	MemoryContext caller = MemoryContextSwitchTo(reader->memory);
	MemoryContext per_row = AllocSetContextCreate(reader->memory, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	TmScan	   *scan = tm_scan_begin(rel, snapshot);
	int			level = tm_fix_settings();

	tm_show_dropped_columns(scan, u);
	if (RelationGetIndexList(rel) != NIL && OidIsValid(rel->rd_pkindex))
	{
		Relation	index = index_open(rel->rd_pkindex, AccessShareLock);

		if (index->rd_rel->relam == BTREE_AM_OID)
			look_up_rows(reader, scan, index, per_row);
		index_close(index, AccessShareLock);
	}
	MemoryContextSwitchTo(per_row);
	while (has_trails(reader) && tm_scan_next(scan))
		meet_stored_row(reader, scan->layout, scan->slot, (TmBytes) {NULL, 0});
	tm_scan_end(scan);
	tm_restore_settings(level);
	MemoryContextSwitchTo(caller);
}

void
tm_read_whole_history(int64 table_id, int64 u, Snapshot snapshot, TmImageSink *sink)
{
	Reader		reader = {.sink = sink};

	reader.memory = AllocSetContextCreate(CurrentMemoryContext, "tidemark omitted values", ALLOCSET_DEFAULT_SIZES);
	initStringInfo(&reader.outline);
	initStringInfo(&reader.filled);
	tm_read_history(table_id, u, snapshot, read_delta, &reader);
	tm_check_history_kept(snapshot, u);
	if (has_trails(&reader))
	{
		Relation	rel = tm_open_table(table_id, AccessShareLock);

		end_trails_in(&reader, rel, u, snapshot);
		tm_check_history_kept(snapshot, u);
		if (has_trails(&reader))
			tm_lacks_added_row(rel);
		table_close(rel, NoLock);
	}
	pfree(reader.filled.data);
	MemoryContextDelete(reader.memory);
}
