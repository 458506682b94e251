/*
 * spill.c
 *		A multiset of byte strings that can be larger than memory.
 *
 * It is filled once, sorted by a key of 32 bits, and then looked up by that key or read
 * through.  The entries lie in blocks, which are in memory up to work_mem, and else in a
 * temporary file.  Only the first key of each block always stays in memory.
 *
 * It lasts as long as the memory context in which it was begun.
 */
#include "postgres.h"

#include "catalog/pg_operator.h"
#include "catalog/pg_type.h"
#include "lib/bloomfilter.h"
#include "miscadmin.h"
#include "port/pg_bswap.h"
#include "storage/fd.h"
#include "utils/memutils.h"
#include "utils/tuplesort.h"
#include "utils/typcache.h"
#include "utils/wait_event.h"

#include "past/past.h"

/* A larger entry has a block of its own size. */
#define BLOCK_SIZE 4096

typedef struct Stretch
{
	uint32		first_key;
	int			size;
	char	   *entries;		/* NULL if they are in the file */
	off_t		offset;
} Stretch;

struct TmSpill
{
	MemoryContext memory;
	Tuplesortstate *sort;		/* NULL once it is finished */
	int64		added;
	Stretch    *blocks;
	int			count;
	int			room;
	Size		in_memory;
	File		file;			/* or -1 */
	off_t		file_size;
	bloom_filter *keys;			/* if it has more entries than fit into memory */
	StringInfoData buffer;		/* an entry that is being added, the block that is being filled, or the one that was last read */
	int			buffered;		/* the number of that block, or -1 */
	MemoryContextCallback close;
};

static void
close_file(void *arg)
{
	if (((TmSpill *) arg)->file >= 0)
		FileClose(((TmSpill *) arg)->file);
}

TmSpill *
tm_spill_begin(void)
{
	TmSpill    *spill = palloc(sizeof(TmSpill));

	*spill = (TmSpill) {.memory = CurrentMemoryContext,.room = 16,.file = -1,.buffered = -1,.close = {close_file, spill}};
	spill->blocks = palloc(spill->room * sizeof(Stretch));
	spill->sort = tuplesort_begin_datum(BYTEAOID, lookup_type_cache(BYTEAOID, TYPECACHE_LT_OPR)->lt_opr, InvalidOid, false, work_mem, NULL, TUPLESORT_NONE);
	initStringInfo(&spill->buffer);
	MemoryContextRegisterResetCallback(spill->memory, &spill->close);
	return spill;
}

/* What is sorted is the key, the length, the bytes and the count.  So equal strings come together. */
void
tm_spill_add(TmSpill *spill, uint32 key, TmBytes bytes, int64 count)
{
	uint32		head[] = {0, pg_hton32(key), bytes.length};

	resetStringInfo(&spill->buffer);
	appendBinaryStringInfo(&spill->buffer, (char *) head, sizeof(head));
	appendBinaryStringInfo(&spill->buffer, bytes.data, bytes.length);
	appendBinaryStringInfo(&spill->buffer, (char *) &count, sizeof(count));
	SET_VARSIZE(spill->buffer.data, spill->buffer.len);
	tuplesort_putdatum(spill->sort, PointerGetDatum(spill->buffer.data), false);
	spill->added++;
}

static void
write_at(TmSpill *spill, char *data, int size, off_t offset)
{
	if (FileWrite(spill->file, data, size, offset, WAIT_EVENT_BUFFILE_WRITE) != size)
		ereport(ERROR, (errcode_for_file_access(), errmsg("could not write to file \"%s\": %m", FilePathName(spill->file))));
}

static void
end_block(TmSpill *spill)
{
	Stretch		block = {.first_key = ((TmSpilled *) spill->buffer.data)->key,.size = spill->buffer.len,.offset = spill->file_size};

	if (spill->in_memory + block.size <= work_mem * (Size) 1024)
	{
		block.entries = memcpy(palloc(block.size), spill->buffer.data, block.size);
		spill->in_memory += GetMemoryChunkSpace(block.entries);
	}
	else
	{
		/* No resource owner has it, since an abort may release that before or after our memory. */
		if (spill->file < 0)
			spill->file = OpenTemporaryFile(true);
		write_at(spill, spill->buffer.data, block.size, block.offset);
		spill->file_size += block.size;
	}
	if (spill->count == spill->room)
		spill->blocks = repalloc_huge(spill->blocks, (spill->room *= 2) * sizeof(Stretch));
	spill->blocks[spill->count++] = block;
	resetStringInfo(&spill->buffer);
}

static int
size_of(const TmSpilled *entry)
{
	return MAXALIGN(offsetof(TmSpilled, bytes) + entry->length);
}

