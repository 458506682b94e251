/*
 * unknown.c
 *		Keeps a server that is behind from saying that a table does not exist.
 *
 * A statement waits for its server only once it has been planned (overtaken.c).  One that names a table, a column or a
 * function that is still on its way fails before that, with an error that no client takes for a reason to try again.
 *
 * PostgreSQL calls the functions in error_context_stack while it raises an error, when the transaction is still usable.
 * We keep one at the bottom of that stack.  It makes up for the wait, and lets the error stand only if the catalog was
 * current.  Otherwise the client gets what any read would get from a server that is behind.
 */
#include "postgres.h"

#include "access/xact.h"
#include "miscadmin.h"
#include "tcop/pquery.h"
#include "utils/memutils.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "past/past.h"

static void on_report(void *unused);
static void install(void *unused);

static ErrorContextCallback bottom = {.callback = on_report};
static MemoryContextCallback reinstall = {.func = install};
static bool will_reinstall;
static bool is_waiting;

/* The client's query, once it has been planned and runs.  NULL before that, and for a utility statement. */
static PlannedStmt *
running_query(void)
{
	PlannedStmt *plan = ActivePortal != NULL ? PortalGetPrimaryStmt(ActivePortal) : NULL;

	return plan != NULL && plan->commandType != CMD_UTILITY ? plan : NULL;
}

/*
 * A later catalog might not give this error: an unknown name, a lack of rights, or types that do not fit.  So it is with a
 * constant that does not suit its type, such as an enum's unknown label.  But once a query runs, such an error is about a
 * row's value, and a function may catch one for each row.
 */
static bool
may_depend_on_catalog(int code)
{
	if (code == ERRCODE_INVALID_TEXT_REPRESENTATION || code == ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE)
		return running_query() == NULL;
	return code == ERRCODE_UNDEFINED_SCHEMA ||
		(ERRCODE_TO_CATEGORY(code) == ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION && code != ERRCODE_SYNTAX_ERROR);
}

/* Interrupts are held while the backend has a lightweight lock. */
static bool
may_wait_here(void)
{
	return !is_waiting && InterruptHoldoffCount == 0 && CritSectionCount == 0 && IsNormalProcessingMode() && IsTransactionState() &&
		!IsInParallelMode();
}

/* A query of the catalogs, or a read at a sync point, waits for nobody once it has been planned. */
static bool
runs_without_waiting(void)
{
	PlannedStmt *plan = running_query();

	return plan != NULL && !tm_uses_applications_schema(plan);
}

static void
make_up_for_wait(ErrorData *error)
{
	if (error->elevel != ERROR || !tm_is_reader() || !tm_serves_application() || !tm_is_follower() || tm_has_waited() || runs_without_waiting())
		return;
	if (!tm_server_catches_up(TM_CATCH_UP_PATIENCE_MS))
		tm_refuse_stale(InvalidOid);
	if (tm_on_standby() && tm_is_being_filled(NULL))
		tm_refuse_unfilled(InvalidOid);
	if (tm_is_overtaken())
		tm_refuse_overtaken(error->message);
	tm_note_waited();
}

static void
on_report(void *unused)
{
	MemoryContext caller;

	/* PostgreSQL empties the stack after an error, and this context before it reads the client's next message. */
	if (!will_reinstall && MessageContext != NULL)
	{
		MemoryContextRegisterResetCallback(MessageContext, &reinstall);
		will_reinstall = true;
	}
	if (!may_depend_on_catalog(geterrcode()) || !may_wait_here())
		return;
	caller = MemoryContextSwitchTo(CurTransactionContext);
	is_waiting = true;
	PG_TRY();
	{
		ErrorData  *error = CopyErrorData();

		make_up_for_wait(error);
		FreeErrorData(error);
	}
	PG_FINALLY();
	{
		is_waiting = false;
	}
	PG_END_TRY();
	MemoryContextSwitchTo(caller);
}

static void
install(void *unused)
{
	will_reinstall = false;
	if (error_context_stack == NULL)
		error_context_stack = &bottom;
}

/* The transaction with which a client's session begins is about to end. */
void
tm_unknown_at_login(void)
{
	if (MyBackendType == B_BACKEND)
		install(NULL);
}
