/*
 * lock_waits.c
 *		Keeps a queue for a lock from stopping writes without bound.
 *
 * There are three such queues that Tidemark answers for.
 *
 * PostgreSQL locks a table before it checks rights, in CREATE RULE, in a foreign
 * key and elsewhere.  So any role can queue for a strong lock on one of our
 * tables, and the keeper and every writer then queue behind it.  There is no hook
 * for a lock, and no end to the statements.  So while such a role runs a utility
 * statement, a timer looks at what the backend is waiting for.  A statement may
 * also get the lock, and then run the role's code before rights are checked.  A
 * signal handler cannot list the locks that are held, so it is the marker that
 * ends such a backend, as soon as it keeps a writer waiting.
 *
 * A superuser may lock our tables.  A write that needs one fails after
 * tidemark.stall_timeout.
 *
 * A prepared transaction keeps its locks until an agent ends it, and the agent or
 * the transaction's home may be down.  The marker then ends the waits for them.
 */
#include "postgres.h"

#include <ctype.h>

#include <signal.h>

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/stratnum.h"
#include "access/table.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_index.h"
#include "catalog/pg_namespace.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/array.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"
#include "workers/workers.h"

#define LOOK_EVERY_MS		20
/* The database's owner may VACUUM FULL or REINDEX all its tables, and then waits briefly for ours. */
#define MAINTENANCE_WAIT_MS 500

/* An agent ends an abandoned transaction in about a second.  After this many times tidemark.stall_timeout, none is at work. */
#define ABANDONED_AFTER_TIMEOUTS 6
#define RELEASE_EVERY_US	200000

static ProcessUtility_hook_type next_process_utility;
static emit_log_hook_type next_emit_log;

/* Our tables and their indexes, as they were when tidemark.node had the OID "listed_with". */
static List *own_relations;
static Oid	listed_with;

static TimeoutId timer = MAX_TIMEOUTS;
static int	watches;
static volatile int allowed_ms;
static volatile int waited_ms;
static volatile sig_atomic_t turned_away;

/* The OID in the column "wanted" of each row of a catalog that matches the keys. */
static List *
lookup(Oid catalog, Oid index, int nkeys, ScanKey keys, AttrNumber wanted)
{
	Relation	rel = table_open(catalog, AccessShareLock);
	SysScanDesc scan = systable_beginscan(rel, index, true, NULL, nkeys, keys);
	HeapTuple	row;
	List	   *found = NIL;
	bool		isnull;

	while ((row = systable_getnext(scan)) != NULL)
		found = lappend_oid(found, DatumGetObjectId(heap_getattr(row, wanted, RelationGetDescr(rel), &isnull)));
	systable_endscan(scan);
	table_close(rel, AccessShareLock);
	return found;
}

/* Two of our own tables have that prefix too. */
static bool
is_name_of_holder(const char *name)
{
	return strncmp(name, TM_HOLDER_PREFIX, strlen(TM_HOLDER_PREFIX)) == 0 && isdigit((unsigned char) name[strlen(TM_HOLDER_PREFIX)]);
}

/* A signal handler cannot read the catalogs, so the list is made beforehand.  False if the database lacks the extension. */
static bool
list_own_relations(void)
{
	Oid			node = tm_own_table("node");
	ScanKeyData keys[2];
	List	   *relations;
	List	   *indexes = NIL;
	ListCell   *cell;
	MemoryContext caller;

	if (!OidIsValid(node) || node == listed_with)
		return OidIsValid(node);
	ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(NamespaceRelationId));
	ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(tm_own_schema()));
	relations = lookup(DependRelationId, DependReferenceIndexId, 2, keys, Anum_pg_depend_objid);
	foreach(cell, relations)
	{
		char	   *name = get_rel_name(lfirst_oid(cell));

		/*
		 * The schema's functions and types are among them, and after a wraparound a table elsewhere may have the OID of one.
		 * Files that are set aside are an application's, whose DROP TYPE must lock them, and there is no bound on their number.
		 */
		if (name == NULL || get_rel_namespace(lfirst_oid(cell)) != get_rel_namespace(node) || is_name_of_holder(name) ||
			strncmp(name, TM_SHADOW_PREFIX, strlen(TM_SHADOW_PREFIX)) == 0)
		{
			relations = foreach_delete_current(relations, cell);
			continue;
		}
		ScanKeyInit(&keys[0], Anum_pg_index_indrelid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(lfirst_oid(cell)));
		indexes = list_concat(indexes, lookup(IndexRelationId, IndexIndrelidIndexId, 1, keys, Anum_pg_index_indexrelid));
	}

	caller = MemoryContextSwitchTo(TopMemoryContext);
	list_free(own_relations);
	own_relations = NIL;
	own_relations = list_concat_copy(relations, indexes);
	listed_with = node;
	MemoryContextSwitchTo(caller);

	if (tm_node_here())
	{
		Assert(list_length(own_relations) <= TM_MAX_OWN_RELATIONS);
		LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
		for (int i = 0; i < TM_MAX_OWN_RELATIONS; i++)
			tm_shared->own_relations[i] = i < list_length(own_relations) ? list_nth_oid(own_relations, i) : InvalidOid;
		LWLockRelease(tm_shared->lock);
	}
	return true;
}

