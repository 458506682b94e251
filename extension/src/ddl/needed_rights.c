/*
 * needed_rights.c
 *		Gives back the rights that Tidemark cannot work without.
 *
 * Each server does that for itself, right after a statement that may have taken
 * them.  See tidemark.keep_needed_rights in sql/45_logins.sql.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_type.h"
#include "commands/dbcommands.h"
#include "commands/extension.h"
#include "miscadmin.h"
#include "parser/parser.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"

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

static bool
names_our_database(GrantStmt *statement)
{
	ListCell   *cell;

	foreach(cell, statement->objects)
		if (strcmp(strVal(lfirst(cell)), tm_database) == 0)
			return true;
	return false;
}

/* Another database has no function of ours.  The grant is not captured, since the standby makes its own as it replays the REVOKE. */
static void
keep_connect_from_elsewhere(void)
{
	static const char *const logins[] = {"tidemark_peer", "tidemark_lease"};
	Oid			user;
	int			security;

	GetUserIdAndSecContext(&user, &security);
	SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security | SECURITY_LOCAL_USERID_CHANGE);
	for (int i = 0; i < lengthof(logins); i++)
	{
		Oid			role = get_role_oid(logins[i], true);
		char	   *grant = psprintf("GRANT CONNECT ON DATABASE %s TO %s", quote_identifier(tm_database), logins[i]);

		CommandCounterIncrement();
		if (OidIsValid(role) &&
			!DatumGetBool(DirectFunctionCall3(has_database_privilege_id_name, ObjectIdGetDatum(role),
											  CStringGetTextDatum(tm_database), CStringGetTextDatum("CONNECT"))))
			ExecuteGrantStmt(castNode(GrantStmt, linitial_node(RawStmt, raw_parser(grant, RAW_PARSE_DEFAULT))->stmt));
	}
	SetUserIdAndSecContext(user, security);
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
	if (of_database && get_database_oid(tm_database, true) != MyDatabaseId)
	{
		if (tm_mode() != TM_UNENROLLED && names_our_database((GrantStmt *) tree))
			keep_connect_from_elsewhere();
	}
	else if (!creating_extension && (of_database || may_leave_us_without_rights(tree)) && tm_catalog_usable())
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
