/*
 * promoted.c
 *		What a server refuses if it became the primary with unbuilt indexes.
 *
 * A failover does not wait for a build.  The application still counts on the index,
 * and the twin, once it has rejoined, has a valid one.  So until the build is done,
 * this refuses whatever the valid index might have refused.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/genam.h"
#include "access/gin_private.h"
#include "access/nbtree.h"
#include "catalog/index.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "indexes/indexes.h"
#include "tidemark.h"

#define WAIT_HINT "Try again when \"tidemark status\" no longer lists the index."

/* A third of a page, less the page's own overhead.  This errs by a few bytes on the side of refusing. */
#define MAX_ENTRY_BYTES (BLCKSZ / 3 - 32)

pg_noreturn static void
refuse_row(Relation rel, Relation index, const char *reason)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("cannot store a row in \"%s\" until its index \"%s\" is built",
					RelationGetRelationName(rel), RelationGetRelationName(index)),
			 errdetail("This server became the primary while it was building the index. %s", reason),
			 errhint(WAIT_HINT),
			 errtable(rel)));
}

/* GIN stores each key of a value by itself. */
static bool
keys_fit_gin(Relation index, Datum *values, bool *nulls)
{
	GinState   *state = palloc(sizeof(GinState));

	initGinState(state, index);
	for (int column = 0; column < IndexRelationGetNumberOfKeyAttributes(index); column++)
	{
		int32		count;
		GinNullCategory *categories;
		Datum	   *keys = ginExtractEntries(state, column + 1, values[column], nulls[column], &count, &categories);

		for (int i = 0; i < count; i++)
			if (GinFormTuple(state, column + 1, keys[i], categories[i], NULL, 0, 0, false) == NULL)
				return false;
	}
	return true;
}

/* The size of the values themselves, however they are stored in the table. */
static Size
size_of_values(TupleTableSlot *row, IndexInfo *info, Datum *values, bool *nulls)
{
	ListCell   *expression = list_head(info->ii_Expressions);
	Size		size = 0;

	for (int i = 0; i < info->ii_NumIndexAttrs; i++)
	{
		AttrNumber	column = info->ii_IndexAttrNumbers[i];
		int16		length;

		if (column != 0)
			length = TupleDescAttr(row->tts_tupleDescriptor, column - 1)->attlen;
		else
		{
			length = get_typlen(exprType(lfirst(expression)));
			expression = lnext(info->ii_Expressions, expression);
		}
		if (!nulls[i])
			size += MAXALIGN(length == -1 ? toast_raw_datum_size(values[i]) : datumGetSize(values[i], false, length));
	}
	return size;
}

/*
 * GiST and the other methods take entries of nearly a page, but a page must be
 * able to split, and BRIN keeps two values in one entry.  So they get the limit
 * of a B-tree.
 */
static bool
entry_fits(Relation index, TupleTableSlot *row, IndexInfo *info, Datum *values, bool *nulls)
{
	switch (index->rd_rel->relam)
	{
		case HASH_AM_OID:
			return true;
		case GIN_AM_OID:
			return keys_fit_gin(index, values, nulls);
		case BTREE_AM_OID:
			return IndexTupleSize(index_form_tuple(RelationGetDescr(index), values, nulls)) <= MAX_ENTRY_BYTES;
		default:
			return size_of_values(row, info, values, nulls) <= MAX_ENTRY_BYTES;
	}
}

/* Works out the row's entry as storing it would, so that the index's expressions raise their errors. */
static void
try_entry(Relation rel, Relation index, TupleTableSlot *row)
{
	EState	   *estate = CreateExecutorState();
	MemoryContext caller = MemoryContextSwitchTo(estate->es_query_cxt);
	ExprContext *context = GetPerTupleExprContext(estate);
	IndexInfo  *info = BuildIndexInfo(index);
	Datum		values[INDEX_MAX_KEYS];
	bool		nulls[INDEX_MAX_KEYS];

	context->ecxt_scantuple = row;
	if (ExecQual(ExecPrepareQual(info->ii_Predicate, estate), context))
	{
		FormIndexDatum(info, row, estate, values, nulls);
		if (!entry_fits(index, row, info, values, nulls))
			refuse_row(rel, index, "The row may be too large for it.");
	}
	MemoryContextSwitchTo(caller);
	FreeExecutorState(estate);
}

/* For a row that an application has just stored. */
void
tm_try_unbuilt_indexes(Relation rel, TupleTableSlot *row)
{
	ListCell   *cell;

	if (tm_internal)
		return;
	foreach(cell, list_copy(tm_unbuilt_indexes_of(rel)))
	{
		Relation	index = index_open(lfirst_oid(cell), AccessShareLock);

		if (index->rd_index->indisunique || index->rd_index->indisexclusion)
			refuse_row(rel, index, "Nothing would notice a row that breaks its constraint.");

		/* Even if it is ready now, the statement may have begun before, and then stores nothing in it. */
		try_entry(rel, index, row);
		index_close(index, AccessShareLock);
	}
}

/* A statement that depends on an unbuilt index would do one thing here, and another on the twin. */
void
tm_require_built_indexes(Node *tree)
{
	List	   *needed = tm_unbuilt_indexes_needed_by(tree);

	if (needed != NIL)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot run this statement until the index \"%s\" is built", get_rel_name(linitial_oid(needed))),
				 errdetail("This server became the primary while it was building the index."),
				 errhint(WAIT_HINT)));
}
