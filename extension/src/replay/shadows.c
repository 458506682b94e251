/*
 * shadows.c
 *		Rewrites a table on the standby while the primary does, into a "shadow".
 *
 * A shadow is a table in the schema "tidemark" whose rows lie on disk as those of the
 * rewritten table will.  The agent has it made, filled and indexed, and hashes its rows.
 * If they have the checksum that the table must have after the statement, the batch
 * replays that on empty files, and then gives the table the shadow's.  So nothing rests
 * on when or how the shadow was filled.
 *
 * Like a spare it is a guess.  It is dropped before any change that does not list its
 * build, by each new session, and at a promotion.  It belongs to the extension, so no dump has it.
 */
#include "postgres.h"

#include <signal.h>

#include "access/genam.h"
#include "access/heapam.h"
#include "access/table.h"
#include "access/toast_internals.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/heap.h"
#include "catalog/index.h"
#include "catalog/pg_am.h"
#include "catalog/pg_extension.h"
#include "catalog/toasting.h"
#include "commands/defrem.h"
#include "commands/extension.h"
#include "commands/tablecmds.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "parser/parse_coerce.h"
#include "parser/parse_collate.h"
#include "parser/parse_expr.h"
#include "parser/parse_relation.h"
#include "parser/parse_type.h"
#include "parser/parse_utilcmd.h"
#include "pgstat.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "storage/proc.h"
#include "storage/sinvaladt.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "replay/replay.h"
#include "tables/tables.h"

#define POLL_US			2000
#define PATIENT_POLLS	100

pg_noreturn static void
unsuitable(const char *reason)
{
	ereport(ERROR, (errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("cannot use a shadow: %s", reason)));
}

/* A shadow's name has the number of its build, and then the id of its table. */
int64
tm_build_of_shadow(Oid shadow)
{
	return strtoi64(get_rel_name(shadow) + strlen(TM_SHADOW_PREFIX), NULL, 10);
}

static int64
table_of_shadow(Oid shadow)
{
	return strtoi64(strrchr(get_rel_name(shadow), '_') + 1, NULL, 10);
}

bool
tm_has_shadow(int64 table_id)
{
	ListCell   *cell;

	foreach(cell, tm_guesses(RELKIND_RELATION))
	{
		char	   *name = get_rel_name(lfirst_oid(cell));	/* nothing is locked, so it may be gone */

		if (name != NULL && strtoi64(strrchr(name, '_') + 1, NULL, 10) == table_id)
			return true;
	}
	return false;
}

static Relation
open_shadow(Oid shadow, LOCKMODE mode)
{
	LockRelationOid(shadow, mode);
	if (!list_member_oid(tm_guesses(RELKIND_RELATION), shadow))
		unsuitable("it has been dropped");
	return table_open(shadow, NoLock);
}

/* Whoever else has it for more than a moment is a builder that is no longer wanted, or a vacuum. */
static void
seize(Oid shadow)
{
	LOCKTAG		tag;

	SET_LOCKTAG_RELATION(tag, MyDatabaseId, shadow);
	for (int polls = 0; !ConditionalLockRelationOid(shadow, AccessExclusiveLock); polls++)
	{
		VirtualTransactionId *holders = GetLockConflicts(&tag, AccessExclusiveLock, NULL);
		PGPROC	   *user = VirtualTransactionIdIsValid(holders[0]) ? tm_proc_of(holders[0]) : NULL;
		int			pid = user != NULL ? user->pid : 0;

		/* One that is idle in a transaction would not notice a cancel. */
		if (polls >= PATIENT_POLLS && pid != 0 && tm_local_xid(user) == holders[0].localTransactionId)
			(void) kill(pid, SIGTERM);
		pfree(holders);
		pg_usleep(POLL_US);
		CHECK_FOR_INTERRUPTS();
	}
}

/* The lock on all spares must be held. */
void
tm_drop_shadow(Oid shadow)
{
	seize(shadow);
	deleteDependencyRecordsForClass(RelationRelationId, shadow, ExtensionRelationId, DEPENDENCY_EXTENSION);
	CommandCounterIncrement();
	performDeletion(&(ObjectAddress) {RelationRelationId, shadow, 0}, DROP_CASCADE, PERFORM_DELETION_INTERNAL | PERFORM_DELETION_QUIETLY);
	CommandCounterIncrement();
}

