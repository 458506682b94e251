/*
 * sequences.c
 *		Shows a standby's sequences where the primary's stood.
 *
 * A standby sets its sequences only when it is promoted, because setval() cannot be
 * undone with a batch.  But pg_dump writes what it reads there, and a database that is
 * restored from that dump must not give out the ids that its rows already have.
 *
 * Each batch's summary has the primary's samples of the sequences that have moved.  So a
 * query that reads a sequence is given the position from the newest batch in its snapshot:
 * the one that "tidemark restore" would set.  The sequence itself stays as it is, and so
 * this works on a replica too.
 *
 * There are three ways to read one.  A scan of the relation has its row replaced.  The
 * planner puts functions of ours in the place of pg_sequence_last_value(), which the view
 * pg_sequences calls, and of pg_get_sequence_data(), which pg_dump calls from version 18 on.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/tableam.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_sequence.h"
#include "catalog/pg_type.h"
#include "commands/sequence.h"
#include "executor/executor.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/hsearch.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "node/node.h"
#include "past/past.h"
#include "tables/tables.h"

/* The fields of SequenceSummary in internal/wire/history.proto, by their numbers.  Range in internal/history says what they mean. */
typedef enum Field
{
	ID = 1, LOW, HIGH, LAST, RECENT_LOW, RECENT_HIGH, SINCE, LAST_TAKEN, UNCALLED, FORMER_LOW, FORMER_HIGH, FORMER_TAKEN, FIELDS
} Field;

#define SUMMARY_SEQUENCES 2

typedef struct Range
{
	int64		id;				/* the key */
	uint64		fields[FIELDS];
} Range;

typedef struct Position
{
	int64		value;
	bool		called;
} Position;

typedef struct Bytes
{
	const uint8 *at;
	const uint8 *end;
} Bytes;

/* pg_dump reads every sequence with one snapshot, so the ranges at a batch are kept until the transaction ends. */
static struct
{
	LocalTransactionId transaction;
	int64		u;
	HTAB	   *ranges;
}			known;

static Bytes
take(Bytes *bytes, uint64 count)
{
	if (count > bytes->end - bytes->at)
		ereport(ERROR,
				(errcode(ERRCODE_DATA_CORRUPTED),
				 errmsg("cannot parse the summary of a batch"),
				 errhint("The node's own records are damaged. Run \"tidemark recopy\" for this node.")));
	bytes->at += count;
	return (Bytes) {bytes->at - count, bytes->at};
}

static uint64
take_varint(Bytes *bytes)
{
	uint64		value = 0;
	uint8		byte = 0x80;

	for (int shift = 0; (byte & 0x80) != 0 && shift < 64; shift += 7)
	{
		byte = *take(bytes, 1).at;
		value |= (uint64) (byte & 0x7f) << shift;
	}
	return value;
}

/* Takes a field of a protocol buffer, and gives its number.  It holds either a number or bytes. */
static uint64
take_field(Bytes *message, uint64 *number, Bytes *content)
{
	uint64		tag = take_varint(message);
	int			type = tag & 7;

	*number = type == 0 || type == 2 ? take_varint(message) : 0;
	*content = take(message, type == 2 ? *number : type == 1 ? 8 : type == 5 ? 4 : 0);
	for (int i = 0; type == 1 && i < 8; i++)
		*number |= (uint64) content->at[i] << (8 * i);
	return tag >> 3;
}

/* A range from a later batch stays. */
static void
add_ranges(HTAB *ranges, bytea *summary)
{
	Bytes		message = {(uint8 *) VARDATA_ANY(summary), (uint8 *) VARDATA_ANY(summary) + VARSIZE_ANY_EXHDR(summary)};

	while (message.at < message.end)
	{
		Range		range = {0};
		Range	   *entry;
		uint64		number;
		Bytes		sequence;
		Bytes		unused;
		bool		found;

		if (take_field(&message, &number, &sequence) != SUMMARY_SEQUENCES)
			continue;
		while (sequence.at < sequence.end)
		{
			uint64		field = take_field(&sequence, &number, &unused);

			if (field < FIELDS)
				range.fields[field] = number;
		}
		range.id = range.fields[ID];
		entry = hash_search(ranges, &range.id, HASH_ENTER, &found);
		if (!found)
			*entry = range;
	}
}

