/*
 * lease.c
 *		May this server write now?
 *
 * A lease is renewed in three steps:
 *
 *	1. begin_lease() notes the monotonic time and gives out a token.
 *	2. The agent checks the role record in etcd.
 *	3. grant_lease() redeems the token.  The lease runs from the noted time.
 *
 * So however long step 3 is delayed, the lease ends within its duration of a
 * moment at which the epoch was still current.  Leases and tokens live only in
 * shared memory, so a restart or a promotion voids them.
 *
 * Two clocks time a lease, and it ends as soon as either says so.  The monotonic
 * clock goes on while the machine is suspended, but chrony may slow it by a twelfth
 * to correct the time.  The raw clock is never adjusted, but stops in a suspension.
 *
 * A hypervisor can stop the monotonic clock while it pauses a machine, and then
 * only the wall clock shows the pause, once it has been set right.  So a lease
 * is in doubt if it has ended by the wall clock alone.  The server cannot tell
 * that from a wall clock that was set wrong, which must cost no write.  Writers
 * therefore wait: a server that is still the primary gets a renewal, and any
 * other reaches the end of its lease.  The wall clock never prolongs a lease.
 */
#include "postgres.h"

#include <time.h>

#include "access/xlog.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

#include "node/node.h"

/* How often a writer looks whether the lease is still in doubt. */
#define DOUBT_POLL_US	20000

/* Redeemed by this transaction.  It starts at commit, when its epoch is durable. */
static struct
{
	int64		epoch;
	int64		serial;
	int64		until;
	int64		raw_until;
	TimestampTz wall_until;
	int64		grid;
	TmListeners listeners;
}			redeemed;

/* In microseconds.  It is 0 or less if there is no lease. */
int64
tm_lease_left(void)
{
	int64		left = tm_get(&tm_shared->lease_until) - tm_monotonic();
	int64		raw_left;

	pg_read_barrier();			/* the raw end is published first */
	raw_left = tm_get(&tm_shared->lease_raw_until) - tm_raw_clock();
	return Min(left, raw_left);
}

static inline bool
is_copied_ahead(TmMode mode)
{
	return mode == TM_UNARMED && tm_shared->joining;
}

/* Never waits, and so allows a lease that is in doubt.  No write may rest on it. */
TmVerdict
tm_fence_verdict(TmNeed need, int stated_epoch)
{
	TmMode		mode;
	int64		epoch;
	int64		sealed_epoch;

	if (need == TM_NEED_NOTHING)
		return TM_ALLOWED;
	if (!tm_node_is_loaded())
		return TM_STALLED;
	pg_read_barrier();
	mode = tm_mode();
	if (mode == TM_STANDBY)
		return TM_ON_STANDBY;

	/* A server is free until its first lease, so that installing and enrolling stop no writes. */
	if (unlikely(mode != TM_ARMED) && !tm_is_waived(mode))
		return mode == TM_UNENROLLED ? TM_NOT_ENROLLED : TM_NO_LEASE;

	/* But a node that is added to a running deployment is in no role record while it is copied, so no handoff would stop its writes. */
	if (unlikely(is_copied_ahead(mode)))
		return TM_NO_LEASE;

	pg_read_barrier();
	epoch = tm_get(&tm_shared->epoch);
	sealed_epoch = tm_get(&tm_shared->sealed_epoch);
	if (need == TM_NEED_OPEN && sealed_epoch != 0 && sealed_epoch >= epoch)
		return TM_SEALED;
	/* A commit is asked again once it is flushed, since emptying the list of replicas ends the wait for them. */
	if (unlikely(tm_why_not_durable() != NULL))
		return TM_NOT_DURABLE;
	/* Before the lease, which the same cause may have cost. */
	if (need == TM_NEED_OPEN && tm_is_stalled())
		return TM_STALLED;
	if (mode == TM_ARMED && tm_lease_left() <= 0)
	{
		/* The server may have been released since we read the mode. */
		pg_read_barrier();
		if (tm_mode() != TM_UNENROLLED)
			return TM_NO_LEASE;
	}
	if (stated_epoch != 0 && stated_epoch != epoch)
		return TM_WRONG_EPOCH;
	return TM_ALLOWED;
}

bool
tm_lease_is_in_doubt(void)
{
	if (tm_mode() != TM_ARMED)
		return false;
	pg_read_barrier();			/* the first lease is published before the mode */
	return GetCurrentTimestamp() >= tm_get(&tm_shared->lease_wall_until);
}

