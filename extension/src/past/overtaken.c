/*
 * overtaken.c
 *		Plans a statement again if a schema change has arrived while it waited.
 *
 * A replica, or a server of the standby, may lack a migration that the client knows to be done.  It would be
 * best to wait before any name is looked up, but PostgreSQL has no hook before it parses a statement.  So the
 * statement is planned by the old catalog, and then waits (plain.c).  Its locks do not keep a schema from being renamed,
 * a function from being replaced or a partition from being attached meanwhile.  Old names on new rows would give
 * an answer that was never true.
 *
 * So each transaction that changes the schema ends its invalidations with one of ours, which reaches replicas in its
 * commit record.  A statement that receives it between its parsing and the end of its wait has been "overtaken".
 * If it is the client's own, it is parsed and planned again from its text, and the client notices nothing.  A query of a
 * function cannot be, since the function itself may have been replaced, and it fails with 40001.
 *
 * Once the client's statement has waited, a later schema change is concurrent with it, as it could be on any PostgreSQL.
 * That counts only where we move a snapshot on across it.  unknown.c is for a statement that fails before it can wait.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/pg_seclabel.h"
#include "nodes/nodeFuncs.h"
#include "storage/proc.h"
#include "tcop/pquery.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/guc_tables.h"
#include "utils/inval.h"
#include "utils/plancache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "past/past.h"

/* Our invalidation names this relation.  Every database has it, and hardly anything else invalidates it.  If so, a plan is only made again. */
#define SIGNAL_RELID SecLabelObjectIndexId

static bool overtaken;

/* A statement has been parsed since the last wait, by a catalog that may have been behind. */
static bool has_parsed_early;

/* The start of the client's last statement that has waited, and the last transaction that has waited for its one snapshot. */
static TimestampTz waited_at;
static LocalTransactionId waited_in = InvalidLocalTransactionId;

static void
notice_change(void)
{
	/* PostgreSQL parses and plans under a snapshot.  Without one, the backend is between two statements. */
	overtaken |= ActiveSnapshotSet();

	/* A statement that was prepared by the old catalog would keep a table that a new one hides in search_path. */
	if (has_parsed_early)
		ResetPlanCache();
}

/* InvalidOid means that messages were lost. */
static void
on_relation_change(Datum arg, Oid relid)
{
	if (relid == SIGNAL_RELID || !OidIsValid(relid))
		notice_change();
}

/* Memberships decide which policies a plan has, and can be changed from another database. */
static void
on_membership_change(Datum arg, int cache, uint32 hash)
{
	notice_change();
}

void
tm_overtaken_on_transaction(XactEvent event)
{
	if (event != XACT_EVENT_PRE_COMMIT && event != XACT_EVENT_PRE_PREPARE)
		overtaken = false;
	else if (tm_schema_count_is_noted() && TransactionIdIsValid(GetTopTransactionIdIfAny()))
		CacheInvalidateRelcacheByRelid(SIGNAL_RELID);
}

/* A portal runs on through the client's later messages. */
bool
tm_has_waited(void)
{
	return tm_wants_stale_reads() || waited_in == tm_local_xid(MyProc) || waited_at == GetCurrentStatementStartTimestamp() ||
		(ActivePortal != NULL && ActivePortal->creation_time == waited_at);
}

void
tm_note_parsed(void)
{
	if (RecoveryInProgress() || tm_mode() == TM_STANDBY)
		has_parsed_early |= tm_is_reader() && !tm_has_waited();
}

/* Whatever the statement parses from now on has a current catalog. */
void
tm_note_waited(void)
{
	overtaken = false;
	if (tm_wants_stale_reads())
		return;
	has_parsed_early = false;
	waited_at = GetCurrentStatementStartTimestamp();
	if (IsolationUsesXactSnapshot())
		waited_in = tm_local_xid(MyProc);
}

void
tm_forget_schema_changes(void)
{
	overtaken = false;
}

bool
tm_is_overtaken(void)
{
	AcceptInvalidationMessages();
	return overtaken;
}

void
tm_refuse_overtaken(const char *failure)
{
	ereport(ERROR,
			(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
			 errmsg("could not run the statement, because a schema change reached this server while the statement waited"),
			 failure != NULL ? errdetail("By the former schema it had failed: %s.", failure) : 0,
			 errhint("Try the transaction again.")));
}

