/*
 * files.h
 *		For a delta that replaces every row.  The table must be locked against
 *		all others, and the fixed settings in force.
 */
#ifndef TIDEMARK_FILES_H
#define TIDEMARK_FILES_H

#include "image/image.h"

/* Empties the table and its indexes if it holds exactly the delta's old rows.  If false, nothing has changed. */
extern bool tm_discard_old_rows(Relation rel, TmBytes delta);

/* Builds each index anew from the table. */
extern void tm_build_indexes(Relation rel);

#endif							/* TIDEMARK_FILES_H */
