/*
 * historic.c
 *		Finds a row of tidemark.tables for the decoder, without an index.
 *
 * The decoder sees the catalogs as they were.  PostgreSQL knows to read a catalog
 * table from its present file all the same, but not the index of a user's catalog
 * table.  After a REINDEX or a VACUUM FULL that index's old file is gone, and a
 * decoder that is behind could never get past it.
 *
 * So the decoder reads the table itself.  To spare it a scan for each relation,
 * a scan notes where it saw every row.  A note is only a guess, and is checked.
 * A new row mostly lies near the one that was searched for last, so a scan starts there.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/heapam.h"
#include "access/htup_details.h"
#include "storage/bufmgr.h"
#include "utils/builtins.h"
#include "utils/hsearch.h"
#include "utils/snapmgr.h"

#include "tables/tables.h"

typedef struct Guess
{
	Oid			relid;
	ItemPointerData tid;
} Guess;

static HTAB *guesses;
static int64 last_page;

static Oid
relid_in(HeapTuple row, Relation tables, AttrNumber column)
{
	bool		isnull;

	return DatumGetObjectId(heap_getattr(row, column, RelationGetDescr(tables), &isnull));
}

static HeapTuple
fetch_guessed(Relation tables, AttrNumber column, Oid relid)
{
	Guess	   *guess = guesses ? hash_search(guesses, &relid, HASH_FIND, NULL) : NULL;
	HeapTuple	found = NULL;
	HeapTupleData row;
	Buffer		buffer;

	if (guess == NULL || ItemPointerGetBlockNumber(&guess->tid) >= RelationGetNumberOfBlocks(tables))
		return NULL;
	row.t_self = guess->tid;
	if (!heap_fetch(tables, GetCatalogSnapshot(RelationGetRelid(tables)), &row, &buffer, false))
		return NULL;
	if (relid_in(&row, tables, column) == relid)
		found = heap_copytuple(&row);
	ReleaseBuffer(buffer);
	return found;
}

static HeapTuple
search_page(Relation tables, AttrNumber column, Oid relid, BlockNumber page)
{
	SysScanDesc scan = systable_beginscan(tables, InvalidOid, false, NULL, 0, NULL);
	HeapTuple	found = NULL;
	HeapTuple	row;

	heap_setscanlimits(scan->scan, page, 1);
	while ((row = systable_getnext(scan)) != NULL)
	{
		Oid			described = relid_in(row, tables, column);

		((Guess *) hash_search(guesses, &described, HASH_ENTER, NULL))->tid = row->t_self;
		if (described == relid)
			found = heap_copytuple(row);
	}
	systable_endscan(scan);
	return found;
}

/* A copy of the row that has this OID in a unique column, or NULL. */
HeapTuple
tm_historic_row(Relation tables, AttrNumber column, Oid relid)
{
	HASHCTL		by_relid = {.keysize = sizeof(Oid),.entrysize = sizeof(Guess)};
	HeapTuple	found = fetch_guessed(tables, column, relid);
	int64		pages = RelationGetNumberOfBlocks(tables);

	Assert(HistoricSnapshotActive());

	/* Those of dropped tables must not pile up. */
	if (guesses != NULL && hash_get_num_entries(guesses) > pages * MaxHeapTuplesPerPage)
	{
		hash_destroy(guesses);
		guesses = NULL;
	}
	if (guesses == NULL)
		guesses = hash_create("tidemark places of identities", 256, &by_relid, HASH_ELEM | HASH_BLOBS);
	for (int64 step = 0; found == NULL && step < pages; step++)
	{
		int64		page = (last_page + pages + (step % 2 == 1 ? step + 1 : -step) / 2) % pages;

		if ((found = search_page(tables, column, relid, page)) != NULL)
			last_page = page;
	}
	return found;
}

/* In the decoder's snapshot, subxip lists the transaction that is being read, and its subtransactions. */
static bool
is_being_decoded(TransactionId xid, Snapshot historic)
{
	return bsearch(&xid, historic->subxip, historic->subxcnt, sizeof(TransactionId), xidComparator) != NULL;
}

/* Did another transaction write such a row, and does the one that is being read update or delete it, at whatever point? */
bool
tm_historic_row_is_replaced(Relation tables, AttrNumber column, Oid relid)
{
	Snapshot	historic = GetCatalogSnapshot(RelationGetRelid(tables));
	SysScanDesc scan = systable_beginscan(tables, InvalidOid, false, SnapshotAny, 0, NULL);
	bool		replaced = false;
	HeapTuple	row;

	Assert(HistoricSnapshotActive());
	while (!replaced && (row = systable_getnext(scan)) != NULL)
		replaced = relid_in(row, tables, column) == relid && !is_being_decoded(HeapTupleHeaderGetRawXmin(row->t_data), historic) &&
			is_being_decoded(HeapTupleHeaderGetRawXmax(row->t_data), historic);
	systable_endscan(scan);
	return replaced;
}
