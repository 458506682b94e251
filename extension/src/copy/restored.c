/*
 * restored.c
 *		Lets a dump of an enrolled database be restored over that database.
 *
 * pg_dump cannot be told to leave an extension out before version 17.  With
 * --clean its script drops this extension and its schema, and creates both
 * again.  That would take the node out of its deployment in the middle of the
 * restore, and the dump has none of the rows that could bring it back.  So on
 * a primary those three statements are skipped, and the rest of the dump is
 * replicated like any other migration.
 */
#include "postgres.h"

#include "miscadmin.h"
#include "tcop/utility.h"
#include "utils/guc.h"

#include "copy/copy.h"
#include "gate/gate.h"
#include "node/node.h"

static ProcessUtility_hook_type next_process_utility = NULL;

/* Every script of pg_dump's and every session of pg_restore's starts by making these settings. */
static bool
session_restores_a_dump(void)
{
	return !check_function_bodies && strcmp(GetConfigOption("search_path", false, false), "") == 0;
}

static bool
drops_or_creates_tidemark(Node *tree)
{
	if (IsA(tree, DropStmt))
	{
		DropStmt   *drop = (DropStmt *) tree;

		return (drop->removeType == OBJECT_EXTENSION || drop->removeType == OBJECT_SCHEMA) &&
			list_length(drop->objects) == 1 && strcmp(strVal(linitial(drop->objects)), "tidemark") == 0;
	}
	if (IsA(tree, CreateSchemaStmt))
	{
		CreateSchemaStmt *create = (CreateSchemaStmt *) tree;

		return create->schemaname != NULL && create->schemaElts == NIL && strcmp(create->schemaname, "tidemark") == 0;
	}
	return false;
}

static void
process_utility(PlannedStmt *statement, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	if (!tm_internal && drops_or_creates_tidemark(statement->utilityStmt) &&
		session_restores_a_dump() && tm_is_primary() && superuser())
	{
		ereport(WARNING,
				(errmsg("skipping %s for \"tidemark\"", CreateCommandName(statement->utilityStmt)),
				 errdetail("A dump is being restored, and this server stays in its deployment.")));
		return;
	}
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(statement, sql, read_only_tree, context, params, environment, dest, completion);
}

/* The hook must run before the one that captures schema changes. */
void
tm_restored_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = process_utility;
}
