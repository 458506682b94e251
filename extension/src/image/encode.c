/*
 * encode.c
 *		Rows to images.
 *
 * An image is defined by the types' output functions under fixed settings,
 * except that an xml value is its stored text, and for the parts in hidden.c
 * and parts.c.
 * The commonest types are written here directly, with the same result, since
 * every change is encoded twice on each side.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/htup_details.h"
#include "catalog/pg_conversion.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "common/string.h"
#include "executor/executor.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/datetime.h"
#include "utils/datum.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/timestamp.h"
#include "utils/typcache.h"

#include "image/image.h"

#define MAX_UVARINT_BYTES 5

/* The last three change how text is quoted or read back. */
static const char *const fixed_settings[][2] = {
	{"TimeZone", "UTC"},
	{"DateStyle", "ISO, MDY"},
	{"IntervalStyle", "postgres"},
	{"extra_float_digits", "3"},
	{"bytea_output", "hex"},
	{"lc_monetary", "C"},
	{"search_path", "pg_catalog, pg_temp"},
	{"quote_all_identifiers", "off"},
	{"array_nulls", "on"},
	{"xmloption", "content"},
};

static void
set_fixed_settings(GucAction action)
{
	for (int i = 0; i < lengthof(fixed_settings); i++)
		(void) set_config_option(fixed_settings[i][0], fixed_settings[i][1],
								 PGC_USERSET, PGC_S_SESSION, action, true, 0, false);
}

#ifdef USE_ASSERT_CHECKING
static bool
settings_are_fixed(void)
{
	for (int i = 0; i < lengthof(fixed_settings); i++)
		if (strcmp(GetConfigOption(fixed_settings[i][0], false, false), fixed_settings[i][1]) != 0)
			return false;
	return true;
}
#endif

int
tm_fix_settings(void)
{
	int			level = NewGUCNestLevel();

	set_fixed_settings(GUC_ACTION_SAVE);
	return level;
}

void
tm_restore_settings(int level)
{
	AtEOXact_GUC(false, level);
}

/* For a WAL sender, which decodes outside any transaction of its own. */
void
tm_fix_session_settings(void)
{
	set_fixed_settings(GUC_ACTION_SET);
}

static inline void
reserve(StringInfo out, int bytes)
{
	if (unlikely(bytes >= out->maxlen - out->len))
		enlargeStringInfo(out, bytes);
}

static inline int
write_uvarint(char *to, uint32 value)
{
	int			length = 0;

	for (; value >= 0x80; value >>= 7)
		to[length++] = (char) (value | 0x80);
	to[length++] = (char) value;
	return length;
}

void
tm_put_uvarint(StringInfo out, uint32 value)
{
	reserve(out, MAX_UVARINT_BYTES);
	out->len += write_uvarint(out->data + out->len, value);
}

void
tm_put_optional(StringInfo out, TmBytes image)
{
	tm_put_uvarint(out, image.data ? image.length + 1 : 0);
	if (image.data != NULL)
		appendBinaryStringInfoNT(out, image.data, image.length);
}

/* Writes ISO style and UTC whatever the settings are, and looks up no zone. */
static TmBytes
timestamp_text(Timestamp value, bool with_zone, char *small)
{
	struct pg_tm tm;
	fsec_t		micros;

	if (TIMESTAMP_NOT_FINITE(value))
		EncodeSpecialTimestamp(value, small);
	else if (timestamp2tm(value, NULL, &tm, &micros, NULL, NULL) == 0)
	{
		tm.tm_isdst = 0;
		EncodeDateTime(&tm, micros, with_zone, 0, NULL, USE_ISO_DATES, small);
	}
	else
		ereport(ERROR,
				(errcode(ERRCODE_DATETIME_VALUE_OUT_OF_RANGE),
				 errmsg("timestamp out of range")));
	return (TmBytes) {small, strlen(small)};
}

/* False only where value_text is known not to depend on the settings. */
bool
tm_type_needs_settings(Oid type)
{
	static const Oid independent[] = {
		BOOLOID, BPCHAROID, INT2OID, INT4OID, INT8OID, JSONBOID, JSONOID, NUMERICOID,
		TEXTOID, TIMESTAMPOID, TIMESTAMPTZOID, UUIDOID, VARCHAROID
	};

	for (int i = 0; i < lengthof(independent); i++)
		if (type == independent[i])
			return false;
	return true;
}

