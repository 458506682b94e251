/*
 * tidemark.h
 *		What the extension's parts offer each other.
 *
 * commit/	the clock, the fence, resolved marks and cross-node commits
 * gate/	the one way in which Tidemark runs an application's code
 * rows/	table identities, row images, the output plugin, apply and history
 * schema/	capturing and replaying schema changes
 * source/	refusing, on the primary, a row that the standby could not store
 * copy/	reading pages and running pg_dump's statements, for the first copy
 *
 * schema/, source/ and copy/ use rows/, and all use commit/ and gate/.  compat.h hides what
 * differs between PostgreSQL's versions.
 */
#ifndef TIDEMARK_H
#define TIDEMARK_H

#include "access/xlogdefs.h"
#include "datatype/timestamp.h"
#include "storage/lockdefs.h"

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

/* The replication slot that feeds the twin. */
#define TM_SLOT_NAME "tidemark"

/* The first byte of each logical message that we write. */
#define TM_MESSAGE_MARK		'M'
#define TM_MESSAGE_SCHEMA	'S'
#define TM_MESSAGE_DELTA	'D'
#define TM_MESSAGE_HOLD		'H'		/* these three are explained in capture/held.c */
#define TM_MESSAGE_OMIT		'O'
#define TM_MESSAGE_RELEASE	'R'

/* The setting tidemark.internal: this session is Tidemark's own.  It is off inside the gate. */
extern bool tm_internal;

extern void tm_commit_init(void);
extern void tm_planner_init(void);
extern void tm_geography_init(void);
extern void tm_former_positions_init(void);
extern void tm_builds_init(void);
extern void tm_setval_init(void);
extern void tm_schema_init(void);
extern void tm_source_init(void);
extern void tm_workers_init(void);
extern void tm_copy_init(void);
extern void tm_xid_epoch_init(void);
extern void tm_restored_init(void);
extern void tm_made_init(void);
extern void tm_list_made_tables(void);

/* The extension's schema, or InvalidOid if this database lacks the extension.  Never look it up by its name alone. */
extern Oid	tm_own_schema(void);

/* Locks one of our tables or indexes.  An application's write on the primary waits no longer than tidemark.stall_timeout. */
extern void tm_lock_own_relation(Oid relid, LOCKMODE mode);

/* Raises an error unless the current role, which may read the table now, also could at batch u. */
extern void tm_check_former_rights(Oid relid, int64 u);

/* A fresh reading of the clock, above every earlier one. */
extern int64 tm_clock_tick(void);

/* Is this the replicated database of an enrolled node on the primary side? */
extern bool tm_is_primary(void);

/* And has that node ever had a lease? */
extern bool tm_is_armed_primary(void);

/* Is this another database of an enrolled server, on either side? */
extern void tm_await_node_elsewhere(void);
extern bool tm_is_beside_enrolled(void);

/* Raises the fence's error unless the replicated database takes writes now. */
extern void tm_require_open_primary(void);

/* The same, and it has the transaction's commit checked too. */
extern void tm_note_write(void);

/* Has this database been enrolled, and is this server its node's leader? */
extern bool tm_is_enrolled(void);

/* Logs one of our messages, and gives the position of its end. */
#define TM_PREFIX_SIZE 32
extern XLogRecPtr tm_write_message(char *content, int size, bool transactional);
extern void tm_format_message_prefix(char prefix[TM_PREFIX_SIZE]);

/* The microseconds until the mark after this one is due; negative if it is late. */
extern int64 tm_until_next_mark(int64 resolved);

/* Keeps marks below this transaction's commit until snapshots see it. */
extern void tm_hold_marks_until_visible(void);

/* Is this the last mark that the running server has logged? */
extern bool tm_is_newest_mark(int64 resolved);

/* Has the worker that logs marks ended?  A signal handler may ask. */
extern bool tm_marker_has_left(void);

/* Is WAL up to here flushed, and on the synchronous replica if there is one? */
extern bool tm_is_durable(XLogRecPtr lsn);

#endif							/* TIDEMARK_H */
