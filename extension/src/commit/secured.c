/*
 * secured.c
 *		What this server knows of the secured watermark.
 *
 * The watermark is the timestamp up to which a failover keeps every commit.  It
 * lies in etcd, and the server's agent passes it on (internal/maxloss).  That costs
 * some fifty calls a second, so the agent sleeps in await_max_loss() until a
 * transaction has asked for tidemark.max_loss, and goes back to sleep when none
 * has for some minutes.
 *
 * Nothing here is stored.  A server that restarts knows of no watermark, and so
 * releases no reply until it is told again.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "utils/backend_status.h"
#include "utils/wait_event.h"

#include "commit/secured.h"

TmSecured  *tm_secured;

Size
tm_secured_size(void)
{
	return sizeof(TmSecured);
}

void
tm_secured_attach(void *memory, bool found)
{
	TmSecured  *s = tm_secured = memory;
	pg_atomic_uint64 *values[] = {
		&s->reign, &s->through, &s->told_at, &s->suspended_until, &s->asked_at, &s->asked_since, &s->asked_in_epoch,
		&s->newest_commit, &s->in_doubt_through, &s->migrated_through,
		&s->refused_at, &s->waits, &s->waited, &s->refusals, &s->cut_off, &s->unprotected
	};

	if (found)
		return;
	for (int i = 0; i < lengthof(values); i++)
		pg_atomic_init_u64(values[i], 0);
	s->awaits_rejoin = false;
	ConditionVariableInit(&s->told);
	ConditionVariableInit(&s->asked);
}

/* The watermark of a reign, or 0.  That of a later reign says nothing of commits that a failover has left behind. */
int64
tm_secured_through(int64 reign)
{
	int64		through;

	if (tm_get(&tm_secured->reign) != reign)
		return 0;
	pg_read_barrier();
	through = tm_get(&tm_secured->through);
	pg_read_barrier();
	return tm_get(&tm_secured->reign) == reign ? through : 0;
}

bool
tm_max_loss_is_suspended(int64 reign)
{
	return tm_get(&tm_secured->reign) == reign && tm_monotonic() < tm_get(&tm_secured->suspended_until);
}

static bool
is_within(pg_atomic_uint64 *time, int64 span)
{
	return tm_get(time) != 0 && tm_monotonic() - tm_get(time) < span;
}

static bool
was_asked_within(int64 span)
{
	return is_within(&tm_secured->asked_at, span);
}

/* Keeps the agent telling.  A whole database may ask at every commit, so this seldom writes. */
void
tm_secured_ask(void)
{
	int64		epoch = tm_get(&tm_shared->epoch);

	if (!was_asked_within(TM_ASKED_LATELY_US) || tm_get(&tm_secured->asked_in_epoch) != epoch)
	{
		pg_atomic_exchange_u64(&tm_secured->asked_since, tm_monotonic());
		pg_atomic_exchange_u64(&tm_secured->asked_in_epoch, epoch);
	}
	else if (was_asked_within(USECS_PER_SEC))
		return;
	pg_atomic_exchange_u64(&tm_secured->asked_at, tm_monotonic());
	ConditionVariableBroadcast(&tm_secured->asked);
}

/* await_max_loss(wait_ms) says whether a transaction has asked lately, as soon as one has. */
PG_FUNCTION_INFO_V1(tm_await_max_loss);
Datum
tm_await_max_loss(PG_FUNCTION_ARGS)
{
	int64		until = tm_monotonic() + (int64) PG_GETARG_INT32(0) * 1000;
	int64		now;

	pgstat_report_activity(STATE_IDLE, NULL);	/* as in peer_hear() */
	while (!was_asked_within(TM_ASKED_LATELY_US) && (now = tm_monotonic()) < until)
		ConditionVariableTimedSleep(&tm_secured->asked, (until - now + 999) / 1000, PG_WAIT_EXTENSION);
	ConditionVariableCancelSleep();
	PG_RETURN_BOOL(was_asked_within(TM_ASKED_LATELY_US));
}

/* note_secured(reign, through, awaits_rejoin, suspended_ms) says whether the agent is to go on telling. */
PG_FUNCTION_INFO_V1(tm_note_secured);
Datum
tm_note_secured(PG_FUNCTION_ARGS)
{
	TmSecured  *s = tm_secured;
	int64		reign = PG_GETARG_INT64(0);
	int64		now = tm_monotonic();

	tm_node_require();
	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	if (reign == tm_get(&tm_shared->reign) && tm_mode_is_primary(tm_mode()))
	{
		if (reign != tm_get(&s->reign))
		{
			pg_atomic_exchange_u64(&s->through, 0);
			pg_atomic_exchange_u64(&s->suspended_until, 0);
			pg_atomic_exchange_u64(&s->reign, reign);
		}
		tm_raise(&s->through, PG_GETARG_INT64(1));
		s->awaits_rejoin = PG_GETARG_BOOL(2);
		pg_atomic_exchange_u64(&s->suspended_until, PG_GETARG_INT32(3) > 0 ? now + (int64) PG_GETARG_INT32(3) * 1000 : 0);
		pg_atomic_exchange_u64(&s->told_at, now);
	}
	LWLockRelease(tm_shared->lock);
	ConditionVariableBroadcast(&s->told);
	PG_RETURN_BOOL(was_asked_within(TM_ASKED_LATELY_US));
}

PG_FUNCTION_INFO_V1(tm_max_loss_state);
Datum
tm_max_loss_state(PG_FUNCTION_ARGS)
{
	TmSecured  *s = tm_secured;
	int64		reign = tm_get(&tm_shared->reign);
	TupleDesc	columns;
	Datum		values[] = {
		BoolGetDatum(was_asked_within(TM_ASKED_LATELY_US)),
		Int64GetDatum(tm_secured_through(reign)),
		BoolGetDatum(tm_max_loss_is_suspended(reign)),
		BoolGetDatum(is_within(&s->refused_at, USECS_PER_MINUTE) && tm_clock_peek() - tm_secured_through(reign) > TM_STOPPED_AFTER_US),
		Int64GetDatum(tm_get(&s->waits)),
		Int64GetDatum(tm_get(&s->waited)),
		Int64GetDatum(tm_get(&s->refusals)),
		Int64GetDatum(tm_get(&s->cut_off)),
		Int64GetDatum(tm_get(&s->unprotected)),
	};
	bool		nulls[lengthof(values)] = {0};

	get_call_result_type(fcinfo, NULL, &columns);
	PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns), values, nulls)));
}
