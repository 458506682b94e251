/*
 * absent.c
 *		Refuses writes in an enrolled database for which the fence is not running.
 *
 * The fence needs two settings of the server's: shared_preload_libraries and
 * tidemark.database.  A server that starts without either would take writes
 * whatever its side.  So enrolment also names the library in the database's own
 * session_preload_libraries, which is stored with the data.  A session that
 * finds it there, and no fence, may only read.
 *
 * Such a session may have loaded the library by itself.  It then has none of our
 * shared memory or settings, and nothing in this file may use them.
 */
#include "postgres.h"

#include "access/parallel.h"
#include "access/xact.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "storage/ipc.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/syscache.h"

#include "commit/commit.h"
#include "node/node.h"

static ExecutorStart_hook_type next_executor_start;
static ProcessUtility_hook_type next_process_utility;
static needs_fmgr_hook_type next_needs_fmgr;
static emit_log_hook_type next_emit_log;

static bool logged_in_as_superuser;

/* Without the library any role can set tidemark.internal. */
static bool
is_exempt(void)
{
	const char *value = GetConfigOption("tidemark.internal", true, false);
	bool		internal;

	return logged_in_as_superuser && value != NULL && parse_bool(value, &internal) && internal;
}

static void
on_executor_start(QueryDesc *query, int flags)
{
	XactReadOnly |= !is_exempt();
	(next_executor_start ? next_executor_start : standard_ExecutorStart) (query, flags);
}

static void
on_process_utility(PlannedStmt *planned, const char *text, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	Node	   *node = planned->utilityStmt;

	/* PostgreSQL lets a read-only transaction finish a prepared one. */
	if (IsA(node, TransactionStmt) && ((TransactionStmt *) node)->kind == TRANS_STMT_COMMIT_PREPARED && !is_exempt())
	{
		tm_prepared_refuse_commit((TransactionStmt *) node, "The server has not loaded Tidemark for this database.");
		ereport(ERROR, (errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION), errmsg("cannot write: this server is fenced")));
	}
	if (!IsA(node, VariableSetStmt) && !IsA(node, TransactionStmt))
		XactReadOnly |= !is_exempt();
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(planned, text, read_only_tree, context, params, environment, dest, completion);
}

/* A read-only transaction can still write some things, such as large objects. */
static void
before_commit(XactEvent event, void *arg)
{
	if ((event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) &&
		TransactionIdIsValid(GetTopTransactionIdIfAny()) && !proc_exit_inprogress && !is_exempt())
		ereport(ERROR, (errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION), errmsg("cannot write: this server is fenced")));
}

/* Most refusals are PostgreSQL's own, and say only that the transaction is read-only. */
static void
explain_refusal(ErrorData *error)
{
	if (error->elevel == ERROR && error->sqlerrcode == ERRCODE_READ_ONLY_SQL_TRANSACTION && error->detail == NULL)
	{
		error->detail = pstrdup("This database was enrolled with Tidemark, and the server has not loaded Tidemark for it.");
		error->hint = pstrdup("Add tidemark to shared_preload_libraries, name this database in tidemark.database, and restart the server. "
							  "If it is no part of a deployment, a superuser can SET tidemark.internal = on, "
							  "and take tidemark out of the database's session_preload_libraries.");
	}
	if (next_emit_log)
		next_emit_log(error);
}

static void
refuse_writes(void)
{
	logged_in_as_superuser = superuser_arg(GetAuthenticatedUserId());
	if (!is_exempt())
		tm_withhold_report("in_hot_standby");	/* so that libpq asks, with SHOW */
	next_executor_start = ExecutorStart_hook;
	ExecutorStart_hook = on_executor_start;
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
	next_emit_log = emit_log_hook;
	emit_log_hook = explain_refusal;
	RegisterXactCallback(before_commit, NULL);
}

/* Looks at each session once, in the transaction in which its backend starts. */
void
tm_absent_check_database(XactEvent event)
{
	if (event == XACT_EVENT_PRE_COMMIT && IsInitProcessingMode() && MyBackendType == B_BACKEND &&
		strcmp(MyProcPort->database_name, tm_database) != 0 && tm_database_names_library())
		refuse_writes();
}

void
tm_refuse_late_load(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("tidemark must be loaded when the server starts"),
			 errhint("Add tidemark to shared_preload_libraries and restart the server.")));
}

/* PostgreSQL asks this before it looks up any function that is not built in.  Ours would crash without their shared memory. */
static bool
refuse_own_function(Oid function)
{
	HeapTuple	row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));

	if (row != NULL)
	{
		bool		isnull;
		Datum		library = SysCacheGetAttr(PROCOID, row, Anum_pg_proc_probin, &isnull);

		if (!isnull && tm_is_our_library(TextDatumGetCString(library)))
			tm_refuse_late_load();
		ReleaseSysCache(row);
	}
	return next_needs_fmgr != NULL && next_needs_fmgr(function);
}

/* All that the library does in a server that has not preloaded it. */
void
tm_absent_load_late(void)
{
	if (!IsInitProcessingMode() && !InitializingParallelWorker)
		tm_refuse_late_load();
	next_needs_fmgr = needs_fmgr_hook;
	needs_fmgr_hook = refuse_own_function;
	/* A parallel worker loads whatever its leader has, and writes only on that session's behalf. */
	if (!InitializingParallelWorker && tm_database_names_library())
		refuse_writes();
}
