/*
 * missing_shard.c
 *		Fails a statement that looks for its tables in a shard which this node does not have.
 *
 * PostgreSQL passes over a schema in search_path that does not exist.  With the path
 * "shard_1, public", a statement would find a table of the same name in "public" once the
 * shard has moved away.  Its write would be acknowledged, and be in no shard.
 *
 * A plan does not show whether a name was qualified.  So while the path names shards, and none
 * of them is here, no table or view may be used that lies in a later schema of the path.
 */
#include "postgres.h"

#include "catalog/catalog.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "executor/executor.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/syscache.h"
#include "utils/varlena.h"

#include "capture/capture.h"

static ExecutorCheckPerms_hook_type next_check_permissions;
static object_access_hook_type next_object_access;

/* What was found for one value of search_path.  It holds until any schema changes. */
static struct
{
	MemoryContext memory;
	char	   *path;
	uint64		as_of;
	const char *missing;		/* the first shard that the path names, unless one of them is here */
	List	   *later;			/* the OIDs of the schemas that follow it */
}			known;

static uint64 schema_changes;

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

/* This runs a query only if a schema that exists follows one that does not. */
static void
examine_path(void)
{
	uint64		as_of = schema_changes;
	char	   *missing = NULL;
	List	   *later = NIL;
	List	   *present = NIL;
	List	   *absent = NIL;
	List	   *names;
	ListCell   *cell;
	MemoryContext caller;

	(void) SplitIdentifierString(pstrdup(namespace_search_path), ',', &names);
	foreach(cell, names)
	{
		char	   *name = lfirst(cell);
		Oid			schema = get_namespace_oid(name, true);

		if (strcmp(name, "$user") == 0 || strcmp(name, "pg_temp") == 0 || IsCatalogNamespace(schema))
			continue;
		if (!OidIsValid(schema))
		{
			absent = lappend(absent, name);
			continue;
		}
		present = lappend(present, name);
		if (missing != NULL || (missing = first_shard_among(absent)) != NULL)
			later = lappend_oid(later, schema);
	}
	if (later != NIL && first_shard_among(present) != NULL)
		later = NIL;

	known.path = NULL;
	MemoryContextReset(known.memory);
	caller = MemoryContextSwitchTo(known.memory);
	known.as_of = as_of;
	known.missing = later != NIL ? pstrdup(missing) : NULL;
	known.later = list_copy(later);
	known.path = pstrdup(namespace_search_path);
	MemoryContextSwitchTo(caller);
}

static bool
lacks_its_shard(void)
{
	if (!tm_is_captured())
		return false;
	if (known.path == NULL || known.as_of != schema_changes || strcmp(known.path, namespace_search_path) != 0)
		examine_path();
	return known.missing != NULL;
}

static void
refuse_if_later(Oid relid)
{
	Oid			schema = get_rel_namespace(relid);

	if (list_member_oid(known.later, schema) && strcmp(get_namespace_name(schema), "tidemark") != 0)
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_TABLE),
				 errmsg("cannot use relation \"%s.%s\" while search_path names the shard \"%s\", which is not on this node",
						get_namespace_name(schema), get_rel_name(relid), known.missing),
				 errdetail("The statement may have meant the shard's own relation of that name."),
				 errhint("Find the node that has the shard, and run the transaction there. Or take the shard out of search_path.")));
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

static void
on_object_access(ObjectAccessType access, Oid catalog, Oid object, int column, void *argument)
{
	if (access == OAT_TRUNCATE && lacks_its_shard())
		refuse_if_later(object);
	if (next_object_access)
		next_object_access(access, catalog, object, column, argument);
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
}