/* The text of a value, in the server's encoding.  It may lie in "small". */
static inline TmBytes
value_text(TmColumn *column, Datum value, char *small)
{
	char	   *string;

	switch (column->type)
	{
		case INT2OID:
			return (TmBytes) {small, pg_ltoa(DatumGetInt16(value), small)};
		case INT4OID:
			return (TmBytes) {small, pg_ltoa(DatumGetInt32(value), small)};
		case INT8OID:
			return (TmBytes) {small, pg_lltoa(DatumGetInt64(value), small)};
		case BOOLOID:
			return (TmBytes) {DatumGetBool(value) ? "t" : "f", 1};
		case TEXTOID:
		case VARCHAROID:
		case BPCHAROID:
		case JSONOID:
		case XMLOID:			/* its output function would drop or rewrite the declaration */
			return tm_bytes_of(DatumGetTextPP(value));
		case TIMESTAMPOID:
		case TIMESTAMPTZOID:
			return timestamp_text(DatumGetTimestamp(value), column->type == TIMESTAMPTZOID, small);
	}
	string = OutputFunctionCall(&column->output, value);
	string = column->lists_parts ? tm_list_parts(column->type, value, string) : tm_show_hidden_parts(column->type, value, string);
	return (TmBytes) {string, strlen(string)};
}

/* SQL_ASCII declares no encoding, so its bytes pass as they are. */
static inline bool
needs_conversion(void)
{
	int			encoding = GetDatabaseEncoding();

	return encoding != PG_UTF8 && encoding != PG_SQL_ASCII;
}

/* It has no data if some character has no code in the other encoding. */
static TmBytes
recode(TmBytes text, int from, int to, Oid *conversion)
{
	Size		room = Min((Size) text.length * MAX_CONVERSION_GROWTH + 1, MaxAllocSize);
	char	   *recoded = palloc(room);

	if (!OidIsValid(*conversion))
		*conversion = FindDefaultConversion(PG_CATALOG_NAMESPACE, from, to);
	if (OidIsValid(*conversion) &&
		pg_do_encoding_conversion_buf(*conversion, from, to, (unsigned char *) text.data, text.length,
									  (unsigned char *) recoded, room, true) == text.length)
		return (TmBytes) {recoded, strlen(recoded)};
	pfree(recoded);
	return (TmBytes) {NULL, 0};
}

/*
 * A text in UTF-8, or no data unless converting that back gives the same bytes.
 * Any client can store a byte that its encoding has no character for, such as
 * 0x81 in WIN1252.  And EUC_JP has two codes for some characters.
 */
static TmBytes
exact_utf8(TmBytes text)
{
	static Oid	there;
	static Oid	back;
	TmBytes		utf8 = recode(text, GetDatabaseEncoding(), PG_UTF8, &there);
	TmBytes		again;
	bool		is_exact;

	if (utf8.data == NULL)
		return utf8;
	again = recode(utf8, PG_UTF8, GetDatabaseEncoding(), &back);
	is_exact = again.data != NULL && tm_bytes_equal(text, again);
	if (again.data != NULL)
		pfree((char *) again.data);
	return is_exact ? utf8 : (TmBytes) {NULL, 0};
}

const char *
tm_exact_utf8(const char *string)
{
	if (!needs_conversion() || pg_is_ascii(string))
		return pg_verify_mbstr(PG_UTF8, string, strlen(string), true) ? string : NULL;
	return exact_utf8((TmBytes) {string, strlen(string)}).data;
}

/* The standby has the same encoding, so a text that UTF-8 cannot carry goes there as it is. */
static TmBytes
to_utf8(TmBytes text)
{
	TmBytes		utf8;
	char	   *marked;
	int			ascii = 0;

	while (ascii < text.length && (signed char) text.data[ascii] > 0)
		ascii++;
	if (ascii == text.length)
		return text;
	utf8 = exact_utf8(text);
	if (utf8.data != NULL)
		return utf8;
	marked = palloc(text.length + 1);
	marked[0] = TM_UNCONVERTED;
	memcpy(marked + 1, text.data, text.length);
	return (TmBytes) {marked, text.length + 1};
}

