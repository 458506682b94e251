/*
 * prepared.c
 *		The participants of a transaction across nodes.
 *
 * PREPARE takes a reading of the clock, the transaction's floor.  The home
 * picks a timestamp above it, and until that timestamp is in the WAL here, no
 * mark may pass the floor.
 *
 * But no home can decide before the client has the ticket.  Until then the floor
 * moves up with the grid lines, and the ticket has the line that it has reached
 * (ticket.c).  So marks do not wait for a PREPARE's flush, replica or partner.
 *
 * If the client is slow, the agent asks the home, and raises the floor to what
 * that promises, or commits the part in the client's place (promise.c).
 *
 * The floor must outlive shared memory, or after a restart we could not refuse
 * a timestamp that is below a mark.  So the transaction also holds a lock whose
 * tag is the floor: PostgreSQL saves a prepared transaction's locks with it,
 * and takes them again after a crash or a promotion.  The number by which a
 * decision names the part (ticket.c) is kept in the same way.
 *
 * A prepared transaction outside the protocol (our own, or one from before the
 * enrolment) has no floor.  It gets a fresh timestamp when it commits.
 *
 * A client must hear of success only if every part commits, and of failure only
 * if none does.  So a PREPARE that succeeds has always prepared something that
 * an agent can finish, and no error of COMMIT PREPARED says to try again.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/twophase.h"
#include "access/xlog.h"
#include "catalog/pg_type.h"
#include "executor/spi.h"
#include "funcapi.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
#include "storage/lock.h"
#include "storage/procarray.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/wait_event.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"

#define FLOOR_LOCK_CLASS 21581
#define NUMBER_LOCK_CLASS 21582

typedef struct Participant
{
	TransactionId xid;			/* invalid if the entry is free */
	bool		prepared;		/* false until PREPARE has succeeded */
	bool		claimed;		/* a backend is finishing it */
	bool		recovered;		/* an earlier incarnation prepared it */
	bool		holds_marks;	/* until it is visible, and not just logged */
	bool		changes_schema;
	Oid			owner;			/* the role that was current at PREPARE */
	int64		floor;
	int64		furthest;		/* to which the floor may yet move by itself; 0 once it is fixed */
	int64		grid;			/* in whose steps it does */
	int64		since;			/* on the monotonic clock */
	int64		reported_at;	/* to the agent as slow, likewise; or 0 */
	int64		number;			/* 0 if it was given no ticket */
	char		gid[GIDSIZE];
} Participant;

/* Guarded by prepared_lock. */
typedef struct Participants
{
	int			used;			/* no entry from here on is in use */
	Participant entries[FLEXIBLE_ARRAY_MEMBER];
} Participants;

static Participants *participants;

static char preparing_gid[GIDSIZE];
static Participant *mine;		/* that this backend is preparing or finishing */

static bool block_begun;		/* by a BEGIN, and not by a message of several statements */
static Oid	finisher;			/* the role to go back to, while we act as the owner */

/* Each backend may hold an entry for which PostgreSQL has no room, or no more use. */
static int
capacity(void)
{
	return max_prepared_xacts + MaxBackends;
}

Size
tm_prepared_size(void)
{
	return add_size(offsetof(Participants, entries), mul_size(capacity(), sizeof(Participant)));
}

void
tm_prepared_attach(void *memory, bool found)
{
	participants = memory;
	if (!found)
		memset(participants, 0, tm_prepared_size());
}

/* The length of <home> in "tidemark:<home>:<unique>", or 0 if the gid is not of that form. */
int
tm_gid_home_length(const char *gid)
{
	const char *home;
	const char *colon;

	if (strncmp(gid, TM_GID_PREFIX, strlen(TM_GID_PREFIX)) != 0 || strchr(gid, '@') || strlen(gid) >= GIDSIZE)
		return 0;
	home = gid + strlen(TM_GID_PREFIX);
	colon = strchr(home, ':');
	return colon != NULL && colon[1] != '\0' ? colon - home : 0;
}

