/*
 * numbered.c
 *		Refuses a statement that names an object by its OID.
 *
 * The standby replays the statement's text, and gives its objects other OIDs.
 * There the number means nothing, or another object: a default would draw on
 * another sequence, and nothing would show it before a handoff.
 */
#include "postgres.h"

#include <ctype.h>

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "catalog/namespace.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_class.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_index.h"
#include "catalog/pg_policy.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_rewrite.h"
#include "catalog/pg_trigger.h"
#include "catalog/pg_type.h"
#include "nodes/nodeFuncs.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "admit/admit.h"
#include "ddl/ddl.h"

/* The catalogs that keep expressions, each with the index on its first column, which is the object's OID. */
static const Oid holders[][2] = {
	{AttrDefaultRelationId, AttrDefaultOidIndexId}, {ConstraintRelationId, ConstraintOidIndexId}, {IndexRelationId, IndexRelidIndexId},
	{PolicyRelationId, PolicyOidIndexId}, {ProcedureRelationId, ProcedureOidIndexId}, {RewriteRelationId, RewriteOidIndexId},
	{TriggerRelationId, TriggerOidIndexId}, {TypeRelationId, TypeOidIndexId},
};

/* Does the text have this number, and not as a part of a name or of another number? */
static bool
has_number(const char *text, Oid number)
{
	char	   *digits = psprintf("%u", number);

	for (const char *at = strstr(text, digits); at != NULL; at = strstr(at + 1, digits))
		if (at > text && !isalnum((unsigned char) at[-1]) && at[-1] != '_' && !isdigit((unsigned char) at[strlen(digits)]))
			return true;
	return false;
}

/* The constant that an expression is, or is a cast of, if that could be an OID. */
static Const *
constant_within(Node *node)
{
	Const	   *constant = (Const *) node;

	if (IsA(node, RelabelType))
		return constant_within((Node *) ((RelabelType *) node)->arg);
	if (IsA(node, FuncExpr) && ((FuncExpr *) node)->funcformat != COERCE_EXPLICIT_CALL && list_length(((FuncExpr *) node)->args) == 1)
		return constant_within(linitial(((FuncExpr *) node)->args));
	return IsA(node, Const) && !constant->constisnull && constant->constbyval ? constant : NULL;
}

static void
refuse_number(const char *what, Oid number)
{
	tm_refuse(psprintf("%s that names an object by its OID, %u", what, number),
			  "The standby has other OIDs, so there it would mean another object or none.", "Write the object's name.");
}

/* sql is the text that the standby will run.  It is NULL if that is a dump, which prints a constant of a type such as regclass by name. */
static bool
check_constants(Node *node, void *sql)
{
	Const	   *constant;
	Oid			number;

	if (node == NULL)
		return false;
	if (IsA(node, Query))
		return query_tree_walker((Query *) node, check_constants, sql, 0);
	constant = constant_within(node);
	number = constant != NULL ? DatumGetObjectId(constant->constvalue) : InvalidOid;
	if (number >= FirstNormalObjectId && tm_is_name_type(exprType(node)) &&
		(sql != NULL ? has_number(sql, number) : !tm_is_name_type(constant->consttype)))
		refuse_number(sql != NULL ? "a statement" : "a definition", number);
	return expression_tree_walker(node, check_constants, sql);
}

static void
check_expressions(Relation catalog, HeapTuple tuple, char *sql)
{
	for (int i = 0; i < RelationGetNumberOfAttributes(catalog); i++)
	{
		bool		isnull = true;
		Datum		stored = 0;

		if (TupleDescAttr(RelationGetDescr(catalog), i)->atttypid == PG_NODE_TREEOID)
			stored = heap_getattr(tuple, i + 1, RelationGetDescr(catalog), &isnull);
		if (!isnull)
			(void) check_constants(stringToNode(TextDatumGetCString(stored)), sql);
	}
}

/*
 * A body in a string is not parsed until it runs, so this goes by its words: a
 * number that is some object's OID, and that is cast to, passed as or compared
 * with an OID.
 */
static void
check_body(Oid function)
{
	ListCell   *cell;

	foreach(cell, tm_query_oids("SELECT ARRAY(SELECT tidemark.oids_in_body($1))", function))
		refuse_number(psprintf("a body of \"%s\"", get_func_name(function)), lfirst_oid(cell));
}

