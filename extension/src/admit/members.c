/*
 * members.c
 *		The objects that belong to extensions.
 *
 * pg_dump leaves out the members of an extension, and trusts its script to make
 * them again.  The stream would carry a change to one, but the next copy or base
 * backup would lack it, and could not even be loaded if a table's columns differ.
 * So such changes are refused.  A copy does make up for a member's owner,
 * privileges, comments, indexes, triggers and row-level security, and for the
 * options of a dictionary, a sequence or a view.  pg_dump leaves out the schema
 * pg_catalog too.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/catalog.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_conversion.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_opclass.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_opfamily.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_ts_config.h"
#include "catalog/pg_ts_dict.h"
#include "catalog/pg_ts_parser.h"
#include "catalog/pg_ts_template.h"
#include "catalog/pg_type.h"
#include "commands/defrem.h"
#include "commands/extension.h"
#include "fmgr.h"
#include "nodes/makefuncs.h"
#include "parser/parse_type.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "ddl/ddl.h"

PG_FUNCTION_INFO_V1(tidemark_announce_extension_tables);

/*
 * An extension may cache one of its tables, and have a trigger announce each
 * change: pg_cron does so with its jobs.  A standby fires no triggers, so the
 * transaction that promotes it announces all such tables, in the same way.
 */
Datum
tidemark_announce_extension_tables(PG_FUNCTION_ARGS)
{
	ListCell   *cell;

	foreach(cell, tm_query_oids("SELECT ARRAY(SELECT objid FROM tidemark.tables JOIN pg_depend"
								" ON classid = $1 AND objid = relid WHERE deptype = 'e')", RelationRelationId))
		CacheInvalidateRelcacheByRelid(lfirst_oid(cell));
	PG_RETURN_VOID();
}

static bool
changes_shape(AlterTableStmt *alter)
{
	ListCell   *cell;

	foreach(cell, alter->cmds)
	{
		switch (lfirst_node(AlterTableCmd, cell)->subtype)
		{
			case AT_AddColumn:
			case AT_DropColumn:
			case AT_AlterColumnType:
			case AT_ColumnDefault:
			case AT_SetNotNull:
			case AT_DropNotNull:
			case AT_AddConstraint:
			case AT_DropConstraint:
			case AT_SetLogged:
			case AT_SetUnLogged:
			case AT_AddIdentity:
			case AT_DropIdentity:
			case AT_DropExpression:
			case AT_AlterConstraint:
			case AT_ValidateConstraint:
			case AT_AddInherit:
			case AT_DropInherit:
			case AT_AddOf:
			case AT_DropOf:
			case AT_EnableRule:
			case AT_EnableAlwaysRule:
			case AT_EnableReplicaRule:
			case AT_DisableRule:
			case AT_GenericOptions:
			case AT_AlterColumnGenericOptions:
				return true;
			default:
				break;
		}
	}
	return false;
}

/* The relation whose name, columns or query the statement would change, or NULL. */
static RangeVar *
reshaped_relation(Node *tree)
{
	if (IsA(tree, AlterTableStmt))
		return changes_shape((AlterTableStmt *) tree) ? ((AlterTableStmt *) tree)->relation : NULL;
	if (IsA(tree, RenameStmt) &&
		(((RenameStmt *) tree)->renameType == OBJECT_TABLE || ((RenameStmt *) tree)->renameType == OBJECT_COLUMN ||
		 ((RenameStmt *) tree)->renameType == OBJECT_VIEW || ((RenameStmt *) tree)->renameType == OBJECT_ATTRIBUTE ||
		 ((RenameStmt *) tree)->renameType == OBJECT_RULE))
		return ((RenameStmt *) tree)->relation;
	if (IsA(tree, AlterObjectSchemaStmt))
		return ((AlterObjectSchemaStmt *) tree)->relation;
	if (IsA(tree, RuleStmt))
		return ((RuleStmt *) tree)->relation;
	if (IsA(tree, ViewStmt) && ((ViewStmt *) tree)->replace)
	{
		RangeVar   *view = copyObject(((ViewStmt *) tree)->view);

		/* It replaces only a view in the schema where it would create one, and not any that the search path finds. */
		view->schemaname = get_namespace_name(RangeVarGetCreationNamespace(view));
		return view;
	}
	return NULL;
}

static void
refuse_if_replicated(Oid extension)
{
	if (!creating_extension && OidIsValid(extension) && tm_object_scope(ExtensionRelationId, extension) == TM_REPLICATED)
		tm_refuse(psprintf("a change to the objects of extension \"%s\"", get_extension_name(extension)),
				  "A copy and a restore make an extension's objects by running its script, as pg_dump does, so they would lack this change.",
				  "Make the change in an update script of the extension, or use objects of your own.");
}

/* Of a composite type, it is the type that is a member. */
static Oid
extension_of_relation(Oid relid)
{
	if (get_rel_relkind(relid) == RELKIND_COMPOSITE_TYPE)
		return getExtensionOfObject(TypeRelationId, get_rel_type_id(relid));
	return getExtensionOfObject(RelationRelationId, relid);
}

