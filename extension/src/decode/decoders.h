/*
 * decoders.h
 *		What each reader of the log is shown of Tidemark.
 */
#ifndef TIDEMARK_DECODERS_H
#define TIDEMARK_DECODERS_H

#include "replication/logical.h"

extern void tm_decoders_init(void);

/* plugin.c */
extern bool tm_is_our_decoder(LogicalDecodingContext *ctx);

#endif							/* TIDEMARK_DECODERS_H */
