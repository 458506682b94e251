/*
 * scan.c
 *		Whole tables to deltas, and single rows to and from SQL.
 */
#include "postgres.h"

#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/relation.h"
#include "access/table.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/json.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"

#include "image/image.h"

PG_FUNCTION_INFO_V1(tidemark_images);
PG_FUNCTION_INFO_V1(tidemark_image);
PG_FUNCTION_INFO_V1(tidemark_image_json);

TmScan *
tm_scan_begin(Relation rel, Snapshot snapshot)
{
	return tm_scan_as(rel, snapshot, NULL);
}

TmScan *
tm_scan_as(Relation rel, Snapshot snapshot, TmForm *form)
{
	TmScan	   *scan = palloc(sizeof(TmScan));

	Assert(IsMVCCSnapshot(snapshot) && CheckRelationLockedByMe(rel, AccessShareLock, true));
	scan->layout = form ? form->layout : tm_require_layout(rel);
	scan->slot = MakeSingleTupleTableSlot(form ? form->desc : RelationGetDescr(rel), table_slot_callbacks(rel));
	scan->desc = table_beginscan(rel, snapshot, 0, NULL);
	return scan;
}

/* Does for the layout's dropped columns what PostgreSQL does for others, in a row that is older than they are. */
void
tm_fill_missing(TmLayout *layout, TupleTableSlot *slot)
{
	int			stored;

	if (!layout->has_missing)
		return;
	slot_getallattrs(slot);
	stored = HeapTupleHeaderGetNatts(ExecFetchSlotHeapTuple(slot, false, NULL)->t_data);
	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
	{
		if (!column->has_missing || column->index < stored)
			continue;
		slot->tts_values[column->index] = column->missing;
		slot->tts_isnull[column->index] = false;
	}
}

/* The scan may keep what it allocates, so it leaves the caller's per-row memory. */
bool
tm_scan_next(TmScan *scan)
{
	MemoryContext caller = MemoryContextSwitchTo(GetMemoryChunkContext(scan));
	bool		found = table_scan_getnextslot(scan->desc, ForwardScanDirection, scan->slot);

	MemoryContextSwitchTo(caller);
	if (found)
		tm_fill_missing(scan->layout, scan->slot);
	CHECK_FOR_INTERRUPTS();
	return found;
}

void
tm_scan_end(TmScan *scan)
{
	ExecDropSingleTupleTableSlot(scan->slot);
	table_endscan(scan->desc);
}

bool
tm_next_stored_image(void *arg, StringInfo image)
{
	TmScan	   *scan = arg;

	if (!tm_scan_next(scan))
		return false;
	tm_put_image(image, scan->layout, tm_row_of(scan->slot));
	return true;
}

