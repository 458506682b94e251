/*
 * past_values.c
 *		Makes whole rows of the past from history that omits large values.
 *
 * past.c counts whole images, and an update's images are not whole.  So each
 * image that has large values is first counted element by element.  What is
 * left over says which rows and values are there now and were not then, and the
 * reverse.  A value of the past that history does not mention has not changed,
 * so the live row with the same key still has it.
 */
#include "postgres.h"

#include "miscadmin.h"
#include "utils/memutils.h"

#include "rows/keys.h"
#include "rows/past.h"
#include "tidemark.h"

typedef struct Joiner
{
	TmLayout   *layout;
	tm_multiset_hash *parts;
	tm_multiset_hash *rows_by_key;	/* counts the place in "rows", from 1 */
	List	   *rows;			/* of TmBytes: the rows of the past that have large values, without them */
	tm_multiset_hash *values_by_name;	/* the same, by key and column */
	List	   *values;			/* of TmBytes: the texts of the past */
	TmImageCounter count;
	void	   *arg;
} Joiner;

static TmBytes
bytes_of(StringInfo buffer)
{
	return (TmBytes) {buffer->data, buffer->len};
}

/* The part of an image that is the row without its values. */
static void
put_bare_row(StringInfo out, TmWide *wide)
{
	resetStringInfo(out);
	tm_put_key_prefix(out, wide->key);
	appendBinaryStringInfo(out, wide->row.data, wide->row.length);
}

/* A name for a value, which is its part with no text. */
static void
put_value_name(StringInfo out, TmBytes key, int32 id)
{
	resetStringInfo(out);
	tm_put_key_prefix(out, key);
	tm_put_large_value(out, id, (TmBytes) {"", 0});
}

void
tm_count_parts(tm_multiset_hash *parts, TmWide wide, int count)
{
	StringInfoData part;
	int32		id;
	TmBytes		text;

	initStringInfo(&part);
	while (tm_next_large_value(&wide.values, &id, &text))
	{
		resetStringInfo(&part);
		tm_put_key_prefix(&part, wide.key);
		tm_put_large_value(&part, id, text);
		tm_multiset_add(parts, bytes_of(&part), count);
	}
	put_bare_row(&part, &wide);
	if (wide.row.length > 0)
		tm_multiset_add(parts, bytes_of(&part), count);
	pfree(part.data);
}

static void
lacks_row(Joiner *joiner)
{
	ereport(ERROR,
			(errcode(ERRCODE_TM_DIVERGED),
			 errmsg("table " INT64_FORMAT " and its history disagree about a row that has a large value", joiner->layout->id),
			 errhint("Run \"tidemark verify --deep\".")));
}

static void
remember(Joiner *joiner, tm_multiset_hash *index, List **list, TmBytes name, TmBytes bytes)
{
	TmBytes    *kept = palloc(sizeof(TmBytes));

	if (tm_multiset_lookup(index, name) != NULL)
		lacks_row(joiner);
	*kept = bytes;
	*list = lappend(*list, kept);
	tm_multiset_add(index, name, list_length(*list));
}

static TmBytes *
recall(tm_multiset_hash *index, List *list, TmBytes name)
{
	TmCounted  *entry = tm_multiset_lookup(index, name);

	return entry != NULL ? list_nth(list, entry->count - 1) : NULL;
}

/* Indexes the parts that were there only then, and gives the keys of those that are there only now. */
static tm_multiset_hash *
sort_parts(Joiner *joiner)
{
	tm_multiset_hash *live_keys = tm_multiset_create(CurrentMemoryContext, 64, NULL);
	tm_multiset_iterator each;
	TmCounted  *part;
	StringInfoData name;

	initStringInfo(&name);
	tm_multiset_start_iterate(joiner->parts, &each);
	while ((part = tm_multiset_iterate(joiner->parts, &each)) != NULL)
	{
		TmWide		wide;
		int32		id;
		TmBytes		text;

		CHECK_FOR_INTERRUPTS();
		if (!tm_widen(part->image, &wide) || (part->count != 1 && part->count != -1))
			lacks_row(joiner);
		if (part->count > 0)
			tm_multiset_add(live_keys, wide.key, 1);
		else if (tm_next_large_value(&wide.values, &id, &text))
		{
			put_value_name(&name, wide.key, id);
			remember(joiner, joiner->values_by_name, &joiner->values, bytes_of(&name), text);
		}
		else
			remember(joiner, joiner->rows_by_key, &joiner->rows, wide.key, part->image);
	}
	return live_keys;
}

