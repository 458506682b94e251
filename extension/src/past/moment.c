/*
 * moment.c
 *		Which batch a read of the past means, and whether it may.
 *
 * A table at a sealed batch is the same whichever snapshot it is worked out
 * in, so long as that one snapshot has the batch's row, and so all history
 * above it.  A statement whose own snapshot is too old can borrow a new one.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "storage/latch.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/wait_event.h"

#include "past/past.h"
#include "tables/tables.h"

/* A marker, or a prepared batch, arrives a moment after it is published. */
#define ARRIVAL_POLL_MS 5
#define ARRIVAL_POLLS	400

/* The leading columns of tidemark.markers. */
typedef struct Marker
{
	int64		number;
	int64		epoch;
	int64		u;
	int64		d;
} Marker;

/* The leading columns of tidemark.quarantine. */
typedef struct Quarantine
{
	int64		table_id;
	int64		reign;
	int64		below_u;
} Quarantine;

/* The first row, in the order of an index, at or above a bigint.  With a prefix, that is the index's second column, and its first must equal the prefix. */
static HeapTuple
first_in_index(const char *table, const char *index_name, Datum *prefix, int64 value, Snapshot snapshot)
{
	Relation	rel = table_open(tm_own_relid(table), AccessShareLock);
	Relation	index = index_open(tm_own_relid(index_name), AccessShareLock);
	int			last = prefix != NULL;
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	tuple;

	if (prefix != NULL)
		ScanKeyInit(&keys[0], index->rd_index->indkey.values[0], BTEqualStrategyNumber,
					index->rd_opcintype[0] == OIDOID ? F_OIDEQ : F_INT8EQ, *prefix);
	ScanKeyInit(&keys[last], index->rd_index->indkey.values[last], BTGreaterEqualStrategyNumber, F_INT8GE,
				Int64GetDatum(value));
	scan = systable_beginscan_ordered(rel, index, snapshot, last + 1, keys);
	tuple = heap_copytuple(systable_getnext_ordered(scan, ForwardScanDirection));
	systable_endscan_ordered(scan);
	index_close(index, AccessShareLock);
	table_close(rel, AccessShareLock);
	return tuple;
}

static HeapTuple
first_from(const char *table, const char *index_name, int64 value, Snapshot snapshot)
{
	return first_in_index(table, index_name, NULL, value, snapshot);
}

HeapTuple
tm_first_after(const char *table, const char *index_name, Datum value, int64 u, Snapshot snapshot)
{
	return first_in_index(table, index_name, &value, u + 1, snapshot);
}

static Marker *
first_marker_from(int64 d)
{
	HeapTuple	tuple = first_from("markers", "markers_d", d, NULL);

	return tuple ? (Marker *) GETSTRUCT(tuple) : NULL;
}

/* The u of the first sealed batch at or above this one, or NULL. */
static int64 *
first_batch_from(int64 u, Snapshot snapshot)
{
	HeapTuple	tuple = first_from("batches", "batches_pkey", u, snapshot);

	return tuple ? (int64 *) GETSTRUCT(tuple) : NULL;
}

int64
tm_oldest_batch(Snapshot snapshot)
{
	int64	   *u = first_batch_from(0, snapshot);

	return u ? *u : 0;
}

static void
await_arrival(void)
{
	(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH,
					 ARRIVAL_POLL_MS, PG_WAIT_EXTENSION);
	ResetLatch(MyLatch);
	CHECK_FOR_INTERRUPTS();
}

/* What applications write on a primary leaves no history. */
void
tm_require_standby(void)
{
	Datum		side;

	if (!tm_node_column("side", &side) || strcmp(TextDatumGetCString(side), "standby") != 0)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot read at a sync point, because this server is not on the standby side"),
				 errhint("Connect to the standby cluster. \"tidemark status\" names it.")));
}

