/*
 * past.c
 *		A table as it was at an earlier batch.
 *
 * As multisets of images: then = now - added since + removed since.  Only
 * the rows that differ between then and now are kept (net.c).
 */
#include "postgres.h"

#include "access/table.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "image/image.h"
#include "image/multiset.h"
#include "past/past.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_images_at);

typedef struct Tally
{
	TmLayout   *layout;
	TmNet	   *net;
	TmBytes    *texts;
	StringInfoData trimmed;
	TmFilter   *filter;
} Tally;

static bool
may_pass(void *tally, TmBytes image)
{
	return tm_may_pass_filter(((Tally *) tally)->filter, image);
}

/* Counts an image, less any columns that have been dropped since. */
static void
count_image(void *arg, TmBytes image, int64 count)
{
	Tally	   *tally = arg;

	if (!tm_split_image(tally->layout, image, tally->texts))
	{
		TmImageReader reader = {.rest = image};
		TmColumn   *column = tally->layout->columns;
		TmColumn   *end = column + tally->layout->ncolumns;

		resetStringInfo(&tally->trimmed);
		for (const char *entry = image.data; tm_next_column(&reader); entry = reader.rest.data)
		{
			while (column < end && column->id < reader.id)
				column++;
			if (column < end && column->id == reader.id)
				appendBinaryStringInfo(&tally->trimmed, entry, reader.rest.data - entry);
		}
		image = (TmBytes) {tally->trimmed.data, tally->trimmed.len};
	}
	tm_net_add(tally->net, image, count);
}

TmNet *
tm_net_since(TmLayout *layout, int64 u, Snapshot snapshot, TmFilter *filter)
{
	Tally		tally = {.layout = layout,.filter = filter};

	tally.net = tm_net_begin();
	tally.texts = palloc(sizeof(TmBytes) * layout->ncolumns);
	initStringInfo(&tally.trimmed);
	tm_read_whole_history(layout->id, u, snapshot, &(TmImageSink) {count_image, filter != NULL ? may_pass : NULL, &tally});
	return tm_net_finish(tally.net);
}

/* With a live scan, this uses up the positive counts in net. */
TmPastScan *
tm_past_begin(TmScan *live, TmNet *net)
{
	TmPastScan *past = palloc0(sizeof(TmPastScan));

	past->live = live;
	past->live_done = live == NULL;
	past->net = net;
	initStringInfo(&past->scratch);
	tm_net_rewind(net, &past->cursor);
	return past;
}

/* A holder's layout, without the columns that the table has lost since. */
static TmLayout *
narrowed(TmLayout *former, TmLayout *present)
{
	TmLayout   *layout = palloc(sizeof(TmLayout));

	*layout = *former;
	layout->ncolumns = 0;
	layout->columns = palloc(sizeof(TmColumn) * former->ncolumns);
	for (int i = 0; i < former->ncolumns; i++)
		for (int j = 0; j < present->ncolumns; j++)
			if (former->columns[i].id == present->columns[j].id)
				layout->columns[layout->ncolumns++] = former->columns[i];
	return layout;
}

/*
 * If the table has had another id since u, its rows of that time are in a holder
 * or else in history.  A snapshot from before we have locked the holder may be
 * wrong about which.
 */
TmPastScan *
tm_past_of_table(Relation rel, int64 u, Snapshot snapshot)
{
	TmLayout   *present = tm_require_layout(rel);
	TmLayout	former = *present;
	Relation	stored;
	TmPastScan *past;

	former.id = tm_id_at(RelationGetRelid(rel), u, snapshot);
	stored = tm_try_open_table(former.id, AccessShareLock);
	snapshot = former.id == present->id ? RegisterSnapshot(snapshot) : tm_fresh_snapshot(u);
	past = tm_past_begin(stored ? tm_scan_begin(stored, snapshot) : NULL, tm_net_since(&former, u, snapshot, NULL));
	if (stored == NULL)
		UnregisterSnapshot(snapshot);
	else if (former.id != present->id)
	{
		past->live->layout = narrowed(past->live->layout, present);
		past->only_images = true;
	}
	return past;
}