static Participant *
add_participant(const char *gid, TransactionId xid, Oid owner, int64 floor, int64 number, bool recovered)
{
	Participant *entry = participants->entries;

	Assert(TransactionIdIsValid(xid) && tm_gid_home_length(gid) > 0);
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	while (entry < participants->entries + participants->used && TransactionIdIsValid(entry->xid))
		entry++;
	if (entry == participants->entries + capacity())
		elog(ERROR, "Tidemark's table of prepared transactions is full");
	participants->used = Max(participants->used, entry - participants->entries + 1);
	*entry = (Participant) {.xid = xid,.prepared = recovered,.recovered = recovered,.owner = owner,.floor = floor,.number = number,.since = tm_monotonic()};
	strlcpy(entry->gid, gid, GIDSIZE);
	LWLockRelease(tm_shared->prepared_lock);
	return entry;
}

/* Where a floor is when the clock shows "now". */
static int64
floor_at(const Participant *entry, int64 now)
{
	return entry->furthest > entry->floor ? Max(entry->floor, Min(entry->furthest, now - now % entry->grid)) : entry->floor;
}

/* The clock is read under the lock, so it is at or above whatever the marker has found this part to allow. */
static void
fix_floor(Participant *entry)
{
	Assert(LWLockHeldByMeInMode(tm_shared->prepared_lock, LW_EXCLUSIVE));
	entry->floor = floor_at(entry, tm_clock_shown());
	entry->furthest = 0;
}

/* Before a part's ticket is given out.  Returns a reading of the clock that its floor has not moved beyond. */
int64
tm_prepared_fix_floor(int64 number)
{
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	for (int i = 0; i < participants->used; i++)
		if (TransactionIdIsValid(participants->entries[i].xid) && participants->entries[i].number == number)
			fix_floor(&participants->entries[i]);
	LWLockRelease(tm_shared->prepared_lock);
	return tm_clock_shown();
}

/* From now on our entry holds the marks back as far as it must, and our flight need not. */
static void
relieve_flight(void)
{
	pg_write_barrier();
	tm_flights[MyProcNumber].is_part = !mine->holds_marks && !mine->recovered;
}

/* Lets go of our entry, and removes it unless its transaction is still prepared. */
static void
release_mine(bool prepared)
{
	if (mine == NULL)
		return;
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	Assert(TransactionIdIsValid(mine->xid) && mine < participants->entries + capacity());
	mine->prepared = prepared;
	mine->claimed = false;
	if (!prepared)
		mine->xid = InvalidTransactionId;
	while (participants->used > 0 && !TransactionIdIsValid(participants->entries[participants->used - 1].xid))
		participants->used--;
	LWLockRelease(tm_shared->prepared_lock);
	mine = NULL;
}

/* Has the transaction that is being prepared keep a value, as the tag of a lock. */
static void
keep_in_lock(TransactionId xid, uint16 class, int64 value)
{
	LOCKTAG		tag;

	SET_LOCKTAG_ADVISORY(tag, xid, (uint32) ((uint64) value >> 32), (uint32) value, class);
	tag.locktag_type = LOCKTAG_USERLOCK;
	(void) LockAcquire(&tag, ShareLock, false, false);
}

#define KEPT_IN_LOCK(class) \
	"coalesce(max(l.classid::int8 << 32 | l.objid::int8) FILTER (WHERE l.objsubid = " CppAsString2(class) "), 0)"

/* Finds the floors and the numbers of recovered transactions.  No other backend has been let in yet. */
void
tm_prepared_load(void)
{
	const char *query =
		"SELECT p.gid, p.transaction, " KEPT_IN_LOCK(FLOOR_LOCK_CLASS) ", p.ownerid, " KEPT_IN_LOCK(NUMBER_LOCK_CLASS)
		"  FROM pg_prepared_xact() p LEFT JOIN pg_locks l"
		"    ON l.locktype = 'userlock' AND l.database::text = p.transaction::text"
		" WHERE p.dbid = (SELECT oid FROM pg_database WHERE datname = current_database())"
		" GROUP BY p.gid, p.transaction, p.ownerid";

	participants->used = 0;
	SPI_connect();
	if (SPI_execute(query, true, 0) != SPI_OK_SELECT)
		elog(ERROR, "could not list prepared transactions");
	for (uint64 i = 0; i < SPI_processed; i++)
	{
		HeapTuple	row = SPI_tuptable->vals[i];
		TupleDesc	columns = SPI_tuptable->tupdesc;
		char	   *gid = SPI_getvalue(row, columns, 1);
		bool		isnull;

		if (tm_gid_home_length(gid) > 0)
			add_participant(gid, DatumGetTransactionId(SPI_getbinval(row, columns, 2, &isnull)),
							DatumGetObjectId(SPI_getbinval(row, columns, 4, &isnull)),
							DatumGetInt64(SPI_getbinval(row, columns, 3, &isnull)),
							DatumGetInt64(SPI_getbinval(row, columns, 5, &isnull)), true);
	}
	SPI_finish();
}

