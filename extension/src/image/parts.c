/*
 * parts.c
 *		The hidden parts of values that lie inside other values.
 *
 * hidden.c spells out a NaN or an empty array in its place in the text.  That
 * cannot be done inside a geometric, range or composite value, where "NaN" may
 * as well be a string or a numeric, and where each level has its own quoting.
 * So the text of such a value stays as it is, and a list comes before it:
 *
 * !NaN,-NaN,[1:0]={}!("(NaN,NaN)",{})
 *
 * The list has every floating-point NaN and every empty array in the value, in
 * the order of the text.  It is there only if one of them is not what the
 * ordinary text would be read as.  No ordinary text of these types begins with
 * an exclamation mark.
 */
#include "postgres.h"

#include <math.h>

#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/pg_type.h"
#include "funcapi.h"
#include "lib/stringinfo.h"
#include "miscadmin.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/datum.h"
#include "utils/geo_decls.h"
#include "utils/lsyscache.h"
#include "utils/multirangetypes.h"
#include "utils/typcache.h"

#include "image/image.h"

#define LIST_MARK		'!'
#define PLAIN_NAN		"NaN"
#define PLAIN_EMPTY		"{}"

/* A cube, of the extension of that name, has its length and its dimensions before its coordinates. */
#define CUBE_HEADER		8

/* One pass over a value.  It either writes the list, or reads it and gives the value with those parts. */
typedef struct Walk
{
	bool		restores;
	StringInfoData written;
	bool		is_needed;		/* some part that was written is not plain */
	char	   *unread;
} Walk;

static Datum walk_value(Walk *walk, Oid type, Datum value);

/* Where the coordinates of a geometric value begin, or -1 for any other type.  They reach to its end. */
static int
coordinates_offset(Oid type)
{
	if (type == POINTOID || type == LSEGOID || type == BOXOID || type == LINEOID || type == CIRCLEOID)
		return 0;
	if (type == PATHOID)
		return offsetof(PATH, p);
	if (type == POLYGONOID)
		return offsetof(POLYGON, p);
	if (type < FirstNormalObjectId || get_typtype(type) != TYPTYPE_BASE || get_typlen(type) != -1)
		return -1;
	return tm_is_read_by(type, "cube_in") ? CUBE_HEADER : -1;
}

/* The two vectors are stored as arrays, and have another text. */
static bool
is_array(Oid type)
{
	return type_is_array(type) && type != INT2VECTOROID && type != OIDVECTOROID;
}

/* Can a value of this type, which is not a domain, have NaNs or empty arrays in it? */
bool
tm_has_parts(Oid type)
{
	return is_array(type) || type_is_rowtype(type) || type_is_range(type) || type_is_multirange(type) || coordinates_offset(type) >= 0;
}

static void
write_part(Walk *walk, const char *part)
{
	appendStringInfoChar(&walk->written, walk->written.len == 0 ? LIST_MARK : ',');
	appendStringInfoString(&walk->written, part);
	walk->is_needed |= strcmp(part, PLAIN_NAN) != 0 && strcmp(part, PLAIN_EMPTY) != 0;
}

/* A list that does not fit its value gives a row with another image, which whoever stores it notices. */
static const char *
read_part(Walk *walk)
{
	char	   *part = walk->unread;

	walk->unread += strcspn(part, ",");
	if (*walk->unread != '\0')
		*walk->unread++ = '\0';
	return part;
}

static Datum
walk_float(Walk *walk, Oid type, Datum value)
{
	if (!(type == FLOAT4OID ? isnan(DatumGetFloat4(value)) : isnan(DatumGetFloat8(value))))
		return value;
	if (walk->restores)
		return tm_parse_nan(type, read_part(walk));
	write_part(walk, tm_show_hidden_parts(type, value, PLAIN_NAN));
	return value;
}

static Datum
walk_coordinates(Walk *walk, Oid type, Datum value, int offset)
{
	int			length = get_typlen(type);
	char	   *copy = length == -1 ? (char *) PG_DETOAST_DATUM_COPY(value) : DatumGetPointer(datumCopy(value, false, length));
	char	   *end = copy + (length == -1 ? VARSIZE(copy) : length);
	bytea	   *binary;

	for (float8 *number = (float8 *) (copy + offset); (char *) (number + 1) <= end; number++)
		*number = DatumGetFloat8(walk_float(walk, FLOAT8OID, Float8GetDatum(*number)));
	if (type != POLYGONOID || !walk->restores)
		return PointerGetDatum(copy);

	/* A polygon also stores its bounding box, which this computes again. */
	binary = DatumGetByteaP(DirectFunctionCall1(poly_send, PointerGetDatum(copy)));
	return DirectFunctionCall1(poly_recv, PointerGetDatum(&((StringInfoData) {.data = VARDATA(binary),.len = VARSIZE(binary) - VARHDRSZ})));
}

