/*
 * members.c
 *		Refuses changes to an extension's objects that no copy could reproduce.
 *
 * pg_dump leaves out the members of an extension, and trusts its script to make
 * them again.  The stream would carry a change to one, but the next copy or base
 * backup would lack it, and could not even be loaded if a table's columns differ.
 * A copy does make up for a member's owner, privileges, indexes and triggers.
 */
#include "postgres.h"

#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_extension.h"
#include "commands/extension.h"

#include "schema/schema.h"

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
