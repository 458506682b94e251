/*
 * constants.c
 *		Refuses a partition key that looks up a constant in a table.
 *
 * PostgreSQL calls an immutable function with constant arguments when it creates
 * a partitioned table.  The standby may lack the row that it reads, and a change
 * to that row would leave the stored rows in the wrong partitions.  A key that
 * escapes this check can still be copied: see copy/partition_keys.c.
 *
 * A function's text does not tell whether it reads a table,
 * so the key is simplified here as it would be there, while we watch.
 */
#include "postgres.h"

#include "access/relation.h"
#include "access/transam.h"
#include "catalog/pg_partitioned_table.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "optimizer/optimizer.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "image/image.h"

static bool watching;
static Oid	read_table;

/* One of the application's tables that a query reads, or InvalidOid. */
Oid
tm_table_read_by(QueryDesc *query)
{
	ListCell   *cell;

	foreach(cell, tm_in_helper ? NIL : query->plannedstmt->rtable)
	{
		RangeTblEntry *entry = lfirst(cell);

		if (entry->rtekind == RTE_RELATION && entry->relid >= FirstNormalObjectId && entry->relkind != RELKIND_VIEW)
			return entry->relid;
	}
	return InvalidOid;
}

void
tm_constants_before_query(QueryDesc *query)
{
	if (watching && !OidIsValid(read_table))
		read_table = tm_table_read_by(query);
}

/* The relation cache's copy of the key is simplified already, so this reads the catalog. */
static void
simplify_key(void *rel)
{
	HeapTuple	key = SearchSysCacheCopy1(PARTRELID, ObjectIdGetDatum(RelationGetRelid((Relation) rel)));
	bool		is_plain;
	Datum		stored = SysCacheGetAttr(PARTRELID, key, Anum_pg_partitioned_table_partexprs, &is_plain);
	int			gate;

	if (is_plain)
		return;
	gate = tm_enter_keys_of(rel);
	PushActiveSnapshot(GetTransactionSnapshot());
	watching = true;
	PG_TRY();
	{
		(void) expression_planner(stringToNode(TextDatumGetCString(stored)));
	}
	PG_FINALLY();
	{
		watching = false;
	}
	PG_END_TRY();
	PopActiveSnapshot();
	tm_gate_leave(gate);
}

/* For a replicated partitioned table. */
void
tm_check_key_constants(Oid relid)
{
	Relation	rel = try_relation_open(relid, AccessShareLock);

	if (rel == NULL)
		return;
	read_table = InvalidOid;
	(void) tm_attempt_code(simplify_key, rel);
	relation_close(rel, AccessShareLock);
	if (OidIsValid(read_table))
		tm_refuse(psprintf("the partition key of \"%s\"", get_rel_name(relid)),
				  psprintf("It calls a function with constant arguments that reads \"%s\". The standby, a copy or a restore could find other rows there.",
						   get_rel_name(read_table)),
				  "Write the value into the key, or into the function's body.");
}

/*
 * After a function has been replaced.  Any key may reach it, by way of others.
 * The keys of other roles are passed over: their code must not run as the caller.
 */
void
tm_check_all_key_constants(void)
{
	ListCell   *cell;

	foreach(cell, tm_query_oids("SELECT ARRAY(SELECT partrelid FROM pg_partitioned_table WHERE partexprs IS NOT NULL AND EXISTS ("
								"SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = partrelid AND objsubid = 0 AND refobjid >= $1"
								" AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)))", FirstNormalObjectId))
		if (tm_object_scope(RelationRelationId, lfirst_oid(cell)) == TM_REPLICATED && tm_owns_relation(lfirst_oid(cell)))
			tm_check_key_constants(lfirst_oid(cell));
}
