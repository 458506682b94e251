/*
 * net.c
 *		How many more times each image is in a table now than it was at a batch.
 *
 * That is counted in a hash table while it fits into work_mem, and beyond that by a sort (spill.c).
 */
#include "postgres.h"

#include "common/hashfn.h"
#include "miscadmin.h"
#include "utils/hsearch.h"
#include "utils/memutils.h"

#include "past/past.h"

struct TmNet
{
	MemoryContext memory;
	tm_multiset_hash *hash;		/* in a context of its own; NULL once it has spilled */
	TmSpill    *spill;
	int64		untaken;		/* the sum of the positive counts in the hash */
	HTAB	   *taken;			/* the TIDs that have used up a count, and that no entry names; or NULL */
};

TmNet *
tm_net_begin(void)
{
	TmNet	   *net = palloc0(sizeof(TmNet));

	net->memory = CurrentMemoryContext;
	net->hash = tm_multiset_create(AllocSetContextCreate(net->memory, "tidemark net", ALLOCSET_DEFAULT_SIZES), 256, NULL);
	return net;
}

static uint32
key_of(TmBytes image)
{
	return hash_bytes((const unsigned char *) image.data, image.length);
}

static void
begin_spilling(TmNet *net)
{
	MemoryContext caller = MemoryContextSwitchTo(net->memory);
	tm_multiset_iterator all;
	TmCounted  *entry;

	net->spill = tm_spill_begin();
	MemoryContextSwitchTo(caller);
	tm_multiset_start_iterate(net->hash, &all);
	while ((entry = tm_multiset_iterate(net->hash, &all)) != NULL)
		tm_spill_add(net->spill, key_of(entry->image), entry->image, entry->count);
	MemoryContextDelete(net->hash->ctx);
	net->hash = NULL;
}

void
tm_net_add(TmNet *net, TmBytes image, int64 count)
{
	if (net->hash != NULL && MemoryContextMemAllocated(net->hash->ctx, false) > work_mem * (Size) 1024)
		begin_spilling(net);
	if (net->hash != NULL)
		tm_multiset_add(net->hash, image, count);
	else
		tm_spill_add(net->spill, key_of(image), image, count);
}

/* After the last addition. */
TmNet *
tm_net_finish(TmNet *net)
{
	TmNetCursor cursor;
	TmBytes		image;
	int64		count;

	if (net->spill != NULL)
		tm_spill_finish(net->spill);
	for (tm_net_rewind(net, &cursor); net->hash != NULL && tm_net_next(net, &cursor, &image, &count);)
		net->untaken += Max(count, 0);
	return net;
}

/* How many added rows have yet to be found.  A net that has spilled does not know, and gives the highest number. */
int64
tm_net_untaken(TmNet *net)
{
	return net->hash != NULL ? net->untaken : PG_INT64_MAX;
}

/* Once none is untaken, this tells an added row. */
bool
tm_net_has_taken(TmNet *net, ItemPointer tid)
{
	return net->taken != NULL && hash_search(net->taken, tid, HASH_FIND, NULL) != NULL;
}

bool
tm_net_is_empty(TmNet *net)
{
	return net->hash != NULL ? net->hash->members == 0 : tm_spill_is_empty(net->spill);
}

static void
note_taken(TmNet *net, ItemPointer tid)
{
	HASHCTL		tids = {.keysize = sizeof(ItemPointerData),.entrysize = sizeof(ItemPointerData),.hcxt = net->memory};

	if (tid == NULL)
		return;
	if (net->taken == NULL)
		net->taken = hash_create("tidemark hidden rows", 64, &tids, HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
	hash_search(net->taken, tid, HASH_ENTER, NULL);
}

/* An entry names the first row that has used it, so only rows that have an equal take memory. */
static bool
take_spilled(TmNet *net, TmBytes image, ItemPointer tid)
{
	TmSpillCursor cursor = tm_spill_seek(net->spill, key_of(image));
	TmSpilled  *entry;

	while ((entry = tm_spill_next(net->spill, &cursor)) != NULL && !tm_bytes_equal(image, (TmBytes) {entry->bytes, entry->length}))
		;
	if (entry != NULL && tid != NULL && ItemPointerIsValid(&entry->tid) && ItemPointerEquals(&entry->tid, tid))
		return true;
	if (entry == NULL || entry->count <= 0)
		return false;
	entry->count--;
	if (tid != NULL && !ItemPointerIsValid(&entry->tid))
		entry->tid = *tid;
	else
		note_taken(net, tid);
	tm_spill_update(net->spill, &cursor, entry);
	return true;
}

/*
 * Says whether a live row was added, and uses up a count if so.  Of equal rows, the first that are asked about count
 * as the added ones.  No condition can tell them apart.  With its TID, a row gets the same answer each time.
 */
bool
tm_net_take(TmNet *net, TmBytes image, ItemPointer tid)
{
	TmCounted  *entry;

	if (tid != NULL && tm_net_has_taken(net, tid))
		return true;
	if (net->hash == NULL)
		return take_spilled(net, image, tid);
	entry = tm_multiset_lookup(net->hash, image);
	if (entry == NULL || entry->count <= 0)
		return false;
	entry->count--;
	net->untaken--;
	note_taken(net, tid);
	return true;
}

void
tm_net_rewind(TmNet *net, TmNetCursor *cursor)
{
	memset(cursor, 0, sizeof(*cursor));
	if (net->hash != NULL)
		tm_multiset_start_iterate(net->hash, &cursor->in_hash);
}

/* The image is good until the next call for this net. */
bool
tm_net_next(TmNet *net, TmNetCursor *cursor, TmBytes *image, int64 *count)
{
	TmCounted  *counted = net->hash != NULL ? tm_multiset_iterate(net->hash, &cursor->in_hash) : NULL;
	TmSpilled  *spilled = net->hash == NULL ? tm_spill_next(net->spill, &cursor->in_spill) : NULL;

	if (counted == NULL && spilled == NULL)
		return false;
	*image = counted != NULL ? counted->image : (TmBytes) {spilled->bytes, spilled->length};
	*count = counted != NULL ? counted->count : spilled->count;
	return true;
}
