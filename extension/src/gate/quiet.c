/*
 * quiet.c
 *		Keeps the rows that our errors quote out of the server's log.
 *
 * An error's detail can quote a row, and its context a statement with a secret.
 * Tidemark's sessions ask for terse messages, but only the plain log heeds that:
 * csvlog and jsonlog have every field.  And a message can quote a value itself, as that
 * of a failed conversion does.  The agent still gets the whole error.
 */
#include "postgres.h"

#include "gate/gate.h"

static emit_log_hook_type next_emit_log;

/* Inside the gate any message may, unless PostgreSQL itself says that the server is in trouble. */
static bool
may_quote_a_value(ErrorData *error)
{
	switch (ERRCODE_TO_CATEGORY(error->sqlerrcode))
	{
		case ERRCODE_DATA_EXCEPTION:
			return true;
		case ERRCODE_TRANSACTION_ROLLBACK:
		case ERRCODE_INSUFFICIENT_RESOURCES:
		case ERRCODE_OPERATOR_INTERVENTION:
		case ERRCODE_SYSTEM_ERROR:
			return tm_in_gate() && strcmp(error->domain, PG_TEXTDOMAIN("postgres")) != 0;
		default:
			return tm_in_gate() && error->sqlerrcode != ERRCODE_DATA_CORRUPTED && error->sqlerrcode != ERRCODE_INDEX_CORRUPTED;
	}
}

static void
on_log(ErrorData *error)
{
	if (Log_error_verbosity == PGERROR_TERSE && (tm_internal || tm_in_gate()))
	{
		/* The client is sent the same message, so another line must stand in for it. */
		if (error->elevel == ERROR && may_quote_a_value(error))
		{
			error->output_to_server = false;
			ereport(LOG_SERVER_ONLY,
					(errcode(error->sqlerrcode),
					 errmsg("a statement of Tidemark's failed with SQLSTATE %s; the agent has the message", unpack_sql_state(error->sqlerrcode))));
			return;
		}
		error->hide_ctx = true;
		if (error->detail != NULL || error->detail_log != NULL)
			error->detail_log = pstrdup("The agent has the detail.");
	}
	if (next_emit_log)
		next_emit_log(error);
}

void
tm_quiet_init(void)
{
	next_emit_log = emit_log_hook;
	emit_log_hook = on_log;
}