/* The text of a value as an image holds it.  It may lie in "small". */
static inline TmBytes
image_text(TmColumn *column, Datum value, bool convert, char *small)
{
	TmBytes		text = value_text(column, value, small);

	return unlikely(convert) ? to_utf8(text) : text;
}

/* The same under any settings, and in new memory. */
TmBytes
tm_text_of(TmColumn *column, Datum value)
{
	char		small[MAXDATELEN + 1];
	int			level = tm_fix_settings();
	TmBytes		text = image_text(column, value, needs_conversion(), small);

	text.data = memcpy(palloc(text.length), text.data, text.length);
	tm_restore_settings(level);
	return text;
}

/* The inverse of tm_next_column. */
void
tm_put_entry(StringInfo out, int32 id, TmBytes text)
{
	reserve(out, 2 * MAX_UVARINT_BYTES + text.length);
	if (unlikely(text.data == NULL || tm_is_omitted(text)))
	{
		out->data[out->len++] = '\0';
		out->data[out->len++] = text.data == NULL ? TM_ENTRY_NULL : TM_ENTRY_OMITTED;
		out->len += write_uvarint(out->data + out->len, id);
		return;
	}
	out->len += write_uvarint(out->data + out->len, id);
	out->len += write_uvarint(out->data + out->len, text.length);
	memcpy(out->data + out->len, text.data, text.length);
	out->len += text.length;
}

/* Appends a column's entry, if it has one.  Gives the length of its text. */
static inline int
put_column(StringInfo out, TmColumn *column, TmRow row, bool convert)
{
	char		small[MAXDATELEN + 1];
	TmBytes		text = {NULL, 0};

	if (!row.nulls[column->index])
		text = image_text(column, row.values[column->index], convert, small);
	if (text.data == NULL ? column->birth.data != NULL : column->birth.data == NULL || !tm_bytes_equal(text, column->birth))
		tm_put_entry(out, column->id, text);
	return text.length;
}

/* A change to a column without an id would be lost in silence. */
static void
check_strays(TmLayout *layout, TmRow row)
{
	ListCell   *cell;

	foreach(cell, layout->strays)
		if (!row.nulls[lfirst_int(cell)])
			ereport(ERROR,
					(errcode(ERRCODE_TM_BROKEN_STREAM),
					 errmsg("column %d of replicated table " INT64_FORMAT " has no id",
							lfirst_int(cell) + 1, layout->id),
					 errdetail("It was added by a schema change that Tidemark did not see.")));
}

/* Columns that have no id yet are left out. */
void
tm_put_image(StringInfo out, TmLayout *layout, TmRow row)
{
	bool		convert = needs_conversion();

	Assert(!layout->needs_settings || settings_are_fixed());
	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		put_column(out, column, row, convert);
}

