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
 * To give it its first is how an operator prepares both sides for a pg_hba.conf
 * that asks for one, so that travels.  But the twin gets a SCRAM hash with a salt
 * of its own.  This server's hash would be a login if it is MD5, and with SCRAM it
 * lets its holder pose as this server, and so become able to log in.  A first
 * password that comes already hashed cannot be salted again, and is refused.
 */
#include "postgres.h"

#include "catalog/pg_authid.h"
#include "libpq/crypt.h"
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

/* The password that CREATE ROLE or ALTER ROLE gives, as it was written.  NULL if it gives none. */
static const char *
given_password(Node *tree)
{
	ListCell   *cell;

	foreach(cell, IsA(tree, CreateRoleStmt) ? ((CreateRoleStmt *) tree)->options : ((AlterRoleStmt *) tree)->options)
	{
		DefElem    *option = lfirst(cell);

		if (strcmp(option->defname, "password") == 0 && option->arg != NULL)
			return strVal(option->arg);
	}
	return NULL;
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
	const char *name;
	bool		first = true;

	/* Nobody else may change such a role, and is told so. */
	if (!superuser())
		return;
	if (IsA(tree, RenameStmt))
		check_rename((RenameStmt *) tree);
	if (IsA(tree, CreateRoleStmt) && strcmp(((CreateRoleStmt *) tree)->role, LEASE_ROLE) == 0)
		name = LEASE_ROLE;
	else if (IsA(tree, AlterRoleStmt) && tm_has_option(((AlterRoleStmt *) tree)->options, "password"))
	{
		Oid			role = get_rolespec_oid(((AlterRoleStmt *) tree)->role, true);

		if (!OidIsValid(role) || !commands_server(role, elsewhere))
			return;
		name = GetUserNameFromId(role, false);
		first = !has_password(role);
	}
	else
		return;

	if (first && given_password(tree) == NULL)
		return;

	/* A change from another database is logged later, when only the hash is left. */
	if (first && !elsewhere && get_password_type(given_password(tree)) == PASSWORD_TYPE_PLAINTEXT)
	{
		ereport(WARNING,
				errmsg("the twin of this server gets the same password for role \"%s\"", name),
				errdetail("Whoever can read the stream of changes can test guesses of it."),
				errhint("Give each side a password of its own, after SET tidemark.internal = on."));
		return;
	}
	tm_refuse(psprintf("a change of the password of role \"%s\"", name),
			  "It would replace the twin's own password, and show the standby a hash that commands this server.",
			  elsewhere ? "Run it in the replicated database, or on this server and on its twin after SET tidemark.internal = on." :
			  "Run it after SET tidemark.internal = on, here and then on the twin, with a different password.");
}

/*
 * Call this once a statement has set a role's password.  If the twin must not
 * learn the hash that is stored here, it gives another one of that password,
 * and otherwise NULL.
 */
char *
tm_hash_for_twin(Node *tree, Oid role)
{
	if (!has_password(role) || !commands_server(role, false))
		return NULL;
	/* The statement itself has made the role one that commands the server. */
	if (get_password_type(given_password(tree)) != PASSWORD_TYPE_PLAINTEXT)
		tm_refuse(psprintf("a hashed password for role \"%s\"", GetUserNameFromId(role, false)),
				  "It would show the standby a hash that commands this server.",
				  "Set the password after SET tidemark.internal = on, here and then on the twin.");
	return encrypt_password(PASSWORD_TYPE_SCRAM_SHA_256, GetUserNameFromId(role, false), given_password(tree));
}
