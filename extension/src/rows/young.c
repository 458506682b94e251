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
#include "catalog/pg_type.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"

#include "rows/past.h"
#include "schema/schema.h"

PG_FUNCTION_INFO_V1(tidemark_at_column);

/* What one call of at_column() in a query last found out. */
typedef struct Answer
{
	Oid			member;
	int64		d;
	bool		is_young;
} Answer;

/* With 0 for u, it means the oldest batch that can still be read. */
List *
tm_columns_born_since(TmLayout *layout, int64 u)
{
	TmArgument	args[] = {{INT8OID, Int64GetDatum(layout->id)}, {INT8OID, Int64GetDatum(u)}};
	List	   *indexes = NIL;
	Datum		last_then;

	if (!layout->has_births)
		return NIL;

	last_then = tm_query("SELECT (SELECT coalesce(definition->>'last_column_id', '0') FROM tidemark.former_definitions"
						 " WHERE table_id = ANY ((SELECT tidemark.lineage($1))::bigint[])"
						 " AND u > coalesce(nullif($2, 0), (SELECT min(u) FROM tidemark.batches))"
						 " ORDER BY u, table_id LIMIT 1)", true, lengthof(args), args);

	/* Former definitions are pruned with history, which the reader's snapshot may still show. */
	if (u != 0)
		UnregisterSnapshot(tm_fresh_snapshot(u));
	for (TmColumn *column = layout->columns; last_then != 0 && column < layout->columns + layout->ncolumns; column++)
		if (column->birth.data != NULL && column->id > pg_strtoint32(TextDatumGetCString(last_then)))
			indexes = lappend_int(indexes, column->index);
	return indexes;
}

static List *
young_attnums(Oid relid, Oid member, int64 u)
{
	Relation	rel = table_open(member, AccessShareLock);
	TmLayout   *layout = tm_layout(rel);
	List	   *attnums = NIL;
	ListCell   *cell;

	foreach(cell, layout ? tm_columns_born_since(layout, u) : NIL)
		attnums = lappend_int(attnums, get_attnum(relid, get_attname(member, lfirst_int(cell) + 1, false)));
	table_close(rel, NoLock);
	return attnums;
}

List *
tm_young_columns(Oid relid)
{
	List	   *attnums = NIL;
	ListCell   *cell;

	foreach(cell, find_all_inheritors(relid, AccessShareLock, NULL))
		attnums = list_concat_unique_int(attnums, young_attnums(relid, lfirst_oid(cell), 0));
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
		AttrNumber	attnum = get_attnum(member, NameStr(*PG_GETARG_NAME(3)));

		*last = (Answer) {member, d, attnum > 0 && list_member_int(young_attnums(member, member, tm_batch_of_marker(d)), attnum)};
	}
	if (last->is_young)
		PG_RETURN_NULL();
	return PG_GETARG_DATUM(0);
}
