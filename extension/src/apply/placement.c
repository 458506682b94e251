/*
 * placement.c
 *		Notes the applied rows that this server would look for in another partition.
 *
 * Apply stores a row in the partition that the primary chose.  If the key sorts
 * text, and the twins' C libraries or ICU differ, this server's queries can miss
 * that row.  A failover cannot ask the primary for its library, and has no time
 * for a scan.  So apply tests each new row of such a partition against its bounds.
 *
 * A row that fails is stored all the same, or one table would stop the sync
 * points of the whole fleet.  A note in tidemark.misplaced is committed with it,
 * and no handoff promotes a node that has one without an operator's consent.
 * A read at a sync point prunes no partition of such a table.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/partition.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_partitioned_table.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "utils/builtins.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/xid8.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "image/image.h"
#include "tables/tables.h"

/* The columns of tidemark.misplaced, from 0. */
enum
{
	MISPLACED_TABLE_ID, MISPLACED_NOTED_BY, MISPLACED_NATTS
};

static bool
is_added_function(Oid function, void *arg)
{
	return function >= FirstNormalObjectId;
}

/* Could an expression run anything that is not part of PostgreSQL? */
static bool
calls_added_code(Node *node, void *arg)
{
	if (node == NULL)
		return false;
	return IsA(node, CoerceToDomain) || check_functions_in_node(node, is_added_function, arg) ||
		expression_tree_walker(node, calls_added_code, arg);
}

/* A test of the bounds calls a class's operators, for which the table's owner may lack the right. */
static bool
has_added_operator_class(HeapTuple key)
{
	bool		isnull;
	oidvector  *classes = (oidvector *) DatumGetPointer(SysCacheGetAttr(PARTRELID, key, Anum_pg_partitioned_table_partclass, &isnull));

	for (int i = 0; i < classes->dim1; i++)
		if (classes->values[i] >= FirstNormalObjectId)
			return true;
	return false;
}

/* A list or a hash of a plain column goes by the bytes alone, unless the collation is not deterministic. */
static bool
sorts_by_library(HeapTuple key, bool has_expressions)
{
	bool		isnull;
	oidvector  *collations = (oidvector *) DatumGetPointer(SysCacheGetAttr(PARTRELID, key, Anum_pg_partitioned_table_partcollation, &isnull));
	bool		is_range = ((Form_pg_partitioned_table) GETSTRUCT(key))->partstrat == PARTITION_STRATEGY_RANGE;

	for (int i = 0; i < collations->dim1; i++)
	{
		Oid			collation = collations->values[i];

		if (OidIsValid(collation) && collation != C_COLLATION_OID &&
			(is_range || has_expressions || !get_collation_isdeterministic(collation)))
			return true;
	}
	return false;
}

struct TmBounds
{
	EState	   *state;
	ResultRelInfo *partition;
	bool		runs_code;		/* some key calls what is not part of PostgreSQL */
};

static bool
any_key_sorts_by_library(List *parents, bool *runs_code)
{
	bool		found = false;
	ListCell   *cell;

	foreach(cell, parents)
	{
		HeapTuple	key = SearchSysCacheCopy1(PARTRELID, ObjectIdGetDatum(lfirst_oid(cell)));
		bool		isnull;
		Datum		expressions;

		if (key == NULL)
			return false;
		expressions = SysCacheGetAttr(PARTRELID, key, Anum_pg_partitioned_table_partexprs, &isnull);
		*runs_code |= has_added_operator_class(key) || (!isnull && calls_added_code(stringToNode(TextDatumGetCString(expressions)), NULL));
		found |= sorts_by_library(key, !isnull);
	}
	return found;
}

/* Does the key of this partitioned table sort by a library, or any key above it? */
bool
tm_places_by_library(Oid parent)
{
	return any_key_sorts_by_library(lcons_oid(parent, get_partition_ancestors(parent)), &(bool) {false});
}