/* Reads the summaries from the snapshot's newest back to one that is full. */
static void
load_ranges(Snapshot snapshot)
{
	Relation	rel = table_open(tm_own_relid("batches"), AccessShareLock);
	Relation	index = index_open(tm_own_relid("batches_pkey"), AccessShareLock);
	SysScanDesc scan = systable_beginscan_ordered(rel, index, snapshot, 0, NULL);
	HeapTuple	row = systable_getnext_ordered(scan, BackwardScanDirection);
	int64		u = row != NULL ? *(int64 *) GETSTRUCT(row) : 0;

	if (known.transaction != tm_local_xid(MyProc) || known.u != u)
	{
		if (known.transaction == tm_local_xid(MyProc))
			hash_destroy(known.ranges);
		known.transaction = InvalidLocalTransactionId;
		known.ranges = hash_create("tidemark sequence ranges", 64,
								   &(HASHCTL) {.keysize = sizeof(int64),.entrysize = sizeof(Range),.hcxt = TopTransactionContext},
								   HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
		for (; row != NULL; row = systable_getnext_ordered(scan, BackwardScanDirection))
		{
			bool		isnull;
			Datum		summary = heap_getattr(row, get_attnum(RelationGetRelid(rel), "summary"), RelationGetDescr(rel), &isnull);

			if (!isnull)
				add_ranges(known.ranges, DatumGetByteaPP(summary));
			if (DatumGetBool(heap_getattr(row, get_attnum(RelationGetRelid(rel), "is_full"), RelationGetDescr(rel), &isnull)))
				break;
		}
		known.transaction = tm_local_xid(MyProc);
		known.u = u;
	}
	systable_endscan_ordered(scan);
	index_close(index, AccessShareLock);
	table_close(rel, AccessShareLock);
}

static int64
signed_field(const Range *range, Field field)
{
	return (int64) (range->fields[field] >> 1) ^ -(int64) (range->fields[field] & 1);
}

static Position
position_in(const Range *range, Field field)
{
	int			bit = field < UNCALLED ? field - LOW : field - FORMER_LOW + (RECENT_HIGH - LOW + 1);
	int64		value = signed_field(range, field);

	if (field >= LAST && field <= RECENT_HIGH)
		value = (int64) ((uint64) signed_field(range, HIGH) - (uint64) value);
	return (Position) {value, (range->fields[UNCALLED] >> bit & 1) == 0};
}

/* The furthest that the sequence may have been at batch u, as Range.at and sequenceStands in internal/history work it out. */
static Position
furthest(const Range *range, int64 u, Form_pg_sequence definition)
{
	bool		rises = definition->seqincrement > 0;
	int64		since = range->fields[SINCE];
	int64		last_taken = since + signed_field(range, LAST_TAKEN);
	int64		former_taken = range->fields[FORMER_TAKEN];
	Position	last = position_in(range, LAST);
	Position	former = position_in(range, rises ? FORMER_HIGH : FORMER_LOW);

	if (definition->seqcycle)
	{
		bool		former_counts = former_taken != 0 && (former_taken > u || last_taken == 0);
		bool		former_is_further = former.value == last.value ? former.called : (former.value > last.value) == rises;

		return former_counts && former_is_further ? former : last;
	}
	if (since == 0 || since > u)
		return position_in(range, rises ? HIGH : LOW);
	return last_taken != 0 && last_taken <= u ? last : position_in(range, rises ? RECENT_HIGH : RECENT_LOW);
}

/* False if the sequence's own position is the one to show. */
static bool
find_position(Oid relid, Snapshot snapshot, Position *position)
{
	TmIdentity *identity = tm_shows_applied_rows(snapshot) ? tm_identity_of(relid) : NULL;
	int64		id;
	Range	   *range;
	HeapTuple	row;
	Form_pg_sequence definition;
	int64		within;

	if (identity == NULL)
		return false;
	id = identity->id;
	load_ranges(snapshot);
	range = hash_search(known.ranges, &id, HASH_FIND, NULL);
	row = SearchSysCacheCopy1(SEQRELID, ObjectIdGetDatum(relid));
	if (range == NULL || row == NULL)
		return false;
	definition = (Form_pg_sequence) GETSTRUCT(row);
	*position = furthest(range, known.u, definition);
	within = Min(Max(position->value, definition->seqmin), definition->seqmax);
	*position = (Position) {within, position->called || within != position->value};
	return true;
}

/* A sequence has one row, so a scan that has found it finds nothing more. */
static TupleTableSlot *
next_row(ScanState *scan)
{
	Relation	rel = scan->ss_currentRelation;
	Snapshot	snapshot = scan->ps.state->es_snapshot;
	TupleTableSlot *slot = scan->ss_ScanTupleSlot;
	Position	position;

	if (scan->ss_currentScanDesc == NULL)
		scan->ss_currentScanDesc = table_beginscan(rel, snapshot, 0, NULL);
	if (!table_scan_getnextslot(scan->ss_currentScanDesc, scan->ps.state->es_direction, slot))
		return NULL;
	if (find_position(RelationGetRelid(rel), snapshot, &position))
	{
		HeapTuple	row = ExecCopySlotHeapTuple(slot);

		((Form_pg_sequence_data) GETSTRUCT(row))->last_value = position.value;
		((Form_pg_sequence_data) GETSTRUCT(row))->is_called = position.called;
		ExecForceStoreHeapTuple(row, slot, true);
	}
	return slot;
}

static bool
always(ScanState *scan, TupleTableSlot *slot)
{
	return true;
}

static TupleTableSlot *
scan_sequence(PlanState *state)
{
	return ExecScan((ScanState *) state, next_row, always);
}

static bool
take_over_scans(PlanState *state, void *unused)
{
	if (IsA(state, SeqScanState) && ((ScanState *) state)->ss_currentRelation->rd_rel->relkind == RELKIND_SEQUENCE)
		ExecSetExecProcNode(state, scan_sequence);
	return planstate_tree_walker(state, take_over_scans, NULL);
}

void
tm_sequences_after_start(QueryDesc *query)
{
	ListCell   *cell;

	foreach(cell, query->plannedstmt->rtable)
		if (((RangeTblEntry *) lfirst(cell))->relkind == RELKIND_SEQUENCE && !tm_internal)
		{
			take_over_scans(query->planstate, NULL);
			break;
		}
}

/* PostgreSQL's own function has locked the sequence, and may have given NULL because the caller lacks a right. */
static bool
find_position_for_caller(Oid relid, AclMode rights, Position *position)
{
	if (tm_internal || get_rel_relkind(relid) != RELKIND_SEQUENCE || pg_class_aclcheck(relid, GetUserId(), rights) != ACLCHECK_OK)
		return false;
	tm_before_reading(relid, GetActiveSnapshot());
	return find_position(relid, GetActiveSnapshot(), position);
}

PG_FUNCTION_INFO_V1(tidemark_sequence_last_value);
Datum
tidemark_sequence_last_value(PG_FUNCTION_ARGS)
{
	Datum		own = pg_sequence_last_value(fcinfo);
	Position	position;

	if (!find_position_for_caller(PG_GETARG_OID(0), ACL_SELECT | ACL_USAGE, &position))
		return own;
	fcinfo->isnull = !position.called;
	PG_RETURN_INT64(position.value);
}

PG_FUNCTION_INFO_V1(tidemark_sequence_data);
Datum
tidemark_sequence_data(PG_FUNCTION_ARGS)
{
	Datum		own;
	TupleDesc	columns;
	Position	position;

	if (!OidIsValid(TM_GET_SEQUENCE_DATA) || get_call_result_type(fcinfo, NULL, &columns) != TYPEFUNC_COMPOSITE)
		ereport(ERROR,
				(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				 errmsg("this version of PostgreSQL has no pg_get_sequence_data()")));
	own = OidFunctionCall1(TM_GET_SEQUENCE_DATA, PG_GETARG_DATUM(0));
	if (!find_position_for_caller(PG_GETARG_OID(0), ACL_SELECT, &position))
		return own;
	PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns),
													  (Datum[]) {Int64GetDatum(position.value), BoolGetDatum(position.called)},
													  (bool[]) {false, false})));
}

