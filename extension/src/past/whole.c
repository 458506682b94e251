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
 * that lease demands.  It is moved on in the same way, on either side.  A transaction's one
 * snapshot is judged only until it has passed: what was current then may be read to the end.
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

static ExecutorStart_hook_type next_executor_start;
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
		snapshot->speculativeToken = 1;
}

static bool
may_move(Snapshot snapshot)
{
	return snapshot->speculativeToken == 0 && !is_pinned(snapshot);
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

static bool
shows_standby(Snapshot snapshot)
{
	Datum		side;

	return tm_only_row_column_in(snapshot, "node", "side", &side) && strcmp(TextDatumGetCString(side), "standby") == 0;
}

static bool
is_standby(void)
{
	if (!RecoveryInProgress())
		return tm_node_here() && tm_mode() == TM_STANDBY;
	/* A replica has no keeper to load the node. */
	return OidIsValid(tm_own_schema()) && shows_standby(NULL);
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

static bool
is_rejoining(Snapshot snapshot)
{
	Datum		todo;

	return newest_value("reigns", "reigns_pkey", "todo", snapshot, &todo);
}

bool
tm_shows_applied_rows(Snapshot snapshot)
{
	return is_standby() && shows_standby(snapshot) && !is_rejoining(snapshot);
}

static int64
newest_batch(Snapshot snapshot)
{
	return newest_u("batches", "batches_pkey", snapshot);
}

/* A copy or a refill begins by truncating history and batches.  An older snapshot then finds them empty too, and cannot tell. */
static bool
is_torn(Snapshot snapshot)
{
	return (newest_u("history", "history_order", snapshot) > newest_batch(snapshot) && !keeps_lost_writes(snapshot)) ||
		tm_altered_after(snapshot, tm_own_relid("batches"));
}

static bool
is_unfinished(const char *table, Snapshot snapshot)
{
	Datum		stage;

	return tm_only_row_column_in(snapshot, table, "stage", &stage) && strcmp(TextDatumGetCString(stage), "done") != 0;
}

/* A copy reads each table at another moment.  They fit together only once the stream has passed the last of those. */
static bool
is_being_filled(Snapshot snapshot)
{
	Datum		ready_at;
	Datum		batch;			/* a copy's own is at 0 */

	return is_unfinished("copy", snapshot) || is_unfinished("restore", snapshot) ||
		(newest_value("batches", "batches_pkey", "u", snapshot, &batch) &&
		 tm_only_row_column_in(snapshot, "copy", "ready_at", &ready_at) && DatumGetInt64(batch) < DatumGetInt64(ready_at));
}

/* A server that is being filled has an error of its own. */
static bool
is_behind_ledger(Snapshot snapshot, int64 reached)
{
	int64		head;
	bool		behind = tm_followers_read_lease(&head) != TM_READ_LEASE_HELD || reached < head;

	return ((behind && tm_follows_agent(snapshot, true)) || is_rejoining(snapshot)) && !is_being_filled(snapshot);
}

/* For a replica of the primary.  It has the clock's ceiling from its leader's log, and etcd has that of the last renewal. */
static bool
is_behind_leader(Snapshot snapshot)
{
	int64		renewed;
	Datum		value;

	if (!OidIsValid(tm_own_schema()))
		return false;
	if (tm_followers_read_lease(&renewed) == TM_READ_LEASE_HELD &&
		tm_only_row_column_in(snapshot, "clock_ceiling", "vouched", &value) && DatumGetInt64(value) >= renewed)
		return false;
	return tm_node_column("armed", &value) && DatumGetBool(value) && tm_follows_agent(NULL, false);
}

static bool
reads_under_own_lease(void)
{
	return !RecoveryInProgress() && tm_node_here() && tm_mode() != TM_STANDBY;
}

static TmReadLease
read_lease(void)
{
	int64		must_reach;

	if (reads_under_own_lease())
		return tm_leaders_read_lease();
	if (is_standby() && keeps_lost_writes(NULL))
		return TM_READ_LEASE_NONE;
	return tm_follows_agent(NULL, is_standby()) ? tm_followers_read_lease(&must_reach) : TM_READ_LEASE_HELD;
}

/* The target of a restore may stay fenced.  It belongs to no deployment, and its rows are those of the point that it names. */
static bool
is_restored(void)
{
	Datum		finished;

	return tm_node_is_loaded() && tm_mode() == TM_UNENROLLED && OidIsValid(tm_own_table("restore")) &&
		tm_only_row_column("restore", "finished", &finished);
}

/* A leader's lease says nothing of a snapshot from its time as a replica or as a standby. */
static bool
is_stale(Snapshot snapshot)
{
	if (tm_wants_stale_reads() || current_in == tm_local_xid(MyProc))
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
	return !tm_wants_stale_reads() && is_standby() && is_behind_ledger(snapshot, newest_u("markers", "markers_pkey", snapshot));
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

/*
 * The rest of the batch may be a schema change of a table that we have locked,
 * and then it waits for us.  The others' waits are read without a lock: a wrong
 * answer costs one more poll, or an error that asks for another try.
 */
static bool
is_in_the_way(List *tables)
{
	for (int i = 0; i < ProcGlobal->allProcCount; i++)
	{
		LOCK	   *awaited = ((volatile PGPROC *) &ProcGlobal->allProcs[i])->waitLock;

		if (awaited != NULL && awaited->tag.locktag_type == LOCKTAG_RELATION &&
			awaited->tag.locktag_field1 == MyDatabaseId && list_member_oid(tables, awaited->tag.locktag_field2))
			return true;
	}
	return false;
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

static void
pause_briefly(void)
{
	(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, POLL_MS, PG_WAIT_EXTENSION);
	ResetLatch(MyLatch);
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
	int64		deadline = tm_monotonic() + patience_ms * INT64CONST(1000);
	int64		children = children_digest(tables);

	while (!IsInParallelMode() && may_move(snapshot))
	{
		Snapshot	fresh = RegisterSnapshot(GetLatestSnapshot());
		bool		sound = !has_flaw(fresh);

		if (sound && children_digest(tables) == children)
			move_on(snapshot, fresh);
		UnregisterSnapshot(fresh);
		if (sound || tm_monotonic() > deadline || is_in_the_way(tables))
			return;
		pause_briefly();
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
			 errdetail("A replica, or a server of the standby, is read only while its agent confirms through etcd that it is not behind. "
					   "A snapshot from before that cannot be used."),
			 errhint("Try the transaction again. If this lasts, \"tidemark status\" shows what the server's agent waits for. %s", anyway)));
}

/* "relid" is what the error names, or InvalidOid if any table may be read. */
static void
require_current(Snapshot snapshot, List *tables, Flaw is_behind, Oid relid)
{
	int64		deadline;
	TmReadLease lease;

	if (!is_behind(snapshot))
		return;

	/* A late lease is worth waiting for even with a snapshot that cannot be moved on. */
	deadline = tm_monotonic() + CATCH_UP_PATIENCE_MS * INT64CONST(1000);
	while ((lease = read_lease()) == TM_READ_LEASE_DUE && is_behind(snapshot) && tm_monotonic() < deadline && !is_in_the_way(tables))
		pause_briefly();
	if (lease == TM_READ_LEASE_HELD)
		get_past(snapshot, tables, is_behind, (deadline - tm_monotonic()) / 1000);
	if (is_behind(snapshot))
		refuse_stale(relid, read_lease());
}

/*
 * Judges a transaction's one snapshot at each statement until it passes.  The first table may be
 * read much later, as by pg_dump, and by then a replica's lease demands a newer one.
 */
static void
judge_early(Snapshot snapshot)
{
	if (!IsolationUsesXactSnapshot() || tm_wants_stale_reads() || IsInParallelMode())
		return;
	if (is_stale(snapshot))
	{
		if (read_lease() != TM_READ_LEASE_HELD)
			return;
		get_past(snapshot, NIL, is_stale, BRIEF_PATIENCE_MS);
	}
	if (!is_stale(snapshot))
		current_in = tm_local_xid(MyProc);
}

static int64
newest_published(void)
{
	Snapshot	fresh = RegisterSnapshot(GetLatestSnapshot());
	int64		u = newest_u("markers", "markers_pkey", fresh);

	UnregisterSnapshot(fresh);
	return u;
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
	tm_finding_note_published(newest_u("markers", "markers_pkey", snapshot));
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

static bool
is_replicated_table(Oid relid)
{
	char		kind = get_rel_relkind(relid);

	return kind == RELKIND_PARTITIONED_TABLE ? tm_schema_in_scope(get_rel_namespace(relid)) :
		(kind == RELKIND_RELATION || kind == RELKIND_SEQUENCE) && tm_in_scope(relid);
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
		foreach(cell, relids)
			if (!(RecoveryInProgress() || tm_is_enrolled()) || tm_schema_in_scope(get_rel_namespace(lfirst_oid(cell))))
				require_current(snapshot, relids, is_stale, lfirst_oid(cell));
		if (may_read_any)
			require_current(snapshot, relids, is_stale, InvalidOid);
	}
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
		if (OidIsValid(reads.listing))
			require_current(query->snapshot, reads.tables, lacks_markers, reads.listing);
		if (reads.tables != NIL || workers_may_read(plan))
			require_current(query->snapshot, reads.tables, is_stale, reads.tables != NIL ? linitial_oid(reads.tables) : InvalidOid);
	}
	judge_early(query->snapshot);
	if (!is_standby())
	{
		settle(query->snapshot, true);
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
	if (!is_standby() && holds_lasting_rows(relid, get_rel_relkind(relid)))
		require_primarys_lease(snapshot, list_make1_oid(relid), false);
	if (is_standby() && is_replicated_table(relid))
		require_current(snapshot, list_make1_oid(relid), is_stale, relid);
	judge_early(snapshot);
	if (!is_standby())
	{
		settle(snapshot, true);
		if (tm_is_from_another_reign(snapshot) && is_replicated_table(relid))
			check_carried(snapshot);
	}
	else if (is_replicated_table(relid))
		make_whole(snapshot, list_make1_oid(relid));
}

static void
on_executor_start(QueryDesc *query, int flags)
{
	bool		reads_past = false;

	if (!(flags & EXEC_FLAG_EXPLAIN_ONLY) && query->snapshot != NULL && IsMVCCSnapshot(query->snapshot) && is_reader())
		reads_past = before_query(query);
	(next_executor_start ? next_executor_start : standard_ExecutorStart) (query, flags);
	if (reads_past)
		pin_snapshot(query);
}

/*
 * On a leader an imported snapshot is judged like any other.  A replica's lease soon demands a newer one.  So there
 * it passes if the replica is current now.  pg_export_snapshot() has refused one that was stale when it was taken.
 */
static void
judge_import(void)
{
	Snapshot	now;

	if (!RecoveryInProgress() || tm_wants_stale_reads())
		return;
	now = RegisterSnapshot(GetLatestSnapshot());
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
	next_executor_start = ExecutorStart_hook;
	ExecutorStart_hook = on_executor_start;
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}
