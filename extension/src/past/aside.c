/*
 * aside.c
 *		Keeps the files of a discarded table until its history expires.
 *
 * A read of the past is the table's present rows with later history taken
 * back.  When a statement discards a table's id, nothing logs the rows that go.
 * So the standby hands the table's heap and TOAST files to a "holder": a new
 * table in the schema "tidemark", which keeps the former id and is only ever
 * read.  That costs the same for any size of table, and rolls back with the batch.
 *
 * A holder depends on no type, so that it is in the way of no later statement.
 * Just before a type that it needs is dropped, or has a label renamed, its rows
 * go into history as if they had been logged, and it loses its id.  It is dropped
 * later, because each drop keeps several locks until the transaction ends.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/toast_internals.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/heap.h"
#include "catalog/indexing.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_am.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "catalog/toasting.h"
#include "commands/extension.h"
#include "commands/tablecmds.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "parser/parse_type.h"
#include "pgstat.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "past/past.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_drop_holder);
PG_FUNCTION_INFO_V1(tidemark_removals);

static object_access_hook_type next_object_access;
static ProcessUtility_hook_type next_process_utility;

/* An empty table whose rows have the same layout on disk.  It belongs to the extension, so that no dump has it. */
static Oid
create_holder(Relation rel, int64 id)
{
	TupleDesc	desc = CreateTupleDescCopy(RelationGetDescr(rel));
	ObjectAddress holder = {RelationRelationId};

	for (int i = 0; i < desc->natts; i++)
	{
		Form_pg_attribute attribute = TupleDescAttr(desc, i);

		if (!attribute->attisdropped)
			attribute->atttypid = getBaseTypeAndTypmod(attribute->atttypid, &attribute->atttypmod);
		if (OidIsValid(attribute->attcollation))
			attribute->attcollation = C_COLLATION_OID;
	}
	holder.objectId = heap_create_with_catalog(psprintf(TM_HOLDER_PREFIX INT64_FORMAT, id), tm_own_schema(),
											   rel->rd_rel->reltablespace, InvalidOid, InvalidOid, InvalidOid,
											   BOOTSTRAP_SUPERUSERID, HEAP_TABLE_AM_OID, desc, NIL, RELKIND_RELATION,
											   RELPERSISTENCE_PERMANENT, false, false, ONCOMMIT_NOOP, (Datum) 0,
											   false, true, true, InvalidOid, NULL);
	CommandCounterIncrement();
	deleteDependencyRecordsForClass(RelationRelationId, holder.objectId, TypeRelationId, DEPENDENCY_NORMAL);
	recordDependencyOn(&holder, &(ObjectAddress) {ExtensionRelationId, get_extension_oid("tidemark", false)}, DEPENDENCY_EXTENSION);
	return holder.objectId;
}

/*
 * Nobody else sees a relation before its transaction commits.  If we kept these
 * locks, a statement that found room in the primary's table of locks might not here.
 */
static void
unlock_new_relation(Oid relid)
{
	LOCKTAG		row_type;

	SET_LOCKTAG_OBJECT(row_type, MyDatabaseId, TypeRelationId, get_rel_type_id(relid), 0);
	while (tm_lock_is_held(&row_type, AccessShareLock))
		LockRelease(&row_type, AccessShareLock, false);
	for (LOCKMODE mode = AccessShareLock; mode <= AccessExclusiveLock; mode++)
		while (CheckRelationOidLockedByMe(relid, mode, false))
			UnlockRelationOid(relid, mode);
}

/* A REINDEX CONCURRENTLY that was interrupted leaves an invalid one beside it. */
static Oid
index_of_toast(Oid toast)
{
	LockRelationOid(toast, AccessExclusiveLock);
	return toast_get_valid_index(toast, AccessShareLock);
}

/* Stored values point to their TOAST table by its OID, so that table itself changes hands, and its former owner gets another. */
static void
hand_over_toast(Oid toast, Relation rel, Oid holder)
{
	bool		isnull;
	Datum		options = SysCacheGetAttr(RELOID, SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(toast)), Anum_pg_class_reloptions, &isnull);
	Oid			index = index_of_toast(toast);

	changeDependencyFor(RelationRelationId, toast, RelationRelationId, RelationGetRelid(rel), holder);
	RenameRelationInternal(toast, psprintf("pg_toast_%u", holder), true, false);
	RenameRelationInternal(index, psprintf("pg_toast_%u_index", holder), true, true);
	CommandCounterIncrement();
	NewRelationCreateToastTable(RelationGetRelid(rel), isnull ? (Datum) 0 : options);
	CommandCounterIncrement();
	if (OidIsValid(rel->rd_rel->reltoastrelid))
	{
		unlock_new_relation(index_of_toast(rel->rd_rel->reltoastrelid));
		unlock_new_relation(rel->rd_rel->reltoastrelid);
	}
}