/*
 * After an aborted switchover, every node ends the old epoch before any opens the next.
 * That takes a few round trips.  A node that was never told to drain has refused nothing
 * so far, and no pooler holds its clients.  So its writers wait, for as long as its lease lasts.
 */
bool
tm_fence_is_paused(void)
{
	return tm_shared->paused_epoch == tm_get(&tm_shared->sealed_epoch) && tm_lease_left() > 0;
}

/*
 * The verdict for a write.  It waits while the lease is in doubt, which is at
 * most for the rest of the lease, unless another step puts the next one in doubt
 * too.  A new write also waits while no other machine hears of commits, which ends
 * likewise.  A caller that has committed already must hold interrupts.  If its backend
 * is told to end, it gets TM_NO_LEASE at once.
 */
TmVerdict
tm_fence_await_verdict(TmNeed need, int stated_epoch)
{
	for (;;)
	{
		TmVerdict	verdict = tm_fence_verdict(need, stated_epoch);
		bool		paused = verdict == TM_SEALED && tm_fence_is_paused();

		if ((verdict != TM_ALLOWED && !paused) || need == TM_NEED_NOTHING)
			return verdict;
		if (likely(!paused && !tm_lease_is_in_doubt() && (need != TM_NEED_OPEN || !tm_commits_go_unheard())))
			return verdict;
		CHECK_FOR_INTERRUPTS();
		if (ProcDiePending)
			return TM_NO_LEASE;
		pgstat_report_wait_start(tm_wait_events[TM_WAIT_LEASE]);
		pg_usleep(DOUBT_POLL_US);
		pgstat_report_wait_end();
	}
}

static void
refuse(const char *detail, const char *hint)
{
	ereport(ERROR,
			(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
			 errmsg("cannot write: this server is fenced"),
			 errdetail_internal("%s", detail),
			 errhint("%s", hint)));
}

void
tm_fence_check(TmNeed need)
{
	const char *find_primary = "Nothing was written. Retry on the primary; \"tidemark status\" shows which cluster that is.";

	/* A clone cannot know that it is one.  But it is never given a lease. */
	const char *if_clone = "If this server is a clone, as from pg_basebackup, \"tidemark release-clone\" lifts its fence.";

	switch (tm_fence_await_verdict(need, tm_stated_epoch))
	{
		case TM_ALLOWED:
			break;
		case TM_NOT_ENROLLED:
			refuse("It has lost its enrolment, or never had one, and tidemark.require_enrolment is on.",
				   "Nothing was written. Retry on the primary; \"tidemark status\" shows which cluster that is, and what this server needs. "
				   "If this is a copy that is no part of the deployment, run \"tidemark release-clone\". "
				   "If Tidemark is only being installed, turn the setting off with ALTER SYSTEM, and reload. That lasts until the machine reboots.");
			break;
		case TM_ON_STANDBY:
			refuse("It belongs to the standby cluster.",
				   psprintf("%s For a copy that takes writes, run \"tidemark restore\".", find_primary));
			break;
		case TM_NO_LEASE:
			if (is_copied_ahead(tm_mode()))
				refuse("Its node is still being added, and has no lease yet.",
					   "Nothing was written. Retry once \"tidemark init --wait\" has returned.");
			if (tm_get(&tm_shared->lease_until) == 0)
				refuse("It holds no lease.", psprintf("%s %s", find_primary, if_clone));
			refuse("It holds no lease.", find_primary);
			break;
		case TM_SEALED:
			refuse(psprintf("Epoch " INT64_FORMAT " is sealed for a handoff.", tm_get(&tm_shared->sealed_epoch)),
				   find_primary);
			break;
		case TM_STALLED:
			tm_stall_refuse();
			break;
		case TM_NOT_DURABLE:
			{
				const char *why = tm_why_not_durable();

				refuse(psprintf("It could lose the commit, because %s.", why != NULL ? why : "a setting was being changed"),
					   "Nothing was written. Writes resume once that is mended; \"tidemark doctor\" says how.");
			}
			break;
		case TM_WRONG_EPOCH:
			refuse(psprintf("The session states epoch %d, but the server is in epoch " INT64_FORMAT ".",
							tm_stated_epoch, tm_get(&tm_shared->epoch)),
				   "Nothing was written. Check what the handoff changed, then set tidemark.epoch to the current epoch.");
			break;
	}
}

