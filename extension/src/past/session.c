/*
 * session.c
 *		Has all of a session's queries read at one sync point.
 *
 * With tidemark.read_at set, each replicated table of a query becomes a call of tidemark.at()
 * just before planning, when views have been expanded.  So it is read, and refused, exactly
 * as by that call.  Its former entry stays in the plan, unscanned, for its own check of rights.
 *
 * A plan that was made under another value must never run.  Cached ones are dropped when the
 * setting changes, and each plan names its value, which is compared as it starts.
 *
 * Anybody may change the setting, so it must not turn another's code against that one's past.
 * The session's own role needs the rights too, even within a SECURITY DEFINER function.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "parser/parsetree.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/plancache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "past/past.h"
#include "tables/tables.h"

#define PRESENT		0
#define LATEST		(-1)

/* The name of a table's former entry, which the setting's value follows. */
#define FORMER_ENTRY "*READ AT* "

static needs_fmgr_hook_type next_needs_fmgr;

static char *setting;
static int64 read_at = PRESENT;

/* The sync point that "latest" means, in one transaction. */
static int64 latest;
static LocalTransactionId latest_in = InvalidLocalTransactionId;

static bool
parse_setting(const char *text, int64 *value)
{
	char	   *end;

	*value = pg_strcasecmp(text, "latest") == 0 ? LATEST : PRESENT;
	if (*value == LATEST || pg_strcasecmp(text, "off") == 0)
		return true;
	errno = 0;
	*value = strtoi64(text, &end, 10);
	return errno == 0 && *end == '\0' && *value > 0;
}

static bool
check_setting(char **text, void **extra, GucSource source)
{
	int64		value;

	if (parse_setting(*text, &value))
		return true;
	GUC_check_errhint("Give a value from the column d of tidemark.sync_points, or \"latest\", or \"off\". tidemark.point_at() finds the one for a time.");
	return false;
}

static void
assign_setting(const char *text, void *extra)
{
	int64		before = read_at;

	(void) parse_setting(text, &read_at);
	if (read_at != before)
		ResetPlanCache();
}

/* A value for a database or a role must not reach Tidemark's own sessions. */
static int64
wanted(void)
{
	return likely(read_at == PRESENT) || tm_internal || tm_in_gate() || HistoricSnapshotActive() ? PRESENT : read_at;
}

bool
tm_reads_at_sync_point(void)
{
	return wanted() != PRESENT;
}

/* Temporary tables, excluded schemas and the catalogs are the server's own, and are read as they are. */
static bool
is_applications(Oid relid)
{
	return relid >= FirstNormalObjectId && OidIsValid(tm_own_schema()) && get_rel_relkind(relid) != RELKIND_VIEW && tm_schema_in_scope(get_rel_namespace(relid));
}

static void
refuse(Oid relid, const char *why)
{
	ereport(ERROR,
			(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
			 errmsg("cannot read \"%s\" at a sync point", get_rel_name(relid)),
			 errdetail_internal("%s", why),
			 errhint("To read the present instead, run RESET tidemark.read_at.")));
}

void
tm_refuse_present_read(Oid relid)
{
	if (tm_reads_at_sync_point() && OidIsValid(relid) && is_applications(relid))
		refuse(relid, "Only a query can, and only of tables. For COPY, write COPY (SELECT ...) TO.");
}

typedef struct Place
{
	int			number;
	int			depth;
} Place;

static bool
uses_system_column(Node *node, Place *place)
{
	bool		found;

	if (node == NULL)
		return false;
	if (IsA(node, Var))
		return ((Var *) node)->varno == place->number && ((Var *) node)->varlevelsup == place->depth && ((Var *) node)->varattno < 0;
	if (!IsA(node, Query))
		return expression_tree_walker(node, uses_system_column, place);
	place->depth++;
	found = query_tree_walker((Query *) node, uses_system_column, place, QTW_IGNORE_JOINALIASES);
	place->depth--;
	return found;
}

static void
check_readable(Query *query, int number, RangeTblEntry *entry)
{
	char		kind = get_rel_relkind(entry->relid);

	if (kind != RELKIND_RELATION && kind != RELKIND_PARTITIONED_TABLE)
		refuse(entry->relid, "No history is kept of a sequence, a materialized view or a foreign table.");
	if (number == query->resultRelation || get_parse_rowmark(query, number) != NULL)
		refuse(entry->relid, "The statement would change or lock its rows.");
	if (entry->tablesample != NULL || uses_system_column((Node *) query, &(Place) {number, -1}))
		refuse(entry->relid, "Past rows have no system columns, and no pages to sample.");
	if (!entry->inh && find_inheritance_children(entry->relid, NoLock) != NIL)
		refuse(entry->relid, "It can be read only together with its partitions or children.");
	/* No query of such a session is parallel, but a function of another's may have the setting. */
	if (IsInParallelMode())
		refuse(entry->relid, "The function runs within a parallel query.");
}

static Node *
own_call(const char *name, int count, Oid *types, Oid result, List *arguments)
{
	Oid			function = GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum(name),
										   PointerGetDatum(buildoidvector(types, count)), ObjectIdGetDatum(tm_own_schema()));

	if (!OidIsValid(function))
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot read at a sync point, because this database has no function tidemark.%s", name),
				 errhint("Connect to the replicated database, run \"tidemark upgrade\", or run RESET tidemark.read_at.")));
	return (Node *) makeFuncExpr(function, result, arguments, InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL);
}

static char *
former_name(void)
{
	return psprintf(FORMER_ENTRY INT64_FORMAT, wanted());
}

