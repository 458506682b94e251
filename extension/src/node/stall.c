/*
 * stall.c
 *		Notices that one of our workers has failed, and says why.
 *
 * A commit depends on the keeper twice: it must have loaded the node, and it
 * must keep the clock's ceiling ahead.  Whoever finds either undone notes the
 * time in shared memory, and the keeper clears the note whenever it succeeds.
 * Once the note is older than tidemark.stall_timeout the server is "stalled".
 * Those who wait then get an error that names the cause, and the fence refuses
 * new writes at once, so that they do not pile up behind each other.
 *
 * A keeper that waits for the synchronous replica has not failed.  Every commit
 * would wait for that replica without Tidemark too, so they are left to wait.
 */
#include "postgres.h"

#include "miscadmin.h"
#include "replication/syncrep.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/wait_event.h"

#include "node/node.h"

/* The marker makes a round every 20 ms, and a commit is in flight for one flush.  This is far longer than either. */
#define SLOW_US 500000

int			tm_stall_timeout_ms = 5000;

static const char *const worker_names[TM_WORKER_KINDS] = {"tidemark keeper", "tidemark marker"};

static TmWorker *self;			/* if this process is one of the workers */
static emit_log_hook_type next_emit_log;

/*
 * An error ends a worker, and the postmaster starts another.  The text stays
 * behind for those who wait.  No lock is taken, because this process may hold
 * any; the last byte is never written, so a reader always finds an end.
 */
static void
remember_error(ErrorData *error)
{
	if (error->elevel >= ERROR && error->message != NULL)
	{
		const char *text = error->message;

		/* Readers may use any encoding, and the text may be cut off anywhere. */
		for (int i = 0; i < TM_ERROR_SIZE - 1; i++)
		{
			self->error[i] = IS_HIGHBIT_SET(text[i]) ? '?' : text[i];
			if (text[i] == '\0')
				break;
		}
	}
	if (next_emit_log)
		next_emit_log(error);
}

static void
note_exit(int code, Datum arg)
{
	self->proc = NULL;
}

/* Before the worker connects, since that can fail too. */
void
tm_worker_announce(TmWorkerKind kind)
{
	Assert(self == NULL && IsBackgroundWorker);
	self = &tm_shared->workers[kind];
	next_emit_log = emit_log_hook;
	emit_log_hook = remember_error;
	before_shmem_exit(note_exit, 0);
	self->proc = MyProc;
}

/* The worker has done all that a round asks of it. */
void
tm_worker_succeeded(void)
{
	self->error[0] = '\0';
	pg_atomic_write_u64(&self->succeeded_at, tm_monotonic());
	if (self == &tm_shared->workers[TM_KEEPER])
		pg_atomic_write_u64(&tm_shared->keeper_missed_at, 0);
}

/* It is the WAL sender that changes this state, so a keeper that hangs cannot keep it up. */
static bool
keeper_waits_for_replica(void)
{
	volatile PGPROC *keeper = tm_shared->workers[TM_KEEPER].proc;

	return keeper != NULL && keeper->syncRepState == SYNC_REP_WAITING;
}

static bool
keeper_is_behind(void)
{
	return !tm_node_is_loaded() ||
		(tm_mode_is_primary(tm_mode()) && tm_clock_peek() > tm_get(&tm_shared->ceiling));
}

/* Starts the time that the keeper has to catch up, unless it is running already. */
void
tm_stall_watch(void)
{
	uint64		unset = 0;

	if (keeper_waits_for_replica())
		pg_atomic_write_u64(&tm_shared->keeper_missed_at, 0);
	else if (keeper_is_behind())
		pg_atomic_compare_exchange_u64(&tm_shared->keeper_missed_at, &unset, tm_monotonic());
}

/* While the keeper is well, this costs one read of shared memory. */
bool
tm_is_stalled(void)
{
	int64		missed_at = tm_get(&tm_shared->keeper_missed_at);

	return unlikely(missed_at != 0) && tm_monotonic() - missed_at >= (int64) tm_stall_timeout_ms * 1000 &&
		!keeper_waits_for_replica() && keeper_is_behind();
}

