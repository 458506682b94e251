/*
 * finding.c
 *		Answers that tell a client of somebody else's commit.
 *
 * A client whose commit had no answer tries again.  If the first attempt did commit,
 * the second writes nothing: a function sees the row and returns "paid before", or an
 * INSERT meets a unique violation, which a function may turn into an error of its own.
 * We call such an answer a finding.  The client takes it for the acknowledgement of
 * its first attempt, so it must hold as one does.  We cannot tell which commit was
 * found, so that goes for all that are visible:
 *
 *	1. They are on the synchronous replica.  As a rule PostgreSQL shows no commit
 *	   before that, but it does if the wait was cancelled, and after a restart.
 *	2. A second machine has heard of them.  A commit is visible while its reply
 *	   is held for that, and stays so if its client is cut off.
 *	3. With tidemark.max_loss, they are near enough to the secured watermark.
 *
 * Only a leader that holds its lease can vouch for the third.  A deposed one may be
 * told the watermark of its successor, which lacks its last commits.  On the standby
 * the newest published sync point stands in for the watermark.  A replica of the
 * primary knows neither, and refuses.
 *
 * Every volatile function and every procedure counts, unless the client has declared
 * its transaction read-only.  A write that changes nothing is no finding: it takes
 * all the steps of stamp.c.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "executor/spi.h"
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "replication/logicalworker.h"
#include "utils/wait_event.h"

#include "commit/secured.h"
#include "gate/gate.h"

#define POLL_US 500
/* A replica that is connected catches up much sooner.  statement_timeout does not cover a commit. */
#define REPLICA_PATIENCE_US (2 * USECS_PER_SEC)

/* This transaction's. */
static struct
{
	bool		possible;		/* it ran code that may have found its work done */
	bool		began_on_primary;
	int64		newest_batch;	/* that it has read on the standby, or 0 */
	int64		(*published) (void);
	int64		seen_published; /* the newest sync point that its snapshots have shown */
}			finding;

void
tm_finding_note(void)
{
	tm_withhold_watch();
	finding.possible = true;
	finding.began_on_primary |= tm_mode_is_primary(tm_mode());
}

bool
tm_finding_is_possible(void)
{
	return finding.possible;
}

/* It reads the standby's rows as of a batch, which no failover takes away once "published" has reached it. */
void
tm_finding_note_batch(int64 u, int64 (*published) (void))
{
	finding.newest_batch = Max(finding.newest_batch, u);
	finding.published = published;
}

bool
tm_finding_is_bounded(void)
{
	return tm_max_loss_ms != TM_ANY_LOSS || tm_max_loss_asked() != TM_ANY_LOSS;
}

/* No table can be read amid an error, so that has to do with the sync point that was published when the rows were read. */
void
tm_finding_note_published(int64 u)
{
	finding.seen_published = Max(finding.seen_published, u);
}

void
tm_finding_forget(void)
{
	memset(&finding, 0, sizeof(finding));
}

/* This backend's commit is visible, but its client was cut off.  Its flight has not ended yet. */
void
tm_finding_doubt(XLogRecPtr end)
{
	tm_raise(&tm_secured->in_doubt_through, end);
}

/* Sleeps a little, unless the lease has ended or the backend is interrupted. */
static bool
pause_while_leased(void)
{
	if (QueryCancelPending || ProcDiePending || tm_fence_verdict(TM_NEED_LEASE, 0) != TM_ALLOWED)
		return false;
	pgstat_report_wait_start(PG_WAIT_EXTENSION);
	pg_usleep(POLL_US);
	pgstat_report_wait_end();
	return true;
}

/* PostgreSQL makes a commit visible just before it calls us to confirm it. */
static bool
is_visible_in_flight(int backend, int64 floor)
{
	volatile TmFlight *flight = &tm_flights[backend];

	pg_read_barrier();
	return flight->guarded && TransactionIdIsValid(flight->xid) &&
		!TransactionIdIsValid(((volatile PGPROC *) GetPGProcByNumber(backend))->xid) && pg_atomic_read_u64(&flight->floor) == floor;
}

