/*
 * prepared.c
 *		The participants of a transaction across nodes.
 *
 * PREPARE takes a reading of the clock, the transaction's floor.  The home
 * picks a timestamp above it, and until that timestamp is in the WAL here, no
 * mark may pass the floor.
 *
 * The floor must outlive shared memory, or after a restart we could not refuse
 * a timestamp that is below a mark.  So the transaction also holds a lock whose
 * tag is the floor: PostgreSQL saves a prepared transaction's locks with it,
 * and takes them again after a crash or a promotion.
 *
 * A prepared transaction outside the protocol (our own, or one from before the
 * enrolment) has no floor.  It gets a fresh timestamp when it commits.
 */
#include "postgres.h"

#include "access/twophase.h"
#include "executor/spi.h"
#include "miscadmin.h"
#include "storage/lock.h"
#include "storage/procarray.h"

#include "commit/commit.h"

#define FLOOR_LOCK_CLASS 21581

typedef struct Participant
{
	TransactionId xid;			/* invalid if the entry is free */
	bool		prepared;		/* false until PREPARE has succeeded */
	bool		claimed;		/* a backend is finishing it */
	int64		floor;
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
add_participant(const char *gid, TransactionId xid, int64 floor, bool prepared)
{
	Participant *entry = participants->entries;

	Assert(TransactionIdIsValid(xid) && tm_gid_home_length(gid) > 0);
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	while (entry < participants->entries + participants->used && TransactionIdIsValid(entry->xid))
		entry++;
	if (entry == participants->entries + capacity())
		elog(ERROR, "Tidemark's table of prepared transactions is full");
	participants->used = Max(participants->used, entry - participants->entries + 1);
	*entry = (Participant) {.xid = xid,.prepared = prepared,.floor = floor};
	strlcpy(entry->gid, gid, GIDSIZE);
	LWLockRelease(tm_shared->prepared_lock);
	return entry;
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

/* Finds the floors of recovered transactions.  No other backend has been let in yet. */
void
tm_prepared_load(void)
{
	const char *query =
		"SELECT p.gid, p.transaction, coalesce(l.classid::int8 << 32 | l.objid::int8, 0)"
		"  FROM pg_prepared_xacts p LEFT JOIN pg_locks l"
		"    ON l.locktype = 'userlock' AND l.objsubid = " CppAsString2(FLOOR_LOCK_CLASS)
		"   AND l.database::text = p.transaction::text"
		" WHERE p.database = current_database()";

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
							DatumGetInt64(SPI_getbinval(row, columns, 3, &isnull)), true);
	}
	SPI_finish();
}

/* The callback before PREPARE is not told the gid. */
void
tm_prepared_name(const char *gid)
{
	strlcpy(preparing_gid, gid, GIDSIZE);
}

/* The caller's flight holds marks back until the entry does. */
void
tm_prepared_before_prepare(int64 floor)
{
	TransactionId xid = GetTopTransactionId();
	LOCKTAG		tag;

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

	Assert(mine == NULL && floor > tm_get(&tm_shared->resolved));
	SET_LOCKTAG_ADVISORY(tag, xid, (uint32) (floor >> 32), (uint32) floor, FLOOR_LOCK_CLASS);
	tag.locktag_type = LOCKTAG_USERLOCK;
	(void) LockAcquire(&tag, ShareLock, false, false);
	mine = add_participant(preparing_gid, xid, floor, false);
}

void
tm_prepared_after_transaction(bool prepared)
{
	preparing_gid[0] = '\0';
	/* We still hold a claim only if the statement failed, perhaps after it had done its work. */
	if (mine != NULL)
		release_mine(mine->claimed ? TransactionIdIsInProgress(mine->xid) : prepared);
}

/* While we hold the claim, the gid cannot come to mean another transaction with another floor. */
static void
claim(const char *gid)
{
	bool		busy = false;

	Assert(mine == NULL);
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	for (int i = 0; i < participants->used && mine == NULL; i++)
	{
		Participant *entry = &participants->entries[i];

		if (!TransactionIdIsValid(entry->xid) || strcmp(entry->gid, gid) != 0)
			continue;
		if (entry->claimed || !entry->prepared)
			busy = true;
		else
		{
			entry->claimed = true;
			mine = entry;
		}
	}
	LWLockRelease(tm_shared->prepared_lock);

	/* The same SQLSTATEs as PostgreSQL gives. */
	if (mine == NULL && busy)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("another session is working on prepared transaction \"%s\"", gid)));
	if (mine == NULL)
		ereport(ERROR,
				(errcode(ERRCODE_UNDEFINED_OBJECT),
				 errmsg("there is no prepared transaction \"%s\"", gid)));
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

/* Before COMMIT PREPARED or ROLLBACK PREPARED.  Returns the statement that PostgreSQL is to run. */
PlannedStmt *
tm_prepared_begin_finish(PlannedStmt *planned)
{
	TransactionStmt *statement;
	bool		committing;
	int64		ts = 0;

	planned = copyObject(planned);
	statement = castNode(TransactionStmt, planned->utilityStmt);
	committing = statement->kind == TRANS_STMT_COMMIT_PREPARED;
	PreventInTransactionBlock(true, committing ? "COMMIT PREPARED" : "ROLLBACK PREPARED");
	if (committing)
		statement->gid = split_timestamp(statement->gid, &ts);

	tm_finish_begin(committing, ts);
	if (tm_gid_home_length(statement->gid) == 0)
		return planned;
	claim(statement->gid);

	/* An operator's own session may leave the timestamp out, to end what a client got wrong. */
	if (committing && ts == 0 && !tm_internal)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot commit \"%s\" without its timestamp", statement->gid),
				 errhint("Use COMMIT PREPARED '%s@<the home's tidemark.last_commit_ts()>'.", statement->gid)));
	if (ts != 0 && ts <= mine->floor)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot commit \"%s\" at " INT64_FORMAT, statement->gid, ts),
				 errdetail("It was prepared at " INT64_FORMAT ", and must commit after that.", mine->floor),
				 errhint("Read tidemark.clock() after each PREPARE, and pass the highest to tidemark.decide().")));
	/* The floor has kept marks below this timestamp. */
	Assert(ts == 0 || mine->floor == 0 || ts > tm_get(&tm_shared->resolved));
	return planned;
}

void
tm_prepared_end_finish(void)
{
	release_mine(false);
	tm_finish_end();
}

/* The highest timestamp, up to "limit", that is below every prepared transaction. */
int64
tm_prepared_floor(int64 limit)
{
	LWLockAcquire(tm_shared->prepared_lock, LW_SHARED);
	for (int i = 0; i < participants->used; i++)
	{
		Participant *entry = &participants->entries[i];

		if (TransactionIdIsValid(entry->xid) && entry->floor < limit &&
			!(entry->claimed && tm_is_logged(entry->xid)))
			limit = entry->floor;
	}
	LWLockRelease(tm_shared->prepared_lock);
	return limit;
}
