/*
 * capture.h
 *		Gets the old row of each update and delete into the log, and out again.
 *
 * PostgreSQL logs the whole new row, but of the old one only its replica identity.
 * The checksum needs all of both.  So just before the heap changes a row we log
 * the old values that the new row will not show, in a WAL record that means
 * nothing to PostgreSQL.  Our decoder puts the two together again.
 *
 * heap.c		stands in front of the heap's update and delete
 * values.c		the old values as bytes, and the old row from those
 * merge.c		attaches them to the heap's own record, for our decoder alone
 * full.c		REPLICA IDENTITY FULL, for the tables that cannot be captured
 * publications.c	column lists, which cannot go with that
 *
 * docs/reference/old-rows.md describes all this for an operator.
 */
#ifndef TIDEMARK_CAPTURE_H
#define TIDEMARK_CAPTURE_H

#include "replication/reorderbuffer.h"
#include "storage/itemptr.h"

#include "rows/image.h"

/* The start of our XLOG_NOOP record.  The old values follow it. */
typedef struct TmOldValuesHeader
{
	Oid			file;			/* with tid, the row version that is about to be replaced or deleted */
	ItemPointerData tid;
	uint16		magic;			/* other extensions may log such records too */
} TmOldValuesHeader;

#define TM_OLD_VALUES_MAGIC 0x7D31

/* The record has all the values of a row that was locked, and may be deleted after other changes of its transaction. */
#define TM_LOCKED_ROW_MAGIC 0x7D32

static inline bool
tm_has_old_values(const TmOldValuesHeader *header)
{
	return header->magic == TM_OLD_VALUES_MAGIC || header->magic == TM_LOCKED_ROW_MAGIC;
}

/* merge.c passes the record on as an old tuple with this t_hoff, which no real tuple has. */
#define TM_OLD_VALUES_HOFF 0

/* heap.c.  False if the operating system does not allow it. */
extern bool tm_set_heap_methods(const struct TableAmRoutine *replacement);
extern bool tm_wrap_heap(void);

/* True if the version at "new" has just been stored by an update.  It gives the place of the one before. */
extern bool tm_find_replaced_version(Relation rel, ItemPointer new, ItemPointer old);

/* values.c.  "new" is NULL for a delete. */
extern void tm_put_old_values(StringInfo out, TupleDesc desc, TmLayout *layout, TmRow old, const TmRow *new);

/* Fills in the old row of a decoded update or delete, or raises TM004.  It may point into "new". */
extern TmRow *tm_logged_old_row(Relation rel, ReorderBufferChange *change, const TmRow *new, TmRow *old);

/* merge.c */
extern void tm_merge_init(void);

/* full.c.  The second gives a tracked table that identity if it needs it. */
extern bool tm_needs_full_identity(Relation rel);
extern void tm_ensure_old_rows(Oid relid);

/* publications.c.  Raises an error if one would make the table refuse updates. */
extern void tm_check_publications(Oid relid);
extern void tm_publications_init(void);

#endif							/* TIDEMARK_CAPTURE_H */
