/*
 * whole.c
 *		Lets an ordinary query see only whole transactions, and no stale rows.
 *
 * On the standby a large batch is applied on several connections, in several commits, and an
 * undo takes several too.  A snapshot from between them holds a part of a
 * batch, and so perhaps half of one of the primary's transactions.  Such a
 * snapshot is "torn", and it can tell that by itself: each delta commits with
 * its row of history, and the batch's own row commits last and is removed
 * first.  So a torn snapshot sees history above the newest batch that it sees.
 * That is as true after a crash, and on a replica of the standby's node.
 *
 * Before a query reads a replicated table with a torn snapshot, it waits for a
 * whole one, and its snapshot is moved on to that.  PostgreSQL has no hook
 * where a snapshot is taken, so this is done as the executor starts, when the
 * query has read nothing yet.  Apply never waits for a reader here.
 *
 * A transaction with one snapshot for all its statements can be moved on only
 * before its first.  If that one needs no replicated table, it may be a monitor
 * or a read at a sync point, which must work while apply is stuck.  It waits
 * only briefly, and a later statement fails if the snapshot is still torn.
 *
 * A stable function shares its caller's snapshot.  A read at a sync point needs
 * no whole one, but it needs the same from its first row to its last.  So it pins
 * its snapshot, and a plain read within it fails if that is torn.  To make that
 * rare, it too waits briefly if it calls a function that is not ours.
 *
 * A transaction can outlive a handoff.  So a snapshot that has been read with is noted
 * on either side, and one from another reign is looked at on a primary too.
 *
 * A snapshot is "stale" if its server lacks the lease of readers.c, or if it is older than
 * that lease or the agent's answer demands.  It is moved on in the same way, on either side.
 * A snapshot is judged only until it has passed: what was current then may be read to the end.
 *
 * journal/bugs/Y1-whole-transactions-on-the-standby.md has the other designs.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/parallel.h"
#include "access/table.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_proc.h"
#include "commands/dbcommands.h"
#include "executor/executor.h"
#include "lib/ilist.h"
#include "miscadmin.h"
#include "replication/walsender.h"
#include "storage/latch.h"
#include "storage/proc.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/wait_event.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"
#include "past/past.h"
#include "tables/tables.h"

#define POLL_MS				2
#define PATIENCE_MS			30000
#define BRIEF_PATIENCE_MS	1000
#define CATCH_UP_PATIENCE_MS 10000

/* What we note in a snapshot: see settle(). */
#define SETTLED				1
#define CURRENT				2

static ProcessUtility_hook_type next_process_utility;
static object_access_hook_type next_object_access;

/* The transaction whose one snapshot has been read with, or was imported. */
static LocalTransactionId settled_in = InvalidLocalTransactionId;

/* The transaction whose one snapshot was found not to be stale. */
static LocalTransactionId current_in = InvalidLocalTransactionId;

/* The snapshot of a running query that reads at a sync point.  It is in that query's memory. */
typedef struct Pin
{
	Snapshot	snapshot;
	dlist_node	link;
	MemoryContextCallback unlink;
} Pin;

/* Tells whether a snapshot must not be read with. */
typedef bool (*Flaw) (Snapshot snapshot);

static dlist_head pins = DLIST_STATIC_INIT(pins);

static void
unpin(void *pin)
{
	dlist_delete(&((Pin *) pin)->link);
}

static void
pin_snapshot(QueryDesc *query)
{
	Pin		   *pin = MemoryContextAlloc(query->estate->es_query_cxt, sizeof(Pin));

	*pin = (Pin) {.snapshot = query->snapshot,.unlink = {unpin, pin}};
	MemoryContextRegisterResetCallback(query->estate->es_query_cxt, &pin->unlink);
	dlist_push_head(&pins, &pin->link);
}

static bool
is_pinned(Snapshot snapshot)
{
	dlist_iter	each;

	dlist_foreach(each, &pins)
		if (dlist_container(Pin, link, each.cur)->snapshot == snapshot)
			return true;
	return false;
}

/*
 * Notes that a snapshot must never be moved on again.  A statement's own is shared by its
 * stable functions, whose queries come and go, so the note is kept in the snapshot itself:
 * in a field that only dirty snapshots use, and that is 0 in each new one.
 */
