/*
 * indexes.h
 *		Indexes that are declared on this server and not built yet.
 *
 * The standby replays a statement that makes an index of a large table without
 * reading the table.  Such an index is "unbuilt".  It has a row in
 * tidemark.unbuilt_indexes, and PostgreSQL takes it for one whose concurrent build
 * is not finished, so nothing that is unaware of all this can get a wrong answer
 * from it.  The agent then fills it while rows are being applied.
 *
 * unbuilt.c	which indexes are unbuilt
 * needed.c		which of them a statement may depend on
 * build.c		filling one
 * promoted.c	what a server refuses if it became the primary before that
 * declared.c	shows them as valid to a dump
 */
#ifndef TIDEMARK_INDEXES_H
#define TIDEMARK_INDEXES_H

#include "executor/tuptable.h"
#include "nodes/pg_list.h"
#include "utils/relcache.h"

/* The columns of pg_index that say what an index may be used for. */
typedef struct TmIndexState
{
	bool		ready;			/* writers keep it up to date */
	bool		valid;			/* it has every row */
	bool		check_xmin;		/* only snapshots that are newer than this state may use it */
} TmIndexState;

/* unbuilt.c */
extern List *tm_unbuilt_indexes(void);
extern List *tm_unbuilt_indexes_of(Relation rel);
extern bool tm_is_unbuilt(Oid index);
extern bool tm_read_index_state(Oid index, TmIndexState *state);	/* false if the index is gone */
extern void tm_set_index_state(Oid index, TmIndexState state);
extern void tm_mark_unbuilt(Oid index);
extern void tm_mark_built(Oid index);

/* needed.c */
extern List *tm_unbuilt_indexes_needed_by(Node *tree);
extern List *tm_pretend_built(Node *tree);
extern void tm_stop_pretending(List *pretences, List *created);

/* build.c */
extern void tm_build_now(Relation rel, Oid index);

/* promoted.c */
extern void tm_try_unbuilt_indexes(Relation rel, TupleTableSlot *row);
extern void tm_require_built_indexes(Node *tree);

/* declared.c */
extern void tm_declared_init(void);

#endif							/* TIDEMARK_INDEXES_H */
