/*
 * withhold.c
 *		Keeps all output from a client until the secured watermark has reached a goal.
 *
 * Any message that follows a commit can tell of it: a completion, a row of the
 * next statement, a procedure's notice, an error.  So we stand between the backend
 * and its socket.  From the commit on, messages go into a buffer of ours, because
 * PostgreSQL's own is sent whenever it is full.  The backend runs on, and waits
 * only when it flushes.  By then the commit's locks are released, and the commits
 * of one procedure or one batch share one wait.
 *
 * A wait that fails closes the socket.  The commit has happened, so that is the
 * only true answer: the outcome is unknown.
 *
 * We stand there in every session that reads or writes an application's rows, for two
 * more reasons.  A message may show somebody else's commit (finding.c), and a refusal
 * may be untrue (effects.c).  And a commit in flight holds back every sync point, so its backend must
 * never wait for a client that does not read.
 */
#include "postgres.h"

#include "lib/stringinfo.h"
#include "libpq/libpq.h"
#include "miscadmin.h"
#include "storage/ipc.h"
#include "storage/lock.h"
#include "tcop/tcopprot.h"
#include "utils/memutils.h"
#include "utils/wait_event.h"

#include "commit/secured.h"

/* A backend waits once it has filled half of this.  The rest is for messages at which it should not: see on_flush(). */
#define BUFFER_SIZE 65536
/* A signal does not end a sleep while interrupts are held, so a waiter looks this often. */
#define INTERRUPT_POLL_MS 20

#define FENCED_CODE			"25006"
#define UNPROTECTED_CODE	"TM002"
#define DECIDED_CODE		"TM003"

typedef struct Header
{
	char		type;
	size_t		length;
} Header;

static const PQcommMethods *socket_methods; /* NULL until ours are installed */
static bool passing;			/* PostgreSQL's putmessage_noblock calls putmessage, which is ours */

static struct
{
	int64		goal;			/* 0 if nothing is withheld */
	int64		reign;
	int			timeout_ms;
	char	   *buffer;			/* each message is a Header and a body */
	size_t		used;
	bool		aborting;		/* the last message is an error, and its transaction is still open */
	bool		exiting;		/* it is a fatal one */
	bool		untimely;		/* it is a notice that goes with the next flush */
}			held;

static bool
is_in_flight(void)
{
	return MyProc != NULL && tm_get(&tm_flights[MyProcNumber].floor) != 0;
}

/* Gives a message to PostgreSQL.  Unless that may block, it enlarges its buffer in place of sending it. */
static int
pass_on(char type, const char *body, size_t length, bool may_block)
{
	if (may_block && !is_in_flight())
		return socket_methods->putmessage(type, body, length);
	passing = true;
	PG_TRY();
	{
		socket_methods->putmessage_noblock(type, body, length);
	}
	PG_FINALLY();
	{
		passing = false;
	}
	PG_END_TRY();
	return 0;
}

/* Bypasses ereport(), which would write to the server's log at every commit, and obeys client_min_messages. */
static void
put_notice(const char *severity, const char *code, const char *text)
{
	char		notice[256];
	int			length = snprintf(notice, sizeof(notice), "S%s%cV%s%cC%s%cM%s%c", severity, 0, severity, 0, code, 0, text, 0);

	if (socket_methods != NULL)
		(void) pass_on('N', notice, length + 1, false);
}

/* Passes the messages on if they may go, and says whether nothing is withheld any more. */
static bool
try_release(void)
{
	int64		through;
	Header		header;

	if (held.goal == 0)
		return true;
	through = tm_secured_through(held.reign);
	if (through < held.goal)
	{
		if (!tm_max_loss_is_suspended(held.reign) || tm_clock_peek() - through <= TM_STOPPED_AFTER_US)
			return false;
		pg_atomic_fetch_add_u64(&tm_secured->unprotected, 1);
		put_notice("WARNING", UNPROTECTED_CODE, "tidemark.max_loss is suspended, and a failover could lose this commit");
	}
	held.goal = 0;
	for (size_t at = 0; at < held.used; at += sizeof(header) + header.length)
	{
		memcpy(&header, held.buffer + at, sizeof(header));
		(void) pass_on(header.type, held.buffer + at + sizeof(header), header.length, true);
	}
	return true;
}

