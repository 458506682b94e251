/*
 * needed.c
 *		Which unbuilt indexes a statement may depend on.
 *
 * PostgreSQL passes over an invalid index when it looks for the one that a foreign
 * key, a constraint or a partitioned index is to rest on.  It found a valid one on
 * the primary.  None of those statements reads the index, so on the standby it is
 * marked valid while such a statement is replayed, and then marked back.  No other
 * transaction sees that.
 */
#include "postgres.h"

#include "catalog/index.h"
#include "catalog/namespace.h"
#include "catalog/partition.h"
#include "catalog/pg_class.h"
#include "catalog/pg_inherits.h"
#include "commands/defrem.h"
#include "storage/lmgr.h"
#include "utils/lsyscache.h"

#include "indexes/indexes.h"
#include "schema/schema.h"

/* The tables whose indexes a statement may look at. */
typedef struct Reach
{
	bool		everything;
	List	   *tables;
} Reach;

/* An index that is marked valid for one statement. */
typedef struct Pretence
{
	Oid			index;
	Oid			table;
	TmIndexState real;
} Pretence;

/* Adds a table, or an index's table, with all that lies below it. */
static void
reach_family(Reach *reach, RangeVar *name, bool from_root)
{
	Oid			relid = RangeVarGetRelid(name, NoLock, true);

	if (!OidIsValid(relid))
		return;
	if (OidIsValid(IndexGetRelation(relid, true)))
		relid = IndexGetRelation(relid, false);
	if (from_root && get_rel_relispartition(relid) && get_partition_ancestors(relid) != NIL)
		relid = llast_oid(get_partition_ancestors(relid));
	reach->tables = list_concat(reach->tables, find_all_inheritors(relid, NoLock, NULL));
}

/* For a column, a constraint or a LIKE clause, of CREATE TABLE or ALTER TABLE. */
static void
reach_from_element(Reach *reach, Node *element)
{
	ListCell   *cell;

	if (element == NULL)
		return;
	if (IsA(element, Constraint) && ((Constraint *) element)->contype == CONSTR_FOREIGN)
		reach_family(reach, ((Constraint *) element)->pktable, false);
	else if (IsA(element, TableLikeClause))
		reach_family(reach, ((TableLikeClause *) element)->relation, false);
	else if (IsA(element, ColumnDef))
		foreach(cell, ((ColumnDef *) element)->constraints)
			reach_from_element(reach, lfirst(cell));
}

static void
reach_from_command(Reach *reach, AlterTableStmt *alter, AlterTableCmd *command)
{
	switch (command->subtype)
	{
		case AT_AttachPartition:
			/* Attaching an index counts the valid ones at every level above, to see whether that level is complete. */
			reach_family(reach, castNode(PartitionCmd, command->def)->name, alter->objtype == OBJECT_INDEX);
			break;
		case AT_AlterColumnType:
			/* It makes the column's foreign keys again, in either direction, and keeps the files of indexes that still fit. */
			reach->everything = true;
			break;
		case AT_DetachPartition:
		case AT_DetachPartitionFinalize:
		case AT_DropConstraint:
		case AT_ValidateConstraint:
		case AT_ColumnDefault:
		case AT_SetNotNull:
			break;
		default:
			reach_family(reach, alter->relation, false);
			reach_from_element(reach, command->def);
			break;
	}
}

static bool
is_concurrent(ReindexStmt *reindex)
{
	bool		concurrent = false;
	ListCell   *cell;

	foreach(cell, reindex->params)
		if (strcmp(lfirst_node(DefElem, cell)->defname, "concurrently") == 0)
			concurrent = defGetBoolean(lfirst(cell));
	return concurrent;
}

