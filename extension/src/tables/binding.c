/*
 * binding.c
 *		Which tables have their checksum tied to their primary key.
 *
 * With a "binding", the checksum has each value joined to its row's key instead of
 * whole rows.  A column can then be dropped without logging its values, and an
 * update can omit the large values that it left alone.  That is sound only while
 * no two rows share a key, even in the middle of a transaction.
 *
 * When a binding begins or ends, the standby must read the whole table.  So a
 * large table that has none is not given one.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_index.h"
#include "storage/lmgr.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "tables/tables.h"

/* The ids of the primary key's columns, if it is checked row by row. */
static List *
immediate_key(TmIdentity *identity, Relation rel)
{
	List	   *key = NIL;
	ListCell   *cell;

	foreach(cell, RelationGetIndexList(rel))
	{
		HeapTuple	tuple = SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(lfirst_oid(cell)));
		Form_pg_index index = tuple ? (Form_pg_index) GETSTRUCT(tuple) : NULL;

		if (index != NULL && index->indisprimary && index->indimmediate && index->indisvalid)
			for (int i = 0; i < index->indnkeyatts; i++)
				key = list_append_unique_int(key, identity->column_ids[index->indkey.values[i] - 1]);
	}
	list_sort(key, list_int_cmp);
	return key;
}

bool
tm_refresh_binding(TmIdentity *identity, Relation rel, bool is_new)
{
	List	   *key;

	/* Every write must lie wholly before or after the change.  Whatever adds or drops a primary key holds such a lock. */
	if (!CheckRelationLockedByMe(rel, ShareLock, true))
		return false;
	key = immediate_key(identity, rel);
	if (equal(key, identity->binding) || (identity->binding == NIL && !is_new && !tm_is_small_table(identity->relid)))
		return false;
	identity->binding = key;
	identity->ever_bound = list_union_int(identity->ever_bound, key);
	return true;
}