/*
 * PostgreSQL lets PREPARE succeed when there is no work to prepare: it rolls a
 * failed transaction back, and outside a transaction it only warns.  The client
 * would go on to commit the home alone.
 */
static void
require_work(const char *gid)
{
	if (IsAbortedTransactionBlockState())
		ereport(ERROR,
				(errcode(ERRCODE_IN_FAILED_SQL_TRANSACTION),
				 errmsg("cannot prepare \"%s\": an earlier statement of the transaction has failed", gid),
				 errhint("Roll the transaction back on every node.")));
	if (!IsTransactionBlock() || (!block_begun && !TransactionIdIsValid(GetTopTransactionIdIfAny())))
		ereport(ERROR,
				(errcode(ERRCODE_NO_ACTIVE_SQL_TRANSACTION),
				 errmsg("cannot prepare \"%s\": there is no transaction in progress", gid),
				 errhint("Roll the transaction back on every node.")));
}

/* Before each statement that controls a transaction.  The callback before PREPARE is not told the gid. */
void
tm_prepared_note_statement(const TransactionStmt *statement)
{
	switch (statement->kind)
	{
		case TRANS_STMT_BEGIN:
		case TRANS_STMT_START:
			block_begun = true;
			break;
		case TRANS_STMT_COMMIT:
		case TRANS_STMT_ROLLBACK:
			block_begun = statement->chain;
			break;
		case TRANS_STMT_COMMIT_PREPARED:
		case TRANS_STMT_ROLLBACK_PREPARED:
			tm_ticket_forget();
			break;
		case TRANS_STMT_PREPARE:
			tm_ticket_forget();
			if (tm_gid_home_length(statement->gid) > 0)
				require_work(statement->gid);
			strlcpy(preparing_gid, statement->gid, GIDSIZE);
			block_begun = false;
			break;
		default:
			break;
	}
}

/*
 * Agents read and send identifiers in UTF-8, and the home may store them so.
 * One that did not survive that could never be resolved.  The conversions raise
 * an error for a character that has no equivalent.
 */
static void
require_portable(const char *gid)
{
	const char *utf8 = pg_server_to_any(gid, strlen(gid), PG_UTF8);

	if (strlen(utf8) >= GIDSIZE || strcmp(pg_any_to_server(utf8, strlen(utf8), PG_UTF8), gid) != 0)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot prepare a transaction whose identifier is too long, or another, in UTF-8"),
				 errhint("Use fewer than %d characters of ASCII.", GIDSIZE)));
}

/* The caller's flight holds marks back until the entry does. */
void
tm_prepared_before_prepare(int64 floor, bool holds_marks)
{
	TransactionId xid = GetTopTransactionId();
	/* Homes understand a moving floor once the deployment has format 4. */
	int64		grid = tm_shared->time.named && !holds_marks ? tm_get(&tm_shared->grid) : 0;
	int64		furthest;
	int64		number;

	if (tm_gid_home_length(preparing_gid) == 0)
	{
		if (tm_internal || tm_mode() == TM_UNENROLLED)
			return;
		ereport(ERROR,
				(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				 errmsg("cannot prepare a transaction outside Tidemark's protocol"),
				 errdetail("Its parts would get different timestamps, and a sync point could hold only some of them."),
				 errhint("Name it \"tidemark:<home node>:<anything unique, without @>\", and commit the home with tidemark.decide().")));
	}

	tm_require_joined();
	require_portable(preparing_gid);

	Assert(mine == NULL && floor > tm_get(&tm_shared->resolved));
	number = tm_ticket_issue(preparing_gid, floor, grid, &furthest);
	keep_in_lock(xid, FLOOR_LOCK_CLASS, floor);
	keep_in_lock(xid, NUMBER_LOCK_CLASS, number);
	mine = add_participant(preparing_gid, xid, GetUserId(), floor, number, false);
	mine->holds_marks = holds_marks;
	mine->changes_schema = tm_schema_count_is_noted();
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	mine->grid = grid;
	mine->furthest = furthest;
	LWLockRelease(tm_shared->prepared_lock);
	relieve_flight();
}

