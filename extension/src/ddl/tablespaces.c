/*
 * tablespaces.c
 *		Where the standby puts a relation that the primary put in a tablespace.
 *
 * Tablespaces are directories of one machine, so they are not replicated.  The
 * standby uses its own tablespace of that name if it has one that the role may
 * use, and otherwise the database's.  A copy puts everything in the database's.
 */
#include "postgres.h"

#include "catalog/pg_tablespace.h"
#include "commands/tablespace.h"
#include "miscadmin.h"
#include "utils/acl.h"

#include "ddl/ddl.h"

/* pg_global takes no table.  It can be the default on the primary, where the table took its parent's tablespace instead. */
static bool
is_usable(const char *name)
{
	Oid			tablespace = get_tablespace_oid(name, true);

	return tablespace == MyDatabaseTableSpace ||
		(OidIsValid(tablespace) && tablespace != GLOBALTABLESPACE_OID && tm_tablespace_aclcheck(tablespace, ACL_CREATE) == ACLCHECK_OK);
}

/* The value for default_tablespace here.  Naming the database's own would mean the same, but fails for a partitioned table. */
const char *
tm_default_tablespace(const char *name)
{
	return is_usable(name) && get_tablespace_oid(name, true) != MyDatabaseTableSpace ? name : "";
}

static void
forget_if_unusable(char **name)
{
	if (*name == NULL || is_usable(*name))
		return;
	ereport(WARNING, (errmsg("tablespace \"%s\" cannot be used here, so the database's own takes its place", *name)));
	*name = NULL;
}

static void
adapt_each(List *nodes)
{
	ListCell   *cell;

	foreach(cell, nodes)
		tm_adapt_tablespaces(lfirst(cell));
}

/* Takes the tablespaces that cannot be used here out of a parse tree. */
void
tm_adapt_tablespaces(Node *tree)
{
	if (tree == NULL)
		return;
	switch (nodeTag(tree))
	{
		case T_CreateStmt:
			forget_if_unusable(&((CreateStmt *) tree)->tablespacename);
			adapt_each(((CreateStmt *) tree)->tableElts);
			break;
		case T_CreateTableAsStmt:
			forget_if_unusable(&((CreateTableAsStmt *) tree)->into->tableSpaceName);
			break;
		case T_IndexStmt:
			forget_if_unusable(&((IndexStmt *) tree)->tableSpace);
			break;
		case T_Constraint:
			forget_if_unusable(&((Constraint *) tree)->indexspace);
			break;
		case T_ColumnDef:
			adapt_each(((ColumnDef *) tree)->constraints);
			break;
		case T_AlterTableStmt:
			adapt_each(((AlterTableStmt *) tree)->cmds);
			break;
		case T_AlterTableCmd:
			{
				AlterTableCmd *command = (AlterTableCmd *) tree;

				if (command->subtype == AT_SetTableSpace)
				{
					forget_if_unusable(&command->name);
					if (command->name == NULL)
						command->name = get_tablespace_name(MyDatabaseTableSpace);
				}
				tm_adapt_tablespaces(command->def);
				break;
			}
		default:
			break;
	}
}
