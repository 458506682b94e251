/*
 * generation.c
 *		Gives a table a new id when its images change wholesale.
 *
 * Sums, folding, history and the archive all add and subtract images by table
 * id.  A statement that changes a table's images without logging them must
 * therefore end the table's id, or a later change would subtract an old image
 * from a new sum.  The schema change lists the former id as "dropped" and as
 * "discarded", and the new id's definition says which id it "follows".
 *
 * The id changes only when the change is logged.  Until then, any row that the
 * statement logs as deleted still belongs to the former generation.
 */
#include "postgres.h"

#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/fmgrprotos.h"
#include "utils/guc.h"
#include "utils/rel.h"

#include "rows/rows.h"
#include "schema/schema.h"

static const char *const names_of_rows[] = {
	[TM_ROWS_KEPT] = "kept", [TM_ROWS_NONE] = "none", [TM_ROWS_SENT] = "sent",
};

/* In kilobytes. */
static int	small_table_size;

/*
 * Is it cheap to log all of this table's rows?  A table that is small keeps its
 * id, and so its past can be read and a failover can undo its TRUNCATE.
 */
bool
tm_is_small_table(Oid relid)
{
	Relation	rel = table_open(relid, NoLock);
	uint64		bytes = table_relation_size(rel, MAIN_FORKNUM);

	if (OidIsValid(rel->rd_rel->reltoastrelid))
	{
		Relation	toast = table_open(rel->rd_rel->reltoastrelid, AccessShareLock);

		bytes += table_relation_size(toast, MAIN_FORKNUM);
		table_close(toast, AccessShareLock);
	}
	table_close(rel, NoLock);
	return bytes < (uint64) small_table_size * 1024;
}

TmGeneration *
tm_generation_of(TmChange *change, Oid relid)
{
	ListCell   *cell;

	foreach(cell, change->generations)
		if (((TmGeneration *) lfirst(cell))->relid == relid)
			return lfirst(cell);
	return NULL;
}

/*
 * Notes that a tracked table's generation ends with this change.  It may be
 * called several times, at any point up to tm_settle_generation, and the
 * highest value of "rows" counts.  If the change also drops the table, no new
 * generation follows.
 */
void
tm_end_generation(TmChange *change, Oid relid, TmGenerationRows rows)
{
	TmGeneration *generation = tm_generation_of(change, relid);

	if (generation == NULL)
	{
		MemoryContext caller = MemoryContextSwitchTo(change->memory);

		/* No transaction may write or read the table on both sides of this point. */
		LockRelationOid(relid, AccessExclusiveLock);
		generation = palloc(sizeof(TmGeneration));
		*generation = (TmGeneration) {relid, tm_table_id(relid), rows};
		Assert(generation->former_id != 0);
		change->generations = lappend(change->generations, generation);
		MemoryContextSwitchTo(caller);
	}
	generation->rows = Max(generation->rows, rows);
	change->newest_subxact = GetCurrentSubTransactionId();
	tm_touch(change, relid);
}

/* Will the standby throw this table's present rows away, so that they need not be logged as deleted? */
bool
tm_discards_rows(TmChange *change, Oid relid)
{
	TmGeneration *generation = tm_generation_of(change, relid);

	return generation != NULL && generation->rows != TM_ROWS_KEPT;
}

/* Has the change emptied a table for the standby, whose rows are to follow? */
bool
tm_replays_on_emptied_tables(TmChange *change)
{
	ListCell   *cell;

	foreach(cell, change->generations)
		if (((TmGeneration *) lfirst(cell))->rows == TM_ROWS_SENT)
			return true;
	return change->emptied != NIL;
}

/*
 * Gives a table that is still replicated its new id, if its generation ends.
 * Returns that generation, or NULL.
 */
TmGeneration *
tm_settle_generation(TmChange *change, Oid relid)
{
	TmGeneration *generation = tm_generation_of(change, relid);

	/* An extension's script may have taken the identity away meanwhile.  The table then counts as new. */
	if (generation == NULL || tm_table_id(relid) != generation->former_id)
		return NULL;

	/* Its rows were logged as deleted, so the standby has none to keep. */
	if (list_member_oid(change->emptied, relid))
		generation->rows = TM_ROWS_SENT;
	tm_renew_identity(relid, generation->rows == TM_ROWS_KEPT);
	return generation;
}

/* The definition of a new generation.  Only the schema change that begins it says which one it follows. */
Jsonb *
tm_definition_following(Jsonb *definition, TmGeneration *generation)
{
	char	   *follows = psprintf("{\"follows\": {\"id\": \"" INT64_FORMAT "\", \"rows\": \"%s\"%s}}",
								   generation->former_id, names_of_rows[generation->rows],
								   generation->rebinds && generation->rows == TM_ROWS_KEPT ? ", \"rebinds\": true" : "");

	return DatumGetJsonbP(DirectFunctionCall2(jsonb_concat, PointerGetDatum(definition),
											  DirectFunctionCall1(jsonb_in, CStringGetDatum(follows))));
}

/* The member "discarded": the dropped ids whose rows were not logged as deleted. */
void
tm_put_discarded(StringInfo json, TmChange *change)
{
	int			count = 0;
	ListCell   *cell;

	appendStringInfoString(json, ",\"discarded\":[");
	foreach(cell, change->generations)
	{
		TmGeneration *generation = lfirst(cell);

		if (!list_member_oid(change->emptied, generation->relid))
			appendStringInfo(json, "%s\"" INT64_FORMAT "\"", count++ > 0 ? "," : "", generation->former_id);
	}
	appendStringInfoChar(json, ']');
}

void
tm_generation_init(void)
{
	DefineCustomIntVariable("tidemark.small_table_size",
							"A statement that removes or alters all rows of a smaller table logs each of them.",
							"A table of this size or more takes a new id instead.",
							&small_table_size, 1024, 0, INT_MAX, PGC_USERSET, GUC_UNIT_KB, NULL, NULL, NULL);
}