/* A definition is the primary's ALTER TABLE, and then a CREATE INDEX for each index. */
static List *
parse_definition(text *definition)
{
	List	   *parsed = tm_parse_with(text_to_cstring(definition), true);

	if (parsed == NIL || !IsA(linitial_node(RawStmt, parsed)->stmt, AlterTableStmt))
		unsuitable("its definition does not begin with ALTER TABLE");
	return parsed;
}

/* The statement's names are looked up as its table's owner would.  If they then mean something else, the checksum shows that. */
static int
enter_as_owner(Relation rel)
{
	int			gate = tm_gate_enter(rel->rd_rel->relowner);

	tm_gate_take_settings(tm_settings_of_role(rel->rd_rel->relowner, RelationGetNamespace(rel)));
	return gate;
}

/* Gives the table's rows after the statement, and by attnum - 1 what computes each column that it changes.  As ATPrepAlterColumnType. */
static TupleDesc
plan_rewrite(Relation rel, text *definition, Expr ***conversions)
{
	TupleDesc	desc = CreateTupleDescCopy(RelationGetDescr(rel));
	ParseState *parser = make_parsestate(NULL);
	ListCell   *cell;

	*conversions = palloc0(sizeof(Expr *) * desc->natts);
	addNSItemToQuery(parser, addRangeTableEntryForRelation(parser, rel, AccessShareLock, NULL, false, true), false, true, true);
	foreach(cell, ((AlterTableStmt *) linitial_node(RawStmt, parse_definition(definition))->stmt)->cmds)
	{
		AlterTableCmd *command = lfirst(cell);
		ColumnDef  *column = (ColumnDef *) command->def;
		AttrNumber	attnum;
		Form_pg_attribute was;
		Oid			type;
		int32		typmod;
		Node	   *value;

		if (command->subtype != AT_AlterColumnType)
			continue;
		if ((attnum = get_attnum(RelationGetRelid(rel), command->name)) <= 0)
			unsuitable("the table lacks a column");
		was = TupleDescAttr(RelationGetDescr(rel), attnum - 1);
		typenameTypeIdAndMod(NULL, column->typeName, &type, &typmod);
		value = column->raw_default != NULL ? transformExpr(parser, column->raw_default, EXPR_KIND_ALTER_COL_TRANSFORM) :
			(Node *) makeVar(1, attnum, was->atttypid, was->atttypmod, was->attcollation, 0);
		value = coerce_to_target_type(parser, value, exprType(value), type, typmod, COERCION_ASSIGNMENT, COERCE_IMPLICIT_CAST, -1);
		if (value == NULL || contain_volatile_functions(value))
			unsuitable("a column's new values cannot be computed again");
		assign_expr_collations(parser, value);
		(*conversions)[attnum - 1] = (Expr *) value;
		TupleDescInitEntry(desc, attnum, NameStr(was->attname), type, typmod, 0);
		TupleDescInitEntryCollation(desc, attnum, GetColumnDefCollation(NULL, column, type));
	}
	return desc;
}

static bool
have_same_rows(TupleDesc a, TupleDesc b)
{
	bool		same = a->natts == b->natts;

	for (int i = 0; same && i < a->natts; i++)
		same = TupleDescAttr(a, i)->attisdropped == TupleDescAttr(b, i)->attisdropped &&
			(TupleDescAttr(a, i)->attisdropped ||
			 (TupleDescAttr(a, i)->atttypid == TupleDescAttr(b, i)->atttypid && TupleDescAttr(a, i)->atttypmod == TupleDescAttr(b, i)->atttypmod));
	return same;
}

static Datum
options_of(Oid relid)
{
	HeapTuple	row = OidIsValid(relid) ? SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relid)) : NULL;
	bool		isnull = true;
	Datum		options = row != NULL ? SysCacheGetAttr(RELOID, row, Anum_pg_class_reloptions, &isnull) : 0;

	return isnull ? 0 : options;
}