/* The caller holds the lock. */
static void
void_tokens(void)
{
	Assert(LWLockHeldByMeInMode(tm_shared->lock, LW_EXCLUSIVE));
	memset(tm_shared->tokens, 0, sizeof(tm_shared->tokens));
}

/* The caller holds the lock. */
void
tm_lease_void(void)
{
	void_tokens();
	pg_atomic_exchange_u64(&tm_shared->lease_until, 0);
	tm_shared->hearing.listeners = (TmListeners) {0};
	tm_overlap_change_partner(&tm_shared->hearing.listeners.line);
}

/* Starts or drops the redeemed lease.  To start it, the caller holds the lock. */
void
tm_lease_after_commit(bool granted)
{
	if (granted && !tm_shared->handed_back && !tm_is_taken_back() && redeemed.until != 0 && redeemed.epoch == tm_get(&tm_shared->epoch))
	{
		Assert(LWLockHeldByMeInMode(tm_shared->lock, LW_EXCLUSIVE));

		/* Nodes that start do not wait for one whose lease has run out.  With no agent, we have not met their clocks since. */
		if (tm_raw_clock() >= tm_get(&tm_shared->lease_raw_until) && tm_clock_is_unwatched())
			tm_clock_doubt();

		/*
		 * Grants from two agents can overtake each other.  The wall clock may
		 * have gone back, so its end is that of the later lease, not the highest.
		 */
		if (redeemed.until > tm_get(&tm_shared->lease_until))
		{
			pg_atomic_exchange_u64(&tm_shared->lease_wall_until, redeemed.wall_until);
			pg_atomic_exchange_u64(&tm_shared->lease_raw_until, redeemed.raw_until);
		}
		tm_hearing_begin(&redeemed.listeners, redeemed.serial);
		tm_raise(&tm_shared->lease_until, redeemed.until);
		tm_raise(&tm_shared->redeemed_token, redeemed.serial);
		pg_atomic_exchange_u64(&tm_shared->first_lease_due, 0);
		pg_atomic_write_u64(&tm_shared->grid, redeemed.grid);
	}
	redeemed.until = 0;
}

/* The epoch in which this server takes writes, or -1. */
int64
tm_open_epoch(void)
{
	return tm_fence_verdict(TM_NEED_OPEN, 0) == TM_ALLOWED ? tm_get(&tm_shared->epoch) : -1;
}

/* Clients find the primary by this, so it waits for all that a write would. */
PG_FUNCTION_INFO_V1(tm_current_epoch);
Datum
tm_current_epoch(PG_FUNCTION_ARGS)
{
	if (RecoveryInProgress())
		PG_RETURN_NULL();
	tm_node_require();
	if (tm_fence_await_verdict(TM_NEED_OPEN, 0) != TM_ALLOWED || !tm_lease_is_confirmed(-1))
		PG_RETURN_NULL();
	PG_RETURN_INT64(tm_get(&tm_shared->epoch));
}

/* What the wall clock leaves of the last lease, even if that has been voided. */
PG_FUNCTION_INFO_V1(tm_lease_wall_ms);
Datum
tm_lease_wall_ms(PG_FUNCTION_ARGS)
{
	int64		until = tm_get(&tm_shared->lease_wall_until);
	int64		left = until - GetCurrentTimestamp();

	PG_RETURN_INT64(until != 0 && left > 0 ? (left + 999) / 1000 : 0);
}

PG_FUNCTION_INFO_V1(tm_begin_lease);
Datum
tm_begin_lease(PG_FUNCTION_ARGS)
{
	TmToken		token = {0};

	tm_node_require();
	token.value = tm_random_id();
	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	token.serial = pg_atomic_add_fetch_u64(&tm_shared->last_token, 1);
	token.noted_at = tm_monotonic();
	token.raw_noted_at = tm_raw_clock();
	token.wall_noted_at = GetCurrentTimestamp();
	tm_shared->tokens[tm_shared->next_token] = token;
	tm_shared->next_token = (tm_shared->next_token + 1) % TM_MAX_TOKENS;
	LWLockRelease(tm_shared->lock);
	PG_RETURN_INT64(token.value);
}

