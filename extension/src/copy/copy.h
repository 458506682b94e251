/*
 * copy.h
 *		Reading pages and running pg_dump's statements, for a first copy and a restore.
 */
#ifndef TIDEMARK_COPY_H
#define TIDEMARK_COPY_H

#include "tidemark.h"

/* array_casts.c */
extern void tm_keep_array_casts(Node *tree);

/* by_hand.c */
extern void tm_by_hand_init(void);

/* dumped.c */
extern void tm_dumped_init(void);

/* partition_keys.c */
extern void tm_partition_keys_init(void);

/* restored.c */
extern void tm_restored_init(void);

#endif							/* TIDEMARK_COPY_H */
