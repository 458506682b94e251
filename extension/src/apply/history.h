/*
 * history.h
 *		Applying deltas and reading them back, for the files of rows/.
 */
#ifndef TIDEMARK_HISTORY_H
#define TIDEMARK_HISTORY_H

#include "image/image.h"

typedef enum TmApplyMode
{
	TM_APPLY,
	TM_TAKE_BACK,				/* applies the inverse */
	TM_LOAD,					/* a table being filled has no free space worth a map */
	TM_LOAD_UNCHECKED,			/* the caller will hash the stored rows itself */
	TM_REPLACE,					/* locks out readers; see files.c */
} TmApplyMode;

/* The fixed settings must be in force. */
extern void tm_apply_delta(int64 table_id, TmBytes delta, TmApplyMode mode);

/* Passes each delta of one table from the batches above u, oldest first. */
extern void tm_read_history(int64 table_id, int64 u, Snapshot snapshot, TmDeltaSink sink, void *arg);

#endif							/* TIDEMARK_HISTORY_H */
