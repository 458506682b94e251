/*
 * followers.c
 *		How far the decoder and the twin have come, for statements that wait for them.
 *
 * See capture/pace.c.  All of it is advice: a wrong or missing report costs only
 * time.  Each report lapses, so nobody waits for a follower that has gone silent.
 */
#include "postgres.h"

#include "catalog/pg_type.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/ipc.h"
#include "storage/shmem.h"
#include "utils/array.h"

#include "node/node.h"

#define LOCK_NAME			"tidemark followers"

/* The decoder reports after so many bytes of WAL, and counts as stalled after so long without. */
#define DECODER_STEP		(64 * 1024)
#define DECODER_SILENCE_US	500000

/* The twin reports ten times a second, or once for each round trip if that takes longer. */
#define TWIN_SILENCE_US		1000000

/* More than a twin works on at once. */
#define MAX_LISTED			8

typedef struct Listed
{
	int			count;
	int64		numbers[MAX_LISTED];
} Listed;

typedef struct Backlog
{
	int64		heard_at;		/* on the monotonic clock */
	bool		is_behind;
	Listed		transactions;
	Listed		builds;
} Backlog;

typedef struct Followers
{
	pg_atomic_uint64 decoded;
	pg_atomic_uint64 decoded_at;	/* on the monotonic clock */
	LWLock	   *lock;			/* guards the backlog */
	Backlog		backlog;
} Followers;

static shmem_request_hook_type next_shmem_request;
static shmem_startup_hook_type next_shmem_startup;

static Followers *followers;

/* A new stream first reads old WAL again.  It counts as stalled until it has passed the one before. */
void
tm_note_decoded(XLogRecPtr lsn)
{
	if (lsn < pg_atomic_read_u64(&followers->decoded) + DECODER_STEP)
		return;
	pg_atomic_write_u64(&followers->decoded, lsn);
	pg_atomic_write_u64(&followers->decoded_at, tm_monotonic());
}

/* How far the stream to the twin has read the WAL, or InvalidXLogRecPtr if it does not move. */
XLogRecPtr
tm_decoded_lsn(void)
{
	return tm_monotonic() - tm_get(&followers->decoded_at) < DECODER_SILENCE_US ? pg_atomic_read_u64(&followers->decoded) : InvalidXLogRecPtr;
}

static Listed
list_of(ArrayType *array)
{
	Listed		listed;
	Datum	   *values;

	deconstruct_array(array, INT8OID, sizeof(int64), FLOAT8PASSBYVAL, TYPALIGN_DOUBLE, &values, NULL, &listed.count);
	listed.count = Min(listed.count, MAX_LISTED);
	for (int i = 0; i < listed.count; i++)
		listed.numbers[i] = DatumGetInt64(values[i]);
	return listed;
}

PG_FUNCTION_INFO_V1(tidemark_note_backlog);
Datum
tidemark_note_backlog(PG_FUNCTION_ARGS)
{
	Backlog		backlog = {tm_monotonic(), PG_GETARG_BOOL(0), list_of(PG_GETARG_ARRAYTYPE_P(1)), list_of(PG_GETARG_ARRAYTYPE_P(2))};

	LWLockAcquire(followers->lock, LW_EXCLUSIVE);
	followers->backlog = backlog;
	LWLockRelease(followers->lock);
	PG_RETURN_VOID();
}

static Backlog
recent_backlog(void)
{
	Backlog		backlog;

	LWLockAcquire(followers->lock, LW_SHARED);
	backlog = followers->backlog;
	LWLockRelease(followers->lock);
	return tm_monotonic() - backlog.heard_at < TWIN_SILENCE_US ? backlog : (Backlog) {0};
}

static bool
has(Listed listed, int64 number)
{
	for (int i = 0; i < listed.count; i++)
		if (listed.numbers[i] == number)
			return true;
	return false;
}

/* Is the twin working off commits, and well behind with them? */
bool
tm_twin_is_behind(void)
{
	return recent_backlog().is_behind;
}

/* Is it applying this open transaction, with much of it left to do? */
bool
tm_twin_is_applying(TransactionId xid)
{
	return has(recent_backlog().transactions, xid);
}

bool
tm_twin_is_building(int64 build)
{
	return has(recent_backlog().builds, build);
}

static void
request_followers(void)
{
	if (next_shmem_request)
		next_shmem_request();
	RequestAddinShmemSpace(sizeof(Followers));
	RequestNamedLWLockTranche(LOCK_NAME, 1);
}

static void
attach_followers(void)
{
	bool		found;

	if (next_shmem_startup)
		next_shmem_startup();
	LWLockAcquire(AddinShmemInitLock, LW_EXCLUSIVE);
	followers = ShmemInitStruct("tidemark followers", sizeof(Followers), &found);
	if (!found)
	{
		pg_atomic_init_u64(&followers->decoded, 0);
		pg_atomic_init_u64(&followers->decoded_at, 0);
		followers->lock = &GetNamedLWLockTranche(LOCK_NAME)->lock;
		followers->backlog = (Backlog) {0};
	}
	LWLockRelease(AddinShmemInitLock);
}

void
tm_followers_init(void)
{
	next_shmem_request = shmem_request_hook;
	shmem_request_hook = request_followers;
	next_shmem_startup = shmem_startup_hook;
	shmem_startup_hook = attach_followers;
}
