/*
 * registry.c
 *		The table tidemark.tables, and which relations belong in it.
 *
 * The table is read and written as a system catalog would be: directly, with
 * no privilege checks, and each write invalidates the relation that it
 * describes.  Logical decoding replays those invalidations, so the output
 * plugin's cache is right at every point of the log.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/relation.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_index.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "node/node.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_untracked);

/* The columns of tidemark.tables, from 0. */
enum
{
	TABLES_ID, TABLES_RELID, TABLES_KIND, TABLES_COLUMN_IDS,
	TABLES_LAST_COLUMN_ID, TABLES_PARENTS, TABLES_SINCE,
	TABLES_BIRTHS, TABLES_BINDING, TABLES_EVER_BOUND, TABLES_NATTS
};

Oid
tm_own_relid(const char *name)
{
	Oid			relid = get_relname_relid(name, tm_own_schema());

	if (!OidIsValid(relid))
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_TABLE),
				 errmsg("relation \"tidemark.%s\" does not exist", name)));
	return relid;
}

static Relation
open_own_table(const char *name, LOCKMODE mode)
{
	Oid			relid = tm_own_relid(name);

	tm_lock_own_relation(relid, mode);
	return table_open(relid, NoLock);
}

bool
tm_has_registry(void)
{
	return OidIsValid(get_relname_relid("tables", tm_own_schema()));
}

/* A column of one of our tables that has at most one row.  False if NULL. */
bool
tm_only_row_column_in(Snapshot snapshot, const char *table, const char *name, Datum *value)
{
	Relation	rel = open_own_table(table, AccessShareLock);
	SysScanDesc scan = systable_beginscan(rel, InvalidOid, false, snapshot, 0, NULL);
	HeapTuple	tuple = systable_getnext(scan);
	bool		isnull = true;

	if (tuple != NULL)
		*value = heap_getattr(heap_copytuple(tuple), get_attnum(RelationGetRelid(rel), name),
							  RelationGetDescr(rel), &isnull);
	systable_endscan(scan);
	table_close(rel, AccessShareLock);
	return !isnull;
}

bool
tm_only_row_column(const char *table, const char *name, Datum *value)
{
	return tm_only_row_column_in(NULL, table, name, value);
}

bool
tm_node_column(const char *name, Datum *value)
{
	return tm_only_row_column("node", name, value);
}

bool
tm_schema_in_scope(Oid namespace)
{
	return tm_schema_name_in_scope(get_namespace_name(namespace));
}

bool
tm_schema_name_in_scope(const char *name)
{
	Datum		excluded;
	Datum	   *names;
	bool	   *nulls;
	int			count;

	if (name == NULL || strncmp(name, "pg_", 3) == 0 ||
		strcmp(name, "information_schema") == 0 || strcmp(name, "tidemark") == 0)
		return false;
	if (!tm_node_column("excluded_schemas", &excluded))
		return true;
	deconstruct_array(DatumGetArrayTypeP(excluded), TEXTOID, -1, false, TYPALIGN_INT,
					  &names, &nulls, &count);
	for (int i = 0; i < count; i++)
		if (!nulls[i] && strcmp(name, TextDatumGetCString(names[i])) == 0)
			return false;
	return true;
}

/*
 * pg_repack fills a copy of a table, named repack.table_OID, swaps the files of
 * the two, and drops the copy.  By then the copy has a file that its columns do
 * not describe, so nobody may read it.  The table's own rows are the same as
 * before.  So the copy is created on the standby too, but its rows stay here.
 */
static bool
is_copy_for_repack(Form_pg_class class)
{
	const char *name = NameStr(class->relname);
	const char *schema;

	if (strncmp(name, "table_", 6) != 0 || name[6] == '\0' || name[6 + strspn(name + 6, "0123456789")] != '\0')
		return false;
	schema = get_namespace_name(class->relnamespace);
	return schema != NULL && strcmp(schema, "repack") == 0 && OidIsValid(get_extension_oid("pg_repack", true));
}