void
tm_prepared_after_transaction(bool prepared)
{
	if (preparing_gid[0] != '\0' && !prepared)
		tm_ticket_forget();
	preparing_gid[0] = '\0';
	finisher = InvalidOid;		/* an abort has restored the role */
	/* We still hold a claim only if the statement failed, perhaps after it had done its work. */
	if (mine != NULL)
		release_mine(mine->claimed ? TransactionIdIsInProgress(mine->xid) : prepared);
}

typedef enum Claim
{
	CLAIMED,
	NO_SUCH_PART,
	BEING_PREPARED,
	BEING_FINISHED
} Claim;

static Claim
try_to_claim(const char *gid)
{
	Claim		result = NO_SUCH_PART;

	Assert(mine == NULL);
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	for (int i = 0; i < participants->used && mine == NULL; i++)
	{
		Participant *entry = &participants->entries[i];

		if (!TransactionIdIsValid(entry->xid) || strcmp(entry->gid, gid) != 0)
			continue;
		if (entry->claimed || !entry->prepared)
			result = entry->claimed ? BEING_FINISHED : BEING_PREPARED;
		else
		{
			fix_floor(entry);
			entry->claimed = true;
			mine = entry;
			result = CLAIMED;
		}
	}
	LWLockRelease(tm_shared->prepared_lock);
	return result;
}

/*
 * While we hold the claim, the gid cannot come to mean another transaction with
 * another floor.  A client that commits at "ts" may find that an agent is doing
 * that for it, or has.  We then give false.
 */
static bool
claim(const char *gid, int64 ts)
{
	bool		may_be_late = ts != 0 && !tm_internal;
	Claim		result;

	while ((result = try_to_claim(gid)) == BEING_FINISHED && may_be_late)
	{
		(void) WaitLatch(NULL, WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, 1, tm_wait_events[TM_WAIT_PART]);
		CHECK_FOR_INTERRUPTS();
	}
	if (result == NO_SUCH_PART && may_be_late && tm_agent_has_committed(gid, ts))
		return false;

	/* The same SQLSTATEs as PostgreSQL gives. */
	if (result == BEING_PREPARED || result == BEING_FINISHED)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("another session is working on prepared transaction \"%s\"", gid)));
	if (result == NO_SUCH_PART)
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_OBJECT),
				 errmsg("there is no prepared transaction \"%s\"", gid),
				 errhint("An agent may have finished it. If its home has committed, do not run it again.")));
	return true;
}

/* Splits "<gid>@<timestamp>".  Anything else is returned whole, with a timestamp of 0. */
static char *
split_timestamp(char *text, int64 *ts)
{
	const char *at = strchr(text, '@');
	size_t		digits = at != NULL ? strlen(at + 1) : 0;
	char	   *gid;

	*ts = 0;
	if (digits == 0 || digits > 18 || strspn(at + 1, "0123456789") != digits)
		return text;
	gid = pnstrdup(text, at - text);
	if (tm_gid_home_length(gid) == 0)
		return text;
	*ts = strtoll(at + 1, NULL, 10);
	return gid;
}

/*
 * The home has committed by the time that a client commits a part.  The fence's
 * SQLSTATE would tell that client to run the whole transaction again.
 */
static void
leave_to_agent(const char *gid, const char *why)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("cannot finish prepared transaction \"%s\" on this server now", gid),
			 errdetail_internal("%s", why),
			 errhint("Do not run it again. Its home's commit has decided it, and an agent finishes this part, or already has.")));
}

/* Raises that error if the statement commits a part. */
void
tm_prepared_refuse_commit(const TransactionStmt *statement, const char *why)
{
	int64		ts;

	if (statement->kind == TRANS_STMT_COMMIT_PREPARED && tm_gid_home_length(split_timestamp(statement->gid, &ts)) > 0)
		leave_to_agent(statement->gid, why);
}

