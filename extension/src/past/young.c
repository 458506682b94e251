/*
 * young.c
 *		Shows a column as NULL at a sync point that is older than it.
 *
 * A column that was added with a birth value has that value in every row and
 * every past image, so history alone would show it before it existed.  The
 * table's former definitions say when it came.
 */
#include "postgres.h"

#include "access/table.h"
#include "catalog/pg_inherits.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"

#include "past/past.h"

PG_FUNCTION_INFO_V1(tidemark_at_column);

/* What one call of at_column() in a query last found out. */
typedef struct Answer
{
	Oid			member;
	int64		d;
	bool		is_young;
} Answer;

static bool
has_births(TmLayout *layout)
{
	for (int i = 0; layout != NULL && i < layout->ncolumns; i++)
		if (layout->columns[i].birth.data != NULL)
			return true;
	return false;
}

/* The highest column id that a table had at u.  If its definition has not changed since, the highest that there can be. */
static int32
last_column_at(Oid relid, int64 u, Snapshot snapshot)
{
	HeapTuple	row = tm_first_after("former_definitions", "former_definitions_pkey", Int64GetDatum(tm_id_at(relid, u, snapshot)), u, snapshot);
	Relation	definitions;
	Datum		definition;
	bool		is_created;
	JsonbValue *last;

	if (row == NULL)
		return PG_INT32_MAX;
	definitions = table_open(row->t_tableOid, AccessShareLock);
	definition = heap_getattr(row, get_attnum(row->t_tableOid, "definition"), RelationGetDescr(definitions), &is_created);
	last = is_created ? NULL : getKeyJsonValueFromContainer(&DatumGetJsonbP(definition)->root, "last_column_id", strlen("last_column_id"), NULL);
	table_close(definitions, AccessShareLock);
	return last ? DatumGetInt32(DirectFunctionCall1(numeric_int4, NumericGetDatum(last->val.numeric))) : 0;
}

List *
tm_columns_born_since(Relation rel, int64 u, Snapshot snapshot)
{
	TmLayout   *layout = tm_layout(rel);
	int32		last = has_births(layout) ? last_column_at(RelationGetRelid(rel), u, snapshot) : PG_INT32_MAX;
	List	   *attnums = NIL;

	for (int i = 0; last != PG_INT32_MAX && i < layout->ncolumns; i++)
		if (layout->columns[i].birth.data != NULL && layout->columns[i].id > last)
			attnums = lappend_int(attnums, layout->columns[i].index + 1);
	return attnums;
}

/* The same for one member of a table's family, by the numbers that the columns have in that table. */
static List *
young_columns_of(Oid relid, Oid member, int64 u, Snapshot snapshot)
{
	Relation	rel = table_open(member, AccessShareLock);
	List	   *attnums = NIL;
	ListCell   *cell;

	foreach(cell, tm_columns_born_since(rel, u, snapshot))
		attnums = lappend_int(attnums, get_attnum(relid, get_attname(member, lfirst_int(cell), false)));
	table_close(rel, AccessShareLock);
	return attnums;
}

/*
 * A plan has the columns of the newest catalog, and may outlive its transaction.  So this
 * reads our tables as they are now, and not with that transaction's snapshot.
 */
List *
tm_young_columns(Oid relid)
{
	int64		oldest = tm_oldest_batch(NULL);
	List	   *attnums = NIL;
	ListCell   *cell;

	foreach(cell, find_all_inheritors(relid, AccessShareLock, NULL))
		attnums = list_concat_unique_int(attnums, young_columns_of(relid, lfirst_oid(cell), oldest, NULL));
	return attnums;
}

/* at_column(value, d, member, column_name) gives the value, unless that column of the table is younger than d. */
Datum
tidemark_at_column(PG_FUNCTION_ARGS)
{
	Answer	   *last = fcinfo->flinfo->fn_extra;
	Oid			member = PG_GETARG_OID(2);
	int64		d = PG_GETARG_INT64(1);

	if (last == NULL)
		last = fcinfo->flinfo->fn_extra = MemoryContextAllocZero(fcinfo->flinfo->fn_mcxt, sizeof(Answer));
	if (last->member != member || last->d != d)
	{
		List	   *young = young_columns_of(member, member, tm_batch_of_marker(d), GetActiveSnapshot());

		*last = (Answer) {member, d, list_member_int(young, get_attnum(member, NameStr(*PG_GETARG_NAME(3))))};
	}
	if (last->is_young)
		PG_RETURN_NULL();
	return PG_GETARG_DATUM(0);
}
