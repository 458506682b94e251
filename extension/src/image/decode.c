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
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
#include "utils/typcache.h"

#include "gate/gate.h"
#include "image/image.h"

const char	tm_omitted_text[] = "";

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
	char		kind = '\0';

	if (reader->rest.length == 0)
		return false;
	if (unlikely(reader->rest.data[0] == '\0'))
	{
		kind = take_bytes(&reader->rest, 2).data[1];
		if (kind != TM_ENTRY_NULL && kind != TM_ENTRY_OMITTED)
			malformed("An entry is of no known kind.");
	}
	reader->id = take_uvarint(&reader->rest);
	if (reader->id <= previous)
		malformed("Column ids do not rise.");
	if (kind == '\0')
		reader->text = take_bytes(&reader->rest, take_uvarint(&reader->rest));
	else
		reader->text = (TmBytes) {kind == TM_ENTRY_OMITTED ? tm_omitted_text : NULL, 0};
	return true;
}

bool
tm_image_omits(TmBytes image)
{
	TmImageReader reader = {.rest = image};

	while (tm_next_column(&reader))
		if (tm_is_omitted(reader.text))
			return true;
	return false;
}

/* The result is in the buffer. */
TmBytes
tm_image_without(TmBytes image, int32 column_id, StringInfo buffer)
{
	TmImageReader reader = {.rest = image};

	resetStringInfo(buffer);
	while (tm_next_column(&reader))
		if (reader.id != column_id)
			tm_put_entry(buffer, reader.id, reader.text);
	return (TmBytes) {buffer->data, buffer->len};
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

	for (int position = 0; position < layout->ncolumns; position++)
		texts[position] = layout->columns[position].birth;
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

static inline Datum
parse_by_type(TmColumn *column, TmBytes text)
{
	char	   *string = pnstrdup(text.data, text.length);
	char	   *parts = column->lists_parts ? tm_take_parts(&string) : NULL;
	Datum		value;

	if (column->type == INT4ARRAYOID && strcmp(string, TM_EMPTY_LIST) == 0)
		return tm_empty_list(INT4OID);
	if (column->extremes != 0 && unlikely(tm_mentions_extreme(column->extremes, string)))
		value = tm_parse_with_extremes(column->type, column->typmod, string);
	else
		value = InputFunctionCall(&column->input, string, column->ioparam, column->typmod);
	return parts != NULL ? tm_restore_parts(column->type, value, parts) : value;
}

typedef struct Parsing
{
	TmColumn   *column;
	TmBytes		text;
	Datum		value;
} Parsing;

static void
parse_as_call(void *arg)
{
	Parsing    *parsing = arg;

	parsing->value = parse_by_type(parsing->column, parsing->text);
}

/* A domain inside an array, a range or a composite value has its checks run by the input function.  They count as one call. */
static Datum
parse_in_gate(TmColumn *column, TmBytes text)
{
	Relation	rel = table_open(column->checked_in, NoLock);
	int			gate = tm_enter_code_of(rel);
	Parsing		parsing = {column, text};

	tm_gate_call(parse_as_call, &parsing);
	tm_gate_leave(gate);
	table_close(rel, NoLock);
	return parsing.value;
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
	if (column->type == TEXTOID || column->type == JSONOID || column->type == XMLOID ||
		(is_string_type(column->type) && !pg_verifymbstr(text.data, text.length, true)))
		return PointerGetDatum(cstring_to_text_with_len(text.data, text.length));
	return OidIsValid(column->checked_in) ? parse_in_gate(column, text) : parse_by_type(column, text);
}

/*
 * For a copy and a restore, which fill tables in no particular order.  The check
 * of a domain inside the value may look into a table that has no rows yet, or no
 * longer has the one that it found.  The primary has accepted the value, so the
 * checks are hidden from the input function, in this session's type cache.
 */
Datum
tm_parse_loaded_value(TmColumn *column, TmBytes text)
{
	List	   *domains = NIL;
	List	   *checks = NIL;
	bool		spoiled = false;
	Datum		value;
	ListCell   *cell;
	ListCell   *check;

	if (!OidIsValid(column->checked_in))
		return tm_parse_value(column, text);
	foreach(cell, tm_types_within(column->type))
		if (get_typtype(lfirst_oid(cell)) == TYPTYPE_DOMAIN)
			domains = lappend(domains, tm_load_domain_blank(lfirst_oid(cell), &spoiled));
	foreach(cell, domains)
		checks = lappend(checks, ((TypeCacheEntry *) lfirst(cell))->domainData);
	PG_TRY();
	{
		foreach(cell, domains)
			((TypeCacheEntry *) lfirst(cell))->domainData = NULL;
		value = tm_parse_value(column, text);
	}
	PG_FINALLY();
	{
		/* An invalidation may have had them loaded again meanwhile. */
		forboth(cell, domains, check, checks)
			if (((TypeCacheEntry *) lfirst(cell))->domainData == NULL)
				((TypeCacheEntry *) lfirst(cell))->domainData = lfirst(check);
		/* Their next user loads them again, with true answers. */
		if (spoiled)
			CallSyscacheCallbacks(CONSTROID, 0);
	}
	PG_END_TRY();
	return value;
}
