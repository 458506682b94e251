/*
 * aside.c
 *		Keeps the files of a discarded table until its history expires.
 *
 * A read of the past is the table's present rows with later history taken
 * back.  When a statement discards a table's id, nothing logs the rows that go.
 * So the standby hands the table's heap and TOAST files to a new table in the
 * schema "tidemark", which keeps the former id and is only ever read.  That
 * costs the same for any size of table, and rolls back with the batch.
 *
 * The new table depends on no type, so that it is in the way of no later
 * statement.  tidemark.drop_set_aside_tables() removes it once a type that it
 * needs has gone or prints otherwise, and reads of it are then refused.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/relation.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/heap.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_am.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_type.h"
#include "catalog/toasting.h"
#include "commands/extension.h"
#include "commands/tablecmds.h"
#include "fmgr.h"
#include "pgstat.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "rows/files.h"
#include "rows/image.h"
#include "rows/past.h"
#include "rows/registry.h"
#include "schema/schema.h"

PG_FUNCTION_INFO_V1(tidemark_drop_set_aside_table);

/*
 * Will the stored values keep their text, for as long as their types exist and
 * no label is renamed?  That rules out composite types, the types that print a
 * name from the catalog, and domains inside other types, whose checks would run.
 */
static bool
has_stable_text(TmLayout *layout)
{
	ListCell   *cell;

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
	{
		if (column->doubtful)
			return false;
		foreach(cell, tm_types_within(column->type))
			if (get_typtype(lfirst_oid(cell)) == TYPTYPE_COMPOSITE)
				return false;
	}
	return true;
}

/* Nobody would mend or examine the files once they are set aside. */
static bool
is_in_quarantine(int64 id)
{
	return tm_query("SELECT max(name) FROM tidemark.quarantine WHERE table_id = $1", true, 1, &(TmArgument) {INT8OID, Int64GetDatum(id)}) != 0;
}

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
	holder.objectId = heap_create_with_catalog(psprintf(TM_HOLDER_PREFIX INT64_FORMAT, id), get_namespace_oid("tidemark", false),
											   rel->rd_rel->reltablespace, InvalidOid, InvalidOid, InvalidOid,
											   BOOTSTRAP_SUPERUSERID, HEAP_TABLE_AM_OID, desc, NIL, RELKIND_RELATION,
											   RELPERSISTENCE_PERMANENT, false, false, ONCOMMIT_NOOP, (Datum) 0,
											   false, true, true, InvalidOid, NULL);
	CommandCounterIncrement();
	deleteDependencyRecordsForClass(RelationRelationId, holder.objectId, TypeRelationId, DEPENDENCY_NORMAL);
	recordDependencyOn(&holder, &(ObjectAddress) {ExtensionRelationId, get_extension_oid("tidemark", false)}, DEPENDENCY_EXTENSION);
	return holder.objectId;
}

#define SWAP(type, field) do { type saved = a->field; a->field = b->field; b->field = saved; } while (0)

static void
swap_storage(Oid first, Oid second)
{
	Relation	classes = table_open(RelationRelationId, RowExclusiveLock);
	HeapTuple	rows[] = {SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(first)), SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(second))};
	Form_pg_class a = (Form_pg_class) GETSTRUCT(rows[0]);
	Form_pg_class b = (Form_pg_class) GETSTRUCT(rows[1]);

	Assert(a->reltablespace == b->reltablespace && a->relam == b->relam && a->relpersistence == b->relpersistence);
	SWAP(Oid, relfilenode);
	SWAP(Oid, reltoastrelid);
	SWAP(TransactionId, relfrozenxid);
	SWAP(TransactionId, relminmxid);
	SWAP(int32, relpages);
	SWAP(int32, relallvisible);
	SWAP(float4, reltuples);
	for (int i = 0; i < lengthof(rows); i++)
		CatalogTupleUpdate(classes, &rows[i]->t_self, rows[i]);
	table_close(classes, RowExclusiveLock);
	CommandCounterIncrement();
}

