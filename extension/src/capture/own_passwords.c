/*
 * own_passwords.c
 *		Keeps the passwords that command this server out of the stream.
 *
 * A copy leaves out the passwords of the first superuser, of the server's own
 * superusers and of tidemark_lease, because a standby's stolen key must not learn
 * their hashes.  So a node and its twin each have their own.  A change of one that
 * travelled would give the hash away, and lock the twin's agent out.  One that
 * silently stayed here would lock out an operator who had meant it for both
 * sides.  So it is refused, and the operator makes it on each side.
 *
 * That goes for a role's first password too.  Even a hash with another salt lets
 * whoever reads the stream test guesses of it.
 */
#include "postgres.h"

#include "catalog/pg_authid.h"
#include "miscadmin.h"
#include "utils/acl.h"
#include "utils/syscache.h"

#include "capture/capture.h"
#include "ddl/ddl.h"

#define LEASE_ROLE "tidemark_lease"

static bool
has_password(Oid role)
{
	HeapTuple	tuple = SearchSysCache1(AUTHOID, ObjectIdGetDatum(role));
	bool		isnull = true;

	if (tuple != NULL)
	{
		(void) SysCacheGetAttr(AUTHOID, tuple, Anum_pg_authid_rolpassword, &isnull);
		ReleaseSysCache(tuple);
	}
	return !isnull;
}

static bool
is_own_superuser(Oid role)
{
	return tm_query_oids("SELECT ARRAY(SELECT role FROM tidemark.local_roles WHERE role = $1"
						 " UNION SELECT extowner FROM pg_extension WHERE extname = 'tidemark' AND extowner = $1)", role) != NIL;
}

/* A session in another database cannot see which superusers are the server's own, so there it goes for all of them. */
static bool
commands_server(Oid role, bool elsewhere)
{
	return role == BOOTSTRAP_SUPERUSERID || role == get_role_oid(LEASE_ROLE, true) ||
		(superuser_arg(role) && (elsewhere || is_own_superuser(role)));
}

static void
refuse_password(const char *role, bool elsewhere)
{
	tm_refuse(psprintf("a change of the password of role \"%s\"", role),
			  "It would replace the twin's own password, and show the standby a hash that commands this server.",
			  elsewhere ? "Run it in the replicated database, or on this server and on its twin after SET tidemark.internal = on." :
			  "Run it after SET tidemark.internal = on, here and then on the twin, with a different password.");
}

/* The twin already has the very hash of a role that has been replicated. */
static void
check_rename(RenameStmt *rename)
{
	if (rename->renameType == OBJECT_ROLE && strcmp(rename->newname, LEASE_ROLE) == 0 &&
		has_password(get_role_oid(rename->subname, true)))
		tm_refuse("giving the name \"" LEASE_ROLE "\" to a role that has a password",
				  "The standby knows the hash of that password, which would then command this server.",
				  "Remove the password first. After the change of name, set one on each side with tidemark.internal on.");
}

/* Call this before a statement runs. */
void
tm_check_password_change(Node *tree, bool elsewhere)
{
	/* Nobody else may change such a role, and is told so. */
	if (!superuser())
		return;
	if (IsA(tree, RenameStmt))
		check_rename((RenameStmt *) tree);
	if (IsA(tree, CreateRoleStmt) && strcmp(((CreateRoleStmt *) tree)->role, LEASE_ROLE) == 0 &&
		tm_has_option(((CreateRoleStmt *) tree)->options, "password"))
		refuse_password(LEASE_ROLE, elsewhere);
	if (IsA(tree, AlterRoleStmt) && tm_has_option(((AlterRoleStmt *) tree)->options, "password"))
	{
		Oid			role = get_rolespec_oid(((AlterRoleStmt *) tree)->role, true);

		if (OidIsValid(role) && commands_server(role, elsewhere))
			refuse_password(GetUserNameFromId(role, false), elsewhere);
	}
}

/* Call this once a statement has set a role's password.  The same statement may have made the role one that commands the server. */
void
tm_check_password_set(Oid role)
{
	if (commands_server(role, false))
		refuse_password(GetUserNameFromId(role, false), false);
}
