/*
 * access.c
 *		How apply gets at a table's rows: by which index, and in what order.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/sysattr.h"
#include "access/table.h"
#include "catalog/pg_am.h"
#include "catalog/pg_type.h"
#include "optimizer/optimizer.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "image/image.h"

/* Fewer pairs than this seldom share a page. */
#define MIN_PAIRS_TO_SORT 32

/* An index that is not unique ranks below these, by its number of columns. */
#define RANK_NULLABLE	(INDEX_MAX_KEYS + 1)
#define RANK_NOT_NULL	(INDEX_MAX_KEYS + 2)
#define RANK_PRIMARY	(INDEX_MAX_KEYS + 3)

#define ST_SORT sort_pairs
#define ST_ELEMENT_TYPE TmPair
#define ST_COMPARE(a, b) (((a)->place > (b)->place) - ((a)->place < (b)->place))
#define ST_SCOPE static
#define ST_DEFINE
#include "lib/sort_template.h"

static int
position_of(TmLayout *layout, AttrNumber attnum)
{
	for (int i = 0; i < layout->ncolumns; i++)
		if (layout->columns[i].index == attnum - 1)
			return i;
	return -1;
}

static StrategyNumber
strategy_of(Relation index)
{
	return index->rd_rel->relam == HASH_AM_OID ? HTEqualStrategyNumber : BTEqualStrategyNumber;
}

static Oid
equality_of(Relation index, int i)
{
	return get_opfamily_member(index->rd_opfamily[i], index->rd_opcintype[i], index->rd_opcintype[i], strategy_of(index));
}

int
tm_prepare_key(ScanKey key, TmLayout *layout, Relation index, int i)
{
	int			position = position_of(layout, index->rd_index->indkey.values[i]);

	Assert(position >= 0);
	ScanKeyEntryInitialize(key, 0, i + 1, strategy_of(index), InvalidOid, index->rd_indcollation[i], get_opcode(equality_of(index, i)), (Datum) 0);
	return position;
}

/* Of an index with expressions, only the plain columns before the first of them are searched. */
static void
add_way(TmAccess *access, TmLayout *layout, Relation index)
{
	Form_pg_index form = index->rd_index;
	bool		is_tree = index->rd_rel->relam == BTREE_AM_OID;
	TmWay		way = {RelationGetRelid(index),.finds_nulls = is_tree,.partial = !heap_attisnull(index->rd_indextuple, Anum_pg_index_indpred, NULL)};
	bool		nullable = false;
	MemoryContext caller;
	int			place;

	while (way.nkeys < form->indnkeyatts && position_of(layout, form->indkey.values[way.nkeys]) >= 0 &&
		   OidIsValid(equality_of(index, way.nkeys)))
		way.nkeys++;
	if (!form->indisvalid || way.nkeys == 0 || !(is_tree || index->rd_rel->relam == HASH_AM_OID))
		return;
	caller = MemoryContextSwitchTo(GetMemoryChunkContext(layout));
	way.key_columns = palloc(sizeof(int) * way.nkeys);
	way.keys = palloc(sizeof(ScanKeyData) * way.nkeys);
	for (int i = 0; i < way.nkeys; i++)
	{
		way.key_columns[i] = tm_prepare_key(&way.keys[i], layout, index, i);
		nullable |= !layout->columns[way.key_columns[i]].not_null;
	}
	MemoryContextSwitchTo(caller);
	way.unique = form->indisunique && !way.partial && way.nkeys == form->indnkeyatts;
	way.immediate = form->indimmediate;
	way.rank = !way.unique ? way.nkeys : form->indisprimary ? RANK_PRIMARY : nullable ? RANK_NULLABLE : RANK_NOT_NULL;
	for (place = access->nways++; place > 0 && access->ways[place - 1].rank < way.rank; place--)
		access->ways[place] = access->ways[place - 1];
	access->ways[place] = way;
}

/* As the catalog has it.  The relation cache's copy is simplified, which calls functions, and those may need rows that come later. */
static Node *
stored_tree(Relation index, AttrNumber column)
{
	bool		isnull;
	Datum		stored = SysCacheGetAttr(INDEXRELID, index->rd_indextuple, column, &isnull);

	return isnull ? NULL : stringToNode(TextDatumGetCString(stored));
}

