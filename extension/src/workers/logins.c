/*
 * logins.c
 *		Keeps applications from shutting out Tidemark's other machines, and from
 *		logging in as them.
 *
 * They log in with two roles that are not superusers (see sql/45_logins.sql), so
 * PostgreSQL would keep them from the reserved connections.  A prepared
 * transaction would then stay in doubt, or a lease run out, just because an
 * application had filled its pool.  They get half of those connections, even if
 * the agent came first.  The rest stay for this server's own agent, whatever a
 * stolen password is used for.
 *
 * The same goes for the database's CONNECTION LIMIT, which only a superuser passes.
 *
 * For the same reason PostgreSQL would let any role with CREATEROLE set their
 * passwords, and then grant this server a lease.  So only a superuser may change
 * them, as if they were superusers themselves.
 * That includes the roles themselves: every agent's machine has one's password.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_database.h"
#include "fmgr.h"
#include "libpq/auth.h"
#include "miscadmin.h"
#include "postmaster/postmaster.h"
#include "replication/walsender.h"
#include "storage/ipc.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "node/node.h"
#include "workers/workers.h"

static ClientAuthentication_hook_type next_client_authentication;
static ProcessUtility_hook_type next_process_utility;

/*
 * get_database_oid for a process that has not chosen its database yet.  That can
 * open no index unless it has found the file that caches the shared catalogs,
 * which a start, and a vacuum of one of those catalogs, removes.
 */
static Oid
find_database(const char *name)
{
	Relation	catalog = table_open(DatabaseRelationId, AccessShareLock);
	Oid			found = InvalidOid;
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;

	ScanKeyInit(&key, Anum_pg_database_datname, BTEqualStrategyNumber, F_NAMEEQ, CStringGetDatum(name));
	scan = systable_beginscan(catalog, InvalidOid, false, NULL, 1, &key);
	row = systable_getnext(scan);
	if (HeapTupleIsValid(row))
		found = ((Form_pg_database) GETSTRUCT(row))->oid;
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
	return found;
}

/*
 * PostgreSQL has no hook for the limit, and reads it from this process's own
 * cache of the catalog.  So it is lifted there, and nowhere else.  If the entry
 * is loaded anew meanwhile, the limit holds, and the agent tries again.
 */
static void
lift_database_limit(const char *name)
{
	HeapTuple	cached = SearchSysCache1(DATABASEOID, ObjectIdGetDatum(find_database(name)));
	Form_pg_database database;

	if (cached == NULL)
		return;
	database = (Form_pg_database) GETSTRUCT(cached);
	if (database->datconnlimit >= 0)
		database->datconnlimit = -1;
	ReleaseSysCache(cached);
}

/*
 * A promotion that ends readers to raise the transaction ids would never get its
 * quiet instant if they came straight back.  So it turns applications away for
 * some milliseconds, as a server that is starting does.  0 lets them in again.
 */
PG_FUNCTION_INFO_V1(tm_close_logins);
Datum
tm_close_logins(PG_FUNCTION_ARGS)
{
	pg_atomic_write_u64(&tm_shared->logins_closed_until, tm_monotonic() + (int64) PG_GETARG_INT32(0) * 1000);
	PG_RETURN_VOID();
}

static void
check_logins_open(const char *name)
{
	if (tm_monotonic() < tm_get(&tm_shared->logins_closed_until) && !am_walsender && !tm_is_our_login(name) &&
		!superuser_arg(get_role_oid(name, true)))
		ereport(FATAL,
				(errcode(ERRCODE_CANNOT_CONNECT_NOW),
				 errmsg("this server is being made the primary"),
				 errhint("Connect again in a moment.")));
}

static void
uncount_login(int code, Datum arg)
{
	pg_atomic_sub_fetch_u32(&tm_shared->our_logins, 1);
}

/*
 * PostgreSQL admits a client if enough connections stay free, by this process's
 * own copy of the setting.  That cannot tell who has the others, so we count.
 * Within their half, our roles leave only the last eighth for superusers.  Beyond
 * it, they leave the whole of the other half.
 */