/* What a process is waiting for, as the end of a sentence about it. */
static char *
describe_wait(PGPROC *proc)
{
	uint32		event = *(volatile uint32 *) &proc->wait_event_info;

	if ((event & 0xFF000000) == PG_WAIT_LOCK)
	{
		ArrayType  *blockers = DatumGetArrayTypeP(DirectFunctionCall1(pg_blocking_pids, Int32GetDatum(proc->pid)));

		if (ArrayGetNItems(ARR_NDIM(blockers), ARR_DIMS(blockers)) > 0)
		{
			int32		blocker = *(int32 *) ARR_DATA_PTR(blockers);

			return blocker == 0 ? pstrdup("waits for a lock that a prepared transaction holds") :
				psprintf("waits for a lock that process %d holds", blocker);
		}
	}
	if (event == 0 || event == PG_WAIT_EXTENSION)
		return pstrdup("makes no progress, and waits for nothing that PostgreSQL knows of");
	return psprintf("waits for %s/%s", pgstat_get_wait_event_type(event), pgstat_get_wait_event(event));
}

static char *
describe_worker(TmWorkerKind kind)
{
	TmWorker   *worker = &tm_shared->workers[kind];
	PGPROC	   *proc = worker->proc;
	char	   *error = pnstrdup(worker->error, TM_ERROR_SIZE - 1);
	const char *name = worker_names[kind];

	if (proc == NULL && error[0] == '\0')
		return psprintf("the worker \"%s\" is not running", name);
	if (proc == NULL)
		return psprintf("the worker \"%s\" fails: %s", name, error);
	return psprintf("the worker \"%s\" (process %d) %s%s%s", name, proc->pid, describe_wait(proc),
					error[0] != '\0' ? "; its last error was: " : "", error);
}

/* The cause is in the message, because many drivers show nothing else. */
void
tm_stall_refuse(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
			 errmsg("cannot write: %s", describe_worker(TM_KEEPER)),
			 tm_node_is_loaded() ?
			 errdetail("It must record how far the clock may run before anything can commit.") :
			 errdetail("It must read whether this server is fenced before anything can commit."),
			 errhint("Nothing was written. Writes resume by themselves once the cause is gone. A superuser can mend it with tidemark.internal on.")));
}

/* Why a failure of the keeper or a setting stops writes, or NULL if none does. */
PG_FUNCTION_INFO_V1(tm_write_stall);
Datum
tm_write_stall(PG_FUNCTION_ARGS)
{
	const char *why;

	if (!tm_node_here())
		PG_RETURN_NULL();
	if ((why = tm_why_not_durable()) != NULL)
		PG_RETURN_TEXT_P(cstring_to_text(why));
	tm_stall_watch();
	if (!tm_is_stalled())
		PG_RETURN_NULL();
	PG_RETURN_TEXT_P(cstring_to_text(describe_worker(TM_KEEPER)));
}

/* Which process keeps a primary from logging marks, or NULL if none does. */
PG_FUNCTION_INFO_V1(tm_mark_stall);
Datum
tm_mark_stall(PG_FUNCTION_ARGS)
{
	int64		long_ago;
	PGPROC	   *committer;

	if (!tm_is_primary())
		PG_RETURN_NULL();
	long_ago = tm_clock_peek() - SLOW_US;
	if (tm_monotonic() - tm_get(&tm_shared->workers[TM_MARKER].succeeded_at) > SLOW_US)
		PG_RETURN_TEXT_P(cstring_to_text(describe_worker(TM_MARKER)));
	if (tm_get(&tm_shared->ceiling) < long_ago)
		PG_RETURN_TEXT_P(cstring_to_text(describe_worker(TM_KEEPER)));
	committer = tm_flight_below(long_ago);
	if (committer == NULL)
		PG_RETURN_NULL();
	PG_RETURN_TEXT_P(cstring_to_text(psprintf("the commit of process %d %s", committer->pid, describe_wait(committer))));
}

void
tm_stall_init(void)
{
	DefineCustomIntVariable("tidemark.stall_timeout",
							"How long a commit waits for Tidemark's own worker or tables before it fails.",
							NULL, &tm_stall_timeout_ms, 5000, 100, INT_MAX,
							PGC_SIGHUP, GUC_UNIT_MS, NULL, NULL, NULL);
}
