/*
 * preloads.c
 *		Keeps the library in each role's session_preload_libraries.
 *
 * An enrolled database names the library in that setting, so that it refuses writes
 * on a server that has started without it (absent.c).  But a role's own list takes
 * the place of the database's.  So whenever a role of an enrolled server is given a
 * list, we add the library to it in the same transaction.  Enrolling does so for the
 * lists that exist already, and "tidemark remove" takes the library out again.
 *
 * A role's list also applies in other databases.  Only a database's own list
 * therefore says that it is enrolled.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/indexing.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_db_role_setting.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
#include "utils/varlena.h"

#include "commit/commit.h"
#include "node/node.h"

#define ENTRY_PREFIX "session_preload_libraries="

static object_access_hook_type next_object_access;

bool
tm_is_our_library(const char *path)
{
	const char *slash = last_dir_separator(path);

	return strcmp(slash != NULL ? slash + 1 : path, "tidemark") == 0;
}

/* A copy of the row with the settings of a role in a database, or NULL. */
static HeapTuple
read_settings(Relation catalog, Oid database, Oid role)
{
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	row;

	ScanKeyInit(&keys[0], Anum_pg_db_role_setting_setdatabase, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(database));
	ScanKeyInit(&keys[1], Anum_pg_db_role_setting_setrole, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(role));
	scan = systable_beginscan(catalog, DbRoleSettingDatidRolidIndexId, true, NULL, lengthof(keys), keys);
	row = heap_copytuple(systable_getnext(scan));
	systable_endscan(scan);
	return row;
}

/* The entries of such a row, each "name=value", and what the one for our setting says. */
typedef struct Preloads
{
	Datum	   *entries;
	int			count;
	int			place;			/* of our setting, or -1 */
	List	   *libraries;
	bool		has_ours;
} Preloads;

static Preloads
parse_settings(Relation catalog, HeapTuple row)
{
	Preloads	found = {.place = -1};
	bool		isnull = true;
	Datum		array = row != NULL ? heap_getattr(row, Anum_pg_db_role_setting_setconfig, RelationGetDescr(catalog), &isnull) : 0;
	ListCell   *cell;

	if (!isnull)
		deconstruct_array(DatumGetArrayTypeP(array), TEXTOID, -1, false, TYPALIGN_INT, &found.entries, NULL, &found.count);
	for (int i = 0; i < found.count; i++)
	{
		char	   *entry = TextDatumGetCString(found.entries[i]);

		if (strncmp(entry, ENTRY_PREFIX, strlen(ENTRY_PREFIX)) == 0 && SplitDirectoriesString(entry + strlen(ENTRY_PREFIX), ',', &found.libraries))
			found.place = i;
	}
	foreach(cell, found.libraries)
		found.has_ours |= tm_is_our_library(lfirst(cell));
	return found;
}

/* It needs a transaction, but none of our shared memory. */
bool
tm_database_names_library(void)
{
	Relation	catalog = table_open(DbRoleSettingRelationId, AccessShareLock);
	bool		named = parse_settings(catalog, read_settings(catalog, MyDatabaseId, InvalidOid)).has_ours;

	table_close(catalog, AccessShareLock);
	return named;
}

static void
add_library(Oid database, Oid role)
{
	Relation	catalog = table_open(DbRoleSettingRelationId, RowExclusiveLock);
	HeapTuple	row = read_settings(catalog, database, role);
	Preloads	own = parse_settings(catalog, row);

	if (own.place >= 0 && !own.has_ours)
	{
		StringInfo	entry = makeStringInfo();
		int			column = Anum_pg_db_role_setting_setconfig;
		bool		isnull = false;
		Datum		array;
		ListCell   *cell;

		appendStringInfoString(entry, ENTRY_PREFIX);
		foreach(cell, own.libraries)
			if (*(char *) lfirst(cell) != '\0')
				appendStringInfo(entry, "%s, ", quote_identifier(lfirst(cell)));
		appendStringInfoString(entry, "tidemark");
		own.entries[own.place] = CStringGetTextDatum(entry->data);
		array = PointerGetDatum(construct_array(own.entries, own.count, TEXTOID, -1, false, TYPALIGN_INT));
		CatalogTupleUpdate(catalog, &row->t_self, heap_modify_tuple_by_cols(row, RelationGetDescr(catalog), 1, &column, &array, &isnull));
	}
	table_close(catalog, NoLock);
}

/* For these rows PostgreSQL passes the database as the object, and the role beside it. */
static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int sub_id, void *arg)
{
	if (access == OAT_POST_ALTER && class == DbRoleSettingRelationId && tm_node_is_loaded() && tm_mode() != TM_UNENROLLED)
	{
		Oid			role = ((ObjectAccessPostAlter *) arg)->auxiliary_id;

		if (OidIsValid(role) && (!OidIsValid(object) || object == pg_atomic_read_u32(&tm_shared->database)))
		{
			CommandCounterIncrement();
			add_library(object, role);
		}
	}
	if (next_object_access)
		next_object_access(access, class, object, sub_id, arg);
}

void
tm_preloads_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