/*
 * The value of a column in rows that are older than it is kept in an array, which names
 * its type.  For a domain the holder has the base type, since the domain may be dropped.
 */
static void
relabel_missing_values(Oid holder, int natts)
{
	Relation	catalog = table_open(AttributeRelationId, RowExclusiveLock);
	int			field = Anum_pg_attribute_attmissingval;

	CommandCounterIncrement();
	for (AttrNumber attnum = 1; attnum <= natts; attnum++)
	{
		HeapTuple	row = SearchSysCacheCopyAttNum(holder, attnum);
		bool		isnull = true;
		Datum		value = row != NULL ? heap_getattr(row, field, RelationGetDescr(catalog), &isnull) : 0;
		ArrayType  *array = isnull ? NULL : DatumGetArrayTypePCopy(value);

		if (array == NULL || ARR_ELEMTYPE(array) == ((Form_pg_attribute) GETSTRUCT(row))->atttypid)
			continue;
		ARR_ELEMTYPE(array) = ((Form_pg_attribute) GETSTRUCT(row))->atttypid;
		value = PointerGetDatum(array);
		CatalogTupleUpdate(catalog, &row->t_self, heap_modify_tuple_by_cols(row, RelationGetDescr(catalog), 1, &field, &value, &isnull));
	}
	table_close(catalog, RowExclusiveLock);
	CommandCounterIncrement();
}

void
tm_set_aside(Relation rel, int64 u)
{
	TmLayout   *layout = tm_require_layout(rel);
	TmArgument	id = {INT8OID, Int64GetDatum(layout->id)};
	Oid			toast = rel->rd_rel->reltoastrelid;
	Oid			holder;

	Assert(CheckRelationLockedByMe(rel, AccessExclusiveLock, false));
	holder = create_holder(rel, layout->id);
	tm_swap_storage(RelationGetRelid(rel), holder);
	if (OidIsValid(toast))
		hand_over_toast(toast, rel, holder);
	tm_query("SELECT tidemark.note_discarded($1, $2, $3)", false, 3,
			 (TmArgument[]) {id, {INT8OID, Int64GetDatum(u)}, {OIDOID, ObjectIdGetDatum(RelationGetRelid(rel))}});
	tm_query("SELECT tidemark.note_set_aside($1, $2, $3)", false, 3,
			 (TmArgument[]) {id, {OIDOID, ObjectIdGetDatum(holder)}, {OIDARRAYOID, tm_needs_of(layout)}});
	/* The table's row security does not cover the holder, so pg_stats must have no sample of its rows. */
	tm_query("WITH hidden AS (UPDATE pg_attribute SET attstattarget = 0 WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped) SELECT NULL::text",
			 false, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(holder)});
	relabel_missing_values(holder, RelationGetNumberOfAttributes(rel));
	unlock_new_relation(holder);
	tm_build_indexes(rel);
	pgstat_count_truncate(rel);
}

int64
tm_id_at(Oid relid, int64 u, Snapshot snapshot)
{
	HeapTuple	first = tm_first_after("discarded_tables", "discarded_tables_order", ObjectIdGetDatum(relid), u, snapshot);

	return first != NULL ? *(int64 *) GETSTRUCT(first) : tm_table_id(relid);
}

/* drop_holder(holder, wait) */
Datum
tidemark_drop_holder(PG_FUNCTION_ARGS)
{
	ObjectAddress holder = {RelationRelationId, PG_GETARG_OID(0)};

	if (!tm_lock_holders(ShareLock, PG_GETARG_BOOL(1)))
		PG_RETURN_BOOL(false);
	if (PG_GETARG_BOOL(1))
		LockRelationOid(holder.objectId, AccessExclusiveLock);
	else if (!ConditionalLockRelationOid(holder.objectId, AccessExclusiveLock))
		PG_RETURN_BOOL(false);
	if (get_rel_namespace(holder.objectId) == tm_own_schema())
	{
		deleteDependencyRecordsForClass(RelationRelationId, holder.objectId, ExtensionRelationId, DEPENDENCY_EXTENSION);
		CommandCounterIncrement();
		performDeletion(&holder, DROP_CASCADE, PERFORM_DELETION_INTERNAL | PERFORM_DELETION_QUIETLY);
	}
	PG_RETURN_BOOL(true);
}

