/*
 * node.c
 *		Keeps a copy of tidemark.node in shared memory.
 *
 * The table is the truth: it survives a restart and reaches the replicas.  The
 * keeper loads it once.  After that a trigger notes any transaction that
 * changes it, which reads the row just before it commits and publishes it just
 * after.  Such transactions take turns under one lock, so the copy changes in
 * the order in which the row did.
 */
#include "postgres.h"

#include <signal.h>

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/stratnum.h"
#include "access/table.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_index.h"
#include "catalog/pg_namespace.h"
#include "commands/dbcommands.h"
#include "commands/extension.h"
#include "common/hashfn.h"
#include "executor/spi.h"
#include "funcapi.h"
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "replication/slot.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

#include "gate/gate.h"
#include "node/node.h"

/* How long state() waits for an incarnation's first ceiling, which needs the replica. */
#define FIRST_CEILING_WAIT_MS 1000

/* A primary's leader has its first lease by then as a rule, even if it has to outlast that of the leader before it. */
#define FIRST_LEASE_WAIT_US (10 * USECS_PER_SEC)

static bool loading;			/* this is the keeper, in tm_node_load */
static bool touched;			/* this transaction may have changed the row */
static TmNode staged;

static bool
may_be_our_database(void)
{
	if (MyProcPort != NULL && MyProcPort->database_name != NULL)
		return strcmp(MyProcPort->database_name, tm_database) == 0;
	return !IsTransactionState() || get_database_oid(tm_database, true) == MyDatabaseId;
}

/*
 * For a process in the database that has the configured name.  If another
 * database is loaded, that one was dropped or renamed, which ended the keeper.
 * Its successor must load this one, which inherits neither the lease nor the
 * admission.
 */
void
tm_node_forget_replaced(void)
{
	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	if (tm_node_is_loaded() && pg_atomic_read_u32(&tm_shared->database) != MyDatabaseId)
	{
		tm_lease_void();
		tm_shared->incarnation = tm_random_id();
		tm_shared->admitted = false;
		pg_atomic_exchange_u32(&tm_shared->database, InvalidOid);
	}
	LWLockRelease(tm_shared->lock);
}

static void
await_keeper(void)
{
	while (!tm_node_is_loaded() && !tm_is_stalled())
	{
		tm_stall_watch();
		ConditionVariableTimedSleep(&tm_shared->progress, 100, PG_WAIT_EXTENSION);
	}
	ConditionVariableCancelSleep();
}

/*
 * Is this the replicated database, on a leader?  If so we wait until the node
 * is loaded: a guess would let writes through, or refuse them on a server that
 * was never enrolled.  If the keeper stalls instead, reads go ahead, and the
 * fence refuses writes.
 */
bool
tm_node_here(void)
{
	if (unlikely(pg_atomic_read_u32(&tm_shared->database) != MyDatabaseId) && tm_node_is_loaded() &&
		OidIsValid(MyDatabaseId) && MyProcPort != NULL && MyProcPort->database_name != NULL && may_be_our_database())
		tm_node_forget_replaced();

	if (unlikely(pg_atomic_read_u32(&tm_shared->database) == InvalidOid))
	{
		if (loading || !IsUnderPostmaster || IsBinaryUpgrade || !OidIsValid(MyDatabaseId) ||
			RecoveryInProgress() || !may_be_our_database())
			return false;
		await_keeper();
		if (!tm_node_is_loaded())
			return true;
	}
	pg_read_barrier();
	return pg_atomic_read_u32(&tm_shared->database) == MyDatabaseId;
}

void
tm_node_require(void)
{
	if (tm_node_here())
	{
		if (!tm_node_is_loaded())
			tm_stall_refuse();
		return;
	}
	if (RecoveryInProgress())
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("a replica has no Tidemark clock or lease"),
				 errhint("Connect to the node's leader.")));
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("Tidemark does not replicate this database"),
			 errhint("Connect to \"%s\", or change tidemark.database.", tm_database)));
}

bool
tm_is_primary(void)
{
	return tm_node_here() && tm_mode_is_primary(tm_mode());
}

bool
tm_is_armed_primary(void)
{
	return tm_node_here() && tm_mode() == TM_ARMED;
}

/*
 * Sync points go on without a node that is being added.  They would hold half
 * of any transaction across nodes in which it had a part, and so would the
 * instants up to its first one.
 */
void
tm_require_joined(void)
{
	if (unlikely(tm_shared->joining))
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot take part in a transaction across nodes: this node is still being added"),
				 errhint("Roll it back on every node, and run it again once \"tidemark init --wait\" has returned.")));
}

