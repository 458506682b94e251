/*
 * savepoints.h
 *		Works round a flaw in the decoder of PostgreSQL before 15.20.
 */
#ifndef TIDEMARK_SAVEPOINTS_H
#define TIDEMARK_SAVEPOINTS_H

#include "replication/reorderbuffer.h"

extern void tm_forget_replaced_catalog_rows(ReorderBuffer *buffer, TransactionId xid);

#endif							/* TIDEMARK_SAVEPOINTS_H */
