/*
 * secured.h
 *		What the files of tidemark.max_loss share.  Begin with max_loss.c.
 */
#ifndef TIDEMARK_SECURED_H
#define TIDEMARK_SECURED_H

#include "commit/commit.h"
#include "node/node.h"

/* For so long after a transaction has asked, the agent passes the watermark on. */
#define TM_ASKED_LATELY_US	(10 * USECS_PER_MINUTE)

/* A watermark of this age has stopped.  The loss of a coordinator, or an election in etcd, ages it by less. */
#define TM_STOPPED_AFTER_US (2 * USECS_PER_SEC)

/* Times are on the monotonic clock, and 0 stands for never. */
typedef struct TmSecured
{
	/* What the agent has said last. */
	pg_atomic_uint64 reign;
	pg_atomic_uint64 through;
	pg_atomic_uint64 told_at;
	pg_atomic_uint64 suspended_until;
	volatile bool awaits_rejoin;
	ConditionVariable told;

	pg_atomic_uint64 asked_at;
	pg_atomic_uint64 asked_since;	/* without a long pause, and in one epoch */
	pg_atomic_uint64 asked_in_epoch;
	ConditionVariable asked;

	/* What a retry can find: see finding.c. */
	pg_atomic_uint64 newest_commit; /* the highest timestamp of one that changed something */
	pg_atomic_uint64 in_doubt_through;	/* the end of the last that was not confirmed */
	pg_atomic_uint64 migrated_through;	/* the end of the last that changed the schema */

	pg_atomic_uint64 refused_at;

	/* Counts since the server started. */
	pg_atomic_uint64 waits;
	pg_atomic_uint64 waited;	/* in microseconds */
	pg_atomic_uint64 refusals;
	pg_atomic_uint64 cut_off;
	pg_atomic_uint64 unprotected;
} TmSecured;

/* secured.c */
extern TmSecured *tm_secured;
extern int64 tm_secured_through(int64 reign);
extern bool tm_max_loss_is_suspended(int64 reign);
extern void tm_secured_ask(void);

/* withhold.c */
extern void tm_withhold(int64 reign, int64 goal, int64 decided_at, int timeout_ms);
extern void tm_withhold_after_abort(void);

#endif							/* TIDEMARK_SECURED_H */
