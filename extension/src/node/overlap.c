/*
 * overlap.c
 *		Has the partner hear of a flush while the replicas do.
 *
 * A commit that waits for its replica and then for the partner takes twice as long as
 * stock PostgreSQL's.  So a replica's WAL sender tells the partner of each flush, just
 * after it has sent that.  But the partner then knows of log that no replica may ever
 * get, and that must not have a sound successor refused.  So a note has two positions:
 *
 *	- "through", which some replica has confirmed.  A disk that ends before it is old.
 *	- "ahead", the leader's flush, together with the lives of the replicas (unbroken.c).
 *
 * A reply may leave on the word of "ahead" only once every one of those replicas has its
 * commit, and only if none has come or gone since the question.  A disk that ends between
 * the two is then sound if it was promoted in a life that the note names.  Any other
 * might lack an acknowledged commit, and an operator must decide (internal/lease/heard.go).
 *
 * A later note, with other replicas, takes the place of the one that released a reply.  So
 * a commit raises "through" before it looks at the replicas, and a note reads it after.
 * A change of partner counts as a change of replicas, since etcd records only "through".
 * model/overlap.pml checks these rules.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "fmgr.h"
#include "libpq/auth.h"
#include "libpq/libpq.h"
#include "port/pg_bswap.h"
#include "replication/walsender.h"
#include "replication/walsender_private.h"
#include "storage/ipc.h"

#include "node/node.h"

static ClientAuthentication_hook_type next_authentication;

/* In a WAL sender. */
static const PQcommMethods *socket_methods;
static int64 replicas_life;		/* 0 if it has stated none */
static bool is_counted;

/* The caller holds the mutex of the questions.  Nothing that was asked before can release a reply any more. */
static void
begin_version(TmOverlap *overlap)
{
	overlap->version++;
	overlap->told = overlap->heard = 0;
}

/* The lease has another partner or none, or its line has changed.  The caller holds the lock. */
void
tm_overlap_change_partner(const TmLine *line)
{
	TmQuestions *questions = &tm_shared->hearing.questions;

	SpinLockAcquire(&questions->mutex);
	begin_version(&questions->overlap);
	questions->overlap.is_understood = line->address.salen != 0;
	SpinLockRelease(&questions->mutex);
}

/* Counts our replica among the leader's, or no longer. */
static void
count_replica(bool counted)
{
	TmQuestions *questions = &tm_shared->hearing.questions;
	TmOverlap  *overlap = &questions->overlap;
	int			place = 0;

	SpinLockAcquire(&questions->mutex);
	while (place < TM_NAMED_REPLICAS && overlap->senders[place] != (counted ? NULL : MyWalSnd))
		place++;
	if (place < TM_NAMED_REPLICAS && replicas_life != 0)
	{
		overlap->senders[place] = counted ? MyWalSnd : NULL;
		overlap->lives[place] = counted ? replicas_life : 0;
	}
	else
		overlap->unnamed += counted ? 1 : -1;
	begin_version(overlap);
	SpinLockRelease(&questions->mutex);
	is_counted = counted;
}

/* This comes before PostgreSQL frees the sender's slot for another. */
static void
leave(int code, Datum arg)
{
	if (is_counted)
		count_replica(false);
}

/*
 * A WAL sender calls this in each round of its loop.  Only a replica that can confirm
 * commits counts.  pg_receivewal can too, but it replays nothing and is never promoted.
 */
static int
on_flush(void)
{
	int			failed = socket_methods->flush_if_writable();
	bool		counts = MyWalSnd != NULL && MyWalSnd->state >= WALSNDSTATE_STREAMING && MyWalSnd->sync_standby_priority > 0 &&
		MyWalSnd->apply != InvalidXLogRecPtr && !RecoveryInProgress();

	if (counts != is_counted && !proc_exit_inprogress)
		count_replica(counts);
	if (is_counted && replicas_life != 0 && pg_atomic_read_u32(&tm_shared->hearing.committing) > 0)
	{
		XLogRecPtr	flushed = GetFlushRecPtr(NULL);

		/* At the end of a page it may lie within a record, and a crash would leave the log shorter. */
		if (flushed % XLOG_BLCKSZ != 0)
			tm_line_tell_ahead(flushed);
	}
	return failed;
}