/* For the result of tm_past_of_table. */
void
tm_past_end(TmPastScan *past)
{
	Relation	stored = past->live ? past->live->desc->rs_rd : NULL;
	Snapshot	snapshot = past->live ? past->live->desc->rs_snapshot : NULL;

	if (stored == NULL)
		return;
	tm_scan_end(past->live);
	UnregisterSnapshot(snapshot);
	table_close(stored, NoLock);
}

static bool
was_added(TmPastScan *past)
{
	if (tm_net_is_empty(past->net) && !past->only_images)
		return false;
	resetStringInfo(&past->scratch);
	tm_put_image(&past->scratch, past->live->layout, tm_row_of(past->live->slot));
	return tm_net_take(past->net, (TmBytes) {past->scratch.data, past->scratch.len}, NULL);
}

void
tm_lacks_added_row(Relation rel)
{
	ereport(ERROR,
			(errcode(ERRCODE_TM_DIVERGED),
			 errmsg("table \"%s\" lacks a row that its history added", RelationGetRelationName(rel)),
			 errhint("Run \"tidemark verify --deep\"."),
			 errtable(rel)));
}

/* Resets the current memory context for each row that it passes over. */
bool
tm_past_next(TmPastScan *past)
{
	while (!past->live_done && !(past->live_done = !tm_scan_next(past->live)))
	{
		if (!was_added(past))
		{
			past->slot = past->only_images ? NULL : past->live->slot;
			past->image = (TmBytes) {past->scratch.data, past->scratch.len};
			return true;
		}
		MemoryContextReset(CurrentMemoryContext);
	}

	CHECK_FOR_INTERRUPTS();
	while (past->repeats <= 0)
	{
		if (!tm_net_next(past->net, &past->cursor, &past->removed, &past->repeats))
			return false;
		past->repeats = -past->repeats;
		if (past->repeats < 0 && past->live != NULL)
			tm_lacks_added_row(past->live->desc->rs_rd);
	}
	Assert(past->repeats > 0 && past->live_done);
	past->repeats--;
	past->slot = NULL;
	past->image = past->removed;
	return true;
}

static bool
next_past_image(void *arg, StringInfo image)
{
	TmPastScan *past = arg;

	if (!tm_past_next(past))
		return false;
	if (past->slot != NULL)
		tm_put_image(image, past->live->layout, tm_row_of(past->slot));
	else
		appendBinaryStringInfo(image, past->image.data, past->image.length);
	return true;
}

static void
open_past(FunctionCallInfo fcinfo, TmImageStream *stream)
{
	int64		u = PG_GETARG_INT64(1);
	Oid			relid = RelationGetRelid(stream->rel);
	Snapshot	snapshot = tm_snapshot_serves(GetActiveSnapshot(), u, list_make1_oid(relid)) ?
		RegisterSnapshot(GetActiveSnapshot()) : tm_fresh_snapshot(u);
	TmIdentity *identity = tm_identity_of(relid);	/* a holder has none */
	TmPastScan *past;

	if (identity == NULL || identity->since > u)
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_TABLE),
				 errmsg("table \"%s\" did not exist at U = " INT64_FORMAT, get_rel_name(relid), u)));
	stream->next = next_past_image;
	stream->arg = past = tm_past_of_table(stream->rel, u, snapshot);

	/* The stream ends its scan and closes that scan's table, so it needs one even if all rows come from history. */
	if (past->live == NULL)
	{
		stream->scan = tm_scan_begin(stream->rel, snapshot);
		return;
	}
	UnregisterSnapshot(snapshot);
	table_close(stream->rel, NoLock);
	stream->scan = past->live;
	stream->rel = past->live->desc->rs_rd;
}

Datum
tidemark_images_at(PG_FUNCTION_ARGS)
{
	return tm_return_deltas(fcinfo, open_past);
}