static void
share_reserve(void)
{
	uint32		held = pg_atomic_add_fetch_u32(&tm_shared->our_logins, 1);
	int			half = tm_superuser_reserved_connections / 2;

	on_shmem_exit(uncount_login, 0);
	tm_superuser_reserved_connections = held <= (uint32) half ? (half + 3) / 4 : half;
}

/* PostgreSQL checks its limits after it has authenticated the client. */
static void
client_authentication(Port *port, int status)
{
	if (next_client_authentication)
		next_client_authentication(port, status);
	if (status == STATUS_OK)
		check_logins_open(port->user_name);
	if (status == STATUS_OK && tm_is_our_login(port->user_name))
	{
		share_reserve();
		if (strcmp(port->database_name, tm_database) == 0)
			lift_database_limit(tm_database);
	}
}

static void
protect_name(const char *name)
{
	if (name != NULL && tm_is_our_login(name) && !superuser())
		ereport(ERROR,
				(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
				 errmsg("must be superuser to create, change, grant or drop role \"%s\"", name),
				 errdetail("Tidemark's other machines log in with it.")));
}

/* NULL is for ALTER ROLE ALL, which PostgreSQL keeps to superusers. */
static void
protect_role(RoleSpec *role)
{
	if (role == NULL || role->roletype == ROLESPEC_PUBLIC)
		return;
	if (role->roletype == ROLESPEC_CSTRING)
		protect_name(role->rolename);
	else
		protect_name(GetUserNameFromId(role->roletype == ROLESPEC_SESSION_USER ? GetSessionUserId() : GetUserId(), true));
}

static void
protect_roles(List *roles)
{
	ListCell   *cell;

	foreach(cell, roles)
		protect_role(lfirst_node(RoleSpec, cell));
}

/* Membership counts too: a member can change the role's password and settings, after SET ROLE. */
static void
protect_our_logins(Node *tree)
{
	ListCell   *cell;

	switch (nodeTag(tree))
	{
		case T_CreateRoleStmt:
			protect_name(((CreateRoleStmt *) tree)->role);
			foreach(cell, ((CreateRoleStmt *) tree)->options)
				if (strcmp(lfirst_node(DefElem, cell)->defname, "addroleto") == 0)
					protect_roles((List *) lfirst_node(DefElem, cell)->arg);
			break;
		case T_AlterRoleStmt:
			protect_role(((AlterRoleStmt *) tree)->role);
			break;
		case T_AlterRoleSetStmt:
			protect_role(((AlterRoleSetStmt *) tree)->role);
			break;
		case T_DropRoleStmt:
			protect_roles(((DropRoleStmt *) tree)->roles);
			break;
		case T_GrantRoleStmt:
			foreach(cell, ((GrantRoleStmt *) tree)->granted_roles)
				protect_name(lfirst_node(AccessPriv, cell)->priv_name);
			break;
		case T_RenameStmt:
			if (((RenameStmt *) tree)->renameType == OBJECT_ROLE)
			{
				protect_name(((RenameStmt *) tree)->subname);
				protect_name(((RenameStmt *) tree)->newname);
			}
			break;
		default:
			break;
	}
}

static void
on_process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	protect_our_logins(plan->utilityStmt);
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(plan, source, read_only_tree, context, params, environment, dest, completion);
}

/*
 * An application's login trigger is written for its own sessions.  In one of ours
 * that passes the fence it would write on the standby, and in any other it would
 * fail there and keep us out.  The transaction in which a backend starts has
 * applied the client's settings, and ends before such a trigger fires.
 */
void
tm_skip_login_triggers(XactEvent event)
{
	if (event == XACT_EVENT_PRE_COMMIT && IsInitProcessingMode() && (MyBackendType == B_BACKEND || am_walsender) &&
		OidIsValid(MyDatabaseId) &&
		(tm_internal || tm_is_our_login(MyProcPort->user_name) || (strncmp(application_name, "tidemark ", 9) == 0 && superuser())))
		tm_forget_login_triggers();
}

void
tm_logins_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
	next_client_authentication = ClientAuthentication_hook;
	ClientAuthentication_hook = client_authentication;
}
