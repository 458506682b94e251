/*
 * calls.c
 *		The time limit on a call, and the net under calls that missed the gate.
 *
 * The limit is on each call of a function, and not on the whole stay in the
 * gate, because an honest index build may take an hour.  A procedural function
 * is seen by the function manager's hook.  A function in SQL is seen when its
 * query runs: hooking it would keep PostgreSQL from inlining it, and the standby
 * would then accept and match other index expressions than the primary did.
 *
 * PostgreSQL calls or inlines a function whenever it first loads an index
 * expression or a partition key, as whoever happens to ask.  Nobody can list the
 * places where that happens, and the function's owner can replace it with one of
 * any kind.  So in a session that has Tidemark's rights, every function that no
 * superuser owns enters the gate by itself, and none of them is inlined.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/reloptions.h"
#include "access/xact.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/formatting.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
#include "utils/timeout.h"
#include "utils/typcache.h"

#include "gate/gate.h"

static needs_fmgr_hook_type next_needs_fmgr;
static fmgr_hook_type next_fmgr;

static int	timeout_ms = 10000;
static bool blank_calls = false;
static bool has_left_blank;
static TimeoutId timer = MAX_TIMEOUTS;
static volatile sig_atomic_t overdue;

/* The calls in progress inside the gate.  The outermost has the timer, and its changes to settings end with it. */
static int	calls;
static int	settings_level;

/* The code of the function that call_function is about to stand in for. */
static PGFunction real_function;

bool
tm_in_gated_call(void)
{
	return calls > 0;
}

bool
tm_calls_are_blank(void)
{
	return blank_calls;
}

static void
cancel_call(void)
{
	overdue = true;
	QueryCancelPending = true;
	InterruptPending = true;
	SetLatch(MyLatch);
}

/* A function that catches the cancellation gets another at once, until it has no handler left. */
static void
on_subtransaction_event(SubXactEvent event, SubTransactionId subxact, SubTransactionId parent, void *arg)
{
	if (event == SUBXACT_EVENT_ABORT_SUB && overdue)
		cancel_call();
}

static void
begin_call(void)
{
	tm_gate_tighten();
	if (timer == MAX_TIMEOUTS)
		timer = RegisterTimeout(USER_TIMEOUT, cancel_call);
	if (calls++ > 0)
		return;
	settings_level = NewGUCNestLevel();
	if (timeout_ms > 0)
		enable_timeout_after(timer, timeout_ms);
}

static void
end_call(bool failed)
{
	const char *context = NULL;

	Assert(calls > 0);
	if (--calls > 0)
		return;
	disable_timeout(timer, false);
	if (!failed)
		AtEOXact_GUC(false, settings_level);
	if (!overdue)
		return;
	overdue = false;
	QueryCancelPending = false;
	if (failed)
	{
		MemoryContextSwitchTo(CurTransactionContext);
		context = CopyErrorData()->context;
		FlushErrorState();
	}
	ereport(ERROR,
			(errcode(ERRCODE_TM_CODE_TIMEOUT),
			 errmsg("one call of an application's function took more than %d ms", timeout_ms),
			 context ? errdetail_internal("It was in: %s", context) : 0,
			 errhint("Replace the function on this server, with tidemark.internal on, or raise tidemark.code_timeout.")));
}

/* An expression of built-in functions alone passes no hook, and can take as long as any other. */
void
tm_gate_call(void (*work) (void *), void *arg)
{
	begin_call();
	PG_TRY();
	{
		work(arg);
	}
	PG_CATCH();
	{
		end_call(true);
		PG_RE_THROW();
	}
	PG_END_TRY();
	end_call(false);
}

/* The role to run a function as if it is called with Tidemark's rights, or InvalidOid to let it have them. */
static Oid
role_in_net(Form_pg_proc function)
{
	/* PostgreSQL has already taken the role of a table's owner, as for an index build, or a parallel worker has the gate's. */
	if (tm_is_confined_outside_gate() && !superuser())
		return GetUserId();
	return superuser_arg(function->proowner) ? InvalidOid : function->proowner;
}

static Form_pg_proc
find_function(Oid oid)
{
	HeapTuple	tuple = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(oid));

	return tuple ? (Form_pg_proc) GETSTRUCT(tuple) : NULL;
}

/* Might this function in SQL read a table?  One that does is never inlined, so a hook on it changes no expression. */
static bool
may_read_a_table(Oid oid)
{
	HeapTuple	tuple = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(oid));
	bool		is_text;
	Datum		parsed = SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_text);
	char	   *body;

	if (!is_text)
		return strstr(TextDatumGetCString(parsed), "{RANGETBLREF") != NULL;
	body = TextDatumGetCString(SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosrc, &is_text));
	body = asc_tolower(body, strlen(body));
	return strstr(body, "from") != NULL || strstr(body, "table") != NULL;
}

/* Has it the arguments of a foreign-data wrapper's validator? */
static bool
may_be_validator(Form_pg_proc function)
{
	return function->pronargs == 2 && function->proargtypes.values[0] == TEXTARRAYOID && function->proargtypes.values[1] == OIDOID;
}

/*
 * A restore without the node's key has placeholders for the options of foreign
 * objects, which a validator would refuse.  It has accepted the real ones on the
 * primary.  PostgreSQL calls it from no expression, and ignores its result.
 */
static bool
validates_placeholders(FunctionCallInfo fcinfo)
{
	Form_pg_proc function = fcinfo->nargs == 2 && fcinfo->flinfo->fn_expr == NULL ? find_function(fcinfo->flinfo->fn_oid) : NULL;
	ListCell   *cell;

	if (function == NULL || !may_be_validator(function) || PG_ARGISNULL(0))
		return false;
	foreach(cell, untransformRelOptions(PG_GETARG_DATUM(0)))
	{
		Node	   *value = lfirst_node(DefElem, cell)->arg;

		if (value != NULL && strcmp(strVal(value), TM_SEALED_VALUE) == 0)
			return true;
	}
	return false;
}