/* Stored values point to their TOAST table by its OID, so that table itself changes hands, and its former owner gets another. */
static void
hand_over_toast(Oid toast, Oid relid, Oid holder)
{
	bool		isnull;
	Datum		options = SysCacheGetAttr(RELOID, SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(toast)), Anum_pg_class_reloptions, &isnull);
	Relation	rel = table_open(toast, AccessExclusiveLock);
	Oid			index = linitial_oid(RelationGetIndexList(rel));

	table_close(rel, NoLock);
	changeDependencyFor(RelationRelationId, toast, RelationRelationId, relid, holder);
	RenameRelationInternal(toast, psprintf("pg_toast_%u", holder), true, false);
	RenameRelationInternal(index, psprintf("pg_toast_%u_index", holder), true, true);
	CommandCounterIncrement();
	NewRelationCreateToastTable(relid, isnull ? (Datum) 0 : options);
	CommandCounterIncrement();
}

void
tm_set_aside_rows(Relation rel)
{
	TmLayout   *layout = tm_require_layout(rel);
	int64		id = layout->id;
	Oid			relid = RelationGetRelid(rel);
	Oid			toast = rel->rd_rel->reltoastrelid;
	List	   *types = NIL;
	Datum	   *words;
	Oid			holder;
	ListCell   *cell;

	Assert(CheckRelationLockedByMe(rel, AccessExclusiveLock, false));
	if (rel->rd_rel->relam != HEAP_TABLE_AM_OID || !has_stable_text(layout) || is_in_quarantine(id))
	{
		tm_discard_all_rows(rel);
		return;
	}
	for (int i = 0; i < layout->ncolumns; i++)
		types = list_concat_unique_oid(types, tm_types_within(layout->columns[i].type));
	words = palloc(sizeof(Datum) * list_length(types));
	foreach(cell, types)
		words[foreach_current_index(cell)] = ObjectIdGetDatum(lfirst_oid(cell));

	holder = create_holder(rel, id);
	swap_storage(relid, holder);
	if (OidIsValid(toast))
		hand_over_toast(toast, relid, holder);
	tm_query("SELECT tidemark.note_set_aside($1, $2, $3)::text", false, 3, (TmArgument[]) {
		{INT8OID, Int64GetDatum(id)},
		{OIDOID, ObjectIdGetDatum(holder)},
		{OIDARRAYOID, PointerGetDatum(construct_array(words, list_length(types), OIDOID, sizeof(Oid), true, TYPALIGN_INT))},
	});
	tm_build_indexes(rel);
	pgstat_count_truncate(rel);
}

/* drop_set_aside_table(holder, wait).  False if a reader has it, and we are not to wait. */
Datum
tidemark_drop_set_aside_table(PG_FUNCTION_ARGS)
{
	ObjectAddress holder = {RelationRelationId, PG_GETARG_OID(0)};

	if (PG_GETARG_BOOL(1))
		LockRelationOid(holder.objectId, AccessExclusiveLock);
	else if (!ConditionalLockRelationOid(holder.objectId, AccessExclusiveLock))
		PG_RETURN_BOOL(false);
	if (get_rel_namespace(holder.objectId) == get_namespace_oid("tidemark", false))
	{
		deleteDependencyRecordsForClass(RelationRelationId, holder.objectId, ExtensionRelationId, DEPENDENCY_EXTENSION);
		CommandCounterIncrement();
		performDeletion(&holder, DROP_CASCADE, PERFORM_DELETION_INTERNAL | PERFORM_DELETION_QUIETLY);
	}
	PG_RETURN_BOOL(true);
}

bool
tm_generation_at(int64 id, int64 u, Oid *holder)
{
	Datum		found = tm_query("SELECT tidemark.heir_of(tidemark.generation_at($1, $2))::text", true, 2,
								 (TmArgument[]) {{INT8OID, Int64GetDatum(id)}, {INT8OID, Int64GetDatum(u)}});
	Relation	rel = found ? tm_open_by_id(pg_strtoint64(TextDatumGetCString(found)), AccessShareLock) : NULL;

	*holder = rel ? RelationGetRelid(rel) : InvalidOid;
	if (rel != NULL)
		relation_close(rel, NoLock);

	/* The record of a former id is pruned with history, which the statement's own snapshot may still show. */
	if (found == 0)
		UnregisterSnapshot(tm_fresh_snapshot(u));
	return found != 0;
}
