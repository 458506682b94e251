/*
 * dumped.c
 *		Runs statements from pg_dump without lending the superuser's rights.
 *
 * Creating an object can evaluate expressions that an application wrote: a
 * constant call is folded, a literal is checked against its domain.  Yet an
 * object's owner may lack the rights to create it again.  So a statement runs
 * in one of two ways.  With no owner given it runs as the caller, and fails
 * before it would call anything but a built-in immutable function.  With an
 * owner it runs as that role.  Either way it runs inside the gate.
 */
#include "postgres.h"

#include "access/relation.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "catalog/pg_proc.h"
#include "commands/cluster.h"
#include "commands/defrem.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "parser/analyze.h"
#include "parser/parse_utilcmd.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/regproc.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "capture/capture.h"
#include "copy/copy.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "image/image.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_check_index);
PG_FUNCTION_INFO_V1(tidemark_clear_table);
PG_FUNCTION_INFO_V1(tidemark_hold_schema);
PG_FUNCTION_INFO_V1(tidemark_owners_path);
PG_FUNCTION_INFO_V1(tidemark_rebuild_index);
PG_FUNCTION_INFO_V1(tidemark_rewrite_table);
PG_FUNCTION_INFO_V1(tidemark_run_dumped);

static object_access_hook_type next_object_access = NULL;
static bool guarding = false;

/* Keeps schema changes out while the primary is dumped. */
Datum
tidemark_hold_schema(PG_FUNCTION_ARGS)
{
	tm_lock_schema_changes_when_logged();
	PG_RETURN_VOID();
}

/* Removes the rows that an extension's script wrote.  Unlike DELETE, it can fire no trigger or rule. */
Datum
tidemark_clear_table(PG_FUNCTION_ARGS)
{
	if (get_rel_relkind(PG_GETARG_OID(0)) != RELKIND_RELATION)
		ereport(ERROR, (errcode(ERRCODE_WRONG_OBJECT_TYPE), errmsg("only a table can be cleared")));
	tm_clear_table(PG_GETARG_OID(0));
	PG_RETURN_VOID();
}

/* REINDEX would run the index's functions outside the gate, and with the caller's search path.  This too marks the index valid. */
Datum
tidemark_rebuild_index(PG_FUNCTION_ARGS)
{
	Oid			index = PG_GETARG_OID(0);
	bool		checked = PG_GETARG_BOOL(1);
	Relation	table = relation_open(IndexGetRelation(index, false), ShareLock);
	int			gate = tm_enter_code_of(table);

	tm_rebuild_index(index, !checked, table->rd_rel->relpersistence);
	tm_gate_leave(gate);
	relation_close(table, NoLock);
	PG_RETURN_VOID();
}

/*
 * amcheck's bt_index_check, with the index's functions inside the gate.  It
 * needs amcheck's library, but not its extension, which would be an object of
 * this server alone.  An index that has been dropped meanwhile passes.
 */
Datum
tidemark_check_index(PG_FUNCTION_ARGS)
{
	Oid			index = PG_GETARG_OID(0);
	PGFunction	check = (PGFunction) load_external_function("$libdir/amcheck", "bt_index_check", true, NULL);
	Oid			relid = IndexGetRelation(index, true);
	Relation	table = OidIsValid(relid) ? try_table_open(relid, AccessShareLock) : NULL;
	Relation	locked;

	if (table == NULL)
		PG_RETURN_VOID();
	locked = try_relation_open(index, AccessShareLock);
	if (locked != NULL)
	{
		if (locked->rd_index->indisvalid)
		{
			int			gate = tm_enter_code_of(table);

			(void) DirectFunctionCall2(check, ObjectIdGetDatum(index), PG_GETARG_DATUM(1));
			tm_gate_leave(gate);
		}
		relation_close(locked, NoLock);
	}
	table_close(table, NoLock);
	PG_RETURN_VOID();
}

/* VACUUM FULL, except that the functions of the table's indexes run inside the gate, and under their owner's settings. */
Datum
tidemark_rewrite_table(PG_FUNCTION_ARGS)
{
	Oid			relid = PG_GETARG_OID(0);
	Relation	table = table_open(relid, AccessExclusiveLock);
	ClusterParams options = {0};
	int			gate;

	if (table->rd_rel->relkind != RELKIND_RELATION)
		ereport(ERROR, (errcode(ERRCODE_WRONG_OBJECT_TYPE), errmsg("only a table can be rewritten")));
	gate = tm_enter_code_of(table);
	table_close(table, NoLock);
	tm_cluster_rel(relid, &options);
	tm_gate_leave(gate);
	PG_RETURN_VOID();
}

/* The search path that the code in a role's tables of one schema expects.  See tm_settings_of_role. */
Datum
tidemark_owners_path(PG_FUNCTION_ARGS)
{
	Oid			owner = get_role_oid(NameStr(*PG_GETARG_NAME(0)), false);
	Oid			schema = get_namespace_oid(NameStr(*PG_GETARG_NAME(1)), false);
	ListCell   *cell;

	foreach(cell, tm_settings_of_role(owner, schema))
		if (pg_strcasecmp(lfirst_node(DefElem, cell)->defname, "search_path") == 0)
			PG_RETURN_TEXT_P(cstring_to_text(defGetString(lfirst(cell))));
	PG_RETURN_NULL();
}

static void
guard_call(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	/* PostgreSQL itself becomes the table's owner to build an index. */
	if (guarding && access == OAT_FUNCTION_EXECUTE && superuser() &&
		(object >= FirstNormalObjectId || func_volatile(object) != PROVOLATILE_IMMUTABLE))
		ereport(ERROR,
				(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
				 errmsg("a copied statement may not call %s as a superuser", format_procedure(object))));
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

void
tm_dumped_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = guard_call;
}