/*
 * For a change from another database that the standby must hear of.  Just after a
 * start nobody knows yet whether the server is enrolled, but its slot shows it.
 */
void
tm_await_node_elsewhere(void)
{
	if (tm_node_is_loaded() || !IsUnderPostmaster || RecoveryInProgress() || SearchNamedReplicationSlot(TM_SLOT_NAME, true) == NULL)
		return;
	await_keeper();
	if (!tm_node_is_loaded())
		tm_stall_refuse();
}

bool
tm_is_beside_enrolled(void)
{
	return !tm_node_here() && pg_atomic_read_u32(&tm_shared->database) != InvalidOid && tm_mode() != TM_UNENROLLED;
}

bool
tm_is_enrolled(void)
{
	return tm_node_here() && tm_mode() != TM_UNENROLLED;
}

/* A server that is not enrolled has no name yet, and answers to any. */
bool
tm_node_is_named(const char *name, int length)
{
	bool		same;

	LWLockAcquire(tm_shared->lock, LW_SHARED);
	same = tm_mode() == TM_UNENROLLED ||
		(strlen(tm_shared->name) == length && memcmp(tm_shared->name, name, length) == 0);
	LWLockRelease(tm_shared->lock);
	return same;
}

/* One of the extension's tables, or InvalidOid if the extension has not been created. */
Oid
tm_own_table(const char *name)
{
	return get_relname_relid(name, tm_own_schema());
}

/* The latest row of a table that has at most one, whatever our privileges; or NULL. */
HeapTuple
tm_read_singleton(const char *name, TupleDesc *columns)
{
	Oid			relid = tm_own_table(name);
	Relation	table;
	Snapshot	snapshot;
	SysScanDesc scan;
	HeapTuple	row;

	if (!OidIsValid(relid))
		return NULL;
	table = table_open(relid, AccessShareLock);
	snapshot = RegisterSnapshot(GetLatestSnapshot());
	scan = systable_beginscan(table, InvalidOid, false, snapshot, 0, NULL);
	row = heap_copytuple(systable_getnext(scan));
	*columns = CreateTupleDescCopy(RelationGetDescr(table));
	systable_endscan(scan);
	UnregisterSnapshot(snapshot);
	table_close(table, AccessShareLock);
	return row;
}

static Datum
field(HeapTuple row, TupleDesc columns, const char *name)
{
	bool		isnull;
	Datum		value = SPI_getbinval(row, columns, SPI_fnumber(columns, name), &isnull);

	if (isnull)
		elog(ERROR, "Tidemark's column \"%s\" is missing or null", name);
	return value;
}

/* A timestamp that no mark of an earlier incarnation is above.  This one's first write finds the last in the log. */
int64
tm_earlier_marks(void)
{
	TupleDesc	columns;
	HeapTuple	row = tm_get(&tm_shared->ceiling) != 0 ? tm_read_singleton("clock_ceiling", &columns) : NULL;

	return row != NULL ? DatumGetInt64(field(row, columns, "marked")) : tm_shared->boot_ceiling;
}

/*
 * "tidemark init" and each rebuild draw an identity for etcd's records, and begin an epoch with it.  So in one epoch
 * all nodes of a deployment have the same.  The pinned record tells it only if it covers that epoch.
 */
static uint32
read_identity(int64 epoch)
{
	TupleDesc	columns;
	HeapTuple	row = tm_read_singleton("pins", &columns);
	char	   *identity;

	if (row == NULL || epoch < DatumGetInt64(field(row, columns, "identity_since")) || epoch > DatumGetInt64(field(row, columns, "highest_epoch")))
		return 0;
	identity = TextDatumGetCString(field(row, columns, "identity"));
	return identity[0] == '\0' ? 0 : hash_bytes((const unsigned char *) identity, strlen(identity)) | 1;
}

static void
read_node(TmNode *node)
{
	TupleDesc	columns;
	HeapTuple	row = tm_read_singleton("node", &columns);
	int			joining;

	memset(node, 0, sizeof(*node));
	if (row == NULL)
		return;
	if (strcmp(TextDatumGetCString(field(row, columns, "side")), "primary") != 0)
		node->mode = TM_STANDBY;
	else
		node->mode = DatumGetBool(field(row, columns, "armed")) ? TM_ARMED : TM_UNARMED;
	node->reign = DatumGetInt64(field(row, columns, "reign"));
	node->epoch = DatumGetInt64(field(row, columns, "epoch"));
	node->sealed_epoch = DatumGetInt64(field(row, columns, "sealed_epoch"));
	node->drained_epoch = DatumGetInt64(field(row, columns, "drained_epoch"));
	/* A catalog that is too old to use lacks this column.  A row from before format 4 does not store it, and reads as null here. */
	joining = SPI_fnumber(columns, "joining");
	node->joining = joining > 0 && !heap_attisnull(row, joining, columns) && DatumGetBool(field(row, columns, "joining"));
	strlcpy(node->name, TextDatumGetCString(field(row, columns, "name")), TM_NAME_SIZE);
	strlcpy(node->deployment, TextDatumGetCString(field(row, columns, "deployment")), TM_NAME_SIZE);
	if (node->mode == TM_ARMED)
		node->identity = read_identity(node->epoch);
}

