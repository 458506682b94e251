/*
 * refuse.c
 *		Statements that the standby could not repeat exactly.
 *
 * Most of them mix the two scopes: a replicated object may neither depend on a
 * local one nor share a statement with it.
 */
#include "postgres.h"

#include "catalog/catalog.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_class.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "commands/trigger.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "parser/parse_type.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "capture/capture.h"
#include "ddl/ddl.h"

static void
refuse_mixture(void)
{
	tm_refuse("a statement that mixes replicated objects with local ones",
			  "Temporary objects and excluded schemas do not exist on the standby.",
			  "Use one statement for each kind. To cross between them, create a new object and copy the rows.");
}

/* A copy cuts pg_dump's output at the headings, whose names are not quoted.  Only such a schema or owner makes one ambiguous. */
static void
check_name_for_headings(Node *tree)
{
	RenameStmt *rename = IsA(tree, RenameStmt) ? (RenameStmt *) tree : NULL;
	bool		is_role = IsA(tree, CreateRoleStmt) || (rename != NULL && rename->renameType == OBJECT_ROLE);
	const char *name = NULL;

	if (IsA(tree, CreateSchemaStmt))
		name = ((CreateSchemaStmt *) tree)->schemaname;
	else if (IsA(tree, CreateRoleStmt))
		name = ((CreateRoleStmt *) tree)->role;
	else if (rename != NULL && (rename->renameType == OBJECT_SCHEMA || rename->renameType == OBJECT_ROLE))
		name = rename->newname;
	if (name == NULL || strchr(name, ';') == NULL)
		return;
	if ((strstr(name, "Type:") != NULL && strstr(name, "Schema:") != NULL) || (is_role && strstr(name, "Owner:") != NULL))
		tm_refuse("a schema or a role whose name looks like a heading in a dump", "A copy of this node could not tell what kind its objects are.",
				  "Choose a name without a semicolon.");
}

static void
check_drop_of_ours(Node *tree)
{
	DropStmt   *drop = (DropStmt *) tree;

	/* PostgreSQL refuses anybody else. */
	if (IsA(tree, DropStmt) && (drop->removeType == OBJECT_EXTENSION || drop->removeType == OBJECT_SCHEMA) &&
		list_member(drop->objects, makeString("tidemark")) && superuser())
		tm_refuse("a drop of Tidemark's own extension", "This server is enrolled in a deployment.", "Run \"tidemark remove\" first.");
}

void
tm_check_before(TmStatement *statement)
{
	Node	   *tree = statement->tree;
	ListCell   *cell;

	if (statement->scope == (TM_REPLICATED | TM_LOCAL))
		refuse_mixture();
	check_drop_of_ours(tree);
	tm_check_extension_members(tree);
	if (statement->scope != TM_LOCAL)
		tm_check_numbered_triggers(tree);
	check_name_for_headings(tree);
	tm_check_password_change(tree, false);
	/* pg_dump reads every comment in UTF-8, even a local object's, so no copy could be made. */
	if (IsA(tree, CommentStmt))
		(void) tm_require_utf8(statement->sql);
	if (allowSystemTableMods)
		foreach(cell, tm_target_relations(tree))
			tm_check_system_relation(RangeVarGetRelid(lfirst(cell), NoLock, true));
	if (IsA(tree, AlterEventTrigStmt) &&
		(((AlterEventTrigStmt *) tree)->tgenabled == TRIGGER_FIRES_ALWAYS ||
		 ((AlterEventTrigStmt *) tree)->tgenabled == TRIGGER_FIRES_ON_REPLICA))
		tm_refuse("an event trigger that fires on replicas",
				  "What it does on the primary is replicated, so the standby would do it twice.",
				  "Use ENABLE without ALWAYS or REPLICA.");
}

static void
check_dependencies(ObjectAddress *address)
{
	Oid			class = address->classId == InheritsRelationId ? RelationRelationId : address->classId;
	Oid			object = address->objectId;
	ListCell   *cell;

	/* The hook names a default by its column. */
	if (class == AttrDefaultRelationId)
		object = GetAttrDefaultOid(object, address->objectSubId);
	if (tm_object_scope(class, object) == TM_LOCAL)
		return;
	foreach(cell, tm_dependencies_of(class, object))
	{
		Form_pg_depend link = lfirst(cell);
		ObjectAddress needed = {link->refclassid, link->refobjid, 0};

		/* Tidemark's own objects are local, but every server has them. */
		if (!tm_is_built_in(link->refclassid, link->refobjid) && tm_object_scope(link->refclassid, link->refobjid) == TM_LOCAL &&
			getExtensionOfObject(link->refclassid, link->refobjid) != get_extension_oid("tidemark", false))
			tm_refuse(psprintf("an object that depends on %s", getObjectDescription(&needed, false)),
					  "Temporary objects and excluded schemas do not exist on the standby.",
					  "Create both in replicated schemas, or both in excluded ones.");
	}
}

