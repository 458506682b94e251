/*
 * versions.c
 *		The statements whose meaning depends on PostgreSQL's major version.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/namespace.h"
#include "catalog/pg_constraint.h"
#include "nodes/makefuncs.h"
#include "parser/parse_type.h"
#include "utils/syscache.h"

#include "ddl/ddl.h"
#include "node/node.h"

/* It is this server's own unless an agent has said otherwise. */
int
tm_twin_version(void)
{
	return tm_shared->twin_version != 0 ? tm_shared->twin_version : PG_MAJORVERSION_NUM;
}

void
tm_refuse_for_twin(const char *lacked)
{
	tm_refuse(psprintf("this to PostgreSQL %d", tm_twin_version()),
			  psprintf("The twin runs that version, which does not have %s.", lacked),
			  "Write it in a way that both versions take, or wait until both clusters have been upgraded.");
}

/* Does it take the right to manage a role?  Such a statement runs none of an application's code. */
bool
tm_is_about_roles(Node *tree)
{
	return IsA(tree, CreateRoleStmt) || IsA(tree, AlterRoleStmt) || IsA(tree, AlterRoleSetStmt) || IsA(tree, DropRoleStmt) ||
		IsA(tree, GrantRoleStmt) || (IsA(tree, RenameStmt) && ((RenameStmt *) tree)->renameType == OBJECT_ROLE) ||
		(IsA(tree, CommentStmt) && ((CommentStmt *) tree)->objtype == OBJECT_ROLE);
}

static List *
if_not_null(Oid constraint)
{
	HeapTuple	tuple = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(constraint));

	return tuple != NULL && ((Form_pg_constraint) GETSTRUCT(tuple))->contype == 'n' ? list_make1_oid(constraint) : NIL;
}

static List *
of_table(RangeVar *table, const char *name, int version)
{
	Oid			relid = version < 18 && name != NULL ? RangeVarGetRelid(table, NoLock, true) : InvalidOid;

	return OidIsValid(relid) ? if_not_null(get_relation_constraint_oid(relid, name, true)) : NIL;
}

static List *
of_domain(TypeName *domain, const char *name, int version)
{
	Oid			type = version < 17 && name != NULL ? LookupTypeNameOid(NULL, domain, true) : InvalidOid;

	return OidIsValid(type) ? if_not_null(get_domain_constraint_oid(type, name, true)) : NIL;
}

/*
 * The NOT NULL constraints whose names a statement uses, although they have none in
 * the given version.  A table's have had names since 18, and a domain's since 17.
 */
List *
tm_named_not_nulls(Node *tree, int version)
{
	RenameStmt *rename = (RenameStmt *) tree;
	CommentStmt *comment = (CommentStmt *) tree;
	List	   *found = NIL;
	ListCell   *cell;

	if (IsA(tree, AlterDomainStmt))
		return of_domain(makeTypeNameFromNameList(((AlterDomainStmt *) tree)->typeName), ((AlterDomainStmt *) tree)->name, version);
	if (IsA(tree, RenameStmt) && rename->renameType == OBJECT_DOMCONSTRAINT)
		return of_domain(makeTypeNameFromNameList((List *) rename->object), rename->subname, version);
	if (IsA(tree, RenameStmt) && rename->renameType == OBJECT_TABCONSTRAINT)
		return list_concat(of_table(rename->relation, rename->subname, version), of_table(rename->relation, rename->newname, version));
	if (IsA(tree, CommentStmt) && (comment->objtype == OBJECT_DOMCONSTRAINT || comment->objtype == OBJECT_TABCONSTRAINT))
	{
		List	   *names = (List *) comment->object;

		return comment->objtype == OBJECT_DOMCONSTRAINT ? of_domain(linitial(names), strVal(llast(names)), version) :
			of_table(makeRangeVarFromNameList(list_truncate(list_copy(names), list_length(names) - 1)), strVal(llast(names)), version);
	}
	if (IsA(tree, AlterTableStmt))
		foreach(cell, ((AlterTableStmt *) tree)->cmds)
		{
			AlterTableCmd *command = lfirst(cell);

			if (command->subtype == AT_DropConstraint || command->subtype == AT_ValidateConstraint || command->subtype == AT_AddConstraint)
				found = list_concat(found, of_table(((AlterTableStmt *) tree)->relation,
													command->subtype == AT_AddConstraint ? ((Constraint *) command->def)->conname : command->name, version));
		}
	return found;
}