/* Is it all that the client's statement runs, and does its text say all about it? */
static bool
is_clients_own(PlannedStmt *plan, const char *text, ParamListInfo params)
{
	if (ActivePortal == NULL || list_length(ActivePortal->stmts) != 1 || linitial(ActivePortal->stmts) != plan ||
		debug_query_string == NULL || strcmp(text, debug_query_string) != 0 || (params != NULL && params->paramFetch != NULL))
		return false;
	/* The session may have changed the meaning of a backslash since the text was first read. */
	return strchr(text, '\\') == NULL || tm_find_setting("standard_conforming_strings")->source != PGC_S_SESSION;
}

static PlannedStmt *
plan_text(PlannedStmt *former, const char *text, ParamListInfo params)
{
	int			count = params != NULL ? params->numParams : 0;
	Oid		   *types = palloc(count * sizeof(Oid));
	ListCell   *cell;

	for (int i = 0; i < count; i++)
		types[i] = params->params[i].ptype;
	foreach(cell, pg_parse_query(text))
		if (lfirst_node(RawStmt, cell)->stmt_location == former->stmt_location)
		{
			List	   *queries = pg_analyze_and_rewrite_fixedparams(lfirst(cell), text, types, count, NULL);
			List	   *plans = pg_plan_queries(queries, text, CURSOR_OPT_PARALLEL_OK, params);

			return list_length(plans) == 1 ? linitial(plans) : NULL;
		}
	return NULL;
}

static bool
has_columns(TupleDesc promised, TupleDesc columns)
{
	if (promised == NULL || columns == NULL || promised->natts != columns->natts)
		return promised == columns;
	for (int i = 0; i < columns->natts; i++)
	{
		Form_pg_attribute a = TupleDescAttr(promised, i);
		Form_pg_attribute b = TupleDescAttr(columns, i);

		if (a->atttypid != b->atttypid || a->atttypmod != b->atttypmod || strcmp(NameStr(a->attname), NameStr(b->attname)) != 0)
			return false;
	}
	return true;
}

/* Of a query.  The former plan's types may be gone, so this looks none up. */
static bool
has_same_results(PlannedStmt *former, PlannedStmt *plan)
{
	List	   *before = former->planTree->targetlist;
	List	   *after = plan->planTree->targetlist;

	if (former->hasReturning != plan->hasReturning || former->hasModifyingCTE != plan->hasModifyingCTE)
		return false;
	for (int i = 0; i < Max(list_length(before), list_length(after)); i++)
	{
		TargetEntry *a = i < list_length(before) && !list_nth_node(TargetEntry, before, i)->resjunk ? list_nth(before, i) : NULL;
		TargetEntry *b = i < list_length(after) && !list_nth_node(TargetEntry, after, i)->resjunk ? list_nth(after, i) : NULL;

		if (a == NULL || b == NULL)
			return a == b;
		if (exprType((Node *) a->expr) != exprType((Node *) b->expr) || exprTypmod((Node *) a->expr) != exprTypmod((Node *) b->expr) ||
			strcmp(a->resname ? a->resname : "", b->resname ? b->resname : "") != 0)
			return false;
	}
	return true;
}

/* The client may have been told the result's columns already, and its portal was set up for the kind of statement. */
static bool
can_stand_in(PlannedStmt *former, PlannedStmt *plan)
{
	if (plan == NULL || plan->commandType != former->commandType || plan->canSetTag != former->canSetTag)
		return false;
	if (plan->commandType != CMD_UTILITY)
		return has_same_results(former, plan);
	return nodeTag(plan->utilityStmt) == nodeTag(former->utilityStmt) && has_columns(ActivePortal->tupDesc, UtilityTupleDescriptor(plan->utilityStmt));
}

/* For a statement that was overtaken, and whose wait has ended.  Gives a plan by the present catalog, with the snapshot moved on to that, or fails. */
PlannedStmt *
tm_plan_again(PlannedStmt *first, const char *text, ParamListInfo params, Snapshot snapshot)
{
	PlannedStmt *plan;

	if (!is_clients_own(first, text, params))
		tm_refuse_overtaken(NULL);
	tm_note_waited();
	plan = plan_text(first, text, params);
	if (!can_stand_in(first, plan))
		tm_refuse_overtaken(NULL);
	tm_move_to_latest(snapshot);
	return plan;
}

void
tm_overtaken_init(void)
{
	CacheRegisterRelcacheCallback(on_relation_change, (Datum) 0);
	CacheRegisterSyscacheCallback(AUTHMEMROLEMEM, on_membership_change, (Datum) 0);
}