/* A rewrite here would first save the dropped values for reads of the past, and apply would test the rows' places. */
static void
require_plain_rows(Relation rel)
{
	if (rel->rd_rel->relam != HEAP_TABLE_AM_OID)
		unsuitable("the table is no heap");
	if (tm_begin_saving(rel) != NULL)
		unsuitable("the rows hide the values of a dropped column");
	if (tm_begin_bounds(rel) != NULL)
		unsuitable("the partition's bounds sort text");
}

/* make_shadow(number, table_id, definition) */
PG_FUNCTION_INFO_V1(tidemark_make_shadow);
Datum
tidemark_make_shadow(PG_FUNCTION_ARGS)
{
	char	   *name = psprintf(TM_SHADOW_PREFIX INT64_FORMAT "_" INT64_FORMAT, PG_GETARG_INT64(0), PG_GETARG_INT64(1));
	ObjectAddress shadow = {RelationRelationId};
	Relation	rel;
	TupleDesc	desc;
	Expr	  **conversions;
	int			gate;

	tm_begin_guess();
	rel = tm_open_table(PG_GETARG_INT64(1), RowShareLock);
	require_plain_rows(rel);
	if (OidIsValid(get_relname_relid(name, tm_own_schema())))
		tm_drop_shadow(get_relname_relid(name, tm_own_schema()));
	gate = enter_as_owner(rel);
	desc = plan_rewrite(rel, PG_GETARG_TEXT_PP(2), &conversions);
	tm_gate_leave(gate);
	shadow.objectId = heap_create_with_catalog(name, tm_own_schema(), rel->rd_rel->reltablespace, InvalidOid, InvalidOid, InvalidOid,
											   rel->rd_rel->relowner, HEAP_TABLE_AM_OID, desc, NIL, RELKIND_RELATION,
											   RELPERSISTENCE_PERMANENT, false, false, ONCOMMIT_NOOP, options_of(RelationGetRelid(rel)),
											   false, true, true, InvalidOid, NULL);
	CommandCounterIncrement();
	NewRelationCreateToastTable(shadow.objectId, options_of(rel->rd_rel->reltoastrelid));
	recordDependencyOn(&shadow, &(ObjectAddress) {ExtensionRelationId, get_extension_oid("tidemark", false)}, DEPENDENCY_EXTENSION);
	tm_mark_as_spare(shadow.objectId);
	/* The table's policies do not cover the shadow, so no query and no row of pg_stats shows any of it. */
	tm_query("WITH hidden AS (UPDATE pg_class SET relrowsecurity = true, relforcerowsecurity = true WHERE oid = $1) SELECT NULL::text",
			 false, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(shadow.objectId)});
	table_close(rel, NoLock);
	PG_RETURN_OID(shadow.objectId);
}

/* As ATRewriteTable.  The log's other consumers see nothing of it. */
static void
copy_rows(Relation rel, Relation shadow, Expr **conversions)
{
	TupleDesc	desc = RelationGetDescr(shadow);
	EState	   *estate = CreateExecutorState();
	ExprContext *context = GetPerTupleExprContext(estate);
	ExprState **states = palloc0(sizeof(ExprState *) * desc->natts);
	Datum	   *values = palloc0(sizeof(Datum) * desc->natts);
	bool	   *nulls = palloc(sizeof(bool) * desc->natts);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	TmScan	   *scan = tm_scan_pages(rel, snapshot, 0, MaxBlockNumber);
	BulkInsertState bulk = GetBulkInsertState();
	CommandId	command = GetCurrentCommandId(true);
	MemoryContext caller;

	for (int i = 0; i < desc->natts; i++)
		states[i] = ExecPrepareExpr(conversions[i], estate);
	context->ecxt_scantuple = scan->slot;
	caller = MemoryContextSwitchTo(GetPerTupleMemoryContext(estate));
	while (tm_scan_next(scan))
	{
		TmRow		old = tm_row_of(scan->slot);

		for (int i = 0; i < desc->natts; i++)
		{
			nulls[i] = old.nulls[i] || TupleDescAttr(desc, i)->attisdropped;
			values[i] = conversions[i] != NULL ? ExecEvalExpr(states[i], context, &nulls[i]) : old.values[i];
		}
		heap_insert(shadow, heap_form_tuple(desc, values, nulls), command, HEAP_INSERT_SKIP_FSM | HEAP_INSERT_NO_LOGICAL, bulk);
		ResetExprContext(context);
	}
	MemoryContextSwitchTo(caller);
	FreeBulkInsertState(bulk);
	tm_scan_end(scan);
	UnregisterSnapshot(snapshot);
	FreeExecutorState(estate);
}

