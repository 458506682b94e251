/*
 * max_loss.c
 *		Bounds what the loss of the primary's region can take from a client.
 *
 * Replication is asynchronous, so a failover loses the commits above the secured
 * watermark (secured.c).  A transaction that sets tidemark.max_loss is answered
 * only once its timestamp is within that span of the watermark (withhold.c).  At 0
 * no failover loses it, unless an operator accepts that.
 *
 * When the watermark stops, every connection would fill with a transaction that has
 * committed and cannot be answered.  So such a transaction is then refused before
 * it commits, unless an operator has suspended the setting.
 *
 * See journal/commits-that-cannot-be-lost.md.
 */
#include "postgres.h"

#include "catalog/pg_proc.h"
#include "fmgr.h"
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "utils/guc_tables.h"
#include "utils/lsyscache.h"
#include "utils/wait_event.h"

#include "commit/secured.h"
#include "gate/gate.h"

#define ERRCODE_NOT_PROTECTED MAKE_SQLSTATE('T','M','0','0','1')

/* How long after the first question a fresh watermark may take to come, as after a start or a switchover. */
#define FIRST_NEWS_US	(3 * USECS_PER_SEC)
/* The same while the agent says that there is none yet.  A new standby needs seconds to learn that the archive has its rows. */
#define FIRST_WATERMARK_US (8 * USECS_PER_SEC)
#define FIRST_NEWS_POLL_MS 50

int			tm_max_loss_ms = TM_ANY_LOSS;
static char *max_loss_text;
static int	timeout_ms = 10000;
static struct config_generic *timeout_setting;
static fmgr_hook_type next_fmgr;

/* This transaction's. */
static int	asked_ms = TM_ANY_LOSS;
static int	function_timeout_ms;	/* from a function's SET clause, or 0 */
static struct
{
	int64		reign;
	int64		goal;			/* for the watermark, or 0 */
	int64		decided_at;
	int			timeout_ms;
}			reply;

/*
 * A finding acknowledges a commit that it has seen (finding.c), whatever value that one was
 * made with.  Those of the server's earlier lives lie below the ceiling at which it started.
 * Of another node's commits we know only that the reply which showed them came before now.
 */
static int64
goal_of_finding(void)
{
	int64		newest = tm_finding_may_be_foreign() ? PG_INT64_MAX : Max(tm_get(&tm_secured->newest_commit), tm_shared->boot_ceiling);

	return Min(newest, tm_clock_peek()) - asked_ms * INT64CONST(1000);
}

/* The wait comes after the transaction's settings have been undone, so this is asked before it ends. */
static int
timeout_in_force(void)
{
	return function_timeout_ms != 0 ? function_timeout_ms : timeout_ms;
}

/*
 * The strictest value counts, of those in force at the transaction's writes and at
 * its commit.  A function's SET clause has ended by the commit, and the other parts
 * of a transaction across nodes bring theirs in their tickets.
 */
void
tm_max_loss_ask(int ms)
{
	if (likely(ms == TM_ANY_LOSS))
		return;
	asked_ms = asked_ms == TM_ANY_LOSS ? ms : Min(asked_ms, ms);
	tm_withhold_watch();
	tm_secured_ask();
}

int
tm_max_loss_asked(void)
{
	return asked_ms;
}

/* Will this transaction's commit be bounded, if nothing changes? */
bool
tm_max_loss_is_set(void)
{
	return tm_max_loss_ms != TM_ANY_LOSS || asked_ms != TM_ANY_LOSS;
}

/* Would a commit at "ts" have to wait for a watermark that has stopped? */
static bool
is_refused(int64 ts, int64 goal)
{
	int64		reign = tm_get(&tm_shared->reign);
	int64		through = tm_secured_through(reign);

	return through < goal && ts - through > TM_STOPPED_AFTER_US && !tm_max_loss_is_suspended(reign);
}

static bool
agent_is_telling(void)
{
	return tm_get(&tm_secured->reign) == tm_get(&tm_shared->reign) &&
		tm_monotonic() - tm_get(&tm_secured->told_at) < TM_STOPPED_AFTER_US;
}

