/*
 * departed.c
 *		Fails a write whose shard has left the node while the statement ran.
 *
 * A shard moves by a transaction that locks its tables and renames its schema.  A write
 * that waited for those locks looks its table's name up again, and fails.  But a view, a
 * function with a parsed body and a foreign key hold the table by its OID.  A write
 * through them would go on in the schema that was left behind, and be dropped with that.
 *
 * So would a row that is routed to a partition, and a write by a name that the session has
 * resolved before it heard of the rename.
 *
 * A session hears of it, at the latest, when it gets its lock.  If a statement is in progress
 * then, each later write of the transaction checks that its schema has not lost a shard's name.
 *
 * A write that begins after the move finds the shard's own views and functions gone.  One
 * in another schema would still reach the tables, so a move may leave no such thing behind.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "storage/proc.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/plancache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "capture/capture.h"
#include "commit/commit.h"

/* Beyond so many, every schema is taken to have changed. */
#define MAX_CHANGED 32

/* The transactions before this one had ended when the present one began. */
static TransactionId horizon;

/* What the present transaction has heard amid its statements. */
static uint32 changed[MAX_CHANGED]; /* hashes of the schemas' OIDs */
static int	nchanged;
static int	renames;			/* a change announces an OID and a name, and a rename one name more */
static bool any_changed;
static Oid	last_checked;

/* The OIDs of the shards' schemas that it has renamed itself. */
static List *renamed_shards;

static bool
has_changed(uint32 hash)
{
	for (int i = 0; i < nchanged; i++)
		if (changed[i] == hash)
			return true;
	return false;
}

/* The hash is 0 if the session has missed some news. */
static void
on_schema_change(Datum arg, int cache, uint32 hash)
{
	if (MyProc == NULL || !TransactionIdIsValid(MyProc->xmin))
		return;
	last_checked = InvalidOid;
	renames += cache == NAMESPACENAME ? 1 : -1;
	if (hash == 0 || nchanged == MAX_CHANGED)
		any_changed = true;
	else if (cache == NAMESPACEOID && !has_changed(hash))
		changed[nchanged++] = hash;
}

/*
 * For a transaction across nodes that is about to end.  The schemas that it has left with no
 * shard's name have moved.  A view that cannot be updated and a function that is not volatile
 * write nothing, and may stay.
 */
static void
require_no_way_in(void)
{
	ArrayBuildState *schemas = NULL;
	ListCell   *cell;
	Datum		way;

	foreach(cell, renamed_shards)
		schemas = accumArrayResult(schemas, ObjectIdGetDatum(lfirst_oid(cell)), false, OIDOID, CurrentMemoryContext);
	PushActiveSnapshot(GetTransactionSnapshot());
	way = tm_query("WITH moved AS (SELECT oid FROM pg_namespace WHERE oid = ANY ($1) AND nspname NOT IN (SELECT name FROM tidemark.shards)),"
				   " inside AS (SELECT tableoid, oid FROM pg_class WHERE relnamespace IN (TABLE moved) AND relkind IN ('r', 'p', 'v') UNION ALL"
				   "  SELECT tableoid, oid FROM pg_proc WHERE pronamespace IN (TABLE moved) AND provolatile = 'v'),"
				   " users AS (SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) IN (TABLE inside)),"
				   " rules AS MATERIALIZED (SELECT ev_class, ev_type FROM pg_rewrite WHERE (tableoid, oid) IN (TABLE users))"
				   " SELECT min(pg_describe_object(class, object, 0)) FROM ("
				   "  SELECT tableoid, oid, pronamespace FROM pg_proc"
				   "  WHERE (tableoid, oid) IN (TABLE users) AND provolatile = 'v' UNION ALL"
				   "  SELECT c.tableoid, c.oid, relnamespace FROM rules JOIN pg_class c ON c.oid = ev_class"
				   "  WHERE ev_type <> '1' OR pg_relation_is_updatable(ev_class, false) <> 0 UNION ALL"
				   "  SELECT c.tableoid, c.oid, relnamespace FROM pg_inherits JOIN pg_class c ON c.oid = inhparent WHERE (c.tableoid, inhrelid) IN (TABLE inside)"
				   " ) way (class, object, schema) WHERE schema NOT IN (TABLE moved)",
				   true, 1, &(TmArgument) {OIDARRAYOID, makeArrayResult(schemas, CurrentMemoryContext)});
	PopActiveSnapshot();
	if (way != 0)
		ereport(ERROR,
				(errcode(ERRCODE_DEPENDENT_OBJECTS_STILL_EXIST),
				 errmsg("cannot move a shard away while %s can still write to its tables", TextDatumGetCString(way)),
				 errdetail("Such writes would stay on this node, and be dropped with the schema that is left behind."),
				 errhint("Drop, replace or detach it in the transaction that moves the shard. Declare a function that only reads STABLE.")));
}

void
tm_departed_on_transaction(XactEvent event)
{
	if (renamed_shards != NIL && (event == XACT_EVENT_PRE_PREPARE || (event == XACT_EVENT_PRE_COMMIT && tm_decision_pending())))
		require_no_way_in();
	if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT && event != XACT_EVENT_PREPARE)
		return;
	/* A statement that was being prepared as the news came has the old names' meaning, and counts as valid. */
	if (tm_schemas_have_changed())
		ResetPlanCache();
	horizon = RecentXmin;
	nchanged = renames = 0;
	any_changed = false;
	renamed_shards = NIL;
}

