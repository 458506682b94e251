/*
 * image.h
 *		Row images and deltas, for the files of rows/.
 *
 * Whoever encodes or decodes must have the fixed settings in force, and
 * should do so in a short-lived memory context.
 */
#ifndef TIDEMARK_IMAGE_H
#define TIDEMARK_IMAGE_H

#include "catalog/pg_attribute.h"
#include "executor/tuptable.h"
#include "fmgr.h"
#include "lib/stringinfo.h"
#include "storage/lockdefs.h"

#include "rows/rows.h"

/* Deltas that hold a whole table are cut at this size. */
#define TM_DELTA_TARGET (1024 * 1024)

/* A text of more bytes than this may be a large value.  It is part of the checksum's specification. */
#define TM_LARGE_ABOVE 512

/* In a database that is not in UTF-8, this byte starts a text that could not be converted.  UTF-8 never has it. */
#define TM_UNCONVERTED '\xff'

/* The longest text that can be a birth value, and the most that its entry adds to it. */
#define TM_MAX_BIRTH_BYTES 512
#define TM_ENTRY_OVERHEAD 7

/* Bytes that someone else owns.  An absent image has no data. */
typedef struct TmBytes
{
	const char *data;
	int			length;
} TmBytes;

typedef struct TmColumn
{
	int32		id;
	int			index;			/* attnum - 1 */
	Oid			type;			/* with domains stripped */
	int32		typmod;
	int16		typlen;
	bool		byval;
	bool		not_null;
	bool		in_binding;
	bool		separable;		/* a long text here is a large value */
	Size		large_if_stored_above;	/* see large.c */
	bool		doubtful;		/* some values may not read back from their text */
	bool		has_extremes;	/* see extremes.c */
	double		growth;			/* its text is at most so many times as long as it is, uncompressed */
	Oid			checked_in;		/* its table, if reading a value runs a domain's check */
	TmBytes		birth;			/* what an image means by having no entry; no data for NULL */
	Oid			ioparam;
	FmgrInfo	input;
	FmgrInfo	output;
} TmColumn;

/* How a table's rows map to images.  Valid until the transaction ends. */
typedef struct TmLayout
{
	int64		id;
	bool		is_set_aside;	/* and so may only be read; see aside.c */
	Oid			relid;
	int64		since;			/* the batch in which it got that id here, or 0 */
	int			ncolumns;
	TmColumn   *columns;		/* in order of id */
	List	   *strays;			/* indexes of live columns that have no id */
	bool		needs_settings; /* does any column's text depend on them? */
	bool		has_births;		/* does any column have a birth value other than NULL? */
	bool		has_binding;	/* without one, no value is large */
	double		most_growth;	/* of the columns whose text can have any length */
	struct TmCode *code;		/* filled in by code.c when first needed */
	struct TmAccess *access;	/* filled in by access.c when first needed */
	bool		knows_unbuilt;	/* has indexes/unbuilt.c filled in the next field? */
	List	   *unbuilt;
} TmLayout;

/* A row by attnum - 1. */
typedef struct TmRow
{
	Datum	   *values;
	bool	   *nulls;
} TmRow;

/* What an image says of a column.  The last two are written as a zero byte, this letter and the column's id. */
typedef enum TmEntryKind
{
	TM_ENTRY_TEXT,
	TM_ENTRY_NULL = 'N',		/* it is NULL, and its birth value is not */
	TM_ENTRY_LARGE = 'L'		/* its value is an element of its own */
} TmEntryKind;

/*
 * An image of a row that has large values starts with a prefix: a zero byte,
 * this letter and the row's key, and then each large value that it carries.  An
 * update that keeps the key omits those that it left alone, from both images.
 */
#define TM_PREFIX_KEY	'K'
#define TM_PREFIX_VALUE	'V'

/* An image with a prefix, taken apart. */
typedef struct TmWide
{
	TmBytes		key;			/* the entries of the binding's columns */
	TmBytes		values;			/* for tm_next_large_value */
	TmBytes		row;			/* empty if the image is only some values of a row, as in a repair */
} TmWide;

static inline bool
tm_is_wide(TmBytes image)
{
	return image.length >= 2 && image.data[0] == 0 && image.data[1] == TM_PREFIX_KEY;
}

