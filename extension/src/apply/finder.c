/*
 * finder.c
 *		Leads apply to the rows that may equal an old image.
 *
 * With a key that is one lookup.  Without one, no catalog says which index is good
 * for a given row: a column may be selective for most values and NULL in half the
 * table, and a partial index may lack the row.  So the index that served last goes
 * first, and if that does not find the row soon, all take turns.  A search then
 * costs a small multiple of the best one.
 */
#include "postgres.h"

#include <sys/resource.h>

#include "access/genam.h"
#include "access/relscan.h"
#include "storage/bufmgr.h"
#include "utils/memutils.h"
#include "utils/rel.h"

#include "apply/apply.h"

/* So many rows come from the first index alone. */
#define HEAD_START		4

/* Once indexes have led to this many wrong rows for each page, a scan is cheaper. */
#define MISSES_PER_PAGE	16

/* A prefetch costs a second search of the index, about a hundredth of what a read from disk does. */
#define ROWS_PER_READ	64
#define ROWS_PER_GAUGE	512
#define RUSAGE_BLOCK	512

typedef struct Search
{
	IndexScanDesc scan;			/* NULL until it is first needed */
	enum
	{
		UNSTARTED, RUNNING, USELESS
	}			state;			/* for the present image */
	bool		is_unique;		/* for the present image, too */
} Search;

struct TmFinder
{
	Relation	rel;
	TmLayout   *layout;
	Snapshot	snapshot;
	MemoryContext per_key;		/* the keys that the index scans hold */
	TupleTableSlot *found;
	int64		misses_left;

	/* For the present image. */
	TmBytes    *texts;
	int64		given;
	int			turn;
	bool		is_certain;
	Search		searches[FLEXIBLE_ARRAY_MEMBER];
};

TmFinder *
tm_begin_finder(Relation rel, TmLayout *layout, Snapshot snapshot)
{
	TmFinder   *finder = palloc0(sizeof(TmFinder) + sizeof(Search) * layout->access->nways);

	finder->rel = rel;
	finder->layout = layout;
	finder->snapshot = snapshot;
	finder->per_key = AllocSetContextCreate(CurrentMemoryContext, "tidemark key", ALLOCSET_SMALL_SIZES);
	finder->found = table_slot_create(rel, NULL);
	finder->misses_left = layout->access->exact ? 0 : MISSES_PER_PAGE * (int64) RelationGetNumberOfBlocks(rel);
	return finder;
}

void
tm_end_finder(TmFinder *finder)
{
	ExecDropSingleTupleTableSlot(finder->found);
	for (int i = 0; i < finder->layout->access->nways; i++)
		if (finder->searches[i].scan != NULL)
		{
			Relation	index = finder->searches[i].scan->indexRelation;

			index_endscan(finder->searches[i].scan);
			index_close(index, RowExclusiveLock);
		}
}

/* The index that gave the last row for the image before keeps its turn. */
void
tm_seek(TmFinder *finder, TmBytes *texts)
{
	MemoryContextReset(finder->per_key);
	finder->texts = texts;
	finder->given = 0;
	finder->is_certain = false;
	for (int i = 0; i < finder->layout->access->nways; i++)
		finder->searches[i].state = UNSTARTED;
}

/* False if this index cannot look for the image. */
static bool
start(TmFinder *finder, TmWay *way, Search *search)
{
	search->is_unique = way->unique;
	MemoryContextSwitchTo(finder->per_key);
	for (int i = 0; i < way->nkeys; i++)
	{
		TmBytes		text = finder->texts[way->key_columns[i]];

		if (tm_is_omitted(text) || (text.data == NULL && !way->finds_nulls))
			return false;
		way->keys[i].sk_flags = text.data == NULL ? SK_ISNULL | SK_SEARCHNULL : 0;
		way->keys[i].sk_argument = text.data == NULL ? 0 : tm_parse_value(&finder->layout->columns[way->key_columns[i]], text);
		search->is_unique &= text.data != NULL;
	}
	MemoryContextSwitchTo(GetMemoryChunkContext(finder));
	if (search->scan == NULL)
		search->scan = tm_index_beginscan(finder->rel, index_open(way->index, RowExclusiveLock), finder->snapshot, way->nkeys);
	index_rescan(search->scan, way->keys, way->nkeys, NULL, 0);
	return true;
}

static bool
advance(TmFinder *finder)
{
	TmAccess   *access = finder->layout->access;

	if (finder->given > 0)
		finder->misses_left--;
	if (finder->given++ >= HEAD_START)
		finder->turn = (finder->turn + 1) % access->nways;
	for (int tries = 0; tries < access->nways; tries++, finder->turn = (finder->turn + 1) % access->nways)
	{
		TmWay	   *way = &access->ways[finder->turn];
		Search	   *search = &finder->searches[finder->turn];

		if (search->state == UNSTARTED)
			search->state = start(finder, way, search) ? RUNNING : USELESS;
		if (search->state == USELESS || (finder->misses_left < 0 && !search->is_unique))
			continue;

		/* An index scan keeps what it allocates. */
		MemoryContextSwitchTo(GetMemoryChunkContext(finder));
		if (index_getnext_slot(search->scan, ForwardScanDirection, finder->found))
			return true;
		search->state = USELESS;
		finder->is_certain = search->is_unique;
		if (!way->partial)
			break;
	}
	return false;
}

/* The next row that may equal the image, or NULL.  A row can come twice.  Under a deferred constraint, even a unique key can have several. */
TupleTableSlot *
tm_next_candidate(TmFinder *finder)
{
	MemoryContext caller = CurrentMemoryContext;
	bool		found = advance(finder);

	MemoryContextSwitchTo(caller);
	return found ? finder->found : NULL;
}

/* After the last candidate: did they come from a unique key, so that a scan would find no more? */
bool
tm_has_searched_a_key(TmFinder *finder)
{
	return finder->is_certain;
}

/* So many more rows will be looked for.  Have the last ones come from disk?  What is prefetched counts as read, too. */
bool
tm_should_prefetch(int rows)
{
	static int	counted;
	static int64 blocks_before;
	static bool from_disk;
	struct rusage usage;

	if ((counted += rows) >= ROWS_PER_GAUGE && getrusage(RUSAGE_SELF, &usage) == 0)
	{
		from_disk = (usage.ru_inblock - blocks_before) * RUSAGE_BLOCK / BLCKSZ >= counted / ROWS_PER_READ;
		blocks_before = usage.ru_inblock;
		counted = 0;
	}
	return from_disk;
}

/* Has the kernel start to read the page of the row that was sought.  The table must have an exact way. */
void
tm_prefetch_row(TmFinder *finder)
{
	MemoryContext caller = CurrentMemoryContext;
	Search	   *search = &finder->searches[0];
	ItemPointer row;

	if (start(finder, &finder->layout->access->ways[0], search) && (row = index_getnext_tid(search->scan, ForwardScanDirection)) != NULL)
		PrefetchBuffer(finder->rel, MAIN_FORKNUM, ItemPointerGetBlockNumber(row));
	MemoryContextSwitchTo(caller);
}
