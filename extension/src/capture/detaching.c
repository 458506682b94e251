/*
 * detaching.c
 *		Statements that meet a partition whose concurrent detach is not finished.
 *
 * The standby detaches a partition wholly as soon as the first half of DETACH
 * PARTITION ... CONCURRENTLY commits.  On the primary the partition keeps its ties
 * to the parent until the second half, which a cancel can put off for ever.  So
 * a statement on the parent can reach the partition here, and cannot there.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/index.h"
#include "catalog/pg_class.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_trigger.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

#include "capture/capture.h"
#include "ddl/ddl.h"

/* The replicated partitions that are being detached, with their own partitions. */
List *
tm_half_detached_tables(void)
{
	Relation	inherits = table_open(InheritsRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(inherits, InvalidOid, false, NULL, 0, NULL);
	List	   *tables = NIL;
	HeapTuple	tuple;

	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_inherits link = (Form_pg_inherits) GETSTRUCT(tuple);

		if (link->inhdetachpending && tm_object_scope(RelationRelationId, link->inhrelid) == TM_REPLICATED)
			tables = list_concat(tables, find_all_inheritors(link->inhrelid, NoLock, NULL));
	}
	systable_endscan(scan);
	table_close(inherits, AccessShareLock);
	return tables;
}

/* Notes what the statement does to such a table, when it is about to drop an object or has added or altered one. */
void
tm_note_half_detached(TmStatement *statement, Oid class, Oid object, int column, bool drops)
{
	Oid			table = InvalidOid;

	if (class == RelationRelationId && drops && column == 0 && list_member_oid(statement->half_detached, object))
		statement->also_dropped = lappend(statement->also_dropped,
										  quote_qualified_identifier(get_namespace_name(get_rel_namespace(object)), get_rel_name(object)));
	/* ALTER TABLE of the parent reaches the columns if its snapshot is older than the detach. */
	else if (class == RelationRelationId && column != 0 && IsA(statement->tree, AlterTableStmt))
		table = object;
	else if (class == RelationRelationId && drops)
		table = IndexGetRelation(object, true);
	else if (class == TriggerRelationId && drops)
		table = tm_owner_of(class, object, &class);
	else if (class == ConstraintRelationId)
	{
		HeapTuple	tuple = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(object));

		table = tuple ? ((Form_pg_constraint) GETSTRUCT(tuple))->conrelid : InvalidOid;
	}
	if (list_member_oid(statement->half_detached, table))
		statement->half_detached_reached = list_append_unique_oid(statement->half_detached_reached, table);
}

/* A table that was dropped whole is dropped on the standby by name.  For a part of one there is no such statement. */
void
tm_check_half_detached(TmStatement *statement)
{
	ListCell   *cell;

	foreach(cell, statement->half_detached_reached)
		if (get_rel_name(lfirst_oid(cell)) != NULL)
			tm_refuse(psprintf("a change to a column, index, constraint or trigger of \"%s\" while it is being detached", get_rel_name(lfirst_oid(cell))),
					  "The standby has detached the partition already, so a statement on its parent does not reach it there.",
					  "Let the detach finish first. If it was interrupted, run ALTER TABLE ... DETACH PARTITION ... FINALIZE.");
}
