/*
 * permit.c
 *		The permit of a replica, or of the standby's leader.
 *
 * node/permits.c says who waits it out.  It runs from the moment at which the agent set out
 * to answer a question (questions.c), and the agent renews it while there are readers.
 *
 * A leader under its permit has all that was confirmed.  A replica has flushed all that, and so
 * its reader waits only until the snapshot shows what the replica itself has flushed.
 *
 * If the machine can be frozen unnoticed, the permit is timed by a partner's clock too, which the
 * agent has read before it found out the rest.  Each reader then needs that partner's answer.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "fmgr.h"
#include "replication/walreceiver.h"
#include "utils/builtins.h"

#include "commit/commit.h"
#include "ddl/ddl.h"
#include "node/node.h"
#include "past/past.h"

/* A permit is renewed for this long after the last reader. */
#define IDLE_AFTER_US		5000000
#define NOTE_READERS_EVERY_US 100000
/* It is renewed when this part of it has passed.  The rest allows for two round trips to etcd. */
#define RENEWED_PART		4
#define PARTNER_PATIENCE_US	20000

/* In a reader: a copy of the server's permit. */
static TmPermit permit;
static uint64 permit_number;

/* In the agent's session. */
static TmPermit next_permit;

static int64
usable(bool on_standby)
{
	return TM_USABLE(on_standby ? TM_STANDBYS_PERMIT_US : TM_PRIMARYS_PERMIT_US);
}

static bool
has_permit(bool on_standby)
{
	TmReaders  *questions = &tm_shared->questions;

	if (permit_number != questions->permits)
	{
		SpinLockAcquire(&questions->mutex);
		permit = questions->permit;
		permit_number = questions->permits;
		SpinLockRelease(&questions->mutex);
	}
	return permit.on_standby == on_standby && permit.standing == tm_present_standing();
}

/* After a question that got no answer, readers wait for none until a later one has had one. */
static bool
lasts_by_partners_clock(void)
{
	TmReaders  *questions = &tm_shared->questions;
	TmQuestions *line = &tm_shared->hearing.questions;
	bool		is_up = tm_get(&line->clock_answered) >= questions->failed_question;

	if (permit.line.address.salen == 0 || tm_commit_awaits_renewal)
		return false;
	tm_line_ask_clock(&permit.line, permit.partners_end);
	if (tm_line_is_answered(is_up ? PARTNER_PATIENCE_US : 0, TM_WAIT_PARTNER))
		return true;
	if (is_up)
		questions->failed_question = tm_get(&line->clock_answered) + 1;
	return false;
}

/* If so, this gives how far the rows must reach for a statement that has come before the call. */
bool
tm_holds_permit(bool on_standby, TmReach *must_reach)
{
	TmReaders  *questions = &tm_shared->questions;
	TmMoment	now = tm_moment();

	if (now.own - questions->read_at >= NOTE_READERS_EVERY_US)
		questions->read_at = now.own;
	if (!has_permit(on_standby) || now.own - permit.start.own >= usable(on_standby))
		return false;
	/* The partner's answer may be for a later permit. */
	if (now.running != 0 ? !tm_is_surely_within(now, permit.start, usable(on_standby)) : !(lasts_by_partners_clock() && has_permit(on_standby)))
		return false;
	*must_reach = permit.reach;
	if (RecoveryInProgress())
	{
		XLogRecPtr	flushed = GetWalRcvFlushRecPtr(NULL, NULL);

		must_reach->log_end = Max(must_reach->log_end, flushed);
	}
	return true;
}

void
tm_set_permit(const TmPermit *next)
{
	TmReaders  *questions = &tm_shared->questions;

	SpinLockAcquire(&questions->mutex);
	questions->permit = *next;
	questions->permits++;
	SpinLockRelease(&questions->mutex);
}

/* When the agent is to ask by itself, on the monotonic clock. */
int64
tm_permit_is_due_at(int64 now)
{
	TmReaders  *questions = &tm_shared->questions;

	if (questions->permits == 0 || now - questions->read_at >= IDLE_AFTER_US)
		return PG_INT64_MAX;
	return next_permit.start.own + usable(questions->permit.on_standby) / RENEWED_PART;
}

void
tm_permit_set_out(void)
{
	next_permit = (TmPermit) {.standing = tm_present_standing(),.start = tm_moment()};
}

/* begin_permit(head, log_end, on_standby, host, port, key, clock).  Only a replica's has the end of a log.  The rest is of the partner, if there is a key. */
PG_FUNCTION_INFO_V1(tm_begin_permit);
Datum
tm_begin_permit(PG_FUNCTION_ARGS)
{
	TmPermit	next = next_permit;

	next.reach = (TmReach) {.head = PG_GETARG_INT64(0),.log_end = PG_GETARG_INT64(1)};
	next.on_standby = PG_GETARG_BOOL(2);
	tm_line_set(&next.line, text_to_cstring(PG_GETARG_TEXT_PP(3)), PG_GETARG_INT32(4), PG_GETARG_BYTEA_PP(5));
	next.partners_end = PG_GETARG_INT64(6) + usable(next.on_standby);
	if (next.standing == tm_present_standing() && RecoveryInProgress() == (next.reach.log_end != InvalidXLogRecPtr))
		tm_set_permit(&next);
	PG_RETURN_VOID();
}

/* Only the answer to a datagram shows that a whole permit fits into the lease. */
static bool
leads_throughout_permit(void)
{
	pg_atomic_uint64 *answered = &tm_shared->hearing.questions.answered;
	int64		last = ((volatile TmQuestions *) &tm_shared->hearing.questions)->last;

	return tm_reply_is_heard_anew(InvalidXLogRecPtr) && tm_get(answered) > last && tm_fence_verdict(TM_NEED_OPEN, 0) == TM_ALLOWED;
}

/* This server may have been restarted or promoted with a batch that was prepared, and sealed, before. */
static bool
has_prepared_transaction(void)
{
	return tm_query("SELECT CASE WHEN EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database()) THEN 'yes' END", true, 0, NULL) != 0;
}

/* On the standby it is for the caller to find out from etcd, afterwards, that this server leads. */
PG_FUNCTION_INFO_V1(tm_give_permit);
Datum
tm_give_permit(PG_FUNCTION_ARGS)
{
	bool		on_standby = PG_GETARG_BOOL(1);

	tm_keep_calls_out_of_the_log();
	if (RecoveryInProgress() || !tm_node_here() || tm_mode() != (on_standby ? TM_STANDBY : TM_ARMED))
		PG_RETURN_NULL();
	if (!on_standby && (!tm_hearing_is_required() || tm_commit_awaits_renewal || tm_fence_verdict(TM_NEED_OPEN, 0) != TM_ALLOWED))
		PG_RETURN_NULL();
	if (!tm_grant_permit(PG_GETARG_INT64(0), on_standby) || (on_standby ? has_prepared_transaction() : !leads_throughout_permit()))
		PG_RETURN_NULL();
	PG_RETURN_INT64(GetFlushRecPtr(NULL));
}