static void
settle(Snapshot snapshot, bool reads_rows)
{
	if (IsolationUsesXactSnapshot() && !IsInParallelMode())
		settled_in = tm_local_xid(MyProc);
	if (reads_rows && snapshot->copied)
		snapshot->speculativeToken |= SETTLED;
}

static bool
may_move(Snapshot snapshot)
{
	return !(snapshot->speculativeToken & SETTLED) && !is_pinned(snapshot);
}

static bool
was_current(Snapshot snapshot)
{
	return snapshot->copied && (snapshot->speculativeToken & CURRENT);
}

/*
 * Tidemark's own sessions know what they read, and a parallel worker has its leader's snapshot.
 * A WAL sender is a reader when it runs its client's SQL, as for a subscription's first copy.
 */
static bool
is_reader(void)
{
	return !tm_internal && !tm_in_gate() && !IsParallelWorker() && !(am_walsender && HistoricSnapshotActive());
}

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

static bool
is_standby(void)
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
static bool
keeps_lost_writes(Snapshot snapshot)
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

static bool
is_rejoining(Snapshot snapshot)
{
	return tm_remembered(find_rejoining, snapshot, InvalidOid);
}

bool
tm_shows_applied_rows(Snapshot snapshot)
{
	return is_standby() && shows_standby(snapshot) && !is_rejoining(snapshot);
}

static int64
find_newest_batch(Snapshot snapshot, Oid unused)
{
	return newest_u("batches", "batches_pkey", snapshot);
}

static int64
newest_batch(Snapshot snapshot)
{
	return tm_remembered(find_newest_batch, snapshot, InvalidOid);
}

static int64
find_newest_marker(Snapshot snapshot, Oid unused)
{
	return newest_u("markers", "markers_pkey", snapshot);
}

static int64
newest_marker(Snapshot snapshot)
{
	return tm_remembered(find_newest_marker, snapshot, InvalidOid);
}

/* A copy or a refill begins by truncating history and batches.  An older snapshot then finds them empty too, and cannot tell. */
static int64
find_torn(Snapshot snapshot, Oid unused)
{
	return (newest_u("history", "history_order", snapshot) > newest_batch(snapshot) && !keeps_lost_writes(snapshot)) ||
		tm_altered_after(snapshot, tm_own_relid("batches"));
}

static bool
is_torn(Snapshot snapshot)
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

static bool
is_being_filled(Snapshot snapshot)
{
	return tm_remembered(find_being_filled, snapshot, InvalidOid);
}

/* A server that is being filled has an error of its own. */
static bool
is_behind_ledger(Snapshot snapshot, int64 reached)
{
	TmReach		goal;
	bool		behind = tm_followers_read_lease(true, &goal) != TM_READ_LEASE_HELD || reached < goal.head ||
		(goal.log_end != InvalidXLogRecPtr && !tm_has_log_of_answer(snapshot));

	return ((behind && tm_follows_agent(snapshot)) || is_rejoining(snapshot)) && !is_being_filled(snapshot);
}

/* The target of a restore may stay fenced.  It belongs to no deployment, and its rows are those of the point that it names. */
static bool
is_restored(void)
{
	Datum		value;

	return (RecoveryInProgress() || (tm_node_is_loaded() && tm_mode() == TM_UNENROLLED)) && OidIsValid(tm_own_table("restore")) &&
		tm_only_row_column("restore", "finished", &value) && (!RecoveryInProgress() || !tm_node_column("side", &value));
}

static int64
find_in_deployments_database(Snapshot unused, Oid database)
{
	return strcmp(get_database_name(database), tm_database) == 0;
}

static int64
find_restored(Snapshot unused, Oid none)
{
	return is_restored();
}

/*
 * For a replica that is not of the standby.  Its disk may be from before its node had a lease, or had
 * Tidemark at all.  So without a waiver it needs its agent whatever its tables say, as a leader needs a lease.
 */
static bool
replica_needs_agent(void)
{
	Datum		armed;

	if (!tm_replica_is_waived() && tm_remembered(find_in_deployments_database, NULL, MyDatabaseId))
		return !tm_remembered(find_restored, NULL, InvalidOid);
	return OidIsValid(tm_own_schema()) && tm_node_column("armed", &armed) && DatumGetBool(armed) && tm_follows_agent(NULL);
}

