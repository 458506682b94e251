/*
 * rights.c
 *		Who could read a table at a sync point.
 *
 * Values may have been wiped just so that the table could be opened to another
 * role.  History still has them.  So a read at a sync point needs the right to
 * the table now, and also then.  The standby notes what each statement that can
 * widen those rights has replaced, for as long as it keeps history.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "miscadmin.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"

#include "ddl/ddl.h"
#include "past/past.h"

PG_FUNCTION_INFO_V1(tidemark_is_current_xid);

/* True also for the id of one of this transaction's subtransactions. */
Datum
tidemark_is_current_xid(PG_FUNCTION_ARGS)
{
	PG_RETURN_BOOL(TransactionIdIsCurrentTransactionId(DatumGetTransactionId(PG_GETARG_DATUM(0))));
}

static List *
granted_tables(GrantStmt *grant)
{
	List	   *relids = NIL;
	ListCell   *cell;

	if (!grant->is_grant || grant->objtype != OBJECT_TABLE)
		return NIL;
	foreach(cell, grant->objects)
	{
		if (grant->targtype == ACL_TARGET_ALL_IN_SCHEMA)
			relids = list_concat(relids, tm_query_oids("SELECT ARRAY(SELECT oid FROM pg_class WHERE relnamespace = $1 AND relkind IN ('r', 'p'))",
													   get_namespace_oid(strVal(lfirst(cell)), true)));
		else
			relids = lappend_oid(relids, RangeVarGetRelid(lfirst(cell), NoLock, true));
	}
	return relids;
}

/* The tables that a statement moves to another schema, which other roles may be able to use. */
static List *
moved_tables(Node *tree)
{
	AlterObjectSchemaStmt *move = (AlterObjectSchemaStmt *) tree;

	if (!IsA(tree, AlterObjectSchemaStmt))
		return NIL;
	if (move->relation != NULL)
		return list_make1_oid(RangeVarGetRelid(move->relation, NoLock, true));
	if (move->objectType == OBJECT_EXTENSION)
		return tm_query_oids("SELECT ARRAY(SELECT objid FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = $1"
							 " AND classid = 'pg_class'::regclass AND deptype = 'e')", get_extension_oid(strVal(move->object), true));
	return NIL;
}

/* The tables to which a statement may give somebody a right. */
static List *
opened_tables(Node *tree)
{
	List	   *relids = moved_tables(tree);
	ListCell   *cell;

	if (IsA(tree, GrantStmt))
		return granted_tables((GrantStmt *) tree);
	if (tm_has_subcommand(tree, AT_ChangeOwner) || tm_has_subcommand(tree, AT_DisableRowSecurity) ||
		tm_has_subcommand(tree, AT_NoForceRowSecurity))
		return list_make1_oid(RangeVarGetRelid(((AlterTableStmt *) tree)->relation, NoLock, true));
	if (IsA(tree, ReassignOwnedStmt))
		foreach(cell, ((ReassignOwnedStmt *) tree)->roles)
			relids = list_concat(relids, tm_query_oids("SELECT ARRAY(SELECT oid FROM pg_class WHERE relowner = $1 AND relkind IN ('r', 'p'))",
													   get_rolespec_oid(lfirst(cell), true)));
	return relids;
}

/* Likewise for schemas. */
static List *
opened_schemas(Node *tree)
{
	List	   *namespaces = NIL;
	ListCell   *cell;

	/* The schema that a table leaves may be dropped, so its users are noted now. */
	foreach(cell, moved_tables(tree))
		namespaces = lappend_oid(namespaces, get_rel_namespace(lfirst_oid(cell)));
	if (IsA(tree, GrantStmt) && ((GrantStmt *) tree)->is_grant && ((GrantStmt *) tree)->objtype == OBJECT_SCHEMA)
		foreach(cell, ((GrantStmt *) tree)->objects)
			namespaces = lappend_oid(namespaces, get_namespace_oid(strVal(lfirst(cell)), true));
	else if (IsA(tree, AlterOwnerStmt) && ((AlterOwnerStmt *) tree)->objectType == OBJECT_SCHEMA)
		namespaces = list_make1_oid(get_namespace_oid(strVal(((AlterOwnerStmt *) tree)->object), true));
	else if (IsA(tree, ReassignOwnedStmt))
		foreach(cell, ((ReassignOwnedStmt *) tree)->roles)
			namespaces = list_concat(namespaces, tm_query_oids("SELECT ARRAY(SELECT oid FROM pg_namespace WHERE nspowner = $1)",
															   get_rolespec_oid(lfirst(cell), true)));
	return namespaces;
}