static Datum
walk_array(Walk *walk, Datum value)
{
	ArrayType  *array = DatumGetArrayTypeP(value);
	Oid			element = ARR_ELEMTYPE(array);
	Oid			base;
	Datum	   *values;
	bool	   *nulls;
	int			count;
	int16		length;
	bool		by_value;
	char		alignment;

	if (ArrayGetNItems(ARR_NDIM(array), ARR_DIMS(array)) == 0)
	{
		if (walk->restores)
			return strcmp(read_part(walk), TM_EMPTY_LIST) == 0 ? tm_empty_list(element) : value;
		write_part(walk, ARR_NDIM(array) == 1 && ARR_LBOUND(array)[0] == 1 ? TM_EMPTY_LIST : PLAIN_EMPTY);
		return value;
	}
	base = getBaseType(element);
	if (base != FLOAT4OID && base != FLOAT8OID && !tm_has_parts(base))
		return value;
	get_typlenbyvalalign(element, &length, &by_value, &alignment);
	deconstruct_array(array, element, length, by_value, alignment, &values, &nulls, &count);
	for (int i = 0; i < count; i++)
		if (!nulls[i])
			values[i] = walk_value(walk, base, values[i]);
	if (!walk->restores)
		return value;
	return PointerGetDatum(construct_md_array(values, nulls, ARR_NDIM(array), ARR_DIMS(array), ARR_LBOUND(array),
											  element, length, by_value, alignment));
}

static Datum
walk_composite(Walk *walk, Oid type, Datum value)
{
	TupleDesc	fields = lookup_rowtype_tupdesc_copy(type, -1);
	HeapTupleHeader header = DatumGetHeapTupleHeader(value);
	HeapTupleData tuple = {.t_len = HeapTupleHeaderGetDatumLength(header),.t_data = header};
	Datum	   *values = palloc(sizeof(Datum) * fields->natts);
	bool	   *nulls = palloc(sizeof(bool) * fields->natts);

	heap_deform_tuple(&tuple, fields, values, nulls);
	for (int i = 0; i < fields->natts; i++)
		if (!nulls[i] && !TupleDescAttr(fields, i)->attisdropped)
			values[i] = walk_value(walk, TupleDescAttr(fields, i)->atttypid, values[i]);
	if (walk->restores)
		value = HeapTupleGetDatum(heap_form_tuple(fields, values, nulls));
	FreeTupleDesc(fields);
	return value;
}

static RangeType *
walk_range(Walk *walk, TypeCacheEntry *type, RangeType *range)
{
	RangeBound	bounds[2];
	bool		empty;

	range_deserialize(type, range, &bounds[0], &bounds[1], &empty);
	if (empty)
		return range;
	for (int i = 0; i < lengthof(bounds); i++)
		if (!bounds[i].infinite)
			bounds[i].val = walk_value(walk, type->rngelemtype->type_id, bounds[i].val);
	return walk->restores ? tm_make_range(type, &bounds[0], &bounds[1]) : range;
}

static Datum
walk_multirange(Walk *walk, Oid type, Datum value)
{
	TypeCacheEntry *range_type = lookup_type_cache(type, TYPECACHE_MULTIRANGE_INFO)->rngtype;
	RangeType **ranges;
	int32		count;

	multirange_deserialize(range_type, DatumGetMultirangeTypeP(value), &count, &ranges);
	for (int i = 0; i < count; i++)
		ranges[i] = walk_range(walk, range_type, ranges[i]);
	return walk->restores ? MultirangeTypePGetDatum(make_multirange(type, range_type, count, ranges)) : value;
}

static Datum
walk_value(Walk *walk, Oid type, Datum value)
{
	int			offset;

	check_stack_depth();
	type = getBaseType(type);
	if (type == FLOAT4OID || type == FLOAT8OID)
		return walk_float(walk, type, value);
	if (is_array(type))
		return walk_array(walk, value);
	if (type_is_rowtype(type))
		return walk_composite(walk, type, value);
	if (type_is_range(type))
		return RangeTypePGetDatum(walk_range(walk, lookup_type_cache(type, TYPECACHE_RANGE_INFO), DatumGetRangeTypeP(value)));
	if (type_is_multirange(type))
		return walk_multirange(walk, type, value);
	offset = coordinates_offset(type);
	return offset >= 0 ? walk_coordinates(walk, type, value, offset) : value;
}

/* Given what the output function of a type with parts wrote, this gives the value's text in an image. */
char *
tm_list_parts(Oid type, Datum value, char *text)
{
	Walk		walk = {.restores = false};

	if (strstr(text, PLAIN_NAN) == NULL && strstr(text, PLAIN_EMPTY) == NULL)
		return text;
	initStringInfo(&walk.written);
	(void) walk_value(&walk, type, value);
	if (!walk.is_needed)
	{
		pfree(walk.written.data);
		return text;
	}
	appendStringInfoChar(&walk.written, LIST_MARK);
	appendStringInfoString(&walk.written, text);
	return walk.written.data;
}

/* Takes the list off the front of a text, and gives it.  Gives NULL if there is none. */
char *
tm_take_parts(char **text)
{
	char	   *list = *text + 1;
	char	   *end = **text == LIST_MARK ? strchr(list, LIST_MARK) : NULL;

	if (end == NULL)
		return NULL;
	*end = '\0';
	*text = end + 1;
	return list;
}

/* Gives a value that was read from its ordinary text the parts in the list.  It writes to the list. */
Datum
tm_restore_parts(Oid type, Datum value, char *list)
{
	Walk		walk = {.restores = true,.unread = list};

	return walk_value(&walk, type, value);
}