static void
guard_columns(TmAccess *access, TmLayout *layout, Relation index)
{
	Bitmapset  *used = NULL;

	for (int i = 0; i < index->rd_index->indnkeyatts; i++)
		if (index->rd_index->indkey.values[i] != 0)
			used = bms_add_member(used, index->rd_index->indkey.values[i] - FirstLowInvalidHeapAttributeNumber);
	pull_varattnos(stored_tree(index, Anum_pg_index_indexprs), 1, &used);
	pull_varattnos(stored_tree(index, Anum_pg_index_indpred), 1, &used);
	for (int i = 0; i < layout->ncolumns; i++)
		access->guarded[i] |= bms_is_member(layout->columns[i].index + 1 - FirstLowInvalidHeapAttributeNumber, used) ||
			bms_is_member(InvalidAttrNumber - FirstLowInvalidHeapAttributeNumber, used);
}

static TmAccess *
plan_access(Relation rel, TmLayout *layout)
{
	TmAccess   *access = MemoryContextAllocZero(GetMemoryChunkContext(layout), sizeof(TmAccess));
	List	   *indexes = RelationGetIndexList(rel);
	ListCell   *cell;

	Assert(tm_in_gate());
	access->guarded = MemoryContextAllocZero(GetMemoryChunkContext(layout), sizeof(bool) * layout->ncolumns);
	access->ways = MemoryContextAlloc(GetMemoryChunkContext(layout), sizeof(TmWay) * list_length(indexes));
	foreach(cell, indexes)
	{
		Relation	index = index_open(lfirst_oid(cell), RowExclusiveLock);

		add_way(access, layout, index);
		if (index->rd_index->indisunique || index->rd_index->indisexclusion)
			guard_columns(access, layout, index);
		index_close(index, RowExclusiveLock);	/* a batch must not hoard locks */
	}
	if (access->nways > 0 && access->ways[0].rank >= RANK_NOT_NULL)
	{
		access->nways = 1;
		access->exact = access->ways[0].immediate;
	}
	return access;
}

/* Loading an index's expressions calls any function in them whose arguments are constant. */
TmAccess *
tm_access(Relation rel, TmLayout *layout)
{
	if (layout->access == NULL)
	{
		int			gate = tm_enter_code_of(rel);

		layout->access = plan_access(rel, layout);
		tm_gate_leave(gate);
	}
	return layout->access;
}

/* The ids of the guarded columns, or NULL if an old image might match several rows. */
PG_FUNCTION_INFO_V1(tidemark_guarded_columns);
Datum
tidemark_guarded_columns(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_open_table(PG_GETARG_INT64(0), RowExclusiveLock);
	TmLayout   *layout = tm_require_layout(rel);
	TmAccess   *access = tm_access(rel, layout);
	ArrayBuildState *ids = initArrayResult(INT4OID, CurrentMemoryContext, false);

	for (int i = 0; i < layout->ncolumns; i++)
		if (access->guarded[i])
			accumArrayResult(ids, Int32GetDatum(layout->columns[i].id), false, INT4OID, CurrentMemoryContext);
	fcinfo->isnull = !access->exact;
	table_close(rel, NoLock);
	return makeArrayResult(ids, CurrentMemoryContext);
}

/* Orders whole numbers by value, and other text by its first bytes. */
static uint64
place_of(TmBytes image, int32 key_id)
{
	TmImageReader reader = {.rest = image};
	int64		integer;
	uint64		place = 0;

	while (reader.id < key_id && tm_next_column(&reader))
		;
	if (tm_parse_integer(reader.text, &integer))
		return integer;
	for (int i = 0; i < sizeof(place); i++)
		place = place << 8 | (i < reader.text.length ? (uint8) reader.text.data[i] : 0);
	return place;
}

/*
 * Most of the cost of a row is waiting for its index and heap pages to reach
 * the processor, and neighbours share those.  Any order would be right.
 */
TmPair *
tm_pairs_in_key_order(TmLayout *layout, TmBytes delta, bool inverse, int *count)
{
	Size		capacity = MIN_PAIRS_TO_SORT;
	TmPair	   *pairs = palloc(sizeof(TmPair) * capacity);
	TmBytes		old;
	TmBytes		new;

	Assert(layout->access != NULL);
	for (*count = 0; tm_next_pair(&delta, &old, &new); (*count)++)
	{
		if (*count == capacity)
			pairs = repalloc_huge(pairs, sizeof(TmPair) * (capacity *= 2));
		pairs[*count] = inverse ? (TmPair) {new, old} : (TmPair) {old, new};
	}
	if (*count >= MIN_PAIRS_TO_SORT && layout->access->nways > 0)
	{
		int32		key_id = layout->columns[layout->access->ways[0].key_columns[0]].id;

		for (TmPair *pair = pairs; pair < pairs + *count; pair++)
			pair->place = place_of(pair->old.data ? pair->old : pair->new, key_id);
		sort_pairs(pairs, *count);
	}
	return pairs;
}
