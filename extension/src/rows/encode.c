/*
 * encode.c
 *		Rows to images.
 *
 * An image is defined by the types' output functions under fixed settings.
 * The commonest types are written here directly, with the same result, since
 * every change is encoded twice on each side.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_conversion.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/datetime.h"
#include "utils/datum.h"
#include "utils/guc.h"
#include "utils/memutils.h"
#include "utils/timestamp.h"

#include "rows/image.h"
#include "tidemark.h"

#define MAX_UVARINT_BYTES 5

/* A large value that an image carries. */
typedef struct Carried
{
	int32		id;
	TmBytes		text;
} Carried;

/* What will go in front of the image that is being written. */
typedef struct Prefix
{
	bool		needed;			/* the row has a large value */
	List	   *values;			/* Carried, in rising order of id */
} Prefix;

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
			return tm_bytes_of(DatumGetTextPP(value));
		case TIMESTAMPOID:
		case TIMESTAMPTZOID:
			return timestamp_text(DatumGetTimestamp(value), column->type == TIMESTAMPTZOID, small);
	}
	string = OutputFunctionCall(&column->output, value);
	return (TmBytes) {string, strlen(string)};
}

/* SQL_ASCII declares no encoding, so its bytes pass as they are. */
static inline bool
needs_conversion(void)
{
	int			encoding = GetDatabaseEncoding();

	return encoding != PG_UTF8 && encoding != PG_SQL_ASCII;
}

/*
 * Any client can store a byte that its encoding has no character for, such as
 * 0x81 in WIN1252.  The standby has the same encoding, so such a text goes there
 * as it is.
 */
static TmBytes
to_utf8(TmBytes text)
{
	static Oid	conversion;
	Size		room = Min((Size) text.length * MAX_CONVERSION_GROWTH + 2, MaxAllocSize);
	char	   *utf8;
	int			ascii = 0;

	while (ascii < text.length && (signed char) text.data[ascii] > 0)
		ascii++;
	if (ascii == text.length)
		return text;
	if (!OidIsValid(conversion))
		conversion = FindDefaultConversion(PG_CATALOG_NAMESPACE, GetDatabaseEncoding(), PG_UTF8);
	utf8 = palloc(room);
	if (OidIsValid(conversion) &&
		pg_do_encoding_conversion_buf(conversion, GetDatabaseEncoding(), PG_UTF8, (unsigned char *) text.data, text.length,
									  (unsigned char *) utf8, room, true) == text.length)
		return (TmBytes) {utf8, strlen(utf8)};
	utf8[0] = TM_UNCONVERTED;
	memcpy(utf8 + 1, text.data, text.length);
	return (TmBytes) {utf8, text.length + 1};
}

/* The text of a value as an image holds it.  It may lie in "small". */
static inline TmBytes
image_text(TmColumn *column, Datum value, bool convert, char *small)
{
	TmBytes		text = value_text(column, value, small);

	return unlikely(convert) ? to_utf8(text) : text;
}

TmBytes
tm_text_of(TmColumn *column, Datum value)
{
	char		small[MAXDATELEN + 1];
	TmBytes		text = image_text(column, value, needs_conversion(), small);

	return (TmBytes) {memcpy(palloc(text.length), text.data, text.length), text.length};
}

/* A column that is NULL needs an entry only if its birth value is not. */
static inline void
put_null(StringInfo out, TmColumn *column)
{
	if (likely(column->birth.data == NULL))
		return;
	reserve(out, 2 + MAX_UVARINT_BYTES);
	out->data[out->len++] = 0;
	out->data[out->len++] = TM_ENTRY_NULL;
	out->len += write_uvarint(out->data + out->len, column->id);
}

/* Writes a large value's entry.  If the text has no data, the image omits it. */
static void
put_large(StringInfo out, Prefix *prefix, TmColumn *column, TmBytes text)
{
	Assert(column->separable && (text.data == NULL || text.length > TM_LARGE_ABOVE));
	appendStringInfoChar(out, 0);
	appendStringInfoChar(out, TM_ENTRY_LARGE);
	tm_put_uvarint(out, column->id);
	prefix->needed = true;
	if (text.data != NULL)
	{
		Carried    *carried = palloc(sizeof(Carried));

		*carried = (Carried) {column->id, text};
		prefix->values = lappend(prefix->values, carried);
	}
}

static inline void
put_column(StringInfo out, Prefix *prefix, TmColumn *column, Datum value, bool convert)
{
	char		small[MAXDATELEN + 1];
	TmBytes		text = image_text(column, value, convert, small);

	if (unlikely(column->birth.data != NULL) && tm_bytes_equal(text, column->birth))
		return;
	if (unlikely(text.length > TM_LARGE_ABOVE) && column->separable)
	{
		put_large(out, prefix, column, text);
		return;
	}
	reserve(out, 2 * MAX_UVARINT_BYTES + text.length);
	out->len += write_uvarint(out->data + out->len, column->id);
	out->len += write_uvarint(out->data + out->len, text.length);
	memcpy(out->data + out->len, text.data, text.length);
	out->len += text.length;
}