/* An unlogged sequence counts, because it can fill a logged table, and its position is sampled without the log. */
static bool
class_in_scope(Form_pg_class class)
{
	return ((class->relkind == RELKIND_RELATION && class->relpersistence == RELPERSISTENCE_PERMANENT) ||
			(class->relkind == RELKIND_SEQUENCE && class->relpersistence != RELPERSISTENCE_TEMP)) &&
		tm_schema_in_scope(class->relnamespace) && !is_copy_for_repack(class);
}

bool
tm_in_scope(Oid relid)
{
	HeapTuple	tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relid));

	return tuple != NULL && class_in_scope((Form_pg_class) GETSTRUCT(tuple));
}

/* Copies out an array of four-byte values. */
static int32 *
read_words(Datum datum, int *count)
{
	ArrayType  *array = DatumGetArrayTypePCopy(datum);

	if (ARR_HASNULL(array))
		elog(ERROR, "tidemark.tables holds an array with nulls");
	*count = ArrayGetNItems(ARR_NDIM(array), ARR_DIMS(array));
	return (int32 *) ARR_DATA_PTR(array);
}

static List *
read_column_list(Datum datum, bool isnull)
{
	int			count = 0;
	int32	   *ids = isnull ? NULL : read_words(datum, &count);
	List	   *list = NIL;

	for (int i = 0; i < count; i++)
		list = lappend_int(list, ids[i]);
	return list;
}

static Datum
column_list_datum(List *ids, bool *isnull)
{
	Datum	   *words = palloc(sizeof(Datum) * list_length(ids));

	*isnull = ids == NIL;
	for (int i = 0; i < list_length(ids); i++)
		words[i] = Int32GetDatum(list_nth_int(ids, i));
	return PointerGetDatum(construct_array(words, list_length(ids), INT4OID, 4, true, TYPALIGN_INT));
}

static bytea **
read_births(Datum datum, bool isnull, int natts)
{
	bytea	  **births = palloc0(sizeof(bytea *) * natts);
	Datum	   *texts;
	bool	   *nulls;
	int			count = 0;

	if (!isnull)
		deconstruct_array(DatumGetArrayTypePCopy(datum), BYTEAOID, -1, false, TYPALIGN_INT, &texts, &nulls, &count);
	for (int i = 0; i < Min(count, natts); i++)
		births[i] = nulls[i] ? NULL : DatumGetByteaP(texts[i]);
	return births;
}

static Datum
births_datum(TmIdentity *identity, bool *isnull)
{
	ArrayBuildState *texts = initArrayResult(BYTEAOID, CurrentMemoryContext, false);

	*isnull = true;
	for (int i = 0; i < identity->natts; i++)
	{
		accumArrayResult(texts, PointerGetDatum(identity->births[i]), identity->births[i] == NULL, BYTEAOID, CurrentMemoryContext);
		*isnull &= identity->births[i] == NULL;
	}
	return makeArrayResult(texts, CurrentMemoryContext);
}

static TmIdentity *
read_identity(HeapTuple tuple, TupleDesc desc)
{
	TmIdentity *identity = palloc0(sizeof(TmIdentity));
	Datum		values[TABLES_NATTS];
	bool		nulls[TABLES_NATTS];
	int32	   *parents;
	int			nparents;

	/* The log may reach back to when the table had fewer columns. */
	memset(values, 0, sizeof(values));
	memset(nulls, true, sizeof(nulls));
	heap_deform_tuple(tuple, desc, values, nulls);
	identity->id = DatumGetInt64(values[TABLES_ID]);
	identity->relid = DatumGetObjectId(values[TABLES_RELID]);
	identity->is_sequence = strcmp(TextDatumGetCString(values[TABLES_KIND]), "sequence") == 0;
	identity->column_ids = read_words(values[TABLES_COLUMN_IDS], &identity->natts);
	identity->last_column_id = DatumGetInt32(values[TABLES_LAST_COLUMN_ID]);
	parents = read_words(values[TABLES_PARENTS], &nparents);
	for (int i = 0; i < nparents; i++)
		identity->parents = lappend_oid(identity->parents, (Oid) parents[i]);
	identity->since = DatumGetInt64(values[TABLES_SINCE]);
	identity->births = read_births(values[TABLES_BIRTHS], nulls[TABLES_BIRTHS], identity->natts);
	identity->binding = read_column_list(values[TABLES_BINDING], nulls[TABLES_BINDING]);
	identity->ever_bound = read_column_list(values[TABLES_EVER_BOUND], nulls[TABLES_EVER_BOUND]);
	identity->tid = tuple->t_self;
	identity->xmin = HeapTupleHeaderGetXmin(tuple->t_data);
	return identity;
}