static void
reach_from_statement(Reach *reach, Node *tree)
{
	ListCell   *cell;

	if (IsA(tree, AlterTableStmt))
	{
		foreach(cell, ((AlterTableStmt *) tree)->cmds)
			reach_from_command(reach, (AlterTableStmt *) tree, lfirst_node(AlterTableCmd, cell));
	}
	else if (IsA(tree, CreateStmt))
	{
		foreach(cell, ((CreateStmt *) tree)->tableElts)
			reach_from_element(reach, lfirst(cell));
	}
	else if (IsA(tree, IndexStmt))
	{
		RangeVar   *table = ((IndexStmt *) tree)->relation;

		if (get_rel_relkind(RangeVarGetRelid(table, NoLock, true)) == RELKIND_PARTITIONED_TABLE)
			reach_family(reach, table, false);
	}
	else if (IsA(tree, DropStmt) && ((DropStmt *) tree)->concurrent)
	{
		/* If it were interrupted, the index would be gone from the twin, and would still be built here. */
		foreach(cell, ((DropStmt *) tree)->objects)
			reach_family(reach, makeRangeVarFromNameList(lfirst(cell)), false);
	}
	else if (IsA(tree, ReindexStmt))
	{
		/* If it were interrupted, the index that it had set aside would still be built, and the twin has no such index. */
		if (((ReindexStmt *) tree)->kind == REINDEX_OBJECT_INDEX && is_concurrent((ReindexStmt *) tree))
			reach_family(reach, ((ReindexStmt *) tree)->relation, false);
	}
	else if (IsA(tree, CreateSchemaStmt))
		reach->everything = ((CreateSchemaStmt *) tree)->schemaElts != NIL;
	else
		reach->everything = tm_scripted_extension(tree) != NULL;
}

/* It errs on the side of too many.  "tree" is a raw parse tree. */
List *
tm_unbuilt_indexes_needed_by(Node *tree)
{
	List	   *indexes = tm_unbuilt_indexes();
	Reach		reach = {0};
	ListCell   *cell;

	if (indexes == NIL)
		return NIL;
	reach_from_statement(&reach, tree);
	foreach(cell, indexes)
		if (!reach.everything && !list_member_oid(reach.tables, IndexGetRelation(lfirst_oid(cell), true)))
			indexes = foreach_delete_current(indexes, cell);
	return indexes;
}

/* Marks valid what the statement may need.  The result is for tm_stop_pretending. */
List *
tm_pretend_built(Node *tree)
{
	List	   *pretences = NIL;
	ListCell   *cell;

	foreach(cell, tm_unbuilt_indexes_needed_by(tree))
	{
		Pretence   *pretence = palloc(sizeof(Pretence));

		pretence->index = lfirst_oid(cell);
		pretence->table = IndexGetRelation(pretence->index, false);

		/* This makes the builder give way, and it may have finished just before. */
		LockRelationOid(pretence->table, ShareUpdateExclusiveLock);
		if (!tm_read_index_state(pretence->index, &pretence->real) || pretence->real.valid)
			continue;

		/* With check_xmin, no query of this transaction plans to read it. */
		tm_set_index_state(pretence->index, (TmIndexState) {.ready = pretence->real.ready,.valid = true,.check_xmin = true});
		pretences = lappend(pretences, pretence);
	}
	return pretences;
}

/*
 * "created" has the addresses of what the statement made.  A change of type drops
 * an index and makes it again, and may give the new one the file of the old.  So
 * where an unbuilt index has gone, the table's new ones count as unbuilt.
 */
void
tm_stop_pretending(List *pretences, List *created)
{
	List	   *doubted_tables = NIL;
	ListCell   *cell;

	foreach(cell, pretences)
	{
		Pretence   *pretence = lfirst(cell);
		TmIndexState pretended;

		if (tm_read_index_state(pretence->index, &pretended))
			tm_set_index_state(pretence->index, pretence->real);
		else
			doubted_tables = lappend_oid(doubted_tables, pretence->table);
	}
	foreach(cell, created)
	{
		ObjectAddress *address = lfirst(cell);

		if (doubted_tables != NIL && address->classId == RelationRelationId &&
			list_member_oid(doubted_tables, IndexGetRelation(address->objectId, true)))
			tm_mark_unbuilt(address->objectId);
	}
}
