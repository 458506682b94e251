/*
 * rules.c
 *		What is refused inside the gate.
 *
 * Code can have an effect in three ways: by a utility statement, by a query
 * that writes, and by a function that PostgreSQL lets a query call although it
 * changes something.  There is a hook for each.  None of the rules depends on
 * the role, since a table's owner may be a superuser.
 */
#include "postgres.h"

#include "access/transam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"

#include "gate/gate.h"

static ProcessUtility_hook_type next_process_utility;
static object_access_hook_type next_object_access;

/* How the names begin of the built-in functions whose effect outlasts a query. */
static const char *const effectful_builtins[] = {
	"brin_", "gin_", "lo_", "lowrite", "pg_advisory_lock", "pg_advisory_unlock", "pg_backup_", "pg_cancel_", "pg_copy_",
	"pg_create_", "pg_drop_", "pg_export_", "pg_import_", "pg_logical_", "pg_notify", "pg_promote", "pg_reload_",
	"pg_replication_", "pg_stat_reset", "pg_switch_", "pg_terminate_", "pg_try_advisory_lock", "setval",
	"pg_clear_", "pg_log_standby_", "pg_restore_", "pg_sync_",
};

/* The volatile functions of ours that only tell something.  A column's default may call one. */
static const char *const telling_functions[] = {"clock", "current_epoch", "last_commit_ts"};

static bool
rules_apply(void)
{
	return tm_in_gate() ? !tm_gate_is_open_to_script() : tm_is_confined_outside_gate();
}

static void
refuse(const char *what)
{
	ereport(ERROR,
			(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
			 errmsg("cannot run %s in code that Tidemark runs for an application", what),
			 errdetail("A function in an index, a check or a default may only compute and read on the standby.")));
}

/* Settings are undone when the gate is left, and the others only lead to more statements. */
bool
tm_gate_allows_statement(Node *tree)
{
	return IsA(tree, VariableSetStmt) || IsA(tree, VariableShowStmt) || IsA(tree, DoStmt) || IsA(tree, CallStmt);
}

static void
on_process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	Node	   *tree = plan->utilityStmt;

	/* A subcommand can only come from a statement that has passed here. */
	if (tm_in_gate() && (!rules_apply() || tree == tm_gate_permitted() || context == PROCESS_UTILITY_SUBCOMMAND))
		XactReadOnly = false;
	else if (rules_apply() && context != PROCESS_UTILITY_SUBCOMMAND && !tm_gate_allows_statement(tree))
		refuse(CreateCommandName(tree));
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(plan, source, read_only_tree, context, params, environment, dest, completion);
}

bool
tm_validates_foreign_key(QueryDesc *query)
{
	return query->dest->mydest == DestSPI &&
		(strncmp(query->sourceText, "SELECT fk.", 10) == 0 || strncmp(query->sourceText, "SELECT 1 FROM ", 14) == 0);
}

/* Does the permitted statement itself run this query, to validate a foreign key or to fill a materialized view? */
bool
tm_gate_runs_for_statement(QueryDesc *query)
{
	if (tm_gate_permitted() == NULL || tm_in_gated_call())
		return false;
	return tm_validates_foreign_key(query) || query->dest->mydest == DestIntoRel || query->dest->mydest == DestTransientRel;
}

/* Another server may hang, or be lost with the primary's region.  Nor can a transaction that has read it be prepared. */
static bool
reads_foreign_table(PlannedStmt *plan)
{
	ListCell   *cell;

	foreach(cell, plan->rtable)
		if (lfirst_node(RangeTblEntry, cell)->relkind == RELKIND_FOREIGN_TABLE)
			return true;
	return false;
}

void
tm_gate_before_query(QueryDesc *query)
{
	PlannedStmt *plan = query->plannedstmt;

	if (rules_apply())
	{
		if (plan->commandType != CMD_SELECT || plan->hasModifyingCTE)
			refuse("a query that writes");
		if (tm_gate_runs_for_statement(query))
			XactReadOnly = false;
		else if (!CommandIsReadOnly(plan))
			refuse("a query that locks rows");
		else if (reads_foreign_table(plan))
			refuse("a query that reads a foreign table");
	}
}

static bool
begins_with_any(const char *name, const char *const *beginnings, int count)
{
	for (int i = 0; i < count; i++)
		if (strncmp(name, beginnings[i], strlen(beginnings[i])) == 0)
			return true;
	return false;
}

bool
tm_gate_forbids_builtin(Oid function)
{
	return function < FirstNormalObjectId && func_volatile(function) == PROVOLATILE_VOLATILE &&
		begins_with_any(get_func_name(function), effectful_builtins, lengthof(effectful_builtins));
}

static bool
is_forbidden(Oid function)
{
	const char *name;
	const char *schema;

	if (func_volatile(function) != PROVOLATILE_VOLATILE)
		return false;

	/* A statement prepares a new column's default even for an empty table, and never calls it. */
	if (function == F_NEXTVAL)
		return tm_gate_permitted() == NULL || tm_in_gated_call();

	if (function < FirstNormalObjectId)
		return tm_gate_forbids_builtin(function);
	name = get_func_name(function);
	schema = get_namespace_name(get_func_namespace(function));
	for (int i = 0; i < lengthof(telling_functions); i++)
		if (strcmp(name, telling_functions[i]) == 0)
			return false;
	return schema != NULL && strcmp(schema, "tidemark") == 0;
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	if (access == OAT_FUNCTION_EXECUTE && rules_apply())
	{
		if (tm_in_gate())
			tm_gate_tighten();
		if (is_forbidden(object))
			refuse(psprintf("%s()", get_func_name(object)));
	}
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

void
tm_gate_rules_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