/* The identities that match the key, if there is one. */
static List *
search(const char *table, const char *index, ScanKey key)
{
	Relation	tables = open_own_table(table, AccessShareLock);
	Oid			index_oid = index ? tm_own_relid(index) : InvalidOid;
	SysScanDesc scan;
	HeapTuple	tuple;
	List	   *found = NIL;

	Assert(!HistoricSnapshotActive());
	if (index != NULL)
		tm_lock_own_relation(index_oid, AccessShareLock);
	scan = systable_beginscan(tables, index_oid, index != NULL, NULL, key ? 1 : 0, key);
	while ((tuple = systable_getnext(scan)) != NULL)
		found = lappend(found, read_identity(tuple, RelationGetDescr(tables)));
	systable_endscan(scan);
	if (index != NULL)
		UnlockRelationOid(index_oid, AccessShareLock);
	table_close(tables, AccessShareLock);
	return found;
}

static TmIdentity *
historic_identity_of(Oid relid)
{
	Relation	tables = open_own_table("tables", AccessShareLock);
	HeapTuple	row = tm_historic_row(tables, TABLES_RELID + 1, relid);
	TmIdentity *identity = row ? read_identity(row, RelationGetDescr(tables)) : NULL;

	table_close(tables, AccessShareLock);
	return identity;
}

bool
tm_historic_identity_is_replaced(Oid relid)
{
	Relation	tables = open_own_table("tables", AccessShareLock);
	bool		replaced = tm_historic_row_is_replaced(tables, TABLES_RELID + 1, relid);

	table_close(tables, AccessShareLock);
	return replaced;
}

TmIdentity *
tm_identity_of(Oid relid)
{
	ScanKeyData key;
	List	   *found;

	if (HistoricSnapshotActive())
		return historic_identity_of(relid);
	ScanKeyInit(&key, TABLES_RELID + 1, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(relid));
	found = search("tables", "tables_relid_key", &key);
	return found ? linitial(found) : NULL;
}

TmIdentity *
tm_identity_by_id(int64 id)
{
	ScanKeyData key;
	List	   *found;

	ScanKeyInit(&key, TABLES_ID + 1, BTEqualStrategyNumber, F_INT8EQ, Int64GetDatum(id));
	found = search("tables", "tables_pkey", &key);
	return found ? linitial(found) : NULL;
}

TmIdentity *
tm_identity_of_rows(Relation rel)
{
	ScanKeyData key;
	List	   *found;

	if (HistoricSnapshotActive() || RelationGetNamespace(rel) != tm_own_schema())
		return tm_identity_of(RelationGetRelid(rel));
	ScanKeyInit(&key, TABLES_RELID + 1, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(RelationGetRelid(rel)));
	found = OidIsValid(tm_own_table("set_aside_tables_relid_key")) ? search("set_aside_tables", "set_aside_tables_relid_key", &key) : NIL;
	return found ? linitial(found) : NULL;
}

/*
 * One lock stands for all files that are set aside, since there is no bound on their number.  Whoever reads or
 * drops one shares it until the transaction ends.  pg_locks shows it on object 0 of pg_extension, with objsubid 3.
 */
bool
tm_lock_holders(LOCKMODE mode, bool wait)
{
	LOCKTAG		tag;

	SET_LOCKTAG_OBJECT(tag, MyDatabaseId, ExtensionRelationId, InvalidOid, 3);
	if (LockAcquire(&tag, mode, false, !wait) == LOCKACQUIRE_NOT_AVAIL)
		return false;
	AcceptInvalidationMessages();
	return true;
}

Oid
tm_holder_of(int64 id)
{
	ScanKeyData key;
	List	   *found;

	ScanKeyInit(&key, TABLES_ID + 1, BTEqualStrategyNumber, F_INT8EQ, Int64GetDatum(id));
	found = search("set_aside_tables", "set_aside_tables_pkey", &key);
	return found ? ((TmIdentity *) linitial(found))->relid : InvalidOid;
}

