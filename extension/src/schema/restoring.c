/*
 * restoring.c
 *		What a statement needs changed to run in a restore.
 *
 * A restore replays the statements that history has kept, and loads the rows
 * only after the last of them.  So a statement finds every table empty, and
 * carries no password.
 */
#include "postgres.h"

#include "schema/schema.h"

/* History has PASSWORD NULL in place of every password, which would erase the one that the role has here. */
static List *
without_password(List *options)
{
	ListCell   *cell;

	foreach(cell, options)
		if (strcmp(lfirst_node(DefElem, cell)->defname, "password") == 0)
			options = foreach_delete_current(options, cell);
	return options;
}

/* The statement without its password, or NULL if nothing is left of it. */
Node *
tm_keep_passwords(Node *tree)
{
	if (IsA(tree, CreateRoleStmt))
		((CreateRoleStmt *) tree)->options = without_password(((CreateRoleStmt *) tree)->options);
	if (IsA(tree, AlterRoleStmt))
	{
		AlterRoleStmt *alter = (AlterRoleStmt *) tree;

		/* A role that may change its own password may not run an empty ALTER ROLE. */
		alter->options = without_password(alter->options);
		if (alter->options == NIL)
			return NULL;
	}
	return tree;
}
