/*
 * unlogged.c
 *		Keeps the large values that an update leaves alone out of the WAL.
 *
 * Under REPLICA IDENTITY FULL an update reads every out-of-line value of its old
 * row, and logs it.  Under the identity of an index it logs only that index's
 * columns, and it takes their list from this process's relation cache.  So for
 * the update of one row, the cache is given a list of all columns but those
 * values.  The decoder finds such a column NULL in the old row and unlogged in
 * the new one, and omits it.
 *
 * Whatever passes this file by, or rebuilds the cache's entry meanwhile, logs the
 * whole row.  But the list must never outlast its row, since a delete would use
 * it too.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/htup_details.h"
#include "access/sysattr.h"
#include "access/xact.h"
#include "catalog/pg_publication.h"
#include "executor/executor.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
#include "replication/slot.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"

#include "image/image.h"
#include "tables/tables.h"

static Relation narrowed;		/* the table that has such a list now */

void
tm_restore_identity(void)
{
	if (narrowed != NULL && narrowed->rd_rel->relreplident == REPLICA_IDENTITY_INDEX)
	{
		narrowed->rd_rel->relreplident = REPLICA_IDENTITY_FULL;
		bms_free(narrowed->rd_idattr);
		narrowed->rd_idattr = NULL;
	}
	narrowed = NULL;
}

/* Tells without printing a value that its text is not large, in any encoding. */
static bool
is_surely_small(TmColumn *column, Datum value)
{
	switch (column->type)
	{
		case BOOLOID:
		case INT2OID:
		case INT4OID:
		case INT8OID:
		case UUIDOID:
		case DATEOID:
		case TIMESTAMPOID:
		case TIMESTAMPTZOID:
			return true;
		case TEXTOID:
		case VARCHAROID:
		case BPCHAROID:
		case BYTEAOID:
			return toast_raw_datum_size(value) <= TM_LARGE_ABOVE / MAX_CONVERSION_GROWTH;
		default:
			return type_is_enum(column->type);
	}
}

/* Two out-of-line values are compared by their pointers. */
static bool
is_same(TmColumn *column, TmRow old, TmRow new)
{
	int			i = column->index;

	return !old.nulls[i] && !new.nulls[i] && datumIsEqual(old.values[i], new.values[i], column->byval, column->typlen);
}

/* Lists by their indexes the out-of-line values that the decoder would omit anyway. */
static Bitmapset *
needless_values(TmLayout *layout, TmRow old, TmRow new)
{
	Bitmapset  *needless = NULL;

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
	{
		Datum		value = old.values[column->index];
		bool		same = is_same(column, old, new);

		if (column->in_binding && !(same && is_surely_small(column, value)))
			return NULL;
		if (same && tm_is_surely_large(column, value) && VARATT_IS_EXTERNAL_ONDISK(DatumGetPointer(value)))
			needless = bms_add_member(needless, column->index);
	}
	return needless;
}

/*
 * Other readers of the WAL see FULL in the catalog, and may rely on it.  A slot
 * that is made later does not decode a transaction that has its id by now.  A
 * publication also counts, since its slot may be on a replica.
 */
static bool
has_other_readers(Relation rel)
{
	PublicationDesc published;
	bool		found = false;

	(void) GetCurrentTransactionId();
	LWLockAcquire(ReplicationSlotControlLock, LW_SHARED);
	for (int i = 0; !found && i < max_replication_slots; i++)
	{
		ReplicationSlot *slot = &ReplicationSlotCtl->replication_slots[i];

		found = slot->in_use && slot->data.database == MyDatabaseId && strcmp(NameStr(slot->data.plugin), "tidemark") != 0;
	}
	LWLockRelease(ReplicationSlotControlLock);
	RelationBuildPublicationDesc(rel, &published);
	return found || published.pubactions.pubupdate;
}

/* Call it just before the row is updated, within a query and in memory that is freed for each row.  Call tm_restore_identity() just after. */
void
tm_narrow_identity(Relation rel, TupleTableSlot *old, TupleTableSlot *new)
{
	TmLayout   *layout;
	Bitmapset  *needless;
	Bitmapset  *logged;
	MemoryContext caller;

	tm_restore_identity();
	if (!TTS_IS_BUFFERTUPLE(old) || !HeapTupleHasExternal(ExecFetchSlotHeapTuple(old, false, NULL)) ||
		rel->rd_rel->relreplident != REPLICA_IDENTITY_FULL || !tm_has_registry() || (layout = tm_layout(rel)) == NULL || !layout->has_binding)
		return;
	needless = needless_values(layout, tm_row_of(old), tm_row_of(new));

	/* Asking for the key fills the cache's lists, which would otherwise be made anew over ours. */
	if (needless == NULL || has_other_readers(rel) || RelationGetIndexAttrBitmap(rel, INDEX_ATTR_BITMAP_PRIMARY_KEY) == NULL)
		return;

	/* An old row is logged only if its identity changes.  A reference to the whole row always counts as changed. */
	logged = bms_make_singleton(InvalidAttrNumber - FirstLowInvalidHeapAttributeNumber);
	for (int i = 0; i < RelationGetNumberOfAttributes(rel); i++)
		if (!old->tts_isnull[i] && !bms_is_member(i, needless))
			logged = bms_add_member(logged, i + 1 - FirstLowInvalidHeapAttributeNumber);
	caller = MemoryContextSwitchTo(CacheMemoryContext);
	rel->rd_idattr = bms_copy(logged);
	MemoryContextSwitchTo(caller);
	rel->rd_rel->relreplident = REPLICA_IDENTITY_INDEX;
	narrowed = rel;
}

