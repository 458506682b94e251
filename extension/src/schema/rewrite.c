/*
 * rewrite.c
 *		Sends a rewritten table's rows from the WAL that the rewrite writes anyway.
 *
 * ALTER TABLE first changes the catalogs, then inserts every row into a
 * transient table, and last swaps the files of the two.  Those inserts can be
 * decoded like any others.  They belong to the table's new generation, so the
 * schema change is logged ahead of them: when the first transient table is
 * created.  Nothing that the standby needs changes after that moment.
 *
 * Where that is not certain, the change is logged at the end of the statement
 * as usual, and the table is then read and logged as deltas.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "utils/evtcache.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "rows/rows.h"
#include "schema/schema.h"

/* Is the statement's effect on the catalogs complete, before it has rewritten anything? */
static bool
is_complete_before_rewriting(TmChange *change, TmStatement *statement)
{
	ListCell   *cell;

	/* An event trigger may change the schema again, or this statement may be the doing of one. */
	if (EventCacheLookup(EVT_DDLCommandStart) != NIL || EventCacheLookup(EVT_DDLCommandEnd) != NIL ||
		EventCacheLookup(EVT_SQLDrop) != NIL || EventCacheLookup(EVT_TableRewrite) != NIL || !statement->is_outermost)
		return false;

	/* The rewrite itself revives invalid indexes, and changes whether the table is logged. */
	if (change->invalid_indexes != 0 || tm_has_subcommand(statement->tree, AT_SetLogged) || tm_has_subcommand(statement->tree, AT_SetUnLogged))
		return false;

	/* Logging the change may have to read a table that keeps its rows, and until its rewrite they do not fit its columns. */
	if (!statement->empties_family)
		return false;

	/* A new column's sequence is tied to it last. */
	foreach(cell, statement->created)
		if (((ObjectAddress *) lfirst(cell))->classId == RelationRelationId &&
			get_rel_relkind(((ObjectAddress *) lfirst(cell))->objectId) == RELKIND_SEQUENCE)
			return false;
	return true;
}

/* The output plugin sees each transient table's row of pg_class as it was, so that is where the mark goes. */
static void
mark_as_sent(Oid transient)
{
	Relation	classes = table_open(RelationRelationId, RowExclusiveLock);
	HeapTuple	row = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(transient));

	((Form_pg_class) GETSTRUCT(row))->relreplident = TM_SENT_REWRITE;
	CatalogTupleUpdate(classes, &row->t_self, row);
	table_close(classes, RowExclusiveLock);
	CommandCounterIncrement();
}

/* For a relation that has just been created: the table that ALTER TABLE is about to rewrite into it, or InvalidOid. */
Oid
tm_rewritten_into(TmStatement *statement, Oid relid)
{
	Relation	rel = IsA(statement->tree, AlterTableStmt) ? RelationIdGetRelation(relid) : NULL;
	Oid			rewritten = InvalidOid;

	if (rel != NULL)
	{
		if (rel->rd_rel->relkind == RELKIND_RELATION)
			rewritten = rel->rd_rel->relrewrite;
		RelationClose(rel);
	}
	return rewritten;
}

/* Must the change be logged now, ahead of this table's rewrite? */
bool
tm_logs_ahead_of_rewrite(TmChange *change, TmStatement *statement, Oid relid)
{
	TmGeneration *generation = tm_generation_of(change, relid);

	return !change->announced && generation != NULL && generation->rows == TM_ROWS_SENT &&
		is_complete_before_rewriting(change, statement);
}

/* Has the decoder send what is inserted into the transient table, if the standby is waiting for this table's rows. */
void
tm_send_rewrite(TmChange *change, Oid relid, Oid transient)
{
	if (!change->announced || !tm_discards_rows(change, relid))
		return;
	Assert(list_member_oid(change->filled, relid));
	CommandCounterIncrement();
	mark_as_sent(transient);
	tm_generation_of(change, relid)->is_in_wal = true;
}