/* Walks the entries of an image.  A column that equals its birth value has none. */
typedef struct TmImageReader
{
	TmBytes		rest;
	int32		id;				/* of the current column */
	TmEntryKind kind;
	TmBytes		text;			/* no data for NULL, or for a large value that is omitted */
	TmBytes		entry;			/* all of its bytes, but for a large value's text */
	TmBytes		values;			/* the large values that are carried and have not come yet */
} TmImageReader;

/* tm_split_image gives a value that the image omits as an empty text at this address. */
extern const char tm_large_mark[];

static inline bool
tm_is_large_mark(TmBytes text)
{
	return text.data == tm_large_mark;
}

static inline bool
tm_bytes_equal(TmBytes a, TmBytes b)
{
	return a.length == b.length && memcmp(a.data, b.data, a.length) == 0;
}

static inline TmBytes
tm_bytes_of(bytea *value)
{
	return (TmBytes) {VARDATA_ANY(value), VARSIZE_ANY_EXHDR(value)};
}

static inline TmRow
tm_row_of(TupleTableSlot *slot)
{
	slot_getallattrs(slot);
	return (TmRow) {slot->tts_values, slot->tts_isnull};
}

/* layout.c */
extern TmLayout *tm_layout(Relation rel);	/* NULL if not a tracked table */
extern TmLayout *tm_require_layout(Relation rel);
extern void tm_describe_column(TmColumn *column, Form_pg_attribute attribute, MemoryContext memory);
extern Relation tm_open_table(int64 id, LOCKMODE lockmode);

/* code.c */
extern bool tm_indexes_run_code(Relation rel, TmLayout *layout);
extern List *tm_indexes_with_code(Relation rel, TmLayout *layout);
extern List *tm_types_within(Oid type);

/* encode.c */
extern void tm_fix_session_settings(void);
extern bool tm_type_needs_settings(Oid type);
extern void tm_put_uvarint(StringInfo out, uint32 value);
extern void tm_put_optional(StringInfo out, TmBytes image);
extern void tm_put_image(StringInfo out, TmLayout *layout, TmRow row);
extern void tm_put_key(StringInfo out, TmLayout *layout, TmRow row);
extern void tm_put_key_prefix(StringInfo out, TmBytes key);
extern void tm_put_large_value(StringInfo out, int32 id, TmBytes text);
extern void tm_put_logged_pair(StringInfo out, TmLayout *layout,
							   const TmRow *old, const TmRow *new);
extern TmBytes tm_text_of(TmColumn *column, Datum value);
extern uint64 tm_image_size(TmLayout *layout, TmRow row);
extern bool tm_value_reads_back(TmColumn *column, Datum value);
extern bool tm_row_matches(TmLayout *layout, TmRow row, TmBytes image, StringInfo scratch);

/* decode.c */
extern bool tm_next_pair(TmBytes *delta, TmBytes *old, TmBytes *new);
extern bool tm_widen(TmBytes image, TmWide *wide);
extern bool tm_next_large_value(TmBytes *values, int32 *id, TmBytes *text);
extern bool tm_next_column(TmImageReader *reader);
extern bool tm_split_image(TmLayout *layout, TmBytes image, TmBytes *texts);
extern void tm_put_projection(StringInfo out, TmLayout *layout, TmBytes image);
extern void tm_put_without_column(StringInfo out, TmBytes image, int32 id);
extern char *tm_server_string(TmBytes text);
extern bool tm_parse_integer(TmBytes text, int64 *result);
extern Datum tm_parse_value(TmColumn *column, TmBytes text);

/* large.c */
extern Size tm_large_if_stored_above(TmColumn *column);
extern bool tm_text_may_be_long(TmColumn *column);
extern bool tm_may_omit_value(TmLayout *layout, TmColumn *column, Datum value);
extern bool tm_keeps_binding(TmLayout *layout, TmRow old, TmRow new);

/* definition.c */
extern char *tm_to_base64(TmBytes bytes);
extern TmBytes tm_from_base64(const char *base64);

/* extremes.c */
extern bool tm_has_extremes(Oid type);
extern bool tm_mentions_extreme(const char *string);
extern Datum tm_parse_with_extremes(Oid type, int32 typmod, char *string);

#endif							/* TIDEMARK_IMAGE_H */
