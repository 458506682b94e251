/*
 * scope.c
 *		Which objects are replicated.
 *
 * An object is local if it is temporary, lies in an excluded schema, or
 * belongs to one that does.  The standby need not have it.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/relation.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/catalog.h"
#include "catalog/dependency.h"
#include "catalog/index.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_largeobject.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_publication.h"
#include "catalog/pg_subscription.h"
#include "catalog/pg_tablespace.h"
#include "catalog/pg_ts_config.h"
#include "catalog/pg_ts_dict.h"
#include "catalog/pg_type.h"
#include "commands/dbcommands.h"
#include "commands/extension.h"
#include "commands/tablecmds.h"
#include "libpq/pqformat.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "parser/parse_type.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "ddl/ddl.h"
#include "gate/gate.h"
#include "node/node.h"
#include "tables/tables.h"

static AlterTableCmd *
first_command(Node *tree)
{
	return IsA(tree, AlterTableStmt) ? linitial(((AlterTableStmt *) tree)->cmds) : NULL;
}

/* The details of ATTACH or DETACH PARTITION, which always stand alone. */
PartitionCmd *
tm_partition_command(Node *tree)
{
	AlterTableCmd *command = first_command(tree);

	return command && command->def && IsA(command->def, PartitionCmd) ? (PartitionCmd *) command->def : NULL;
}

bool
tm_has_subcommand(Node *tree, AlterTableType type)
{
	ListCell   *cell;

	if (IsA(tree, AlterTableStmt))
		foreach(cell, ((AlterTableStmt *) tree)->cmds)
			if (lfirst_node(AlterTableCmd, cell)->subtype == type)
				return true;
	return false;
}

bool
tm_has_option(List *options, const char *name)
{
	ListCell   *cell;

	foreach(cell, options)
		if (strcmp(lfirst_node(DefElem, cell)->defname, name) == 0)
			return true;
	return false;
}

/* Does it run as several transactions? */
bool
tm_is_concurrent(Node *tree)
{
	if (tm_partition_command(tree) != NULL)
		return tm_partition_command(tree)->concurrent;
	return (IsA(tree, IndexStmt) && ((IndexStmt *) tree)->concurrent) ||
		(IsA(tree, DropStmt) && ((DropStmt *) tree)->concurrent);
}

static int
namespace_scope(Oid namespace)
{
	if (!OidIsValid(namespace) || IsToastNamespace(namespace))
		return 0;
	return IsCatalogNamespace(namespace) || tm_schema_in_scope(namespace) ? TM_REPLICATED : TM_LOCAL;
}

/* Copies of the rows of pg_depend that say what an object needs. */
List *
tm_dependencies_of(Oid class, Oid object)
{
	Relation	depend = table_open(DependRelationId, AccessShareLock);
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	tuple;
	List	   *found = NIL;

	ScanKeyInit(&keys[0], Anum_pg_depend_classid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(class));
	ScanKeyInit(&keys[1], Anum_pg_depend_objid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object));
	scan = systable_beginscan(depend, DependDependerIndexId, true, NULL, 2, keys);
	while ((tuple = systable_getnext(scan)) != NULL)
		found = lappend(found, GETSTRUCT(heap_copytuple(tuple)));
	systable_endscan(scan);
	table_close(depend, AccessShareLock);
	return found;
}

/*
 * A type and the functions that read and print it depend on each other.  A cascade breaks
 * that circle anywhere, and may drop such a function long before the type and its columns.
 * This gives the types whose values cannot be read once the function has gone.
 */
List *
tm_types_needing(Oid function)
{
	Oid		   *arguments;
	int			count;
	List	   *candidates = list_make1_oid(get_func_signature(function, &arguments, &count));
	List	   *types = NIL;
	ListCell   *type;
	ListCell   *cell;

	if (count > 0)
		candidates = lappend_oid(candidates, arguments[0]);
	foreach(type, candidates)
		foreach(cell, tm_dependencies_of(TypeRelationId, lfirst_oid(type)))
		{
			Form_pg_depend link = lfirst(cell);

			if (link->refclassid == ProcedureRelationId && link->refobjid == function)
				types = list_append_unique_oid(types, lfirst_oid(type));
		}
	return types;
}