List *
tm_identities(bool only_sequences)
{
	ScanKeyData key;

	if (!only_sequences)
		return search("tables", "tables_pkey", NULL);
	ScanKeyInit(&key, TABLES_KIND + 1, BTEqualStrategyNumber, F_TEXTEQ,
				CStringGetTextDatum("sequence"));
	return search("tables", NULL, &key);
}

Relation
tm_open_registry(void)
{
	return open_own_table("tables", AccessShareLock);
}

int64
tm_table_id(Oid relid)
{
	TmIdentity *identity = tm_identity_of(relid);

	return identity ? identity->id : 0;
}

Oid
tm_table_relid(int64 id)
{
	TmIdentity *identity = tm_identity_by_id(id);

	return identity ? identity->relid : InvalidOid;
}

/* Makes a write to the registry count, here and in every cache. */
static void
announce(Oid relid)
{
	if (SearchSysCacheExists1(RELOID, ObjectIdGetDatum(relid)))
		CacheInvalidateRelcacheByRelid(relid);
	CommandCounterIncrement();
}

void
tm_identity_store(TmIdentity *identity)
{
	Relation	tables = open_own_table("tables", RowExclusiveLock);
	int			nparents = list_length(identity->parents);
	Datum	   *words = palloc(sizeof(Datum) * Max(identity->natts, nparents));
	Datum		values[TABLES_NATTS];
	bool		nulls[TABLES_NATTS] = {0};
	HeapTuple	tuple;

	Assert(identity->id > 0 && OidIsValid(identity->relid) && !HistoricSnapshotActive());
	Assert(RelationGetNumberOfAttributes(tables) == TABLES_NATTS);
	values[TABLES_ID] = Int64GetDatum(identity->id);
	values[TABLES_RELID] = ObjectIdGetDatum(identity->relid);
	values[TABLES_KIND] = CStringGetTextDatum(identity->is_sequence ? "sequence" : "table");
	for (int i = 0; i < identity->natts; i++)
		words[i] = Int32GetDatum(identity->column_ids[i]);
	values[TABLES_COLUMN_IDS] =
		PointerGetDatum(construct_array(words, identity->natts, INT4OID, 4, true, TYPALIGN_INT));
	values[TABLES_LAST_COLUMN_ID] = Int32GetDatum(identity->last_column_id);
	for (int i = 0; i < nparents; i++)
		words[i] = ObjectIdGetDatum(list_nth_oid(identity->parents, i));
	values[TABLES_PARENTS] =
		PointerGetDatum(construct_array(words, nparents, OIDOID, 4, true, TYPALIGN_INT));
	values[TABLES_SINCE] = Int64GetDatum(identity->since);
	values[TABLES_BIRTHS] = births_datum(identity, &nulls[TABLES_BIRTHS]);
	values[TABLES_BINDING] = column_list_datum(identity->binding, &nulls[TABLES_BINDING]);
	values[TABLES_EVER_BOUND] = column_list_datum(identity->ever_bound, &nulls[TABLES_EVER_BOUND]);

	tuple = heap_form_tuple(RelationGetDescr(tables), values, nulls);
	if (ItemPointerIsValid(&identity->tid))
		CatalogTupleUpdate(tables, &identity->tid, tuple);
	else
		CatalogTupleInsert(tables, tuple);
	table_close(tables, RowExclusiveLock);
	announce(identity->relid);
}

void
tm_renumber(int64 id, int64 next)
{
	TmIdentity *identity = tm_identity_by_id(id);

	identity->id = next;
	tm_identity_store(identity);
}

void
tm_forget(int64 id, int64 u)
{
	TmIdentity *identity = tm_identity_by_id(id);
	Relation	tables;

	if (identity == NULL)
		return;
	tm_note_regrouping(identity->parents, u);
	tables = open_own_table("tables", RowExclusiveLock);
	CatalogTupleDelete(tables, &identity->tid);
	table_close(tables, RowExclusiveLock);
	announce(identity->relid);
}