/* The most that tm_put_image could append.  It holds only one value's text at a time. */
uint64
tm_image_size(TmLayout *layout, TmRow row)
{
	MemoryContext per_value = AllocSetContextCreate(CurrentMemoryContext, "tidemark value", ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller = MemoryContextSwitchTo(per_value);
	char		small[MAXDATELEN + 1];
	uint64		size = 0;

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
	{
		if (!row.nulls[column->index])
			size += 2 * MAX_UVARINT_BYTES + image_text(column, row.values[column->index], needs_conversion(), small).length;
		else if (column->birth.data != NULL)
			size += 2 + MAX_UVARINT_BYTES;
		MemoryContextReset(per_value);
	}
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(per_value);
	return size;
}

/*
 * For two values that have the same text.  That hides the declaration of an xml
 * value inside another value, how a tsquery groups equal operators, and the
 * digits of a seg beyond those that it prints.
 */
static bool
differ_beneath_text(Oid type, Datum a, Datum b)
{
	bool		differ = false;
	bool		nulls[2];

	type = getBaseType(type);
	if (type == XMLOID)
		return !tm_bytes_equal(tm_bytes_of(DatumGetTextPP(a)), tm_bytes_of(DatumGetTextPP(b)));
	if (type == TSQUERYOID)
		return DatumGetBool(DirectFunctionCall2(tsquery_ne, PointerGetDatum(PG_DETOAST_DATUM(a)), b));
	if (tm_is_seg(type))
		return memcmp(DatumGetPointer(a), DatumGetPointer(b), 2 * sizeof(float4)) != 0;	/* its bounds */
	if (type_is_array(type))
	{
		ArrayIterator in_a = array_create_iterator(DatumGetArrayTypeP(a), 0, NULL);
		ArrayIterator in_b = array_create_iterator(DatumGetArrayTypeP(b), 0, NULL);
		Oid			element = get_element_type(type);

		while (!differ && array_iterate(in_a, &a, &nulls[0]) && array_iterate(in_b, &b, &nulls[1]))
			differ = !nulls[0] && !nulls[1] && differ_beneath_text(element, a, b);
	}
	else if (type_is_rowtype(type))
	{
		TupleDesc	fields = lookup_rowtype_tupdesc_copy(type, -1);

		for (int i = 0; !differ && i < fields->natts; i++)
		{
			Datum		of_a = GetAttributeByNum(DatumGetHeapTupleHeader(a), i + 1, &nulls[0]);
			Datum		of_b = GetAttributeByNum(DatumGetHeapTupleHeader(b), i + 1, &nulls[1]);

			differ = !nulls[0] && !nulls[1] && !TupleDescAttr(fields, i)->attisdropped &&
				differ_beneath_text(TupleDescAttr(fields, i)->atttypid, of_a, of_b);
		}
	}
	return differ;
}

/* Does what apply does with a new value.  It may also raise the error that apply would. */
bool
tm_value_reads_back(TmColumn *column, Datum value)
{
	char		small[2][MAXDATELEN + 1];
	TmBytes		text = image_text(column, value, needs_conversion(), small[0]);
	Datum		read = tm_parse_value(column, text);

	return tm_bytes_equal(text, image_text(column, read, needs_conversion(), small[1])) &&
		!differ_beneath_text(column->type, value, read);
}

/* A value that the image omits is not read, and matches unless it is NULL. */
bool
tm_row_matches(TmLayout *layout, TmRow row, TmBytes image, StringInfo scratch)
{
	TmImageReader reader = {.rest = image};
	bool		convert = needs_conversion();

	Assert(!layout->needs_settings || settings_are_fixed());
	resetStringInfo(scratch);
	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
	{
		while (reader.id < column->id && tm_next_column(&reader))
			;
		if (reader.id == column->id && tm_is_omitted(reader.text) && !row.nulls[column->index])
			tm_put_entry(scratch, column->id, TM_OMITTED);
		else
			put_column(scratch, column, row, convert);
	}
	return tm_bytes_equal(image, (TmBytes) {scratch->data, scratch->len});
}

/*
 * Turns the image that follows the spare byte at "start" into an optional
 * image.  Gives how far the image had to move.
 */
static int
close_optional(StringInfo out, int start)
{
	char		prefix[MAX_UVARINT_BYTES];
	int			length = out->len - start - 1;
	int			shift = write_uvarint(prefix, length + 1) - 1;

	Assert(length >= 0 && out->data[start] == 0);
	if (shift > 0)
	{
		reserve(out, shift);
		memmove(out->data + start + 1 + shift, out->data + start + 1, length);
		out->len += shift;
	}
	memcpy(out->data + start, prefix, shift + 1);
	return shift;
}

/* An update does not log an out-of-line value that it left alone. */
static inline bool
is_unlogged(TmColumn *column, Datum value)
{
	return column->typlen == -1 && VARATT_IS_EXTERNAL_ONDISK(DatumGetPointer(value));
}

static inline bool
is_left_alone(TmColumn *column, const TmRow *old, const TmRow *new)
{
	Datum		value = new->values[column->index];

	return !old->nulls[column->index] && !new->nulls[column->index] &&
		(is_unlogged(column, value) || datumIsEqual(value, old->values[column->index], column->byval, column->typlen));
}

/* See unlogged.c. */
static inline bool
is_in_neither(TmColumn *column, const TmRow *old, const TmRow *new)
{
	return old->nulls[column->index] && !new->nulls[column->index] && is_unlogged(column, new->values[column->index]);
}

/* Tells by its stored size alone that a value's text is large.  A jsonb takes at most six bytes for each one of its text. */
bool
tm_is_surely_large(TmColumn *column, Datum value)
{
	Oid			type = column->type;

	return (type == JSONBOID || type == TEXTOID || type == BYTEAOID || type == VARCHAROID || type == JSONOID || type == XMLOID) &&
		toast_raw_datum_size(value) > 7 * TM_LARGE_ABOVE;
}

/* A value may be omitted only if the rest of both images has the row's whole key. */
static bool
keeps_small_key(TmLayout *layout, const TmRow *old, const TmRow *new)
{
	char		small[MAXDATELEN + 1];

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->in_binding &&
			(!is_left_alone(column, old, new) || image_text(column, old->values[column->index], needs_conversion(), small).length > TM_LARGE_ABOVE))
			return false;
	return true;
}