/* The timer's handler.  The lock is in shared memory, so it can be read even if it has just been granted. */
static void
look_at_wait(void)
{
	volatile PGPROC *self = MyProc;
	LOCK	   *lock;

	/* A session that is terminated in a statement never ends its watch, and gives up its PGPROC before it exits. */
	if (self == NULL)
		return;
	lock = self->waitLock;
	if (lock == NULL || self->waitLockMode < ShareLock || lock->tag.locktag_type != LOCKTAG_RELATION ||
		!list_member_oid(own_relations, lock->tag.locktag_field2))
	{
		waited_ms = 0;
		return;
	}
	waited_ms += LOOK_EVERY_MS;
	if (waited_ms < allowed_ms)
		return;
	turned_away = true;
	QueryCancelPending = true;
	InterruptPending = true;
	SetLatch(MyLatch);
}

/* These take no strong lock, but through statements of their own.  Some can run in a transaction that has failed. */
static bool
needs_no_watch(Node *tree)
{
	switch (nodeTag(tree))
	{
		case T_CallStmt:
		case T_ClosePortalStmt:
		case T_CopyStmt:
		case T_DeallocateStmt:
		case T_DeclareCursorStmt:
		case T_DoStmt:
		case T_ExecuteStmt:
		case T_ExplainStmt:
		case T_FetchStmt:
		case T_NotifyStmt:
		case T_PrepareStmt:
		case T_TransactionStmt:
		case T_VariableSetStmt:
		case T_VariableShowStmt:
			return true;
		default:
			return false;
	}
}

pg_noreturn static void
deny(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
			 errmsg("permission denied to lock one of Tidemark's tables"),
			 errdetail("Only a superuser may change or lock Tidemark's tables.")));
}

/* A grant of REFERENCES, for one, lets a statement end with such a lock. */
static bool
holds_strong_lock(void)
{
	ListCell   *cell;

	foreach(cell, own_relations)
		if (CheckRelationOidLockedByMe(lfirst_oid(cell), ShareLock, true))
			return true;
	return false;
}

static void
show_watch(void)
{
	if (MyProcPort != NULL)
		tm_flights[MyProcNumber].watched_pid = watches > 0 && allowed_ms == 0 ? MyProcPid : 0;
}

/* Statements nest, as when VACUUM runs an index's function. */
static void
begin_watch(bool is_lenient)
{
	if (timer == MAX_TIMEOUTS)
		timer = RegisterTimeout(USER_TIMEOUT, look_at_wait);
	allowed_ms = is_lenient ? MAINTENANCE_WAIT_MS : 0;
	turned_away = false;
	watches++;
	show_watch();
	if (watches > 1)
		return;
	waited_ms = 0;
	enable_timeout_every(timer, TimestampTzPlusMilliseconds(GetCurrentTimestamp(), LOOK_EVERY_MS), LOOK_EVERY_MS);
}

static void
end_watch(int outer_allowed_ms)
{
	if (--watches == 0)
		disable_timeout(timer, false);
	allowed_ms = outer_allowed_ms;
	show_watch();
}

static void
on_process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	ProcessUtility_hook_type run = next_process_utility ? next_process_utility : standard_ProcessUtility;
	Node	   *tree = plan->utilityStmt;
	MemoryContext caller = CurrentMemoryContext;
	int			outer_allowed_ms = allowed_ms;
	bool		maintains = IsA(tree, VacuumStmt) || IsA(tree, ReindexStmt) || IsA(tree, ClusterStmt);
	bool		held_before;

	/* The timer reads the list, so it is not made anew while that runs. */
	if (needs_no_watch(tree) || superuser() || (watches == 0 && !list_own_relations()))
	{
		run(plan, source, read_only_tree, context, params, environment, dest, completion);
		return;
	}
	if (IsA(tree, RuleStmt) && list_member_oid(own_relations, RangeVarGetRelid(((RuleStmt *) tree)->relation, NoLock, true)))
		deny();

	/* The transaction may have been a superuser's before SET ROLE. */
	held_before = holds_strong_lock();
	begin_watch(watches == 0 && (maintains || held_before));
	PG_TRY();
	{
		run(plan, source, read_only_tree, context, params, environment, dest, completion);
	}
	PG_CATCH();
	{
		end_watch(outer_allowed_ms);
		if (!turned_away || geterrcode() != ERRCODE_QUERY_CANCELED)
			PG_RE_THROW();
		MemoryContextSwitchTo(caller);
		FlushErrorState();
		deny();
	}
	PG_END_TRY();
	end_watch(outer_allowed_ms);
	if (!maintains && !held_before && holds_strong_lock())
		deny();
}

/* An array of process ids, with 0 for a prepared transaction. */
static ArrayType *
blockers_of(int pid)
{
	return DatumGetArrayTypeP(DirectFunctionCall1(pg_blocking_pids, Int32GetDatum(pid)));
}