/* The object that this one is a part of, such as a trigger's table. */
Oid
tm_owner_of(Oid class, Oid object, Oid *owner_class)
{
	ListCell   *cell;

	foreach(cell, tm_dependencies_of(class, object))
	{
		Form_pg_depend link = lfirst(cell);

		if (link->deptype == DEPENDENCY_AUTO || link->deptype == DEPENDENCY_INTERNAL)
		{
			*owner_class = link->refclassid;
			return link->refobjid;
		}
	}
	return InvalidOid;
}

static AttrNumber
schema_column(Oid class)
{
	if (!is_objectclass_supported(class))
		return InvalidAttrNumber;
	return class == ExtensionRelationId ? Anum_pg_extension_extnamespace : get_object_attnum_namespace(class);
}

/* The schema of an object, or of that which it is a part of.  InvalidOid if there is none. */
Oid
tm_schema_of(Oid class, Oid object)
{
	Relation	catalog;
	HeapTuple	tuple;
	bool		isnull;
	Oid			namespace = InvalidOid;

	if (class == NamespaceRelationId || !OidIsValid(object))
		return object;
	if (class == RelationRelationId)
		return get_rel_namespace(object);
	if (schema_column(class) == InvalidAttrNumber)
	{
		object = tm_owner_of(class, object, &class);
		return tm_schema_of(class, object);
	}
	catalog = table_open(class, AccessShareLock);
	tuple = get_catalog_object_by_oid(catalog, get_object_attnum_oid(class), object);
	if (tuple != NULL)
		namespace = DatumGetObjectId(heap_getattr(tuple, schema_column(class), RelationGetDescr(catalog), &isnull));
	table_close(catalog, AccessShareLock);
	return namespace;
}

/* An index that a concurrent build or drop left invalid is not on the standby. */
static int
relation_scope(Oid relid)
{
	int			scope = namespace_scope(get_rel_namespace(relid));

	if (get_rel_relkind(relid) == RELKIND_INDEX && !get_index_isvalid(relid))
		return TM_LOCAL;
	return scope;
}

/* Did initdb make it?  Every server has those, even the ones in information_schema, which is local. */
bool
tm_is_built_in(Oid class, Oid object)
{
	return OidIsValid(object) && object < FirstNormalObjectId && class != NamespaceRelationId;
}

/* 0 for an object that is in no schema, or is not visible. */
int
tm_object_scope(Oid class, Oid object)
{
	Oid			owner;

	switch (class)
	{
		case RelationRelationId:
			return relation_scope(object);
		case NamespaceRelationId:
			return get_namespace_name(object) ? namespace_scope(object) : 0;
		case LargeObjectRelationId:
		case PublicationRelationId:
		case SubscriptionRelationId:
		case TableSpaceRelationId:
			return TM_LOCAL;
	}
	if (schema_column(class) != InvalidAttrNumber)
		return namespace_scope(tm_schema_of(class, object));

	/* A wrapper, a language or an access method is in no schema, but the extension that made it is. */
	owner = getExtensionOfObject(class, object);
	if (OidIsValid(owner) && tm_object_scope(ExtensionRelationId, owner) == TM_LOCAL)
		return TM_LOCAL;
	owner = tm_owner_of(class, object, &class);
	return OidIsValid(owner) ? tm_object_scope(class, owner) : 0;
}

/* An index that is still being built is about to become a replicated one. */
int
tm_name_scope(RangeVar *name)
{
	Oid			relid = RangeVarGetRelid(name, NoLock, true);

	if (get_rel_relkind(relid) == RELKIND_INDEX && !get_index_isvalid(relid) && tm_owns_relation(relid))
	{
		LockRelationOid(IndexGetRelation(relid, false), ShareUpdateExclusiveLock);
		relid = RangeVarGetRelid(name, NoLock, true);
	}
	return relation_scope(relid);
}

static int
database_scope(const char *name)
{
	return get_database_oid(name, true) == MyDatabaseId ? TM_REPLICATED : TM_LOCAL;
}

/* The scope of an object that a statement names by its kind. */
static int
address_scope(ObjectType type, Node *object)
{
	Relation	rel = NULL;
	ObjectAddress address;

	if (type == OBJECT_DATABASE)
		return database_scope(strVal(object));
	if (type == OBJECT_PARAMETER_ACL)
		return TM_REPLICATED;
	if (type == OBJECT_LARGEOBJECT || type == OBJECT_TABLESPACE ||
		type == OBJECT_PUBLICATION || type == OBJECT_SUBSCRIPTION)
		return TM_LOCAL;
	if (type == OBJECT_INDEX && IsA(object, List))
		object = (Node *) makeRangeVarFromNameList((List *) object);
	if (IsA(object, RangeVar))
		return tm_name_scope((RangeVar *) object);
	if (IsA(object, List) && (type == OBJECT_TYPE || type == OBJECT_DOMAIN))
		object = (Node *) makeTypeNameFromNameList((List *) object);
	address = get_object_address(type, object, &rel, AccessShareLock, true);
	if (!OidIsValid(address.objectId))
		return 0;

	/* The statement takes its own locks, in its own order. */
	if (rel != NULL)
		relation_close(rel, AccessShareLock);
	return tm_object_scope(address.classId, address.objectId);
}

