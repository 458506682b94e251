/*
 * history.h
 *		Applying deltas and reading them back, for the files of rows/.
 */
#ifndef TIDEMARK_HISTORY_H
#define TIDEMARK_HISTORY_H

#include "rows/image.h"

/* Applies a delta, or its inverse.  The fixed settings must be in force. */
extern void tm_apply_delta(int64 table_id, TmBytes delta, bool inverse);
extern void tm_load_delta(int64 table_id, TmBytes delta);

/* Passes each delta of one table from the batches above u, oldest first. */
extern void tm_read_history(int64 table_id, int64 u, Snapshot snapshot, TmDeltaSink sink, void *arg);

#endif							/* TIDEMARK_HISTORY_H */
