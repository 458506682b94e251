/*
 * continuity.h
 *		Proof that a slot gives every commit from a position on.
 */
#ifndef TIDEMARK_CONTINUITY_H
#define TIDEMARK_CONTINUITY_H

#include "replication/logical.h"

extern void tm_distrust_later_snapshots(LogicalDecodingContext *ctx, XLogRecPtr from);
extern bool tm_decodes_all_from(LogicalDecodingContext *ctx, XLogRecPtr from);

#endif							/* TIDEMARK_CONTINUITY_H */
