/*
 * tidemark.h
 *		The constants that all of the extension's folders share.
 *
 * Each folder has a header of its name, and calls only the folders before it in the order that
 * docs/internals/architecture.md gives.  compat.h hides what differs between PostgreSQL's versions.
 */
#ifndef TIDEMARK_H
#define TIDEMARK_H

#include "access/xlogdefs.h"
#include "datatype/timestamp.h"

#include "access/xact.h"
#include "executor/executor.h"

#include "compat.h"

#define ERRCODE_TM_STALE_TERM		MAKE_SQLSTATE('T','M','0','0','1')
#define ERRCODE_TM_DIVERGED			MAKE_SQLSTATE('T','M','0','0','2')
#define ERRCODE_TM_STREAM_GAP		MAKE_SQLSTATE('T','M','0','0','3')
#define ERRCODE_TM_BROKEN_STREAM	MAKE_SQLSTATE('T','M','0','0','4')
#define ERRCODE_TM_CODE_TIMEOUT		MAKE_SQLSTATE('T','M','0','2','0')

/*
 * A commit record carries our timestamp in its origin timestamp, which counts
 * from 2000.  Ours count from 1970.
 */
#define TM_EPOCH_OFFSET \
	((int64) (POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE) * USECS_PER_DAY)

/* In place of a position in another server's log, the commit record of what a standby has applied has this.  See decode/applied.c. */
#define TM_APPLIED_ORIGIN_LSN ((XLogRecPtr) 1)

/* The levels of what we store: release.Format, FormerFormat and FileFormat in the programs. */
#define TM_FORMAT 5
#define TM_FORMER_FORMAT 4
#define TM_CHANGE_FORMAT 2

/* With a table's former id, this names the table in our schema that holds its files.  See past/aside.c. */
#define TM_HOLDER_PREFIX "set_aside_"

/* Likewise for a shadow: see replay/shadows.c. */
#define TM_SHADOW_PREFIX "shadow_"

/* The replication slot that feeds the twin. */
#define TM_SLOT_NAME "tidemark"

/* The first byte of each logical message that we write. */
#define TM_MESSAGE_MARK		'M'
#define TM_MESSAGE_SCHEMA	'S'
#define TM_MESSAGE_DELTA	'D'
#define TM_MESSAGE_SETVAL	'Q'
#define TM_MESSAGE_HOLD		'H'		/* these three are explained in capture/held.c */
#define TM_MESSAGE_OMIT		'O'
#define TM_MESSAGE_RELEASE	'R'

/* startup.c */
extern void tm_shared_init(void);
extern void tm_register_workers(void);

#endif							/* TIDEMARK_H */