static void
return_delta(const char *delta, int length, void *arg)
{
	ReturnSetInfo *result = arg;
	text	   *value = cstring_to_text_with_len(delta, length);

	tuplestore_putvalues(result->setResult, result->setDesc, &(Datum) {PointerGetDatum(value)}, &(bool) {false});
	pfree(value);
}

Datum
tidemark_removals(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_open_table(PG_GETARG_INT64(0), AccessShareLock);

	InitMaterializedSRF(fcinfo, MAT_SRF_USE_EXPECTED_DESC);
	tm_scan_deltas(rel, GetActiveSnapshot(), NULL, true, return_delta, fcinfo->resultinfo);
	table_close(rel, AccessShareLock);
	return (Datum) 0;
}

/* For a holder that has lost its id.  Until it is dropped, nothing about it may name a type that is gone.  This also ends its cached layouts. */
static void
drop_columns(Oid holder)
{
	Relation	catalog = table_open(AttributeRelationId, RowExclusiveLock);
	HeapTuple	class = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(holder));
	int			fields[] = {Anum_pg_attribute_atttypid, Anum_pg_attribute_attisdropped, Anum_pg_attribute_atthasmissing, Anum_pg_attribute_attmissingval};
	Datum		values[] = {ObjectIdGetDatum(InvalidOid), BoolGetDatum(true), BoolGetDatum(false), 0};
	bool		nulls[] = {false, false, false, true};

	for (AttrNumber attnum = 1; class != NULL && attnum <= ((Form_pg_class) GETSTRUCT(class))->relnatts; attnum++)
	{
		HeapTuple	row = SearchSysCacheCopyAttNum(holder, attnum);

		if (row != NULL)
			CatalogTupleUpdate(catalog, &row->t_self, heap_modify_tuple_by_cols(row, RelationGetDescr(catalog), lengthof(fields), fields, values, nulls));
	}
	table_close(catalog, RowExclusiveLock);
}

/* For a type that is about to go, or to print its values otherwise. */
static void
release_type(Oid object)
{
	Oid			index = object >= FirstNormalObjectId ? get_relname_relid("set_aside_needs_pkey", tm_own_schema()) : InvalidOid;
	Relation	needs;
	ScanKeyData key;
	SysScanDesc scan;
	bool		is_needed;
	List	   *holders;
	ListCell   *cell;

	if (!OidIsValid(index))
		return;
	tm_save_values_needing(object);
	needs = table_open(tm_own_relid("set_aside_needs"), AccessShareLock);
	ScanKeyInit(&key, 1, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object));
	scan = systable_beginscan(needs, index, true, NULL, 1, &key);
	is_needed = systable_getnext(scan) != NULL;
	systable_endscan(scan);
	table_close(needs, AccessShareLock);
	if (!is_needed)
		return;
	(void) tm_lock_holders(ExclusiveLock, true);
	holders = tm_query_oids("SELECT ARRAY(SELECT relid::oid FROM tidemark.set_aside_needs JOIN tidemark.set_aside_tables ON id = table_id WHERE object = $1)", object);
	tm_query("SELECT tidemark.turn_into_images($1)", false, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(object)});
	foreach(cell, holders)
		drop_columns(lfirst_oid(cell));
	CommandCounterIncrement();
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	ListCell   *cell;

	if (access == OAT_DROP && (class == TypeRelationId || class == ProcedureRelationId))
		foreach(cell, class == TypeRelationId ? list_make1_oid(object) : tm_types_needing(object))
			release_type(lfirst_oid(cell));
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

/* PostgreSQL calls the object hook only once the label has changed. */
static void
on_process_utility(PlannedStmt *statement, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	AlterEnumStmt *alter = (AlterEnumStmt *) statement->utilityStmt;

	if (IsA(alter, AlterEnumStmt) && alter->oldVal != NULL && !XactReadOnly)
	{
		Oid			type = typenameTypeId(NULL, makeTypeNameFromNameList(alter->typeName));

		check_object_ownership(GetUserId(), OBJECT_TYPE, (ObjectAddress) {TypeRelationId, type, 0}, NULL, NULL);
		release_type(type);
	}
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(statement, sql, read_only_tree, context, params, environment, dest, completion);
}

void
tm_aside_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
