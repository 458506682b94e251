/*
 * fields.c
 *		Has the tables that hold a composite type look at it again when it gains a field.
 *
 * A layout says what its columns' types are made of, and a cached plan has the
 * checks that this called for.  Both go when their table is invalidated, but
 * PostgreSQL invalidates only the type that was altered.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_type.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

#include "image/image.h"

static object_access_hook_type next_object_access;

/* Invalidates the relations with a column of this type, and adds the types that are made of it. */
static List *
visit_holders(Relation depend, Oid type, List *types)
{
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	tuple;

	ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(TypeRelationId));
	ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(type));
	scan = systable_beginscan(depend, DependReferenceIndexId, true, NULL, lengthof(keys), keys);
	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_depend user = (Form_pg_depend) GETSTRUCT(tuple);
		HeapTuple	relation;

		if (user->classid == TypeRelationId)
			types = list_append_unique_oid(types, user->objid);
		if (user->classid != RelationRelationId || user->objsubid <= 0)
			continue;
		relation = SearchSysCache1(RELOID, ObjectIdGetDatum(user->objid));
		if (relation == NULL)
			continue;			/* it has just been dropped */
		CacheInvalidateRelcacheByTuple(relation);
		if (OidIsValid(((Form_pg_class) GETSTRUCT(relation))->reltype))
			types = list_append_unique_oid(types, ((Form_pg_class) GETSTRUCT(relation))->reltype);
		ReleaseSysCache(relation);
	}
	systable_endscan(scan);
	return types;
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	Relation	depend;
	List	   *types;

	if (next_object_access)
		next_object_access(access, class, object, column, arg);
	if (access != OAT_POST_CREATE || class != RelationRelationId || column <= 0)
		return;
	depend = table_open(DependRelationId, AccessShareLock);
	types = list_make1_oid(get_rel_type_id(object));
	for (int i = 0; i < list_length(types); i++)
		types = visit_holders(depend, list_nth_oid(types, i), types);
	table_close(depend, AccessShareLock);
}

void
tm_fields_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