static void
on_authentication(Port *port, int status)
{
	static PQcommMethods methods;

	if (next_authentication)
		next_authentication(port, status);
	if (!am_walsender || am_db_walsender)
		return;
	replicas_life = tm_life_in_options(port->cmdline_options);
	before_shmem_exit(leave, 0);
	socket_methods = PqCommMethods;
	methods = *socket_methods;
	methods.flush_if_writable = on_flush;
	PqCommMethods = &methods;
}

/*
 * How far every named replica has flushed.  The position of a PREPARE is where its
 * record starts, so the end of a page, which may lie within that record, counts for nothing.
 */
XLogRecPtr
tm_overlap_on_every_replica(const TmOverlap *overlap)
{
	XLogRecPtr	least = PG_INT64_MAX;

	for (int i = 0; i < TM_NAMED_REPLICAS; i++)
	{
		WalSnd	   *sender = overlap->senders[i];
		XLogRecPtr	flushed;

		if (sender == NULL)
			continue;
		SpinLockAcquire(&sender->mutex);
		flushed = sender->flush;
		SpinLockRelease(&sender->mutex);
		least = Min(least, flushed % XLOG_BLCKSZ != 0 ? flushed : InvalidXLogRecPtr);
	}
	return least;
}

TmOverlap
tm_overlap_now(void)
{
	TmQuestions *questions = &tm_shared->hearing.questions;
	TmOverlap	overlap;

	SpinLockAcquire(&questions->mutex);
	overlap = questions->overlap;
	SpinLockRelease(&questions->mutex);
	return overlap;
}

/* Says whether an answer about "ahead" releases the replies up to a position, and notes that for the others. */
bool
tm_overlap_releases(int64 position)
{
	TmHearing  *hearing = &tm_shared->hearing;
	TmOverlap	overlap;
	int64		released;
	int64		through;

	/* A first look without the mutex can only make us wait on. */
	if (((volatile TmOverlap *) &hearing->questions.overlap)->heard < position)
		return false;
	overlap = tm_overlap_now();
	through = tm_get(&hearing->through);
	released = tm_overlap_on_every_replica(&overlap);
	released = Min(released, Min(overlap.heard, through));
	if (released < position || tm_overlap_now().version != overlap.version)
		return false;
	tm_raise(&hearing->heard, released);
	return true;
}

/* An invented "ahead" would have a sound disk wait for an operator. */
bool
tm_overlap_sign(int64 reign, int64 life, Oid lives, const TmAhead *ahead, int64 *signature)
{
	struct
	{
		char		purpose[24];
		int64		note[3];
		char		ahead[offsetof(TmAhead, signature)];
	}			text = {"tidemark note's ahead", {reign, life, lives}};

	memcpy(text.ahead, ahead, sizeof(text.ahead));
	return tm_sign(&text, sizeof(text), signature);
}

/* ahead_excludes(reign, life, ahead, replica) says whether a life has signed this part of a note, and left a replica's life out. */
PG_FUNCTION_INFO_V1(tm_ahead_excludes);
Datum
tm_ahead_excludes(PG_FUNCTION_ARGS)
{
	bytea	   *shown = PG_GETARG_BYTEA_PP(2);
	int64		replica = PG_GETARG_INT64(3);
	TmAhead		ahead;
	int64		signature;

	if (VARSIZE_ANY_EXHDR(shown) != sizeof(ahead))
		PG_RETURN_BOOL(false);
	memcpy(&ahead, VARDATA_ANY(shown), sizeof(ahead));
	if (!tm_overlap_sign(PG_GETARG_INT64(0), PG_GETARG_INT64(1), tm_own_table("lives"), &ahead, &signature))
		elog(ERROR, "could not sign a note");
	for (int i = 0; i < TM_NAMED_REPLICAS; i++)
		if (replica != 0 && pg_ntoh64(ahead.lives[i]) == replica)
			PG_RETURN_BOOL(false);
	PG_RETURN_BOOL(signature == ahead.signature);
}

void
tm_overlap_init(void)
{
	next_authentication = ClientAuthentication_hook;
	ClientAuthentication_hook = on_authentication;
}