/* Waits until each commit that is visible holds its reply, or has been acknowledged or cut off. */
static bool
await_visible_flights(void)
{
	for (int backend = 0; backend < MaxBackends; backend++)
	{
		int64		floor = tm_get(&tm_flights[backend].floor);

		while (floor != 0 && is_visible_in_flight(backend, floor))
			if (!pause_while_leased())
				return false;
	}
	return true;
}

/*
 * Step 1.  It raises no error.  The wait ends with the lease, which is not renewed without the replica.  The first ceiling of the
 * clock is durable only once the replica has all the log of the server's earlier lives.
 */
static bool
await_replica(void)
{
	int64		until;

	if (tm_mode() != TM_ARMED || (!tm_has_replica() && !tm_require_replica))
		return true;
	if (!await_visible_flights())
		return false;
	until = tm_monotonic() + REPLICA_PATIENCE_US;
	pg_read_barrier();
	while (tm_get(&tm_shared->ceiling) == 0 ||
		   (tm_get(&tm_secured->in_doubt_through) != 0 && !tm_is_durable(tm_get(&tm_secured->in_doubt_through))))
		if (tm_monotonic() >= until || !pause_while_leased())
			return false;
	return true;
}

static bool
is_any_reply_held(void)
{
	pg_memory_barrier();
	for (int backend = 0; backend < MaxBackends; backend++)
		if (((volatile TmFlight *) &tm_flights[backend])->holds_reply)
			return true;
	return false;
}

/* Step 2.  It raises no error, and asks nobody unless a reply is held or has been given up. */
static bool
await_listener(void)
{
	TmHearing  *hearing = &tm_shared->hearing;
	int64		doubted;
	int64		given_up;
	bool		held;

	if (tm_mode() != TM_ARMED || !tm_hearing_is_required())
		return true;
	if (!await_visible_flights())
		return false;
	/* Only what step 1 has found on the replica may be told to a listener, who would else turn that replica away. */
	doubted = tm_get(&tm_secured->in_doubt_through);
	if (doubted != 0 && (tm_has_replica() || tm_require_replica) && !tm_is_durable(doubted))
		return false;
	held = is_any_reply_held();
	pg_read_barrier();
	given_up = Max(tm_get(&hearing->given_up), doubted);
	if (!held && given_up <= tm_get(&hearing->found))
		return true;
	if (tm_fence_verdict(TM_NEED_LEASE, 0) != TM_ALLOWED)
		return false;
	if (doubted > tm_get(&hearing->found))
		tm_acknowledge(doubted, tm_get(&tm_shared->reign));
	if (!tm_reply_is_heard_anew())
		return false;
	tm_raise(&hearing->found, given_up);
	return true;
}

static void
refuse(const char *why, const char *other_way)
{
	CHECK_FOR_INTERRUPTS();
	ereport(ERROR,
			(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
			 errmsg("cannot confirm what a volatile function, a procedure or a subscription has found on this server"),
			 errdetail_internal("%s", why),
			 errhint("Nothing was written. Retry on the primary. If the transaction only reads, begin it with READ ONLY%s.", other_way)));
}

static void
refuse_for_max_loss(const char *why)
{
	refuse(why, ", or set tidemark.max_loss to off");
}

/* A replica has no keeper to load the node. */
static bool
is_on_standby(void)
{
	TupleDesc	columns;
	HeapTuple	node;

	if (!RecoveryInProgress())
		return tm_mode() == TM_STANDBY;
	node = tm_read_singleton("node", &columns);
	return node != NULL && strcmp(SPI_getvalue(node, columns, SPI_fnumber(columns, "side")), "standby") == 0;
}

static bool
may_have_shown_lost_writes(void)
{
	return finding.began_on_primary || finding.newest_batch == TM_NEVER_PUBLISHED;
}

