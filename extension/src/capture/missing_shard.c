/*
 * missing_shard.c
 *		Fails a statement that looks for its tables in a shard which this node does not have.
 *
 * PostgreSQL passes over a schema in search_path that does not exist.  With the path
 * "shard_1, public", a statement would find a table of the same name in "public" once the
 * shard has moved away.  Its write would be acknowledged, and be in no shard.
 *
 * A plan does not show whether a name was qualified.  So while the path names a shard that is not here, no
 * table, view or sequence may be used that lies in a later schema of the path, unless that is a shard too.
 * A schema change has too many ways to find or to place an object, and is refused altogether.
 *
 * The default path begins with "$user", and a role such as shard_admin may only look like a shard.
 * So that counts only if the node has had a schema of the role's name.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "catalog/catalog.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "commands/extension.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "storage/lock.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/syscache.h"
#include "utils/varlena.h"

#include "capture/capture.h"
#include "commit/commit.h"
#include "gate/gate.h"
#include "past/past.h"

#define FIND_THE_SHARD "Find the node that has the shard, and run the transaction there. Or take the shard out of search_path."

static ExecutorCheckPerms_hook_type next_check_permissions;
static object_access_hook_type next_object_access;
static ProcessUtility_hook_type next_process_utility;

/* What was found for one value of search_path.  It holds until any schema changes. */
static struct
{
	MemoryContext memory;
	char	   *path;
	uint64		as_of;
	Oid			user;			/* for whom it was examined, or InvalidOid if it is the same for all */
	const char *missing;		/* the first shard that the path names and the node lacks, if a schema that is no shard follows it */
	List	   *later;			/* the OIDs of those schemas */
}			known;

static uint64 schema_changes;

/* The transaction that has called a function of sequences while its path lacked a shard. */
static LocalTransactionId used_sequence_in = InvalidLocalTransactionId;

static void
on_schema_change(Datum arg, int cache, uint32 hash)
{
	schema_changes++;
}

static char *
first_shard_among(List *names)
{
	ListCell   *cell;

	foreach(cell, names)
		if (tm_is_name_of_shard(lfirst(cell)))
			return lfirst(cell);
	return NULL;
}

static char *
users_name_among(List *names)
{
	ListCell   *cell;

	foreach(cell, names)
		if (get_role_oid(lfirst(cell), true) == GetUserId())
			return lfirst(cell);
	return NULL;
}

/* This runs a query only if a schema that exists follows one that does not. */
static void
examine_path(void)
{
	uint64		as_of = schema_changes;
	char	   *missing = NULL;
	List	   *later = NIL;
	List	   *former = NIL;
	List	   *absent = NIL;
	List	   *names;
	ListCell   *cell;
	MemoryContext caller;

	(void) SplitIdentifierString(pstrdup(namespace_search_path), ',', &names);
	foreach(cell, names)
	{
		char	   *name = lfirst(cell);
		Oid			schema;

		if (strcmp(name, "$user") == 0 && (name = users_name_among(former = tm_former_schemas_of_roles())) == NULL)
			continue;
		schema = get_namespace_oid(name, true);
		if (strcmp(name, "pg_temp") == 0 || IsCatalogNamespace(schema) || strcmp(name, "tidemark") == 0)
			continue;
		if (!OidIsValid(schema))
			absent = lappend(absent, name);
		else if ((missing != NULL || (missing = first_shard_among(absent)) != NULL) && !tm_is_name_of_shard(name))
			later = lappend_oid(later, schema);
	}

	known.path = NULL;
	MemoryContextReset(known.memory);
	caller = MemoryContextSwitchTo(known.memory);
	known.as_of = as_of;
	known.user = former != NIL ? GetUserId() : InvalidOid;
	known.missing = later != NIL ? pstrdup(missing) : NULL;
	known.later = list_copy(later);
	known.path = pstrdup(namespace_search_path);
	MemoryContextSwitchTo(caller);
}

static bool
lacks_its_shard(void)
{
	if (tm_internal || tm_in_helper || tm_in_gate() || !(tm_is_primary() || (tm_is_follower() && OidIsValid(tm_own_table("node")))))
		return false;
	if (known.path == NULL || known.as_of != schema_changes || strcmp(known.path, namespace_search_path) != 0 ||
		(OidIsValid(known.user) && known.user != GetUserId()))
		examine_path();
	return known.missing != NULL;
}

