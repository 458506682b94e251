/*
 * hidden.c
 *		Parts of values that their output functions leave out.
 *
 * Every NaN is written as "NaN", though arithmetic gives one with a sign, and
 * some clients send one with a payload.  And intarray can give an empty array
 * that has one dimension, which is written as "{}" but is not equal to that.
 * Refusing these would stop ordinary work, so an image spells them out, in
 * columns of float4, float8, their arrays, and int4[]:
 *
 * -NaN					the sign
 * NaN(0x8000000000001)	the fraction, unless only its highest bit is set
 * [1:0]={}				the bounds
 *
 * parts.c carries the same parts inside any other value.
 * docs/reference/checksum.md tells an auditor how to get the same text.
 */
#include "postgres.h"

#include <math.h>

#include "access/transam.h"
#include "catalog/pg_type.h"
#include "utils/array.h"
#include "utils/lsyscache.h"

#include "image/image.h"

#define NAN_TEXT "NaN"

static int
fraction_bits(Oid type)
{
	return type == FLOAT4OID ? 23 : 52;
}

static uint64
sign_bit(Oid type)
{
	return UINT64CONST(1) << (type == FLOAT4OID ? 31 : 63);
}

static void
put_nan(StringInfo out, Oid type, Datum value)
{
	uint64		bits = type == FLOAT4OID ? DatumGetUInt32(value) : DatumGetUInt64(value);
	uint64		quiet = UINT64CONST(1) << (fraction_bits(type) - 1);
	uint64		fraction = bits & (2 * quiet - 1);

	appendStringInfo(out, "%s" NAN_TEXT, bits & sign_bit(type) ? "-" : "");
	if (fraction != quiet)
		appendStringInfo(out, "(0x%llx)", (unsigned long long) fraction);
}

/* The text has its NaNs in the order of the elements. */
static void
put_floats(StringInfo out, ArrayType *array, const char *text)
{
	ArrayIterator elements = array_create_iterator(array, 0, NULL);
	Oid			type = ARR_ELEMTYPE(array);
	Datum		element;
	bool		isnull;

	while (array_iterate(elements, &element, &isnull))
		if (!isnull && (type == FLOAT4OID ? isnan(DatumGetFloat4(element)) : isnan(DatumGetFloat8(element))))
		{
			const char *nan = strstr(text, NAN_TEXT);

			appendBinaryStringInfo(out, text, nan - text);
			put_nan(out, type, element);
			text = nan + strlen(NAN_TEXT);
		}
	appendStringInfoString(out, text);
}

/* Is it one of the array types whose parts this file spells out? */
bool
tm_spells_out_in_place(Oid type)
{
	return type == FLOAT4ARRAYOID || type == FLOAT8ARRAYOID || type == INT4ARRAYOID;
}

/* Given what a value's output function wrote, this gives its text in an image. */
char *
tm_show_hidden_parts(Oid type, Datum value, char *text)
{
	bool		is_float = type == FLOAT4OID || type == FLOAT8OID;
	StringInfoData exact;

	if (type == INT4ARRAYOID && strcmp(text, "{}") == 0)
	{
		ArrayType  *array = DatumGetArrayTypeP(value);

		return ARR_NDIM(array) == 1 && ARR_LBOUND(array)[0] == 1 ? pstrdup(TM_EMPTY_LIST) : text;
	}
	if (!(is_float || type == FLOAT4ARRAYOID || type == FLOAT8ARRAYOID) || strstr(text, NAN_TEXT) == NULL)
		return text;
	initStringInfo(&exact);
	if (is_float)
		put_nan(&exact, type, value);
	else
		put_floats(&exact, DatumGetArrayTypeP(value), text);
	return exact.data;
}

/* Reads what put_nan wrote.  The C library need not keep either part. */
Datum
tm_parse_nan(Oid type, const char *text)
{
	const char *payload = strchr(text, '(');
	uint64		quiet = UINT64CONST(1) << (fraction_bits(type) - 1);
	uint64		exponent = sign_bit(type) - 2 * quiet;
	uint64		fraction = payload != NULL ? strtoull(payload + 1, NULL, 16) & (2 * quiet - 1) : quiet;
	uint64		bits = (text[0] == '-' ? sign_bit(type) : 0) | exponent | fraction;

	return type == FLOAT4OID ? Int32GetDatum((int32) bits) : Int64GetDatum((int64) bits);
}

/* The value of TM_EMPTY_LIST. */
Datum
tm_empty_list(Oid element)
{
	ArrayType  *array = palloc0(ARR_OVERHEAD_NONULLS(1));

	SET_VARSIZE(array, ARR_OVERHEAD_NONULLS(1));
	array->ndim = 1;
	array->elemtype = element;
	ARR_LBOUND(array)[0] = 1;
	return PointerGetDatum(array);
}

/* Has the type's input function this name? */
bool
tm_is_read_by(Oid type, const char *function)
{
	Oid			input;
	Oid			ioparam;
	char	   *name;

	getTypeInputInfo(type, &input, &ioparam);
	if ((name = get_func_name(input)) == NULL)
		elog(ERROR, "cache lookup failed for function %u", input);
	return strcmp(name, function) == 0;
}

/* A seg keeps more digits than it ever prints, so the primary refuses one that has them. */
bool
tm_is_seg(Oid type)
{
	if (type < FirstNormalObjectId || get_typtype(type) != TYPTYPE_BASE || get_typlen(type) < (int) (2 * sizeof(float4)) || get_typbyval(type))
		return false;
	return tm_is_read_by(type, "seg_in");
}
