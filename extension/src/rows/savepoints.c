/*
 * savepoints.c
 *		Works round a flaw in the decoder of PostgreSQL before 15.20.
 *
 * To read a transaction's rows, the decoder must know which of its commands
 * wrote each catalog row.  It files that under the row's place, and believes
 * the first record for a place.  But a row from a savepoint that was rolled
 * back can be vacuumed at once, and a later command can get its place.  That
 * command's change then seems to have come earlier, and the rows in between are
 * read with the wrong columns, without an error.
 *
 * The last record for a place is about the row that is there now.  So we date
 * every place by that one, which changes nothing on a server that is mended.
 */
#include "postgres.h"

#include "utils/hsearch.h"

#include "rows/rows.h"
#include "rows/savepoints.h"

/* The start of an entry in the decoder's table, whose type is private. */
typedef struct Place
{
	RelFileLocator file;
	ItemPointerData tid;
} Place;

typedef struct DatedPlace
{
	Place		place;
	CommandId	written_by;
} DatedPlace;

/* Call this before a transaction's first change is decoded. */
void
tm_redate_catalog_rows(ReorderBufferTXN *txn)
{
	dlist_iter	each;

	if (txn->tuplecid_hash == NULL)
		return;
	dlist_foreach(each, &txn->tuplecids)
	{
		ReorderBufferChange *record = dlist_container(ReorderBufferChange, node, each.cur);
		DatedPlace *entry;
		Place		place;

		memset(&place, 0, sizeof(place));	/* the padding is hashed too */
		place.file = tm_catalog_row_file(record);
		place.tid = record->data.tuplecid.tid;
		if ((entry = hash_search(txn->tuplecid_hash, &place, HASH_FIND, NULL)) != NULL)
			entry->written_by = record->data.tuplecid.cmin;
	}
}
