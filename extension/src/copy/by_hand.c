/*
 * by_hand.c
 *		Notes that an operator has changed the schema by hand.
 *
 * With tidemark.internal on, a superuser may supply what a replicated
 * statement lacks, or drop what is in its way.  No history has that change.  A
 * restore would start from a base snapshot without it, and fail where the
 * standby did.  So each such statement leaves a row in tidemark.hand_changes,
 * and the agent takes another base snapshot.
 *
 * A primary keeps such notes too.  They tell its twin that a change was made on
 * both sides, and they are still there when a handoff makes it the standby.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "tcop/utility.h"
#include "utils/guc.h"
#include "utils/rel.h"
#include "utils/xid8.h"

#include "copy/copy.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "node/node.h"

static ProcessUtility_hook_type next_process_utility = NULL;

/* It passes over privileges, since the session may have taken the role of an object's owner. */
static void
note_change(void)
{
	Oid			relid = tm_own_table("hand_changes");
	Datum		values[] = {FullTransactionIdGetDatum(GetTopFullTransactionId()), BoolGetDatum(false)};
	bool		nulls[] = {false, false};
	Relation	table;

	if (!OidIsValid(relid))
		return;					/* the extension is yet to be updated, or this statement has dropped it */
	table = table_open(relid, RowExclusiveLock);
	simple_heap_insert(table, heap_form_tuple(RelationGetDescr(table), values, nulls));
	table_close(table, NoLock);
}

/* No later statement can rest on a password, and each side may have its own. */
static bool
sets_only_password(Node *statement)
{
	List	   *options = IsA(statement, AlterRoleStmt) ? ((AlterRoleStmt *) statement)->options : NIL;

	return list_length(options) == 1 && strcmp(linitial_node(DefElem, options)->defname, "password") == 0;
}

static void
process_utility(PlannedStmt *statement, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	/* Tidemark's own sessions and queries make only what history or a copy has too. */
	bool		by_hand = tm_internal && !tm_in_helper && context != PROCESS_UTILITY_SUBCOMMAND && strncmp(application_name, "tidemark ", 9) != 0 &&
		GetCommandLogLevel(statement->utilityStmt) == LOGSTMT_DDL && tm_mode() != TM_UNENROLLED;

	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(statement, sql, read_only_tree, context, params, environment, dest, completion);
	/* ALTER SYSTEM changes no schema.  And it is the way to go on without a lost replica, for which a row would wait. */
	if (by_hand && !IsA(statement->utilityStmt, AlterSystemStmt) && !sets_only_password(statement->utilityStmt))
		note_change();
}

void
tm_by_hand_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = process_utility;
}
