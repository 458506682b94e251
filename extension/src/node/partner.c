/*
 * partner.c
 *		The exchange with the node's partner.
 *
 * Most commits send it a datagram (line.c).  For those that get no answer, and to
 * learn which life of the server runs, the partner keeps one call of peer_hear() open.
 * That returns as soon as a commit waits, with a note of how far this life's
 * commits reach, and the number of the last question.  The partner keeps the note,
 * reads its clock, and calls again with that number and the clock.  So one exchange
 * serves all the commits that were waiting when it began.
 *
 * Every agent has the login for this call, and one of them may be stolen.  So an
 * answer counts only with the secret that came with the lease.  The partner picks
 * that anew whenever it starts, so the secret stands for one run of its clock too.
 * A note is signed, because an invented one would have a sound disk refused.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "catalog/pg_control.h"
#include "fmgr.h"
#include "libpq/pqformat.h"
#include "miscadmin.h"
#include "utils/backend_status.h"
#include "utils/guc.h"
#include "utils/wait_event.h"

#include "gate/gate.h"
#include "node/node.h"

/* The call holds a snapshot, so it returns after this long even if nothing is committed. */
#define LONGEST_CALL_MS	200

/*
 * The key is the random number that initdb puts into the control file.  SQL cannot
 * read it, and every disk of the node has it, however old.
 */
bool
tm_sign(const void *text, size_t size, int64 *signature)
{
	uint8		mac[TM_MAC_SIZE];

	if (!tm_mac(GetMockAuthenticationNonce(), MOCK_AUTH_NONCE_LEN, text, size, mac))
		return false;
	memcpy(signature, mac, sizeof(*signature));
	return true;
}

/*
 * The table's OID keeps a note from counting once the extension has been dropped and made again.
 *
 * A checksum of the log (log_checksum.c) takes the place of the signature's lowest bits, and the
 * others sign it too.  So a partner keeps it with the position, and need not know of it.
 * It is 0 until the upgrade to format 5, since an older server would take the note for forged.
 */
bool
tm_sign_note(int64 reign, int64 life, int64 through, Oid lives, int checksum, int64 *signature)
{
	struct
	{
		char		purpose[24];
		int64		note[4];
	}			text = {"tidemark partner's note", {reign, life, through, lives | (int64) checksum << 32}};

	if (!tm_sign(&text, sizeof(text), signature))
		return false;
	if (checksum != 0)
		*signature = (*signature & ~(int64) TM_LOG_CHECKSUM_MASK) | checksum;
	return true;
}

/* For the arguments (reign, life, through, signature): was that note signed with this checksum? */
static bool
is_signed_with(FunctionCallInfo fcinfo, int checksum)
{
	int64		expected;

	if (!tm_sign_note(PG_GETARG_INT64(0), PG_GETARG_INT64(1), PG_GETARG_INT64(2), tm_own_table("lives"), checksum, &expected))
		elog(ERROR, "could not sign a note");
	return expected == PG_GETARG_INT64(3);
}

PG_FUNCTION_INFO_V1(tm_note_is_signed);
Datum
tm_note_is_signed(PG_FUNCTION_ARGS)
{
	PG_RETURN_BOOL(is_signed_with(fcinfo, 0) || is_signed_with(fcinfo, PG_GETARG_INT64(3) & TM_LOG_CHECKSUM_MASK));
}

PG_FUNCTION_INFO_V1(tm_noted_checksum);
Datum
tm_noted_checksum(PG_FUNCTION_ARGS)
{
	int			checksum = PG_GETARG_INT64(3) & TM_LOG_CHECKSUM_MASK;

	PG_RETURN_INT32(is_signed_with(fcinfo, checksum) ? checksum : 0);
}

/*
 * Asks the partner to hear of all that has been committed.  It gives the question's
 * number and how long to wait for the answer, or 0 if the lease has no partner.
 */
int64
tm_ask_partner(int64 *patience)
{
	TmHearing  *hearing = &tm_shared->hearing;
	int64		question;
	bool		has_partner;

	LWLockAcquire(tm_shared->lock, LW_SHARED);
	has_partner = hearing->listeners.partner_secret != 0;
	*patience = has_partner ? hearing->listeners.patience : 0;
	LWLockRelease(tm_shared->lock);
	if (!has_partner)
		return 0;
	question = pg_atomic_add_fetch_u64(&hearing->asked, 1);
	ConditionVariableBroadcast(&hearing->question);
	return question;
}

/* Is this the partner's secret?  If so, "in_time" says whether the lease lasts at that reading of its clock. */
static bool
is_partner(int64 secret, int64 clock, bool *in_time)
{
	const TmListeners *listeners = &tm_shared->hearing.listeners;
	bool		named;

	LWLockAcquire(tm_shared->lock, LW_SHARED);
	named = secret != 0 && secret == listeners->partner_secret;
	*in_time = clock < listeners->partner_clock + listeners->duration;
	LWLockRelease(tm_shared->lock);
	return named;
}