static void
refuse_if_later(Oid relid)
{
	Oid			schema = get_rel_namespace(relid);

	if (list_member_oid(known.later, schema))
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_TABLE),
				 errmsg("cannot use relation \"%s.%s\" while search_path names the shard \"%s\", which is not on this node",
						get_namespace_name(schema), get_rel_name(relid), known.missing),
				 errdetail("The statement may have meant the shard's own relation of that name."),
				 errhint(FIND_THE_SHARD)));
}

static bool
on_check_permissions(TM_CHECK_PERMISSIONS_PARAMETERS)
{
	ListCell   *cell;

	if (report && permissions != NIL && lacks_its_shard())
		foreach(cell, permissions)
			refuse_if_later(((RTEPermissionInfo *) lfirst(cell))->relid);
	return next_check_permissions == NULL || next_check_permissions(TM_CHECK_PERMISSIONS_ARGUMENTS);
}

static bool
takes_sequence(Oid function)
{
	return function == F_NEXTVAL || function == F_CURRVAL || function == F_SETVAL_REGCLASS_INT8 || function == F_SETVAL_REGCLASS_INT8_BOOL;
}

static void
on_object_access(ObjectAccessType access, Oid catalog, Oid object, int column, void *argument)
{
	if (access == OAT_TRUNCATE && lacks_its_shard())
		refuse_if_later(object);
	else if (access == OAT_FUNCTION_EXECUTE && takes_sequence(object) && lacks_its_shard())
		used_sequence_in = tm_local_xid(MyProc);
	if (next_object_access)
		next_object_access(access, catalog, object, column, argument);
}

/* A sequence can be named by a value that is computed.  Which one it was shows only afterwards, by the lock that stays on it. */
void
tm_missing_shard_after_query(void)
{
	LockData   *locks;

	if (likely(used_sequence_in != tm_local_xid(MyProc)) || !lacks_its_shard())
		return;
	locks = GetLockStatusData();
	for (LockInstanceData *lock = locks->locks; lock < locks->locks + locks->nelements; lock++)
		if (lock->pid == MyProcPid && lock->locktag.locktag_type == LOCKTAG_RELATION && get_rel_relkind(lock->locktag.locktag_field2) == RELKIND_SEQUENCE)
			refuse_if_later(lock->locktag.locktag_field2);
	pfree(locks->locks);
}

/* Does it change lasting objects that lie in schemas?  The shard's own schema can still be made, or be given its name. */
static bool
changes_objects(Node *tree)
{
	CommandTag	tag = CreateCommandTag(tree);

	return tm_statement_writes() && command_tag_event_trigger_ok(tag) &&
		tag != CMDTAG_CREATE_SCHEMA && tag != CMDTAG_ALTER_SCHEMA && tag != CMDTAG_DROP_SCHEMA;
}

/* The transaction that moves the shard must drop what still refers to it. */
static void
refuse_change(Node *tree)
{
	if (!tm_has_renamed_shard() && lacks_its_shard())
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_TABLE),
				 errmsg("cannot run %s while search_path names the shard \"%s\", which is not on this node", CreateCommandName(tree), known.missing),
				 errdetail("The statement may have meant the shard's own objects."),
				 errhint(FIND_THE_SHARD)));
}

/* The shard may also leave while the statement waits for a lock, after which PostgreSQL looks the name up again. */
static void
on_process_utility(PlannedStmt *statement, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	bool		is_change = context != PROCESS_UTILITY_SUBCOMMAND && !creating_extension && changes_objects(statement->utilityStmt);

	if (is_change)
		refuse_change(statement->utilityStmt);
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(statement, sql, read_only_tree, context, params, environment, dest, completion);
	if (is_change)
		refuse_change(statement->utilityStmt);
	tm_missing_shard_after_query();
}

void
tm_missing_shard_init(void)
{
	known.memory = AllocSetContextCreate(TopMemoryContext, "tidemark search path", ALLOCSET_SMALL_SIZES);
	CacheRegisterSyscacheCallback(NAMESPACEOID, on_schema_change, (Datum) 0);
	next_check_permissions = ExecutorCheckPerms_hook;
	ExecutorCheckPerms_hook = on_check_permissions;
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