/* For such a replica.  A lease names the clock's ceiling at the node's last renewal, and the replica has one from its leader's log. */
static bool
is_behind_leader(Snapshot snapshot)
{
	TmReach		goal;
	Datum		vouched;

	if (!replica_needs_agent())
		return false;
	if (tm_followers_read_lease(false, &goal) != TM_READ_LEASE_HELD)
		return true;
	if (goal.log_end != InvalidXLogRecPtr)
		return !tm_has_log_of_answer(snapshot);
	return !OidIsValid(tm_own_schema()) || !tm_only_row_column_in(snapshot, "clock_ceiling", "vouched", &vouched) || DatumGetInt64(vouched) < goal.head;
}

static bool
reads_under_own_lease(void)
{
	return !RecoveryInProgress() && tm_node_here() && tm_mode() != TM_STANDBY;
}

static TmReadLease
read_lease(void)
{
	TmReach		goal;

	if (reads_under_own_lease())
		return tm_leaders_read_lease();
	if (!is_standby())
		return RecoveryInProgress() && replica_needs_agent() ? tm_followers_read_lease(false, &goal) : TM_READ_LEASE_HELD;
	if (is_rejoining(NULL) && keeps_lost_writes(NULL))
		return TM_READ_LEASE_NONE;
	return tm_follows_agent(NULL) ? tm_followers_read_lease(true, &goal) : TM_READ_LEASE_HELD;
}

/* A leader's lease says nothing of a snapshot from its time as a replica or as a standby. */
static bool
is_stale(Snapshot snapshot)
{
	if (tm_wants_stale_reads() || current_in == tm_local_xid(MyProc) || was_current(snapshot))
		return false;
	if (reads_under_own_lease())
		return (tm_leaders_read_lease() != TM_READ_LEASE_HELD && !is_restored()) ||
			(snapshot->takenDuringRecovery && tm_mode() == TM_ARMED) || tm_is_from_another_reign(snapshot);
	if (is_standby())
		return is_behind_ledger(snapshot, newest_batch(snapshot));
	return RecoveryInProgress() && is_behind_leader(snapshot);
}

static bool
lacks_markers(Snapshot snapshot)
{
	return !tm_wants_stale_reads() && !was_current(snapshot) && is_standby() &&
		is_behind_ledger(snapshot, newest_marker(snapshot));
}

static bool
lacks_rows_or_markers(Snapshot snapshot)
{
	return is_stale(snapshot) || lacks_markers(snapshot);
}

static bool
asks_agent(void)
{
	return (RecoveryInProgress() || is_standby()) && tm_readers_must_ask();
}

/*
 * For a statement's snapshot that has passed.  Its stable functions may read with it after
 * the client's next message, as from a cursor, and the agent's next answer would demand a newer one.
 */
static void
note_current(Snapshot snapshot)
{
	if (snapshot->copied && !IsolationUsesXactSnapshot() && !tm_wants_stale_reads() && asks_agent())
		snapshot->speculativeToken |= CURRENT;
}

static TransactionId *
copy_xids(Snapshot owner, TransactionId *xids, int count)
{
	return memcpy(MemoryContextAlloc(GetMemoryChunkContext(owner), count * sizeof(TransactionId)), xids, count * sizeof(TransactionId));
}

/*
 * Makes a snapshot see what a later one sees.  Its xmin stays, since registered
 * snapshots are ordered by it, and one that is too low only costs a search.
 */
static void
move_on(Snapshot snapshot, Snapshot later)
{
	Assert(snapshot->copied);
	if (snapshot == later)
		return;
	snapshot->xmax = later->xmax;
	snapshot->xcnt = later->xcnt;
	snapshot->xip = copy_xids(snapshot, later->xip, later->xcnt);
	/* A copy of a snapshot leaves out subtransactions that have overflowed, unless it is from a recovery. */
	snapshot->subxcnt = later->subxip ? later->subxcnt : 0;
	snapshot->subxip = copy_xids(snapshot, later->subxip, snapshot->subxcnt);
	snapshot->suboverflowed = later->suboverflowed;
	snapshot->takenDuringRecovery = later->takenDuringRecovery;
}

