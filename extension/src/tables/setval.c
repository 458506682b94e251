/*
 * setval.c
 *		Keeps where a sequence stood before setval() moved it back.
 *
 * former_positions.c says why that is needed.  PostgreSQL tells us that a
 * statement is about to use setval(), but not on which sequence.  So on the
 * primary the planner is given tidemark.setval() in its place, which keeps the
 * position and then calls the real one.
 *
 * The planner inlines SQL functions after its hook, so one that mentions setval
 * is kept from being inlined.  A call in a column's default or in the arguments
 * of a CALL still does not pass the hook.  Before such a statement the positions
 * of all sequences are kept, which is slower and as safe.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_sequence.h"
#include "catalog/pg_type_d.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/planner.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/formatting.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"
#include "tables/tables.h"

static planner_hook_type next_planner;
static needs_fmgr_hook_type next_needs_fmgr;
static object_access_hook_type next_object_access;

/* Set while tm_setval() tells the hooks, among them the fence's, of its call. */
static bool announcing;

static bool
is_setval(Oid function)
{
	return function == F_SETVAL_REGCLASS_INT8 || function == F_SETVAL_REGCLASS_INT8_BOOL;
}

/* Inside the gate setval() is refused anyway. */
static bool
keeps_positions(void)
{
	return !tm_internal && !tm_in_gate() && tm_is_primary();
}

static Oid
our_setval(Oid original)
{
	Oid			types[] = {REGCLASSOID, INT8OID, BOOLOID};
	int			count = original == F_SETVAL_REGCLASS_INT8 ? 2 : 3;

	return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("setval"),
						   PointerGetDatum(buildoidvector(types, count)), ObjectIdGetDatum(tm_own_schema()));
}

static bool
replace_calls(Node *node, void *context)
{
	FuncExpr   *call = (FuncExpr *) node;

	if (node == NULL)
		return false;
	if (IsA(node, Query))
		return query_tree_walker((Query *) node, replace_calls, context, 0);
	if (IsA(node, FuncExpr) && is_setval(call->funcid) && keeps_positions())
	{
		Oid			ours = our_setval(call->funcid);

		if (OidIsValid(ours))
			call->funcid = ours;
	}
	return expression_tree_walker(node, replace_calls, context);
}

static PlannedStmt *
plan(Query *query, const char *text, int options, ParamListInfo parameters)
{
	replace_calls((Node *) query, NULL);
	return (next_planner ? next_planner : standard_planner) (query, text, options, parameters);
}

/* Is this a volatile SQL function that may call setval()?  A body in the standard's form is stored parsed, without names. */
static bool
mentions_setval(Oid function)
{
	HeapTuple	row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
	Form_pg_proc definition;
	bool		mentions = false;

	if (row == NULL)
		return false;
	definition = (Form_pg_proc) GETSTRUCT(row);
	if (definition->prolang == SQLlanguageId && definition->provolatile == PROVOLATILE_VOLATILE)
	{
		bool		unparsed;
		Datum		body = SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosqlbody, &unparsed);
		bool		isnull;
		char	   *source = TextDatumGetCString(unparsed ? SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosrc, &isnull) : body);

		mentions = strstr(asc_tolower(source, strlen(source)), "setval") != NULL ||
			strstr(source, ":funcid " CppAsString2(F_SETVAL_REGCLASS_INT8) " ") != NULL ||
			strstr(source, ":funcid " CppAsString2(F_SETVAL_REGCLASS_INT8_BOOL) " ") != NULL;
	}
	ReleaseSysCache(row);
	return mentions;
}

/* The planner inlines no function for which this hook says yes. */
static bool
needs_hook(Oid function)
{
	if (next_needs_fmgr != NULL && next_needs_fmgr(function))
		return true;
	return !tm_internal && IsTransactionState() && !HistoricSnapshotActive() && mentions_setval(function) && keeps_positions();
}

static bool
is_ascending(Oid sequence)
{
	HeapTuple	row = SearchSysCache1(SEQRELID, ObjectIdGetDatum(sequence));
	bool		ascending;

	if (row == NULL)
		return true;
	ascending = ((Form_pg_sequence) GETSTRUCT(row))->seqincrement > 0;
	ReleaseSysCache(row);
	return ascending;
}

/* Whatever is wrong with the call is left for the real setval() to report. */
static void
keep_if_set_back(Oid sequence, int64 to, bool to_called)
{
	TmIdentity *identity;
	int64		value;
	bool		called;

	if (XactReadOnly || !keeps_positions())
		return;
	/* The lock that setval() takes, so that we read the file that it will write. */
	LockRelationOid(sequence, RowExclusiveLock);
	identity = tm_identity_of(sequence);
	if (identity == NULL || !identity->is_sequence || pg_class_aclcheck(sequence, GetUserId(), ACL_UPDATE) != ACLCHECK_OK ||
		!tm_present_position(sequence, &value, &called))
		return;
	if (to == value ? called && !to_called : is_ascending(sequence) == (to < value))
		tm_keep_position(identity->id, value, called);
}

PG_FUNCTION_INFO_V1(tm_setval);
Datum
tm_setval(PG_FUNCTION_ARGS)
{
	Oid			original = PG_NARGS() == 3 ? F_SETVAL_REGCLASS_INT8_BOOL : F_SETVAL_REGCLASS_INT8;
	bool		called = PG_NARGS() < 3 || PG_GETARG_BOOL(2);
	AclResult	allowed = tm_function_aclcheck(original, GetUserId(), ACL_EXECUTE);
	Datum		result;

	if (allowed != ACLCHECK_OK)
		aclcheck_error(allowed, OBJECT_FUNCTION, "setval");
	announcing = true;
	PG_TRY();
	{
		InvokeFunctionExecuteHook(original);
	}
	PG_FINALLY();
	{
		announcing = false;
	}
	PG_END_TRY();
	keep_if_set_back(PG_GETARG_OID(0), PG_GETARG_INT64(1), called);
	if (!XactReadOnly && get_rel_relkind(PG_GETARG_OID(0)) == RELKIND_SEQUENCE && get_rel_persistence(PG_GETARG_OID(0)) != RELPERSISTENCE_TEMP)
		tm_nextval_before_setval();
	result = DirectFunctionCall3(setval3_oid, PG_GETARG_DATUM(0), PG_GETARG_DATUM(1), BoolGetDatum(called));
	if (keeps_positions())
		tm_note_setval(PG_GETARG_OID(0), PG_GETARG_INT64(1), called);
	return result;
}

static void
keep_all_positions(void)
{
	ListCell   *cell;

	foreach(cell, tm_identities(true))
	{
		TmIdentity *sequence = lfirst(cell);
		int64		value;
		bool		called;

		if (tm_present_position(sequence->relid, &value, &called))
			tm_keep_position(sequence->id, value, called);
	}
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int sub_id, void *arg)
{
	if (access == OAT_FUNCTION_EXECUTE && is_setval(object) && !announcing && !XactReadOnly && !IsInParallelMode())
	{
		if (keeps_positions())
		{
			keep_all_positions();
			tm_note_unnamed_setval();
		}
		tm_nextval_before_setval();
	}
	if (next_object_access != NULL)
		next_object_access(access, class, object, sub_id, arg);
}

void
tm_setval_init(void)
{
	next_planner = planner_hook;
	planner_hook = plan;
	next_needs_fmgr = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