/* fill_shadow(shadow, definition) */
PG_FUNCTION_INFO_V1(tidemark_fill_shadow);
Datum
tidemark_fill_shadow(PG_FUNCTION_ARGS)
{
	Relation	shadow;
	Relation	rel;
	Expr	  **conversions;
	int			gate;

	tm_be_impatient();
	shadow = open_shadow(PG_GETARG_OID(0), ExclusiveLock);
	rel = tm_open_table(table_of_shadow(PG_GETARG_OID(0)), RowShareLock);
	if (RelationGetNumberOfBlocks(shadow) > 0 || RelationGetIndexList(shadow) != NIL)
		unsuitable("it is filled once, and before it has indexes");
	gate = enter_as_owner(rel);
	if (!have_same_rows(plan_rewrite(rel, PG_GETARG_TEXT_PP(1), &conversions), RelationGetDescr(shadow)))
		unsuitable("the table has changed");
	copy_rows(rel, shadow, conversions);
	tm_gate_leave(gate);
	table_close(rel, NoLock);
	table_close(shadow, NoLock);
	PG_RETURN_VOID();
}

/* index_shadow(shadow, definition).  That the entries are unique is the primary's word. */
PG_FUNCTION_INFO_V1(tidemark_index_shadow);
Datum
tidemark_index_shadow(PG_FUNCTION_ARGS)
{
	Oid			relid = PG_GETARG_OID(0);
	Relation	shadow;
	Oid			owner;
	ListCell   *cell;

	tm_be_impatient();
	shadow = open_shadow(relid, ShareLock);
	owner = shadow->rd_rel->relowner;
	table_close(shadow, NoLock);
	for_each_from(cell, parse_definition(PG_GETARG_TEXT_PP(1)), 1)
	{
		IndexStmt  *statement = (IndexStmt *) lfirst_node(RawStmt, cell)->stmt;
		int			gate;

		if (!IsA(statement, IndexStmt))
			unsuitable("its definition does not go on with CREATE INDEX");
		tm_adapt_tablespaces((Node *) statement);
		statement->unique = statement->concurrent = false;
		statement->idxname = NULL;
		gate = tm_gate_enter(owner);
		(void) tm_fix_settings();
		(void) tm_define_built_index(relid, transformIndexStmt(relid, statement, ""));
		tm_gate_leave(gate);
		CommandCounterIncrement();
	}
	PG_RETURN_VOID();
}

/* The table itself is not needed for this, and a batch may soon want it. */
static void
open_images(FunctionCallInfo fcinfo, TmImageStream *stream)
{
	TmIdentity *identity = tm_identity_of(RelationGetRelid(stream->rel));

	table_close(stream->rel, AccessShareLock);
	stream->rel = open_shadow(PG_GETARG_OID(1), AccessShareLock);
	if (identity == NULL || identity->id != table_of_shadow(PG_GETARG_OID(1)))
		unsuitable("it is another table's");
	stream->scan = tm_scan_as(stream->rel, RegisterSnapshot(GetActiveSnapshot()),
							  &(TmForm) {RelationGetDescr(stream->rel), tm_layout_under(stream->rel, identity)});
	stream->next = tm_next_stored_image;
	stream->arg = stream->scan;
}

/* shadow_images(table_id, shadow) */
PG_FUNCTION_INFO_V1(tidemark_shadow_images);
Datum
tidemark_shadow_images(PG_FUNCTION_ARGS)
{
	tm_be_impatient();
	return tm_return_deltas(fcinfo, open_images);
}