/* Tells whether these tables have other partitions or children than before. */
static int64
children_digest(List *tables)
{
	uint64		digest = 0;
	ListCell   *cell;

	AcceptInvalidationMessages();
	foreach(cell, tables)
		digest += tm_family_digest(find_inheritance_children(lfirst_oid(cell), NoLock));
	return (int64) digest;
}

/* Replay is as a rule only microseconds behind what has been received. */
static void
pause_briefly(int64 waited)
{
	if (waited / 4 < POLL_MS * 1000)
	{
		pgstat_report_wait_start(PG_WAIT_EXTENSION);
		pg_usleep(Max(waited / 4, 1));
		pgstat_report_wait_end();
	}
	else
	{
		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, POLL_MS, PG_WAIT_EXTENSION);
		ResetLatch(MyLatch);
	}
	CHECK_FOR_INTERRUPTS();
}

/*
 * Moves a snapshot on to one without a flaw, if that comes in time.  A parallel
 * query may take no new snapshot.  Our locks do not keep a partition from being
 * attached meanwhile, and the plan would lack its rows.
 */
static void
await_sound(Snapshot snapshot, List *tables, Flaw has_flaw, int patience_ms)
{
	int64		began = tm_monotonic();
	int64		deadline = began + patience_ms * INT64CONST(1000);
	int64		children = children_digest(tables);
	TmWayWatch	way = {0};

	while (!IsInParallelMode() && may_move(snapshot))
	{
		Snapshot	fresh = RegisterSnapshot(GetLatestSnapshot());
		bool		sound = !has_flaw(fresh);

		if (sound && children_digest(tables) == children)
			move_on(snapshot, fresh);
		UnregisterSnapshot(fresh);
		if (sound || tm_monotonic() > deadline || tm_is_in_the_way(&way, tables))
			return;
		pause_briefly(tm_monotonic() - began);
	}
}

/* Moves a statement's snapshot on, or else its transaction's, if nothing has been read with that yet. */
static void
get_past(Snapshot snapshot, List *tables, Flaw has_flaw, int patience_ms)
{
	if (!IsolationUsesXactSnapshot())
	{
		if (has_flaw(snapshot))
			await_sound(snapshot, tables, has_flaw, patience_ms);
	}
	else if (!IsInParallelMode())
	{
		Snapshot	first = GetTransactionSnapshot();

		/* A WAL sender's may be that of a new slot. */
		if (settled_in != tm_local_xid(MyProc) && !am_walsender && has_flaw(first))
			await_sound(first, tables, has_flaw, patience_ms);
		/* This one may have been copied from it before it was moved on. */
		if (has_flaw(snapshot) && !TransactionIdPrecedes(first->xmax, snapshot->xmax))
			move_on(snapshot, first);
	}
}

/* A client that gets 25006 looks for the primary, and one that gets 40001 tries again where it is. */
static void
refuse_stale(Oid relid, TmReadLease lease)
{
	const char *what = OidIsValid(relid) ? psprintf("\"%s\"", get_rel_name(relid)) : "replicated tables";
	const char *anyway = "To read it all the same, set tidemark.stale_reads to on; for pg_dump, in PGOPTIONS.";

	if (lease == TM_READ_LEASE_NONE || (lease == TM_READ_LEASE_DUE && reads_under_own_lease()))
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot read %s: this server is fenced", what),
				 errdetail("It holds no lease, so its rows may be out of date, or may be writes that a failover has given up."),
				 errhint("Retry on the primary; \"tidemark status\" shows which cluster that is. %s", anyway)));
	ereport(ERROR,
			(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
			 is_standby() ?
			 errmsg("could not read %s, because this server has yet to apply any sync points that it had missed", what) :
			 errmsg("could not read %s, because this server may lack commits of its node's leader", what),
			 errdetail("A replica, or a server of the standby, is read only once its agent has confirmed that it is not behind. "
					   "A snapshot from before that cannot be used."),
			 errhint("Try the transaction again. If this lasts, \"tidemark status\" shows what the server's agent waits for. %s", anyway)));
}