static int
addresses_scope(ObjectType type, List *objects)
{
	int			scope = 0;
	ListCell   *cell;

	foreach(cell, objects)
		scope |= address_scope(type, lfirst(cell));
	return scope;
}

/* The existing relations that a statement works on, as RangeVars. */
List *
tm_target_relations(Node *tree)
{
	List	   *names = NIL;
	ListCell   *cell;

	switch (nodeTag(tree))
	{
		case T_AlterTableStmt:
			if (tm_partition_command(tree) != NULL)
				names = list_make1(tm_partition_command(tree)->name);
			return lappend(names, ((AlterTableStmt *) tree)->relation);
		case T_IndexStmt:
			return list_make1(((IndexStmt *) tree)->relation);
		case T_CreateTrigStmt:
			return list_make1(((CreateTrigStmt *) tree)->relation);
		case T_RenameStmt:
			return ((RenameStmt *) tree)->relation ? list_make1(((RenameStmt *) tree)->relation) : NIL;
		case T_TruncateStmt:
			return ((TruncateStmt *) tree)->relations;
		case T_DropStmt:
			switch (((DropStmt *) tree)->removeType)
			{
				case OBJECT_TABLE:
				case OBJECT_VIEW:
				case OBJECT_INDEX:
				case OBJECT_SEQUENCE:
					foreach(cell, ((DropStmt *) tree)->objects)
						names = lappend(names, makeRangeVarFromNameList(lfirst(cell)));
					return names;
				default:
					return NIL;
			}
		default:
			return NIL;
	}
}

/* The relation that a statement creates. */
static RangeVar *
new_relation(Node *tree)
{
	switch (nodeTag(tree))
	{
		case T_CreateStmt:
		case T_CreateForeignTableStmt:
			return ((CreateStmt *) tree)->relation;
		case T_CreateTableAsStmt:
			return ((CreateTableAsStmt *) tree)->into->rel;
		case T_CreateSeqStmt:
			return ((CreateSeqStmt *) tree)->sequence;
		case T_ViewStmt:
			return ((ViewStmt *) tree)->view;
		default:
			return NULL;
	}
}

static int
relations_scope(Node *tree)
{
	RangeVar   *created = new_relation(tree);
	int			scope = 0;
	ListCell   *cell;

	if (created != NULL && created->relpersistence == RELPERSISTENCE_TEMP)
		return TM_LOCAL;
	if (created != NULL && created->schemaname != NULL)
		return namespace_scope(LookupNamespaceNoError(created->schemaname)) & TM_LOCAL;
	foreach(cell, tm_target_relations(tree))
		scope |= tm_name_scope(lfirst(cell));
	return scope;
}

/*
 * Can we tell without a lock that it leaves replicated objects alone?  A name that
 * means nothing now may mean a replicated table by the time PostgreSQL looks.  Only
 * a drop gets the benefit of that doubt, so that DROP TABLE IF EXISTS of a temporary
 * table waits for no migration.  It is asked about again once its names are locked.
 */
bool
tm_names_only_local_relations(Node *tree)
{
	int			scope = 0;
	ListCell   *cell;

	if (tm_target_relations(tree) == NIL)
		return relations_scope(tree) == TM_LOCAL;
	foreach(cell, tm_target_relations(tree))
	{
		int			of_name = tm_name_scope(lfirst(cell));

		scope |= of_name == 0 && !IsA(tree, DropStmt) ? TM_REPLICATED : of_name;
	}
	return (scope & TM_REPLICATED) == 0;
}

/*
 * PostgreSQL looks a statement's names up after we have.  Local relations come and go
 * under no lock of ours, so a name without a schema could have passed from a local
 * relation to a replicated one by then, or the reverse.  This writes into the tree the
 * schema that each name is in now, which decides its scope.  The names of a drop and
 * of a TRUNCATE are left alone, because the object hook tells of those in time.
 */
