/*
 * multiset.c
 *		Counting equal images.
 */
#include "postgres.h"

#include "common/hashfn.h"

#include "image/image.h"
#include "image/multiset.h"

#define SH_PREFIX tm_multiset
#define SH_ELEMENT_TYPE TmCounted
#define SH_KEY_TYPE TmBytes
#define SH_KEY image
#define SH_HASH_KEY(set, key) hash_bytes((const unsigned char *) (key).data, (key).length)
#define SH_EQUAL(set, a, b) tm_bytes_equal(a, b)
#define SH_STORE_HASH
#define SH_GET_HASH(set, entry) (entry)->hash
#define SH_SCOPE extern
#define SH_DEFINE
#include "lib/simplehash.h"

void
tm_multiset_add(tm_multiset_hash *set, TmBytes image, int64 count)
{
	bool		found;
	TmCounted  *entry = tm_multiset_insert(set, image, &found);

	if (!found)
	{
		entry->image.data = memcpy(MemoryContextAlloc(set->ctx, image.length), image.data, image.length);
		entry->count = 0;
	}
	entry->count += count;
	if (entry->count == 0)
	{
		pfree(unconstify(char *, entry->image.data));
		tm_multiset_delete_item(set, entry);
	}
}
