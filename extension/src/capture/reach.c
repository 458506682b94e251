/*
 * reach.c
 *		Finds the schemas to which a schema change is confined.
 *
 * A former primary cannot undo a schema change that a failover has lost.  If it
 * knows which schemas the change reached, it restores only those from the archive.
 * So a change lists them, together with any whose definitions it has copied.
 *
 * A change lists none unless each of its statements is of a kind for which we see
 * every object that it creates, alters or drops.  It may then have reached anything.
 */
#include "postgres.h"

#include "catalog/namespace.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_class.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_index.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_namespace.h"
#include "utils/json.h"
#include "utils/lsyscache.h"
#include "utils/relcache.h"

#include "capture/capture.h"
#include "tables/tables.h"

/* For an object that exists. */
void
tm_reach(TmChange *change, Oid class, Oid object)
{
	MemoryContext caller = MemoryContextSwitchTo(change->memory);
	Oid			schema = class == ExtensionRelationId ? InvalidOid : tm_schema_of(class, object);

	if (!OidIsValid(schema) || schema == PG_CATALOG_NAMESPACE)
		change->unconfined = true;
	else if (!list_member_oid(change->schemas, schema) && tm_schema_in_scope(schema))
	{
		change->schemas = lappend_oid(change->schemas, schema);
		change->schema_names = lappend(change->schema_names, get_namespace_name(schema));
	}
	MemoryContextSwitchTo(caller);
}

static void
reach_relation(TmChange *change, Oid relid)
{
	if (get_rel_relkind(relid) != '\0')
		tm_reach(change, RelationRelationId, relid);
}

static void
reach_granted(TmChange *change, GrantStmt *grant)
{
	ListCell   *cell;

	foreach(cell, grant->objects)
		if (grant->targtype == ACL_TARGET_ALL_IN_SCHEMA || grant->objtype == OBJECT_SCHEMA)
			tm_reach(change, NamespaceRelationId, get_namespace_oid(strVal(lfirst(cell)), true));
		else if (IsA(lfirst(cell), RangeVar))
			tm_reach(change, RelationRelationId, RangeVarGetRelid(lfirst(cell), NoLock, true));
		else
			change->unconfined = true;
}

static void
reach_commented(TmChange *change, CommentStmt *comment)
{
	Relation	rel = NULL;
	ObjectAddress address = get_object_address(comment->objtype, comment->object, &rel, AccessShareLock, true);

	if (rel != NULL)
		RelationClose(rel);
	tm_reach(change, address.classId, address.objectId);
}

static void
reach_noted(TmChange *change, TmStatement *statement)
{
	ListCell   *cell;

	foreach(cell, list_concat(list_concat_copy(statement->created, statement->altered), tm_like_sources(statement->tree, 0)))
	{
		ObjectAddress *address = lfirst(cell);

		/* For these the hook is given the OID of a relation. */
		if (address->classId == RelationRelationId || address->classId == AttrDefaultRelationId ||
			address->classId == InheritsRelationId || address->classId == IndexRelationId)
			reach_relation(change, address->objectId);
		else
			tm_reach(change, address->classId, address->objectId);
	}
}

/* It looks no name up, since an element of CREATE SCHEMA ran with the rights of the schema's owner. */
static bool
has_like(Node *element)
{
	ListCell   *cell;

	if (IsA(element, CreateStmt))
		foreach(cell, ((CreateStmt *) element)->tableElts)
			if (IsA(lfirst(cell), TableLikeClause))
				return true;
	return false;
}

/* Gives false if the statement changes roles, which are in no schema. */
static bool
reach_statement(TmChange *change, TmStatement *statement)
{
	switch (nodeTag(statement->tree))
	{
		case T_AlterRoleSetStmt:
		case T_AlterRoleStmt:
		case T_CreateRoleStmt:
		case T_GrantRoleStmt:
			return false;
		case T_GrantStmt:
			reach_granted(change, (GrantStmt *) statement->tree);
			break;
		case T_CommentStmt:
			reach_commented(change, (CommentStmt *) statement->tree);
			break;
		case T_CreateSchemaStmt:
			for (int i = 0; i < list_length(((CreateSchemaStmt *) statement->tree)->schemaElts); i++)
			{
				Node	   *element = list_nth(((CreateSchemaStmt *) statement->tree)->schemaElts, i);

				change->unconfined |= IsA(element, GrantStmt) || has_like(element);
			}
			reach_noted(change, statement);
			break;
		case T_AlterEnumStmt:
		case T_AlterSeqStmt:
		case T_AlterTableStmt:
		case T_CompositeTypeStmt:
		case T_CreateDomainStmt:
		case T_CreateEnumStmt:
		case T_CreateFunctionStmt:
		case T_CreatePolicyStmt:
		case T_CreateSeqStmt:
		case T_CreateStatsStmt:
		case T_CreateStmt:
		case T_CreateTableAsStmt:
		case T_CreateTrigStmt:
		case T_DropStmt:
		case T_ExplainStmt:
		case T_IndexStmt:
		case T_RenameStmt:
		case T_TruncateStmt:
		case T_ViewStmt:
			reach_noted(change, statement);
			break;
		default:
			change->unconfined = true;
	}
	return true;
}

/* Adds the member "schemas", unless the change may have reached others.  With "renames", a name in them may now mean another object. */
void
tm_put_schemas(StringInfo json, TmChange *change)
{
	TmStatement *statement = change->statements != NIL ? linitial(change->statements) : NULL;
	Node	   *tree = statement ? statement->tree : NULL;
	bool		needs_schema;
	ListCell   *cell;

	/* An event trigger may have changed what the names in another statement mean. */
	if (list_length(change->statements) > 1 || (tree != NULL && IsA(tree, RenameStmt) && ((RenameStmt *) tree)->renameType == OBJECT_SCHEMA))
		return;
	needs_schema = tree == NULL || reach_statement(change, statement);
	foreach(cell, list_concat_copy(change->touched, change->emptied))
		reach_relation(change, lfirst_oid(cell));
	if (change->unconfined || (needs_schema && change->schemas == NIL))
		return;

	if (tree != NULL && (IsA(tree, RenameStmt) || (IsA(tree, AlterEnumStmt) && ((AlterEnumStmt *) tree)->oldVal != NULL)))
		appendStringInfoString(json, ",\"renames\":\"true\"");
	appendStringInfoString(json, ",\"schemas\":[");
	foreach(cell, change->schema_names)
	{
		appendStringInfoString(json, foreach_current_index(cell) > 0 ? "," : "");
		escape_json(json, lfirst(cell));
	}
	appendStringInfoChar(json, ']');
}
