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
#include "utils/builtins.h"

#include "gate/gate.h"
#include "rows/image.h"

const char	tm_large_mark[] = "";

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

/* Takes the first of the large values that an image carries.  False if there is none. */
bool
tm_next_large_value(TmBytes *values, int32 *id, TmBytes *text)
{
	if (values->length < 2 || values->data[0] != 0 || values->data[1] != TM_PREFIX_VALUE)
		return false;
	take_bytes(values, 2);
	*id = take_uvarint(values);
	*text = take_bytes(values, take_uvarint(values));
	return true;
}

/* Takes an image apart.  False if it has no prefix. */
bool
tm_widen(TmBytes image, TmWide *wide)
{
	int32		id;
	TmBytes		text;

	if (!tm_is_wide(image))
		return false;
	take_bytes(&image, 2);
	wide->key = take_bytes(&image, take_uvarint(&image));
	wide->values = image;
	while (tm_next_large_value(&image, &id, &text))
		;
	wide->values.length -= image.length;
	wide->row = image;
	if (tm_is_wide(wide->key) || tm_is_wide(wide->row))
		malformed("An image has two prefixes.");
	return true;
}

static void
take_text_if_carried(TmImageReader *reader)
{
	TmBytes		rest = reader->values;
	int32		id;
	TmBytes		text;

	if (!tm_next_large_value(&rest, &id, &text) || id != reader->id)
		return;
	reader->values = rest;
	reader->text = text;
}

bool
tm_next_column(TmImageReader *reader)
{
	int32		previous = reader->id;
	TmWide		wide;

	if (previous == 0 && unlikely(tm_is_wide(reader->rest)) && tm_widen(reader->rest, &wide))
	{
		reader->values = wide.values;
		reader->rest = wide.row;
	}
	if (reader->rest.length == 0)
		return false;
	reader->entry.data = reader->rest.data;
	if (likely(reader->rest.data[0] != 0))
	{
		reader->kind = TM_ENTRY_TEXT;
		reader->id = take_uvarint(&reader->rest);
		reader->text = take_bytes(&reader->rest, take_uvarint(&reader->rest));
	}
	else
	{
		reader->kind = take_bytes(&reader->rest, 2).data[1];
		if (reader->kind != TM_ENTRY_NULL && reader->kind != TM_ENTRY_LARGE)
			malformed("An entry is of an unknown kind.");
		reader->id = take_uvarint(&reader->rest);
		reader->text = (TmBytes) {NULL, 0};
		if (reader->kind == TM_ENTRY_LARGE)
			take_text_if_carried(reader);
	}
	if (reader->id <= previous)
		malformed("Column ids do not rise.");
	reader->entry.length = reader->rest.data - reader->entry.data;
	return true;
}

/* An image that is only some values of a row omits every other column, but for the key. */
static bool
split_values(TmLayout *layout, TmWide wide, TmBytes *texts)
{
	bool		all_known = tm_split_image(layout, wide.key, texts);
	int32		id;
	TmBytes		text;

	for (int i = 0; i < layout->ncolumns; i++)
		if (!layout->columns[i].in_binding)
			texts[i] = (TmBytes) {tm_large_mark, 0};
	while (tm_next_large_value(&wide.values, &id, &text))
	{
		int			i = 0;

		while (i < layout->ncolumns && layout->columns[i].id != id)
			i++;
		if (i < layout->ncolumns)
			texts[i] = text;
		else
			all_known = false;
	}
	return all_known;
}

/*
 * Finds the text of each of the layout's columns.  One with no entry has its
 * birth value, a null has no data, and an omitted value is tm_large_mark.
 * False if the image also has columns that the layout does not.
 */