/* The others' waits are read without a lock, and only to end a wait that may be ended anyway. */
static bool
holds_somebody_up(void)
{
	for (int i = 0; i < ProcGlobal->allProcCount; i++)
	{
		volatile PGPROC *other = &ProcGlobal->allProcs[i];
		LOCK	   *awaited = other->waitLock;
		LOCKMODE	wanted = other->waitLockMode;

		for (LOCKMODE mode = AccessShareLock; awaited != NULL && mode <= MaxLockMode; mode++)
			if (DoLockModesConflict(mode, wanted) && tm_lock_is_held(&awaited->tag, mode))
				return true;
	}
	return false;
}

static const char *
why_give_up(int64 waited)
{
	if (held.exiting || ProcDiePending || QueryCancelPending)
		return "The wait for tidemark.max_loss was interrupted.";
	if (is_in_flight())
		return "A later commit, which holds the watermark back, had more to say than can be withheld.";
	if (held.reign != tm_get(&tm_shared->reign))
		return "The server ceased to be the primary before the commit was known to be secured.";
	if (waited >= held.timeout_ms * INT64CONST(1000))
		return "The commit was not secured within tidemark.max_loss_timeout.";
	/* As after an error under a savepoint.  With a watermark that has stopped, the transaction could not commit anyway. */
	if (waited >= TM_STOPPED_AFTER_US && TransactionIdIsValid(MyProc->xid) && holds_somebody_up())
		return "The watermark has stopped, and another session waits for a lock of this one's open transaction.";
	return NULL;
}

static void
await_release(void)
{
	int64		began;
	const char *failure = NULL;

	if (try_release())
		return;
	HOLD_INTERRUPTS();
	tm_secured_ask();
	began = tm_monotonic();
	for (;;)
	{
		/* In this order: a switchover secures the last commits, and then ends the reign. */
		failure = why_give_up(tm_monotonic() - began);
		pg_read_barrier();
		if (try_release() || failure != NULL)
			break;
		ConditionVariableTimedSleep(&tm_secured->told, INTERRUPT_POLL_MS, PG_WAIT_EXTENSION);
	}
	ConditionVariableCancelSleep();
	pg_atomic_fetch_add_u64(&tm_secured->waits, 1);
	pg_atomic_fetch_add_u64(&tm_secured->waited, tm_monotonic() - began);
	if (held.goal != 0)
	{
		pg_atomic_fetch_add_u64(&tm_secured->cut_off, 1);
		tm_cut_off_client(failure);
		held.goal = 0;
	}
	RESUME_INTERRUPTS();
}

/* Does an error message have this field?  Each is a letter, a text and a zero. */
static bool
has_field(const char *body, size_t length, const char *field)
{
	for (const char *at = body; at < body + length; at += strlen(at) + 1)
		if (strcmp(at, field) == 0)
			return true;
	return false;
}

/* Does this error promise that nothing was written, so that clients try again by themselves?  The last is a refused decision. */
static bool
is_refusal(const char *body, size_t length)
{
	return has_field(body, length, "C25006") || has_field(body, length, "CTM001") ||
		(has_field(body, length, "C40001") && has_field(body, length, "stidemark"));
}

/* Why an error would mislead the client, or NULL.  A fatal one comes from the server, unless the session makes every error fatal. */
static const char *
why_misleading(const char *body, size_t length)
{
	if (is_refusal(body, length))
		return tm_effects_exist() ? "A transaction was refused after it had set a sequence or written to another server, or after its statement had committed another." : NULL;
	if ((has_field(body, length, "VERROR") || (ExitOnAnyError && !proc_exit_inprogress && CritSectionCount == 0)) && !tm_finding_before_report(false))
		return "An error may tell of a row that this server cannot vouch for.";
	return NULL;
}

/* No application's code runs where this is false, so a message from there is the server's own. */
static bool
may_wait_here(void)
{
	return InterruptHoldoffCount == 0 && CritSectionCount == 0 && !is_in_flight();
}

/* PostgreSQL holds interrupts while it passes on a parallel worker's notice, but it does that only where they could be served. */
static bool
may_be_workers_notice(char type)
{
	return type == 'N' && IsInParallelMode() && InterruptHoldoffCount == 1 && CritSectionCount == 0;
}