void
tm_put_key(StringInfo out, TmLayout *layout, TmRow row)
{
	bool		convert = needs_conversion();

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->in_binding && !row.nulls[column->index])
			put_column(out, NULL, column, row.values[column->index], convert);
}

void
tm_put_key_prefix(StringInfo out, TmBytes key)
{
	appendStringInfoChar(out, 0);
	appendStringInfoChar(out, TM_PREFIX_KEY);
	tm_put_uvarint(out, key.length);
	appendBinaryStringInfoNT(out, key.data, key.length);
}

void
tm_put_large_value(StringInfo out, int32 id, TmBytes text)
{
	appendStringInfoChar(out, 0);
	appendStringInfoChar(out, TM_PREFIX_VALUE);
	tm_put_uvarint(out, id);
	tm_put_uvarint(out, text.length);
	appendBinaryStringInfoNT(out, text.data, text.length);
}

/* Puts the prefix in front of the entries that begin at "start".  Gives how far they had to move. */
static int
insert_prefix(StringInfo out, int start, Prefix *prefix, TmLayout *layout, TmRow row)
{
	int			length = out->len - start;
	char	   *entries = memcpy(palloc(length), out->data + start, length);
	StringInfoData key;
	ListCell   *cell;

	initStringInfo(&key);
	tm_put_key(&key, layout, row);
	out->len = start;
	tm_put_key_prefix(out, (TmBytes) {key.data, key.len});
	foreach(cell, prefix->values)
		tm_put_large_value(out, ((Carried *) lfirst(cell))->id, ((Carried *) lfirst(cell))->text);
	appendBinaryStringInfoNT(out, entries, length);
	pfree(key.data);
	pfree(entries);
	return out->len - length - start;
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

/* If "like" is given, a column that it omits is taken to be large, and is not read.  Gives the length of the prefix. */
static inline int
put_image(StringInfo out, TmLayout *layout, TmRow row, const TmBytes *like)
{
	bool		convert = needs_conversion();
	int			start = out->len;
	Prefix		prefix = {0};

	Assert(!layout->needs_settings || settings_are_fixed());
	for (int i = 0; i < layout->ncolumns; i++)
	{
		TmColumn   *column = &layout->columns[i];

		if (row.nulls[column->index])
			put_null(out, column);
		else if (like != NULL && tm_is_large_mark(like[i]) && column->separable)
			put_large(out, &prefix, column, (TmBytes) {NULL, 0});
		else
			put_column(out, &prefix, column, row.values[column->index], convert);
	}
	return unlikely(prefix.needed) ? insert_prefix(out, start, &prefix, layout, row) : 0;
}

/* Columns that have no id yet are left out. */
void
tm_put_image(StringInfo out, TmLayout *layout, TmRow row)
{
	put_image(out, layout, row, NULL);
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
			size += (column->in_binding ? 2 : 1) *
				(4 * MAX_UVARINT_BYTES + (uint64) image_text(column, row.values[column->index], needs_conversion(), small).length);
		else if (column->birth.data != NULL)
			size += 2 + MAX_UVARINT_BYTES;
		MemoryContextReset(per_value);
	}
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(per_value);
	return size;
}

/* Does what apply does with a new value.  It may also raise the error that apply would. */
bool
tm_value_reads_back(TmColumn *column, Datum value)
{
	char		small[2][MAXDATELEN + 1];
	TmBytes		text = image_text(column, value, needs_conversion(), small[0]);

	return tm_bytes_equal(text, image_text(column, tm_parse_value(column, text), needs_conversion(), small[1]));
}

