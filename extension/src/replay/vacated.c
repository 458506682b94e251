/*
 * vacated.c
 *		Remembers the names that relations without a definition give up on a standby.
 *
 * tidemark.at() refuses a name that belonged to another relation at D.  It knows
 * former names from the definitions that a change replaces, but only replicated
 * tables have those.  A view, a foreign or an unlogged table, and a partitioned
 * table with no partitions, would leave no trace.  So replay notes each that it
 * renames, moves or drops in tidemark.former_definitions, under the negative of
 * its OID.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"

#include "ddl/ddl.h"
#include "replay/replay.h"

typedef struct FormerName
{
	Oid			relid;
	char	   *schema;
	char	   *name;
} FormerName;

static object_access_hook_type next_object_access;
static bool watching;
static List *former_names;		/* in TopTransactionContext */

/* PostgreSQL calls its hook before the change becomes visible, so the catalogs still give the old names. */
static void
note_name(Oid relid)
{
	MemoryContext caller = MemoryContextSwitchTo(TopTransactionContext);
	FormerName *former = palloc(sizeof(FormerName));

	former->relid = relid;
	former->schema = get_namespace_name(get_rel_namespace(relid));
	former->name = get_rel_name(relid);
	if (former->schema != NULL && former->name != NULL)
		former_names = lappend(former_names, former);
	MemoryContextSwitchTo(caller);
}

static bool
has_rows_but_no_definition(char kind, char persistence)
{
	if (kind == RELKIND_RELATION)
		return persistence == RELPERSISTENCE_UNLOGGED;
	return persistence != RELPERSISTENCE_TEMP &&
		(kind == RELKIND_PARTITIONED_TABLE || kind == RELKIND_VIEW || kind == RELKIND_MATVIEW || kind == RELKIND_FOREIGN_TABLE);
}

static void
note_names_in(Oid schema)
{
	Relation	catalog = table_open(RelationRelationId, AccessShareLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;

	ScanKeyInit(&key, Anum_pg_class_relnamespace, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(schema));
	scan = systable_beginscan(catalog, InvalidOid, false, NULL, 1, &key);
	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_class relation = (Form_pg_class) GETSTRUCT(tuple);

		if (has_rows_but_no_definition(relation->relkind, relation->relpersistence))
			note_name(relation->oid);
	}
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	if (watching && (access == OAT_DROP || access == OAT_POST_ALTER))
	{
		if (class == RelationRelationId && column == 0 && get_rel_relkind(object) != '\0' &&
			has_rows_but_no_definition(get_rel_relkind(object), get_rel_persistence(object)))
			note_name(object);
		else if (class == NamespaceRelationId && access == OAT_POST_ALTER)
			note_names_in(object);
	}
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

static void
stop_watching(void *arg)
{
	watching = false;
	former_names = NIL;
}

/* Call this before a change is replayed. */
void
tm_watch_vacated_names(void)
{
	MemoryContextCallback *at_end = MemoryContextAllocZero(TopTransactionContext, sizeof(MemoryContextCallback));

	at_end->func = stop_watching;
	MemoryContextRegisterResetCallback(TopTransactionContext, at_end);
	watching = true;
	former_names = NIL;
}

/* Call this afterwards.  Of a relation's names in one batch only the first is kept, for no sync point saw the others. */
void
tm_store_vacated_names(int64 u)
{
	List	   *names = former_names;
	ListCell   *cell;

	stop_watching(NULL);
	foreach(cell, names)
	{
		FormerName *former = lfirst(cell);
		char	   *schema = get_namespace_name(get_rel_namespace(former->relid));
		TmArgument	args[] = {
			{INT8OID, Int64GetDatum(-(int64) former->relid)},
			{INT8OID, Int64GetDatum(u)},
			{TEXTOID, CStringGetTextDatum(former->schema)},
			{TEXTOID, CStringGetTextDatum(former->name)},
		};

		if (schema == NULL || strcmp(schema, former->schema) != 0 || strcmp(get_rel_name(former->relid), former->name) != 0)
			tm_query("SELECT tidemark.note_vacated_name($1, $2, $3, $4)", false, lengthof(args), args);
	}
}

void
tm_vacated_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
