/*
 * rewrites.c
 *		Saves a table's dropped values before something erases them all.
 *
 * Reads of the past need the values that DROP COLUMN has hidden in a table's rows:
 * see apply/dropped.c.  VACUUM FULL, CLUSTER and an ALTER TABLE that rewrites the
 * table leave them out.  Each of those begins by creating a new heap, so that is
 * where we step in.  It costs one more pass over the table.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "past/past.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_save_dropped_values);

static object_access_hook_type next_object_access;

/* Of the tables with dropped values that the schema change in replay may alter, as they were before it. */
static List *forms;

static void
forget_forms(void *arg)
{
	forms = NIL;
}

void
tm_before_altering(int64 table_id)
{
	Relation	rel = tm_try_open_table(table_id, RowShareLock);
	MemoryContextCallback *callback;

	if (rel == NULL)
		return;
	if (tm_begin_saving(rel) != NULL)
	{
		callback = palloc0(sizeof(MemoryContextCallback));
		callback->func = forget_forms;
		MemoryContextRegisterResetCallback(CurrentMemoryContext, callback);
		forms = lappend(forms, tm_form_of(rel));
	}
	table_close(rel, RowShareLock);
}

void
tm_after_altering(void)
{
	ListCell   *cell;

	foreach(cell, forms)
	{
		Relation	rel = tm_try_open_table(((TmForm *) lfirst(cell))->layout->id, RowShareLock);

		if (rel == NULL)
			continue;
		if (!tm_can_blank_dropped_values(rel))
		{
			LockRelationOid(RelationGetRelid(rel), AccessExclusiveLock);
			tm_save_all_dropped_values(rel, NULL);
		}
		table_close(rel, RowShareLock);
	}
	forms = NIL;
}

/* ALTER TABLE changes a column's type in the catalog first, and in the rows later. */
static bool
has_altered_column(Relation rel)
{
	for (int attnum = 1; attnum <= RelationGetNumberOfAttributes(rel); attnum++)
	{
		HeapTuple	tuple = SearchSysCacheCopyAttNum(RelationGetRelid(rel), attnum);

		if (tuple != NULL && TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(tuple->t_data)))
			return true;
	}
	return false;
}

static void
save_values(Relation rel, bool for_rewrite)
{
	TmSaver    *saver = tm_begin_saving(rel);
	TmForm	   *form = NULL;
	ListCell   *cell;

	if (saver == NULL)
		return;
	foreach(cell, forms)
		if (((TmForm *) lfirst(cell))->layout->id == tm_require_layout(rel)->id)
			form = lfirst(cell);
	if (for_rewrite && form == NULL && has_altered_column(rel))
		tm_lose_dropped_values(rel, saver); /* an operator is altering the standby's table */
	else
		tm_save_all_dropped_values(rel, form);
}

/* save_dropped_values(id), for a table or for files that are set aside */
Datum
tidemark_save_dropped_values(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_try_open_table(PG_GETARG_INT64(0), AccessShareLock);

	if (rel != NULL)
	{
		LockRelationOid(RelationGetRelid(rel), AccessExclusiveLock);
		if (RelationGetNamespace(rel) == tm_own_schema())
			tm_save_all_dropped_values(rel, NULL);
		else
			save_values(rel, false);
		table_close(rel, NoLock);
	}
	PG_RETURN_VOID();
}

static bool
keeps_history(void)
{
	Datum		side;

	return OidIsValid(get_relname_relid("dropped_columns_pkey", tm_own_schema())) &&
		tm_node_column("side", &side) && strcmp(TextDatumGetCString(side), "standby") == 0;
}

void
tm_save_values_needing(Oid object)
{
	if (keeps_history())
		tm_query("SELECT tidemark.save_values_needing($1)", false, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(object)});
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	Relation	rel;
	Oid			rewritten;

	if (next_object_access)
		next_object_access(access, class, object, column, arg);
	if (access != OAT_POST_CREATE || class != RelationRelationId || column != 0 || (rel = RelationIdGetRelation(object)) == NULL)
		return;
	rewritten = rel->rd_rel->relkind == RELKIND_RELATION ? rel->rd_rel->relrewrite : InvalidOid;
	RelationClose(rel);
	if (!OidIsValid(rewritten) || !keeps_history())
		return;
	rel = table_open(rewritten, NoLock);
	if (tm_layout(rel) != NULL)
		save_values(rel, true);
	table_close(rel, NoLock);
}

void
tm_rewrites_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
