/*
 * extremes.c
 *		Reads the values that their types write and do not read.
 *
 * Rounding to fewer digits takes the last timestamp into the year 294277, and an
 * interval may have the least number of microseconds.  A box with a NaN would be
 * read with its corners exchanged.  And hidden.c writes some NaNs in its own way.
 *
 * Any of these may lie at any depth in arrays, ranges and composite values, whose
 * input functions would pass it to the one that fails.  So the text of such a
 * value is taken apart here.  Every other part goes to its type's own function.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/geo_decls.h"
#include "utils/lsyscache.h"
#include "utils/multirangetypes.h"
#include "utils/timestamp.h"
#include "utils/typcache.h"

#include "image/image.h"

#define END_OF_TIME "294277-01-01 00:00:00"
#define LEAST_HOURS "-2562047788:00:54.775808"

/* Which extremes this type has, not counting the types within it. */
TmExtremes
tm_extremes_of(Oid type)
{
	if (type == TIMESTAMPOID || type == TIMESTAMPTZOID || type == INTERVALOID)
		return TM_EXTREME_TIME;
	if (type == FLOAT4OID || type == FLOAT8OID)
		return TM_EXTREME_NAN;
	return type == BOXOID ? TM_EXTREME_BOX : 0;
}

/* Might the text hold one of these? */
bool
tm_mentions_extreme(TmExtremes kinds, const char *string)
{
	return ((kinds & TM_EXTREME_TIME) && (strstr(string, END_OF_TIME) != NULL || strstr(string, LEAST_HOURS) != NULL)) ||
		((kinds & TM_EXTREME_BOX) && strstr(string, "NaN") != NULL) ||
		((kinds & TM_EXTREME_NAN) && (strstr(string, "-NaN") != NULL || strstr(string, "NaN(") != NULL));
}

static Datum
parse_ordinarily(Oid type, int32 typmod, char *string)
{
	Oid			input;
	Oid			ioparam;

	getTypeInputInfo(type, &input, &ioparam);
	return OidInputFunctionCall(input, string, ioparam, typmod);
}

static Datum
parse_least_interval(char *string)
{
	char	   *hours = strstr(string, LEAST_HOURS);
	Datum		value;

	strcpy(hours, "00:00:00");
	value = parse_ordinarily(INTERVALOID, -1, string);
	DatumGetIntervalP(value)->time = PG_INT64_MIN;
	return value;
}

/* A segment is written with the same numbers, and keeps their order. */
static Datum
parse_box(char *string)
{
	LSEG	   *corners = DatumGetLsegP(parse_ordinarily(LSEGOID, -1, string));
	BOX		   *box = palloc(sizeof(BOX));

	box->high = corners->p[0];
	box->low = corners->p[1];
	return BoxPGetDatum(box);
}

/* The texts of the elements.  Boxes are parted by semicolons, so the input function is told the element's delimiter. */
static ArrayType *
split_elements(Oid element, char *string)
{
	FmgrInfo	input;
	int16		length;
	bool		by_value;
	char		alignment;
	char		delimiter;
	Oid			ioparam;
	Oid			function;

	get_type_io_data(element, IOFunc_input, &length, &by_value, &alignment, &delimiter, &ioparam, &function);
	fmgr_info(F_ARRAY_IN, &input);
	(void) InputFunctionCall(&input, "{}", TEXTOID, -1);	/* this sets up fn_extra */
	((ArrayMetaState *) input.fn_extra)->typdelim = delimiter;
	return DatumGetArrayTypeP(InputFunctionCall(&input, string, TEXTOID, -1));
}

static Datum
parse_array(Oid element, int32 typmod, char *string)
{
	ArrayType  *texts = split_elements(element, string);
	Datum	   *values;
	bool	   *nulls;
	int			count;
	int16		length;
	bool		by_value;
	char		alignment;

	deconstruct_array(texts, TEXTOID, -1, false, TYPALIGN_INT, &values, &nulls, &count);
	for (int i = 0; i < count; i++)
		if (!nulls[i])
			values[i] = tm_parse_with_extremes(element, typmod, TextDatumGetCString(values[i]));
	get_typlenbyvalalign(element, &length, &by_value, &alignment);
	return PointerGetDatum(construct_md_array(values, nulls, ARR_NDIM(texts), ARR_DIMS(texts), ARR_LBOUND(texts),
											  element, length, by_value, alignment));
}