/* For a statement on the primary that is about to run. */
void
tm_check_extension_members(Node *tree)
{
	RangeVar   *relation = creating_extension ? NULL : reshaped_relation(tree);

	if (IsA(tree, AlterExtensionContentsStmt))
		refuse_if_replicated(get_extension_oid(((AlterExtensionContentsStmt *) tree)->extname, true));
	else if (IsA(tree, AlterDomainStmt) || IsA(tree, AlterEnumStmt))
	{
		List	   *name = IsA(tree, AlterDomainStmt) ? ((AlterDomainStmt *) tree)->typeName : ((AlterEnumStmt *) tree)->typeName;

		refuse_if_replicated(getExtensionOfObject(TypeRelationId, typenameTypeId(NULL, makeTypeNameFromNameList(name))));
	}
	else if (IsA(tree, AlterOpFamilyStmt))
	{
		AlterOpFamilyStmt *alter = (AlterOpFamilyStmt *) tree;
		Oid			family = get_opfamily_oid(get_index_am_oid(alter->amname, false), alter->opfamilyname, true);

		refuse_if_replicated(getExtensionOfObject(OperatorFamilyRelationId, family));
	}
	else if (relation != NULL)
		refuse_if_replicated(extension_of_relation(RangeVarGetRelid(relation, NoLock, true)));
}

/* A constraint is no member itself, but its table or domain may be. */
static Oid
extension_of_constraint(Oid constraint)
{
	HeapTuple	row = SearchSysCache1(CONSTROID, ObjectIdGetDatum(constraint));
	Form_pg_constraint form;
	Oid			extension;

	if (row == NULL)
		return InvalidOid;
	form = (Form_pg_constraint) GETSTRUCT(row);
	if (OidIsValid(form->conrelid))
		extension = getExtensionOfObject(RelationRelationId, form->conrelid);
	else
		extension = getExtensionOfObject(TypeRelationId, form->contypid);
	ReleaseSysCache(row);
	return extension;
}

/*
 * For an object that the statement has just made or altered.  A function that
 * was replaced is reported as made, and still belongs to its extension.
 */
void
tm_check_changed_member(Node *tree, Oid class, Oid object)
{
	bool		renames = IsA(tree, RenameStmt) ||
		(IsA(tree, AlterObjectSchemaStmt) && ((AlterObjectSchemaStmt *) tree)->objectType != OBJECT_EXTENSION);
	bool		redefines = IsA(tree, CreateFunctionStmt) || IsA(tree, AlterFunctionStmt) || IsA(tree, DefineStmt);
	bool		alters = IsA(tree, AlterTSConfigurationStmt) || IsA(tree, AlterOperatorStmt) || IsA(tree, AlterTypeStmt) ||
		IsA(tree, AlterFdwStmt) || IsA(tree, AlterForeignServerStmt) || IsA(tree, CreateTransformStmt) || IsA(tree, CreatePLangStmt);

	if (creating_extension)
		return;
	if (class == ConstraintRelationId && IsA(tree, RenameStmt))
		refuse_if_replicated(extension_of_constraint(object));
	else if (renames || alters || (class == ProcedureRelationId && redefines))
		refuse_if_replicated(getExtensionOfObject(class, object));
}

/* For an object that the statement has made or altered, once it is visible. */
void
tm_check_outside_catalog(Node *tree, const ObjectAddress *address)
{
	switch (address->classId)
	{
		case CollationRelationId:
		case ConversionRelationId:
		case OperatorClassRelationId:
		case OperatorFamilyRelationId:
		case OperatorRelationId:
		case ProcedureRelationId:
		case TSConfigRelationId:
		case TSDictionaryRelationId:
		case TSParserRelationId:
		case TSTemplateRelationId:
		case TypeRelationId:
			break;
		default:
			return;
	}
	if (creating_extension || tm_scripted_extension(tree) != NULL || IsA(tree, AlterOwnerStmt) || IsA(tree, ReassignOwnedStmt))
		return;
	if (IsCatalogNamespace(get_object_namespace(address)) && !OidIsValid(getExtensionOfObject(address->classId, address->objectId)))
		tm_refuse(psprintf("a change to %s, which is in pg_catalog", getObjectDescription(address, false)),
				  "A copy and a restore leave that schema out, as pg_dump does, so they would lack this change.",
				  "Use an object in a schema of your own. A text search configuration can start as a COPY of a built-in one.");
}

/*
 * For a table that is being given an identity.  An extension that declares a table to be a catalog writes to it past the
 * executor, where we cannot refuse or order the writes.  pglogical does so in the middle of a DROP, and on a standby too.
 */
void
tm_check_member_table(Relation rel)
{
	Oid			extension;

	if (!RelationIsUsedAsCatalogTable(rel))
		return;
	extension = getExtensionOfObject(RelationRelationId, RelationGetRelid(rel));
	if (OidIsValid(extension))
		tm_refuse(psprintf("table \"%s\" of extension \"%s\"", RelationGetRelationName(rel), get_extension_name(extension)),
				  "The extension uses it as a catalog of this one server, and changes it by itself when the schema changes.",
				  "Put the extension's schema in exclude_schemas.");
}