static bool
needs_hook(Oid oid)
{
	Form_pg_proc function;

	if (next_needs_fmgr && next_needs_fmgr(oid))
		return true;
	if (!(tm_in_gate() || tm_has_our_rights()) || !IsTransactionState() || (function = find_function(oid)) == NULL)
		return false;
	if (tm_in_gate() && !tm_in_gated_call() && oid >= FirstNormalObjectId)
		tm_gate_restore_path();
	if (may_be_validator(function) && function->prorettype == VOIDOID)
		return true;
	if (function->prolang == INTERNALlanguageId || function->prolang == ClanguageId)
		return false;
	if (blank_calls && function->prolang == SQLlanguageId && function->provolatile == PROVOLATILE_IMMUTABLE && may_read_a_table(oid))
		return true;
	return tm_in_gate() ? function->prolang != SQLlanguageId : OidIsValid(role_in_net(function));
}

/*
 * PostgreSQL calls an immutable function with constant arguments as soon as it
 * meets one in a check, an index or a generated column, even of an empty table.
 * If that function looks something up, it fails in a copy or a restore, whose
 * rows come later.  No row needs its answer yet, so there it may be left blank.
 */
static bool
is_left_blank(FmgrInfo *function)
{
	return blank_calls && !function->fn_retset && func_volatile(function->fn_oid) == PROVOLATILE_IMMUTABLE &&
		get_func_namespace(function->fn_oid) != tm_own_schema();
}

/* Loads a domain's checks into the type cache in that way.  Sets *spoiled if one of them has taken in a blank answer. */
TypeCacheEntry *
tm_load_domain_blank(Oid domain, bool *spoiled)
{
	bool		before = blank_calls;
	TypeCacheEntry *volatile entry = NULL;

	has_left_blank = false;
	PG_TRY();
	{
		blank_calls = true;
		entry = lookup_type_cache(domain, TYPECACHE_DOMAIN_CONSTR_INFO);
	}
	PG_FINALLY();
	{
		blank_calls = before;
	}
	PG_END_TRY();
	*spoiled |= has_left_blank;
	return entry;
}

static Datum
call_function(FunctionCallInfo fcinfo)
{
	int			gate = 0;
	Datum		result;

	fcinfo->flinfo->fn_addr = real_function;
	if (validates_placeholders(fcinfo))
		PG_RETURN_VOID();
	if (is_left_blank(fcinfo->flinfo))
	{
		has_left_blank = true;
		PG_RETURN_NULL();
	}
	if (tm_has_our_rights())
	{
		Form_pg_proc function = find_function(fcinfo->flinfo->fn_oid);
		Oid			role = function ? role_in_net(function) : InvalidOid;

		if (OidIsValid(role))
			gate = tm_gate_enter(role);
	}
	if (!tm_in_gate() || tm_gate_is_open_to_script())
		return FunctionCallInvoke(fcinfo);

	begin_call();
	PG_TRY();
	{
		result = FunctionCallInvoke(fcinfo);
	}
	PG_CATCH();
	{
		end_call(true);
		PG_RE_THROW();
	}
	PG_END_TRY();
	end_call(false);
	if (gate != 0)
		tm_gate_leave(gate);
	return result;
}

/*
 * The hook's own start and end do not nest with a function's SET clauses and
 * SECURITY DEFINER, which are undone before the end is announced.  So the start
 * only puts call_function in the function's place, for this one call.
 */
static void
on_function(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
	if (next_fmgr)
		next_fmgr(event, function, private);
	if (event == FHET_START && (tm_in_gate() || tm_has_our_rights()))
	{
		Assert(function->fn_addr != call_function);
		real_function = function->fn_addr;
		function->fn_addr = call_function;
	}
}

void
tm_gate_run_query(ExecutorRun_hook_type run, TM_EXECUTOR_RUN_PARAMETERS)
{
	if (!tm_in_gate() || tm_gate_is_open_to_script() || tm_gate_runs_for_statement(query))
	{
		run(TM_EXECUTOR_RUN_ARGUMENTS);
		return;
	}
	begin_call();
	PG_TRY();
	{
		run(TM_EXECUTOR_RUN_ARGUMENTS);
	}
	PG_CATCH();
	{
		end_call(true);
		PG_RE_THROW();
	}
	PG_END_TRY();
	end_call(false);
}

void
tm_gate_calls_init(void)
{
	DefineCustomIntVariable("tidemark.code_timeout",
							"How long one call of an application's function may take when Tidemark makes it.",
							"0 sets no limit.", &timeout_ms, timeout_ms, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_MS, NULL, NULL, NULL);

	/*
	 * This lets a copy or a restore create an object whose function would fail on empty tables; there is no gain to
	 * measure. It is off because a row could take the NULL for a true answer. Only pass_over_code() should turn it on.
	 * See journal/bugs/N61-code-that-runs-with-no-row.md.
	 */
	DefineCustomBoolVariable("tidemark.blank_calls",
							 "Takes NULL for the answer of an application's immutable function when Tidemark calls it.",
							 "Only for a copy or a restore, before it has any row.", &blank_calls, false, PGC_SUSET,
							 GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, NULL, NULL, NULL);
	RegisterSubXactCallback(on_subtransaction_event, NULL);
	next_needs_fmgr = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
	next_fmgr = fmgr_hook;
	fmgr_hook = on_function;
}
