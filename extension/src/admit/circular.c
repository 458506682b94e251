/*
 * circular.c
 *		Refuses a table of an extension whose rows are needed to read its rows.
 *
 * An extension's type may look things up in the extension's tables, as PostGIS's
 * geography does.  If such a table has a column of that very type, as that of the
 * extension "unit" has, its rows can be stored only in one particular order.  A
 * batch, a copy and a restore keep none, so all three would fail.
 */
#include "postgres.h"

#include "access/transam.h"
#include "catalog/dependency.h"
#include "catalog/pg_class.h"
#include "executor/executor.h"

#include "admit/admit.h"
#include "gate/gate.h"
#include "image/image.h"

/* The table whose value is being read back, and whether a query has read that table meanwhile. */
static Oid	watched;
static bool was_read;

void
tm_circular_before_query(QueryDesc *query)
{
	if (OidIsValid(watched) && list_member_oid(query->plannedstmt->relationOids, watched))
		was_read = true;
}

static bool
reads_own_table(Relation rel, TmColumn *column, Datum value)
{
	watched = RelationGetRelid(rel);
	was_read = false;
	PG_TRY();
	{
		int			gate = tm_gate_enter(rel->rd_rel->relowner);

		(void) tm_fix_settings();
		(void) tm_value_reads_back(column, value);
		tm_gate_leave(gate);
	}
	PG_FINALLY();
	{
		watched = InvalidOid;
	}
	PG_END_TRY();
	return was_read;
}

bool
tm_may_be_circular(Relation rel)
{
	TmLayout   *layout = tm_layout(rel);

	for (int i = 0; layout != NULL && i < layout->ncolumns; i++)
		if (layout->columns[i].type >= FirstNormalObjectId)
			return OidIsValid(getExtensionOfObject(RelationRelationId, RelationGetRelid(rel)));
	return false;
}

void
tm_check_circular(Relation rel, TupleTableSlot *slot)
{
	TmLayout   *layout = tm_require_layout(rel);
	TmRow		row = tm_row_of(slot);

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->type >= FirstNormalObjectId && !row.nulls[column->index] && reads_own_table(rel, column, row.values[column->index]))
			tm_refuse_row(rel, psprintf("Column \"%s\" cannot be read back from its text without other rows of the same table.",
										NameStr(TupleDescAttr(RelationGetDescr(rel), column->index)->attname)),
						  "Put the extension, and the tables that use its types, in a schema that is in exclude_schemas.");
}
