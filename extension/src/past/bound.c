/*
 * bound.c
 *		Refuses a call of tidemark.at() whose type may have been looked up under a name that has passed on.
 *
 * PostgreSQL looks up the type of a variable, of a parameter or of a prepared
 * call's argument once, and keeps it for the life of the connection.  A call that
 * is handed such a value learns only the type, and not the name that was written.
 * So it is refused if the table has had a name during this connection that now
 * belongs to another relation.
 *
 * A connection may be older than all history, or than the last handoff.  So every
 * server lists its tables' former names for as long as the tables exist.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "ddl/ddl.h"
#include "gate/gate.h"
#include "past/past.h"
#include "tables/tables.h"

/* The columns of tidemark.former_names, from 1. */
enum
{
	NAMES_RELID = 1, NAMES_NAME, NAMES_RENAMED_BY
};

static object_access_hook_type next_object_access;

/* Every transaction before this one had ended when the session parsed its first statement. */
static uint64 oldest_unseen;

/* Call this for every statement that is parsed. */
void
tm_note_session_start(void)
{
	FullTransactionId next;

	if (oldest_unseen != 0)
		return;
	next = ReadNextFullTransactionId();
	oldest_unseen = U64FromFullTransactionId(next) - (uint32) (XidFromFullTransactionId(next) - RecentXmin);
}

/* Copies of the rows that have this OID in a column, as the running command has left them. */
static List *
rows_now(Oid table, Oid index, AttrNumber column, Oid value)
{
	Relation	rel = table_open(table, AccessShareLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;
	List	   *rows = NIL;

	ScanKeyInit(&key, column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(value));
	scan = systable_beginscan(rel, index, OidIsValid(index), SnapshotSelf, 1, &key);
	while ((tuple = systable_getnext(scan)) != NULL)
		rows = lappend(rows, heap_copytuple(tuple));
	systable_endscan(scan);
	table_close(rel, AccessShareLock);
	return rows;
}

/* Forgets one of a table's former names, or with NULL all of them. */
static void
forget_name(Relation names, Oid relid, const char *name)
{
	ListCell   *cell;

	foreach(cell, rows_now(RelationGetRelid(names), tm_own_relid("former_names_relid"), NAMES_RELID, relid))
	{
		HeapTuple	row = lfirst(cell);
		bool		isnull;

		if (name == NULL || strcmp(name, TextDatumGetCString(heap_getattr(row, NAMES_NAME, RelationGetDescr(names), &isnull))) == 0)
			CatalogTupleDelete(names, &row->t_self);
	}
}

/* An unlogged table counts, since it may become a replicated one. */
static bool
is_lasting_table(Oid relid)
{
	char		kind = get_rel_relkind(relid);

	return (kind == RELKIND_RELATION || kind == RELKIND_PARTITIONED_TABLE) &&
		get_rel_persistence(relid) != RELPERSISTENCE_TEMP && get_rel_namespace(relid) != tm_own_schema();
}

static bool
has_list(void)
{
	return OidIsValid(tm_own_table("former_names")) && OidIsValid(tm_own_table("former_names_relid"));
}

static void
note_name(Oid relid, const char *name, bool is_dropped)
{
	Relation	names = table_open(tm_own_relid("former_names"), RowExclusiveLock);

	forget_name(names, relid, is_dropped ? NULL : name);
	if (!is_dropped)
	{
		Datum		values[] = {ObjectIdGetDatum(relid), CStringGetTextDatum(name), Int64GetDatum(U64FromFullTransactionId(GetTopFullTransactionId()))};
		bool		nulls[lengthof(values)] = {0};

		CatalogTupleInsert(names, heap_form_tuple(RelationGetDescr(names), values, nulls));
	}
	table_close(names, RowExclusiveLock);
}

/* PostgreSQL calls its hook before the change becomes visible, so the caches still give the old name. */
static void
note_loss_of_name(Oid relid, bool is_dropped)
{
	if (is_lasting_table(relid) && has_list())
		note_name(relid, quote_qualified_identifier(get_namespace_name(get_rel_namespace(relid)), get_rel_name(relid)), is_dropped);
}

/* A schema that a role has found as "$user" is listed too, under the OID 0, for capture/missing_shard.c. */
static void
note_loss_of_schema(Oid schema)
{
	char	   *name = get_namespace_name(schema);

	if (name != NULL && OidIsValid(get_role_oid(name, true)) && schema != tm_own_schema() && has_list())
		note_name(InvalidOid, name, false);
}

List *
tm_former_schemas_of_roles(void)
{
	List	   *names = NIL;
	Relation	list;
	ListCell   *cell;

	if (!has_list())
		return NIL;
	list = table_open(tm_own_relid("former_names"), AccessShareLock);
	foreach(cell, rows_now(RelationGetRelid(list), tm_own_relid("former_names_relid"), NAMES_RELID, InvalidOid))
	{
		bool		isnull;

		names = lappend(names, TextDatumGetCString(heap_getattr(lfirst(cell), NAMES_NAME, RelationGetDescr(list), &isnull)));
	}
	table_close(list, AccessShareLock);
	return names;
}

static void
after_change_of_relation(Oid relid)
{
	ListCell   *cell;

	foreach(cell, rows_now(RelationRelationId, ClassOidIndexId, Anum_pg_class_oid, relid))
	{
		Form_pg_class now = (Form_pg_class) GETSTRUCT((HeapTuple) lfirst(cell));

		if (now->relnamespace != get_rel_namespace(relid) || namestrcmp(&now->relname, get_rel_name(relid)) != 0)
			note_loss_of_name(relid, false);
	}
}

static void
after_change_of_schema(Oid schema)
{
	List	   *now = rows_now(NamespaceRelationId, NamespaceOidIndexId, Anum_pg_namespace_oid, schema);
	ListCell   *cell;

	if (now == NIL || namestrcmp(&((Form_pg_namespace) GETSTRUCT((HeapTuple) linitial(now)))->nspname, get_namespace_name(schema)) == 0)
		return;
	note_loss_of_schema(schema);
	foreach(cell, rows_now(RelationRelationId, InvalidOid, Anum_pg_class_relnamespace, schema))
		note_loss_of_name(((Form_pg_class) GETSTRUCT((HeapTuple) lfirst(cell)))->oid, false);
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	if (class == RelationRelationId && column == 0 && access == OAT_DROP)
		note_loss_of_name(object, true);
	else if (class == RelationRelationId && column == 0 && access == OAT_POST_ALTER)
		after_change_of_relation(object);
	else if (class == NamespaceRelationId && access == OAT_POST_ALTER)
		after_change_of_schema(object);
	else if (class == NamespaceRelationId && access == OAT_DROP)
		note_loss_of_schema(object);
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

/* For a call that does not write its table's name itself.  The table must be locked. */
void
tm_check_bound_type(Oid relid)
{
	TmArgument	args[] = {{OIDOID, ObjectIdGetDatum(relid)}, {INT8OID, Int64GetDatum(oldest_unseen)}};
	Datum		taken = tm_query("SELECT min(name) FROM tidemark.former_names WHERE relid = $1 AND renamed_by >= $2 AND to_regclass(name) <> $1",
								 true, lengthof(args), args);

	if (taken != 0)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot tell which table this call of tidemark.at() means"),
				 errdetail("It was handed the type of \"%s\", which was called %s earlier in this connection. That name now belongs to another.",
						   get_rel_name(relid), TextDatumGetCString(taken)),
				 errhint("Connect again, or write NULL::some_table in the call itself.")));
}

void
tm_bound_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