static bool
standby_lacks(RangeVar *name)
{
	return tm_name_scope(name) == TM_LOCAL && !tm_is_built_in(RelationRelationId, RangeVarGetRelid(name, NoLock, true));
}

/* CREATE TABLE can draw on a table without depending on it, or the reverse. */
static void
check_sources(CreateStmt *create, int scope)
{
	ListCell   *cell;

	if (create->partbound != NULL && tm_name_scope(linitial(create->inhRelations)) != scope)
		refuse_mixture();
	foreach(cell, create->tableElts)
		if (scope == TM_REPLICATED && IsA(lfirst(cell), TableLikeClause) &&
			standby_lacks(((TableLikeClause *) lfirst(cell))->relation))
			refuse_mixture();
}

static bool
borrows_local_type(TypeName *type)
{
	return type != NULL && type->pct_type &&
		standby_lacks(makeRangeVarFromNameList(list_truncate(list_copy(type->names), list_length(type->names) - 1)));
}

/* So can a function, with %TYPE. */
static void
check_signature(CreateFunctionStmt *create)
{
	ListCell   *cell;

	if (borrows_local_type(create->returnType))
		refuse_mixture();
	foreach(cell, create->parameters)
		if (borrows_local_type(lfirst_node(FunctionParameter, cell)->argType))
			refuse_mixture();
}

/* Has the statement made an object of this class with the name of another in its schema?  "sql" lists those that have the name of $1. */
static bool
overloads(TmStatement *statement, Oid class, const char *sql)
{
	ListCell   *cell;

	foreach(cell, statement->created)
	{
		ObjectAddress *address = lfirst(cell);

		if (address->classId == class && list_length(tm_query_oids(sql, address->objectId)) > 1)
			return true;
	}
	return false;
}

/* Settles the statement's scope, now that its objects are visible. */
void
tm_check_after(TmStatement *statement)
{
	List	   *objects = list_concat_copy(statement->created, statement->altered);
	ListCell   *cell;
	int			scope = statement->touched_scope;

	foreach(cell, objects)
		scope |= tm_object_scope(((ObjectAddress *) lfirst(cell))->classId, ((ObjectAddress *) lfirst(cell))->objectId);

	/* A change to a replicated object may cascade to local ones. */
	if (statement->scope == 0)
		statement->scope = scope == TM_LOCAL ? TM_LOCAL : TM_REPLICATED;
	if (statement->scope == (TM_REPLICATED | TM_LOCAL))
		refuse_mixture();
	if (IsA(statement->tree, CreateStmt))
		check_sources((CreateStmt *) statement->tree, statement->scope);
	if (statement->scope == TM_LOCAL)
		return;
	if (IsA(statement->tree, CreateFunctionStmt))
		check_signature((CreateFunctionStmt *) statement->tree);

	foreach(cell, objects)
	{
		ObjectAddress *address = lfirst(cell);
		Oid			relid = address->objectId;

		/* Its script has changed replicated objects, and the standby lacks the extension. */
		if (address->classId == ExtensionRelationId && tm_scripted_extension(statement->tree) != NULL &&
			tm_object_scope(ExtensionRelationId, address->objectId) == TM_LOCAL)
			refuse_mixture();
		check_dependencies(address);
		tm_check_numbered_objects(statement, address);
		tm_check_outside_catalog(statement->tree, address);
		if (address->classId != RelationRelationId)
			continue;
		if (list_member_ptr(statement->created, address) && get_rel_relkind(relid) == RELKIND_PARTITIONED_TABLE)
		{
			tm_check_partition_keys(relid);
			tm_check_key_constants(relid);
		}
		if (allowSystemTableMods && IsCatalogNamespace(get_rel_namespace(relid)))
			tm_check_system_relation(relid);
		if (tm_scripted_extension(statement->tree) != NULL && list_member_ptr(statement->created, address))
			tm_check_script_relation(relid);
	}
	tm_check_half_detached(statement);
	tm_check_nested(statement);
	if (IsA(statement->tree, CreateFunctionStmt) && ((CreateFunctionStmt *) statement->tree)->replace)
		tm_check_all_key_constants();
	if (IsA(statement->tree, AlterDomainStmt) && ((AlterDomainStmt *) statement->tree)->subtype == 'C')
		tm_admit_holders_of(typenameTypeId(NULL, makeTypeNameFromNameList(((AlterDomainStmt *) statement->tree)->typeName)));
	if (overloads(statement, ProcedureRelationId,
				  "SELECT ARRAY(SELECT b.oid FROM pg_proc a JOIN pg_proc b USING (proname, pronamespace) WHERE a.oid = $1)"))
		tm_admit_holders_of(REGPROCOID);
	if (overloads(statement, OperatorRelationId,
				  "SELECT ARRAY(SELECT b.oid FROM pg_operator a JOIN pg_operator b USING (oprname, oprnamespace) WHERE a.oid = $1)"))
		tm_admit_holders_of(REGOPEROID);
}
