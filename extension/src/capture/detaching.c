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
#include "miscadmin.h"
#include "storage/lock.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "capture/capture.h"
#include "ddl/ddl.h"

/* The rows of pg_inherits for replicated partitions that are being detached. */
static List *
pending_links(void)
{
	Relation	inherits = table_open(InheritsRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(inherits, InvalidOid, false, NULL, 0, NULL);
	List	   *links = NIL;
	HeapTuple	tuple;

	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_inherits link = (Form_pg_inherits) GETSTRUCT(tuple);

		if (link->inhdetachpending && tm_object_scope(RelationRelationId, link->inhrelid) == TM_REPLICATED)
			links = lappend(links, heap_copytuple(tuple));
	}
	systable_endscan(scan);
	table_close(inherits, AccessShareLock);
	return links;
}

/* The replicated partitions that are being detached, with their own partitions. */
List *
tm_half_detached_tables(void)
{
	List	   *tables = NIL;
	ListCell   *cell;

	foreach(cell, pending_links())
		tables = list_concat(tables, find_all_inheritors(((Form_pg_inherits) GETSTRUCT((HeapTuple) lfirst(cell)))->inhrelid, NoLock, NULL));
	return tables;
}

static bool
is_locked_for_change(Oid table)
{
	LOCKTAG		tag;

	SET_LOCKTAG_RELATION(tag, MyDatabaseId, table);
#if PG_VERSION_NUM >= 170000
	return LockHeldByMe(&tag, ShareUpdateExclusiveLock, true);
#else
	for (LOCKMODE mode = ShareUpdateExclusiveLock; mode <= MaxLockMode; mode++)
		if (LockHeldByMe(&tag, mode))
			return true;
	return false;
#endif
}

/*
 * The second half makes a column or a constraint the partition's own if the parent
 * has one of that name.  Any other stays inherited from nothing, and pg_dump omits it.
 */
static bool
inherits_what_parent_lacks(Form_pg_inherits link)
{
	TmArgument	args[] = {{OIDOID, ObjectIdGetDatum(link->inhrelid)}, {OIDOID, ObjectIdGetDatum(link->inhparent)}};

	return tm_query("SELECT min(name::text) FROM ("
					"(SELECT attname FROM pg_attribute WHERE attrelid = $1 AND NOT attislocal AND NOT attisdropped"
					" EXCEPT SELECT attname FROM pg_attribute WHERE attrelid = $2) UNION "
					"(SELECT conname FROM pg_constraint WHERE conrelid = $1 AND NOT conislocal AND contype = 'c'"
					" EXCEPT SELECT conname FROM pg_constraint WHERE conrelid = $2)) lacking (name)", true, 2, args) != 0;
}

/* Checks a statement that may have changed the parent of such a partition.  TRUNCATE is safe, since it is logged table by table. */
static void
check_parents(TmStatement *statement)
{
	Node	   *tree = statement->tree;
	ListCell   *cell;

	if (tm_is_concurrent(tree) ||
		!(IsA(tree, AlterTableStmt) || IsA(tree, RenameStmt) || IsA(tree, IndexStmt) || IsA(tree, CreateStmt) || IsA(tree, CreateSchemaStmt)))
		return;
	foreach(cell, pending_links())
	{
		HeapTuple	tuple = lfirst(cell);
		Form_pg_inherits link = (Form_pg_inherits) GETSTRUCT(tuple);

		if (!is_locked_for_change(link->inhparent))
			continue;
		/* For a snapshot that is older than the detach, the parent still has the partition. */
		if (!ActiveSnapshotSet() || XidInMVCCSnapshot(HeapTupleHeaderGetXmin(tuple->t_data), GetActiveSnapshot()))
			ereport(ERROR,
					(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
					 errmsg("the detach of \"%s\" began after this statement's snapshot was taken", get_rel_name(link->inhrelid)),
					 errhint("Run the transaction again.")));
		if (inherits_what_parent_lacks(link))
			statement->half_detached_reached = lappend_oid(statement->half_detached_reached, link->inhrelid);
	}
}

/* Notes what the statement does to such a table, when it is about to drop an object or has added or altered one. */
void
tm_note_half_detached(TmStatement *statement, Oid class, Oid object, int column, bool drops)
{
	Oid			table = InvalidOid;

	if (class == RelationRelationId && drops && column == 0 && list_member_oid(statement->half_detached, object))
		statement->also_dropped = lappend(statement->also_dropped,
										  quote_qualified_identifier(get_namespace_name(get_rel_namespace(object)), get_rel_name(object)));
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

	check_parents(statement);
	foreach(cell, statement->half_detached_reached)
		if (get_rel_name(lfirst_oid(cell)) != NULL)
			tm_refuse(psprintf("a change to a column, index, constraint or trigger of \"%s\" while it is being detached", get_rel_name(lfirst_oid(cell))),
					  "The standby has detached the partition already, so a statement on its parent does not reach it there.",
					  "Let the detach finish first. If it was interrupted, run ALTER TABLE ... DETACH PARTITION ... FINALIZE.");
}
