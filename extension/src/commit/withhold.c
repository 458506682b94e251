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
 */
#include "postgres.h"

#include "lib/stringinfo.h"
#include "libpq/libpq.h"
#include "miscadmin.h"
#include "tcop/tcopprot.h"
#include "utils/memutils.h"
#include "utils/wait_event.h"

#include "commit/secured.h"

/* A backend waits once it has filled half of this.  The rest is for messages at which it should not: see on_flush(). */
#define BUFFER_SIZE 65536
/* A signal does not end a sleep while interrupts are held, so a waiter looks this often. */
#define INTERRUPT_POLL_MS 20

#define UNPROTECTED_CODE	"TM002"
#define DECIDED_CODE		"TM003"

typedef struct Header
{
	char		type;
	size_t		length;
} Header;

int			tm_max_loss_timeout_ms = 10000;

static const PQcommMethods *socket_methods; /* NULL until ours are installed */
static void (*conflict_callback) (void);

static struct
{
	int64		goal;			/* 0 if nothing is withheld */
	int64		reign;
	char	   *buffer;			/* each message is a Header and a body */
	size_t		used;
	bool		aborting;		/* the last message is an error, and its transaction is still open */
	bool		exiting;		/* it is a fatal one */
	bool		untimely;		/* it is a notice from a place where we must not wait */
}			held;

/* Bypasses ereport(), which would write to the server's log at every commit, and obeys client_min_messages. */
static void
put_notice(const char *severity, const char *code, const char *text)
{
	char		notice[256];
	int			length = snprintf(notice, sizeof(notice), "S%s%cV%s%cC%s%cM%s%c", severity, 0, severity, 0, code, 0, text, 0);

	(void) socket_methods->putmessage('N', notice, length + 1);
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
		(void) socket_methods->putmessage(header.type, held.buffer + at + sizeof(header), header.length);
	}
	return true;
}

static const char *
why_give_up(int64 waited)
{
	if (held.exiting || ProcDiePending || QueryCancelPending)
		return "The wait for tidemark.max_loss was interrupted.";
	if (held.reign != tm_get(&tm_shared->reign))
		return "The server ceased to be the primary before the commit was known to be secured.";
	if (waited >= tm_max_loss_timeout_ms * INT64CONST(1000))
		return "The commit was not secured within tidemark.max_loss_timeout.";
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

/* Says whether the message has gone into our buffer. */
static bool
keep(char type, const char *body, size_t length)
{
	Header		header = {type, length};

	if (type == 'E' && (has_field(body, length, "C23505") || has_field(body, length, "C23P01")))
		conflict_callback();
	if (try_release())
		return false;
	held.exiting = type == 'E' && !has_field(body, length, "VERROR");
	held.aborting = type == 'E' && !held.exiting && IsTransactionState();
	held.untimely = type == 'N' && (InterruptHoldoffCount > 0 || CritSectionCount > 0 || tm_get(&tm_flights[MyProcNumber].floor) != 0);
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
	return keep(type, body, length) ? 0 : socket_methods->putmessage(type, body, length);
}

static void
on_put_noblock(char type, const char *body, size_t length)
{
	if (!keep(type, body, length))
		socket_methods->putmessage_noblock(type, body, length);
}

/*
 * PostgreSQL flushes an error or a notice where it is raised.  The backend may then
 * hold a buffer's lock, or have a later commit in flight, which holds back the very
 * watermark.  Such a notice goes with the next flush, and an error after the abort.
 */
static int
on_flush(void)
{
	if (held.goal != 0 && (held.aborting || held.untimely))
		return 0;
	await_release();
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
 * the commit, since it can fail.  "on_conflict" is called before the client is told
 * that a row is already there.
 */
void
tm_withhold_watch(void (*on_conflict) (void))
{
	static PQcommMethods methods;

	if (socket_methods != NULL || whereToSendOutput != DestRemote || MyProcPort == NULL)
		return;
	held.buffer = MemoryContextAlloc(TopMemoryContext, BUFFER_SIZE);
	conflict_callback = on_conflict;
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
 */
void
tm_withhold(int64 reign, int64 goal, int64 decided_at)
{
	if (socket_methods == NULL || whereToSendOutput != DestRemote || tm_secured_through(reign) >= goal)
		return;
	if (!try_release())
	{
		/* No later reign can release what an earlier one has left. */
		held.goal = held.reign == reign ? Max(held.goal, goal) : PG_INT64_MAX;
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
	held.used = 0;
}
