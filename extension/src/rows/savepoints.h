/*
 * savepoints.h
 *		Works round a flaw in the decoder of PostgreSQL before 15.20.
 */
#ifndef TIDEMARK_SAVEPOINTS_H
#define TIDEMARK_SAVEPOINTS_H

#include "access/xact.h"
#include "replication/reorderbuffer.h"

extern void tm_forget_aborted_catalog_rows(ReorderBuffer *buffer, TransactionId xid, const xl_xact_parsed_abort *abort);

#endif							/* TIDEMARK_SAVEPOINTS_H */