/* A late lease, or the agent's answer, is worth waiting for even with a snapshot that cannot be moved on. */
static TmReadLease
await_word(Snapshot snapshot, List *tables, Flaw is_behind, int64 deadline)
{
	TmReadLease lease;
	TmWayWatch	way = {0};

	while ((lease = read_lease()) == TM_READ_LEASE_DUE && is_behind(snapshot) && tm_monotonic() < deadline && !tm_is_in_the_way(&way, tables))
		tm_pause_for_answer(POLL_MS);
	ConditionVariableCancelSleep();
	return lease;
}

static void
catch_up(Snapshot snapshot, List *tables, Flaw is_behind, int patience_ms)
{
	int64		deadline = tm_monotonic() + patience_ms * INT64CONST(1000);
	int64		children = children_digest(tables);

	if (await_word(snapshot, tables, is_behind, deadline) == TM_READ_LEASE_HELD && children_digest(tables) == children)
		get_past(snapshot, tables, is_behind, (deadline - tm_monotonic()) / 1000);
}

/* "relid" is what the error names, or InvalidOid if any table may be read. */
static void
require_current(Snapshot snapshot, List *tables, Flaw is_behind, Oid relid)
{
	if (!is_behind(snapshot))
		return;
	catch_up(snapshot, tables, is_behind, CATCH_UP_PATIENCE_MS);
	if (is_behind(snapshot))
		refuse_stale(relid, read_lease());
}

/*
 * For a snapshot that may be read with when it is too late to move it on, and that may never be.  A monitor or a read at a sync
 * point must work without the agent, so this waits only briefly, and not at all for an agent that has fallen silent.
 */
static bool
becomes_current(Snapshot snapshot, List *tables)
{
	if (asks_agent() && !tm_agent_is_silent_for(BRIEF_PATIENCE_MS))
	{
		if (lacks_rows_or_markers(snapshot))
			catch_up(snapshot, tables, lacks_rows_or_markers, BRIEF_PATIENCE_MS);
	}
	else if (is_stale(snapshot) && read_lease() == TM_READ_LEASE_HELD)
		get_past(snapshot, tables, is_stale, BRIEF_PATIENCE_MS);
	return !is_stale(snapshot);
}

/*
 * Judges a transaction's one snapshot at each statement until it passes.  The first table may be
 * read much later, as by pg_dump, and by then a replica's agent demands a newer one.
 */
static void
judge_early(Snapshot snapshot, List *tables)
{
	if (!IsolationUsesXactSnapshot() || tm_wants_stale_reads() || IsInParallelMode() || current_in == tm_local_xid(MyProc) ||
		!becomes_current(snapshot, tables))
		return;
	current_in = tm_local_xid(MyProc);
	tm_finding_note_snapshot();
}

/* The same for a statement whose functions may read a table that it does not name. */
static void
judge_for_functions(Snapshot snapshot, List *tables)
{
	if (!IsolationUsesXactSnapshot() && !was_current(snapshot) && !tm_wants_stale_reads() && asks_agent() && becomes_current(snapshot, tables))
		note_current(snapshot);
}

static int64
newest_published(void)
{
	Snapshot	fresh = RegisterSnapshot(GetLatestSnapshot());
	int64		u = newest_marker(fresh);

	UnregisterSnapshot(fresh);
	return u;
}

static void
require_markers(Snapshot snapshot, List *tables, Oid listing)
{
	if (RecoveryInProgress() && !was_current(snapshot))
		tm_ask_for_head();
	require_current(snapshot, tables, lacks_markers, listing);
}

int64
tm_newest_point(Snapshot snapshot)
{
	Datum		d;

	tm_require_standby();
	require_markers(snapshot, NIL, InvalidOid);
	if (!newest_value("markers", "markers_pkey", "d", snapshot, &d))
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot read at the latest sync point, because this server has none"),
				 errhint("\"tidemark status\" shows what holds sync points back.")));
	return DatumGetInt64(d);
}

/*
 * A function may tell its client of what is read here, even one that the transaction has yet to call: see commit/finding.c.
 * Until a rejoin is over, the rows may be lost writes.
 */
