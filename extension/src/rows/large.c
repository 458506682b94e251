/*
 * large.c
 *		Telling that a value is large, or cannot be, without reading it.
 *
 * A value is large if its text is over TM_LARGE_ABOVE bytes, its table has a
 * binding, and its column is not part of that.  It is then an element of the
 * checksum by itself, so an update that leaves it alone need not carry it.
 * Size is judged by text, because two servers may store a value differently.
 * But for most types the stored size, which a TOAST pointer holds, is enough to
 * conclude that the text is over the limit.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/transam.h"
#include "catalog/pg_type.h"
#include "mb/pg_wchar.h"
#include "utils/datum.h"
#include "utils/fmgrprotos.h"
#include "utils/lsyscache.h"

#include "rows/image.h"

/* No encoding takes more bytes than this for a character, and UTF-8 takes at least one. */
#define MAX_CHARACTER_BYTES 4

/*
 * The least text for the most bytes is an array of one-digit numbers, or of
 * empty arrays.  Each takes 12 or 8 bytes, and prints as "1, " or "[]".  The
 * root's own header comes on top.
 */
#define JSONB_BYTES_ABOVE	(4 * TM_LARGE_ABOVE + 16)

/* An element of at most 8 bytes prints as a character and a comma.  The rest is for the header and the map of nulls. */
#define ARRAY_BYTES_ABOVE	(5 * TM_LARGE_ABOVE)

static bool
has_compact_elements(Oid array)
{
	static const Oid compact[] = {
		BOOLOID, BPCHAROID, BYTEAOID, DATEOID, FLOAT4OID, FLOAT8OID, INT2OID, INT4OID, INT8OID,
		NUMERICOID, TEXTOID, TIMESTAMPOID, TIMESTAMPTZOID, UUIDOID, VARCHAROID,
	};
	Oid			element = get_element_type(array);

	for (int i = 0; i < lengthof(compact); i++)
		if (element == compact[i])
			return true;
	return false;
}

/* A value of this column that takes more bytes than this, uncompressed, has a text of over TM_LARGE_ABOVE bytes. */
Size
tm_large_if_stored_above(TmColumn *column)
{
	int			encoding = GetDatabaseEncoding();
	bool		may_shrink = encoding != PG_UTF8 && pg_encoding_max_length(encoding) > 1;

	/* citext, among others, is printed by the function of text. */
	if (column->output.fn_addr == textout || column->type == VARCHAROID || column->type == BPCHAROID || column->type == JSONOID)
		return TM_LARGE_ABOVE * (may_shrink ? MAX_CHARACTER_BYTES : 1);
	switch (column->type)
	{
		case BITOID:
		case BYTEAOID:
		case NUMERICOID:
		case VARBITOID:
			return TM_LARGE_ABOVE;
		case JSONBOID:
			return JSONB_BYTES_ABOVE;
		case TSVECTOROID:
			return ARRAY_BYTES_ABOVE;
		default:
			return has_compact_elements(column->type) ? ARRAY_BYTES_ABOVE : SIZE_MAX;
	}
}

/* False only if the type keeps every text of this column within TM_LARGE_ABOVE bytes. */
bool
tm_text_may_be_long(TmColumn *column)
{
	int32		modifier = column->typmod - VARHDRSZ;

	if (type_is_enum(column->type))
		return false;
	if (column->type == VARCHAROID || column->type == BPCHAROID)
		return modifier < 0 || modifier * MAX_CHARACTER_BYTES >= TM_LARGE_ABOVE;
	/* The precision is in the high half, and the scale, which has a sign, in the low one. */
	if (column->type == NUMERICOID)
		return modifier < 0 || (modifier >> 16) + (modifier & 0xffff) > TM_LARGE_ABOVE / 2;
	return column->typlen < 0 || column->type >= FirstNormalObjectId ||
		column->type == REGPROCEDUREOID || column->type == REGOPERATOROID;
}

/* Is this value, which is not null, certainly large?  It is neither fetched nor decompressed. */
bool
tm_may_omit_value(TmLayout *layout, TmColumn *column, Datum value)
{
	Assert(!column->separable || layout->has_binding);
	return column->separable && column->typlen == -1 &&
		toast_raw_datum_size(value) - VARHDRSZ > column->large_if_stored_above;
}

/*
 * Does an update certainly leave the text of the binding's columns as it was?
 * A key that is stored out of line counts as changed.  The primary and its
 * decoder hold such a key in different forms, and they must give one answer.
 */
bool
tm_keeps_binding(TmLayout *layout, TmRow old, TmRow new)
{
	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
	{
		int			at = column->index;

		if (!column->in_binding)
			continue;
		if (old.nulls[at] || new.nulls[at] ||
			(column->typlen == -1 && VARATT_IS_EXTERNAL(DatumGetPointer(new.values[at]))) ||
			!datumIsEqual(old.values[at], new.values[at], column->byval, column->typlen))
			return false;
	}
	return layout->has_binding;
}