/* The planner shows this every call.  A plan may outlive a handoff, so it is replaced on either side. */
void
tm_redirect_sequence_call(FuncExpr *call)
{
	const char *name = call->funcid == F_PG_SEQUENCE_LAST_VALUE ? "sequence_last_value" :
		call->funcid == TM_GET_SEQUENCE_DATA ? "sequence_data" : NULL;
	Oid			argument = REGCLASSOID;
	Oid			ours;

	if (likely(name == NULL) || tm_internal || tm_in_gate())
		return;
	ours = GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum(name),
						   PointerGetDatum(buildoidvector(&argument, 1)), ObjectIdGetDatum(tm_own_schema()));
	if (!OidIsValid(ours) || tm_function_aclcheck(call->funcid, GetUserId(), ACL_EXECUTE) != ACLCHECK_OK)
		return;
	/* Our functions may have been revoked.  That must not hinder a primary, and must not make a standby show old positions. */
	if (tm_function_aclcheck(ours, GetUserId(), ACL_EXECUTE) == ACLCHECK_OK || tm_shows_applied_rows(NULL))
		call->funcid = ours;
}

static bool
redirect_in_expression(Node *node, void *unused)
{
	if (node == NULL)
		return false;
	if (IsA(node, FuncExpr))
		tm_redirect_sequence_call((FuncExpr *) node);
	return expression_tree_walker(node, redirect_in_expression, NULL);
}