/* Copies of the rows whose first column is this OID. */
static List *
rows_with_oid(Relation rel, Oid index, Oid value)
{
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;
	List	   *rows = NIL;

	ScanKeyInit(&key, 1, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(value));
	scan = systable_beginscan(rel, index, true, NULL, 1, &key);
	while ((tuple = systable_getnext(scan)) != NULL)
		rows = lappend(rows, heap_copytuple(tuple));
	systable_endscan(scan);
	return rows;
}

void
tm_note_regrouping(List *parents, int64 u)
{
	Relation	rel;
	ListCell   *cell;

	if (u == 0)
		return;
	rel = table_open(tm_own_relid("regroupings"), RowExclusiveLock);
	foreach(cell, parents)
	{
		Datum		values[] = {ObjectIdGetDatum(lfirst_oid(cell)), Int64GetDatum(u)};
		bool		nulls[] = {false, false};
		HeapTuple	tuple = heap_form_tuple(RelationGetDescr(rel), values, nulls);
		List	   *rows = rows_with_oid(rel, tm_own_relid("regroupings_pkey"), lfirst_oid(cell));

		if (rows != NIL)
			CatalogTupleUpdate(rel, &((HeapTuple) linitial(rows))->t_self, tuple);
		else
			CatalogTupleInsert(rel, tuple);
		CommandCounterIncrement();
	}
	table_close(rel, RowExclusiveLock);
}

int64
tm_last_regrouping(Oid parent)
{
	Relation	rel = table_open(tm_own_relid("regroupings"), AccessShareLock);
	List	   *rows = rows_with_oid(rel, tm_own_relid("regroupings_pkey"), parent);
	bool		isnull;
	int64		u = 0;

	if (rows != NIL)
		u = DatumGetInt64(heap_getattr(linitial(rows), 2, RelationGetDescr(rel), &isnull));
	table_close(rel, AccessShareLock);
	return u;
}

/* Parents by partitioning or inheritance, then theirs, and so on. */
List *
tm_ancestors(Oid relid)
{
	Relation	inherits = table_open(InheritsRelationId, AccessShareLock);
	List	   *family = list_make1_oid(relid);

	for (int i = 0; i < list_length(family); i++)
	{
		ListCell   *cell;

		foreach(cell, rows_with_oid(inherits, InheritsRelidSeqnoIndexId, list_nth_oid(family, i)))
		{
			Form_pg_inherits link = (Form_pg_inherits) GETSTRUCT((HeapTuple) lfirst(cell));

			if (!link->inhdetachpending)
				family = list_append_unique_oid(family, link->inhparent);
		}
	}
	table_close(inherits, AccessShareLock);
	return list_delete_first(family);
}

/*
 * Sets REPLICA IDENTITY FULL.  ALTER TABLE would ask for ownership, pass
 * through the hooks for schema changes, and lock out readers too.
 */
void
tm_log_old_rows(Oid relid)
{
	Relation	rel = table_open(relid, AccessShareLock);
	Relation	catalog;
	HeapTuple	tuple;
	Oid			index;

	if (rel->rd_rel->relreplident == REPLICA_IDENTITY_FULL)
	{
		table_close(rel, NoLock);
		return;
	}
	LockRelationOid(relid, ShareRowExclusiveLock);
	index = rel->rd_rel->relreplident == REPLICA_IDENTITY_INDEX ?
		RelationGetReplicaIndex(rel) : InvalidOid;
	table_close(rel, NoLock);

	catalog = table_open(RelationRelationId, RowExclusiveLock);
	tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relid));
	((Form_pg_class) GETSTRUCT(tuple))->relreplident = REPLICA_IDENTITY_FULL;
	CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
	table_close(catalog, RowExclusiveLock);

	if (OidIsValid(index))
	{
		catalog = table_open(IndexRelationId, RowExclusiveLock);
		tuple = SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index));
		((Form_pg_index) GETSTRUCT(tuple))->indisreplident = false;
		CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
		table_close(catalog, RowExclusiveLock);
	}
	CommandCounterIncrement();
}