void
tm_check_batch_readable(int64 u)
{
	Marker	   *marker = first_marker_from(u);
	Datum		reign;
	Datum		ready_at;

	tm_require_standby();

	/* Every marker's d is a little above its u. */
	while (marker != NULL && marker->u < u)
		marker = first_marker_from(marker->d + 1);
	if (marker != NULL && tm_node_column("reign", &reign) && marker->epoch < DatumGetInt64(reign))
		ereport(ERROR,
				(errcode(ERRCODE_SNAPSHOT_TOO_OLD),
				 errmsg("cannot read at sync point " INT64_FORMAT ", which is from before the last handoff",
						marker->number),
				 errdetail("It belongs to epoch " INT64_FORMAT ", and history starts with epoch " INT64_FORMAT ".",
						   marker->epoch, DatumGetInt64(reign)),
				 errhint("Use \"tidemark restore\" to get it from the archive.")));

	/* A new copy may seal a batch at the same u, but is not a cut by timestamp yet. */
	if (marker != NULL && marker->u == u &&
		tm_only_row_column("copy", "ready_at", &ready_at) && u < DatumGetInt64(ready_at))
		ereport(ERROR,
				(errcode(ERRCODE_SNAPSHOT_TOO_OLD),
				 errmsg("cannot read at sync point " INT64_FORMAT ", which is from before this node was last copied",
						marker->number),
				 errhint("Use \"tidemark restore\" to get it from the archive.")));
}

/*
 * Refuses a table that a scan has found to read wrongly at this batch.  The
 * list is read as it is now, whatever the statement's snapshot.
 */
void
tm_check_quarantine(int64 table_id, int64 u)
{
	Relation	rel = table_open(tm_own_relid("quarantine"), AccessShareLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;
	Datum		reign;

	ScanKeyInit(&key, 1, BTEqualStrategyNumber, F_INT8EQ, Int64GetDatum(table_id));
	scan = systable_beginscan(rel, tm_own_relid("quarantine_pkey"), true, NULL, 1, &key);
	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Quarantine *entry = (Quarantine *) GETSTRUCT(tuple);
		bool		always = entry->below_u == PG_INT64_MAX;

		if (u < entry->below_u && tm_node_column("reign", &reign) && entry->reign == DatumGetInt64(reign))
			ereport(ERROR,
					(errcode(ERRCODE_TM_DIVERGED),
					 errmsg("cannot read at U = " INT64_FORMAT ", because the table is in quarantine", u),
					 always ? errdetail("Its rows on this server are not those that were replicated.") :
					 errdetail("Its history below U = " INT64_FORMAT " is damaged.", entry->below_u),
					 always ? errhint("Run \"tidemark repair\".") :
					 errhint("Read at a later sync point, or use \"tidemark restore\".")));
	}
	systable_endscan(scan);
	table_close(rel, AccessShareLock);
}

int64
tm_batch_of_marker(int64 d)
{
	Marker	   *marker;

	tm_require_standby();
	for (int polls = 0; (marker = first_marker_from(d)) == NULL && polls < ARRIVAL_POLLS; polls++)
		await_arrival();

	/* Markers are pruned with the history that they belong to. */
	if (marker != NULL && marker->d != d && marker->number > 1 && first_marker_from(0)->d > d)
		ereport(ERROR,
				(errcode(ERRCODE_SNAPSHOT_TOO_OLD),
				 errmsg("cannot read at D = " INT64_FORMAT ", which is past the retention of history", d),
				 errdetail("The oldest sync point on this server has D = " INT64_FORMAT ".", marker->d),
				 errhint("Use \"tidemark restore\" to get it from the archive.")));
	if (marker == NULL || marker->d != d)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("no sync point on this server has D = " INT64_FORMAT, d),
				 marker ? errdetail("The next one has D = " INT64_FORMAT ".", marker->d) :
				 errdetail("It is later than the newest one."),
				 errhint("Take a value from the column d of tidemark.sync_points.")));
	return marker->u;
}

