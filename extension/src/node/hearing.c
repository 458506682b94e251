/*
 * hearing.c
 *		Which other machine can hear of a commit, under the present lease?
 *
 * Two faults leave no trace on the machine that they hit.  If a hypervisor freezes
 * it with its clocks until after a failover, it wakes with the rest of its lease.
 * If it restarts with a disk from just before a commit, it looks as if it had
 * crashed then.  So a reply waits until a second machine has heard of the commit,
 * and has said by its own clock that the lease had not ended.  That machine is:
 *
 *	- the node's partner, an agent or coordinator nearby (partner.c);
 *	- and if that fails, etcd, through a renewal of the lease (commit/reply.c).
 *
 * A synchronous replica is no such listener.  A failover tool may promote, rewind
 * or replace it before anybody has asked what it had.
 *
 * Another machine's clock means nothing by itself.  So each token of a lease
 * notes how the partner's clock stood before etcd was asked, and the lease ends
 * on that clock one duration later.
 *
 * A lease that is granted by hand, with no call of lease_listen(), has no
 * listeners, and its commits wait for none.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_type.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/wait_event.h"

#include "node/node.h"

/* Once a commit has gone unheard for this long, new writes wait before they commit. */
#define DEAF_AFTER_US	1000000

/* Nothing wakes a client that asks whether this is the primary, so it looks ever less often. */
#define FIRST_LOOK_US	100
#define LAST_LOOK_US	20000

void
tm_hearing_init(TmHearing *hearing)
{
	pg_atomic_init_u32(&hearing->required, false);
	pg_atomic_init_u64(&hearing->through, 0);
	pg_atomic_init_u64(&hearing->found, 0);
	pg_atomic_init_u64(&hearing->heard, 0);
	pg_atomic_init_u32(&hearing->committing, 0);
	tm_line_init_shared(&hearing->questions);
	pg_atomic_init_u64(&hearing->asked, 0);
	pg_atomic_init_u64(&hearing->answered, 0);
	pg_atomic_init_u64(&hearing->unheard_since, 0);
	ConditionVariableInit(&hearing->question);
	SpinLockInit(&hearing->partner_clock.mutex);
}

bool
tm_hearing_is_required(void)
{
	return pg_atomic_read_u32(&tm_shared->hearing.required) != 0;
}

/* A lease has started.  The caller holds the lock. */
void
tm_hearing_begin(const TmListeners *listeners, int64 serial)
{
	TmHearing  *hearing = &tm_shared->hearing;

	/* Grants from two renewers can overtake each other. */
	if (serial <= tm_get(&tm_shared->redeemed_token))
		return;
	if (listeners->partner_secret != hearing->listeners.partner_secret)
		tm_clock_change_partner(listeners, hearing->listeners.required);
	if (listeners->partner_secret != hearing->listeners.partner_secret || listeners->line.address.salen != hearing->listeners.line.address.salen)
		tm_overlap_change_partner(&listeners->line);
	hearing->listeners = *listeners;
	pg_atomic_write_u32(&hearing->required, listeners->required);
	pg_atomic_write_u64(&hearing->unheard_since, 0);
}

/* A commit has wanted a listener since this time, on the monotonic clock, and has found none. */
void
tm_note_unheard(int64 since)
{
	uint64		none = 0;

	pg_atomic_compare_exchange_u64(&tm_shared->hearing.unheard_since, &none, since);
}

/*
 * A commit that nobody hears of is cut off when the lease ends, with its outcome
 * unknown.  It is better for the next ones to wait, and then to be refused.
 */
bool
tm_commits_go_unheard(void)
{
	int64		since = tm_get(&tm_shared->hearing.unheard_since);

	return tm_mode() == TM_ARMED && unlikely(since != 0) && tm_monotonic() - since >= DEAF_AFTER_US;
}

/* A listener's clock shows that the lease has ended. */
void
tm_note_lease_overdue(void)
{
	pg_atomic_write_u64(&tm_shared->hearing.unheard_since, tm_monotonic() - DEAF_AFTER_US);
}

/* Has the agent start a renewal whose token has at least this serial number. */
void
tm_want_renewal(int64 serial)
{
	if (tm_get(&tm_shared->wanted_token) < serial)
	{
		tm_raise(&tm_shared->wanted_token, serial);
		ConditionVariableBroadcast(&tm_shared->renewal_wanted);
	}
}

/*
 * A client that asks whether this is the primary commits nothing, but a frozen
 * server must not say yes to it either.  So this waits until a listener has said,
 * after the question came, that the lease still runs.  It gives false if the fence
 * closes first, or after the timeout if that is not negative.
 */