/* Appends pairs until the delta is large enough.  False if the source ended. */
static bool
fill_delta(StringInfo delta, TmImageSource next, void *arg, bool remove)
{
	MemoryContext per_row = AllocSetContextCreate(CurrentMemoryContext, "tidemark row",
												  ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller;
	int			level = tm_fix_settings();
	TmBytes		absent = {NULL, 0};
	StringInfoData image;
	bool		more = true;

	initStringInfo(&image);
	caller = MemoryContextSwitchTo(per_row);
	while (delta->len < TM_DELTA_TARGET && (more = next(arg, &image)))
	{
		TmBytes		present = {image.data, image.len};

		tm_put_optional(delta, remove ? present : absent);
		tm_put_optional(delta, remove ? absent : present);
		resetStringInfo(&image);
		MemoryContextReset(per_row);
	}
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(per_row);
	pfree(image.data);
	tm_restore_settings(level);
	return more;
}

void
tm_scan_deltas(Relation rel, Snapshot snapshot, TmForm *form, bool remove, TmDeltaSink sink, void *arg)
{
	Snapshot	registered = RegisterSnapshot(snapshot);
	TmScan	   *scan = tm_scan_as(rel, registered, form);
	StringInfoData delta;
	bool		more;

	initStringInfo(&delta);
	do
	{
		resetStringInfo(&delta);
		more = fill_delta(&delta, tm_next_stored_image, scan, remove);
		if (delta.len > 0)
			sink(delta.data, delta.len, arg);
	} while (more);
	pfree(delta.data);
	tm_scan_end(scan);
	UnregisterSnapshot(registered);
}

/* Also runs when the query stops before the last delta. */
static void
close_stream(Datum arg)
{
	TmImageStream *stream = (TmImageStream *) DatumGetPointer(arg);
	Snapshot	snapshot = stream->scan->desc->rs_snapshot;

	tm_scan_end(stream->scan);
	UnregisterSnapshot(snapshot);
	table_close(stream->rel, NoLock);
	stream->rel = NULL;
}

Datum
tm_return_deltas(FunctionCallInfo fcinfo, void (*open) (FunctionCallInfo, TmImageStream *))
{
	FuncCallContext *call;
	TmImageStream *stream;
	StringInfoData delta;

	if (SRF_IS_FIRSTCALL())
	{
		MemoryContext caller;

		call = SRF_FIRSTCALL_INIT();
		caller = MemoryContextSwitchTo(call->multi_call_memory_ctx);
		stream = call->user_fctx = palloc0(sizeof(TmImageStream));
		stream->rel = tm_open_table(PG_GETARG_INT64(0), AccessShareLock);
		open(fcinfo, stream);
		RegisterExprContextCallback(((ReturnSetInfo *) fcinfo->resultinfo)->econtext,
									close_stream, PointerGetDatum(stream));
		MemoryContextSwitchTo(caller);
	}
	call = SRF_PERCALL_SETUP();
	stream = call->user_fctx;

	initStringInfo(&delta);
	appendStringInfoSpaces(&delta, VARHDRSZ);
	if (stream->rel != NULL && !fill_delta(&delta, stream->next, stream->arg, false))
	{
		UnregisterExprContextCallback(((ReturnSetInfo *) fcinfo->resultinfo)->econtext,
									  close_stream, PointerGetDatum(stream));
		close_stream(PointerGetDatum(stream));
	}
	if (delta.len == VARHDRSZ)
		SRF_RETURN_DONE(call);
	SET_VARSIZE(delta.data, delta.len);
	SRF_RETURN_NEXT(call, PointerGetDatum(delta.data));
}

static void
open_stored(FunctionCallInfo fcinfo, TmImageStream *stream)
{
	stream->scan = tm_scan_begin(stream->rel, RegisterSnapshot(GetActiveSnapshot()));
	stream->next = tm_next_stored_image;
	stream->arg = stream->scan;
}

Datum
tidemark_images(PG_FUNCTION_ARGS)
{
	return tm_return_deltas(fcinfo, open_stored);
}

Datum
tidemark_image(PG_FUNCTION_ARGS)
{
	HeapTupleHeader header = PG_GETARG_HEAPTUPLEHEADER(0);
	HeapTupleData tuple = {.t_len = HeapTupleHeaderGetDatumLength(header),.t_data = header};
	Oid			relid = get_typ_typrelid(HeapTupleHeaderGetTypeId(header));
	Relation	rel;
	TmRow		row;
	StringInfoData image;
	int			level;

	if (!OidIsValid(relid))
		ereport(ERROR,
				(errcode(ERRCODE_WRONG_OBJECT_TYPE),
				 errmsg("the row does not have the type of a table")));
	rel = relation_open(relid, AccessShareLock);
	row.values = palloc(sizeof(Datum) * RelationGetNumberOfAttributes(rel));
	row.nulls = palloc(sizeof(bool) * RelationGetNumberOfAttributes(rel));
	heap_deform_tuple(&tuple, RelationGetDescr(rel), row.values, row.nulls);

	initStringInfo(&image);
	appendStringInfoSpaces(&image, VARHDRSZ);
	level = tm_fix_settings();
	tm_put_image(&image, tm_require_layout(rel), row);
	tm_restore_settings(level);
	relation_close(rel, NoLock);
	SET_VARSIZE(image.data, image.len);
	PG_RETURN_BYTEA_P(image.data);
}

static void
put_member(StringInfo json, const char *name, TmBytes text)
{
	if (text.data == NULL || tm_is_omitted(text))
		return;
	if (json->len > 1)
		appendStringInfoChar(json, ',');
	escape_json(json, name);
	appendStringInfoChar(json, ':');
	escape_json(json, tm_server_string(text));
}

Datum
tidemark_image_json(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_open_table(PG_GETARG_INT64(0), AccessShareLock);
	TmLayout   *layout = tm_require_layout(rel);
	TmImageReader reader = {.rest = tm_bytes_of(PG_GETARG_BYTEA_PP(1))};
	TmBytes    *texts = palloc(sizeof(TmBytes) * layout->ncolumns);
	List	   *present = NIL;
	StringInfoData json;

	initStringInfo(&json);
	appendStringInfoChar(&json, '{');
	tm_split_image(layout, reader.rest, texts);
	for (int i = 0; i < layout->ncolumns; i++)
	{
		put_member(&json, NameStr(TupleDescAttr(RelationGetDescr(rel), layout->columns[i].index)->attname), texts[i]);
		present = lappend_int(present, layout->columns[i].id);
	}

	/* A column that no longer exists is named "#" and its id. */
	while (tm_next_column(&reader))
		if (!list_member_int(present, reader.id))
			put_member(&json, psprintf("#%d", reader.id), reader.text);
	appendStringInfoChar(&json, '}');
	table_close(rel, NoLock);
	return DirectFunctionCall1(jsonb_in, CStringGetDatum(json.data));
}

TmScan *
tm_scan_pages(Relation rel, Snapshot snapshot, int64 first, int64 count)
{
	TmScan	   *scan;
	TableScanDesc desc;
	int64		length;

	if (first < 0 || count < 0)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("a range of pages cannot be negative")));
	if (rel->rd_tableam != GetHeapamTableAmRoutine())
		ereport(ERROR,
				(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				 errmsg("\"%s\" is not a heap", RelationGetRelationName(rel))));

	scan = tm_scan_begin(rel, snapshot);
	desc = scan->desc;

	/* A synchronized scan would start wherever another one has got to. */
	table_rescan_set_params(desc, NULL, true, false, true);

	/* Vacuum may have cut off empty pages, and a scan wraps round at the end. */
	length = ((HeapScanDesc) desc)->rs_nblocks;
	if (first >= length)
		heap_setscanlimits(desc, 0, 0);
	else
		heap_setscanlimits(desc, first, Min(count, length - first));
	return scan;
}
