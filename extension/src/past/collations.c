/*
 * collations.c
 *		Finds out whether the C library or ICU has changed under this database.
 *
 * An index or a partition that another version of a collation has sorted can
 * hide rows from a query.  The rule is that of internal/database/collations.go:
 * the database's default counts, and each collation that anything depends on.
 *
 * A process never changes its libraries, so the answer is kept until a recorded
 * version may have changed.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_database.h"
#include "catalog/pg_depend.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "past/past.h"

/* The changes to the two catalogs that this process has heard of, and how many it had when it last looked. */
static uint64 changes = 1;
static uint64 changes_at_look = 0;
static bool outdated;

static void
count_change(Datum argument, int cache, uint32 hash)
{
	changes++;
}

/* Compares a recorded version with what a function such as pg_collation_actual_version() says of the object. */
static bool
differs(Datum recorded, PGFunction actual_version, Oid object)
{
	LOCAL_FCINFO(call, 1);
	Datum		actual;

	InitFunctionCallInfoData(*call, NULL, 1, InvalidOid, NULL, NULL);
	call->args[0].value = ObjectIdGetDatum(object);
	call->args[0].isnull = false;
	actual = actual_version(call);
	return !call->isnull && strcmp(TextDatumGetCString(recorded), TextDatumGetCString(actual)) != 0;
}

static bool
default_is_outdated(void)
{
	HeapTuple	tuple = SearchSysCache1(DATABASEOID, ObjectIdGetDatum(MyDatabaseId));
	Datum		recorded;
	bool		isnull;
	bool		found;

	if (!HeapTupleIsValid(tuple))
		elog(ERROR, "cache lookup failed for database %u", MyDatabaseId);
	recorded = SysCacheGetAttr(DATABASEOID, tuple, Anum_pg_database_datcollversion, &isnull);
	found = !isnull && differs(recorded, pg_database_collation_actual_version, MyDatabaseId);
	ReleaseSysCache(tuple);
	return found;
}

static bool
is_used(Relation dependencies, Oid collation)
{
	ScanKeyData keys[2];
	SysScanDesc scan;
	bool		used;

	ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(CollationRelationId));
	ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(collation));
	scan = systable_beginscan(dependencies, DependReferenceIndexId, true, NULL, lengthof(keys), keys);
	used = HeapTupleIsValid(systable_getnext(scan));
	systable_endscan(scan);
	return used;
}

static bool
named_one_is_outdated(void)
{
	Relation	collations = table_open(CollationRelationId, AccessShareLock);
	Relation	dependencies = table_open(DependRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(collations, InvalidOid, false, NULL, 0, NULL);
	HeapTuple	tuple;
	bool		found = false;

	while (!found && HeapTupleIsValid(tuple = systable_getnext(scan)))
	{
		Oid			collation = ((Form_pg_collation) GETSTRUCT(tuple))->oid;
		bool		isnull;
		Datum		recorded = heap_getattr(tuple, Anum_pg_collation_collversion, RelationGetDescr(collations), &isnull);

		/* Nothing locks the collation, so it may have been dropped since the scan began. */
		found = !isnull && is_used(dependencies, collation) && SearchSysCacheExists1(COLLOID, ObjectIdGetDatum(collation)) &&
			differs(recorded, pg_collation_actual_version, collation);
	}
	systable_endscan(scan);
	table_close(dependencies, AccessShareLock);
	table_close(collations, AccessShareLock);
	return found;
}

bool
tm_collations_outdated(void)
{
	static bool listening = false;
	uint64		heard = changes;

	if (!listening)
	{
		CacheRegisterSyscacheCallback(COLLOID, count_change, (Datum) 0);
		CacheRegisterSyscacheCallback(DATABASEOID, count_change, (Datum) 0);
		listening = true;
	}
	if (changes_at_look != heard)
	{
		outdated = default_is_outdated() || named_one_is_outdated();
		changes_at_look = heard;
	}
	return outdated;
}