static void
note_for_finding(Snapshot snapshot)
{
	tm_finding_note_read();
	tm_finding_note_batch(is_rejoining(snapshot) ? TM_NEVER_PUBLISHED : newest_batch(snapshot), newest_published);
	tm_finding_note_published(newest_marker(snapshot));
}

/* "tables" are the replicated ones that are about to be read with this snapshot. */
static void
make_whole(Snapshot snapshot, List *tables)
{
	if (tables != NIL)
		get_past(snapshot, tables, is_torn, PATIENCE_MS);
	else if (IsolationUsesXactSnapshot())
		get_past(snapshot, NIL, is_torn, BRIEF_PATIENCE_MS);
	settle(snapshot, tables != NIL);
	if (tables == NIL)
		return;

	if (is_being_filled(snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot read table \"%s\", because this node is being copied or restored", get_rel_name(linitial_oid(tables))),
				 errhint("\"tidemark status\" shows how far it has got.")));
	if (is_torn(snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("could not read table \"%s\", because the standby has applied only a part of a batch", get_rel_name(linitial_oid(tables))),
				 errhint("Try the transaction again, or read at a sync point with tidemark.at().")));
	note_for_finding(snapshot);
}

static int64
find_replicated(Snapshot unused, Oid relid)
{
	char		kind = get_rel_relkind(relid);

	return kind == RELKIND_PARTITIONED_TABLE ? tm_schema_in_scope(get_rel_namespace(relid)) :
		(kind == RELKIND_RELATION || kind == RELKIND_SEQUENCE) && tm_in_scope(relid);
}

static bool
is_replicated_table(Oid relid)
{
	return tm_remembered(find_replicated, NULL, relid);
}

/* A plan knows the functions that are not built in only by their hashes in the catalog cache. */
static bool
calls_foreign_function(PlannedStmt *plan)
{
	static List *own;
	ListCell   *cell;

	if (plan->invalItems == NIL || (own == NIL && !OidIsValid(tm_own_schema())))
		return plan->invalItems != NIL;
	if (own == NIL)
	{
		Relation	rel = table_open(ProcedureRelationId, AccessShareLock);
		SysScanDesc scan = systable_beginscan(rel, InvalidOid, false, NULL, 0, NULL);
		List	   *hashes = NIL;
		HeapTuple	tuple;
		MemoryContext caller;

		while ((tuple = systable_getnext(scan)) != NULL)
			if (((Form_pg_proc) GETSTRUCT(tuple))->pronamespace == tm_own_schema())
				hashes = lappend_int(hashes, GetSysCacheHashValue1(PROCOID, ObjectIdGetDatum(((Form_pg_proc) GETSTRUCT(tuple))->oid)));
		systable_endscan(scan);
		table_close(rel, AccessShareLock);
		caller = MemoryContextSwitchTo(TopMemoryContext);
		own = list_copy(hashes);
		MemoryContextSwitchTo(caller);
	}
	foreach(cell, plan->invalItems)
	{
		PlanInvalItem *item = lfirst(cell);

		if (item->cacheId == PROCOID && !list_member_int(own, item->hashValue))
			return true;
	}
	return false;
}

/*
 * For a query whose functions may read replicated tables when it is too late to
 * move on.  A parallel worker does not look at its snapshot, so it gets no torn one.
 */
static void
make_whole_for_functions(QueryDesc *query)
{
	if (!IsolationUsesXactSnapshot() && is_torn(query->snapshot))
		await_sound(query->snapshot, NIL, is_torn, BRIEF_PATIENCE_MS);
	if (query->plannedstmt->parallelModeNeeded && is_torn(query->snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("could not run a function in parallel, because the standby has applied only a part of a batch"),
				 errhint("Try the transaction again, or set max_parallel_workers_per_gather to 0.")));
	if (query->plannedstmt->parallelModeNeeded)
		note_for_finding(query->snapshot);
}

/* What a plan reads. */
typedef struct Reads
{
	List	   *tables;			/* the replicated ones, as they are now */
	bool		past;
	Oid			listing;		/* the view of sync points, or InvalidOid */
} Reads;