/* Gives NULL if the token is void.  The caller holds the lock. */
TmToken *
tm_find_token(int64 value)
{
	for (int i = 0; i < TM_MAX_TOKENS && value != 0; i++)
		if (tm_shared->tokens[i].value == value)
			return &tm_shared->tokens[i];
	return NULL;
}

PG_FUNCTION_INFO_V1(tm_redeem_token);
Datum
tm_redeem_token(PG_FUNCTION_ARGS)
{
	int64		duration_ms = PG_GETARG_INT64(2);
	int64		grid = PG_GETARG_INT64(3);
	TmToken    *token;

	tm_node_require();
	if (duration_ms <= 0 || duration_ms > INT_MAX || grid < 1000 || grid > INT_MAX)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("the lease's duration or interval is out of range"),
				 errhint("Give a duration in milliseconds, and an interval of at least 1000 microseconds.")));
	tm_node_touch();

	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	token = tm_find_token(PG_GETARG_INT64(0));
	if (token != NULL)
	{
		token->value = 0;
		redeemed.epoch = PG_GETARG_INT64(1);
		redeemed.serial = token->serial;
		redeemed.until = token->noted_at + duration_ms * 1000;
		redeemed.raw_until = token->raw_noted_at + duration_ms * 1000;
		redeemed.wall_until = TimestampTzPlusMilliseconds(token->wall_noted_at, duration_ms);
		redeemed.grid = grid;
		redeemed.listeners = token->listeners;
		redeemed.listeners.duration = duration_ms * 1000;
	}
	LWLockRelease(tm_shared->lock);
	PG_RETURN_BOOL(token != NULL);
}

/* Ends the lease at once.  With "arm", a primary that never had one stops too. */
PG_FUNCTION_INFO_V1(tm_void_lease);
Datum
tm_void_lease(PG_FUNCTION_ARGS)
{
	tm_node_require();
	tm_node_touch();
	redeemed.until = 0;
	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	tm_lease_void();
	if (PG_GETARG_BOOL(0))
		tm_shared->leaves_reign = true;
	if (PG_GETARG_BOOL(0) && tm_mode() == TM_UNARMED)
		pg_atomic_exchange_u32(&tm_shared->mode, TM_ARMED);
	LWLockRelease(tm_shared->lock);
	PG_RETURN_VOID();
}

static void
seal(int64 epoch, bool pause)
{
	tm_node_require();
	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	/* A drain waits for the commits in flight, so they must not wait for it. */
	if (!pause)
		tm_shared->paused_epoch = 0;
	if (epoch > tm_get(&tm_shared->sealed_epoch))
	{
		if (pause)
			tm_shared->paused_epoch = epoch;
		pg_atomic_exchange_u64(&tm_shared->sealed_epoch, epoch);
		void_tokens();
	}
	LWLockRelease(tm_shared->lock);
}

/* Refuses new writes in this epoch at once.  The caller makes that durable. */
PG_FUNCTION_INFO_V1(tm_seal);
Datum
tm_seal(PG_FUNCTION_ARGS)
{
	seal(PG_GETARG_INT64(0), false);
	PG_RETURN_VOID();
}

/* The same, but they wait for the next epoch. */
PG_FUNCTION_INFO_V1(tm_pause_epoch);
Datum
tm_pause_epoch(PG_FUNCTION_ARGS)
{
	seal(PG_GETARG_INT64(0), true);
	PG_RETURN_VOID();
}

/* Unlike state(), this never waits for the keeper, so the keeper may call it. */
PG_FUNCTION_INFO_V1(tm_incarnation);
Datum
tm_incarnation(PG_FUNCTION_ARGS)
{
	PG_RETURN_INT64(tm_shared->incarnation);
}

/* The life before this one, if that gave its lease back. */
PG_FUNCTION_INFO_V1(tm_handed_back_by);
Datum
tm_handed_back_by(PG_FUNCTION_ARGS)
{
	if (!tm_node_here() || tm_shared->handed_back_by == 0)
		PG_RETURN_NULL();
	PG_RETURN_INT64(tm_shared->handed_back_by);
}

/* What the fence goes by.  It follows the setting a moment after a reload. */
PG_FUNCTION_INFO_V1(tm_enrolment_required);
Datum
tm_enrolment_required(PG_FUNCTION_ARGS)
{
	PG_RETURN_BOOL(RecoveryInProgress() ? tm_require_enrolment : pg_atomic_read_u32(&tm_shared->enrolment_required) != 0);
}
