/*
 * serial.c
 *		Notices that this server's machine has been taken back with its memory.
 *
 * A virtual machine that is reverted to a snapshot goes on as the same life of the
 * server, and nothing on it shows that it has run once before from that moment.  Its
 * partner and etcd have heard from the first run.  The positions in their notes prove
 * nothing, because the second run soon writes as much log.
 *
 * So every note gets a serial number, and a nonce that depends on the nanosecond in
 * which it was made.  The server remembers its nonces.  If it is shown a note of its
 * own life that it has signed and does not remember, its log lacks whatever the other
 * run has acknowledged, and it is an old disk from then on.
 *
 * That note must not be overwritten before it has been shown.  So a partner replaces
 * its note only by one that repeats the nonce, or after the server has recognised it
 * (internal/partner/serial.go).  etcd replaces a renewal's record only if the server
 * has had that lease, or has recognised the record's note (internal/lease/recognise.go).
 */
#include "postgres.h"

#include <time.h>

#include "access/htup_details.h"
#include "common/hashfn.h"
#include "funcapi.h"
#include "port/pg_bswap.h"
#include "utils/builtins.h"

#include "node/node.h"

/* A failover settles the loss, and the server may later lead again without a restart.  So all of this goes by reigns. */
static uint64
life_in_reign(void)
{
	return (uint64) tm_shared->incarnation + tm_get(&tm_shared->reign);
}

bool
tm_is_taken_back(void)
{
	return unlikely(tm_shared->taken_back_in != 0) && tm_shared->taken_back_in == tm_get(&tm_shared->reign);
}

static bool
sign(const TmSerial *serial, uint64 *signature)
{
	struct
	{
		char		purpose[24];
		uint64		fields[3];
	}			text = {"tidemark note's serial", {serial->life, serial->number, serial->nonces[0]}};

	return tm_sign(&text, sizeof(text), (int64 *) signature);
}

/* A generator's state would be in the snapshot too. */
static uint32
draw_nonce(int64 through)
{
	struct timespec now;

	clock_gettime(CLOCK_MONOTONIC_RAW, &now);
	return hash_combine(murmurhash32(now.tv_nsec), murmurhash32(now.tv_sec ^ through));
}

/*
 * Numbers a note.  Its position must have been read before, so that any run which
 * remembers the number has that much of the log.  It raises no error.
 */
bool
tm_serial_next(TmSerial *serial, int64 through)
{
	TmSerials  *given = &tm_shared->serials;
	uint32		nonce = draw_nonce(through);
	uint64		number;

	SpinLockAcquire(&given->mutex);
	number = ++given->last;
	given->nonces[number % TM_REMEMBERED_NONCES] = nonce;
	for (int back = 0; back < TM_REPEATED_NONCES; back++)
		serial->nonces[back] = given->nonces[(number - back) % TM_REMEMBERED_NONCES];
	SpinLockRelease(&given->mutex);
	serial->life = pg_hton64(life_in_reign());
	serial->number = pg_hton64(number);
	return sign(serial, &serial->signature);
}

/*
 * A run that has given out a great many numbers since one has been heard meanwhile,
 * and was checked then.  So a number that is too old to tell is taken for ours.
 */
static bool
is_of_another_run(const TmSerial *serial)
{
	TmSerials  *given = &tm_shared->serials;
	uint64		number = pg_ntoh64(serial->number);
	uint64		signature;
	bool		foreign;

	if (!sign(serial, &signature))
		elog(ERROR, "could not sign a note");
	if (pg_ntoh64(serial->life) != life_in_reign() || signature != serial->signature)
		return false;
	SpinLockAcquire(&given->mutex);
	foreign = number > given->last ||
		(given->last - number < TM_REMEMBERED_NONCES && given->nonces[number % TM_REMEMBERED_NONCES] != serial->nonces[0]);
	SpinLockRelease(&given->mutex);
	return foreign;
}

/* The keeper stores the finding, for later lives: see tidemark.note_life. */
static void
stop_for_the_reign(void)
{
	bool		known;

	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	known = tm_is_taken_back();
	tm_shared->taken_back_in = tm_get(&tm_shared->reign);
	tm_lease_void();
	LWLockRelease(tm_shared->lock);
	if (known)
		return;
	tm_acknowledged_is_lost(tm_get(&tm_shared->reign));
	tm_wake(tm_shared->keeper);
	ereport(LOG,
			(errmsg("this server has been taken back to an earlier moment, together with its memory"),
			 errdetail("Another machine has heard of its commits from a time that it does not remember. It takes no more writes."),
			 errhint("Promote its synchronous replica, or run \"tidemark failover\".")));
}

/* peer_recognise(serial) is false once this server is known to have been taken back, by this note or an earlier one. */
PG_FUNCTION_INFO_V1(tm_peer_recognise);
Datum
tm_peer_recognise(PG_FUNCTION_ARGS)
{
	bytea	   *shown = PG_GETARG_BYTEA_PP(0);
	TmSerial	serial;

	tm_require_our_login();
	if (VARSIZE_ANY_EXHDR(shown) == TM_KEPT_SERIAL_SIZE)
	{
		memcpy(&serial, VARDATA_ANY(shown), TM_KEPT_SERIAL_SIZE);
		if (is_of_another_run(&serial))
			stop_for_the_reign();
	}
	PG_RETURN_BOOL(!tm_is_taken_back());
}

/* number_renewal() gives the serial for a renewal's record in etcd, and the last token that has given this run a lease. */
PG_FUNCTION_INFO_V1(tm_number_renewal);
Datum
tm_number_renewal(PG_FUNCTION_ARGS)
{
	Datum		values[2];
	bool		nulls[lengthof(values)] = {0};
	TupleDesc	columns;
	TmSerial	serial;

	if (get_call_result_type(fcinfo, NULL, &columns) != TYPEFUNC_COMPOSITE)
		elog(ERROR, "return type must be a row type");
	if (!tm_serial_next(&serial, tm_get(&tm_shared->hearing.through)))
		elog(ERROR, "could not sign a note");
	values[0] = PointerGetDatum(cstring_to_text_with_len((char *) &serial, TM_KEPT_SERIAL_SIZE));
	values[1] = Int64GetDatum(tm_get(&tm_shared->redeemed_token));
	PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns), values, nulls)));
}

PG_FUNCTION_INFO_V1(tm_taken_back);
Datum
tm_taken_back(PG_FUNCTION_ARGS)
{
	PG_RETURN_BOOL(tm_is_taken_back());
}