/* As put_column for the old row of an update, but omits a large value that stays the same.  True if it did. */
static inline bool
put_or_omit(StringInfo out, TmLayout *layout, TmColumn *column, const TmRow *old, const TmRow *new, bool convert)
{
	char		small[MAXDATELEN + 1];
	Datum		was = old->values[column->index];
	Datum		is = new->values[column->index];
	int			start = out->len;

	if (old->nulls[column->index] || !tm_is_surely_large(column, was) || !is_left_alone(column, old, new) || !keeps_small_key(layout, old, new))
	{
		int			length = put_column(out, column, *old, convert);

		if (length <= TM_LARGE_ABOVE || new->nulls[column->index] || !keeps_small_key(layout, old, new))
			return false;

		/* Many applications write every column again. */
		if (!is_left_alone(column, old, new) &&
			(column->typlen != -1 || toast_raw_datum_size(was) != toast_raw_datum_size(is) ||
			 !tm_bytes_equal((TmBytes) {out->data + out->len - length, length}, image_text(column, is, convert, small))))
			return false;
	}
	out->len = start;
	tm_put_entry(out, column->id, TM_OMITTED);
	return true;
}

/*
 * Appends a change from the WAL as a pair of optional images.  A column that
 * did not change is copied from the old image, and not encoded again.
 */
void
tm_put_logged_pair(StringInfo out, TmLayout *layout, const TmRow *old, const TmRow *new, bool may_omit)
{
	bool		omitted[MaxHeapAttributeNumber];
	int			offsets[MaxHeapAttributeNumber + 1];	/* of old columns in out */
	bool		convert = needs_conversion();
	int			start = out->len;
	int			shift = 0;

	Assert(old != NULL || new != NULL);
	Assert(!layout->needs_settings || settings_are_fixed());
	tm_put_uvarint(out, 0);
	if (old != NULL)
	{
		check_strays(layout, *old);
		for (int i = 0; i < layout->ncolumns; i++)
		{
			TmColumn   *column = &layout->columns[i];

			offsets[i] = out->len;
			omitted[i] = new != NULL && is_in_neither(column, old, new);
			if (omitted[i])
				tm_put_entry(out, column->id, TM_OMITTED);
			else if (may_omit && layout->has_binding && new != NULL)
				omitted[i] = put_or_omit(out, layout, column, old, new, convert);
			else
				put_column(out, column, *old, convert);
		}
		offsets[layout->ncolumns] = out->len;
		shift = close_optional(out, start);
	}

	start = out->len;
	tm_put_uvarint(out, 0);
	if (new == NULL)
		return;
	check_strays(layout, *new);
	for (int i = 0; i < layout->ncolumns; i++)
	{
		TmColumn   *column = &layout->columns[i];

		if (old != NULL && (omitted[i] || is_left_alone(column, old, new)))
		{
			int			length = offsets[i + 1] - offsets[i];

			reserve(out, length);
			memcpy(out->data + out->len, out->data + offsets[i] + shift, length);
			out->len += length;
		}
		else if (!new->nulls[column->index] && is_unlogged(column, new->values[column->index]))
			ereport(ERROR,
					(errcode(ERRCODE_TM_BROKEN_STREAM),
					 errmsg("the log lacks a value of column %d of replicated table " INT64_FORMAT,
							column->id, layout->id)));
		else
			put_column(out, column, *new, convert);
	}
	close_optional(out, start);
}

bool
tm_value_has_text(TmColumn *column, Datum value, TmBytes text)
{
	char		small[MAXDATELEN + 1];

	return tm_bytes_equal(text, image_text(column, value, needs_conversion(), small));
}
