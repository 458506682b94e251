/*
 * hand_back.c
 *		A primary that shuts down gives its lease back in its log.
 *
 * The next leader of a node must allow for two things: that the last one still
 * has its lease, and that it has given out timestamps up to its ceiling, a second
 * ahead.  So when the postmaster tells the keeper to leave, the keeper ends this
 * life's lease and clock for good, and then stores the final clock beside the
 * ceiling.  A life that starts on a disk with that record has nothing to wait for.
 * That may be this server's next, or a promoted replica's.
 *
 * The record is in the log and not in etcd, where other machines could write it.
 * If it is not written, or does not reach the replica, the next leader just waits.
 * model/succession.pml checks this.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xlog.h"
#include "catalog/indexing.h"
#include "executor/spi.h"
#include "storage/lmgr.h"
#include "utils/guc.h"
#include "utils/snapmgr.h"

#include "node/node.h"
#include "workers/workers.h"

/* The other sessions are ending too.  Nothing can interrupt us now, so we wait for them only so long. */
#define PATIENCE_US 100000
#define POLL_US		1000

static int64
end_lease_and_clock(void)
{
	TmShared   *s = tm_shared;
	int64		ceiling = tm_get(&s->ceiling);
	int64		final = 0;

	LWLockAcquire(s->lock, LW_EXCLUSIVE);
	s->handed_back = true;
	tm_lease_void();
	LWLockRelease(s->lock);

	/*
	 * Whoever gives out a timestamp reads the clock first and the ceiling second.  So
	 * our second reading is above all that passed under the old ceiling.
	 */
	for (int i = 0; i < 2; i++)
	{
		final = tm_clock_next();
		final = Min(final, ceiling);
		pg_atomic_exchange_u64(&s->ceiling, final);
	}
	return Max(final, s->boot_ceiling);
}

/* The caller's lock keeps out everyone who could lock the row. */
static void
store_final_clock(Oid relid)
{
	TupleDesc	columns;
	HeapTuple	row = tm_read_singleton("clock_ceiling", &columns);
	int			column = row != NULL ? SPI_fnumber(columns, "final_clock") : 0;
	Relation	table;
	Datum		final;
	bool		isnull;

	/* A life that has not written to the disk has had no lease, and has given out no timestamp. */
	if (column <= 0 || DatumGetInt64(SPI_getbinval(row, columns, SPI_fnumber(columns, "life"), &isnull)) != tm_shared->incarnation)
		return;
	final = Int64GetDatum(end_lease_and_clock());
	table = table_open(relid, NoLock);
	CatalogTupleUpdate(table, &row->t_self, heap_modify_tuple_by_cols(row, columns, 1, &column, &final, &isnull));
	table_close(table, NoLock);
	tm_note_log_end();
}

/* The keeper calls this as it exits. */
void
tm_hand_back(int code, Datum arg)
{
	int64		give_up = tm_monotonic() + PATIENCE_US;
	Oid			relid;

	if (!tm_node_is_loaded() || tm_mode() != TM_ARMED || !tm_server_is_stopping())
		return;
	AbortOutOfAnyTransaction();
	LWLockReleaseAll();

	/* Without the lease, a commit that is on its way would get no reply. */
	while (tm_flight_below(PG_INT64_MAX) != NULL && tm_monotonic() < give_up)
		pg_usleep(POLL_US);

	/* PostgreSQL sends its replicas all of its log before it stops. */
	SetConfigOption("synchronous_commit", "local", PGC_SUSET, PGC_S_OVERRIDE);
	StartTransactionCommand();
	PushActiveSnapshot(GetTransactionSnapshot());
	relid = tm_own_table("clock_ceiling");
	for (give_up = tm_monotonic() + PATIENCE_US; OidIsValid(relid) && tm_monotonic() < give_up; pg_usleep(POLL_US))
		if (ConditionalLockRelationOid(relid, ExclusiveLock))
		{
			store_final_clock(relid);
			break;
		}
	PopActiveSnapshot();
	CommitTransactionCommand();
}
