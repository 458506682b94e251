/*
 * generation.c
 *		Ends a large table's id, instead of logging its rows as deleted.
 *
 * Sums, folding, history and the archive all add and subtract images by table
 * id.  A statement that removes a table's rows without logging them must
 * therefore end that id.  The change lists it as "dropped" and as "discarded".
 * If the table goes on, it does so under a new id: its next "generation".
 */
#include "postgres.h"

#include "access/table.h"
#include "access/transam.h"
#include "catalog/pg_am.h"
#include "catalog/pg_type.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "admit/admit.h"
#include "capture/capture.h"
#include "image/image.h"
#include "node/node.h"
#include "tables/tables.h"

typedef struct Generation
{
	Oid			relid;
	int64		id;
	int			locks;			/* that the standby needs for its indexes and its TOAST table */
} Generation;

/*
 * The standby prints the values in former files, and in dropped columns, for as long as
 * it keeps history, and with the catalog of that later time.  So their text may depend
 * only on what past/aside.c watches: the type itself, its functions, and an enum's labels.
 * The text of a composite value, or of one that names an object or a row, can change
 * with almost any statement.
 */
bool
tm_has_lasting_text(Oid type)
{
	ListCell   *cell;

	foreach(cell, tm_types_within(type))
	{
		Oid			part = lfirst_oid(cell);

		switch (get_typtype(part))
		{
			case TYPTYPE_BASE:
				if (tm_is_name_type(part) || (part >= FirstNormalObjectId && tm_input_may_query(part) && !tm_is_of_postgis(part)))
					return false;
				break;
			case TYPTYPE_DOMAIN:
			case TYPTYPE_ENUM:
			case TYPTYPE_MULTIRANGE:
			case TYPTYPE_RANGE:
				break;
			default:
				return false;
		}
	}
	return true;
}

static bool
can_be_set_aside(Relation rel)
{
	TmLayout   *layout = tm_require_layout(rel);

	for (int i = 0; i < layout->ncolumns; i++)
		if (!tm_has_lasting_text(layout->columns[i].type))
			return false;
	return rel->rd_rel->relam == HEAP_TABLE_AM_OID;
}

/*
 * Is this server the only other place that has the rows of some sync points?  A statement
 * then logs all that it destroys, unless the session has asked that no table count as small.
 */
bool
tm_twin_needs_old_rows(void)
{
	return !tm_nothing_is_small() &&
		tm_query("SELECT max('yes') FROM tidemark.unbased_twin JOIN tidemark.node USING (reign)", true, 0, NULL) != 0;
}

/* For a tracked table that the caller has locked. */
bool
tm_can_end_generation(Oid relid)
{
	Relation	rel = table_open(relid, NoLock);
	bool		can = !tm_is_small_table(relid) && can_be_set_aside(rel);

	table_close(rel, NoLock);
	return can;
}

/* Has the standby set such a table's files aside before the change.  The caller lists the table as emptied. */
void
tm_end_generation(TmChange *change, Oid relid)
{
	MemoryContext caller = MemoryContextSwitchTo(change->memory);
	Relation	rel = table_open(relid, NoLock);
	Generation *generation = palloc(sizeof(Generation));

	*generation = (Generation) {relid, tm_table_id(relid), list_length(RelationGetIndexList(rel)) + 2};
	change->generations = lappend(change->generations, generation);
	table_close(rel, NoLock);
	MemoryContextSwitchTo(caller);
}

/* What a report shows for a change that only truncates.  Nobody runs it. */
char *
tm_truncation_sql(TmChange *change)
{
	StringInfo	sql = makeStringInfo();
	ListCell   *cell;

	foreach(cell, change->generations)
	{
		Oid			relid = ((Generation *) lfirst(cell))->relid;

		appendStringInfo(sql, "%s ONLY %s", sql->len == 0 ? "TRUNCATE" : ",",
						 quote_qualified_identifier(get_namespace_name(get_rel_namespace(relid)), get_rel_name(relid)));
	}
	return sql->data;
}

/* Gives the tables that go on their new ids, and adds the member "discarded".  The result is the locks that it costs the standby. */
int
tm_put_discarded(StringInfo json, TmChange *change)
{
	int			locks = 0;
	ListCell   *cell;

	foreach(cell, change->generations)
	{
		Generation *generation = lfirst(cell);

		appendStringInfo(json, "%s{\"id\":\"" INT64_FORMAT "\"", locks == 0 ? ",\"discarded\":[" : ",", generation->id);
		if (tm_in_scope(generation->relid) && tm_table_id(generation->relid) == generation->id)
		{
			int64		next = tm_clock_tick();

			/* A table that is gone keeps its id for now, and is listed like any other. */
			change->retired = lappend(change->retired, psprintf("\"" INT64_FORMAT "\"", generation->id));
			tm_renumber(generation->id, next);
			appendStringInfo(json, ",\"next\":\"" INT64_FORMAT "\"", next);
		}
		appendStringInfoString(json, lnext(change->generations, cell) ? "}" : "}]");
		locks += generation->locks;
	}
	return locks;
}