static void
note_objects(const char *sql, List *objects, int64 u)
{
	ArrayBuildState *oids = initArrayResult(OIDOID, CurrentMemoryContext, false);
	ListCell   *cell;

	foreach(cell, objects)
		accumArrayResult(oids, ObjectIdGetDatum(lfirst_oid(cell)), false, OIDOID, CurrentMemoryContext);
	if (objects != NIL)
	{
		TmArgument	args[] = {{INT8OID, Int64GetDatum(u)}, {OIDARRAYOID, makeArrayResult(oids, CurrentMemoryContext)}};

		tm_query(sql, false, lengthof(args), args);
	}
}

static void
note_membership(Oid role, Oid member, int64 u)
{
	TmArgument	args[] = {{INT8OID, Int64GetDatum(u)}, {OIDOID, ObjectIdGetDatum(role)}, {OIDOID, ObjectIdGetDatum(member)}};

	tm_query("SELECT tidemark.note_membership($1, $2, $3)", false, lengthof(args), args);
}

/* Before a statement of batch u is replayed. */
void
tm_note_rights_before(Node *tree, int64 u)
{
	Oid			role;

	note_objects("SELECT tidemark.note_readers($1, $2)", opened_tables(tree), u);
	note_objects("SELECT tidemark.note_users($1, $2)", opened_schemas(tree), u);
	if (IsA(tree, AlterRoleStmt) && tm_has_option(((AlterRoleStmt *) tree)->options, "bypassrls"))
	{
		role = get_rolespec_oid(((AlterRoleStmt *) tree)->role, true);
		if (!has_bypassrls_privilege(role))
			note_membership(InvalidOid, role, u);
	}
	else if (IsA(tree, AlterOwnerStmt) && ((AlterOwnerStmt *) tree)->objectType == OBJECT_DATABASE)
	{
		role = get_rolespec_oid(((AlterOwnerStmt *) tree)->newowner, true);
		if (OidIsValid(role) && !is_member_of_role_nosuper(role, ROLE_PG_DATABASE_OWNER))
			note_membership(ROLE_PG_DATABASE_OWNER, role, u);
	}
}

void
tm_note_rights_after(Node *tree, int64 u)
{
	if (!IsA(tree, GrantRoleStmt) && !IsA(tree, CreateRoleStmt) && !IsA(tree, AlterRoleStmt))
		return;
	CommandCounterIncrement();
	if (IsA(tree, CreateRoleStmt) && tm_has_option(((CreateRoleStmt *) tree)->options, "bypassrls"))
		note_membership(InvalidOid, get_role_oid(((CreateRoleStmt *) tree)->role, true), u);
	tm_query("SELECT tidemark.note_memberships($1)", false, 1, &(TmArgument) {INT8OID, Int64GetDatum(u)});
}

/* A superuser could read history itself. */
void
tm_check_former_rights(Oid relid, int64 u)
{
	Oid			login = GetUserId() == GetOuterUserId() ? GetSessionUserId() : GetUserId();
	TmArgument	args[] = {
		{OIDOID, ObjectIdGetDatum(relid)}, {INT8OID, Int64GetDatum(u)},
		{OIDOID, ObjectIdGetDatum(GetUserId())}, {OIDOID, ObjectIdGetDatum(login)},
	};
	Datum		lacked;

	if (superuser())
		return;
	lacked = tm_query("SELECT tidemark.lacked_right($1, $2, $3, $4)", true, lengthof(args), args);
	if (lacked != 0)
		ereport(ERROR,
				(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
				 errmsg("permission denied for table %s as it was at that sync point", get_rel_name(relid)),
				 errdetail_internal("%s", TextDatumGetCString(lacked)),
				 errhint("Read at a later sync point, or have a superuser grant tidemark.rows_at(), which reads everything.")));
}

/* A right that was taken away must have been given again since, and each such statement is noted. */
bool
tm_rights_may_have_lapsed(Oid relid, int64 u)
{
	TmArgument	args[] = {{OIDOID, ObjectIdGetDatum(relid)}, {OIDOID, ObjectIdGetDatum(get_rel_namespace(relid))}, {INT8OID, Int64GetDatum(u)}};

	return !superuser() &&
		tm_query("SELECT CASE WHEN EXISTS (SELECT FROM tidemark.former_readers WHERE relid IN ($1, $2, 0) AND u > $3)"
				 " OR EXISTS (SELECT FROM tidemark.new_memberships WHERE u > $3) THEN 'widened' END", true, lengthof(args), args) != 0;
}
