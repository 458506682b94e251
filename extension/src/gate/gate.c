/*
 * gate.c
 *		Entering and leaving the gate.
 *
 * Whether we are inside is kept here, and not in a setting, because any role
 * can put a setting back to the session's default with RESET ALL.  For the same
 * reason the read-only flag is only a second line of defence behind rules.c.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/namespace.h"
#include "commands/extension.h"
#include "miscadmin.h"
#include "nodes/parsenodes.h"
#include "utils/guc.h"
#include "utils/guc_tables.h"

#include "gate/gate.h"

/* Tidemark itself nests four deep.  More comes from code that reads at a sync point. */
#define MAX_FRAMES 32

#define CONFINED (SECURITY_LOCAL_USERID_CHANGE | SECURITY_RESTRICTED_OPERATION)

typedef struct Frame
{
	bool		suspended;		/* it steps outside the gate */
	int			transaction_level;
	Oid			role;
	Node	   *permitted;
	const char *path;			/* the search path that tm_gate_take_settings put in force */
	bool		loosened;		/* see tm_gate_permit */

	/* What to go back to. */
	TmLogin		login;			/* with no role if it was left alone */
	Oid			user;
	int			security;
	int			settings_level;
	bool		read_only;
} Frame;

static Frame frames[MAX_FRAMES];
static int	depth;

static bool internal_setting;
bool		tm_internal;

static Frame *
innermost(void)
{
	Assert(depth > 0);
	return &frames[depth - 1];
}

bool
tm_in_gate(void)
{
	return depth > 0 && !innermost()->suspended;
}

/* This is an application's session, and no frame is open, not even a suspended one. */
bool
tm_gate_is_idle(void)
{
	return depth == 0 && !internal_setting;
}

/* Would a function that is called now borrow rights that are Tidemark's? */
bool
tm_has_our_rights(void)
{
	return depth > 0 ? innermost()->suspended : internal_setting;
}

/*
 * Is an application's code running in a session of ours, although this process
 * has not entered the gate?  PostgreSQL marks an operation as restricted where
 * it evaluates the expressions of a table's owner, as in REINDEX and ANALYZE.
 * A parallel worker that was started inside the gate inherits that mark and our
 * settings, but no frame.  Such code need not call any function of the
 * application's, which the net would catch: a domain's check can call ours.
 */
bool
tm_is_confined_outside_gate(void)
{
	return depth == 0 && internal_setting && InSecurityRestrictedOperation();
}

static void
set_depth(int new_depth)
{
	depth = new_depth;
	tm_internal = internal_setting && !tm_in_gate();
}

static Frame *
push_frame(bool suspended)
{
	Frame	   *frame = &frames[depth];

	Assert(IsTransactionState());
	if (depth == MAX_FRAMES)
		ereport(ERROR,
				(errcode(ERRCODE_STATEMENT_TOO_COMPLEX),
				 errmsg("an application's code and Tidemark call each other too deeply")));
	*frame = (Frame) {.suspended = suspended,.transaction_level = GetCurrentTransactionNestLevel()};
	GetUserIdAndSecContext(&frame->user, &frame->security);
	frame->settings_level = NewGUCNestLevel();
	frame->read_only = XactReadOnly;
	set_depth(depth + 1);
	return frame;
}

/*
 * Changes what session_user and is_superuser say, and gives what they said before.  The current
 * role stays.  No abort undoes this.  It reads no catalog, so it may be called amid one.
 */
TmLogin
tm_set_login(TmLogin login)
{
	TmLogin		before = {GetSessionUserId(), strcmp(GetConfigOption("is_superuser", false, false), "on") == 0};
	Oid			user;
	int			security;

	GetUserIdAndSecContext(&user, &security);
	SetUserIdAndSecContext(user, 0);
	SetSessionAuthorization(login.role, login.is_superuser);
	SetUserIdAndSecContext(user, security);
	return before;
}

static bool
may_set_login(void)
{
#ifndef GUC_ALLOW_IN_PARALLEL	/* the minor releases before November 2024 */
	if (IsInParallelMode())
		return false;
#endif
	return internal_setting;
}

/*
 * Policies, views and SECURITY DEFINER functions may go by the login, and ours is a superuser's.
 * So another is taken until the gate is left.  An application's own session keeps the one that it has.
 */
void
tm_gate_take_login(Oid role)
{
	Assert(!OidIsValid(innermost()->login.role));
	if (role != GetSessionUserId() && may_set_login())
		innermost()->login = tm_set_login((TmLogin) {role, superuser_arg(role)});
}

int
tm_gate_enter(Oid role)
{
	int			handle = tm_gate_enter_logged_in(role);

	tm_gate_take_login(role);
	return handle;
}

static void
pop_frame(void)
{
	TmLogin		login = innermost()->login;

	set_depth(depth - 1);
	if (OidIsValid(login.role))
		(void) tm_set_login(login);
}

int
tm_gate_enter_logged_in(Oid role)
{
	Frame	   *frame = push_frame(false);

	Assert(OidIsValid(role));
	frame->role = role;
	SetUserIdAndSecContext(role, frame->security | CONFINED);
	XactReadOnly = true;
	return depth;
}

int
tm_gate_suspend(void)
{
	if (push_frame(true) != frames)
		XactReadOnly = frames[0].read_only;
	return depth;
}

