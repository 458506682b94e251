/*
 * drops.c
 *		Drops a column of a large table without logging its rows.
 *
 * The checksum of a table with a binding has a share for each column, so the standby
 * can take a column out of it.  The change lists such columns as "unlogged_drops".
 * apply/dropped.c says how the standby still shows their values at earlier sync points.
 */
#include "postgres.h"

#include "access/table.h"
#include "catalog/pg_am.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "admit/admit.h"
#include "capture/capture.h"
#include "image/image.h"
#include "tables/tables.h"

typedef struct UnloggedDrop
{
	Oid			relid;
	int32		column_id;
	TmForm	   *form;			/* of the table just before */
} UnloggedDrop;

/* The standby must be able to print the values later, and to parse the birth value, which a domain's check could come to refuse. */
static bool
can_stay_hidden(TmColumn *column)
{
	ListCell   *cell;

	foreach(cell, tm_types_within(column->type))
		if (get_typtype(lfirst_oid(cell)) == TYPTYPE_DOMAIN)
			return false;
	return tm_has_lasting_text(column->type);
}

/* False if the column's values must be logged after all. */
bool
tm_drop_unlogged(TmChange *change, Oid relid, AttrNumber attnum)
{
	Relation	rel = table_open(relid, NoLock);
	TmLayout   *layout = tm_require_layout(rel);
	TmColumn   *column = NULL;
	bool		unlogged;

	for (int i = 0; i < layout->ncolumns; i++)
		if (layout->columns[i].index == attnum - 1)
			column = &layout->columns[i];

	/* A restore takes the column out of all older images.  Those that omit values must keep the key of their time. */
	unlogged = column != NULL && layout->has_binding && !list_member_int(tm_identity_of(relid)->ever_bound, column->id) &&
		!creating_extension && rel->rd_rel->relam == HEAP_TABLE_AM_OID && !tm_is_small_table(relid) &&
		can_stay_hidden(column) && !tm_twin_needs_old_rows();
	if (unlogged)
	{
		MemoryContext caller = MemoryContextSwitchTo(change->memory);
		UnloggedDrop *drop = palloc(sizeof(UnloggedDrop));

		*drop = (UnloggedDrop) {relid, column->id, tm_form_of(rel)};
		change->unlogged_drops = lappend(change->unlogged_drops, drop);
		MemoryContextSwitchTo(caller);
	}
	table_close(rel, NoLock);
	return unlogged;
}

/*
 * Rows that a change logs before its statements reach the standby while that still has
 * every column.  This gives the form in which to log them, or NULL for the present one.
 */
TmForm *
tm_form_before_drops(TmChange *change, Oid relid)
{
	ListCell   *cell;

	foreach(cell, change->unlogged_drops)
		if (((UnloggedDrop *) lfirst(cell))->relid == relid)
			return ((UnloggedDrop *) lfirst(cell))->form;
	return NULL;
}

/* A table that the change has gone on to empty loses no values. */
void
tm_put_unlogged_drops(StringInfo json, TmChange *change)
{
	int			count = 0;
	ListCell   *cell;

	foreach(cell, change->unlogged_drops)
	{
		UnloggedDrop *drop = lfirst(cell);

		if (!list_member_oid(change->emptied, drop->relid))
			appendStringInfo(json, "%s{\"id\":\"" INT64_FORMAT "\",\"column\":\"%d\"}",
							 count++ == 0 ? ",\"unlogged_drops\":[" : ",", drop->form->layout->id, drop->column_id);
	}
	if (count > 0)
		appendStringInfoChar(json, ']');
}