static Reads
reads_of(PlannedStmt *plan)
{
	Reads		reads = {NIL};
	ListCell   *cell;

	foreach(cell, plan->rtable)
	{
		RangeTblEntry *entry = lfirst(cell);

		if (entry->relkind == RELKIND_VIEW && entry->relid == tm_own_relid("sync_points"))
			reads.listing = entry->relid;
		if (entry->rtekind != RTE_RELATION || !is_replicated_table(entry->relid))
			continue;
		/* The scan that serves a read at a sync point is not in FROM; see planner.c. */
		if (entry->inFromCl)
			reads.tables = lappend_oid(reads.tables, entry->relid);
		else
			reads.past = true;
	}
	return reads;
}

/* On a primary, for a snapshot from another reign.  No later batch will come that could make it whole. */
static void
check_carried(Snapshot snapshot)
{
	if (is_being_filled(snapshot) || is_torn(snapshot))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("could not read with a snapshot from before this server became the primary"),
				 errdetail("The server's tables were not complete then, or have been filled anew since."),
				 errhint("Try the transaction again.")));
}

/* Does a relation hold rows of an application that outlast its session?  Every read on a primary asks, so this opens no table. */
static bool
holds_lasting_rows(Oid relid, char kind)
{
	Oid			schema;

	if (relid < FirstNormalObjectId || kind == RELKIND_VIEW || kind == RELKIND_FOREIGN_TABLE)
		return false;
	schema = get_rel_namespace(relid);
	return schema != get_namespace_oid("tidemark", true) && !isTempNamespace(schema);
}

static List *
lasting_relations(PlannedStmt *plan)
{
	List	   *relids = NIL;
	ListCell   *cell;

	foreach(cell, plan->rtable)
	{
		RangeTblEntry *entry = lfirst(cell);

		if (entry->rtekind == RTE_RELATION && holds_lasting_rows(entry->relid, entry->relkind))
			relids = lappend_oid(relids, entry->relid);
	}
	return relids;
}

/* Off the standby.  A server that has lost its enrolment does not know which schemas are excluded. */
static void
require_primarys_lease(Snapshot snapshot, List *relids, bool may_read_any)
{
	ListCell   *cell;

	if (relids == NIL && !may_read_any)
		return;
	if (is_stale(snapshot))
	{
		bool		knows_scope = RecoveryInProgress() ? OidIsValid(tm_own_schema()) : tm_is_enrolled();

		foreach(cell, relids)
			if (!knows_scope || tm_schema_in_scope(get_rel_namespace(lfirst_oid(cell))))
				require_current(snapshot, relids, is_stale, lfirst_oid(cell));
		if (may_read_any)
			require_current(snapshot, relids, is_stale, InvalidOid);
	}
	if (RecoveryInProgress() && !is_stale(snapshot))
		note_current(snapshot);
	tm_finding_note_read();
}

/* A parallel worker checks nothing, and its functions may read any table. */
static bool
workers_may_read(PlannedStmt *plan)
{
	return plan->parallelModeNeeded && calls_foreign_function(plan);
}

/* Gives whether the query's snapshot is to be pinned.  The server may change its side while the query waits for a lease. */
static bool
before_query(QueryDesc *query)
{
	PlannedStmt *plan = query->plannedstmt;
	Reads		reads = {NIL};

	/* A transaction that has written is spared the look at its plan while the lease holds. */
	if (!is_standby() && (!tm_writes().fenced || is_stale(query->snapshot)))
		require_primarys_lease(query->snapshot, lasting_relations(plan), workers_may_read(plan));
	if (is_standby())
	{
		reads = reads_of(plan);
		tm_check_planned_point(query, reads.tables != NIL);
		if (OidIsValid(reads.listing))
			require_markers(query->snapshot, reads.tables, reads.listing);
		if (reads.tables != NIL || workers_may_read(plan))
		{
			require_current(query->snapshot, reads.tables, is_stale, reads.tables != NIL ? linitial_oid(reads.tables) : InvalidOid);
			note_current(query->snapshot);
		}
		else if (reads.past && calls_foreign_function(plan))
			judge_for_functions(query->snapshot, NIL);
	}
	judge_early(query->snapshot, reads.tables);
	if (!is_standby())
	{
		/* On a replica, the first function that reads an application's rows may still move the snapshot on. */
		List	   *relids = RecoveryInProgress() ? lasting_relations(plan) : NIL;

		if (relids != NIL && calls_foreign_function(plan))
			judge_for_functions(query->snapshot, relids);
		settle(query->snapshot, relids != NIL || !RecoveryInProgress());
		if (tm_is_from_another_reign(query->snapshot) && (reads_of(plan).tables != NIL || workers_may_read(plan)))
			check_carried(query->snapshot);
		return false;
	}
	make_whole(query->snapshot, reads.tables);
	if (reads.tables == NIL && (reads.past || plan->parallelModeNeeded) && calls_foreign_function(plan))
		make_whole_for_functions(query);
	return reads.past;
}

