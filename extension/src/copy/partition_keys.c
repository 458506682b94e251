/*
 * partition_keys.c
 *		Creates a partitioned table without evaluating its key, while a copy or
 *		a restore leaves calls blank.
 *
 * PostgreSQL simplifies a new key only to see that it is immutable and no
 * constant, which the primary has seen already.  A blank answer would make it a
 * constant.  So each expression is put into a branch of a CASE that is never
 * taken, where it is parsed and gets its dependencies but is not simplified.
 * The CASE is taken out of the catalog again before the statement ends.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/relation.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_partitioned_table.h"
#include "nodes/makefuncs.h"
#include "parser/parse_type.h"
#include "parser/parser.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "tidemark.h"

/* PostgreSQL does not simplify a comparison of rows, so this is no constant. */
#define WRAPPER "SELECT CASE WHEN false THEN NULL WHEN (0, 0) OPERATOR(pg_catalog.<) (0, 0) THEN NULL END"

static ProcessUtility_hook_type next_process_utility = NULL;

static bool
is_a_cast(FuncCall *call)
{
	Oid			type = LookupTypeNameOid(NULL, makeTypeNameFromNameList(call->funcname), true);

	return list_length(call->args) == 1 && OidIsValid(type) && get_typtype(type) != TYPTYPE_COMPOSITE;
}

/* A key that turns out to be a plain column is not stored as an expression, so it must be left alone. */
static bool
may_be_a_column(Node *raw)
{
	if (raw == NULL || IsA(raw, ColumnRef))
		return true;
	if (IsA(raw, CollateClause))
		return may_be_a_column(((CollateClause *) raw)->arg);
	if (IsA(raw, TypeCast))
		return may_be_a_column(((TypeCast *) raw)->arg);
	if (IsA(raw, A_Indirection))
		return may_be_a_column(((A_Indirection *) raw)->arg);
	return IsA(raw, FuncCall) && is_a_cast((FuncCall *) raw) && may_be_a_column(linitial(((FuncCall *) raw)->args));
}

static Node *
wrap(Node *raw)
{
	RawStmt    *select = linitial(raw_parser(WRAPPER, RAW_PARSE_DEFAULT));
	Node	   *wrapper = linitial_node(ResTarget, castNode(SelectStmt, select->stmt)->targetList)->val;

	linitial_node(CaseWhen, castNode(CaseExpr, wrapper)->args)->result = (Expr *) raw;
	return wrapper;
}

/* PostgreSQL stores a key without its outermost COLLATE.  An implicit cast there is the CASE's, from a domain to its base. */
static Expr *
unwrap(CaseExpr *wrapper)
{
	Expr	   *key = linitial_node(CaseWhen, wrapper->args)->result;

	for (;;)
	{
		if (IsA(key, CollateExpr))
			key = ((CollateExpr *) key)->arg;
		else if (IsA(key, RelabelType) && ((RelabelType *) key)->relabelformat == COERCE_IMPLICIT_CAST)
			key = ((RelabelType *) key)->arg;
		else if (IsA(key, Var) && ((Var *) key)->varattno > 0)
			elog(ERROR, "a partition key that was taken for an expression is a column");
		else
			return key;
	}
}

/* "wrapped" has the positions in the key, from 0. */
static void
unwrap_stored_key(Oid relid, List *wrapped)
{
	Relation	catalog = table_open(PartitionedRelationId, RowExclusiveLock);
	HeapTuple	tuple = SearchSysCacheCopy1(PARTRELID, ObjectIdGetDatum(relid));
	Form_pg_partitioned_table key;
	int			column = Anum_pg_partitioned_table_partexprs;
	bool		is_null;
	Datum		stored;
	List	   *expressions;
	int			next = 0;

	if (tuple == NULL)
		elog(ERROR, "the new partitioned table has no key");
	key = (Form_pg_partitioned_table) GETSTRUCT(tuple);
	stored = SysCacheGetAttr(PARTRELID, tuple, column, &is_null);
	expressions = stringToNode(TextDatumGetCString(stored));
	for (int i = 0; i < key->partnatts; i++)
	{
		ListCell   *cell = key->partattrs.values[i] == 0 ? list_nth_cell(expressions, next++) : NULL;

		if (list_member_int(wrapped, i))
			lfirst(cell) = unwrap(lfirst_node(CaseExpr, cell));
	}
	stored = CStringGetTextDatum(nodeToString(expressions));
	tuple = heap_modify_tuple_by_cols(tuple, RelationGetDescr(catalog), 1, &column, &stored, &is_null);
	CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
	table_close(catalog, RowExclusiveLock);
	CommandCounterIncrement();
}

/* The relation cache keeps a new table's key through every invalidation. */
static void
forget_cached_key(Oid relid)
{
	Relation	table = relation_open(relid, NoLock);

	if (table->rd_partkeycxt != NULL)
		MemoryContextDelete(table->rd_partkeycxt);
	table->rd_partkeycxt = NULL;
	table->rd_partkey = NULL;
	relation_close(table, NoLock);
}

static void
process_utility(PlannedStmt *statement, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	CreateStmt *create = (CreateStmt *) statement->utilityStmt;
	Oid			schema = InvalidOid;
	List	   *wrapped = NIL;
	ListCell   *cell;

	if (tm_calls_are_blank() && IsA(create, CreateStmt) && create->partspec != NULL)
		schema = RangeVarGetCreationNamespace(create->relation);
	if (OidIsValid(schema) && !OidIsValid(get_relname_relid(create->relation->relname, schema)))
	{
		statement = copyObject(statement);
		foreach(cell, ((CreateStmt *) statement->utilityStmt)->partspec->partParams)
		{
			PartitionElem *part = lfirst(cell);

			if (may_be_a_column(part->expr))
				continue;
			part->expr = wrap(part->expr);
			wrapped = lappend_int(wrapped, foreach_current_index(cell));
		}
	}
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(statement, sql, read_only_tree, context, params, environment, dest, completion);
	if (wrapped != NIL)
	{
		Oid			relid;

		CommandCounterIncrement();
		relid = get_relname_relid(create->relation->relname, schema);
		unwrap_stored_key(relid, wrapped);
		forget_cached_key(relid);
	}
}

/* The hook must run last, so that no other sees the CASE. */
void
tm_partition_keys_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = process_utility;
}
