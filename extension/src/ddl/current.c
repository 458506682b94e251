/*
 * current.c
 *		The schema change that this session is capturing or replaying.
 */
#include "postgres.h"

#include "commands/extension.h"
#include "tcop/utility.h"

#include "ddl/ddl.h"
#include "gate/gate.h"
#include "node/node.h"

TmChange   *tm_change;
TmStatement *tm_statement;

bool
tm_is_captured(void)
{
	return !tm_internal && !tm_in_helper && !tm_in_gate() && tm_is_primary();
}

/* The innermost statement that is being captured, or NULL. */
TmStatement *
tm_statement_in_progress(void)
{
	return tm_change != NULL && !tm_in_helper ? tm_statement : NULL;
}

/* Will the change in progress log all the rows of this table, under a new identity, when it ends? */
bool
tm_awaits_identity(Oid relid)
{
	return tm_change != NULL && (list_member_oid(tm_change->touched, relid) || list_member_oid(tm_change->emptied, relid));
}

/* Is it a query that fills a new table?  The standby does not run those. */
bool
tm_runs_a_query(TmStatement *outer)
{
	return IsA(outer->tree, CreateTableAsStmt) || IsA(outer->tree, ExplainStmt);
}

/* Could what happens now be the doing of an expression that the standby will evaluate too? */
bool
tm_is_evaluating(void)
{
	return tm_statement_in_progress() != NULL && !tm_change->logged && !creating_extension && !tm_runs_a_query(tm_statement);
}

/*
 * Is it a check or a default that is being evaluated, with the rows that the
 * standby will have too?  A change of type is not: see forget_conversions.
 */
bool
tm_statement_evaluates_on_standby(void)
{
	if (!tm_is_evaluating() || tm_partition_command(tm_statement->tree) != NULL)
		return false;
	return IsA(tm_statement->tree, AlterDomainStmt) ||
		(IsA(tm_statement->tree, AlterTableStmt) && (tm_change->emptied == NIL || !tm_has_subcommand(tm_statement->tree, AT_AlterColumnType)));
}

/* PostgreSQL is about to call or inline a function that is not built in.  CREATE TABLE inlines those of a generated column. */
void
tm_note_function_loaded(void)
{
	if ((tm_statement_evaluates_on_standby() || (tm_is_evaluating() && IsA(tm_statement->tree, CreateStmt))) && tm_statement->event_trigger == NULL)
		tm_statement->loaded_function = true;
}

/*
 * Runs a statement that the primary logged, and notes what it creates and
 * drops.  The caller has entered the gate.
 */
void
tm_run_replayed(TmStatement *replayed, PlannedStmt *plan, const char *sql)
{
	if (tm_statement != NULL)
		elog(ERROR, "cannot replay a schema change from inside another");
	replayed->tree = plan->utilityStmt;
	tm_statement = replayed;
	tm_gate_permit(plan->utilityStmt);
	PG_TRY();
	{
		ProcessUtility(plan, sql, true, PROCESS_UTILITY_QUERY, NULL, NULL, None_Receiver, NULL);
	}
	PG_FINALLY();
	{
		tm_statement = NULL;
	}
	PG_END_TRY();
}
