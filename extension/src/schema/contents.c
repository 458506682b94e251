/*
 * contents.c
 *		Empties what only a primary fills: unlogged tables and materialized views.
 *
 * Their rows never reach the log.  A server that was once the primary still has
 * them, and would show them again, months old, after the next handoff.
 */
#include "postgres.h"

#include "access/table.h"
#include "catalog/heap.h"
#include "commands/matview.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "schema/schema.h"
#include "tidemark.h"

PG_FUNCTION_INFO_V1(tidemark_discard_contents);

/*
 * Takes one step, and runs none of an application's code.  The files are cut
 * short for good, whether or not the transaction commits.  So a view is first
 * marked as not populated, and is emptied only by a later call.
 */
Datum
tidemark_discard_contents(PG_FUNCTION_ARGS)
{
	Relation	rel = table_open(PG_GETARG_OID(0), AccessExclusiveLock);
	bool		is_view = rel->rd_rel->relkind == RELKIND_MATVIEW;

	if (tm_is_primary())
		elog(ERROR, "cannot discard contents on the primary");
	if (!is_view && !(rel->rd_rel->relkind == RELKIND_RELATION && rel->rd_rel->relpersistence == RELPERSISTENCE_UNLOGGED))
		elog(ERROR, "\"%s\" is neither an unlogged table nor a materialized view", RelationGetRelationName(rel));
	if (is_view && RelationIsPopulated(rel))
		SetMatViewPopulatedState(rel, false);
	else
		heap_truncate_one_rel(rel);
	table_close(rel, NoLock);
	PG_RETURN_VOID();
}