/* A trigger that comes before the update has locked the row, and may have found a newer version than the query did. */
static TupleTableSlot *
row_to_replace(ResultRelInfo *target)
{
	if (target->ri_TrigDesc != NULL && target->ri_TrigDesc->trig_update_before_row)
		return target->ri_TrigOldSlot;
	return target->ri_onConflict != NULL ? target->ri_onConflict->oc_Existing : target->ri_oldTupleSlot;
}

static Datum
before_update(ExprState *state, ExprContext *context, bool *is_null)
{
	ResultRelInfo *target = state->evalfunc_private;
	TupleTableSlot *old = row_to_replace(target);

	/* A row that a trigger moves meets this condition as it is inserted, and an insert has no use for the identity. */
	if (!TupIsNull(old))
		tm_narrow_identity(target->ri_RelationDesc, old, context->ecxt_scantuple);
	*is_null = false;
	return BoolGetDatum(true);
}

static Datum
after_update(ExprState *state, ExprContext *context, bool *is_null)
{
	tm_restore_identity();
	*is_null = false;
	return BoolGetDatum(true);
}

/*
 * PostgreSQL has no hook for a row.  But it checks the conditions of row security
 * just before it updates one, and those of views just after.  So we add one of each.
 */
static void
add_condition(ResultRelInfo *target, WCOKind kind, ExprStateEvalFunc evaluate)
{
	WithCheckOption *condition = makeNode(WithCheckOption);
	ExprState  *state = makeNode(ExprState);

	condition->kind = kind;
	state->flags = EEO_FLAG_IS_QUAL;
	state->evalfunc = evaluate;
	state->evalfunc_private = target;
	target->ri_WithCheckOptions = lappend(list_copy(target->ri_WithCheckOptions), condition);	/* the list is the plan's */
	target->ri_WithCheckOptionExprs = lappend(target->ri_WithCheckOptionExprs, state);
}

/*
 * An update that finds its row gone ends without the second condition.  So the
 * query must delete nothing, neither in another part nor to move a row between
 * partitions.  A trigger can move a row too, but locks it first.
 */
static ModifyTableState *
lone_update(QueryDesc *query)
{
	List	   *parts = query->estate->es_auxmodifytables;
	bool		is_on_top = IsA(query->planstate, ModifyTableState);
	ModifyTableState *part;
	ModifyTable *plan;

	if (list_length(parts) + is_on_top != 1)
		return NULL;
	part = is_on_top ? (ModifyTableState *) query->planstate : linitial(parts);
	plan = (ModifyTable *) part->ps.plan;
	return (plan->operation == CMD_UPDATE && !plan->partColsUpdated) || plan->onConflictAction == ONCONFLICT_UPDATE ? part : NULL;
}

static void
add_conditions(ModifyTableState *update)
{
	MemoryContext caller = MemoryContextSwitchTo(update->ps.state->es_query_cxt);

	for (ResultRelInfo *target = update->resultRelInfo; target < update->resultRelInfo + update->mt_nrels; target++)
		if (OidIsValid(target->ri_RelationDesc->rd_rel->reltoastrelid))
		{
			add_condition(target, WCO_RLS_UPDATE_CHECK, before_update);
			add_condition(target, WCO_VIEW_CHECK, after_update);
		}
	MemoryContextSwitchTo(caller);
}

void
tm_unlogged_run_query(ExecutorRun_hook_type run, TM_EXECUTOR_RUN_PARAMETERS)
{
	ModifyTableState *update = lone_update(query);

	tm_restore_identity();		/* a constraint or an index has called a function */
	if (update != NULL)
		add_conditions(update);
	PG_TRY();
	{
		run(TM_EXECUTOR_RUN_ARGUMENTS);
	}
	PG_FINALLY();
	{
		tm_restore_identity();
	}
	PG_END_TRY();
}

/* An update in a WITH query may run only now. */
void
tm_unlogged_finish_query(ExecutorFinish_hook_type run, QueryDesc *query)
{
	PG_TRY();
	{
		run(query);
	}
	PG_FINALLY();
	{
		tm_restore_identity();
	}
	PG_END_TRY();
}
