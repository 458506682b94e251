/*
 * entries.c
 *		Checks the entries that an index got without a schema change or a write.
 *
 * If a function in an index depends on a setting, the entries depend on who made
 * them.  The standby makes its own under the defaults of the table's owner, and a
 * query would find other rows there.  trial.c compares them as a row is written.
 * This does it when maintenance builds an index again, and for the entries that are
 * older than Tidemark.
 */
#include "postgres.h"

#include "access/nbtree.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "commands/defrem.h"
#include "miscadmin.h"
#include "utils/acl.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "gate/gate.h"
#include "image/image.h"

/* The settings that sessions choose for themselves, each with two values that are far apart. */
static const struct
{
	const char *name;
	const char *values[2];
}			chosen_settings[] = {
	{"TimeZone", {"<+14:45>-14:45", "<-12>12"}},
	{"DateStyle", {"German", "ISO"}},
	{"default_text_search_config", {"pg_catalog.simple", "pg_catalog.english"}},
};

#define HINT "A function in the index depends on a setting, such as TimeZone. Give the function a SET clause for that setting, and rebuild the index."

static bool
is_written_since(Oid relid, CommandId command)
{
	HeapTuple	tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relid));

	return tuple != NULL && TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetRawXmin(tuple->t_data)) &&
		HeapTupleHeaderGetCmin(tuple->t_data) >= command;
}

/* The owner of a database may maintain other roles' tables, but must not run their code.  So it needs their settings. */
static void
require_owners_settings(Relation rel, Oid index)
{
	for (int i = 0; i < lengthof(chosen_settings); i++)
	{
		char	   *ours = pstrdup(GetConfigOption(chosen_settings[i].name, false, false));
		int			gate = tm_enter_code_of(rel);
		char	   *owners = pstrdup(GetConfigOption(chosen_settings[i].name, false, false));

		tm_gate_leave(gate);
		if (strcmp(ours, owners) != 0)
			tm_refuse(psprintf("index \"%s\" as this session would build it", get_rel_name(index)),
					  "It calls a function, which the standby runs with the defaults of the table's owner.",
					  psprintf("Run SET %s = '%s' first.", chosen_settings[i].name, owners));
	}
}

/*
 * Call this before each commit of REINDEX, CLUSTER or VACUUM FULL.  A concurrent build is met where it takes
 * the old index's name.  Gives the indexes of replicated tables that the transaction has built from that command on.
 */
List *
tm_admit_maintained_indexes(CommandId since)
{
	List	   *built = NIL;
	ListCell   *cell;

	if (!TransactionIdIsValid(GetTopTransactionIdIfAny()))
		return NIL;
	CommandCounterIncrement();
	PushActiveSnapshot(GetTransactionSnapshot());
	foreach(cell, tm_query_oids("SELECT ARRAY(SELECT DISTINCT indexrelid FROM pg_locks JOIN pg_index ON indexrelid = relation"
								" WHERE pid = pg_backend_pid() AND relation >= $1 AND indisvalid)", FirstNormalObjectId))
	{
		Oid			index = lfirst_oid(cell);
		Relation	rel;

		if (get_rel_relkind(index) != RELKIND_INDEX || !is_written_since(index, since))
			continue;
		rel = table_open(IndexGetRelation(index, false), AccessShareLock);
		if (tm_owns_relation(RelationGetRelid(rel)))
			tm_admit_built_index(index);
		else if (tm_layout(rel) != NULL && list_member_oid(tm_indexes_with_code(rel, tm_layout(rel)), index))
			require_owners_settings(rel, index);
		if (tm_layout(rel) != NULL)
			built = lappend_oid(built, index);
		table_close(rel, NoLock);
	}
	PopActiveSnapshot();
	return built;
}

typedef struct Search
{
	Relation	table;
	BTScanInsert key;
} Search;

