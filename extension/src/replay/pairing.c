/*
 * pairing.c
 *		Has a statement meet a partitioned table's equal indexes in the primary's order.
 *
 * PostgreSQL pairs them with a partition's indexes in order of OID, which differs
 * if either server's OIDs wrapped around between them.  A partitioned index cannot
 * be given another OID, as renew.c does for a plain one.  But the order is read
 * from this session's cached list of the table's indexes.  So while one statement
 * is replayed, that list is put in order again whenever PostgreSQL has discarded it.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/index.h"
#include "utils/inval.h"
#include "utils/memutils.h"
#include "utils/rel.h"

#include "ddl/ddl.h"
#include "replay/replay.h"

PG_FUNCTION_INFO_V1(tidemark_order_indexes);

/* Equal indexes of one table, in the primary's order. */
typedef struct EqualIndexes
{
	Oid			table;
	List	   *indexes;
} EqualIndexes;

/* In TopTransactionContext. */
static List *groups;

/* The group's indexes keep the places that they have among the others. */
static void
put_in_order(EqualIndexes *group)
{
	Relation	rel = RelationIdGetRelation(group->table);
	List	   *present = NIL;
	int			placed = 0;
	ListCell   *cell;

	if (rel == NULL)
		return;
	list_free(RelationGetIndexList(rel));
	foreach(cell, group->indexes)
		if (list_member_oid(rel->rd_indexlist, lfirst_oid(cell)))
			present = lappend_oid(present, lfirst_oid(cell));
	foreach(cell, rel->rd_indexlist)
		if (list_member_oid(present, lfirst_oid(cell)))
			lfirst_oid(cell) = list_nth_oid(present, placed++);
	list_free(present);
	RelationClose(rel);
}

static void
on_invalidation(Datum arg, Oid relid)
{
	ListCell   *cell;

	if (groups == NIL || !IsTransactionState())
		return;
	foreach(cell, groups)
		if (!OidIsValid(relid) || relid == ((EqualIndexes *) lfirst(cell))->table)
			put_in_order(lfirst(cell));
}

static void
on_transaction_event(XactEvent event, void *arg)
{
	groups = NIL;
}

/* The order holds until tm_forget_index_order. */
Datum
tidemark_order_indexes(PG_FUNCTION_ARGS)
{
	static bool registered = false;
	MemoryContext caller = MemoryContextSwitchTo(TopTransactionContext);
	EqualIndexes *group = palloc(sizeof(EqualIndexes));

	if (!registered)
	{
		CacheRegisterRelcacheCallback(on_invalidation, (Datum) 0);
		RegisterXactCallback(on_transaction_event, NULL);
		registered = true;
	}
	group->indexes = tm_oids_of(PG_GETARG_DATUM(0));
	if (group->indexes != NIL)
	{
		group->table = IndexGetRelation(linitial_oid(group->indexes), false);
		groups = lappend(groups, group);
		put_in_order(group);
	}
	MemoryContextSwitchTo(caller);
	PG_RETURN_VOID();
}

void
tm_forget_index_order(void)
{
	List	   *ordered = groups;
	ListCell   *cell;

	groups = NIL;
	foreach(cell, ordered)
		RelationCacheInvalidateEntry(((EqualIndexes *) lfirst(cell))->table);
}