/* Of a large value that the image omits, this checks only that the row has one.  Only a scan proves its text again. */
bool
tm_row_matches(TmLayout *layout, TmRow row, TmBytes image, StringInfo scratch)
{
	TmWide		wide;

	resetStringInfo(scratch);
	if (unlikely(tm_is_wide(image)) && tm_widen(image, &wide))
	{
		TmBytes    *texts = palloc(sizeof(TmBytes) * layout->ncolumns);
		int			prefix_length;

		tm_split_image(layout, image, texts);
		prefix_length = put_image(scratch, layout, row, texts);
		if (wide.row.length == 0)
			scratch->len = prefix_length;
	}
	else
		tm_put_image(scratch, layout, row);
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
is_unchanged(TmColumn *column, const TmRow *old, const TmRow *new)
{
	int			at = column->index;

	return old != NULL && new != NULL && !old->nulls[at] && !new->nulls[at] &&
		(is_unlogged(column, new->values[at]) || datumIsEqual(new->values[at], old->values[at], column->byval, column->typlen));
}

static void
lacks_value(TmLayout *layout, TmColumn *column)
{
	ereport(ERROR,
			(errcode(ERRCODE_TM_BROKEN_STREAM),
			 errmsg("the log lacks a value of column %d of replicated table " INT64_FORMAT, column->id, layout->id)));
}

/* Most values are so short that their header is one byte.  A TOAST pointer's is too. */
static inline bool
is_stored_long(TmColumn *column, Datum value)
{
	return column->typlen == -1 && (!VARATT_IS_SHORT(DatumGetPointer(value)) || VARATT_IS_EXTERNAL(DatumGetPointer(value)));
}

/*
 * Writes the entry of an old value, which is not null.  It is omitted if it is
 * large, and the update leaves both it and the key alone.  Where the primary
 * could tell all that, the log has only the value's TOAST pointer.
 */
static inline void
put_old_column(StringInfo out, Prefix *prefix, TmLayout *layout, TmColumn *column, const TmRow *old, const TmRow *new, bool convert)
{
	Datum		value = old->values[column->index];
	int			carried = list_length(prefix->values);

	if (unlikely(is_stored_long(column, value)))
	{
		/* Many applications assign every column.  PostgreSQL then stores a value again, but it has not changed. */
		if (column->separable && new != NULL && !new->nulls[column->index] && !is_unlogged(column, value) &&
			!is_unchanged(column, old, new) && datum_image_eq(value, new->values[column->index], false, -1))
			new->values[column->index] = value;
		if (tm_may_omit_value(layout, column, value) && is_unchanged(column, old, new) &&
			(is_unlogged(column, value) || tm_keeps_binding(layout, *old, *new)))
		{
			put_large(out, prefix, column, (TmBytes) {NULL, 0});
			return;
		}
		if (is_unlogged(column, value))
			lacks_value(layout, column);
	}
	put_column(out, prefix, column, value, convert);
	if (unlikely(list_length(prefix->values) > carried) && is_unchanged(column, old, new) && tm_keeps_binding(layout, *old, *new))
		prefix->values = list_delete_last(prefix->values);
}

/* For an entry that was copied from the old image: if it is large, the new image carries it if the old one does. */
static void
copy_large(Prefix *new, Prefix *old, TmColumn *column, const char *entry, int length)
{
	ListCell   *cell;

	if (length < 2 || entry[0] != 0 || entry[1] != TM_ENTRY_LARGE)
		return;
	new->needed = true;
	foreach(cell, old->values)
		if (((Carried *) lfirst(cell))->id == column->id)
			new->values = lappend(new->values, lfirst(cell));
}

/* The new row, with the old row's value for any column of the key that the log has only there. */
static TmRow
row_with_key(TmLayout *layout, const TmRow *old, TmRow new)
{
	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->in_binding && is_unchanged(column, old, &new))
			new.values[column->index] = old->values[column->index];
	return new;
}

/*
 * Appends a change from the WAL as a pair of optional images.  A column that
 * did not change is copied from the old image, and not encoded again.
 */
void
tm_put_logged_pair(StringInfo out, TmLayout *layout, const TmRow *old, const TmRow *new)
{
	int			offsets[MaxHeapAttributeNumber + 1];	/* of old columns in out */
	bool		convert = needs_conversion();
	int			start = out->len;
	int			shift = 0;
	Prefix		old_prefix = {0};
	Prefix		new_prefix = {0};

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
			if (old->nulls[column->index])
				put_null(out, column);
			else
				put_old_column(out, &old_prefix, layout, column, old, new, convert);
		}
		offsets[layout->ncolumns] = out->len;
		if (unlikely(old_prefix.needed))
			shift = insert_prefix(out, start + 1, &old_prefix, layout, *old);
		shift += close_optional(out, start);
	}

	start = out->len;
	tm_put_uvarint(out, 0);
	if (new == NULL)
		return;
	check_strays(layout, *new);
	for (int i = 0; i < layout->ncolumns; i++)
	{
		TmColumn   *column = &layout->columns[i];
		Datum		value = new->values[column->index];

		if (new->nulls[column->index])
			put_null(out, column);
		else if (is_unchanged(column, old, new))
		{
			int			length = offsets[i + 1] - offsets[i];

			reserve(out, length);
			memcpy(out->data + out->len, out->data + offsets[i] + shift, length);
			if (unlikely(old_prefix.needed))
				copy_large(&new_prefix, &old_prefix, column, out->data + out->len, length);
			out->len += length;
		}
		else if (is_unlogged(column, value))
			lacks_value(layout, column);
		else
			put_column(out, &new_prefix, column, value, convert);
	}
	if (unlikely(new_prefix.needed))
		insert_prefix(out, start + 1, &new_prefix, layout, row_with_key(layout, old, *new));
	close_optional(out, start);
}
