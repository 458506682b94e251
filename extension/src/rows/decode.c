/*
 * decode.c
 *		Deltas to images, and images to values.
 *
 * The bytes come from another machine.  Nothing here trusts a length.
 */
#include "postgres.h"

#include "access/table.h"
#include "catalog/pg_type.h"
#include "mb/pg_wchar.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/timestamp.h"

#include "gate/gate.h"
#include "rows/image.h"

/*
 * PostgreSQL writes these two, and does not read them.  Rounding to fewer digits
 * takes the last time that it reads to the first.  The second ends the text of an
 * interval that has the least number of microseconds.
 */
#define END_OF_TIME "294277-01-01 00:00:00"
#define LEAST_HOURS "-2562047788:00:54.775808"

static void
malformed(const char *detail)
{
	ereport(ERROR,
			(errcode(ERRCODE_INVALID_BINARY_REPRESENTATION),
			 errmsg("malformed delta or row image"),
			 errdetail_internal("%s", detail)));
}

static inline int32
take_uvarint(TmBytes *from)
{
	uint64		value = 0;

	for (int shift = 0; shift < 35 && from->length > 0; shift += 7)
	{
		uint8		byte = *from->data++;

		from->length--;
		value |= (uint64) (byte & 0x7f) << shift;
		if (byte < 0x80)
		{
			if (value > PG_INT32_MAX)
				break;
			return (int32) value;
		}
	}
	malformed("A number is cut short or too large.");
	return 0;
}

static inline TmBytes
take_bytes(TmBytes *from, int length)
{
	TmBytes		taken = {from->data, length};

	Assert(length >= 0 && from->length >= 0);
	if (length > from->length)
		malformed("A length reaches past the end.");
	from->data += length;
	from->length -= length;
	return taken;
}

static inline TmBytes
take_optional(TmBytes *from)
{
	int32		length = take_uvarint(from);

	return length == 0 ? (TmBytes) {NULL, 0} : take_bytes(from, length - 1);
}

/* Takes the first pair off a delta.  False if it is empty. */
bool
tm_next_pair(TmBytes *delta, TmBytes *old, TmBytes *new)
{
	if (delta->length == 0)
		return false;
	*old = take_optional(delta);
	*new = take_optional(delta);
	if (old->data == NULL && new->data == NULL)
		malformed("A pair has neither an old nor a new row.");
	return true;
}

bool
tm_next_column(TmImageReader *reader)
{
	int32		previous = reader->id;

	if (reader->rest.length == 0)
		return false;
	reader->id = take_uvarint(&reader->rest);
	if (reader->id <= previous)
		malformed("Column ids do not rise.");
	reader->text = take_bytes(&reader->rest, take_uvarint(&reader->rest));
	return true;
}

/*
 * Finds the text of each of the layout's columns; a null has no data.  False
 * if the image also has columns that the layout does not.
 */
bool
tm_split_image(TmLayout *layout, TmBytes image, TmBytes *texts)
{
	TmImageReader reader = {.rest = image};
	bool		all_known = true;
	int			i = 0;

	memset(texts, 0, sizeof(TmBytes) * layout->ncolumns);
	while (tm_next_column(&reader))
	{
		while (i < layout->ncolumns && layout->columns[i].id < reader.id)
			i++;
		if (i < layout->ncolumns && layout->columns[i].id == reader.id)
			texts[i] = reader.text;
		else
			all_known = false;
	}
	return all_known;
}

/*
 * The text of a value as the primary stored it.  PostgreSQL has ways to store
 * bytes that are invalid in the database's encoding, and then so must we.
 */
static TmBytes
stored_text(TmBytes text)
{
	char	   *converted;

	if (GetDatabaseEncoding() == PG_UTF8 || GetDatabaseEncoding() == PG_SQL_ASCII)
		return text;
	if (text.length > 0 && text.data[0] == TM_UNCONVERTED)
		return (TmBytes) {text.data + 1, text.length - 1};
	converted = pg_any_to_server(text.data, text.length, PG_UTF8);
	return converted == text.data ? text : (TmBytes) {converted, strlen(converted)};
}

/* A value's text for people, in the server's encoding.  A byte that is invalid there is shown as a question mark. */
char *
tm_server_string(TmBytes text)
{
	TmBytes		stored = stored_text(text);
	char	   *string = memcpy(palloc0(stored.length + 1), stored.data, stored.length);
	int			valid = 0;

	while ((valid += pg_encoding_verifymbstr(GetDatabaseEncoding(), string + valid, stored.length - valid)) < stored.length)
		string[valid] = '?';
	return string;
}