bool
tm_split_image(TmLayout *layout, TmBytes image, TmBytes *texts)
{
	TmImageReader reader = {.rest = image};
	bool		all_known = true;
	TmWide		wide;
	int			i = 0;

	if (unlikely(tm_is_wide(image)) && tm_widen(image, &wide) && wide.row.length == 0)
		return split_values(layout, wide, texts);
	memset(texts, 0, sizeof(TmBytes) * layout->ncolumns);
	for (int j = 0; layout->has_births && j < layout->ncolumns; j++)
		texts[j] = layout->columns[j].birth;
	while (tm_next_column(&reader))
	{
		while (i < layout->ncolumns && layout->columns[i].id < reader.id)
			i++;
		if (i < layout->ncolumns && layout->columns[i].id == reader.id)
			texts[i] = reader.kind == TM_ENTRY_LARGE && reader.text.data == NULL ? (TmBytes) {tm_large_mark, 0} : reader.text;
		else
			all_known = false;
	}
	return all_known;
}

/* Either "layout" says which columns stay, or all stay but "dropped". */
static bool
stays(TmLayout *layout, int32 dropped, int32 id)
{
	int			low = 0;
	int			high = layout != NULL ? layout->ncolumns : 0;

	while (low < high)
	{
		int			middle = (low + high) / 2;

		if (layout->columns[middle].id == id)
			return true;
		if (layout->columns[middle].id < id)
			low = middle + 1;
		else
			high = middle;
	}
	return layout == NULL && id != dropped;
}

static void
project(StringInfo out, TmBytes image, TmLayout *layout, int32 dropped)
{
	TmImageReader reader = {.rest = image};
	TmWide		wide;

	if (tm_widen(image, &wide))
	{
		TmImageReader entries = {.rest = wide.row};
		bool		stays_wide = wide.row.length == 0;
		int32		id;
		TmBytes		text;

		while (tm_next_column(&entries))
			stays_wide |= entries.kind == TM_ENTRY_LARGE && stays(layout, dropped, entries.id);
		if (stays_wide)
			tm_put_key_prefix(out, wide.key);
		while (stays_wide && tm_next_large_value(&wide.values, &id, &text))
			if (stays(layout, dropped, id))
				tm_put_large_value(out, id, text);
	}
	while (tm_next_column(&reader))
		if (stays(layout, dropped, reader.id))
			appendBinaryStringInfo(out, reader.entry.data, reader.entry.length);
}

/* Appends an image without the columns that the layout lacks.  The key in its prefix stays as it is. */
void
tm_put_projection(StringInfo out, TmLayout *layout, TmBytes image)
{
	project(out, image, layout, 0);
}

void
tm_put_without_column(StringInfo out, TmBytes image, int32 id)
{
	project(out, image, NULL, id);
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

static inline Datum
parse_by_type(TmColumn *column, TmBytes text)
{
	char	   *string = pnstrdup(text.data, text.length);

	if (column->has_extremes && unlikely(tm_mentions_extreme(string)))
		return tm_parse_with_extremes(column->type, column->typmod, string);
	return InputFunctionCall(&column->input, string, column->ioparam, column->typmod);
}

/* A domain inside an array, a range or a composite value has its checks run by the input function. */
static Datum
parse_in_gate(TmColumn *column, TmBytes text)
{
	Relation	rel = table_open(column->checked_in, NoLock);
	int			gate = tm_enter_code_of(rel);
	Datum		value = parse_by_type(column, text);

	tm_gate_leave(gate);
	table_close(rel, NoLock);
	return value;
}

Datum
tm_parse_value(TmColumn *column, TmBytes text)
{
	int64		integer;

	if (column->type == INT8OID && tm_parse_integer(text, &integer))
		return Int64GetDatum(integer);
	if (column->type == INT4OID && tm_parse_integer(text, &integer) && integer == (int32) integer)
		return Int32GetDatum((int32) integer);
	text = stored_text(text);

	/* Functions can nest json more deeply than its input function has stack for. */
	if (column->type == TEXTOID || column->type == JSONOID || (is_string_type(column->type) && !pg_verifymbstr(text.data, text.length, true)))
		return PointerGetDatum(cstring_to_text_with_len(text.data, text.length));
	return OidIsValid(column->checked_in) ? parse_in_gate(column, text) : parse_by_type(column, text);
}