static void
refuse(int64 ts)
{
	int64		through = tm_secured_through(tm_get(&tm_shared->reign));
	const char *remedy = "\"tidemark status\" says what holds it back. To go on without that protection, run \"tidemark max-loss suspend\".";
	const char *cause;

	if (tm_mode() == TM_UNENROLLED)
	{
		cause = "This server is not enrolled, so it has no standby.";
		remedy = "Run \"tidemark init\", or SET tidemark.max_loss = off. "
			"That session can then remove a default, by ALTER DATABASE or ALTER ROLE with RESET tidemark.max_loss.";
	}
	else if (!agent_is_telling())
		cause = "This server's agent does not say what is secured. It is down, or cannot reach etcd.";
	else if (tm_secured->awaits_rejoin)
	{
		cause = "There has been a failover, and the other cluster is not a standby again yet.";
		remedy = "Run \"tidemark rejoin\". To go on without that protection until then, run \"tidemark max-loss suspend\".";
	}
	else if (through == 0)
		cause = "Nothing is on two machines of the standby yet. Its first copy is not complete, or a node has neither a replica nor a base snapshot in the archive.";
	else
		cause = psprintf("What two machines of the standby hold is %.1f s old. The link is cut or slow, the standby does not receive, or a node has no second copy.",
						 (ts - through) / 1e6);
	pg_atomic_fetch_add_u64(&tm_secured->refusals, 1);
	pg_atomic_write_u64(&tm_secured->refused_at, tm_monotonic());
	ereport(ERROR,
			(errcode(ERRCODE_NOT_PROTECTED),
			 errmsg("cannot commit: a failover could lose more than tidemark.max_loss, which is %d ms", asked_ms),
			 errdetail_internal("%s", cause),
			 errhint("Nothing was written. %s", remedy)));
}

static bool
first_news_may_come(void)
{
	bool		has_none = agent_is_telling() && tm_secured_through(tm_get(&tm_shared->reign)) == 0;

	return tm_monotonic() < tm_get(&tm_secured->asked_since) + (has_none ? FIRST_WATERMARK_US : FIRST_NEWS_US);
}

/* The agent tells only once it is asked, and a primary that has just opened has shipped nothing yet. */
static void
await_first_news(bool writes)
{
	while (first_news_may_come() && tm_mode() == TM_ARMED && !(agent_is_telling() && tm_secured->awaits_rejoin))
	{
		int64		now = tm_clock_peek();

		if (!is_refused(now, writes ? now - asked_ms * INT64CONST(1000) : goal_of_finding()))
			break;
		ConditionVariableTimedSleep(&tm_secured->told, FIRST_NEWS_POLL_MS, PG_WAIT_EXTENSION);
	}
	ConditionVariableCancelSleep();
}

/* An application's write is about to be committed or prepared.  It is not in flight yet, so it may wait. */
void
tm_max_loss_before_write(void)
{
	tm_max_loss_ask(tm_max_loss_ms);
	if (unlikely(asked_ms != TM_ANY_LOSS))
		await_first_news(true);
}

/* It has read the clock, and passed the fence. */
void
tm_max_loss_check(int64 ts)
{
	if (unlikely(asked_ms != TM_ANY_LOSS) && is_refused(ts, ts - asked_ms * INT64CONST(1000)))
		refuse(ts);
}

/* The transaction is about to do what no rollback undoes.  If its commit would be refused, it is refused now. */
void
tm_max_loss_before_effect(void)
{
	tm_max_loss_before_write();
	tm_fence_check(TM_NEED_OPEN);
	tm_check_reign();
	tm_max_loss_check(tm_clock_peek());
}

/* It will commit at "ts", and is not visible yet.  With "tells_decision", see tm_withhold(). */
void
tm_max_loss_begin(int64 ts, bool tells_decision)
{
	if (likely(asked_ms == TM_ANY_LOSS))
		return;
	reply.reign = tm_get(&tm_shared->reign);
	reply.goal = ts - asked_ms * INT64CONST(1000);
	reply.decided_at = tells_decision ? ts : 0;
	reply.timeout_ms = timeout_in_force();
}

/* A commit that changes something is about to be visible, with any value of the setting. */
void
tm_max_loss_note_commit(int64 ts)
{
	tm_raise(&tm_secured->newest_commit, ts);
}

/* Both of those for a prepared part.  Its home has decided, so it is never refused. */
void
tm_max_loss_begin_part(int64 ts)
{
	tm_max_loss_note_commit(ts);
	if (tm_internal)
		return;
	tm_max_loss_ask(tm_max_loss_ms);
	tm_max_loss_begin(ts, false);
}

