/*
 * fit.h
 *		Makes a row and its index entries as small as the primary's can have been.
 */
#ifndef TIDEMARK_FIT_H
#define TIDEMARK_FIT_H

#include "image/image.h"

/* The length of a row's values, were none of them compressed or kept outside the page. */
extern Size tm_raw_length(Relation rel, TmRow row);

/* Replaces values by smaller forms of themselves.  If it gives false, only tm_insert_squeezed can store the row. */
extern bool tm_shrink_row(Relation rel, TmRow row);
extern void tm_insert_squeezed(Relation rel, TupleTableSlot *slot, CommandId command, int options);

/* For the primary: could a row of this table be too wide even for that, and is this one? */
extern bool tm_may_be_too_wide(Relation rel);
extern bool tm_is_too_wide(Relation rel, TmRow row);

/* Runs something that makes index entries.  If one is too large, it undoes all but the entries so far, and gives false. */
extern bool tm_entries_fit(void (*action) (void *), void *arg);

/* The same, but it then tries the other method of compression. */
extern void tm_with_either_compression(void (*action) (void *), void *arg);

/* Builds an index anew and marks it valid, with either method for each entry.  That is slow. */
extern void tm_fill_index(Oid index, bool unchecked);

/* PostgreSQL's reindex_index, or tm_fill_index if that fails on a large entry. */
extern void tm_rebuild_index(Oid index, bool unchecked, char persistence);

#endif							/* TIDEMARK_FIT_H */