static bool
waits_for_prepared(int pid)
{
	ArrayType  *blockers = blockers_of(pid);

	for (int i = 0; i < ArrayGetNItems(ARR_NDIM(blockers), ARR_DIMS(blockers)); i++)
		if (((int32 *) ARR_DATA_PTR(blockers))[i] == 0)
			return true;
	return false;
}

static bool
is_shared_as_own(Oid relid)
{
	bool		found = false;

	LWLockAcquire(tm_shared->lock, LW_SHARED);
	for (int i = 0; i < TM_MAX_OWN_RELATIONS; i++)
		found |= tm_shared->own_relations[i] == relid;
	LWLockRelease(tm_shared->lock);
	return found;
}

/* A cancellation would not do, because the role's code could catch it and keep the lock. */
static void
end_if_watched(int pid, LOCK *lock)
{
	for (int i = 0; i < MaxConnections; i++)
	{
		volatile PGPROC *proc = GetPGProcByNumber(i);

		if (pid != 0 && proc->pid == pid && tm_flights[i].watched_pid == pid && proc->waitLock != lock)
		{
			ereport(LOG, (errmsg("ending process %d, which is no superuser's and has locked one of Tidemark's tables", pid)));
			(void) kill(pid, SIGTERM);
		}
	}
}

/* A reader or a writer of a relation waits only for a strong lock. */
static void
end_holders(void)
{
	List	   *seen = NIL;

	for (int i = 0; i < MaxBackends; i++)
	{
		volatile PGPROC *waiter = GetPGProcByNumber(i);
		LOCK	   *lock = waiter->waitLock;
		Oid			relid;
		ArrayType  *blockers;

		if (lock == NULL || lock->tag.locktag_type != LOCKTAG_RELATION || waiter->waitLockMode > RowExclusiveLock)
			continue;
		relid = lock->tag.locktag_field2;
		if (waiter->databaseId != MyDatabaseId || list_member_oid(seen, relid))
			continue;
		seen = lappend_oid(seen, relid);
		if (!is_shared_as_own(relid))
			continue;
		blockers = blockers_of(waiter->pid);

		/* The waiter may have gone on to another lock meanwhile. */
		if (waiter->waitLock != lock || lock->tag.locktag_field2 != relid)
			continue;
		for (int j = 0; j < ArrayGetNItems(ARR_NDIM(blockers), ARR_DIMS(blockers)); j++)
			end_if_watched(((int32 *) ARR_DATA_PTR(blockers))[j], lock);
	}
}

static void
release_from_prepared(void)
{
	/* The first MaxConnections processes are those of clients. */
	for (int i = 0; i < MaxConnections; i++)
	{
		volatile PGPROC *proc = GetPGProcByNumber(i);
		int			pid = proc->pid;

		if (pid != 0 && proc->databaseId == MyDatabaseId && proc->waitLock != NULL && waits_for_prepared(pid))
		{
			tm_flights[i].released_pid = pid;
			pg_write_barrier();
			(void) kill(pid, SIGINT);
		}
	}
}

/* For the marker, in each round. */
void
tm_release_waiters(void)
{
	static int64 released_at;
	int64		now = tm_monotonic();
	MemoryContext scratch;
	MemoryContext caller;

	if (now - released_at < RELEASE_EVERY_US)
		return;
	released_at = now;
	scratch = AllocSetContextCreate(CurrentMemoryContext, "tidemark waiters", ALLOCSET_DEFAULT_SIZES);
	caller = MemoryContextSwitchTo(scratch);
	end_holders();
	if (tm_prepared_before(now - (int64) tm_stall_timeout_ms * 1000 * ABANDONED_AFTER_TIMEOUTS))
		release_from_prepared();
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(scratch);
}

/* PostgreSQL would say that the user had cancelled the statement. */
static void
explain_release(ErrorData *error)
{
	if (error->sqlerrcode == ERRCODE_QUERY_CANCELED && error->elevel == ERROR && MyProcPort != NULL && MyProc != NULL &&
		tm_flights[MyProcNumber].released_pid == MyProcPid)
	{
		tm_flights[MyProcNumber].released_pid = 0;
		error->sqlerrcode = ERRCODE_READ_ONLY_SQL_TRANSACTION;
		error->message = pstrdup("cannot write: a prepared transaction holds a lock, and no agent has finished it");
		error->hint = pstrdup("Nothing was written. Start this server's agent, and the transaction's home; \"tidemark status\" shows which is down.");
	}
	if (next_emit_log)
		next_emit_log(error);
}

/* The error has been reported by now.  If the wait ended by itself first, a later cancellation is the user's. */
void
tm_lock_waits_on_transaction(XactEvent event)
{
	if ((event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) && MyProcPort != NULL)
		tm_flights[MyProcNumber].released_pid = 0;
}

void
tm_lock_waits_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
	next_emit_log = emit_log_hook;
	emit_log_hook = explain_release;
}
