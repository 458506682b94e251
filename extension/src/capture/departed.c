/*
 * departed.c
 *		Fails a write whose shard has left the node while the statement ran.
 *
 * A shard moves by a transaction that locks its tables and renames its schema.  A write
 * that waited for those locks looks its table's name up again, and fails.  But a view, a
 * function with a parsed body and a foreign key hold the table by its OID.  A write
 * through them would go on in the schema that was left behind, and be dropped with that.
 *
 * A session hears of the rename, at the latest, when it gets its lock.  If a statement is
 * in progress then, we note the oldest transaction that it cannot see.  Each later write
 * of the transaction checks that none from there on has taken a shard's name from its schema.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "storage/proc.h"
#include "utils/builtins.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "capture/capture.h"

/* Beyond so many, every schema is taken to have changed. */
#define MAX_CHANGED 32

/* Of the present transaction. */
static TransactionId horizon;
static uint32 changed[MAX_CHANGED]; /* hashes of the schemas' OIDs */
static int	nchanged;
static bool any_changed;
static Oid	last_checked;

static bool
may_have_changed(uint32 hash)
{
	for (int i = 0; i < nchanged; i++)
		if (changed[i] == hash)
			return true;
	return any_changed;
}

/* The hash is 0 if the session has missed some news. */
static void
on_schema_change(Datum arg, int cache, uint32 hash)
{
	if (MyProc == NULL || !TransactionIdIsValid(MyProc->xmin))
		return;
	if (!TransactionIdIsValid(horizon))
		horizon = MyProc->xmin;
	last_checked = InvalidOid;
	if (hash == 0 || nchanged == MAX_CHANGED)
		any_changed = true;
	else if (!may_have_changed(hash))
		changed[nchanged++] = hash;
}

static void
on_transaction_event(XactEvent event, void *arg)
{
	if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT || event == XACT_EVENT_PREPARE)
	{
		horizon = InvalidTransactionId;
		nchanged = 0;
		any_changed = false;
	}
}

static bool
is_concurrent(TransactionId xid)
{
	return TransactionIdIsNormal(xid) && TransactionIdFollowsOrEquals(xid, horizon) && !TransactionIdIsCurrentTransactionId(xid);
}

/* As the view tidemark.shards, for a name that no schema has now. */
static bool
is_name_of_shard(const char *name)
{
	return tm_query("SELECT max($1) FROM tidemark.node"
					" WHERE $1 LIKE translate(regexp_replace(shard_pattern, '[!%_]', E'!\\\\&', 'g'), '*?', '%_') ESCAPE '!'",
					true, 1, &(TmArgument) {TEXTOID, CStringGetTextDatum(name)}) != 0;
}

/* The statement's snapshot has kept the row's earlier versions from being pruned.  If they are gone all the same, we cannot tell, and say yes. */
static bool
was_another_shard(Form_pg_namespace present)
{
	Relation	catalog = table_open(NamespaceRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, SnapshotAny, 0, NULL);
	bool		found = false;
	bool		was = false;
	HeapTuple	row;

	while (!was && (row = systable_getnext(scan)) != NULL)
	{
		Form_pg_namespace former = (Form_pg_namespace) GETSTRUCT(row);

		if (former->oid != present->oid || !is_concurrent(HeapTupleHeaderGetRawXmax(row->t_data)))
			continue;
		found = true;
		was = namestrcmp(&present->nspname, NameStr(former->nspname)) != 0 && is_name_of_shard(NameStr(former->nspname));
	}
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
	return was || !found;
}

/* Has any schema changed while a statement of this transaction was in progress? */
bool
tm_schemas_have_changed(void)
{
	return TransactionIdIsValid(horizon);
}

/* For a relation that a query has locked, and is about to write to. */
void
tm_require_shard_in_place(Oid relid)
{
	Datum		schema = ObjectIdGetDatum(get_rel_namespace(relid));
	HeapTuple	row;

	if (DatumGetObjectId(schema) == last_checked || !may_have_changed(GetSysCacheHashValue1(NAMESPACEOID, schema)))
		return;
	row = SearchSysCacheCopy1(NAMESPACEOID, schema);
	if (row == NULL)
		elog(ERROR, "cache lookup failed for the schema of relation %u", relid);
	if ((row->t_data->t_infomask & HEAP_UPDATED) && is_concurrent(HeapTupleHeaderGetXmin(row->t_data)) &&
		was_another_shard((Form_pg_namespace) GETSTRUCT(row)))
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_TABLE),
				 errmsg("relation \"%s\" has left its shard while this transaction ran", get_rel_name(relid)),
				 errdetail("Its schema has been renamed to \"%s\".", get_namespace_name(DatumGetObjectId(schema))),
				 errhint("Find the node that has the shard now, and run the transaction there.")));
	last_checked = DatumGetObjectId(schema);
}

void
tm_departed_init(void)
{
	CacheRegisterSyscacheCallback(NAMESPACEOID, on_schema_change, (Datum) 0);
	RegisterXactCallback(on_transaction_event, NULL);
}
