/*
 * spill.h
 */
#ifndef TIDEMARK_SPILL_H
#define TIDEMARK_SPILL_H

#include "replication/logical.h"

/* Of the messages that spill.c makes up.  No message from the log reaches the plugin with it. */
#define TM_PADDING_PREFIX "padding"

/* Call this just before a record is decoded. */
extern void tm_spill_subtransactions(LogicalDecodingContext *ctx);

#endif							/* TIDEMARK_SPILL_H */