/* The row's place is a part of a B-tree's key, so one descent finds its entry among any number of equal ones. */
static void
require_entry(Relation index, ItemPointer tid, Datum *values, bool *nulls, bool is_alive, void *arg)
{
	Search	   *search = arg;
	BTScanInsert key = search->key;
	BTInsertStateData place = {.itup_key = key};
	OffsetNumber offset;
	bool		found;

	key->scantid = tid;
	for (int i = 0; i < key->keysz; i++)
	{
		key->scankeys[i].sk_argument = values[i];
		key->scankeys[i].sk_flags = (key->scankeys[i].sk_flags & ~SK_ISNULL) | (nulls[i] ? SK_ISNULL : 0);
	}
	_bt_freestack(tm_find_leaf(index, search->table, key, &place.buf));
	offset = _bt_binsrch_insert(index, &place);
	found = offset <= PageGetMaxOffsetNumber(BufferGetPage(place.buf)) && _bt_compare(index, key, BufferGetPage(place.buf), offset) == 0;

	/* An entry that lists several rows compares as equal to every place between its first and its last. */
	if (found && place.postingoff > 0)
	{
		Page		leaf = BufferGetPage(place.buf);

		found = ItemPointerEquals(tid, BTreeTupleGetPostingN((IndexTuple) PageGetItem(leaf, PageGetItemId(leaf, offset)), place.postingoff));
	}
	_bt_relbuf(index, place.buf);
	if (!found)
		tm_refuse(psprintf("index \"%s\"", RelationGetRelationName(index)),
				  psprintf("The row whose ctid is (%u,%u) would have another entry on the standby, where queries could miss it.",
						   ItemPointerGetBlockNumber(tid), ItemPointerGetOffsetNumber(tid)), HINT);
}

/* Looks up the entry that the standby will make for each row.  Gives false if the index cannot be searched in that way. */
static bool
find_entries(Relation rel, Relation index, BlockNumber first, BlockNumber pages)
{
	Search		search = {rel, index->rd_rel->relam == BTREE_AM_OID ? _bt_mkscankey(index, NULL) : NULL};
	BlockNumber size = RelationGetNumberOfBlocks(rel);
	IndexInfo  *info;

	if (search.key == NULL)
		return false;
	_bt_metaversion(index, &search.key->heapkeyspace, &search.key->allequalimage);
	if (!search.key->heapkeyspace)
		return false;
	search.key->keysz = IndexRelationGetNumberOfKeyAttributes(index);
	info = BuildIndexInfo(index);
	info->ii_Concurrent = true; /* only the rows that a snapshot sees */
	if (first < size)
		(void) table_index_build_range_scan(rel, index, info, false, false, false, first, Min(pages, size - first), require_entry, &search, NULL);
	return true;
}

/* Nobody knows the settings under which the entries were made, so they must not matter. */
static void
require_indifference(Relation rel, Oid index, int64 first, int64 pages, int choice)
{
	TmTrial    *trial = tm_begin_trial(rel);
	TmScan	   *scan = tm_scan_pages(rel, GetActiveSnapshot(), first, pages);
	MemoryContext per_row = AllocSetContextCreate(CurrentMemoryContext, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	int			gate = tm_enter_code_of(rel);

	for (int i = 0; i < lengthof(chosen_settings); i++)
		(void) set_config_option(chosen_settings[i].name, chosen_settings[i].values[choice], PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
	while (tm_scan_next(scan))
	{
		MemoryContext caller = MemoryContextSwitchTo(per_row);

		tm_try_indexes(trial, rel, scan->slot);
		tm_compare_entries(trial, rel, index);
		MemoryContextSwitchTo(caller);
		MemoryContextReset(per_row);
	}
	tm_gate_leave(gate);
	tm_scan_end(scan);
}

PG_FUNCTION_INFO_V1(tidemark_admit_entries);
Datum
tidemark_admit_entries(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_open_table(PG_GETARG_INT64(0), AccessShareLock);
	int			gate = tm_enter_code_of(rel);
	ListCell   *cell;

	foreach(cell, tm_indexes_with_code(rel, tm_layout(rel)))
	{
		Relation	index = index_open(lfirst_oid(cell), AccessShareLock);

		/* A search does not show that a partial index has no entry for a row. */
		if (index->rd_index->indisvalid && (!find_entries(rel, index, PG_GETARG_INT64(1), PG_GETARG_INT64(2)) || RelationGetIndexPredicate(index) != NIL))
			for (int choice = 0; choice < lengthof(chosen_settings[0].values); choice++)
				require_indifference(rel, lfirst_oid(cell), PG_GETARG_INT64(1), PG_GETARG_INT64(2), choice);
		index_close(index, NoLock);
	}
	tm_gate_leave(gate);
	table_close(rel, NoLock);
	PG_RETURN_VOID();
}
