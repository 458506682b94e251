/*
 * term.c
 *		The apply term, which keeps a deposed applier from writing.
 *
 * Two locks guard the number in tidemark.node.  An applier passes the GATE,
 * takes HOLD until its transaction ends, and reads the number.  Whoever takes
 * a new term shuts the gate until it commits, and ends those who have HOLD.
 * So once take_term has committed, no running transaction has an older term.
 *
 * One lock would not do.  A prepared apply keeps its locks, and can only be
 * settled after the term has been taken, so nobody may ever wait for HOLD.
 * They are not advisory locks, since any role can take those.
 */
#include "postgres.h"

#include <signal.h>

#include "catalog/pg_class.h"
#include "executor/spi.h"
#include "miscadmin.h"
#include "storage/proc.h"
#include "storage/sinvaladt.h"
#include "tcop/tcopprot.h"
#include "utils/guc.h"
#include "utils/wait_event.h"

#include "apply/apply.h"
#include "node/node.h"
#include "tables/tables.h"

#define LOCK_GATE	1
#define LOCK_HOLD	2

#define POLL_MS		1

/* For a system that sets no limit. */
#define MOST_STACK	(64L * 1024 * 1024)

/* How long an earlier take_term may keep the gate shut. */
#define GATE_PATIENCE_POLLS 1000

PG_FUNCTION_INFO_V1(tidemark_take_term);
PG_FUNCTION_INFO_V1(tidemark_hold_term);

static LOCKTAG
term_lock(int which)
{
	LOCKTAG		tag;

	SET_LOCKTAG_OBJECT(tag, MyDatabaseId, RelationRelationId, tm_own_relid("node"), which);
	return tag;
}

static void
not_enrolled(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("there is no apply term, because this server is not enrolled"),
			 errhint("Run \"tidemark init\".")));
}

/*
 * What the primary has committed must not fail here for a limit that its
 * session had lifted, or that it just kept.  A connection lifts most of them as
 * it starts.  These two it cannot: the first depends on the operating system,
 * and the second came with a minor release.
 */
static void
lift_limits(void)
{
	long		rlimit = get_stack_depth_rlimit();
	long		kilobytes = (Min(rlimit, MOST_STACK) - STACK_DEPTH_SLOP) / 1024;
	const char *restricted = GetConfigOption("restrict_nonsystem_relation_kind", true, false);

	if (rlimit > 0 && kilobytes > max_stack_depth)
		(void) set_config_option("max_stack_depth", psprintf("%ld", kilobytes), PGC_SUSET, PGC_S_SESSION, GUC_ACTION_SET, true, 0, false);
	if (restricted != NULL && restricted[0] != '\0')
		(void) set_config_option("restrict_nonsystem_relation_kind", "", PGC_SUSET, PGC_S_SESSION, GUC_ACTION_SET, true, 0, false);
}

void
tm_hold_term(int64 term)
{
	LOCKTAG		gate = term_lock(LOCK_GATE);
	LOCKTAG		hold = term_lock(LOCK_HOLD);
	Datum		current;

	lift_limits();
	(void) LockAcquire(&gate, ShareLock, false, false);
	(void) LockAcquire(&hold, ShareLock, false, false);
	LockRelease(&gate, ShareLock, false);
	if (!tm_node_column("apply_term", &current))
		not_enrolled();
	if (DatumGetInt64(current) != term)
		ereport(ERROR,
				(errcode(ERRCODE_TM_STALE_TERM),
				 errmsg("apply term " INT64_FORMAT " is stale", term),
				 errdetail("The current term is " INT64_FORMAT ".", DatumGetInt64(current))));
}

/* Not strict, since a null must not pass for a term that is held. */
Datum
tidemark_hold_term(PG_FUNCTION_ARGS)
{
	tm_hold_term(PG_ARGISNULL(0) ? -1 : PG_GETARG_INT64(0));
	PG_RETURN_VOID();
}

/* Tells every other session that has the lock to end.  False if there is none. */
static bool
terminate_holders(LOCKTAG *lock)
{
	int			count;
	VirtualTransactionId *holders = GetLockConflicts(lock, ExclusiveLock, &count);
	bool		any = false;

	for (int i = 0; i < count; i++)
	{
		PGPROC	   *proc = tm_proc_of(holders[i]);
		int			pid = proc ? proc->pid : 0;

		/* A prepared transaction names a session that has moved on. */
		if (pid == 0 || pid == MyProcPid || tm_local_xid(proc) != holders[i].localTransactionId)
			continue;
		(void) kill(pid, SIGTERM);
		any = true;
	}
	pfree(holders);
	return any;
}

static void
pause_briefly(void)
{
	(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, POLL_MS, PG_WAIT_EXTENSION);
	ResetLatch(MyLatch);
	CHECK_FOR_INTERRUPTS();
}

Datum
tidemark_take_term(PG_FUNCTION_ARGS)
{
	LOCKTAG		gate = term_lock(LOCK_GATE);
	LOCKTAG		hold = term_lock(LOCK_HOLD);
	bool		isnull;
	int64		term;

	for (int polls = 1; LockAcquire(&gate, ExclusiveLock, false, true) == LOCKACQUIRE_NOT_AVAIL; polls++)
	{
		if (polls % GATE_PATIENCE_POLLS == 0)
			terminate_holders(&gate);
		pause_briefly();
	}
	while (terminate_holders(&hold))
		pause_briefly();

	SPI_connect();
	if (SPI_execute("UPDATE tidemark.node SET apply_term = apply_term OPERATOR(pg_catalog.+) 1 RETURNING apply_term",
					false, 0) != SPI_OK_UPDATE_RETURNING || SPI_processed != 1)
		not_enrolled();
	term = DatumGetInt64(SPI_getbinval(SPI_tuptable->vals[0], SPI_tuptable->tupdesc, 1, &isnull));
	SPI_finish();
	PG_RETURN_INT64(term);
}
