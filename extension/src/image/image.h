/*
 * image.h
 *		Rows as images, and changes to a table as deltas.  docs/reference/formats.md has the layouts.
 *
 * Whoever encodes or decodes must have the fixed settings in force, and should do so in a short-lived
 * memory context.
 */
#ifndef TIDEMARK_IMAGE_H
#define TIDEMARK_IMAGE_H

#include "access/tableam.h"
#include "executor/tuptable.h"
#include "fmgr.h"
#include "lib/stringinfo.h"
#include "storage/lockdefs.h"
#include "utils/jsonb.h"

#include "tidemark.h"

/* Deltas that hold a whole table are cut at this size. */
#define TM_DELTA_TARGET (1024 * 1024)

/* In a database that is not in UTF-8, this byte starts a text that could not be converted.  UTF-8 never has it. */
#define TM_UNCONVERTED '\xff'

/* Bytes that someone else owns.  An absent image has no data. */
typedef struct TmBytes
{
	const char *data;
	int			length;
} TmBytes;

/* Kinds of values that their types' input functions cannot be given, as bits.  See extremes.c. */
typedef int TmExtremes;
#define TM_EXTREME_TIME	0x01
#define TM_EXTREME_BOX	0x02
#define TM_EXTREME_NAN	0x04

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
	TmBytes		birth;			/* no data if it has no birth value */
	bool		has_missing;	/* it is dropped, and rows that are older than it had "missing" */
	Datum		missing;
	bool		lists_parts;	/* see parts.c */
	bool		doubtful;		/* some values may not read back from their text */
	TmExtremes	extremes;		/* those that it may hold */
	double		growth;			/* its text is at most so many times as long as it is, uncompressed */
	Oid			checked_in;		/* its table, if reading a value runs a domain's check */
	Oid			ioparam;
	FmgrInfo	input;
	FmgrInfo	output;
} TmColumn;

/* How a table's rows map to images.  Valid until the transaction ends. */
typedef struct TmLayout
{
	int64		id;
	int			ncolumns;
	TmColumn   *columns;		/* in order of id */
	List	   *strays;			/* indexes of live columns that have no id */
	bool		has_binding;
	bool		has_missing;	/* some column has */
	bool		hides_nothing;	/* set by dropped.c once it knows */
	bool		needs_settings; /* does any column's text depend on them? */
	double		most_growth;	/* of the columns whose text can have any length */
	struct TmCode *code;		/* filled in by code.c when first needed */
	struct TmAccess *access;	/* filled in by access.c when first needed */
} TmLayout;

/* How a table's rows were read at some moment of this transaction.  A statement changes the catalog before it changes the rows. */
typedef struct TmForm
{
	TupleDesc	desc;
	TmLayout   *layout;
} TmForm;

/* A row by attnum - 1. */
typedef struct TmRow
{
	Datum	   *values;
	bool	   *nulls;
} TmRow;

/* Walks the columns of an image. */
typedef struct TmImageReader
{
	TmBytes		rest;
	int32		id;				/* of the current column */
	TmBytes		text;			/* no data for a NULL */
} TmImageReader;

/* An entry with no text is a zero byte, one of these, and the column's id. */
#define TM_ENTRY_NULL		'N'
#define TM_ENTRY_OMITTED	'L'

/* An update may omit a value that it left alone, if its text is longer than this. */
#define TM_LARGE_ABOVE 512

/* What readers give as the text of an omitted value. */
extern const char tm_omitted_text[];
#define TM_OMITTED ((TmBytes) {tm_omitted_text, 0})