void
tm_pin_target_schemas(Node *tree)
{
	ListCell   *cell;

	AcceptInvalidationMessages();
	if (IsA(tree, DropStmt) || IsA(tree, TruncateStmt))
		return;
	foreach(cell, tm_target_relations(tree))
	{
		RangeVar   *name = lfirst(cell);

		if (name->schemaname == NULL)
			name->schemaname = get_namespace_name_or_temp(get_rel_namespace(RangeVarGetRelid(name, NoLock, true)));
	}
}

static int
rename_scope(RenameStmt *rename)
{
	if (rename->renameType == OBJECT_DATABASE)
		return TM_LOCAL;
	if (rename->renameType != OBJECT_SCHEMA)
		return relations_scope((Node *) rename);
	return namespace_scope(get_namespace_oid(rename->subname, false)) |
		(tm_schema_name_in_scope(rename->newname) || IsReservedName(rename->newname) ? TM_REPLICATED : TM_LOCAL);
}

static int
move_scope(AlterObjectSchemaStmt *move)
{
	return namespace_scope(get_namespace_oid(move->newschema, true)) |
		address_scope(move->objectType, move->relation ? (Node *) move->relation : move->object);
}

/*
 * Our own objects are local, but every server has them, and a copy carries their
 * privileges.  So the stream does too: see own_rights.c.
 */
static int
grant_scope(GrantStmt *grant)
{
	ObjectType	type = grant->targtype == ACL_TARGET_ALL_IN_SCHEMA ? OBJECT_SCHEMA : grant->objtype;
	int			scope = 0;
	ListCell   *cell;

	foreach(cell, grant->objects)
		scope |= tm_is_own_grant_target(grant, lfirst(cell)) ? TM_REPLICATED : address_scope(type, lfirst(cell));
	return scope;
}

/* The scope of what a statement names.  If 0, what it touches decides. */
int
tm_statement_scope(Node *tree)
{
	AlterTableCmd *command = first_command(tree);
	ListCell   *cell;

	switch (nodeTag(tree))
	{
		case T_AlterTableStmt:
			/* The standby detached it when the first half committed. */
			if (command->subtype == AT_DetachPartitionFinalize)
				return TM_LOCAL;
			return relations_scope(tree);
		case T_GrantStmt:
			return grant_scope((GrantStmt *) tree);
		case T_AlterDefaultPrivilegesStmt:
			foreach(cell, ((AlterDefaultPrivilegesStmt *) tree)->options)
				if (strcmp(lfirst_node(DefElem, cell)->defname, "schemas") == 0)
					return addresses_scope(OBJECT_SCHEMA, (List *) lfirst_node(DefElem, cell)->arg);
			return TM_REPLICATED;
		case T_CommentStmt:
			return address_scope(((CommentStmt *) tree)->objtype, ((CommentStmt *) tree)->object);
		case T_SecLabelStmt:
			return address_scope(((SecLabelStmt *) tree)->objtype, ((SecLabelStmt *) tree)->object);
		case T_AlterOwnerStmt:
			return address_scope(((AlterOwnerStmt *) tree)->objectType, ((AlterOwnerStmt *) tree)->object);
		case T_DropStmt:
			return addresses_scope(((DropStmt *) tree)->removeType, ((DropStmt *) tree)->objects);
		case T_RenameStmt:
			return rename_scope((RenameStmt *) tree);
		case T_AlterObjectSchemaStmt:
			return move_scope((AlterObjectSchemaStmt *) tree);
		case T_AlterDatabaseSetStmt:
			return database_scope(((AlterDatabaseSetStmt *) tree)->dbname);
		case T_AlterRoleSetStmt:
			return ((AlterRoleSetStmt *) tree)->database ?
				database_scope(((AlterRoleSetStmt *) tree)->database) : TM_REPLICATED;
		case T_TruncateStmt:
			return 0;			/* only its rows are logged */
		case T_DropOwnedStmt:
		case T_ReassignOwnedStmt:
			return TM_REPLICATED;
		default:
			return relations_scope(tree);
	}
}

/* PostgreSQL goes by the name alone, whatever types there are. */
bool
tm_is_serial(TypeName *type)
{
	static const char *const names[] = {"smallserial", "serial2", "serial", "serial4", "bigserial", "serial8"};

	for (int i = 0; i < lengthof(names); i++)
		if (list_length(type->names) == 1 && !type->pct_type && strcmp(strVal(linitial(type->names)), names[i]) == 0)
			return true;
	return false;
}
