/*
 * revoking.c
 *		Records which changes may have taken a login or a right away.
 *
 * A failover to an earlier sync point gives a node the roles and user mappings of
 * that time, so a password or a membership that was revoked since comes back.  The
 * failover asks first, unless records show that there was no such change:
 *
 * - A logged schema change has the member "keeps_roles" if it is not one.
 * - One that is made by hand is not logged, so it leaves a note on its server.  It may
 *	 be made in any database.  So the note is in pg_shseclabel, as in elsewhere.c, under
 *	 the class pg_auth_members and the role's OID.
 *
 * internal/schema/revoked.go reads the notes.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/pg_auth_members.h"
#include "commands/seclabel.h"
#include "utils/acl.h"
#include "utils/timestamp.h"

#include "capture/capture.h"
#include "ddl/ddl.h"
#include "node/node.h"

/* Stands for a user mapping, for a setting of all roles, and for a role that does not exist. */
#define NO_ONE_ROLE list_make1_oid(InvalidOid)

static List *
oids_of(List *specs)
{
	List	   *roles = NIL;
	ListCell   *cell;

	foreach(cell, specs)
	{
		RoleSpec   *spec = lfirst(cell);

		roles = list_append_unique_oid(roles, spec == NULL || spec->roletype == ROLESPEC_PUBLIC ? InvalidOid : get_rolespec_oid(spec, true));
	}
	return roles;
}

/* The roles from which a statement may take something, or NIL.  A GRANT counts, since it can turn a membership's options off. */
List *
tm_roles_that_may_lose(Node *tree)
{
	switch (nodeTag(tree))
	{
		case T_AlterRoleStmt:
			/* ALTER GROUP changes the members. */
			return tm_has_option(((AlterRoleStmt *) tree)->options, "rolemembers") ? NO_ONE_ROLE : oids_of(list_make1(((AlterRoleStmt *) tree)->role));
		case T_AlterRoleSetStmt:
			return oids_of(list_make1(((AlterRoleSetStmt *) tree)->role));
		case T_DropRoleStmt:
			return oids_of(((DropRoleStmt *) tree)->roles);
		case T_GrantRoleStmt:
			return oids_of(((GrantRoleStmt *) tree)->grantee_roles);
		case T_RenameStmt:
			return ((RenameStmt *) tree)->renameType == OBJECT_ROLE ? list_make1_oid(get_role_oid(((RenameStmt *) tree)->subname, true)) : NIL;
		case T_AlterUserMappingStmt:
		case T_DropUserMappingStmt:
			return NO_ONE_ROLE;
		case T_DropStmt:
			return ((DropStmt *) tree)->behavior == DROP_CASCADE &&
				(((DropStmt *) tree)->removeType == OBJECT_FOREIGN_SERVER || ((DropStmt *) tree)->removeType == OBJECT_FDW) ? NO_ONE_ROLE : NIL;
		default:
			return NIL;
	}
}

/* For a change that is about to be logged. */
bool
tm_keeps_roles(TmChange *change)
{
	ListCell   *cell;

	foreach(cell, change->statements)
	{
		Node	   *tree = ((TmStatement *) lfirst(cell))->tree;

		if (tree != NULL && tm_roles_that_may_lose(tree) != NIL)
			return false;
	}
	return !change->drops_mapping;
}

/* The note has the time in seconds since 1970.  It goes on with " undumped" if the change asks for no dump that would take it to the archive. */
void
tm_note_roles_changed_by_hand(List *roles, bool asks_for_dump)
{
	char	   *note = psprintf(INT64_FORMAT "%s", (int64) timestamptz_to_time_t(GetCurrentTimestamp()), asks_for_dump ? "" : " undumped");
	ListCell   *cell;

	foreach(cell, roles)
		SetSecurityLabel(&(ObjectAddress) {AuthMemRelationId, lfirst_oid(cell), 0}, "tidemark", note);
	CommandCounterIncrement();
}