/* These are stored as their text.  Their input functions would stop at a zero byte, or refuse an invalid one. */
static bool
is_string_type(Oid type)
{
	return type == VARCHAROID || type == BPCHAROID;
}

/* Reads up to 18 digits and a sign, which cannot overflow. */
bool
tm_parse_integer(TmBytes text, int64 *result)
{
	bool		negative = text.length > 0 && text.data[0] == '-';
	int64		value = 0;

	if (text.length == negative || text.length > 18)
		return false;
	for (int i = negative; i < text.length; i++)
	{
		if (text.data[i] < '0' || text.data[i] > '9')
			return false;
		value = value * 10 + (text.data[i] - '0');
	}
	*result = negative ? -value : value;
	return true;
}

/* A domain inside an array, a range or a composite value has its checks run by the input function. */
static Datum
parse_in_gate(TmColumn *column, TmBytes text)
{
	Relation	rel = table_open(column->checked_in, NoLock);
	int			gate = tm_enter_code_of(rel);
	Datum		value = InputFunctionCall(&column->input, pnstrdup(text.data, text.length), column->ioparam, column->typmod);

	tm_gate_leave(gate);
	table_close(rel, NoLock);
	return value;
}

/* The part of its text by which an unreadable value of this type is known, or NULL if there is none. */
static inline const char *
unreadable_part(Oid type)
{
	switch (type)
	{
		case TIMESTAMPOID:
		case TIMESTAMPTZOID:
		case TIMESTAMPARRAYOID:
		case TIMESTAMPTZARRAYOID:
			return END_OF_TIME;
		case INTERVALOID:
		case INTERVALARRAYOID:
			return LEAST_HOURS;
	}
	return NULL;
}

/* For a timestamp or an interval.  The primary has already rounded it. */
static Datum
parse_extreme(Oid type, char *string)
{
	char	   *part = strstr(string, unreadable_part(type));
	Oid			input = type == INTERVALOID ? F_INTERVAL_IN : type == TIMESTAMPOID ? F_TIMESTAMP_IN : F_TIMESTAMPTZ_IN;
	Datum		value;

	if (part == NULL)
		return OidInputFunctionCall(input, string, type, -1);
	if (type != INTERVALOID)
		return TimestampGetDatum(END_TIMESTAMP);
	strcpy(part, "00:00:00");
	value = OidInputFunctionCall(input, string, type, -1);
	DatumGetIntervalP(value)->time = PG_INT64_MIN;
	return value;
}

static Datum
parse_array_of_extremes(Oid element, char *string)
{
	ArrayType  *texts = DatumGetArrayTypeP(OidInputFunctionCall(F_ARRAY_IN, string, TEXTOID, -1));
	Datum	   *values;
	bool	   *nulls;
	int			count;
	int16		length;
	bool		by_value;
	char		alignment;

	deconstruct_array(texts, TEXTOID, -1, false, TYPALIGN_INT, &values, &nulls, &count);
	for (int i = 0; i < count; i++)
		if (!nulls[i])
			values[i] = parse_extreme(element, TextDatumGetCString(values[i]));
	get_typlenbyvalalign(element, &length, &by_value, &alignment);
	return PointerGetDatum(construct_md_array(values, nulls, ARR_NDIM(texts), ARR_DIMS(texts), ARR_LBOUND(texts),
											  element, length, by_value, alignment));
}

Datum
tm_parse_value(TmColumn *column, TmBytes text)
{
	const char *unreadable = unreadable_part(column->type);
	int64		integer;
	char	   *string;

	if (column->type == INT8OID && tm_parse_integer(text, &integer))
		return Int64GetDatum(integer);
	if (column->type == INT4OID && tm_parse_integer(text, &integer) && integer == (int32) integer)
		return Int32GetDatum((int32) integer);
	text = stored_text(text);

	/* Functions can nest json more deeply than its input function has stack for. */
	if (column->type == TEXTOID || column->type == JSONOID || (is_string_type(column->type) && !pg_verifymbstr(text.data, text.length, true)))
		return PointerGetDatum(cstring_to_text_with_len(text.data, text.length));
	if (OidIsValid(column->checked_in))
		return parse_in_gate(column, text);
	string = pnstrdup(text.data, text.length);
	if (unreadable != NULL && unlikely(strstr(string, unreadable) != NULL))
		return type_is_array(column->type) ? parse_array_of_extremes(get_element_type(column->type), string) : parse_extreme(column->type, string);
	return InputFunctionCall(&column->input, string, column->ioparam, column->typmod);
}
