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
 * A role that has no password yet is not one that anybody logs in to by password.
 * Its first one travels like any other.
 */
#include "postgres.h"

#include "catalog/pg_authid.h"
#include "miscadmin.h"
#include "utils/acl.h"
#include "utils/syscache.h"

#include "schema/schema.h"
#include "tidemark.h"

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
void
tm_check_password_change(Node *tree, bool elsewhere)
{
	Oid			role;

	/* Nobody else may change such a role, and is told so. */
	if (!IsA(tree, AlterRoleStmt) || !tm_has_option(((AlterRoleStmt *) tree)->options, "password") || !superuser())
		return;
	role = get_rolespec_oid(((AlterRoleStmt *) tree)->role, true);
	if (!has_password(role))
		return;
	if (role == BOOTSTRAP_SUPERUSERID || role == get_role_oid("tidemark_lease", true) ||
		(superuser_arg(role) && (elsewhere || is_own_superuser(role))))
		tm_refuse(psprintf("a change of the password of role \"%s\"", GetUserNameFromId(role, false)),
				  "It would replace the twin's own password, and show the standby a hash that commands this server.",
				  elsewhere ? "Run it in the replicated database, or on this server and on its twin after SET tidemark.internal = on." :
				  "Run it after SET tidemark.internal = on, here and then on the twin, with a different password.");
}
