/*
 * own_schema.c
 *		Tells the extension's schema from one that only has its name.
 *
 * The library runs in every database of the server, and in the replicated one
 * also before "tidemark init" and after "tidemark remove".  There any role that
 * may create a schema can call it "tidemark", and fill it with tables and
 * functions that look like ours.  Only a superuser can create the extension.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/stratnum.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_namespace.h"
#include "miscadmin.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "gate/gate.h"

static object_access_hook_type next_object_access;

/* pg_extension sends no invalidations.  But creating, updating or dropping the extension always changes functions. */
uint64		tm_function_changes = 1;

/* The schema that was last found to be the extension's, and that count just before. */
static Oid	known_schema;
static uint64 known_after;

static void
count_function_change(Datum arg, int cache, uint32 hash)
{
	tm_function_changes++;
}

Oid
tm_own_schema(void)
{
	Oid			schema = GetSysCacheOid1(NAMESPACENAME, Anum_pg_namespace_oid, CStringGetDatum("tidemark"));
	uint64		changes = tm_function_changes;
	Relation	extensions;
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;

	if (!OidIsValid(schema))
		return InvalidOid;
	if (schema == known_schema && changes == known_after && !HistoricSnapshotActive())
		return schema;
	extensions = table_open(ExtensionRelationId, AccessShareLock);
	ScanKeyInit(&key, Anum_pg_extension_extname, BTEqualStrategyNumber, F_NAMEEQ, CStringGetDatum("tidemark"));
	scan = systable_beginscan(extensions, ExtensionNameIndexId, true, NULL, 1, &key);
	row = systable_getnext(scan);
	if (row == NULL || ((Form_pg_extension) GETSTRUCT(row))->extnamespace != schema)
		schema = InvalidOid;
	systable_endscan(scan);
	table_close(extensions, AccessShareLock);

	/* A transaction that has written may be in the middle of creating or dropping the extension. */
	if (!TransactionIdIsValid(GetTopTransactionIdIfAny()) && !HistoricSnapshotActive())
	{
		known_schema = schema;
		known_after = changes;
	}
	return schema;
}

/* May a role that is no superuser create objects in this schema? */
static bool
is_open_to_others(HeapTuple schema)
{
	bool		isnull;
	Datum		grants = SysCacheGetAttr(NAMESPACEOID, schema, Anum_pg_namespace_nspacl, &isnull);
	Acl		   *acl;

	if (!superuser_arg(((Form_pg_namespace) GETSTRUCT(schema))->nspowner))
		return true;
	if (isnull)
		return false;
	acl = DatumGetAclP(grants);
	for (int i = 0; i < ACL_NUM(acl); i++)
	{
		AclItem    *grant = &ACL_DAT(acl)[i];

		if ((ACLITEM_GET_PRIVS(*grant) & ACL_CREATE) != 0 && !superuser_arg(grant->ai_grantee))
			return true;
	}
	return false;
}

/* Our sessions find out whether a server is enrolled by reading tidemark.node, which could be anybody's view. */
static void
refuse_impostor(Oid schema)
{
	HeapTuple	row = SearchSysCacheCopy1(NAMESPACEOID, ObjectIdGetDatum(schema));

	if (row != NULL && namestrcmp(&((Form_pg_namespace) GETSTRUCT(row))->nspname, "tidemark") == 0 &&
		is_open_to_others(row) && tm_own_schema() != schema)
		ereport(ERROR,
				(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
				 errmsg("the schema \"tidemark\" is not the extension's, and a role that is no superuser can create objects in it"),
				 errhint("Drop or rename that schema.")));
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	if (access == OAT_NAMESPACE_SEARCH && tm_internal && ((ObjectAccessNamespaceSearch *) arg)->ereport_on_violation)
		refuse_impostor(object);
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

void
tm_own_schema_init(void)
{
	CacheRegisterSyscacheCallback(PROCOID, count_function_change, 0);
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