/* Brings an identity up to date with its relation.  True if that changed it. */
static bool
refresh(TmIdentity *identity, Relation rel)
{
	int			natts = identity->is_sequence ? 0 : RelationGetNumberOfAttributes(rel);
	int32	   *ids = palloc0(sizeof(int32) * natts);
	bytea	  **births = palloc0(sizeof(bytea *) * natts);
	List	   *parents = tm_ancestors(identity->relid);
	bool		is_new = !ItemPointerIsValid(&identity->tid);
	int32		known = identity->last_column_id;
	bool		changed;

	for (int i = 0; i < natts; i++)
	{
		if (TupleDescAttr(RelationGetDescr(rel), i)->attisdropped)
			continue;
#if PG_VERSION_NUM >= 180000
		if (TupleDescAttr(RelationGetDescr(rel), i)->attgenerated == ATTRIBUTE_GENERATED_VIRTUAL)
			ereport(ERROR,
					(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
					 errmsg("cannot replicate a virtual generated column of \"%s\"", RelationGetRelationName(rel)),
					 errdetail("It has no stored value, so a read at a sync point would show it as null."),
					 errhint("Declare the column STORED, or compute it in a view.")));
#endif
		if (i < identity->natts && identity->column_ids[i] != 0)
		{
			ids[i] = identity->column_ids[i];
			births[i] = identity->births[i];
		}
		else
			ids[i] = identity->last_column_id = is_new ? i + 1 : identity->last_column_id + 1;
	}

	/* Dropped columns count towards PostgreSQL's limit.  A copy leaves them out, but the server that it was taken from has one for each id. */
	if (is_new)
		identity->last_column_id = natts;
	if (identity->last_column_id > Max(known, MaxHeapAttributeNumber))
		ereport(ERROR,
				(errcode(ERRCODE_TOO_MANY_COLUMNS),
				 errmsg("tables can have at most %d columns", MaxHeapAttributeNumber),
				 errdetail("Every column that \"%s\" has ever had counts, because the standby may still have the dropped ones.", RelationGetRelationName(rel)),
				 errhint("Copy the rows into a new table.")));
	changed = is_new || natts != identity->natts || !equal(parents, identity->parents) ||
		memcmp(ids, identity->column_ids, sizeof(int32) * natts) != 0;
	identity->natts = natts;
	identity->column_ids = ids;
	identity->births = births;
	identity->parents = parents;
	return tm_refresh_binding(identity, rel, is_new) || changed;
}

int64
tm_track(Oid relid)
{
	Relation	rel = relation_open(relid, AccessShareLock);
	TmIdentity *identity = tm_identity_of(relid);

	if (!class_in_scope(rel->rd_rel))
		ereport(ERROR,
				(errcode(ERRCODE_WRONG_OBJECT_TYPE),
				 errmsg("cannot replicate \"%s\"", RelationGetRelationName(rel)),
				 errdetail("Only permanent tables, and sequences, in replicated schemas have an identity.")));
	if (identity == NULL)
	{
		/* No transaction may have changes on both sides of this point. */
		LockRelationOid(relid, ShareRowExclusiveLock);
		identity = tm_identity_of(relid);
	}
	if (identity == NULL)
	{
		identity = palloc0(sizeof(TmIdentity));
		identity->id = tm_clock_tick();
		identity->relid = relid;
		identity->is_sequence = rel->rd_rel->relkind == RELKIND_SEQUENCE;
	}
	if (refresh(identity, rel))
		tm_identity_store(identity);
	relation_close(rel, NoLock);
	if (!identity->is_sequence)
	{
		tm_log_old_rows(relid);
		tm_check_publications(relid);
	}
	return identity->id;
}

Datum
tidemark_untracked(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	Relation	classes = table_open(RelationRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(classes, ClassOidIndexId, true, NULL, 0, NULL);
	HeapTuple	tuple;

	InitMaterializedSRF(fcinfo, MAT_SRF_USE_EXPECTED_DESC);
	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_class class = (Form_pg_class) GETSTRUCT(tuple);
		Datum		value = ObjectIdGetDatum(class->oid);
		bool		isnull = false;

		if (class_in_scope(class) && tm_table_id(class->oid) == 0)
			tuplestore_putvalues(result->setResult, result->setDesc, &value, &isnull);
	}
	systable_endscan(scan);
	table_close(classes, AccessShareLock);
	return (Datum) 0;
}