/* Gives what tm_is_within_bounds needs, or NULL if no key above this table sorts by a library. */
TmBounds *
tm_begin_bounds(Relation rel)
{
	bool		runs_code = false;
	TmBounds   *bounds;

	if (!rel->rd_rel->relispartition || !any_key_sorts_by_library(get_partition_ancestors(RelationGetRelid(rel)), &runs_code))
		return NULL;
	bounds = palloc(sizeof(TmBounds));
	*bounds = (TmBounds) {CreateExecutorState(), makeNode(ResultRelInfo), runs_code};
	InitResultRelInfo(bounds->partition, rel, 0, NULL, 0);
	return bounds;
}

void
tm_end_bounds(TmBounds *bounds)
{
	FreeExecutorState(bounds->state);
}

typedef struct BoundsTest
{
	TmBounds   *bounds;
	TupleTableSlot *row;
	bool		within;
} BoundsTest;

static void
test_in_gate(void *arg)
{
	BoundsTest *test = arg;
	int			gate = tm_enter_keys_of(test->bounds->partition->ri_RelationDesc);

	test->within = ExecPartitionCheck(test->bounds->partition, test->row, test->bounds->state, false);
	tm_gate_leave(gate);
}

/*
 * An application's function may need what only its own sessions have.  Its error
 * must not stop apply, and leaves the row's place unknown, which counts as wrong.
 * After false, the bounds may only be ended.
 */
bool
tm_is_within_bounds(TmBounds *bounds, TupleTableSlot *row)
{
	BoundsTest	test = {bounds, row, false};

	ResetPerTupleExprContext(bounds->state);
	if (!bounds->runs_code)
		return ExecPartitionCheck(bounds->partition, row, bounds->state, false);
	return tm_attempt_code(test_in_gate, &test) && test.within;
}

/*
 * A verification that finds the table right deletes the notes that it saw at its
 * start, so every transaction makes a new one.  That replaces the table's earlier
 * notes, except those that another lane is deleting: apply never waits here.
 */
void
tm_note_misplaced(int64 table_id, Oid relid)
{
	Relation	notes = table_open(tm_own_relid("misplaced"), RowExclusiveLock);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	TableScanDesc scan = table_beginscan(notes, snapshot, 0, NULL);
	Datum		values[] = {Int64GetDatum(table_id), FullTransactionIdGetDatum(GetTopFullTransactionId())};
	bool		nulls[MISPLACED_NATTS] = {0};
	bool		known = false;
	HeapTuple	tuple;
	ListCell   *cell;

	while ((tuple = heap_getnext(scan, ForwardScanDirection)) != NULL)
	{
		TM_FailureData failure;
		bool		isnull;

		if (DatumGetInt64(heap_getattr(tuple, MISPLACED_TABLE_ID + 1, RelationGetDescr(notes), &isnull)) == table_id)
			known |= table_tuple_delete(notes, &tuple->t_self, GetCurrentCommandId(true), snapshot, InvalidSnapshot,
										false, &failure, false) == TM_Ok;
	}
	table_endscan(scan);
	UnregisterSnapshot(snapshot);
	simple_heap_insert(notes, heap_form_tuple(RelationGetDescr(notes), values, nulls));
	table_close(notes, NoLock);

	/* Stored plans may still prune. */
	if (!known)
		foreach(cell, lappend_oid(get_partition_ancestors(relid), relid))
			CacheInvalidateRelcacheByRelid(lfirst_oid(cell));
}

/* Is there a note of this table, or of a partition below it? */
bool
tm_holds_misplaced(Oid relid)
{
	Relation	notes;
	SysScanDesc scan;
	HeapTuple	tuple;
	bool		found = false;

	if (get_rel_relkind(relid) != RELKIND_PARTITIONED_TABLE && !get_rel_relispartition(relid))
		return false;
	notes = table_open(tm_own_relid("misplaced"), AccessShareLock);
	scan = systable_beginscan(notes, InvalidOid, false, NULL, 0, NULL);
	while (!found && HeapTupleIsValid(tuple = systable_getnext(scan)))
	{
		bool		isnull;
		Oid			noted = tm_table_relid(DatumGetInt64(heap_getattr(tuple, MISPLACED_TABLE_ID + 1, RelationGetDescr(notes), &isnull)));

		found = OidIsValid(noted) && (noted == relid || list_member_oid(get_partition_ancestors(noted), relid));
	}
	systable_endscan(scan);
	table_close(notes, AccessShareLock);
	return found;
}