static inline bool
tm_is_omitted(TmBytes text)
{
	return text.data == tm_omitted_text;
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

/* For two values of variable length, of which either may be a null pointer. */
static inline bool
tm_is_same_value(Datum a, Datum b)
{
	return a == 0 || b == 0 ? a == b : tm_bytes_equal(tm_bytes_of(DatumGetByteaPP(a)), tm_bytes_of(DatumGetByteaPP(b)));
}

static inline TmRow
tm_row_of(TupleTableSlot *slot)
{
	slot_getallattrs(slot);
	return (TmRow) {slot->tts_values, slot->tts_isnull};
}

#define TM_EMPTY_LIST "[1:0]={}"

/*
 * Encodes every row that a tracked table itself holds in the snapshot, as
 * deltas of about 1 MiB that remove the rows or add them.  The caller has
 * locked the table.
 */
typedef void (*TmDeltaSink) (const char *delta, int length, void *arg);

/* Appends the next image to "image", or gives false at the end. */
typedef bool (*TmImageSource) (void *arg, StringInfo image);

/* The rows that a table itself holds in a snapshot. */
typedef struct TmScan
{
	TmLayout   *layout;
	TableScanDesc desc;
	TupleTableSlot *slot;
} TmScan;

/*
 * The body of a function that returns a table as deltas, one for each call.
 * "open" runs on the first, with the table locked, and begins the scan under a
 * snapshot that it has registered.
 */
typedef struct TmImageStream
{
	Relation	rel;
	TmScan	   *scan;
	TmImageSource next;
	void	   *arg;
} TmImageStream;

/* code.c */
extern bool tm_indexes_run_code(Relation rel, TmLayout *layout);
extern List *tm_indexes_with_code(Relation rel, TmLayout *layout);
extern List *tm_types_within(Oid type);

/*
 * Enters the gate with the role and the settings that suit the functions in a
 * table's indexes.  Pass the result to tm_gate_leave.
 */
extern int	tm_enter_code_of(Relation rel);
extern void tm_lend_path(const char *path);
extern int	tm_enter_keys_of(Relation partition);
extern void tm_check_rights_to_code(Relation rel);

/* decode.c */
extern bool tm_next_pair(TmBytes *delta, TmBytes *old, TmBytes *new);
extern bool tm_next_column(TmImageReader *reader);
extern bool tm_image_omits(TmBytes image);
extern TmBytes tm_image_without(TmBytes image, int32 column_id, StringInfo buffer);
extern bool tm_split_image(TmLayout *layout, TmBytes image, TmBytes *texts);
extern char *tm_server_string(TmBytes text);
extern bool tm_parse_integer(TmBytes text, int64 *result);
extern Datum tm_parse_value(TmColumn *column, TmBytes text);
extern Datum tm_parse_loaded_value(TmColumn *column, TmBytes text);

/* definition.c */

/* The definition of a tracked relation. */
extern Jsonb *tm_definition(Oid relid);

/*
 * On the standby: gives the local relation of that name the definition's
 * identity and column ids.  u is the batch that does so, or 0 outside one.
 * From it, reads of the past learn when the table appeared or changed parents.
 */
extern Oid	tm_bind(Jsonb *definition, int64 u);

/* encode.c */
extern void tm_fix_session_settings(void);
extern bool tm_type_needs_settings(Oid type);
extern void tm_put_uvarint(StringInfo out, uint32 value);
extern void tm_put_optional(StringInfo out, TmBytes image);
extern void tm_put_entry(StringInfo out, int32 id, TmBytes text);
extern void tm_put_image(StringInfo out, TmLayout *layout, TmRow row);
extern void tm_put_logged_pair(StringInfo out, TmLayout *layout,
							   const TmRow *old, const TmRow *new, bool may_omit);
extern bool tm_is_surely_large(TmColumn *column, Datum value);
extern TmBytes tm_text_of(TmColumn *column, Datum value);
extern uint64 tm_image_size(TmLayout *layout, TmRow row);
extern bool tm_value_has_text(TmColumn *column, Datum value, TmBytes text);
extern bool tm_value_reads_back(TmColumn *column, Datum value);
extern bool tm_row_matches(TmLayout *layout, TmRow row, TmBytes image, StringInfo scratch);

/*
 * Puts the settings that images are defined under in force, until the result
 * is passed to tm_restore_settings or the (sub)transaction aborts.
 */
extern int	tm_fix_settings(void);
extern void tm_restore_settings(int level);

/* A string as UTF-8 from which the standby will get the same bytes, or NULL if there is none. */
extern const char *tm_exact_utf8(const char *string);

/* extremes.c */
extern TmExtremes tm_extremes_of(Oid type);
extern bool tm_mentions_extreme(TmExtremes kinds, const char *string);
extern Datum tm_parse_with_extremes(Oid type, int32 typmod, char *string);

/* fields.c */
extern void tm_fields_init(void);

/* geography.c */
extern void tm_geography_init(void);

/* hidden.c */
extern char *tm_show_hidden_parts(Oid type, Datum value, char *text);
extern Datum tm_parse_nan(Oid type, const char *text);
extern bool tm_spells_out_in_place(Oid type);
extern Datum tm_empty_list(Oid element);
extern bool tm_is_read_by(Oid type, const char *function);
extern bool tm_is_seg(Oid type);

/* layout.c */
extern void tm_describe_column(TmColumn *column, Form_pg_attribute attribute, MemoryContext memory);
extern TmLayout *tm_layout(Relation rel);	/* NULL if not a tracked table */
struct TmIdentity;
extern TmLayout *tm_layout_under(Relation rel, struct TmIdentity *identity);	/* not cached */
extern TmLayout *tm_require_layout(Relation rel);
extern TmForm *tm_form_of(Relation rel);
extern Datum tm_needs_of(TmLayout *layout);
extern Relation tm_try_open_table(int64 id, LOCKMODE lockmode);
extern Relation tm_open_table(int64 id, LOCKMODE lockmode);

/* libraries.c */
extern bool tm_input_may_query(Oid type);
extern bool tm_is_of_postgis(Oid type);

/* parts.c */
extern bool tm_has_parts(Oid type);
extern char *tm_list_parts(Oid type, Datum value, char *text);
extern char *tm_take_parts(char **text);
extern Datum tm_restore_parts(Oid type, Datum value, char *list);

/* scan.c */
extern void tm_scan_deltas(Relation rel, Snapshot snapshot, TmForm *form, bool remove,
						   TmDeltaSink sink, void *arg);
extern TmScan *tm_scan_begin(Relation rel, Snapshot snapshot);
extern TmScan *tm_scan_as(Relation rel, Snapshot snapshot, TmForm *form);	/* which may be NULL */
extern void tm_fill_missing(TmLayout *layout, TupleTableSlot *slot);
extern TmScan *tm_scan_pages(Relation rel, Snapshot snapshot, int64 first, int64 count);
extern bool tm_scan_next(TmScan *scan);
extern bool tm_next_stored_image(void *scan, StringInfo image);
extern void tm_scan_end(TmScan *scan);
extern Datum tm_return_deltas(FunctionCallInfo fcinfo,
							  void (*open) (FunctionCallInfo, TmImageStream *));

/* unlogged.c */
extern void tm_narrow_identity(Relation rel, TupleTableSlot *old, TupleTableSlot *new);
extern void tm_restore_identity(void);
extern void tm_unlogged_run_query(ExecutorRun_hook_type run, TM_EXECUTOR_RUN_PARAMETERS);
extern void tm_unlogged_finish_query(ExecutorFinish_hook_type run, QueryDesc *query);

#endif							/* TIDEMARK_IMAGE_H */
