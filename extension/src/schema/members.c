/*
 * members.c
 *		The objects that belong to extensions.
 *
 * pg_dump leaves out the members of an extension, and trusts its script to make
 * them again.  The stream would carry a change to one, but the next copy or base
 * backup would lack it, and could not even be loaded if a table's columns differ.
 * So such changes are refused.  A copy does make up for a member's owner,
 * privileges, indexes and triggers.
 */
#include "postgres.h"

#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_extension.h"
#include "commands/extension.h"
#include "fmgr.h"
#include "utils/inval.h"

#include "schema/schema.h"

PG_FUNCTION_INFO_V1(tidemark_announce_extension_tables);

/*
 * An extension may cache one of its tables, and have a trigger announce each
 * change: pg_cron does so with its jobs.  A standby fires no triggers, so the
 * transaction that promotes it announces all such tables, in the same way.
 */
Datum
tidemark_announce_extension_tables(PG_FUNCTION_ARGS)
{
	ListCell   *cell;

	foreach(cell, tm_query_oids("SELECT ARRAY(SELECT objid FROM tidemark.tables JOIN pg_depend"
								" ON classid = $1 AND objid = relid WHERE deptype = 'e')", RelationRelationId))
		CacheInvalidateRelcacheByRelid(lfirst_oid(cell));
	PG_RETURN_VOID();
}

static bool
changes_shape(AlterTableStmt *alter)
{
	ListCell   *cell;

	foreach(cell, alter->cmds)
	{
		switch (lfirst_node(AlterTableCmd, cell)->subtype)
		{
			case AT_AddColumn:
			case AT_DropColumn:
			case AT_AlterColumnType:
			case AT_ColumnDefault:
			case AT_SetNotNull:
			case AT_DropNotNull:
			case AT_AddConstraint:
			case AT_DropConstraint:
			case AT_SetLogged:
			case AT_SetUnLogged:
				return true;
			default:
				break;
		}
	}
	return false;
}

/* The relation whose name or columns the statement would change, or NULL. */
static RangeVar *
reshaped_relation(Node *tree)
{
	if (IsA(tree, AlterTableStmt))
		return changes_shape((AlterTableStmt *) tree) ? ((AlterTableStmt *) tree)->relation : NULL;
	if (IsA(tree, RenameStmt) && (((RenameStmt *) tree)->renameType == OBJECT_TABLE || ((RenameStmt *) tree)->renameType == OBJECT_COLUMN))
		return ((RenameStmt *) tree)->relation;
	if (IsA(tree, AlterObjectSchemaStmt))
		return ((AlterObjectSchemaStmt *) tree)->relation;
	return NULL;
}

/* For a statement on the primary that is about to run. */
void
tm_check_extension_members(Node *tree)
{
	const char *detail = "A copy and a restore make an extension's objects by running its script, as pg_dump does, so they would lack this change.";
	RangeVar   *relation = reshaped_relation(tree);
	Oid			extension = InvalidOid;

	if (creating_extension)
		return;
	if (IsA(tree, AlterExtensionContentsStmt))
		extension = get_extension_oid(((AlterExtensionContentsStmt *) tree)->extname, true);
	else if (relation != NULL)
		extension = getExtensionOfObject(RelationRelationId, RangeVarGetRelid(relation, NoLock, true));
	if (OidIsValid(extension) && tm_object_scope(ExtensionRelationId, extension) == TM_REPLICATED)
		tm_refuse(psprintf("a change to the objects of extension \"%s\"", get_extension_name(extension)), detail,
				  "Make the change in an update script of the extension, or use objects of your own.");
}
