/*
 * unloaded.h
 *		Stops the stream at a change of the catalogs that Tidemark did not see.
 */
#ifndef TIDEMARK_UNLOADED_H
#define TIDEMARK_UNLOADED_H

#include "access/xact.h"
#include "replication/logical.h"

extern void tm_check_unstamped_commit(ReorderBufferTXN *txn);
extern void tm_check_commit_record(LogicalDecodingContext *ctx, TransactionId xid, const xl_xact_parsed_commit *commit);
extern void tm_unloaded_init(void);

#endif							/* TIDEMARK_UNLOADED_H */