/* Has the table been rewritten, truncated, altered or dropped since the snapshot was taken? */
bool
tm_altered_after(Snapshot snapshot, Oid relid)
{
	HeapTuple	class = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relid));

	return class == NULL || XidInMVCCSnapshot(HeapTupleHeaderGetXmin(class->t_data), snapshot);
}

/* After a rewrite, or with a new column, an older snapshot sees other rows. */
static bool
changed_after(Snapshot snapshot, Oid relid)
{
	TmIdentity *identity = tm_identity_of(relid);

	return identity == NULL || tm_altered_after(snapshot, relid) || XidInMVCCSnapshot(identity->xmin, snapshot);
}

/* Can these tables, which are locked, be worked out at u in this snapshot? */
bool
tm_snapshot_serves(Snapshot snapshot, int64 u, List *relids)
{
	int64	   *batch = first_batch_from(u, snapshot);
	ListCell   *cell;

	if (batch == NULL || *batch != u)
		return false;
	foreach(cell, relids)
		if (changed_after(snapshot, lfirst_oid(cell)))
			return false;
	tm_check_batch_readable(u);
	return true;
}

/* A registered snapshot that serves for u.  Lock the tables first. */
Snapshot
tm_fresh_snapshot(int64 u)
{
	for (int polls = 0;; polls++)
	{
		Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
		int64	   *batch = first_batch_from(u, snapshot);

		/* After the snapshot, so that it cannot hold a new primary's writes. */
		tm_check_batch_readable(u);
		if (batch != NULL && *batch == u)
			return snapshot;
		if (batch != NULL)
			ereport(ERROR,
					(errcode(ERRCODE_SNAPSHOT_TOO_OLD),
					 errmsg("cannot read at U = " INT64_FORMAT ", which is past the retention of history", u),
					 errdetail("The next point that can be read has U = " INT64_FORMAT ".", *batch),
					 errhint("Use \"tidemark restore\" to get it from the archive.")));
		if (polls == ARRIVAL_POLLS)
			ereport(ERROR,
					(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
					 errmsg("could not read at U = " INT64_FORMAT ", which this server has not applied", u),
					 errhint("Try again. \"tidemark status\" shows what holds the node back.")));
		UnregisterSnapshot(snapshot);
		await_arrival();
	}
}

/*
 * A copy or a refill begins by truncating batches, history and the tables that go with
 * them, in one transaction.  An older snapshot then finds them all empty, and would take
 * the present rows for the past ones.  A read holds no lock on them between its steps.
 * So it calls this after it has read history: if the batches are still there, that was too.
 */
void
tm_check_history_kept(Snapshot snapshot, int64 u)
{
	if (first_batch_from(0, snapshot) == NULL && tm_altered_after(snapshot, tm_own_relid("batches")))
		ereport(ERROR,
				(errcode(ERRCODE_SNAPSHOT_TOO_OLD),
				 errmsg("cannot read at U = " INT64_FORMAT ", because a new copy of this node has begun", u),
				 errhint("Use \"tidemark restore\" to get it from the archive.")));
}

/*
 * Waits until this session's catalogs show the schema changes of batch u.  Its
 * marker can arrive before it has committed, and a commit is visible a moment
 * before it tells other sessions to refresh their caches and frees its locks.
 */
void
tm_await_catalogs(int64 u)
{
	HeapTuple	batch = first_from("batches", "batches_pkey", u, GetActiveSnapshot());
	TransactionId applier;

	if (batch == NULL || *(int64 *) GETSTRUCT(batch) != u)
	{
		Snapshot	snapshot = tm_fresh_snapshot(u);

		batch = first_from("batches", "batches_pkey", u, snapshot);
		UnregisterSnapshot(snapshot);
	}
	applier = HeapTupleHeaderGetXmin(batch->t_data);
	if (TransactionIdIsNormal(applier) && !TransactionIdIsCurrentTransactionId(applier))
		XactLockTableWait(applier, NULL, NULL, XLTW_None);
	AcceptInvalidationMessages();
}