static void
begin_commit(const char *gid, int64 ts)
{
	MemoryContext context = CurrentMemoryContext;

	PG_TRY();
	{
		tm_finish_begin(true, ts);
	}
	PG_CATCH();
	{
		ErrorData  *fence;

		if (ts == 0 || geterrcode() != ERRCODE_READ_ONLY_SQL_TRANSACTION)
			PG_RE_THROW();
		MemoryContextSwitchTo(context);
		fence = CopyErrorData();
		FlushErrorState();
		leave_to_agent(gid, psprintf("The fence says: %s. %s", fence->message, fence->detail ? fence->detail : ""));
	}
	PG_END_TRY();
}

static void
switch_role(Oid role)
{
	Oid			user;
	int			security;

	GetUserIdAndSecContext(&user, &security);
	SetUserIdAndSecContext(role, security);
}

/*
 * PostgreSQL lets only the owner finish a prepared transaction, and the owner's
 * role is gone if SET LOCAL ROLE gave it.  A login that could take that role
 * again is spared doing so.  Says whether the caller may finish it.
 */
static bool
act_as_owner(void)
{
	if (GetUserId() == mine->owner || superuser())
		return true;
	if (!is_member_of_role(GetAuthenticatedUserId(), mine->owner))
		return false;
	finisher = GetUserId();
	switch_role(mine->owner);
	return true;
}

/* Before COMMIT PREPARED or ROLLBACK PREPARED.  Returns the statement that PostgreSQL is to run, or NULL if it has been run. */
PlannedStmt *
tm_prepared_begin_finish(PlannedStmt *planned)
{
	TransactionStmt *statement;
	bool		committing;
	int64		ts = 0;
	int64		lowest;

	planned = copyObject(planned);
	statement = castNode(TransactionStmt, planned->utilityStmt);
	committing = statement->kind == TRANS_STMT_COMMIT_PREPARED;
	PreventInTransactionBlock(true, committing ? "COMMIT PREPARED" : "ROLLBACK PREPARED");
	if (committing)
	{
		statement->gid = split_timestamp(statement->gid, &ts);
		begin_commit(statement->gid, ts);
	}
	else
		tm_finish_begin(false, 0);
	if (tm_gid_home_length(statement->gid) == 0)
	{
		tm_schema_count_begin();	/* nothing says what it has done */
		return planned;
	}
	if (!claim(statement->gid, ts))
	{
		tm_finish_was_done();
		return NULL;
	}
	if (mine->changes_schema || mine->recovered)
		tm_schema_count_begin();
	if (!act_as_owner())
		ereport(ERROR,
				(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
				 errmsg("permission denied to finish prepared transaction \"%s\"", statement->gid),
				 errhint("Log in as the role that prepared it, or as a member of that role.")));

	/* An operator's own session may leave the timestamp out, to end what a client got wrong. */
	if (committing && ts == 0 && !tm_internal)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot commit \"%s\" without its timestamp", statement->gid),
				 errhint("Use COMMIT PREPARED '%s@<the home's tidemark.last_commit_ts()>'.", statement->gid)));

	/* The floor keeps the marks below it.  But a part that was prepared without this library has none. */
	lowest = Max(mine->floor, tm_get(&tm_shared->resolved));
	if (ts != 0 && ts <= lowest)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot commit \"%s\" at " INT64_FORMAT, statement->gid, ts),
				 errdetail("It must commit after " INT64_FORMAT ".", lowest),
				 errhint("Pass the ticket of every part to tidemark.decide(), and use the timestamp of that commit.")));

	/* A floor that was raised is forgotten at a restart, and marks may have passed the first one. */
	if (ts != 0 && mine->recovered && !tm_internal && ts <= tm_earlier_marks())
		leave_to_agent(statement->gid, "The server has restarted, and may have logged a mark above that timestamp before.");
	if (ts != 0)
		relieve_flight();
	return planned;
}

void
tm_prepared_end_finish(void)
{
	if (OidIsValid(finisher))
		switch_role(finisher);
	release_mine(false);
	tm_finish_end();
}

