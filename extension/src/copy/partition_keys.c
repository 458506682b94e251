/*
 * partition_keys.c
 *		Creates a partitioned table without evaluating its key, while a copy or
 *		a restore leaves calls blank.
 *
 * PostgreSQL simplifies a new key only to see that it is immutable and no
 * constant, which the primary has seen already.  A blank answer would make it a
 * constant.  So we analyse each expression ourselves as soon as the table exists,
 * and give PostgreSQL a placeholder of the same type and collation, which is all
 * that it derives anything from.  The expression then takes the placeholder's
 * place in the catalog.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/indexing.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_partitioned_table.h"
#include "nodes/nodeFuncs.h"
#include "parser/parse_collate.h"
#include "parser/parse_expr.h"
#include "parser/parse_relation.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "copy/copy.h"
#include "gate/gate.h"

typedef struct Key
{
	PartitionSpec *spec;		/* the very node that PostgreSQL is about to read */
	Oid			relid;			/* once the table exists */
	List	   *expressions;
} Key;

static ProcessUtility_hook_type next_process_utility;
static object_access_hook_type next_object_access;

static Key *awaited;

static void
put_placeholders(Key *key)
{
	Relation	rel = table_open(key->relid, NoLock);
	ParseState *state = make_parsestate(NULL);
	ListCell   *cell;

	addNSItemToQuery(state, addRangeTableEntryForRelation(state, rel, AccessShareLock, NULL, false, true), true, true, true);
	foreach(cell, key->spec->partParams)
	{
		PartitionElem *part = lfirst(cell);
		Node	   *expression = transformExpr(state, copyObject(part->expr), EXPR_KIND_PARTITION_EXPRESSION);
		CaseTestExpr *placeholder = makeNode(CaseTestExpr); /* the parser and the planner both leave this node as it is */

		if (expression == NULL)
			continue;
		assign_expr_collations(state, expression);
		placeholder->typeId = exprType(expression);
		placeholder->typeMod = exprTypmod(expression);
		placeholder->collation = exprCollation(expression);

		/* A key is stored without its outermost COLLATE, and a mere column is not stored as an expression. */
		while (IsA(expression, CollateExpr))
			expression = (Node *) ((CollateExpr *) expression)->arg;
		if (IsA(expression, Var) && ((Var *) expression)->varattno > 0)
			continue;
		key->expressions = lappend(key->expressions, expression);
		part->expr = (Node *) placeholder;
	}
	table_close(rel, NoLock);
}

static void
store_expressions(Key *key)
{
	Relation	catalog = table_open(PartitionedRelationId, RowExclusiveLock);
	Relation	rel = table_open(key->relid, NoLock);
	HeapTuple	tuple = heap_modify_tuple_by_cols(SearchSysCacheCopy1(PARTRELID, ObjectIdGetDatum(key->relid)), RelationGetDescr(catalog), 1,
												  &(int) {Anum_pg_partitioned_table_partexprs},
												  &(Datum) {CStringGetTextDatum(nodeToString(key->expressions))}, &(bool) {false});

	CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
	recordDependencyOnSingleRelExpr(&(ObjectAddress) {RelationRelationId, key->relid, 0}, (Node *) key->expressions, key->relid,
									DEPENDENCY_NORMAL, DEPENDENCY_INTERNAL, true);
	CommandCounterIncrement();

	/* The relation cache keeps a new table's key through every invalidation. */
	if (rel->rd_partkeycxt != NULL)
		MemoryContextDelete(rel->rd_partkeycxt);
	rel->rd_partkeycxt = NULL;
	rel->rd_partkey = NULL;
	table_close(rel, NoLock);
	table_close(catalog, RowExclusiveLock);
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	Key		   *key = awaited;

	if (next_object_access)
		next_object_access(access, class, object, column, arg);
	if (key == NULL || access != OAT_POST_CREATE || class != RelationRelationId || column != 0)
		return;
	CommandCounterIncrement();
	if (get_rel_relkind(object) != RELKIND_PARTITIONED_TABLE)
		return;
	awaited = NULL;
	key->relid = object;
	put_placeholders(key);
}

static void
on_process_utility(PlannedStmt *plan, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	ProcessUtility_hook_type run = next_process_utility ? next_process_utility : standard_ProcessUtility;
	Key			key = {0};

	if (!tm_calls_are_blank() || !IsA(plan->utilityStmt, CreateStmt) || ((CreateStmt *) plan->utilityStmt)->partspec == NULL)
	{
		run(plan, sql, read_only_tree, context, params, environment, dest, completion);
		return;
	}
	plan = copyObject(plan);
	key.spec = ((CreateStmt *) plan->utilityStmt)->partspec;
	awaited = &key;
	PG_TRY();
	{
		run(plan, sql, false, context, params, environment, dest, completion);
	}
	PG_FINALLY();
	{
		awaited = NULL;
	}
	PG_END_TRY();
	CommandCounterIncrement();
	if (key.expressions != NIL)
		store_expressions(&key);
}

/* Its hooks must run last, so that no other sees a placeholder. */
void
tm_partition_keys_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