static void
take_answer(int64 question, bool in_time)
{
	TmHearing  *hearing = &tm_shared->hearing;

	if (!in_time)
		tm_note_lease_overdue();
	else if (question > tm_get(&hearing->answered) && question <= tm_get(&hearing->asked))
	{
		tm_raise(&hearing->answered, question);
		if (tm_get(&hearing->unheard_since) != 0)
			pg_atomic_write_u64(&hearing->unheard_since, 0);
		ConditionVariableBroadcast(&tm_shared->renewed);
	}
}

/* Thousands of calls a second would fill the log, and a call that only waits is no slow statement. */
void
tm_keep_calls_out_of_the_log(void)
{
	static bool done;

	if (done)
		return;
	SetConfigOption("log_statement", "none", PGC_SUSET, PGC_S_OVERRIDE);
	SetConfigOption("log_duration", "off", PGC_SUSET, PGC_S_OVERRIDE);
	SetConfigOption("log_min_duration_statement", "-1", PGC_SUSET, PGC_S_OVERRIDE);
	SetConfigOption("log_min_duration_sample", "-1", PGC_SUSET, PGC_S_OVERRIDE);
	SetConfigOption("log_transaction_sample_rate", "0", PGC_SUSET, PGC_S_OVERRIDE);
	done = true;
}

/* Is this one of the roles with which Tidemark logs in from other machines? */
bool
tm_is_our_login(const char *name)
{
	return strcmp(name, "tidemark_peer") == 0 || strcmp(name, "tidemark_lease") == 0;
}

void
tm_require_our_login(void)
{
	static bool checked;

	if (checked || tm_internal)
		return;
	if (!tm_is_our_login(GetUserNameFromId(GetSessionUserId(), false)))
		ereport(ERROR,
				(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
				 errmsg("only the roles \"tidemark_peer\" and \"tidemark_lease\" may call this function")));
	checked = true;
}

static bytea *
make_note(void)
{
	int64		question = tm_get(&tm_shared->hearing.asked);
	int64		reign;
	int64		through;
	int64		signature;
	TmSerial	serial;
	StringInfoData note;

	pg_read_barrier();			/* a commit raises "through" before it asks */
	through = tm_get(&tm_shared->hearing.through);
	reign = tm_get(&tm_shared->reign);
	if (!tm_sign_note(reign, tm_shared->incarnation, through, tm_own_table("lives"), tm_catalog_updated() ? tm_log_checksum(through) : 0, &signature))
		elog(ERROR, "could not sign a note");
	pq_begintypsend(&note);
	pq_sendint64(&note, question);
	pq_sendint64(&note, reign);
	pq_sendint64(&note, tm_shared->incarnation);
	pq_sendint64(&note, through);
	pq_sendint64(&note, signature);
	if (!tm_serial_next(&serial, through))
		elog(ERROR, "could not sign a note");
	pq_sendbytes(&note, (char *) &serial, sizeof(serial));
	return pq_endtypsend(&note);
}

/*
 * peer_hear(secret, question, clock) answers a question, or none with 0, and waits
 * for the next.  It gives NULL to a caller who is not the partner, or not yet.
 */
PG_FUNCTION_INFO_V1(tm_peer_hear);
Datum
tm_peer_hear(PG_FUNCTION_ARGS)
{
	static int64 returned_at;	/* the partner reads its clock between two calls */
	TmHearing  *hearing = &tm_shared->hearing;
	int64		secret = PG_GETARG_INT64(0);
	int64		question = PG_GETARG_INT64(1);
	int64		clock = PG_GETARG_INT64(2);
	int64		until = tm_monotonic() + LONGEST_CALL_MS * 1000;
	bool		in_time;
	bool		named;

	tm_require_our_login();
	named = is_partner(secret, clock, &in_time);
	if (named)
	{
		tm_keep_calls_out_of_the_log();
		if (returned_at != 0)
			tm_hear_partners_clock(secret, clock, returned_at);
		take_answer(question, in_time);
	}
	/* To whoever looks for long or stuck statements, this session only waits for work. */
	pgstat_report_activity(STATE_IDLE, NULL);
	while (!named || tm_get(&hearing->asked) <= Max(question, tm_get(&hearing->answered)))
	{
		int64		left = until - tm_monotonic();

		if (left <= 0 || left > LONGEST_CALL_MS * 1000)
			break;
		ConditionVariableTimedSleep(named ? &hearing->question : &tm_shared->progress, (left + 999) / 1000, PG_WAIT_EXTENSION);
		named = is_partner(secret, clock, &in_time);
	}
	ConditionVariableCancelSleep();
	returned_at = tm_raw_clock();
	if (!named)
		PG_RETURN_NULL();
	PG_RETURN_BYTEA_P(make_note());
}