/* vacate_for_shadow(term, table_id).  The caller must go on to adopt the shadow, or roll back. */
PG_FUNCTION_INFO_V1(tidemark_vacate_for_shadow);
Datum
tidemark_vacate_for_shadow(PG_FUNCTION_ARGS)
{
	int			level = tm_fix_settings();
	Relation	rel;

	tm_hold_term(PG_GETARG_INT64(0));
	tm_lock_spares();
	rel = tm_open_table(PG_GETARG_INT64(1), AccessExclusiveLock);
	require_plain_rows(rel);
	if (!tm_renew_files(rel))
		unsuitable("the table has an invalid index");
	table_close(rel, NoLock);
	tm_restore_settings(level);
	PG_RETURN_VOID();
}

/* Gives the indexes that found no file. */
static List *
take_indexes(Relation rel, Relation shadow)
{
	List	   *offered = RelationGetIndexList(shadow);
	List	   *left = NIL;
	ListCell   *wanted;
	ListCell   *cell;

	foreach(wanted, RelationGetIndexList(rel))
	{
		Relation	index = index_open(lfirst_oid(wanted), AccessExclusiveLock);
		Oid			match = InvalidOid;

		if (!index->rd_index->indisvalid)
			unsuitable("the table has an invalid index");
		foreach(cell, offered)
		{
			Relation	other = index_open(lfirst_oid(cell), AccessExclusiveLock);

			if (tm_have_same_entries(index, other))
				match = lfirst_oid(cell);
			index_close(other, NoLock);
		}
		index_close(index, NoLock);
		offered = list_delete_oid(offered, match);
		if (OidIsValid(match))
			tm_swap_storage(lfirst_oid(wanted), match);
		else
			left = lappend_oid(left, lfirst_oid(wanted));
	}
	return left;
}

/* Stored values point to their TOAST table by its OID, so the TOAST tables themselves change hands. */
static void
take_heap(Oid relid, Oid toast, Oid shadow, Oid shadows_toast)
{
	tm_swap_storage(relid, shadow);
	if (OidIsValid(toast))
		changeDependencyFor(RelationRelationId, toast, RelationRelationId, relid, shadow);
	if (OidIsValid(shadows_toast))
		changeDependencyFor(RelationRelationId, shadows_toast, RelationRelationId, shadow, relid);
	CommandCounterIncrement();
	tm_drop_shadow(shadow);
	if (OidIsValid(shadows_toast))
	{
		RenameRelationInternal(shadows_toast, psprintf("pg_toast_%u", relid), true, false);
		RenameRelationInternal(toast_get_valid_index(shadows_toast, AccessShareLock), psprintf("pg_toast_%u_index", relid), true, true);
		CommandCounterIncrement();
	}
}

/* adopt_shadow(term, table_id, shadow, new_rows).  The last is only for the counts by which autovacuum goes. */
PG_FUNCTION_INFO_V1(tidemark_adopt_shadow);
Datum
tidemark_adopt_shadow(PG_FUNCTION_ARGS)
{
	Relation	rel;
	Relation	shadow;
	Oid			shadows_toast;
	List	   *unbuilt;
	int			gate;

	tm_hold_term(PG_GETARG_INT64(0));
	tm_lock_spares();
	rel = tm_open_table(PG_GETARG_INT64(1), AccessExclusiveLock);
	seize(PG_GETARG_OID(2));
	shadow = open_shadow(PG_GETARG_OID(2), AccessExclusiveLock);
	if (RelationGetNumberOfBlocks(rel) > 0 || !have_same_rows(RelationGetDescr(rel), RelationGetDescr(shadow)) ||
		rel->rd_rel->relam != shadow->rd_rel->relam || rel->rd_rel->reltablespace != shadow->rd_rel->reltablespace ||
		rel->rd_rel->relowner != shadow->rd_rel->relowner)
		unsuitable("the statement has left another table than was expected");

	gate = tm_enter_code_of(rel);
	unbuilt = take_indexes(rel, shadow);
	tm_gate_leave(gate);
	shadows_toast = shadow->rd_rel->reltoastrelid;
	table_close(shadow, NoLock);
	take_heap(RelationGetRelid(rel), rel->rd_rel->reltoastrelid, PG_GETARG_OID(2), shadows_toast);
	tm_build_some_indexes(rel, unbuilt);
	pgstat_count_heap_insert(rel, PG_GETARG_INT64(3));
	table_close(rel, NoLock);
	PG_RETURN_VOID();
}