/*
 * Commits read the fence without a lock.  The mode changes last, so that arming
 * a server under load refuses nothing: the first lease is there by then.
 * Releasing one is the reverse: the mode changes while the lease is still there.
 */
static void
publish(const TmNode *node, bool with_lease)
{
	TmShared   *s = tm_shared;

	LWLockAcquire(s->lock, LW_EXCLUSIVE);
	if (node->mode != TM_UNENROLLED)
		pg_atomic_write_u64(&s->released_reign, 0);
	else if (tm_mode_is_primary(tm_mode()) && tm_fence_verdict(TM_NEED_LEASE, 0) == TM_ALLOWED)
	{
		pg_atomic_write_u64(&s->released_reign, tm_get(&s->reign));
		pg_atomic_exchange_u32(&s->mode, TM_UNENROLLED);
	}
	if (node->reign != tm_get(&s->reign) || !tm_mode_is_primary(node->mode))
		tm_lease_void();
	if (tm_mode_is_primary(node->mode) && !tm_mode_is_primary(tm_mode()))
	{
		pg_atomic_write_u64(&s->unbounded_until, tm_clock_next());
		pg_atomic_write_u64(&s->first_lease_due, tm_monotonic() + FIRST_LEASE_WAIT_US);
	}
	memcpy(s->name, node->name, TM_NAME_SIZE);
	memcpy(s->deployment, node->deployment, TM_NAME_SIZE);
	s->identity = node->identity;
	pg_atomic_write_u64(&s->reign, node->reign);
	if (node->mode == TM_UNENROLLED)
	{
		pg_atomic_write_u64(&s->sealed_epoch, 0);
		pg_atomic_write_u64(&s->drained_epoch, 0);
		pg_atomic_write_u64(&s->first_lease_due, 0);
		s->started_enrolled = false;
	}
	tm_raise(&s->drained_epoch, node->drained_epoch);
	tm_raise(&s->sealed_epoch, node->sealed_epoch);
	pg_atomic_write_u64(&s->epoch, node->epoch);
	s->joining = node->joining;
	tm_lease_after_commit(with_lease && node->mode == TM_ARMED);
	pg_write_barrier();
	pg_atomic_write_u32(&s->mode, node->mode);
	pg_write_barrier();
	s->leaves_reign = false;
	LWLockRelease(s->lock);

	ConditionVariableBroadcast(&s->progress);
	ConditionVariableBroadcast(&s->renewed);
	tm_wake(s->keeper);
	tm_wake(s->marker);
}

/* Starts above the last life's final clock if that is known, and else above its ceiling. */
static void
start_clock(void)
{
	TupleDesc	columns;
	HeapTuple	row = tm_read_singleton("clock_ceiling", &columns);

	tm_shared->handed_back_by = 0;
	if (row != NULL)
	{
		int			final = SPI_fnumber(columns, "final_clock");	/* version 1.0 lacks it, and must get as far as format.c's refusal */
		bool		handed_back = final > 0 && !heap_attisnull(row, final, columns);

		tm_shared->boot_ceiling = DatumGetInt64(field(row, columns, handed_back ? "final_clock" : "ceiling"));
		if (handed_back)
			tm_shared->handed_back_by = DatumGetInt64(field(row, columns, "life"));
	}
	tm_clock_start(tm_shared->boot_ceiling);
}

/* Restores all that a restart or a promotion lost, then lets the other backends in. */
void
tm_node_load(void (*load_prepared) (void))
{
	TmNode		node;

	Assert(MyLatch == tm_shared->keeper && !tm_node_is_loaded());
	loading = true;
	StartTransactionCommand();
	PushActiveSnapshot(GetTransactionSnapshot());
	/* First, so that a prepared transaction whose lock holds us up can be rolled back. */
	load_prepared();
	start_clock();
	read_node(&node);
	PopActiveSnapshot();
	CommitTransactionCommand();
	loading = false;

	tm_shared->started_enrolled = node.mode != TM_UNENROLLED;
	/* On the standby an earlier leader gives permits until etcd has admitted this one. */
	if (node.mode != TM_STANDBY)
		tm_inherit_permits(node.mode == TM_ARMED);
	publish(&node, false);
	pg_atomic_exchange_u32(&tm_shared->database, MyDatabaseId);
	ConditionVariableBroadcast(&tm_shared->progress);
}

