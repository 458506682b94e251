/*
 * shortcut.c
 *		Lets the commonest events pass our other hooks by.
 *
 * Some fifteen parts look at each utility statement, and twenty at each function that
 * a query is about to call.  Each only finds that the event is not its own, but a busy
 * backend has none of their code in its cache.  So this one sees those events first.
 * A part that must see one of the two kinds below has to be called from here.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_proc.h"
#include "miscadmin.h"
#include "tcop/utility.h"
#include "utils/syscache.h"

#include "commit/commit.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "hooks.h"

/* The first of our own hooks, and whatever other libraries had installed before them. */
static ProcessUtility_hook_type our_process_utility;
static ProcessUtility_hook_type their_process_utility;
static object_access_hook_type our_object_access;
static object_access_hook_type their_object_access;

typedef enum Purity
{
	NOT_LOOKED_UP,
	PURE,
	NOT_PURE
} Purity;

/* Of each function that is built in, by its OID. */
static uint8 purity[FirstGenbkiObjectId];

/* A client's statement that begins or ends a transaction runs no other code, and concerns only the commit. */
static void
on_process_utility(PlannedStmt *planned, const char *text, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	if (IsA(planned->utilityStmt, TransactionStmt) && context == PROCESS_UTILITY_TOPLEVEL && MyBackendType == B_BACKEND &&
		!tm_internal && !tm_in_gate())
	{
		tm_renew_own_indexes(); /* for the constraints that a commit checks */
		tm_statement_run(their_process_utility, planned, text, read_only_tree, context, params, environment, dest, completion);
	}
	else
		our_process_utility(planned, text, read_only_tree, context, params, environment, dest, completion);
}

/* Is it built in and immutable, as an operator's function is?  That a superuser has since declared it so does not count. */
static bool
is_pure(Oid function)
{
	if (function >= lengthof(purity))
		return false;
	if (unlikely(purity[function] == NOT_LOOKED_UP) && IsTransactionState())
	{
		HeapTuple	row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));

		if (row == NULL)
			return false;
		purity[function] = ((Form_pg_proc) GETSTRUCT(row))->provolatile == PROVOLATILE_IMMUTABLE &&
			HeapTupleHeaderGetRawXmin(row->t_data) == BootstrapTransactionId ? PURE : NOT_PURE;
		ReleaseSysCache(row);
	}
	return purity[function] == PURE;
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int sub_id, void *arg)
{
	if (access != OAT_FUNCTION_EXECUTE || !is_pure(object) || tm_in_gate() || tm_is_confined_outside_gate() || tm_is_evaluating())
		our_object_access(access, class, object, sub_id, arg);
	else if (their_object_access)
		their_object_access(access, class, object, sub_id, arg);
}

void
tm_shortcut_begin(void)
{
	their_process_utility = ProcessUtility_hook ? ProcessUtility_hook : standard_ProcessUtility;
	their_object_access = object_access_hook;
}

void
tm_shortcut_end(void)
{
	our_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
	our_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