PG_FUNCTION_INFO_V1(tm_prepared_part);
Datum
tm_prepared_part(PG_FUNCTION_ARGS)
{
	char	   *gid = text_to_cstring(PG_GETARG_TEXT_PP(0));
	Participant part = {0};
	TupleDesc	columns;
	Datum		values[3];
	bool		nulls[lengthof(values)] = {0};

	LWLockAcquire(tm_shared->prepared_lock, LW_SHARED);
	for (int i = 0; i < participants->used; i++)
	{
		Participant *entry = &participants->entries[i];

		if (TransactionIdIsValid(entry->xid) && entry->prepared && strcmp(entry->gid, gid) == 0)
			part = *entry;
	}
	LWLockRelease(tm_shared->prepared_lock);
	if (!part.prepared)
		PG_RETURN_NULL();

	get_call_result_type(fcinfo, NULL, &columns);
	values[0] = Int64GetDatum(part.floor);
	values[1] = Int64GetDatum(part.number);
	values[2] = TransactionIdGetDatum(part.xid);
	PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns), values, nulls)));
}

/*
 * The highest timestamp, up to "limit", that is below every prepared transaction.
 * Nothing says whether a recovered one has called tm_hold_marks_until_visible(),
 * so it is taken to have.
 */
int64
tm_prepared_floor(int64 limit)
{
	LWLockAcquire(tm_shared->prepared_lock, LW_SHARED);
	for (int i = 0; i < participants->used; i++)
	{
		Participant *entry = &participants->entries[i];

		if (TransactionIdIsValid(entry->xid) && entry->floor < limit &&
			(!entry->claimed || entry->holds_marks || entry->recovered || !tm_is_logged(entry->xid)))
			limit = floor_at(entry, limit);
	}
	LWLockRelease(tm_shared->prepared_lock);
	return limit;
}

/*
 * When a part's home should next be asked, on the monotonic clock.  "lead" is how
 * far the node's clock is ahead of that.  A client is left alone for one interval.
 *
 * A promise lets a mark pass only if it is given after that mark's line.  So the
 * question is put just after the line, when the home's commits from before it
 * have ended too.  If the answer falls short, it is repeated at growing pauses.
 */
static int64
next_question(const Participant *entry, int64 grid, int64 lead)
{
	int64		floor = Max(entry->floor, entry->furthest);
	int64		line = floor - floor % grid + grid - lead;
	int64		pause = Min(Max(entry->reported_at - line, grid / 4), grid);

	return Max(Max(entry->since + grid, line + grid / 8), entry->reported_at + pause);
}

/* Adds the gids of the parts whose homes should be asked now.  Returns when the next can be due. */
int64
tm_prepared_report_slow(int64 interval, ArrayBuildState *gids)
{
	int64		grid = Max(interval, 1);
	int64		now = tm_monotonic();
	int64		lead = tm_clock_peek() - now;
	int64		next = now + grid;

	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	for (int i = 0; i < participants->used; i++)
	{
		Participant *entry = &participants->entries[i];
		int64		due;

		if (!TransactionIdIsValid(entry->xid) || !entry->prepared || entry->claimed)
			continue;
		due = next_question(entry, grid, lead);
		if (due > now)
			next = Min(next, due);
		else
		{
			entry->reported_at = now;
			accumArrayResult(gids, CStringGetTextDatum(entry->gid), false, TEXTOID, CurrentMemoryContext);
		}
	}
	LWLockRelease(tm_shared->prepared_lock);
	return next;
}

void
tm_prepared_raise_floor(const char *gid, int64 floor)
{
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	for (int i = 0; i < participants->used; i++)
	{
		Participant *entry = &participants->entries[i];

		if (TransactionIdIsValid(entry->xid) && strcmp(entry->gid, gid) == 0)
			entry->floor = Max(entry->floor, floor);
	}
	LWLockRelease(tm_shared->prepared_lock);
}

/* Is any part being prepared, prepared, or being finished? */
bool
tm_prepared_any(void)
{
	bool		any;

	LWLockAcquire(tm_shared->prepared_lock, LW_SHARED);
	any = participants->used > 0;
	LWLockRelease(tm_shared->prepared_lock);
	return any;
}

/* Is any transaction still prepared that was so at this reading of the monotonic clock? */
bool
tm_prepared_before(int64 monotonic)
{
	bool		found = false;

	LWLockAcquire(tm_shared->prepared_lock, LW_SHARED);
	for (int i = 0; i < participants->used; i++)
	{
		Participant *entry = &participants->entries[i];

		if (TransactionIdIsValid(entry->xid) && entry->prepared && !entry->claimed && entry->since < monotonic)
			found = true;
	}
	LWLockRelease(tm_shared->prepared_lock);
	return found;
}
