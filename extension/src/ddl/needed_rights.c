/*
 * needed_rights.c
 *		Gives back the rights that Tidemark cannot work without.
 *
 * Each server does that for itself, right after a statement that may have taken
 * them.  See tidemark.keep_needed_rights in sql/45_logins.sql.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "tcop/utility.h"

#include "ddl/ddl.h"
#include "gate/gate.h"
#include "node/node.h"

static ProcessUtility_hook_type next_process_utility;

static bool
is_revoke(Node *tree)
{
	return IsA(tree, GrantStmt) && !((GrantStmt *) tree)->is_grant;
}

static bool
may_leave_us_without_rights(Node *tree)
{
	ListCell   *cell;

	if (is_revoke(tree))
		foreach(cell, ((GrantStmt *) tree)->objects)
			if (tm_is_own_grant_target((GrantStmt *) tree, lfirst(cell)))
				return true;
	if (IsA(tree, CreateExtensionStmt)) /* default privileges may give PUBLIC no new function */
		return strcmp(((CreateExtensionStmt *) tree)->extname, "tidemark") == 0;
	return IsA(tree, CreateRoleStmt) && tm_is_our_login(((CreateRoleStmt *) tree)->role);
}

static void
on_process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	Node	   *tree = plan->utilityStmt;

	/* A copy takes all rights on the database only to grant the primary's next. */
	bool		of_database = is_revoke(tree) && ((GrantStmt *) tree)->objtype == OBJECT_DATABASE && !tm_internal;

	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(plan, source, read_only_tree, context, params, environment, dest, completion);
	if (!creating_extension && (of_database || may_leave_us_without_rights(tree)) && tm_catalog_updated())
	{
		CommandCounterIncrement();
		(void) tm_query("SELECT tidemark.keep_needed_rights($1)::text", false, 1, &(TmArgument) {BOOLOID, BoolGetDatum(of_database)});
	}
}

void
tm_needed_rights_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
