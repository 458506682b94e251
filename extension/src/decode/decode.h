/*
 * decode.h
 *		The output plugin, which turns the primary's log into the stream, and what it needs of
 *		PostgreSQL's decoder.
 */
#ifndef TIDEMARK_DECODE_H
#define TIDEMARK_DECODE_H

#include "access/xact.h"
#include "replication/logical.h"
#include "replication/reorderbuffer.h"

#include "tidemark.h"

/* Of the messages that steer.c makes up.  No message from the log reaches the plugin with it. */
#define TM_PADDING_PREFIX "padding"

/* A transaction is sent in pieces once its changes take this much of the decoder's memory. */
#define TM_FIRST_BLOCK_SIZE (4 * 1024 * 1024)

/* continuity.c */
extern void tm_distrust_later_snapshots(LogicalDecodingContext *ctx, XLogRecPtr from);
extern bool tm_decodes_all_from(LogicalDecodingContext *ctx, XLogRecPtr from);

/* decoders.c */
extern void tm_decoders_init(void);

/* farewell.c */
extern void tm_farewell_init(void);

/* applied.c */
extern void tm_watch_for_applied(LogicalDecodingContext *ctx);

/* pieces.c */
extern void tm_note_rollback(ReorderBuffer *buffer, TransactionId subxid);

/* plugin.c */
extern bool tm_is_our_decoder(LogicalDecodingContext *ctx);

/* read_ahead.c */
extern void tm_read_ahead_init(void);

/* retired.c */
extern void tm_watch_for_retirement(LogicalDecodingContext *ctx);

/* savepoints.c */
extern void tm_forget_replaced_catalog_rows(ReorderBuffer *buffer, TransactionId xid);

/* shutdown.c */
extern void tm_watch_for_shutdown(void);
extern void tm_stop_watching_for_shutdown(void);

/* snapshots.c */
extern void tm_drop_unused_snapshots(ReorderBuffer *buffer);

/* steer.c */

/* Call this just before a record is decoded. */
extern void tm_steer_decoder(LogicalDecodingContext *ctx);

/* unloaded.c */
extern void tm_check_unstamped_commit(ReorderBufferTXN *txn);
extern void tm_check_commit_record(LogicalDecodingContext *ctx, TransactionId xid, const xl_xact_parsed_commit *commit);
extern void tm_unloaded_on_transaction(XactEvent event);

#endif							/* TIDEMARK_DECODE_H */
