/*
 * values.c
 *		A row's old values as bytes, and the old row from those.
 *
 * There is an entry for each column whose old value the decoder could not take
 * from the new row.  For a delete, the new row counts as all nulls.  An entry is
 *
 *		uvarint (2 * the columns passed over since the last entry + 1 if null)
 *
 * and then, unless it is null, the value as PostgreSQL stores it, without padding.
 * One that was out of line is fetched, but stays compressed.  No value is turned
 * into text here: that is the decoder's work, off the path of the commit.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/htup_details.h"
#include "utils/datum.h"
#include "utils/rel.h"

#include "capture/capture.h"
#include "tidemark.h"

static inline bool
is_out_of_line(Form_pg_attribute attribute, Datum value)
{
	return attribute->attlen == -1 && VARATT_IS_EXTERNAL_ONDISK(DatumGetPointer(value));
}

/* The log will show only the pointer of an out-of-line value that an update leaves alone.  Is that enough? */
static bool
pointer_suffices(TmLayout *layout, int index, TmRow old, TmRow new)
{
	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->index == index)
			return tm_may_omit_value(layout, column, old.values[index]) && tm_keeps_binding(layout, old, new);
	return false;
}

/* Some applications assign every column in each update.  Such a value is not compressed yet, so contents are compared too. */
static bool
new_row_shows(Form_pg_attribute attribute, TmLayout *layout, TmRow old, const TmRow *new)
{
	int			i = attribute->attnum - 1;

	if (new == NULL || new->nulls[i] || old.nulls[i])
		return old.nulls[i] && (new == NULL || new->nulls[i]);
	if (attribute->attbyval)
		return old.values[i] == new->values[i];
	if (is_out_of_line(attribute, old.values[i]) && datumIsEqual(old.values[i], new->values[i], false, -1))
		return pointer_suffices(layout, i, old, *new);
	return datumIsEqual(old.values[i], new->values[i], false, attribute->attlen) ||
		(attribute->attlen == -1 && datum_image_eq(old.values[i], new->values[i], false, -1));
}

static void
put_value(StringInfo out, Form_pg_attribute attribute, Datum value)
{
	if (attribute->attbyval)
	{
		Datum		stored;

		store_att_byval(&stored, value, attribute->attlen);
		appendBinaryStringInfoNT(out, (char *) &stored, attribute->attlen);
	}
	else if (is_out_of_line(attribute, value))
	{
		struct varlena *fetched = detoast_external_attr((struct varlena *) DatumGetPointer(value));

		appendBinaryStringInfoNT(out, (char *) fetched, VARSIZE_ANY(fetched));
		pfree(fetched);
	}
	else
		appendBinaryStringInfoNT(out, DatumGetPointer(value), datumGetSize(value, false, attribute->attlen));
}

void
tm_put_old_values(StringInfo out, TupleDesc desc, TmLayout *layout, TmRow old, const TmRow *new)
{
	int			next = 0;

	for (int i = 0; i < desc->natts; i++)
	{
		Form_pg_attribute attribute = TupleDescAttr(desc, i);

		if (attribute->attisdropped || new_row_shows(attribute, layout, old, new))
			continue;
		tm_put_uvarint(out, 2 * (i - next) + old.nulls[i]);
		if (!old.nulls[i])
			put_value(out, attribute, old.values[i]);
		next = i + 1;
	}
}

static void
require(bool well_formed)
{
	if (!well_formed)
		ereport(ERROR,
				(errcode(ERRCODE_TM_BROKEN_STREAM),
				 errmsg("the logged old values of a row do not fit its table")));
}

/* Copies the next bytes to aligned memory. */
static void
take(TmBytes *rest, void *to, int length)
{
	require(length > 0 && length <= rest->length);
	memcpy(to, rest->data, length);
	rest->data += length;
	rest->length -= length;
}

/* A table has at most 1,600 columns, so the number takes at most two bytes. */
static int
take_number(TmBytes *rest)
{
	uint8		low;
	uint8		high = 0;

	take(rest, &low, 1);
	if (low >= 0x80)
		take(rest, &high, 1);
	return (low & 0x7F) | (high << 7);
}

static Datum
take_value(TmBytes *rest, Form_pg_attribute attribute)
{
	Datum		word = 0;
	int			length = attribute->attlen;
	void	   *value;

	if (attribute->attbyval)
	{
		take(rest, &word, length);
		return fetch_att(&word, true, length);
	}
	if (length == -1)
	{
		memcpy(&word, rest->data, Min(rest->length, VARHDRSZ));
		require(!VARATT_IS_EXTERNAL(&word));
		length = VARSIZE_ANY(&word);
	}
	require(length > 0 && length <= rest->length);
	value = palloc(length);
	take(rest, value, length);
	return PointerGetDatum(value);
}

static void
rebuild(TupleDesc desc, TmBytes rest, const TmRow *new, TmRow *old)
{
	TmOldValuesHeader header;

	take(&rest, &header, sizeof(header));
	Assert(tm_has_old_values(&header));
	for (int i = 0; i < desc->natts; i++)
	{
		old->values[i] = new ? new->values[i] : (Datum) 0;
		old->nulls[i] = new ? new->nulls[i] : true;
	}
	for (int i = 0; rest.length > 0; i++)
	{
		int			entry = take_number(&rest);

		i += entry / 2;
		require(i < desc->natts && !TupleDescAttr(desc, i)->attisdropped);
		old->nulls[i] = entry % 2;
		if (!old->nulls[i])
			old->values[i] = take_value(&rest, TupleDescAttr(desc, i));
	}
}

TmRow *
tm_logged_old_row(Relation rel, ReorderBufferChange *change, const TmRow *new, TmRow *old)
{
	HeapTuple	logged = tm_logged_tuple(change->data.tp.oldtuple);

	Assert((new != NULL) == (change->action == REORDER_BUFFER_CHANGE_UPDATE));
	if (logged != NULL && logged->t_data->t_hoff == TM_OLD_VALUES_HOFF)
		rebuild(RelationGetDescr(rel),
				(TmBytes) {(char *) logged->t_data + SizeofHeapTupleHeader, logged->t_len - SizeofHeapTupleHeader}, new, old);
	else if (logged != NULL && rel->rd_rel->relreplident == REPLICA_IDENTITY_FULL)
		heap_deform_tuple(logged, RelationGetDescr(rel), old->values, old->nulls);
	else
		ereport(ERROR,
				(errcode(ERRCODE_TM_BROKEN_STREAM),
				 errmsg("the log lacks the old row of a change to replicated table \"%s\"", RelationGetRelationName(rel)),
				 errdetail("The change is at %X/%X. The server ran without Tidemark, or an extension wrote past the table's access method.",
						   LSN_FORMAT_ARGS(change->lsn)),
				 errhint("Give a table that such an extension writes to REPLICA IDENTITY FULL."),
				 errtable(rel)));
	return old;
}