static void redirect_in_plans(List *plans);

/* The calls are volatile, so none is in the condition of an index, or in a key by which rows are joined. */
static void
redirect_in_plan(Plan *plan)
{
	List	   *expressions = list_make2(plan->targetlist, plan->qual);
	List	   *children = list_make2(plan->lefttree, plan->righttree);

	check_stack_depth();
	switch (nodeTag(plan))
	{
		case T_NestLoop:
		case T_MergeJoin:
		case T_HashJoin:
			expressions = lappend(expressions, ((Join *) plan)->joinqual);
			break;
		case T_Result:
			expressions = lappend(expressions, ((Result *) plan)->resconstantqual);
			break;
		case T_FunctionScan:
			expressions = lappend(expressions, ((FunctionScan *) plan)->functions);
			break;
		case T_TableFuncScan:
			expressions = lappend(expressions, ((TableFuncScan *) plan)->tablefunc);
			break;
		case T_ValuesScan:
			expressions = lappend(expressions, ((ValuesScan *) plan)->values_lists);
			break;
		case T_SampleScan:
			expressions = lappend(expressions, ((SampleScan *) plan)->tablesample);
			break;
		case T_Limit:
			expressions = list_concat(expressions, list_make2(((Limit *) plan)->limitOffset, ((Limit *) plan)->limitCount));
			break;
		case T_WindowAgg:
			expressions = list_concat(expressions, list_make2(((WindowAgg *) plan)->startOffset, ((WindowAgg *) plan)->endOffset));
			break;
		case T_ModifyTable:
			expressions = list_concat(expressions, list_make4(((ModifyTable *) plan)->returningLists, ((ModifyTable *) plan)->onConflictSet,
															  ((ModifyTable *) plan)->onConflictWhere, ((ModifyTable *) plan)->mergeActionLists));
			break;
		case T_SubqueryScan:
			children = lappend(children, ((SubqueryScan *) plan)->subplan);
			break;
		case T_Append:
			children = list_concat(children, ((Append *) plan)->appendplans);
			break;
		case T_MergeAppend:
			children = list_concat(children, ((MergeAppend *) plan)->mergeplans);
			break;
		case T_CustomScan:
			children = list_concat(children, ((CustomScan *) plan)->custom_plans);
			break;
		default:
			break;
	}
	(void) redirect_in_expression((Node *) expressions, NULL);
	redirect_in_plans(children);
}

static void
redirect_in_plans(List *plans)
{
	ListCell   *cell;

	foreach(cell, plans)
		if (lfirst(cell) != NULL)
			redirect_in_plan(lfirst(cell));
}

/* The planner inlines SQL functions after its hook has seen the query.  It lists each among the things that the plan depends on. */
void
tm_redirect_inlined_sequence_calls(PlannedStmt *planned)
{
	if (planned->invalItems == NIL || tm_internal || tm_in_gate())
		return;
	redirect_in_plan(planned->planTree);
	redirect_in_plans(planned->subplans);
}
