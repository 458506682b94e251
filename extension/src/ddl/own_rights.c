/*
 * own_rights.c
 *		Fits another server's GRANT or REVOKE to the objects in our own schema.
 *
 * A dump and the stream carry the privileges on those objects, but neither carries
 * the objects.  An archive may name a function of a former release, or a table in
 * which one server had set rows aside.  And format 2 left such privileges on their
 * server, so the role that passes one on may never have had it here.
 *
 * None of that may stop a restore or the stream.  So such a statement passes over
 * each object of ours that this server lacks, or on which its role can grant nothing.
 */
#include "postgres.h"

#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_proc.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "parser/parse_func.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"

#include "ddl/ddl.h"
#include "gate/gate.h"

static bool
has_right(PGFunction inquiry, Oid object, const char *right)
{
	return OidIsValid(object) && DatumGetBool(DirectFunctionCall2(inquiry, ObjectIdGetDatum(object), CStringGetTextDatum(right)));
}

static List *
name_of(Node *object)
{
	RangeVar   *table = (RangeVar *) object;

	if (IsA(object, ObjectWithArgs))
		return ((ObjectWithArgs *) object)->objname;
	return table->schemaname ? list_make2(makeString(table->schemaname), makeString(table->relname)) : list_make1(makeString(table->relname));
}

static Oid
look_up(GrantStmt *grant, Node *object)
{
	return IsA(object, RangeVar) ? RangeVarGetRelid((RangeVar *) object, NoLock, true) :
		LookupFuncWithArgs(grant->objtype, (ObjectWithArgs *) object, true);
}

/* Is it our schema, or a relation or function there?  A name that means nothing here counts if it would be looked for there. */
bool
tm_is_own_grant_target(GrantStmt *grant, Node *object)
{
	Oid			ours = tm_own_schema();
	List	   *name;
	Oid			found;

	if (!OidIsValid(ours))
		return false;
	if (grant->targtype == ACL_TARGET_ALL_IN_SCHEMA || grant->objtype == OBJECT_SCHEMA)
		return get_namespace_oid(strVal(object), true) == ours;
	if (!IsA(object, RangeVar) && !IsA(object, ObjectWithArgs))
		return false;
	name = name_of(object);
	if (list_length(name) > 1)
		return get_namespace_oid(strVal(list_nth(name, list_length(name) - 2)), true) == ours;
	found = look_up(grant, object);
	if (!OidIsValid(found))
		return list_member_oid(fetch_search_path(false), ours);
	return (IsA(object, RangeVar) ? get_rel_namespace(found) : get_func_namespace(found)) == ours;
}

/* What ALL TABLES, or the like, stands for in our schema. */
static List *
all_of_ours(ObjectType type)
{
	char	   *schema = get_namespace_name(tm_own_schema());
	List	   *objects = NIL;
	ListCell   *cell;

	if (type == OBJECT_TABLE || type == OBJECT_SEQUENCE)
	{
		foreach(cell, tm_query_oids("SELECT ARRAY(SELECT oid FROM pg_class WHERE relnamespace = $1 AND relkind NOT IN ('i', 'I', 'c'))", tm_own_schema()))
		{
			char	   *name = get_rel_name(lfirst_oid(cell));

			if (name != NULL && (get_rel_relkind(lfirst_oid(cell)) == RELKIND_SEQUENCE) == (type == OBJECT_SEQUENCE))
				objects = lappend(objects, makeRangeVar(schema, name, -1));
		}
		return objects;
	}
	foreach(cell, tm_query_oids("SELECT ARRAY(SELECT oid FROM pg_proc WHERE pronamespace = $1)", tm_own_schema()))
	{
		ObjectWithArgs *function = makeNode(ObjectWithArgs);
		Oid		   *arguments;
		int			count;

		function->objname = list_make2(makeString(schema), makeString(get_func_name(lfirst_oid(cell))));
		(void) get_func_signature(lfirst_oid(cell), &arguments, &count);
		for (int i = 0; i < count; i++)
			function->objargs = lappend(function->objargs, makeTypeNameFromOid(arguments[i], -1));
		if (type == OBJECT_ROUTINE || (get_func_prokind(lfirst_oid(cell)) == PROKIND_PROCEDURE) == (type == OBJECT_PROCEDURE))
			objects = lappend(objects, function);
	}
	return objects;
}

/* Leaves in a statement on one table only what its role can grant here.  Is anything left? */
static bool
fit_to_table(GrantStmt *grant, Oid relid)
{
	AclMode		options = ACL_GRANT_OPTION_FOR(ACL_ALL_RIGHTS_RELATION | ACL_ALL_RIGHTS_SEQUENCE);
	bool		whole = pg_class_aclmask(relid, GetUserId(), options, ACLMASK_ANY) != 0;
	ListCell   *cell;
	ListCell   *column;

	if (grant->privileges == NIL)
		return whole;
	foreach(cell, grant->privileges)
	{
		AccessPriv *privilege = lfirst(cell);
		bool		of_columns = privilege->cols != NIL;

		foreach(column, privilege->cols)
		{
			AttrNumber	number = get_attnum(relid, strVal(lfirst(column)));

			if (number == InvalidAttrNumber || (!whole && pg_attribute_aclcheck(relid, number, GetUserId(), options) != ACLCHECK_OK))
				privilege->cols = foreach_delete_current(privilege->cols, column);
		}
		if (of_columns ? privilege->cols == NIL : !whole)
			grant->privileges = foreach_delete_current(grant->privileges, cell);
	}
	return grant->privileges != NIL;
}

/* Likewise for a statement on any one object of ours. */
static bool
fit_to_object(GrantStmt *grant)
{
	Node	   *object = linitial(grant->objects);
	Oid			found;

	if (grant->objtype == OBJECT_SCHEMA)
		return true;
	found = look_up(grant, object);
	if (IsA(object, RangeVar))
		return OidIsValid(found) && fit_to_table(grant, found);
	return has_right(has_function_privilege_id, found, "EXECUTE WITH GRANT OPTION");
}

/* Gives the statements to run in place of another server's.  A REVOKE on ours cascades, since more may have been passed on here. */
List *
tm_fit_grant(GrantStmt *grant)
{
	List	   *ours = NIL;
	List	   *statements;
	ListCell   *cell;

	foreach(cell, grant->objects)
		if (tm_is_own_grant_target(grant, lfirst(cell)))
		{
			if (has_right(has_schema_privilege_id, tm_own_schema(), "USAGE"))
				ours = list_concat(ours, grant->targtype == ACL_TARGET_ALL_IN_SCHEMA ? all_of_ours(grant->objtype) : list_make1(lfirst(cell)));
			grant->objects = foreach_delete_current(grant->objects, cell);
		}
	statements = grant->objects != NIL ? list_make1(grant) : NIL;
	foreach(cell, ours)
	{
		GrantStmt  *single = copyObject(grant);

		single->targtype = ACL_TARGET_OBJECT;
		single->objects = list_make1(lfirst(cell));
		single->behavior = DROP_CASCADE;
		if (fit_to_object(single))
			statements = lappend(statements, single);
	}
	return statements;
}
