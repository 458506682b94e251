/*
 * files.h
 *		For a delta that replaces every row.  The table must be locked against
 *		all others, and the fixed settings in force.
 */
#ifndef TIDEMARK_FILES_H
#define TIDEMARK_FILES_H

#include "rows/image.h"

/* Empties the table and its indexes if it holds exactly the delta's old rows.  If false, nothing has changed. */
extern bool tm_discard_old_rows(Relation rel, TmBytes delta);

/* Builds each index anew from the table. */
extern void tm_build_indexes(Relation rel);

/* Gives the table new, empty files.  The caller holds the strongest lock. */
extern void tm_discard_all_rows(Relation rel);

/* The same, but the former files stay readable under the table's present id, if its types allow.  See aside.c. */
extern void tm_set_aside_rows(Relation rel);

/* The argument of tm_name_table, an error context that says which table a row has failed in. */
typedef struct TmNamedTable
{
	Relation	rel;
	int64		id;
} TmNamedTable;

extern void tm_name_table(void *arg);

#endif							/* TIDEMARK_FILES_H */
