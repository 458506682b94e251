/*
 * labels.c
 *		Lets a batch use an enum label that it added.
 *
 * PostgreSQL forbids that within one transaction, for a reason: after a
 * rollback, an index would still hold the label, and every comparison with it
 * would fail.  A batch can be rolled back.  So before a row that may hold a
 * new label is stored, the indexes that could take it in are rebuilt into new
 * files, which a rollback discards.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "catalog/pg_enum.h"
#include "mb/pg_wchar.h"
#include "utils/memutils.h"
#include "utils/rel.h"

#include "rows/image.h"
#include "schema/schema.h"

/* Those that this transaction added, in UTF-8. */
static List *new_labels;

static bool
may_hold_new_label(const char *delta, int length)
{
	ListCell   *cell;

	foreach(cell, new_labels)
	{
		const char *label = lfirst(cell);

		/* An array or a composite value would escape these. */
		if (strpbrk(label, "\"\\") != NULL || memmem(delta, length, label, strlen(label)) != NULL)
			return true;
	}
	return false;
}

static bool
would_outlive_label(Oid oid)
{
	Relation	index = index_open(oid, AccessShareLock);
	bool		has_user_type = false;
	bool		is_new = index->rd_createSubid != InvalidSubTransactionId ||
		index->rd_firstRelfilelocatorSubid != InvalidSubTransactionId;

	for (int i = 0; i < RelationGetNumberOfAttributes(index); i++)
		has_user_type |= TupleDescAttr(RelationGetDescr(index), i)->atttypid >= FirstNormalObjectId;
	index_close(index, NoLock);
	return has_user_type && !is_new;
}

static void
before_delta(int64 table_id, const char *delta, int length)
{
	ReindexParams options = {0};
	Relation	rel;
	ListCell   *cell;

	if (!may_hold_new_label(delta, length))
		return;
	rel = tm_open_table(table_id, RowExclusiveLock);
	foreach(cell, RelationGetIndexList(rel))
		if (would_outlive_label(lfirst_oid(cell)))
		{
			XactReadOnly = true;	/* for the index's expressions */
			tm_reindex_index(lfirst_oid(cell), true, rel->rd_rel->relpersistence, &options);
			XactReadOnly = false;
			CommandCounterIncrement();
		}
	table_close(rel, NoLock);
}

static void
forget_labels(void *arg)
{
	new_labels = NIL;
	tm_before_delta = NULL;
}

/* Call this after a label was added or renamed.  A renamed one may be new. */
void
tm_allow_new_label(AlterEnumStmt *alter)
{
	const char *label = alter->newVal;
	MemoryContext caller;

	if (alter->oldVal != NULL && new_labels == NIL)
		return;
	caller = MemoryContextSwitchTo(TopTransactionContext);
	if (new_labels == NIL)
	{
		MemoryContextCallback *at_end = palloc0(sizeof(MemoryContextCallback));

		at_end->func = forget_labels;
		MemoryContextRegisterResetCallback(TopTransactionContext, at_end);
	}
	new_labels = lappend(new_labels, pstrdup(pg_server_to_any(label, strlen(label), PG_UTF8)));
	tm_before_delta = before_delta;
	MemoryContextSwitchTo(caller);
	AtEOXact_Enum();
}