/* Did another transaction write this version of a schema's row, after this session may have looked at it? */
static bool
is_news(HeapTuple row)
{
	TransactionId writer = HeapTupleHeaderGetXmin(row->t_data);
	Oid			schema = ((Form_pg_namespace) GETSTRUCT(row))->oid;

	if (!(row->t_data->t_infomask & HEAP_UPDATED) || TransactionIdIsCurrentTransactionId(writer))
		return false;
	return has_changed(GetSysCacheHashValue1(NAMESPACEOID, ObjectIdGetDatum(schema))) ||
		(any_changed && TransactionIdIsNormal(writer) && TransactionIdFollowsOrEquals(writer, horizon));
}

/* As the view tidemark.shards, for a name that no schema has now. */
bool
tm_is_name_of_shard(const char *name)
{
	return tm_query("SELECT max($1) FROM tidemark.node"
					" WHERE $1 LIKE translate(regexp_replace(shard_pattern, '[!%_]', E'!\\\\&', 'g'), '*?', '%_') ESCAPE '!'",
					true, 1, &(TmArgument) {TEXTOID, CStringGetTextDatum(name)}) != 0;
}

/* Call this before a statement runs. */
void
tm_note_renamed_shard(Node *tree)
{
	RenameStmt *rename = (RenameStmt *) tree;

	if (IsA(tree, RenameStmt) && rename->renameType == OBJECT_SCHEMA && tm_is_name_of_shard(rename->subname))
	{
		Oid			schema = get_namespace_oid(rename->subname, true);
		MemoryContext caller = MemoryContextSwitchTo(TopTransactionContext);

		renamed_shards = lappend_oid(renamed_shards, schema);
		MemoryContextSwitchTo(caller);
	}
}

/* Has this transaction done so? */
bool
tm_has_renamed_shard(void)
{
	return renamed_shards != NIL;
}

/* If the row's earlier versions have been pruned, we cannot tell.  We then say yes, unless a client could be routed to the schema as it is. */
static bool
was_another_shard(HeapTuple newest)
{
	Form_pg_namespace present = (Form_pg_namespace) GETSTRUCT(newest);
	Relation	catalog = table_open(NamespaceRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, SnapshotAny, 0, NULL);
	bool		found = false;
	bool		was = false;
	HeapTuple	row;

	while (!was && (row = systable_getnext(scan)) != NULL)
	{
		Form_pg_namespace former = (Form_pg_namespace) GETSTRUCT(row);

		if (former->oid != present->oid || ItemPointerEquals(&row->t_self, &newest->t_self))
			continue;
		found = true;
		was = namestrcmp(&present->nspname, NameStr(former->nspname)) != 0 && tm_is_name_of_shard(NameStr(former->nspname));
	}
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
	return was || (!found && !tm_is_name_of_shard(NameStr(present->nspname)));
}

/* May a schema have been renamed while a statement of this transaction was in progress? */
bool
tm_schemas_have_changed(void)
{
	return renames > 0 || any_changed;
}

/* For a relation that a statement has locked, and writes to. */
void
tm_require_shard_in_place(Oid relid)
{
	Datum		schema = ObjectIdGetDatum(get_rel_namespace(relid));
	HeapTuple	row;

	if (DatumGetObjectId(schema) == last_checked)
		return;
	row = SearchSysCacheCopy1(NAMESPACEOID, schema);
	if (row == NULL)
		elog(ERROR, "cache lookup failed for the schema of relation %u", relid);
	if (is_news(row) && was_another_shard(row))
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_TABLE),
				 errmsg("relation \"%s\" has left its shard while this transaction ran", get_rel_name(relid)),
				 errdetail("Its schema has been renamed to \"%s\".", get_namespace_name(DatumGetObjectId(schema))),
				 errhint("Find the node that has the shard now, and run the transaction there.")));
	heap_freetuple(row);
	last_checked = DatumGetObjectId(schema);
}

/* A partition is locked only when a row is routed to it. */
void
tm_departed_after_query(QueryDesc *query)
{
	ListCell   *cell;

	if (query->estate->es_tuple_routing_result_relations != NIL && tm_schemas_have_changed() && tm_is_captured())
		foreach(cell, query->estate->es_tuple_routing_result_relations)
			tm_require_shard_in_place(RelationGetRelid(((ResultRelInfo *) lfirst(cell))->ri_RelationDesc));
}

/* COPY does not say to which partitions it has routed rows, so all count. */
void
tm_require_shards_of_copy(const CopyStmt *copy)
{
	ListCell   *cell;
	Oid			relid;

	if (!copy->is_from || !tm_schemas_have_changed() || !tm_is_captured())
		return;
	relid = RangeVarGetRelid(copy->relation, AccessShareLock, false);
	if (get_rel_relkind(relid) == RELKIND_PARTITIONED_TABLE)
		foreach(cell, find_all_inheritors(relid, AccessShareLock, NULL))
			tm_require_shard_in_place(lfirst_oid(cell));
}

void
tm_departed_init(void)
{
	CacheRegisterSyscacheCallback(NAMESPACEOID, on_schema_change, (Datum) 0);
	CacheRegisterSyscacheCallback(NAMESPACENAME, on_schema_change, (Datum) 0);
}