/* Counts a row of the past, with its values from history or else from the live row, if there is one. */
static void
count_past_row(Joiner *joiner, TmBytes bare, TmBytes live_values)
{
	TmImageReader reader = {.rest = bare};
	StringInfoData image;
	StringInfoData name;
	TmWide		wide;
	int32		live_id = 0;
	TmBytes		live_text = {NULL, 0};

	initStringInfo(&image);
	initStringInfo(&name);
	tm_widen(bare, &wide);
	tm_put_key_prefix(&image, wide.key);
	while (tm_next_column(&reader))
	{
		TmBytes    *text;

		if (reader.kind != TM_ENTRY_LARGE)
			continue;
		while (live_id < reader.id && tm_next_large_value(&live_values, &live_id, &live_text))
			;
		put_value_name(&name, wide.key, reader.id);
		text = recall(joiner->values_by_name, joiner->values, bytes_of(&name));
		if (text == NULL && live_id != reader.id)
			lacks_row(joiner);
		tm_put_large_value(&image, reader.id, text != NULL ? *text : live_text);
	}
	appendBinaryStringInfo(&image, wide.row.data, wide.row.length);
	joiner->count(joiner->arg, bytes_of(&image), -1);
	pfree(image.data);
	pfree(name.data);
}

static void
join_live_row(TmCounted *key, TupleTableSlot *slot, void *arg)
{
	Joiner	   *joiner = arg;
	TmBytes    *past = recall(joiner->rows_by_key, joiner->rows, key->image);
	StringInfoData image;
	StringInfoData bare;
	TmWide		live;
	TmCounted  *added;

	initStringInfo(&image);
	initStringInfo(&bare);
	tm_put_image(&image, joiner->layout, tm_row_of(slot));
	if (key->count == 0 || !tm_widen(bytes_of(&image), &live))
		lacks_row(joiner);
	key->count = 0;
	joiner->count(joiner->arg, bytes_of(&image), +1);

	put_bare_row(&bare, &live);
	added = tm_multiset_lookup(joiner->parts, bytes_of(&bare));
	if (added == NULL && past == NULL)
		count_past_row(joiner, bytes_of(&bare), live.values);	/* only its values have changed */
	else if (added == NULL || added->count < 0)
		lacks_row(joiner);
	else if (past != NULL)
	{
		count_past_row(joiner, *past, live.values);
		past->data = NULL;
	}
}

void
tm_join_parts(tm_multiset_hash *parts, Relation rel, int64 table_id, Snapshot snapshot, TmImageCounter count, void *arg)
{
	MemoryContext memory;
	MemoryContext caller;
	Joiner		joiner = {.parts = parts,.count = count,.arg = arg};
	TmLayout	dropped = {.id = table_id};
	tm_multiset_hash *live_keys;
	tm_multiset_iterator each;
	TmCounted  *key;
	ListCell   *cell;
	int			level;

	if (parts->members == 0)
		return;
	memory = AllocSetContextCreate(CurrentMemoryContext, "tidemark past values", ALLOCSET_DEFAULT_SIZES);
	caller = MemoryContextSwitchTo(memory);
	level = tm_fix_settings();
	joiner.layout = rel != NULL ? tm_require_layout(rel) : &dropped;
	joiner.rows_by_key = tm_multiset_create(memory, 64, NULL);
	joiner.values_by_name = tm_multiset_create(memory, 64, NULL);
	live_keys = sort_parts(&joiner);
	if (rel != NULL)
		tm_find_by_keys(rel, snapshot, live_keys, join_live_row, &joiner);

	tm_multiset_start_iterate(live_keys, &each);
	while ((key = tm_multiset_iterate(live_keys, &each)) != NULL)
		if (key->count != 0)
			lacks_row(&joiner);
	foreach(cell, joiner.rows)
		if (((TmBytes *) lfirst(cell))->data != NULL)
			count_past_row(&joiner, *(TmBytes *) lfirst(cell), (TmBytes) {NULL, 0});
	tm_restore_settings(level);
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(memory);
}