/* The texts of the fields of a composite value.  That of a null is NULL. */
static char **
split_fields(char *string, int count)
{
	TupleDesc	all_text = CreateTemplateTupleDesc(count);
	char	  **fields = palloc(sizeof(char *) * count);
	HeapTupleHeader record;

	for (int i = 0; i < count; i++)
		TupleDescInitEntry(all_text, i + 1, NULL, TEXTOID, -1, 0);
	record = DatumGetHeapTupleHeader(parse_ordinarily(RECORDOID, BlessTupleDesc(all_text)->tdtypmod, string));
	for (int i = 0; i < count; i++)
	{
		bool		isnull;
		Datum		field = GetAttributeByNum(record, i + 1, &isnull);

		fields[i] = isnull ? NULL : TextDatumGetCString(field);
	}
	return fields;
}

static Datum
parse_composite(Oid type, char *string)
{
	TupleDesc	desc = lookup_rowtype_tupdesc_copy(type, -1);
	Datum	   *values = palloc0(sizeof(Datum) * desc->natts);
	bool	   *nulls = palloc(sizeof(bool) * desc->natts);
	int			live = 0;
	char	  **next;

	for (int i = 0; i < desc->natts; i++)
		live += !TupleDescAttr(desc, i)->attisdropped;
	next = split_fields(string, live);
	for (int i = 0; i < desc->natts; i++)
	{
		Form_pg_attribute field = TupleDescAttr(desc, i);
		char	   *text = field->attisdropped ? NULL : *next++;

		nulls[i] = text == NULL;
		if (text != NULL)
			values[i] = tm_parse_with_extremes(field->atttypid, field->atttypmod, text);
	}
	return HeapTupleGetDatum(heap_form_tuple(desc, values, nulls));
}

/* Between its brackets, a range is written as a composite value of two fields is.  It is not empty, or it would not be here. */
static RangeType *
parse_range(Oid type, char *string)
{
	TypeCacheEntry *range = lookup_type_cache(type, TYPECACHE_RANGE_INFO);
	char	   *last = string + Max(strlen(string), 1) - 1;
	RangeBound	bounds[] = {{.lower = true,.inclusive = *string == '['}, {.inclusive = *last == ']'}};
	char	  **texts;

	*string = '(';
	*last = ')';
	texts = split_fields(string, lengthof(bounds));
	for (int i = 0; i < lengthof(bounds); i++)
	{
		bounds[i].infinite = texts[i] == NULL;
		if (texts[i] != NULL)
			bounds[i].val = tm_parse_with_extremes(range->rngelemtype->type_id, -1, texts[i]);
	}
	return tm_make_range(range, &bounds[0], &bounds[1]);
}

/* A bound that holds a bracket is in quotes, and a quote inside it is doubled. */
static Datum
parse_multirange(Oid type, char *string)
{
	TypeCacheEntry *range = lookup_type_cache(type, TYPECACHE_MULTIRANGE_INFO)->rngtype;
	List	   *parsed = NIL;
	RangeType **ranges;
	char	   *start = NULL;
	bool		quoted = false;

	for (char *at = string; *at != '\0'; at++)
	{
		if (*at == '"')
			quoted = !quoted;
		else if (!quoted && (*at == '[' || *at == '('))
			start = at;
		else if (!quoted && start != NULL && (*at == ']' || *at == ')'))
			parsed = lappend(parsed, parse_range(range->type_id, pnstrdup(start, at - start + 1)));
	}
	ranges = palloc(sizeof(RangeType *) * list_length(parsed));
	for (int i = 0; i < list_length(parsed); i++)
		ranges[i] = list_nth(parsed, i);
	return MultirangeTypePGetDatum(make_multirange(type, range, list_length(parsed), ranges));
}

static TmExtremes
extremes_within(Oid type)
{
	TmExtremes	kinds = 0;
	ListCell   *cell;

	foreach(cell, tm_types_within(type))
		kinds |= tm_extremes_of(lfirst_oid(cell));
	return kinds;
}

/* It may write to the string.  The primary has rounded an extreme value already, and its domain has accepted it. */
Datum
tm_parse_with_extremes(Oid type, int32 typmod, char *string)
{
	check_stack_depth();
	if (!tm_mentions_extreme(extremes_within(type), string))
		return parse_ordinarily(type, typmod, string);
	type = getBaseTypeAndTypmod(type, &typmod);
	if (type == TIMESTAMPOID || type == TIMESTAMPTZOID)
		return TimestampGetDatum(END_TIMESTAMP);
	if (type == INTERVALOID)
		return strstr(string, LEAST_HOURS) != NULL ? parse_least_interval(string) : parse_ordinarily(type, typmod, string);
	if (type == FLOAT4OID || type == FLOAT8OID)
		return tm_parse_nan(type, string);
	if (type == BOXOID)
		return parse_box(string);
	if (type_is_range(type))
		return RangeTypePGetDatum(parse_range(type, string));
	if (type_is_multirange(type))
		return parse_multirange(type, string);
	if (type_is_rowtype(type))
		return parse_composite(type, string);
	Assert(type_is_array(type));
	return parse_array(get_element_type(type), typmod, string);
}