static void
redirect(Query *query, RangeTblEntry *entry)
{
	RangeTblEntry *former = copyObject(entry);
	RangeTblFunction *function = makeNode(RangeTblFunction);
	Oid			type = get_rel_type_id(entry->relid);
	Relation	rel = table_open(entry->relid, NoLock);
	Node	   *d = read_at == LATEST ? own_call("latest_point", 0, NULL, INT8OID, NIL) :
		(Node *) makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(read_at), false, FLOAT8PASSBYVAL);
	Alias	   *names = copyObject(entry->eref);

	function->funcexpr = own_call("at", 2, (Oid[]) {ANYELEMENTOID, INT8OID}, type, list_make2(makeNullConst(type, -1, InvalidOid), d));
	((FuncExpr *) function->funcexpr)->funcretset = true;
	function->funccolcount = RelationGetNumberOfAttributes(rel);
	/* A view knows only the columns that the table had when it was made. */
	for (int i = list_length(names->colnames); i < function->funccolcount; i++)
	{
		Form_pg_attribute column = TupleDescAttr(RelationGetDescr(rel), i);

		names->colnames = lappend(names->colnames, makeString(pstrdup(column->attisdropped ? "" : NameStr(column->attname))));
	}
	table_close(rel, NoLock);
	*entry = (RangeTblEntry) {.type = T_RangeTblEntry,.rtekind = RTE_FUNCTION,.functions = list_make1(function),.eref = names,.inFromCl = true};

	/* As unscanned_entry() in naming.c. */
	former->relkind = RELKIND_COMPOSITE_TYPE;
	former->inh = former->inFromCl = false;
	former->alias = NULL;
	former->eref = makeAlias(former_name(), NIL);
	query->rtable = lappend(query->rtable, former);
}

/* A view or a function may guard its owner's table by a replicated one, in whose past a former member is still listed. */
static void
check_local_table(Oid relid)
{
	if (relid >= FirstNormalObjectId && get_rel_relkind(relid) != RELKIND_VIEW && get_rel_namespace(relid) != tm_own_schema() &&
		!is_applications(relid) && pg_class_aclcheck(relid, GetOuterUserId(), ACL_SELECT) != ACLCHECK_OK)
		aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_TABLE, get_rel_name(relid));
}

/* For one level of a query.  A view's own entries, which nothing scans, are views. */
void
tm_redirect_to_sync_point(Query *query)
{
	int			count = list_length(query->rtable);

	for (int number = 1; number <= count; number++)
	{
		RangeTblEntry *entry = rt_fetch(number, query->rtable);

		if (entry->rtekind != RTE_RELATION || entry->relkind == RELKIND_COMPOSITE_TYPE)
			continue;
		/* The call itself sees neither a view's owner, nor a policy of the server's own table that would consult the past. */
		if (entry->securityQuals != NIL)
			tm_refuse_row_security(entry->relid);
		if (!is_applications(entry->relid))
			continue;
		check_readable(query, number, entry);
		redirect(query, entry);
	}
}

static void
refuse_plan(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("cannot run a query that was planned under another value of tidemark.read_at"),
			 errhint("Set it before the statement, and not within a function that also reads.")));
}

/* Gives the same D until the transaction ends. */
static int64
latest_point(Snapshot snapshot)
{
	if (latest_in != tm_local_xid(MyProc))
		latest = tm_newest_point(snapshot);
	latest_in = tm_local_xid(MyProc);
	return latest;
}

PG_FUNCTION_INFO_V1(tidemark_latest_point);
Datum
tidemark_latest_point(PG_FUNCTION_ARGS)
{
	PG_RETURN_INT64(latest_point(GetActiveSnapshot()));
}

/* A query is about to run, and its snapshot can still be moved on.  "reads_present" says that it scans a replicated table as it is. */
void
tm_check_planned_point(QueryDesc *query, bool reads_present)
{
	ListCell   *cell;

	if (reads_present && tm_reads_at_sync_point())
		refuse_plan();
	foreach(cell, query->plannedstmt->rtable)
	{
		RangeTblEntry *entry = lfirst(cell);

		if (entry->rtekind == RTE_RELATION && entry->relkind != RELKIND_COMPOSITE_TYPE && tm_reads_at_sync_point())
			check_local_table(entry->relid);
		if (entry->relkind != RELKIND_COMPOSITE_TYPE || strncmp(entry->eref->aliasname, FORMER_ENTRY, strlen(FORMER_ENTRY)) != 0)
			continue;
		if (strcmp(entry->eref->aliasname, former_name()) != 0)
			refuse_plan();
		tm_check_sessions_rights(entry->relid, read_at == LATEST ? latest_point(query->snapshot) : read_at);
	}
}

/* The planner would take in the tables of such a function after we have looked at the query.  It leaves a hooked one alone. */
static bool
needs_fmgr(Oid function)
{
	HeapTuple	row;

	if (next_needs_fmgr && next_needs_fmgr(function))
		return true;
	row = tm_reads_at_sync_point() ? SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function)) : NULL;
	return row != NULL && ((Form_pg_proc) GETSTRUCT(row))->proretset && ((Form_pg_proc) GETSTRUCT(row))->prolang == SQLlanguageId;
}

void
tm_session_init(void)
{
	DefineCustomStringVariable("tidemark.read_at",
							   "The sync point at which queries read the standby's tables.",
							   "It is a D, or \"latest\" for the newest one as each transaction first reads, or \"off\".",
							   &setting, "off", PGC_USERSET, 0, check_setting, assign_setting, NULL);
	next_needs_fmgr = needs_fmgr_hook;
	needs_fmgr_hook = needs_fmgr;
}
