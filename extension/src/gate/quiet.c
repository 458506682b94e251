/*
 * quiet.c
 *		Keeps the rows that our errors quote out of the server's log.
 *
 * An error's detail can quote a row, and its context a statement with a secret.
 * Tidemark's sessions ask for terse messages, but only the plain log heeds that:
 * csvlog and jsonlog have every field.  The agent still gets the whole error.
 */
#include "postgres.h"

#include "gate/gate.h"

static emit_log_hook_type next_emit_log;

static void
on_log(ErrorData *error)
{
	if (Log_error_verbosity == PGERROR_TERSE && (tm_internal || tm_in_gate()))
	{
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