/* Gives the index that a statement makes, if all that it does is to add an exclusion constraint.  Otherwise it gives the statement. */
static Node *
unwrap_exclusion(Node *tree, const char *sql)
{
	AlterTableStmt *alter = (AlterTableStmt *) tree;
	AlterTableCmd *command;
	List	   *before;
	List	   *after;

	if (!IsA(tree, AlterTableStmt) || list_length(alter->cmds) != 1)
		return tree;
	command = linitial(alter->cmds);
	if (command->subtype != AT_AddConstraint || castNode(Constraint, command->def)->contype != CONSTR_EXCLUSION)
		return tree;
	alter = transformAlterTableStmt(RangeVarGetRelid(alter->relation, AccessExclusiveLock, false), alter, sql, &before, &after);
	Assert(before == NIL && after == NIL && list_length(alter->cmds) == 1);
	return (Node *) castNode(IndexStmt, linitial_node(AlterTableCmd, alter->cmds)->def);
}

typedef struct Dumped
{
	PlannedStmt *statement;
	const char *sql;
} Dumped;

static void
run_utility(void *arg)
{
	Dumped	   *dumped = arg;

	tm_gate_permit(dumped->statement->utilityStmt);
	ProcessUtility(dumped->statement, dumped->sql, false, PROCESS_UTILITY_QUERY, NULL, NULL, None_Receiver, NULL);
}

/* For an index with an entry that is too large under this session's method of compression. */
static void
create_entry_by_entry(IndexStmt *statement)
{
	Oid			relid = RangeVarGetRelid(statement->relation, ShareLock, false);
	Oid			index = tm_define_unbuilt_index(relid, statement).objectId;
	Relation	table = table_open(relid, NoLock);
	int			gate;

	CommandCounterIncrement();
	gate = tm_enter_code_of(table);
	tm_fill_index(index, false);
	tm_gate_leave(gate);
	table_close(table, NoLock);
}

/*
 * pg_dump's names are meant for an empty search path, and the functions of an
 * index for its owner's.  So the names are looked up before the path changes.
 */
static void
run_permitted(PlannedStmt *statement, const char *sql)
{
	statement->utilityStmt = unwrap_exclusion(statement->utilityStmt, sql);
	if (IsA(statement->utilityStmt, IndexStmt))
	{
		IndexStmt  *index = (IndexStmt *) statement->utilityStmt;
		Relation	table = relation_openrv(index->relation, ShareLock);
		int			gate;

		index = transformIndexStmt(RelationGetRelid(table), index, sql);
		statement->utilityStmt = (Node *) copyObject(index);
		gate = tm_gate_enter_logged_in(GetUserId());
		tm_gate_take_login(table->rd_rel->relowner);	/* PostgreSQL takes that role for the build */
		tm_gate_take_settings(tm_settings_of_role(table->rd_rel->relowner, RelationGetNamespace(table)));
		relation_close(table, NoLock);
		if (!tm_entries_fit(run_utility, &(Dumped) {statement, sql}))
			create_entry_by_entry(index);
		tm_gate_leave(gate);
	}
	else
		run_utility(&(Dumped) {statement, sql});
}

static List *
parse_dumped(const char *sql)
{
	List	   *statements = NIL;
	ListCell   *cell;
	ListCell   *part;

	foreach(cell, pg_parse_query(sql))
	{
		RawStmt    *raw = lfirst_node(RawStmt, cell);

		tm_keep_array_casts(raw->stmt);
		foreach(part, IsA(raw->stmt, GrantStmt) ? tm_fit_grant((GrantStmt *) raw->stmt) : list_make1(raw->stmt))
		{
			RawStmt    *fitted = makeNode(RawStmt);

			*fitted = *raw;
			fitted->stmt = lfirst(part);
			statements = lappend(statements, fitted);
		}
	}
	return statements;
}

static void
run_statements(const char *sql)
{
	ListCell   *cell;

	foreach(cell, parse_dumped(sql))
	{
		RawStmt    *raw = lfirst_node(RawStmt, cell);
		Query	   *query;
		PlannedStmt *statement;

		/* Two tables that were copied under different snapshots need not satisfy a key yet. */
		tm_trust_foreign_keys(raw->stmt);
		PushActiveSnapshot(GetTransactionSnapshot());

		/* CREATE MATERIALIZED VIEW gets its columns from parse analysis. */
		query = parse_analyze_fixedparams(raw, sql, NULL, 0, NULL);
		if (query->commandType != CMD_UTILITY)
			ereport(ERROR,
					(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
					 errmsg("a copied statement may not read or write rows")));
		statement = linitial_node(PlannedStmt, pg_plan_queries(list_make1(query), sql, 0, NULL));
		run_permitted(statement, sql);
		PopActiveSnapshot();
		CommandCounterIncrement();
	}
}

Datum
tidemark_run_dumped(PG_FUNCTION_ARGS)
{
	int			gate;

	if (PG_ARGISNULL(0))
		PG_RETURN_VOID();
	tm_list_made_tables();
	gate = tm_gate_enter(PG_ARGISNULL(1) ? GetUserId() : get_role_oid(NameStr(*PG_GETARG_NAME(1)), false));
	guarding = PG_ARGISNULL(1);
	PG_TRY();
	{
		run_statements(text_to_cstring(PG_GETARG_TEXT_PP(0)));
	}
	PG_FINALLY();
	{
		guarding = false;
	}
	PG_END_TRY();
	tm_gate_leave(gate);
	PG_RETURN_VOID();
}
