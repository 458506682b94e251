/*
 * flights.c
 *		What other processes may ask of the commits in flight.
 */
#include "postgres.h"

#include "access/clog.h"
#include "miscadmin.h"
#include "storage/proc.h"

#include "node/node.h"

/* Has the reign of a commit ended, other than by the removal of Tidemark from its primary? */
bool
tm_reign_was_lost(int64 reign)
{
	pg_read_barrier();
	if (reign == 0 || reign == tm_get(&tm_shared->reign))
		return false;
	pg_read_barrier();
	return reign != tm_get(&tm_shared->released_reign);
}

/*
 * Is this transaction's commit record in the WAL?  Its flight lasts until the
 * replica answers, but a mark logged now would follow the record anyway.
 */
bool
tm_is_logged(TransactionId xid)
{
	XLogRecPtr	ignored;

	return TransactionIdIsNormal(xid) && TransactionIdGetStatus(xid, &ignored) == TRANSACTION_STATUS_COMMITTED;
}

static bool
marks_may_pass(volatile TmFlight *flight)
{
	if (!tm_is_logged(flight->xid))
		return false;
	/* This is read second, because it can be set until the record is logged. */
	pg_read_barrier();
	return !flight->holds_marks;
}

/* The highest timestamp, up to "limit", that is below every commit which marks may not pass yet. */
int64
tm_flights_floor(int64 limit)
{
	for (int i = 0; i < MaxBackends; i++)
	{
		volatile TmFlight *flight = &tm_flights[i];
		int64		floor = (int64) pg_atomic_read_u64(&flight->floor);

		if (floor == 0 || floor >= limit)
			continue;
		/* The xid is this flight's or a later one's, and then this one has landed. */
		pg_read_barrier();
		if (!flight->is_part && !marks_may_pass(flight))
			limit = floor;
	}
	return limit;
}

/* Some backend whose commit keeps marks below "limit", or NULL. */
PGPROC *
tm_flight_below(int64 limit)
{
	for (int i = 0; i < MaxBackends; i++)
	{
		volatile TmFlight *flight = &tm_flights[i];
		int64		floor = (int64) pg_atomic_read_u64(&flight->floor);

		if (floor != 0 && floor < limit && !marks_may_pass(flight))
			return GetPGProcByNumber(i);
	}
	return NULL;
}
