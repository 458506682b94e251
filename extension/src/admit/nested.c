/*
 * nested.c
 *		What an application's functions do in the middle of a schema change.
 *
 * An event trigger does not fire on the standby, so what it does is logged.  A
 * function in a check, an index, a default or a partition's bound is called there
 * again, where it may neither write nor change the schema.  So a statement whose
 * expressions do either is refused.  The hook here tells the two kinds apart.
 */
#include "postgres.h"

#include "catalog/pg_type.h"
#include "fmgr.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"

#include "admit/admit.h"
#include "ddl/ddl.h"

static needs_fmgr_hook_type next_needs_hook;
static fmgr_hook_type next_hook;

static bool
is_event_trigger_of_a_statement(Oid function)
{
	return tm_statement_in_progress() != NULL && get_func_rettype(function) == EVENT_TRIGGEROID;
}

static bool
needs_hook(Oid function)
{
	if (tm_statement_in_progress() != NULL && get_func_rettype(function) != EVENT_TRIGGEROID)
		tm_note_function_loaded();
	return is_event_trigger_of_a_statement(function) || (next_needs_hook != NULL && next_needs_hook(function));
}

/* After an error the catalogs cannot be read, so the end of a call is known by its FmgrInfo. */
static void
around_call(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
	TmStatement *statement = tm_statement_in_progress();

	if (next_hook != NULL)
		next_hook(event, function, private);
	if (event == FHET_START && is_event_trigger_of_a_statement(function->fn_oid))
		statement->event_trigger = function;
	else if (event != FHET_START && statement != NULL && statement->event_trigger == function)
		statement->event_trigger = NULL;
}

/* Notes something that is done from inside a statement, in words that follow "a function that". */
void
tm_note_nested(TmStatement *statement, const char *deed)
{
	if (statement->event_trigger == NULL && statement->nested_deed == NULL)
		statement->nested_deed = MemoryContextStrdup(GetMemoryChunkContext(statement), deed);
}

void
tm_check_nested(TmStatement *statement)
{
	if (statement->nested_deed != NULL)
		tm_refuse(psprintf("a schema change that calls a function that %s", statement->nested_deed),
				  "The standby would call the function again. There it can change nothing, and has no temporary objects, "
				  "no excluded schemas, and no rows in unlogged tables or materialized views.",
				  "Call the function in a statement of its own, or add the check as NOT VALID.");
}

void
tm_nested_init(void)
{
	next_needs_hook = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
	next_hook = fmgr_hook;
	fmgr_hook = around_call;
}