/* Takes this transaction's turn at changing the node. */
void
tm_node_touch(void)
{
	LockDatabaseObject(ExtensionRelationId, InvalidOid, 0, ExclusiveLock);
	touched = true;
}

/* Says whether the transaction may have changed the node. */
bool
tm_node_before_commit(void)
{
	if (!touched)
		return false;
	/* A savepoint that was rolled back may have taken the lock with it. */
	tm_node_touch();
	CommandCounterIncrement();
	read_node(&staged);
	/* The other side may open as soon as this is visible, so reads end before that. */
	tm_raise(&tm_shared->drained_epoch, staged.drained_epoch);
	return true;
}

void
tm_node_after_commit(bool committed, bool durable)
{
	if (!touched)
		return;
	if (committed)
		publish(&staged, durable);
	tm_lease_after_commit(false);
	touched = false;
}

/* Both a function and the table's trigger. */
PG_FUNCTION_INFO_V1(tm_lock_node);
Datum
tm_lock_node(PG_FUNCTION_ARGS)
{
	tm_node_require();
	tm_node_touch();
	return (Datum) 0;
}

PG_FUNCTION_INFO_V1(tm_state);
Datum
tm_state(PG_FUNCTION_ARGS)
{
	TmShared   *s = tm_shared;
	bool		leader = !RecoveryInProgress();
	TupleDesc	columns;
	TmNode		node;
	int64		lease_left = 0;
	int64		clock = 0;
	bool		writable = false;

	if (get_call_result_type(fcinfo, NULL, &columns) != TYPEFUNC_COMPOSITE)
		elog(ERROR, "return type must be a row type");
	if (leader)
	{
		tm_node_require();
		tm_stall_watch();
		tm_await_ceiling(tm_get(&s->unbounded_until), FIRST_CEILING_WAIT_MS);
		LWLockAcquire(s->lock, LW_SHARED);
		node.mode = tm_mode();
		node.reign = tm_get(&s->reign);
		node.epoch = tm_get(&s->epoch);
		node.sealed_epoch = tm_get(&s->sealed_epoch);
		lease_left = tm_lease_left();
		writable = tm_fence_verdict(TM_NEED_OPEN, 0) == TM_ALLOWED;
		LWLockRelease(s->lock);
		clock = tm_clock_shown();
	}
	else
		read_node(&node);

	{
		Datum		values[] = {
			BoolGetDatum(node.mode != TM_UNENROLLED),
			CStringGetTextDatum(node.mode == TM_UNENROLLED ? "" : node.mode == TM_STANDBY ? "standby" : "primary"),
			Int64GetDatum(node.reign),
			Int64GetDatum(s->incarnation),
			Int64GetDatum(node.epoch),
			Int64GetDatum(lease_left > 0 ? (lease_left + 999) / 1000 : 0),
			BoolGetDatum(writable),
			Int64GetDatum(node.sealed_epoch),
			Int64GetDatum(clock),
			Int64GetDatum(tm_get(&s->resolved)),
			Int64GetDatum(tm_get(&s->ceiling)),
			Int64GetDatum(s->boot_ceiling),
		};
		bool		nulls[lengthof(values)] = {0};

		PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns), values, nulls)));
	}
}

/* Locks one of our tables or indexes.  Our own sessions, the decoder and the standby wait for as long as it takes. */
void
tm_lock_own_relation(Oid relid, LOCKMODE mode)
{
	MemoryContext caller = CurrentMemoryContext;
	int			lock_timeout = LockTimeout;

	if (ConditionalLockRelationOid(relid, mode))
		return;
	if (tm_internal || HistoricSnapshotActive() || !tm_is_primary() || (lock_timeout > 0 && lock_timeout < tm_stall_timeout_ms))
	{
		LockRelationOid(relid, mode);
		return;
	}
	PG_TRY();
	{
		LockTimeout = tm_stall_timeout_ms;
		LockRelationOid(relid, mode);
		LockTimeout = lock_timeout;
	}
	PG_CATCH();
	{
		LockTimeout = lock_timeout;
		if (geterrcode() != ERRCODE_LOCK_NOT_AVAILABLE)
			PG_RE_THROW();
		MemoryContextSwitchTo(caller);
		FlushErrorState();
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot write: another session holds a lock on tidemark.%s", get_rel_name(relid)),
				 errhint("Nothing was written. Find that session in pg_locks, and end its transaction.")));
	}
	PG_END_TRY();
}