/* Looks through the expressions that the catalogs keep for an object that the statement has made or altered. */
void
tm_check_numbered_objects(TmStatement *statement, const ObjectAddress *address)
{
	Oid			class = address->classId == RelationRelationId ? IndexRelationId : address->classId;
	Oid			object = class == AttrDefaultRelationId ? GetAttrDefaultOid(address->objectId, address->objectSubId) : address->objectId;
	Oid			index = InvalidOid;
	Relation	catalog;
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;

	for (int i = 0; i < lengthof(holders); i++)
		if (holders[i][0] == class)
			index = holders[i][1];
	if (!OidIsValid(index))
		return;
	if (class == ProcedureRelationId && IsA(statement->tree, CreateFunctionStmt))
		check_body(object);
	catalog = table_open(class, AccessShareLock);
	ScanKeyInit(&key, 1, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object));
	scan = systable_beginscan(catalog, index, true, NULL, 1, &key);
	if ((tuple = systable_getnext(scan)) != NULL)
		check_expressions(catalog, tuple, statement->sql);
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
}

static void
name_checked_object(void *address)
{
	errcontext("checking %s", getObjectDescription(address, false));
}

/* Looks through all that one catalog has kept since before the extension was there to refuse it. */
static void
check_catalog(Oid class)
{
	Relation	catalog = table_open(class, AccessShareLock);
	SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, NULL, 0, NULL);
	ObjectAddress address = {class == IndexRelationId ? RelationRelationId : class};
	ErrorContextCallback context = {error_context_stack, name_checked_object, &address};
	HeapTuple	tuple;
	bool		isnull;

	while ((tuple = systable_getnext(scan)) != NULL)
	{
		address.objectId = DatumGetObjectId(heap_getattr(tuple, 1, RelationGetDescr(catalog), &isnull));
		if (address.objectId < FirstNormalObjectId || tm_object_scope(address.classId, address.objectId) != TM_REPLICATED)
			continue;
		error_context_stack = &context;
		check_expressions(catalog, tuple, NULL);
		error_context_stack = context.previous;
	}
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
}

/* For "tidemark init". */
PG_FUNCTION_INFO_V1(tidemark_admit_bodies);
Datum
tidemark_admit_bodies(PG_FUNCTION_ARGS)
{
	ListCell   *cell;

	foreach(cell, tm_query_oids("SELECT ARRAY(SELECT oid FROM pg_proc WHERE oid >= $1 AND prosrc ~ '[0-9]{5}')", FirstNormalObjectId))
		if (tm_object_scope(ProcedureRelationId, lfirst_oid(cell)) == TM_REPLICATED)
			check_body(lfirst_oid(cell));
	for (int i = 0; i < lengthof(holders); i++)
		check_catalog(holders[i][0]);
	PG_RETURN_VOID();
}

static void
check_trigger(RangeVar *table, const char *name)
{
	TmArgument	args[] = {{OIDOID, ObjectIdGetDatum(RangeVarGetRelid(table, NoLock, true))}, {TEXTOID, CStringGetTextDatum(name)}};

	if (tm_query("SELECT max(tgname::text) FROM pg_trigger WHERE tgrelid = $1 AND tgname = $2 AND tgisinternal", true, lengthof(args), args) != 0)
		tm_refuse(psprintf("a statement that names the trigger \"%s\"", name),
				  "PostgreSQL made it for a constraint, and its name holds an OID. The standby's has another.",
				  "Use TRIGGER ALL, or SET session_replication_role = replica in the session that must not fire it.");
}

/* Call this before the statement runs. */
void
tm_check_numbered_triggers(Node *tree)
{
	ListCell   *cell;

	if (IsA(tree, RenameStmt) && ((RenameStmt *) tree)->renameType == OBJECT_TRIGGER)
		check_trigger(((RenameStmt *) tree)->relation, ((RenameStmt *) tree)->subname);
	else if (IsA(tree, CommentStmt) && ((CommentStmt *) tree)->objtype == OBJECT_TRIGGER)
	{
		List	   *names = castNode(List, ((CommentStmt *) tree)->object);

		check_trigger(makeRangeVarFromNameList(list_truncate(list_copy(names), list_length(names) - 1)), strVal(llast(names)));
	}
	else if (IsA(tree, AlterTableStmt))
		foreach(cell, ((AlterTableStmt *) tree)->cmds)
		{
			AlterTableCmd *command = lfirst(cell);

			if (command->subtype == AT_EnableTrig || command->subtype == AT_DisableTrig ||
				command->subtype == AT_EnableAlwaysTrig || command->subtype == AT_EnableReplicaTrig)
				check_trigger(((AlterTableStmt *) tree)->relation, command->name);
		}
}