/* Says whether the message has gone into our buffer, or is not to be sent at all. */
static bool
keep(char type, const char *body, size_t length)
{
	Header		header = {type, length};
	bool		had_goal = held.goal != 0;
	const char *why = NULL;

	if (type == 'E')
		why = why_misleading(body, length);
	else if (type == 'A')
		why = tm_finding_before_notification() ? NULL : "A notification may tell of a commit that this server cannot vouch for.";
	else if (type != 'Z' && type != 'S' && (may_wait_here() || may_be_workers_notice(type)) && IsTransactionState())
	{
		if (type != 'N')
			tm_finding_before_result();
		else if (!tm_finding_before_report(true))
		{
			if (held.goal == 0)
				put_notice("WARNING", FENCED_CODE, "a notice was left out, because it may tell of a row that this server cannot vouch for");
			return true;
		}
	}

	/* A completion, an error or ReadyForQuery ends the client's statement. */
	if (type == 'C' || type == 'E' || type == 'Z')
		tm_effects_forget();
	if (why != NULL)
	{
		(void) socket_methods->flush_if_writable();
		HOLD_INTERRUPTS();
		tm_cut_off_client(why);
		RESUME_INTERRUPTS();
		held.goal = 0;
		return true;
	}
	held.exiting = type == 'E' && !has_field(body, length, "VERROR");
	held.aborting = type == 'E' && !held.exiting && IsTransactionState();
	if (try_release())
		return false;
	held.untimely = type == 'N' && (!may_wait_here() || !had_goal || held.untimely);
	if (held.used + sizeof(header) + length > (held.aborting || held.untimely ? BUFFER_SIZE : BUFFER_SIZE / 2))
	{
		await_release();
		return false;
	}
	memcpy(held.buffer + held.used, &header, sizeof(header));
	if (length > 0)
		memcpy(held.buffer + held.used + sizeof(header), body, length);
	held.used += sizeof(header) + length;
	return true;
}

static int
on_put(char type, const char *body, size_t length)
{
	if (passing)
		return socket_methods->putmessage(type, body, length);
	return keep(type, body, length) ? 0 : pass_on(type, body, length, true);
}

static void
on_put_noblock(char type, const char *body, size_t length)
{
	if (!keep(type, body, length))
		(void) pass_on(type, body, length, false);
}

/*
 * PostgreSQL flushes an error or a notice where it is raised.  The backend may then
 * hold a buffer's lock, or have a later commit in flight, which holds back the very
 * watermark.  Such a notice goes with the next flush, and an error after the abort.
 * So do notices that began the wait, since their transaction still has its locks.
 */
static int
on_flush(void)
{
	if (held.goal != 0 && (held.aborting || held.untimely))
		return 0;
	await_release();
	if (is_in_flight())
		return socket_methods->flush_if_writable();
	held.aborting = false;
	return socket_methods->flush();
}

void
tm_withhold_after_abort(void)
{
	if (!held.aborting)
		return;
	held.aborting = false;
	await_release();
	(void) socket_methods->flush();
}

/*
 * Steps in front of the socket, for the rest of the session.  This must come before
 * the commit, since it can fail.
 */
void
tm_withhold_watch(void)
{
	static PQcommMethods methods;

	if (socket_methods != NULL || whereToSendOutput != DestRemote || MyProcPort == NULL)
		return;
	held.buffer = MemoryContextAlloc(TopMemoryContext, BUFFER_SIZE);
	socket_methods = PqCommMethods;
	methods = *socket_methods;
	methods.flush = on_flush;
	methods.putmessage = on_put;
	methods.putmessage_noblock = on_put_noblock;
	PqCommMethods = &methods;
}

/*
 * Withholds all further output until a reign's watermark has reached "goal".
 *
 * The watermark cannot pass a transaction across nodes while its other parts are
 * prepared.  Agents commit those after an interval.  A client that takes receipts is
 * told "decided_at" first, if that is not 0, so that it can commit them at once.
 *
 * A background worker has ways of its own to tell of a commit, as a subscription confirms
 * it to its publisher.  So the worker itself waits here, and is ended if the wait fails.
 */
void
tm_withhold(int64 reign, int64 goal, int64 decided_at, int timeout_ms)
{
	bool		is_worker = MyBackendType == B_BG_WORKER;

	if ((!is_worker && (socket_methods == NULL || whereToSendOutput != DestRemote)) || tm_secured_through(reign) >= goal)
		return;
	if (!try_release())
	{
		/* No later reign can release what an earlier one has left. */
		held.goal = held.reign == reign ? Max(held.goal, goal) : PG_INT64_MAX;
		held.timeout_ms = Min(held.timeout_ms, timeout_ms);
		return;
	}
	if (decided_at != 0)
	{
		char		text[32];

		snprintf(text, sizeof(text), INT64_FORMAT, decided_at);
		put_notice("NOTICE", DECIDED_CODE, text);
		(void) socket_methods->flush_if_writable();
	}
	held.reign = reign;
	held.goal = goal;
	held.timeout_ms = timeout_ms;
	held.used = 0;
	if (is_worker)
		await_release();
}