/* PostgreSQL calls this for every function that has a SET clause, while that is in force.  The function may then write nothing. */
static void
on_function(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
	if (next_fmgr)
		next_fmgr(event, function, private);
	if (unlikely(timeout_setting->stack != NULL) && event == FHET_START && timeout_setting->stack->state == GUC_SAVE)
		function_timeout_ms = timeout_ms;
	if (unlikely(tm_max_loss_ms != TM_ANY_LOSS) && event == FHET_START && tm_max_loss_ms != asked_ms &&
		!tm_in_gate() && tm_serves_application() && func_volatile(function->fn_oid) == PROVOLATILE_VOLATILE)
		tm_max_loss_ask(tm_max_loss_ms);
}

/*
 * A finding that has asked for a bound is about to commit on the primary.  If it is the tail of a
 * procedure that has committed, it is too late to refuse, and it waits with that commit.
 */
void
tm_max_loss_before_finding(void)
{
	await_first_news(false);
	reply.reign = tm_get(&tm_shared->reign);
	reply.goal = goal_of_finding();
	reply.timeout_ms = timeout_in_force();
	if (!tm_effects_exist() && is_refused(tm_clock_peek(), reply.goal))
		refuse(tm_clock_peek());
}

/* Would it be refused, if it were to commit now? */
bool
tm_max_loss_has_stopped(void)
{
	return !first_news_may_come() && is_refused(tm_clock_peek(), goal_of_finding());
}

/* For a finding that is an error or a notice. */
void
tm_max_loss_before_report(void)
{
	tm_withhold(tm_get(&tm_shared->reign), goal_of_finding(), 0, timeout_in_force());
}

/* A transaction or a subtransaction has ended, and has released its locks. */
void
tm_max_loss_end(bool committed, bool top_level)
{
	if (!committed)
		tm_withhold_after_abort();
	if (!top_level)
		return;
	/* What a procedure has found outlives its ROLLBACK, and so does the bound that it had asked for. */
	if (!committed && tm_in_procedure())
	{
		memset(&reply, 0, sizeof(reply));
		return;
	}
	if (committed && reply.goal > 0)
		tm_withhold(reply.reign, reply.goal, reply.decided_at, reply.timeout_ms);
	function_timeout_ms = 0;
	asked_ms = TM_ANY_LOSS;
	memset(&reply, 0, sizeof(reply));
}

/* The setting is a text, because one of PostgreSQL's numbers cannot be "off". */
static bool
parse_max_loss(const char *text, int *ms)
{
	*ms = TM_ANY_LOSS;
	if (pg_strcasecmp(text, "off") == 0 || strcmp(text, "-1") == 0)
		return true;
	return strchr(text, '-') == NULL && parse_int(text, ms, GUC_UNIT_MS, NULL);
}

static bool
check_max_loss(char **text, void **extra, GucSource source)
{
	int			ms;

	if (parse_max_loss(*text, &ms))
		return true;
	GUC_check_errhint("Give 0, a time of up to 24 days such as '500ms' or '5s', or off.");
	return false;
}

static void
assign_max_loss(const char *text, void *extra)
{
	(void) parse_max_loss(text, &tm_max_loss_ms);
}

void
tm_max_loss_init(void)
{
	/*
	 * At 0, an acknowledged commit survives the loss of the primary's region.  It is off by default, because such a reply takes
	 * nearly two round trips of the link, and because any value makes writes stop when the standby is away.  Set 0 for chosen
	 * transactions, and some seconds for a database whose loss must be bounded.  See journal/commits-that-cannot-be-lost.md.
	 */
	DefineCustomStringVariable("tidemark.max_loss",
							   "Holds a commit's reply until the commit is within this time of the secured watermark.",
							   "At 0, an acknowledged commit survives a failover.",
							   &max_loss_text, "off", PGC_USERSET, 0, check_max_loss, assign_max_loss, NULL);
	DefineCustomIntVariable("tidemark.max_loss_timeout",
							"Closes the connection if a reply has waited this long for tidemark.max_loss.",
							NULL, &timeout_ms, timeout_ms, 1, INT_MAX,
							PGC_USERSET, GUC_UNIT_MS, NULL, NULL, NULL);
	timeout_setting = tm_find_setting("tidemark.max_loss_timeout");
	next_fmgr = fmgr_hook;
	fmgr_hook = on_function;
}
