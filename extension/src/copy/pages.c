/*
 * pages.c
 *		A range of a table's pages as deltas.
 *
 * Rows that a snapshot sees do not move unless the table is rewritten, so
 * ranges of pages divide a table among workers, with or without a key.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/table.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "copy/copy.h"
#include "gate/gate.h"
#include "image/image.h"

PG_FUNCTION_INFO_V1(tidemark_misplaced_rows);
PG_FUNCTION_INFO_V1(tidemark_page_images);

static bool
next_image(void *arg, StringInfo image)
{
	TmScan	   *scan = arg;

	if (!tm_scan_next(scan))
		return false;
	tm_put_image(image, scan->layout, tm_row_of(scan->slot));
	return true;
}

static void
open_pages(FunctionCallInfo fcinfo, TmImageStream *stream)
{
	stream->scan = tm_scan_pages(stream->rel, RegisterSnapshot(GetActiveSnapshot()), PG_GETARG_INT64(1), PG_GETARG_INT64(2));
	if (PG_NARGS() > 3)
		tm_show_dropped_columns(stream->scan, PG_GETARG_INT64(3));
	stream->next = next_image;
	stream->arg = stream->scan;
}

Datum
tidemark_page_images(PG_FUNCTION_ARGS)
{
	return tm_return_deltas(fcinfo, open_pages);
}

/* Counts the rows in a range of pages that this server would look for in another partition. */
Datum
tidemark_misplaced_rows(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_open_table(PG_GETARG_INT64(0), AccessShareLock);
	TmScan	   *scan = tm_scan_pages(rel, GetActiveSnapshot(), PG_GETARG_INT64(1), PG_GETARG_INT64(2));
	EState	   *state = CreateExecutorState();
	ResultRelInfo *target = makeNode(ResultRelInfo);
	int			gate = tm_enter_keys_of(rel);
	int64		misplaced = 0;

	InitResultRelInfo(target, rel, 0, NULL, 0);
	while (tm_scan_next(scan))
	{
		if (!ExecPartitionCheck(target, scan->slot, state, false))
			misplaced++;
		ResetPerTupleExprContext(state);
	}
	FreeExecutorState(state);
	tm_gate_leave(gate);
	tm_scan_end(scan);
	table_close(rel, NoLock);
	PG_RETURN_INT64(misplaced);
}
