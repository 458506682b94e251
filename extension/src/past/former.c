/*
 * former.c
 *		A table's rows at a sync point, whatever has become of the table.
 *
 * at() must fit the past into a present row type.  This needs none: it gives
 * each image as JSON, under the column names of that time.
 */
#include "postgres.h"

#include "access/relation.h"
#include "catalog/pg_type.h"
#include "funcapi.h"
#include "utils/builtins.h"
#include "utils/json.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "image/image.h"
#include "image/multiset.h"
#include "past/past.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_batch_at);
PG_FUNCTION_INFO_V1(tidemark_former_rows);
PG_FUNCTION_INFO_V1(tidemark_net_since);

Datum
tidemark_batch_at(PG_FUNCTION_ARGS)
{
	int64		u = tm_batch_of_marker(PG_GETARG_INT64(0));

	UnregisterSnapshot(tm_fresh_snapshot(u));
	PG_RETURN_INT64(u);
}

static void
count_image(void *net, TmBytes image, int64 count)
{
	tm_net_add(net, image, count);
}

/* As tm_net_since, but each image keeps the columns of its own time. */
static TmNet *
exact_net(int64 table_id, int64 u, Snapshot snapshot, bool takes_cut_values)
{
	TmNet	   *net = tm_net_begin();

	tm_read_whole_history(table_id, u, snapshot, &(TmImageSink) {.count = count_image,.arg = net,.takes_cut_values = takes_cut_values});
	return tm_net_finish(net);
}

/* net_since(id, u) */
Datum
tidemark_net_since(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	TmNet	   *net = exact_net(PG_GETARG_INT64(0), PG_GETARG_INT64(1), GetActiveSnapshot(), true);
	TmBytes		absent = {NULL, 0};
	TmNetCursor cursor;
	TmBytes		image;
	int64		count;
	StringInfoData delta;

	InitMaterializedSRF(fcinfo, MAT_SRF_USE_EXPECTED_DESC);
	initStringInfo(&delta);
	tm_net_rewind(net, &cursor);
	while (tm_net_next(net, &cursor, &image, &count))
	{
		resetStringInfo(&delta);
		appendStringInfoSpaces(&delta, VARHDRSZ);
		tm_put_optional(&delta, count < 0 ? image : absent);
		tm_put_optional(&delta, count < 0 ? absent : image);
		SET_VARSIZE(delta.data, delta.len);
		for (int64 i = 0; i < Max(count, -count); i++)
			tuplestore_putvalues(result->setResult, result->setDesc, &(Datum) {PointerGetDatum(delta.data)}, &(bool) {false});
	}
	return (Datum) 0;
}

/* Both the image and the ids are in rising order of id. */
static Datum
image_as_json(TmBytes image, Datum *ids, Datum *names, TmBytes *births, int count)
{
	TmImageReader reader = {.rest = image};
	bool		more = tm_next_column(&reader);
	StringInfoData json;

	initStringInfo(&json);
	appendStringInfoChar(&json, '{');
	for (int i = 0; i < count; i++)
	{
		TmBytes		value = births[i];

		if (more && reader.id == DatumGetInt32(ids[i]))
		{
			value = reader.text;
			more = tm_next_column(&reader);
		}
		escape_json(&json, TextDatumGetCString(names[i]));
		appendStringInfoChar(&json, ':');
		if (value.data != NULL)
			escape_json(&json, tm_server_string(value));
		else
			appendStringInfoString(&json, "null");
		if (i + 1 < count)
			appendStringInfoChar(&json, ',');
	}
	appendStringInfoChar(&json, '}');
	if (more)
		ereport(ERROR,
				(errcode(ERRCODE_TM_DIVERGED),
				 errmsg("a past row has column %d, which its table did not have then", reader.id)));
	return DirectFunctionCall1(jsonb_in, CStringGetDatum(json.data));
}

static TmBytes *
texts_of(ArrayType *array, int count)
{
	TmBytes    *texts = palloc0(sizeof(TmBytes) * count);
	ArrayIterator each = array_create_iterator(array, 0, NULL);
	Datum		text;
	bool		isnull;

	for (int i = 0; i < count && array_iterate(each, &text, &isnull); i++)
		if (!isnull)
			texts[i] = tm_bytes_of(DatumGetByteaPP(text));
	return texts;
}

/* former_rows(id, u, column_ids, column_names, births) */
Datum
tidemark_former_rows(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	Relation	rel = tm_try_open_table(PG_GETARG_INT64(0), AccessShareLock);
	Snapshot	snapshot = tm_fresh_snapshot(PG_GETARG_INT64(1));
	TmScan	   *live = rel ? tm_scan_begin(rel, snapshot) : NULL;
	MemoryContext per_row = AllocSetContextCreate(CurrentMemoryContext, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller;
	TmPastScan *past;
	Datum	   *ids;
	Datum	   *names;
	TmBytes    *births;
	int			nids;
	int			nnames;
	int			level = tm_fix_settings();

	tm_check_quarantine(PG_GETARG_INT64(0), PG_GETARG_INT64(1));
	deconstruct_array(PG_GETARG_ARRAYTYPE_P(2), INT4OID, sizeof(int32), true, TYPALIGN_INT, &ids, NULL, &nids);
	deconstruct_array(PG_GETARG_ARRAYTYPE_P(3), TEXTOID, -1, false, TYPALIGN_INT, &names, NULL, &nnames);
	births = texts_of(PG_GETARG_ARRAYTYPE_P(4), nids);
	InitMaterializedSRF(fcinfo, MAT_SRF_USE_EXPECTED_DESC);
	tm_require_dropped_values(PG_GETARG_INT64(0), rel, PG_GETARG_INT64(1), snapshot);
	if (live != NULL)
		tm_show_dropped_columns(live, PG_GETARG_INT64(1));
	past = tm_past_begin(live, exact_net(PG_GETARG_INT64(0), PG_GETARG_INT64(1), snapshot, false));

	caller = MemoryContextSwitchTo(per_row);
	while (tm_past_next(past))
	{
		TmBytes		image = past->image;
		StringInfoData encoded;
		Datum		row;
		bool		isnull = false;

		if (past->slot != NULL)
		{
			initStringInfo(&encoded);
			tm_put_image(&encoded, live->layout, tm_row_of(past->slot));
			image = (TmBytes) {encoded.data, encoded.len};
		}
		row = image_as_json(image, ids, names, births, Min(nids, nnames));
		tuplestore_putvalues(result->setResult, result->setDesc, &row, &isnull);
		MemoryContextReset(per_row);
	}
	MemoryContextSwitchTo(caller);

	if (rel != NULL)
	{
		tm_scan_end(live);
		relation_close(rel, NoLock);
	}
	tm_restore_settings(level);
	UnregisterSnapshot(snapshot);
	return (Datum) 0;
}
