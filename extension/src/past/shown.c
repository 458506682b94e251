/*
 * shown.c
 *		What a snapshot shows of its node, by Tidemark's own tables.
 *
 * On the standby a large batch is applied on several connections, in several commits, and an
 * undo takes several too.  A snapshot from between them holds a part of a batch, and so perhaps
 * half of one of the primary's transactions.  Such a snapshot is "torn", and it can tell that by
 * itself: each delta commits with its row of history, and the batch's own row commits last and is
 * removed first.  So a torn snapshot sees history above the newest batch that it sees.  That is as
 * true after a crash, and on a replica of the standby's node.
 *
 * A snapshot of NULL stands for the latest.  journal/bugs/Y1-whole-transactions-on-the-standby.md has the other designs.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xlog.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "gate/gate.h"
#include "past/past.h"
#include "tables/tables.h"

static int64
find_standby(Snapshot snapshot, Oid unused)
{
	Datum		side;

	return OidIsValid(tm_own_schema()) && tm_only_row_column_in(snapshot, "node", "side", &side) && strcmp(TextDatumGetCString(side), "standby") == 0;
}

static bool
shows_standby(Snapshot snapshot)
{
	return tm_remembered(find_standby, snapshot, InvalidOid);
}

bool
tm_on_standby(void)
{
	if (!RecoveryInProgress())
		return tm_node_here() && tm_mode() == TM_STANDBY;
	/* A replica has no keeper to load the node. */
	return shows_standby(NULL);
}

/* A column of the last row in the order of an index.  False if there is no row, or it is NULL. */
static bool
newest_value(const char *table, const char *index_name, const char *column, Snapshot snapshot, Datum *value)
{
	Relation	rel = table_open(tm_own_relid(table), AccessShareLock);
	Relation	index = index_open(tm_own_relid(index_name), AccessShareLock);
	SysScanDesc scan = systable_beginscan_ordered(rel, index, snapshot, 0, NULL);
	HeapTuple	tuple = heap_copytuple(systable_getnext_ordered(scan, BackwardScanDirection));
	bool		isnull = true;

	if (tuple != NULL)
		*value = heap_getattr(tuple, get_attnum(RelationGetRelid(rel), column), RelationGetDescr(rel), &isnull);
	systable_endscan_ordered(scan);
	index_close(index, AccessShareLock);
	table_close(rel, AccessShareLock);
	return !isnull;
}

/* The highest u in history or in batches, or 0. */
static int64
newest_u(const char *table, const char *index_name, Snapshot snapshot)
{
	Datum		u;

	return newest_value(table, index_name, "u", snapshot, &u) ? DatumGetInt64(u) : 0;
}

/*
 * A rejoin saves a former primary's lost writes as history, and changes no row
 * before its stage "rewind".  If it stops to ask instead, the tables may be the
 * only record of those writes, and the operator is told to dump them with stale reads.
 */
bool
tm_keeps_lost_writes(Snapshot snapshot)
{
	Datum		todo;
	const char *stage = newest_value("reigns", "reigns_pkey", "todo", snapshot, &todo) ? TextDatumGetCString(todo) : "";

	return strcmp(stage, "save") == 0 || strcmp(stage, "compare") == 0 || strcmp(stage, "ask") == 0;
}

static int64
find_rejoining(Snapshot snapshot, Oid unused)
{
	Datum		todo;

	return newest_value("reigns", "reigns_pkey", "todo", snapshot, &todo);
}

bool
tm_is_rejoining(Snapshot snapshot)
{
	return tm_remembered(find_rejoining, snapshot, InvalidOid);
}

bool
tm_shows_applied_rows(Snapshot snapshot)
{
	return tm_on_standby() && shows_standby(snapshot) && !tm_is_rejoining(snapshot);
}

static int64
find_newest_batch(Snapshot snapshot, Oid unused)
{
	return newest_u("batches", "batches_pkey", snapshot);
}

int64
tm_newest_batch(Snapshot snapshot)
{
	return tm_remembered(find_newest_batch, snapshot, InvalidOid);
}

static int64
find_applier(Snapshot snapshot, Oid unused)
{
	Datum		xmin;

	return newest_value("batches", "batches_pkey", "xmin", snapshot, &xmin) ? DatumGetTransactionId(xmin) : InvalidTransactionId;
}

/* The transaction that sealed it.  If that was long ago, the id may be a later transaction's by now. */
TransactionId
tm_applier_of_newest_batch(Snapshot snapshot)
{
	return tm_remembered(find_applier, snapshot, InvalidOid);
}

static int64
find_newest_marker(Snapshot snapshot, Oid unused)
{
	return newest_u("markers", "markers_pkey", snapshot);
}

int64
tm_newest_marker(Snapshot snapshot)
{
	return tm_remembered(find_newest_marker, snapshot, InvalidOid);
}

/* A copy or a refill begins by truncating history and batches.  An older snapshot then finds them empty too, and cannot tell. */
static int64
find_torn(Snapshot snapshot, Oid unused)
{
	return (newest_u("history", "history_order", snapshot) > tm_newest_batch(snapshot) && !tm_keeps_lost_writes(snapshot)) ||
		tm_altered_after(snapshot, tm_own_relid("batches"));
}

bool
tm_is_torn(Snapshot snapshot)
{
	return tm_remembered(find_torn, snapshot, InvalidOid);
}

static bool
is_unfinished(const char *table, Snapshot snapshot)
{
	Datum		stage;

	return tm_only_row_column_in(snapshot, table, "stage", &stage) && strcmp(TextDatumGetCString(stage), "done") != 0;
}

/* A copy reads each table at another moment.  They fit together only once the stream has passed the last of those. */
static int64
find_being_filled(Snapshot snapshot, Oid unused)
{
	Datum		ready_at;
	Datum		batch;			/* a copy's own is at 0 */

	return is_unfinished("copy", snapshot) || is_unfinished("restore", snapshot) ||
		(newest_value("batches", "batches_pkey", "u", snapshot, &batch) &&
		 tm_only_row_column_in(snapshot, "copy", "ready_at", &ready_at) && DatumGetInt64(batch) < DatumGetInt64(ready_at));
}

bool
tm_is_being_filled(Snapshot snapshot)
{
	return tm_remembered(find_being_filled, snapshot, InvalidOid);
}

/* The target of a restore may stay fenced.  It belongs to no deployment, and its rows are those of the point that it names. */
bool
tm_is_restored(void)
{
	Datum		value;

	return (RecoveryInProgress() || (tm_node_is_loaded() && tm_mode() == TM_UNENROLLED)) && OidIsValid(tm_own_table("restore")) &&
		tm_only_row_column("restore", "finished", &value) && (!RecoveryInProgress() || !tm_node_column("side", &value));
}