bool
tm_lease_is_confirmed(int timeout_ms)
{
	int64		since = tm_monotonic();
	int64		serial = tm_get(&tm_shared->last_token) + 1;
	int64		question = 0;
	int64		patience = 0;

	if (tm_fence_verdict(TM_NEED_OPEN, 0) != TM_ALLOWED)
		return false;
	if (tm_mode() != TM_ARMED || !tm_hearing_is_required())
		return true;
	if (!tm_commit_awaits_renewal)
		question = tm_ask_partner(&patience);
	while (tm_fence_verdict(TM_NEED_OPEN, 0) == TM_ALLOWED)
	{
		int64		waited = tm_monotonic() - since;

		if ((question != 0 && tm_get(&tm_shared->hearing.answered) >= question) ||
			tm_get(&tm_shared->redeemed_token) >= serial || tm_mode() == TM_UNENROLLED)
			return true;
		if (timeout_ms >= 0 && waited >= (int64) timeout_ms * 1000)
			break;
		if (waited >= patience)
			tm_want_renewal(serial);
		CHECK_FOR_INTERRUPTS();
		pgstat_report_wait_start(PG_WAIT_EXTENSION);
		pg_usleep(Min(Max(waited / 4, FIRST_LOOK_US), LAST_LOOK_US));
		pgstat_report_wait_end();
	}
	return false;
}

static List *
add_partner(List *names, const TmListeners *listeners)
{
	if (listeners->partner_secret == 0)
		return names;
	return list_append_unique(names, makeString(pstrdup(listeners->partner)));
}

/* The present partner, and those of the tokens that may yet replace it.  The caller holds the lock. */
static Datum
possible_partners(void)
{
	List	   *names = add_partner(NIL, &tm_shared->hearing.listeners);
	ArrayBuildState *array = initArrayResult(TEXTOID, CurrentMemoryContext, false);
	ListCell   *cell;

	for (int i = 0; i < TM_MAX_TOKENS; i++)
		if (tm_shared->tokens[i].serial > tm_get(&tm_shared->redeemed_token))
			names = add_partner(names, &tm_shared->tokens[i].listeners);
	foreach(cell, names)
		accumArrayResult(array, CStringGetTextDatum(strVal(lfirst(cell))), false, TEXTOID, CurrentMemoryContext);
	return makeArrayResult(array, CurrentMemoryContext);
}

/*
 * listen(token, partner, secret, clock, patience_ms, ..., edition) gives a token its listeners,
 * just before etcd is asked.  A secret of 0 stands for no partner.  It returns what
 * etcd must record with the renewal, or NULL if the token is void: how far commits
 * reach, and which partners may hear of later ones.
 *
 * The token gets a new serial number.  So the record with the highest number
 * covers every commit that waits for a lower one, and names every partner that a
 * lower one may bring.
 */
PG_FUNCTION_INFO_V1(tm_listen);
Datum
tm_listen(PG_FUNCTION_ARGS)
{
	TmListeners listeners = {
		.required = true,
		.partner_secret = PG_GETARG_INT64(2),
		.partner_clock = PG_GETARG_INT64(3),
		.partner_edition = PG_GETARG_INT64(8),
		.patience = (int64) PG_GETARG_INT32(4) * 1000,
	};
	Datum		values[3];
	bool		nulls[lengthof(values)] = {0};
	TupleDesc	columns;
	TmToken    *token;

	if (get_call_result_type(fcinfo, NULL, &columns) != TYPEFUNC_COMPOSITE)
		elog(ERROR, "return type must be a row type");
	tm_node_require();
	text_to_cstring_buffer(PG_GETARG_TEXT_PP(1), listeners.partner, sizeof(listeners.partner));
	tm_line_set(&listeners.line, text_to_cstring(PG_GETARG_TEXT_PP(5)), PG_GETARG_INT32(6), PG_GETARG_BYTEA_PP(7));

	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	token = tm_find_token(PG_GETARG_INT64(0));
	if (token != NULL)
	{
		listeners.partner_asked_at = token->raw_noted_at;
		token->listeners = listeners;
		token->serial = pg_atomic_add_fetch_u64(&tm_shared->last_token, 1);
		values[0] = Int64GetDatum(token->serial);
		values[1] = Int64GetDatum(tm_get(&tm_shared->hearing.through));
		values[2] = possible_partners();
	}
	LWLockRelease(tm_shared->lock);
	if (token == NULL)
		PG_RETURN_NULL();
	PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns), values, nulls)));
}

/* What a renewer must know to choose a partner, and when to renew. */
PG_FUNCTION_INFO_V1(tm_hearing);
Datum
tm_hearing(PG_FUNCTION_ARGS)
{
	TmHearing  *hearing = &tm_shared->hearing;
	Datum		values[4];
	bool		nulls[lengthof(values)] = {0};
	TupleDesc	columns;

	if (get_call_result_type(fcinfo, NULL, &columns) != TYPEFUNC_COMPOSITE)
		elog(ERROR, "return type must be a row type");
	values[0] = BoolGetDatum(tm_has_replica());
	LWLockAcquire(tm_shared->lock, LW_SHARED);
	values[1] = CStringGetTextDatum(hearing->listeners.partner);
	values[3] = Int64GetDatum(hearing->listeners.partner_edition);
	LWLockRelease(tm_shared->lock);
	values[2] = BoolGetDatum(tm_get(&hearing->unheard_since) != 0);
	PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns), values, nulls)));
}