void
tm_before_reading(Oid relid, Snapshot snapshot)
{
	if (!is_reader())
		return;
	tm_refuse_present_read(relid);
	if (!is_standby() && holds_lasting_rows(relid, get_rel_relkind(relid)))
		require_primarys_lease(snapshot, list_make1_oid(relid), false);
	if (is_standby() && is_replicated_table(relid))
	{
		require_current(snapshot, list_make1_oid(relid), is_stale, relid);
		note_current(snapshot);
	}
	judge_early(snapshot, NIL);
	if (!is_standby())
	{
		settle(snapshot, true);
		if (tm_is_from_another_reign(snapshot) && is_replicated_table(relid))
			check_carried(snapshot);
	}
	else if (is_replicated_table(relid))
		make_whole(snapshot, list_make1_oid(relid));
}

void
tm_whole_start_query(ExecutorStart_hook_type run, QueryDesc *query, int flags)
{
	bool		reads_past = false;

	if (!(flags & EXEC_FLAG_EXPLAIN_ONLY) && query->snapshot != NULL && IsMVCCSnapshot(query->snapshot) && is_reader())
		reads_past = before_query(query);
	run(query, flags);
	if (reads_past)
		pin_snapshot(query);
}

/*
 * On a leader with a lease an imported snapshot is judged like any other.  Elsewhere the agent soon demands a newer one.  So
 * there it passes if the server is current now.  pg_export_snapshot() has refused one that was stale when it was taken.
 */
static void
judge_import(void)
{
	Snapshot	now;

	if (!(RecoveryInProgress() || asks_agent()) || tm_wants_stale_reads())
		return;
	now = RegisterSnapshot(GetLatestSnapshot());
	if (asks_agent() && !tm_agent_is_silent_for(BRIEF_PATIENCE_MS))
		await_word(now, NIL, is_stale, tm_monotonic() + BRIEF_PATIENCE_MS * INT64CONST(1000));
	if (is_stale(now))
		await_sound(now, NIL, is_stale, BRIEF_PATIENCE_MS);
	if (!is_stale(now))
		current_in = tm_local_xid(MyProc);
	UnregisterSnapshot(now);
}

static void
on_process_utility(PlannedStmt *statement, const char *sql, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	Node	   *tree = statement->utilityStmt;
	bool		imports = IsA(tree, VariableSetStmt) && ((VariableSetStmt *) tree)->kind == VAR_SET_MULTI &&
		strcmp(((VariableSetStmt *) tree)->name, "TRANSACTION SNAPSHOT") == 0;

	/* Whoever imports a snapshot wants that very one. */
	if (imports)
	{
		settled_in = tm_local_xid(MyProc);
		tm_note_imported_snapshot();
	}

	/* COPY reads a table without the executor. */
	if (IsA(tree, CopyStmt) && !((CopyStmt *) tree)->is_from && ((CopyStmt *) tree)->relation != NULL && is_reader())
		tm_before_reading(RangeVarGetRelid(((CopyStmt *) tree)->relation, AccessShareLock, true), GetActiveSnapshot());
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(statement, sql, read_only_tree, context, params, environment, dest, completion);
	if (imports && is_reader())
		judge_import();
}

/* See judge_import(). */
static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int sub_id, void *arg)
{
	if (access == OAT_FUNCTION_EXECUTE && object == F_PG_EXPORT_SNAPSHOT && is_reader() && ActiveSnapshotSet())
		require_current(GetActiveSnapshot(), NIL, is_stale, InvalidOid);
	if (next_object_access)
		next_object_access(access, class, object, sub_id, arg);
}

void
tm_whole_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
