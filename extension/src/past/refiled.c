/*
 * refiled.c
 *		Refuses a snapshot that is older than a table's present file or name.
 *
 * TRUNCATE and a rewrite give a table a new file, whose rows an older snapshot does not see.  So a report under
 * REPEATABLE READ would find the table empty, beside the old rows of the others.  PostgreSQL accepts that of the few statements
 * that do so.  But the standby also makes a new file where the primary made none, whenever a table's rows are sent again.
 *
 * A table that was filled under another name, or before it became a partition, is no better: the snapshot sees only the rows
 * that it had by then.  Other changes of a table, such as a new column or a GRANT, leave its old rows readable.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_class.h"
#include "catalog/pg_namespace.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "past/past.h"

typedef struct Catalog
{
	int			cache;
	Oid			relid;
	Oid			index;			/* on the OID, which is the first column */
	bool		(*is_same) (HeapTuple then, HeapTuple now);
} Catalog;

static bool
is_same_table(HeapTuple then, HeapTuple now)
{
	Form_pg_class a = (Form_pg_class) GETSTRUCT(then);
	Form_pg_class b = (Form_pg_class) GETSTRUCT(now);

	return a->relfilenode == b->relfilenode && a->relispartition == b->relispartition && a->relnamespace == b->relnamespace &&
		strcmp(NameStr(a->relname), NameStr(b->relname)) == 0;
}

static bool
is_same_schema(HeapTuple then, HeapTuple now)
{
	return strcmp(NameStr(((Form_pg_namespace) GETSTRUCT(then))->nspname), NameStr(((Form_pg_namespace) GETSTRUCT(now))->nspname)) == 0;
}

static const Catalog classes = {RELOID, RelationRelationId, ClassOidIndexId, is_same_table};
static const Catalog schemas = {NAMESPACEOID, NamespaceRelationId, NamespaceOidIndexId, is_same_schema};

/* As a rule the snapshot sees the present row.  If not, it still sees the row of its own time, since it holds back vacuum. */
static bool
has_changed(const Catalog *catalog, Oid object, Snapshot snapshot)
{
	HeapTuple	now = SearchSysCache1(catalog->cache, ObjectIdGetDatum(object));
	bool		changed = false;

	if (now == NULL)
		return true;
	if (XidInMVCCSnapshot(HeapTupleHeaderGetXmin(now->t_data), snapshot))
	{
		Relation	rel = table_open(catalog->relid, AccessShareLock);
		ScanKeyData key;
		SysScanDesc scan;
		HeapTuple	then;

		ScanKeyInit(&key, 1, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object));
		scan = systable_beginscan(rel, catalog->index, true, snapshot, 1, &key);
		then = systable_getnext(scan);
		changed = then == NULL || !catalog->is_same(then, now);
		systable_endscan(scan);
		table_close(rel, AccessShareLock);
	}
	ReleaseSysCache(now);
	return changed;
}

/* The first of these locked relations that the snapshot cannot read, or InvalidOid.  A sequence is not read from its file. */
Oid
tm_first_refiled(Snapshot snapshot, List *relids)
{
	ListCell   *cell;

	foreach(cell, relids)
		if ((has_changed(&classes, lfirst_oid(cell), snapshot) || has_changed(&schemas, get_rel_namespace(lfirst_oid(cell)), snapshot)) &&
			get_rel_relkind(lfirst_oid(cell)) != RELKIND_SEQUENCE)
			return lfirst_oid(cell);
	return InvalidOid;
}

void
tm_refuse_refiled(Snapshot snapshot, List *relids)
{
	Oid			relid = tm_first_refiled(snapshot, relids);

	if (OidIsValid(relid))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("could not read table \"%s\", because it has been replaced since the snapshot was taken", get_rel_name(relid)),
				 errdetail("It was created, emptied, rewritten, renamed or attached since, so the snapshot would not see all of its rows."),
				 errhint("Try the transaction again, or read at a sync point with tidemark.at().")));
}