void
tm_gate_leave(int handle)
{
	Frame	   *frame = innermost();

	Assert(handle == depth);
	Assert(frame->transaction_level == GetCurrentTransactionNestLevel());

	/* Undoing SET SESSION AUTHORIZATION needs the restriction lifted first, and changes the role itself. */
	SetUserIdAndSecContext(frame->user, frame->security);
	AtEOXact_GUC(false, frame->settings_level);
	SetUserIdAndSecContext(frame->user, frame->security);
	XactReadOnly = frame->read_only;
	pop_frame();
}

/* These can store "SET role" for later, which PostgreSQL validates as if it were run now. */
static bool
may_store_a_role(Node *tree)
{
	return IsA(tree, AlterRoleSetStmt) || IsA(tree, AlterDatabaseSetStmt) ||
		IsA(tree, CreateFunctionStmt) || IsA(tree, AlterFunctionStmt);
}

/* pg_dump puts these around a grant that was not the owner's.  They are obeyed only for a caller that stayed itself. */
static bool
names_a_grantor(Frame *frame, Node *tree)
{
	return IsA(tree, VariableSetStmt) && frame->role == frame->user && ((VariableSetStmt *) tree)->name != NULL &&
		strcmp(((VariableSetStmt *) tree)->name, "session_authorization") == 0;
}

/*
 * PostgreSQL refuses even to validate "SET role" in a restricted operation.  So
 * a statement that may store one starts without the restriction, and gets it
 * back before its first function call.  Its settings are validated before that.
 */
void
tm_gate_permit(Node *tree)
{
	Frame	   *frame = innermost();
	Oid			user;
	int			security;

	Assert(tm_in_gate() && !tm_in_gated_call());
	tm_gate_tighten();
	frame->permitted = tree;

	/* What event triggers did on the primary is in the log, or in the dump. */
	(void) set_config_option("session_replication_role", "replica", PGC_SUSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
	if (may_store_a_role(tree) || names_a_grantor(frame, tree))
	{
		GetUserIdAndSecContext(&user, &security);
		SetUserIdAndSecContext(user, security & ~CONFINED);
		frame->loosened = true;
	}
}

/* Call this before anything that could be an application's code. */
void
tm_gate_tighten(void)
{
	Oid			user;
	int			security;

	Assert(tm_in_gate());
	if (innermost()->loosened)
	{
		GetUserIdAndSecContext(&user, &security);
		SetUserIdAndSecContext(user, security | CONFINED);
		innermost()->loosened = false;
	}
	if (!tm_gate_is_open_to_script())
		XactReadOnly = true;
}

void
tm_gate_note_path(const char *path)
{
	innermost()->path = path;
}

/*
 * From 17 on, PostgreSQL builds an index under a bare search path.  A function that
 * needs its owner's still works for INSERT, so a primary can have rows in such an index,
 * and a copy or a restore must build it.  Call this before a function is loaded, and not
 * from within one.  A role that is not the table's owner does not get to choose the path.
 */
void
tm_gate_restore_path(void)
{
#if PG_VERSION_NUM >= 170000
	Frame	   *frame = innermost();
	GucStack   *changed;

	if (frame->path == NULL || strcmp(namespace_search_path, "pg_catalog, pg_temp") != 0 || tm_gate_is_open_to_script())
		return;
	changed = find_option("search_path", false, false, ERROR)->stack;
	if (changed != NULL && changed->nest_level > frame->settings_level && (frame->role == GetUserId() || superuser_arg(frame->role)))
		(void) set_config_option("search_path", frame->path, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, DEBUG1, false);
#endif
}

Node *
tm_gate_permitted(void)
{
	return depth > 0 ? innermost()->permitted : NULL;
}

/* An extension's script is the operator's code, and must do here all that it did on the primary. */
bool
tm_gate_is_open_to_script(void)
{
	return creating_extension && innermost()->permitted != NULL;
}

/* PostgreSQL has restored the role, the settings and the read-only flag. */
static void
leave_aborted_frames(int transaction_level)
{
	while (depth > 0 && innermost()->transaction_level >= transaction_level)
		pop_frame();
}

void
tm_gate_on_transaction(XactEvent event)
{
	if (event == XACT_EVENT_ABORT || event == XACT_EVENT_PARALLEL_ABORT)
		leave_aborted_frames(0);
	else if (depth > 0 && (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE))
		elog(ERROR, "cannot end a transaction inside Tidemark's gate");
}

static void
on_subtransaction_event(SubXactEvent event, SubTransactionId subxact, SubTransactionId parent, void *arg)
{
	if (event == SUBXACT_EVENT_ABORT_SUB)
		leave_aborted_frames(GetCurrentTransactionNestLevel());
}

static void
assign_internal(bool value, void *extra)
{
	tm_internal = value && !tm_in_gate();
}

static const char *
show_internal(void)
{
	return tm_internal && !tm_is_confined_outside_gate() ? "on" : "off";
}

void
tm_gate_init(void)
{
	/*
	 * This lets Tidemark write to a fenced server; there is no gain to measure. It is off because such a session
	 * passes the fence. Tidemark turns it on for its own sessions, and an operator should only where a runbook says
	 * so. See journal/one-gate.md.
	 */
	DefineCustomBoolVariable("tidemark.internal",
							 "Marks a session as Tidemark's own.",
							 "It passes the fence, and its schema changes are not captured.",
							 &internal_setting, false, PGC_SUSET,
							 GUC_DISALLOW_IN_FILE, NULL, assign_internal, show_internal);
	RegisterSubXactCallback(on_subtransaction_event, NULL);
}
