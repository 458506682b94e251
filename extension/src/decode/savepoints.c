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
 * The last record for a place is about the row that is there now.  So before the
 * decoder reads a transaction's records, we take out those about a place's
 * earlier rows.  That changes nothing on a server that is mended.
 *
 * That needs all the records, so such a transaction is read only at its commit: see
 * tm_note_rollback.
 */
#include "postgres.h"

#include "utils/hsearch.h"

#include "decode/decode.h"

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

static DatedPlace *
place_of(HTAB *places, ReorderBufferChange *record)
{
	Place		place;

	memset(&place, 0, sizeof(place));	/* the padding is hashed too */
	place.file = tm_catalog_row_file(record);
	place.tid = record->data.tuplecid.tid;
	return hash_search(places, &place, HASH_ENTER, NULL);
}

static void
forget_earlier_catalog_rows(ReorderBufferTXN *txn)
{
	HASHCTL		by_place = {.keysize = sizeof(Place),.entrysize = sizeof(DatedPlace),.hcxt = CurrentMemoryContext};
	HTAB	   *places = hash_create("tidemark catalog places", txn->ntuplecids + 1, &by_place, HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
	dlist_mutable_iter each;

	dlist_foreach_modify(each, &txn->tuplecids)
	{
		ReorderBufferChange *record = dlist_container(ReorderBufferChange, node, each.cur);

		place_of(places, record)->written_by = record->data.tuplecid.cmin;
	}
	dlist_foreach_modify(each, &txn->tuplecids)
	{
		ReorderBufferChange *record = dlist_container(ReorderBufferChange, node, each.cur);

		if (place_of(places, record)->written_by != record->data.tuplecid.cmin)
		{
			dlist_delete(each.cur);
			txn->ntuplecids--;
			pfree(record);		/* it owns nothing, and is not counted towards logical_decoding_work_mem */
		}
	}
	hash_destroy(places);
}

/* Call this just before a transaction's commit record is decoded.  One that commits is mostly among the oldest. */
void
tm_forget_replaced_catalog_rows(ReorderBuffer *buffer, TransactionId xid)
{
	dlist_iter	each;

	dlist_foreach(each, &buffer->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);

		if (txn->xid == xid)
		{
			Assert(txn->tuplecid_hash == NULL);
			if (txn->ntuplecids > 1)
				forget_earlier_catalog_rows(txn);
			return;
		}
	}
}