/* The sync point that vouches for what the transaction has read on the standby. */
static int64
goal_on_standby(void)
{
	return finding.newest_batch - tm_max_loss_asked() * INT64CONST(1000);
}

/* A batch is applied a moment before its sync point is published. */
static void
await_sync_point(void)
{
	int64		goal = goal_on_standby();
	int64		until = tm_monotonic() + TM_STOPPED_AFTER_US;

	if (may_have_shown_lost_writes())
		refuse_for_max_loss("It was the primary, and may have shown commits that a failover has given up.");
	while (finding.newest_batch != 0 && finding.published() < goal)
	{
		if (tm_monotonic() >= until)
			refuse_for_max_loss("It belongs to the standby cluster, and has shown rows that are in no sync point yet.");
		(void) WaitLatch(NULL, WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, 2, PG_WAIT_EXTENSION);
		CHECK_FOR_INTERRUPTS();
	}
}

/*
 * Our logins from other machines get the database's settings too.  They must not wait
 * for the watermark, since they finish the prepared parts that it waits for.
 */
bool
tm_serves_application(void)
{
	return !tm_internal && MyBackendType == B_BACKEND && !tm_is_our_login(MyProcPort->user_name) &&
		(RecoveryInProgress() ? strcmp(MyProcPort->database_name, tm_database) == 0 : tm_node_here());
}

/*
 * A subscription's worker tells its publisher how far its predecessor had come, and that one
 * may have been ended amid its wait.  So the transactions with which a worker starts are a finding.
 */
static bool
resumes_subscription(void)
{
	static bool has_resumed;

	if (has_resumed || !IsLogicalWorker() || !IsNormalProcessingMode() || !OidIsValid(MyDatabaseId))
		return false;
	has_resumed = true;			/* a refusal ends the worker */
	return tm_max_loss_ms != TM_ANY_LOSS && tm_node_here();
}

/* A transaction is about to commit that has written nothing under the fence. */
void
tm_finding_before_commit(void)
{
	if (resumes_subscription())
		finding.began_on_primary = true;	/* that is where its predecessor committed */
	else if (!finding.possible || !tm_serves_application())
		return;
	if (!await_replica())
		refuse("It may show a commit that its synchronous replica lacks.", "");
	if (!await_listener())
		refuse("It may show a commit that no other machine has heard of.", "");
	tm_max_loss_ask(tm_max_loss_ms);
	if (likely(tm_max_loss_asked() == TM_ANY_LOSS))
		return;
	if (is_on_standby() || finding.newest_batch != 0)
		await_sync_point();
	else if (RecoveryInProgress())
		refuse_for_max_loss("It is a replica, which does not know what a failover would lose.");
	else
	{
		tm_fence_check(TM_NEED_LEASE);
		tm_max_loss_before_finding();
	}
	tm_check_reign();
}

/*
 * The client is about to get the error that a row is already there.  Says whether it may.
 * PostgreSQL is amid that error, so this raises none.
 */
bool
tm_finding_before_conflict(void)
{
	/* A function can raise it after a mere look, and a procedure after its write has been rolled back. */
	if (!tm_writes().fenced && !(finding.possible && tm_serves_application()))
		return true;
	if (!await_replica() || !await_listener())
		return false;
	tm_max_loss_ask(tm_max_loss_ms);
	if (tm_max_loss_asked() == TM_ANY_LOSS)
		return true;
	if (tm_mode() == TM_STANDBY || finding.newest_batch != 0)
		return !may_have_shown_lost_writes() && finding.seen_published >= goal_on_standby() && !tm_reign_has_changed();
	tm_max_loss_before_conflict();
	return tm_fence_verdict(TM_NEED_LEASE, 0) == TM_ALLOWED && !tm_reign_has_changed();
}

/* The same for another error that may tell of rows.  Only a client that has set tidemark.max_loss pays for that. */
bool
tm_finding_before_error(void)
{
	return !tm_finding_is_bounded() || tm_finding_before_conflict();
}