static void
store(TmSpill *spill, const TmSpilled *head, const char *bytes)
{
	char	   *place;

	if (head->count == 0)
		return;
	if (spill->buffer.len > 0 && spill->buffer.len + size_of(head) > BLOCK_SIZE)
		end_block(spill);
	enlargeStringInfo(&spill->buffer, size_of(head));
	place = memset(spill->buffer.data + spill->buffer.len, 0, size_of(head));
	memcpy(place, head, offsetof(TmSpilled, bytes));
	memcpy(((TmSpilled *) place)->bytes, bytes, head->length);
	spill->buffer.len += size_of(head);
	if (spill->keys != NULL)
		bloom_add_element(spill->keys, (unsigned char *) &head->key, sizeof(head->key));
}

/* Adds up the counts of equal strings, and drops those that come to 0. */
void
tm_spill_finish(TmSpill *spill)
{
	MemoryContext caller = MemoryContextSwitchTo(spill->memory);
	TmSpilled	head = {0};
	bytea	   *last = NULL;
	Datum		sorted;
	bool		isnull;

	tuplesort_performsort(spill->sort);
	if (spill->added > work_mem * INT64CONST(1024) / BLOCK_SIZE * 16)
		spill->keys = bloom_create(spill->added, work_mem, 0);
	resetStringInfo(&spill->buffer);
	while (tm_tuplesort_copy_datum(spill->sort, &sorted, &isnull))
	{
		bytea	   *next = DatumGetByteaP(sorted);
		int			compared = VARSIZE(next) - sizeof(head.count);
		uint32	   *words = (uint32 *) VARDATA(next);
		int64		count;

		CHECK_FOR_INTERRUPTS();
		memcpy(&count, (char *) next + compared, sizeof(count));
		if (last != NULL && VARSIZE(last) == VARSIZE(next) && memcmp(last, next, compared) == 0)
			head.count += count;
		else
		{
			if (last != NULL)
				store(spill, &head, VARDATA(last) + 2 * sizeof(uint32));
			head = (TmSpilled) {.key = pg_ntoh32(words[0]),.length = words[1],.count = count};
		}
		if (last != NULL)
			pfree(last);
		last = next;
	}
	if (last != NULL)
		store(spill, &head, VARDATA(last) + 2 * sizeof(uint32));
	if (spill->buffer.len > 0)
		end_block(spill);
	tuplesort_end(spill->sort);
	spill->sort = NULL;
	MemoryContextSwitchTo(caller);
}

bool
tm_spill_is_empty(TmSpill *spill)
{
	return spill->count == 0;
}

/* A key's entries may begin in the last block whose first key is lower. */
TmSpillCursor
tm_spill_seek(TmSpill *spill, uint32 key)
{
	int			low = 0;
	int			high = spill->count;

	if (spill->keys != NULL && bloom_lacks_element(spill->keys, (unsigned char *) &key, sizeof(key)))
		return (TmSpillCursor) {.block = spill->count};
	while (high - low > 1)
	{
		int			middle = low + (high - low) / 2;

		if (spill->blocks[middle].first_key < key)
			low = middle;
		else
			high = middle;
	}
	return (TmSpillCursor) {.block = low,.has_key = true,.key = key};
}

static char *
entries_of(TmSpill *spill, int number)
{
	Stretch    *block = &spill->blocks[number];

	if (block->entries != NULL)
		return block->entries;
	if (spill->buffered != number)
	{
		spill->buffered = -1;
		enlargeStringInfo(&spill->buffer, block->size);
		if (FileRead(spill->file, spill->buffer.data, block->size, block->offset, WAIT_EVENT_BUFFILE_READ) != block->size)
			ereport(ERROR, (errcode_for_file_access(), errmsg("could not read file \"%s\": %m", FilePathName(spill->file))));
		spill->buffered = number;
	}
	return spill->buffer.data;
}

/* A cursor of zeros gives all entries.  The result is good until the next call. */
TmSpilled *
tm_spill_next(TmSpill *spill, TmSpillCursor *cursor)
{
	Assert(spill->sort == NULL);
	while (cursor->block < spill->count)
	{
		TmSpilled  *entry;

		if (cursor->offset == spill->blocks[cursor->block].size)
		{
			cursor->block++;
			cursor->offset = 0;
			continue;
		}
		if (cursor->has_key && spill->blocks[cursor->block].first_key > cursor->key)
			break;
		entry = (TmSpilled *) (entries_of(spill, cursor->block) + cursor->offset);
		if (cursor->has_key && entry->key > cursor->key)
			break;
		cursor->offset += size_of(entry);
		if (!cursor->has_key || entry->key == cursor->key)
			return entry;
	}
	return NULL;
}

/* Keeps a change to the count or the TID of the entry that the cursor has just given. */
void
tm_spill_update(TmSpill *spill, const TmSpillCursor *cursor, TmSpilled *entry)
{
	Stretch    *block = &spill->blocks[cursor->block];

	if (block->entries == NULL)
		write_at(spill, (char *) entry, offsetof(TmSpilled, bytes), block->offset + cursor->offset - size_of(entry));
}
