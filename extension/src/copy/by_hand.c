/*
 * by_hand.c
 *		Keeps the archive right when an operator changes the schema by hand.
 *
 * With tidemark.internal on, a superuser's statement changes only the server
 * that it runs on.  The archive is to have the primary's schema, and every
 * later statement and row must fit that.  So:
 *
 * - A primary logs the statement with the member "by_hand".  The standby stores
 *	 it in its history without running it, and a restore runs it.
 * - A standby keeps the statement as a "remedy".  It may have supplied something
 *	 that the primary got while nothing was logged.  The remedy goes into history
 *	 with the next replayed statement, and a restore runs it only after a failure.
 * - Both leave a row in tidemark.hand_changes, which makes the primary's agent
 *	 log a dump of its whole schema.  Later restores start from that.
 *
 * internal/archive/archiver/dumps.go has the agents' part.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/guc.h"

#include "capture/capture.h"
#include "commit/commit.h"
#include "copy/copy.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "image/image.h"
#include "node/node.h"

/* Far below the limit of a record, which has the text twice, and escaped. */
#define MAX_STATEMENT_BYTES	2000000

PG_FUNCTION_INFO_V1(tidemark_hold_schema_for_dump);
PG_FUNCTION_INFO_V1(tidemark_log_schema_dump);

static ProcessUtility_hook_type next_process_utility = NULL;

/* False in another database, and once the extension has been dropped. */
static bool
keeps_notes(void)
{
	return tm_mode() != TM_UNENROLLED && OidIsValid(tm_own_table("hand_changes"));
}

/* Each side has its own passwords for the roles that run the server, and no restore changes those. */
static bool
sets_only_own_password(Node *tree)
{
	List	   *options = IsA(tree, AlterRoleStmt) ? ((AlterRoleStmt *) tree)->options : NIL;

	return list_length(options) == 1 && strcmp(linitial_node(DefElem, options)->defname, "password") == 0 &&
		tm_query_oids("SELECT ARRAY(SELECT role FROM tidemark.own_roles() role WHERE role = $1)", linitial_oid(tm_roles_that_may_lose(tree))) != NIL;
}

/*
 * Tidemark's programs name this setting when they connect.  An application_name
 * would not tell, since an operator may choose any.  The setting is outside our
 * reserved prefix, because a library that does not know it must not turn the
 * program away.  The programs of the former release have only their name.
 */
static bool
is_own_session(void)
{
	const char *own = GetConfigOption("tidemark_program.session", true, false);

	return (own != NULL && strcmp(own, "on") == 0) || (strncmp(application_name, "tidemark ", 9) == 0 && !tm_catalog_updated());
}

/* Tidemark's own sessions and queries make only what history or a copy has too. */
static bool
is_operators(ProcessUtilityContext context)
{
	return tm_internal && !tm_in_helper && !creating_extension && context != PROCESS_UTILITY_SUBCOMMAND;
}

/* Is it an operator's change to something that a dump has? */
static bool
is_by_hand(Node *tree, ProcessUtilityContext context)
{
	char	   *name;

	if (!is_operators(context) || tm_treatment_of(tree) == TM_PASS || IsA(tree, TruncateStmt) || is_own_session() || !keeps_notes() ||
		sets_only_own_password(tree))
		return false;
	if (tm_scripted_extension(tree) != NULL && strcmp(tm_scripted_extension(tree), "tidemark") == 0)
		return false;
	if (IsA(tree, CreateFunctionStmt))
		return tm_object_scope(NamespaceRelationId, QualifiedNameGetCreationNamespace(((CreateFunctionStmt *) tree)->funcname, &name)) != TM_LOCAL;
	return tm_statement_scope(tree) != TM_LOCAL;
}

/* The roles that an operator's statement may take something from.  They belong to the whole server, so it may be in another database. */
static List *
losing_roles(Node *tree, ProcessUtilityContext context, bool by_hand)
{
	bool		counts = by_hand ||
		(is_operators(context) && tm_mode() != TM_UNENROLLED && tm_changes_shared_objects(tree) && !keeps_notes() && !is_own_session());

	return counts ? tm_roles_that_may_lose(tree) : NIL;
}

/* Gives NULL for text that no record could carry.  An operator may be getting past just that refusal. */
static TmStatement *
describe(PlannedStmt *plan, const char *source)
{
	TmStatement *statement = tm_describe_statement(plan, source);

	return strlen(statement->sql) <= MAX_STATEMENT_BYTES && tm_exact_utf8(statement->sql) != NULL && tm_exact_utf8(statement->environment) != NULL ?
		statement : NULL;
}

static void
note_change(const char *remedy)
{
	if (remedy == NULL)
		tm_query("WITH noted AS (INSERT INTO tidemark.hand_changes VALUES (pg_current_xact_id(), false)) SELECT NULL::text", false, 0, NULL);
	else
		tm_query("SELECT tidemark.note_remedy($1::jsonb)", false, 1, &(TmArgument) {TEXTOID, CStringGetTextDatum(remedy)});
}

static void
process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	bool		by_hand = is_by_hand(plan->utilityStmt, context);
	List	   *losing = losing_roles(plan->utilityStmt, context, by_hand);
	TmStatement *statement = NULL;
	bool		logs;

	/* Roles may be the server's own, and a restore makes up any that a statement lacks.  So those wait for the dump. */
	if (by_hand && !tm_changes_shared_objects(plan->utilityStmt))
		statement = describe(plan, source);
	/* A fenced primary must add nothing to the stream.  It logs the dump once it takes writes again. */
	logs = statement != NULL && tm_is_primary() && tm_fence_verdict(TM_NEED_OPEN, 0) == TM_ALLOWED;
	if (logs && !tm_is_concurrent(plan->utilityStmt))
		tm_lock_schema_changes();

	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(plan, source, read_only_tree, context, params, environment, dest, completion);

	if (losing != NIL)
		tm_note_roles_changed_by_hand(losing, by_hand);
	if (!by_hand || !keeps_notes())
		return;
	CommandCounterIncrement();
	if (logs)
	{
		tm_lock_schema_changes();
		tm_note_fenced_write();
		tm_log_by_hand(statement);
	}
	note_change(statement != NULL && !tm_is_primary() ? tm_record_remedy(statement) : NULL);
}

/* Until the transaction ends, a dump shows the schema that the log has at its end.  A concurrent build does not take the first lock. */
Datum
tidemark_hold_schema_for_dump(PG_FUNCTION_ARGS)
{
	tm_lock_schema_changes_when_logged();
	tm_exclude_build_commits();
	PG_RETURN_VOID();
}

Datum
tidemark_log_schema_dump(PG_FUNCTION_ARGS)
{
	bytea	   *record = PG_GETARG_BYTEA_PP(0);
	StringInfoData message;

	tm_note_fenced_write();
	initStringInfo(&message);
	appendStringInfoChar(&message, TM_MESSAGE_SCHEMA);
	appendBinaryStringInfo(&message, VARDATA_ANY(record), VARSIZE_ANY_EXHDR(record));
	tm_log_message(&message);
	PG_RETURN_VOID();
}

void
tm_by_hand_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = process_utility;
}
