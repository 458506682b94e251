/*
 * acknowledged.c
 *		Remembers, outside the disk, how far the server has acknowledged its log.
 *
 * A disk that goes back to just before a commit looks like one that crashed at
 * that moment, unless something else has heard of the commit.  The machine's
 * memory can hear of it for the price of one store.  So each life of a server
 * keeps the end of its last acknowledged record in a segment of shared memory
 * that outlasts the server, and the next life compares that with where its
 * log ended.  An old disk may not know of the life that came after it, so the
 * segment also says which life was the last to acknowledge anything from each
 * data directory, in each reign.
 *
 * The segment is lost when the machine restarts, and a slot when another life
 * takes it.  Then only other machines know (hearing.c).  They hear of nothing
 * before a node's first lease, and may be away.  All servers of one system user
 * share the segment, so that none is ever left behind.
 */
#include "postgres.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "common/controldata_utils.h"
#include "common/hashfn.h"
#include "fmgr.h"
#include "miscadmin.h"

#include "node/node.h"

/* The number in the name changes with the layout. */
#define SEGMENT_NAME	"/tidemark.acknowledged.2.%u"
#define SLOTS			65536

typedef struct Slot
{
	pg_atomic_uint64 owner;		/* an incarnation */
	pg_atomic_uint64 through;
} Slot;

typedef struct Segment
{
	Slot		lives[SLOTS];

	/*
	 * By key_of(): an incarnation, XORed with that key.  An entry that another
	 * key has taken thus names a life that owns no slot.
	 */
	pg_atomic_uint64 last_lives[SLOTS];
} Segment;

static Segment *segment;		/* NULL if there is none */
static uint64 own_life;			/* this incarnation */
static uint64 own_place;		/* a hash of the data directory and the system identifier */
static XLogRecPtr first_checkpoint; /* the end of the log, if the disk needed no recovery */

/*
 * A replica on the same machine must not be judged by its leader's commits, nor
 * a disk by those of a reign that a failover has given up.
 */
static uint64
key_of(int64 reign)
{
	return hash_bytes_extended((const unsigned char *) &reign, sizeof(reign), own_place);
}

/* Another user could make a segment of this name first, and then have a sound disk refused. */
static Segment *
map_segment(void)
{
	int			fd = shm_open(psprintf(SEGMENT_NAME, (unsigned) geteuid()), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
	void	   *memory = MAP_FAILED;
	struct stat status;

	if (fd < 0)
		return NULL;
	if (fstat(fd, &status) == 0 && status.st_uid == geteuid() && posix_fallocate(fd, 0, sizeof(Segment)) == 0)
		memory = mmap(NULL, sizeof(Segment), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	close(fd);
	return memory == MAP_FAILED ? NULL : memory;
}

/* In the postmaster, for each new incarnation.  Backends inherit the mapping. */
void
tm_acknowledged_attach(void)
{
	ControlFileData *control;
	bool		checksum_is_right;	/* the postmaster has checked that already */

	if (segment == NULL)
		segment = map_segment();
	if (segment == NULL)
	{
		ereport(LOG,
				(errmsg("could not map the shared memory in which Tidemark remembers acknowledged commits"),
				 errdetail("A disk that loses only its last commits may go unnoticed.")));
		return;
	}
	control = get_controlfile(DataDir, &checksum_is_right);
	own_place = hash_bytes_extended((const unsigned char *) DataDir, strlen(DataDir), control->system_identifier);
	first_checkpoint = control->checkPoint;
	pfree(control);
	own_life = tm_shared->incarnation;
	pg_atomic_exchange_u64(&segment->lives[own_life % SLOTS].owner, own_life);
	pg_atomic_exchange_u64(&segment->lives[own_life % SLOTS].through, 0);
}

static void
remember(XLogRecPtr through, int64 reign)
{
	uint64		key = key_of(reign);
	Slot	   *own;

	if (segment == NULL)
		return;
	own = &segment->lives[own_life % SLOTS];
	if (pg_atomic_read_u64(&own->owner) != own_life)
		return;
	tm_raise(&own->through, through);
	if (pg_atomic_read_u64(&segment->last_lives[key % SLOTS]) != (own_life ^ key))
		pg_atomic_exchange_u64(&segment->last_lives[key % SLOTS], own_life ^ key);
}

/* A client is about to hear of a record that is flushed, and ends at or after this position. */
void
tm_acknowledge(XLogRecPtr through, int64 reign)
{
	tm_raise(&tm_shared->hearing.through, through);
	remember(through, reign);
}

/* This life has acknowledged commits that its log lacks, however long that grows. */
void
tm_acknowledged_is_lost(int64 reign)
{
	remember(PG_INT64_MAX, reign);
}

/* Where the log ended with the last life that this disk knows of.  A promoted replica's ends with all that it has replayed. */
static XLogRecPtr
log_end_at_start(void)
{
	if (!RecoveryInProgress())
		tm_node_require();
	if (tm_shared->last_life_end != InvalidXLogRecPtr)
		return tm_shared->last_life_end;
	return Max(GetXLogReplayRecPtr(NULL), first_checkpoint);
}

PG_FUNCTION_INFO_V1(tm_log_end_at_start);
Datum
tm_log_end_at_start(PG_FUNCTION_ARGS)
{
	PG_RETURN_INT64(log_end_at_start());
}

/*
 * Can this machine tell by itself that the log has all that the last life on this
 * disk acknowledged?  It can if that life has logged its own end (workers/hand_back.c),
 * and if the machine's memory has outlasted it.  Then nobody has to wait for a partner
 * that is away.  That PostgreSQL needed no recovery proves nothing: pg_rewind and
 * Patroni run that beforehand, in single-user mode, and shut down cleanly.
 */
PG_FUNCTION_INFO_V1(tm_started_whole);
Datum
tm_started_whole(PG_FUNCTION_ARGS)
{
	uint64		life = PG_GETARG_INT64(0);
	XLogRecPtr	end = log_end_at_start();
	XLogRecPtr	through;

	if (tm_shared->handed_back_by == life)
		PG_RETURN_BOOL(true);
	if (segment == NULL)
		PG_RETURN_BOOL(false);
	through = pg_atomic_read_u64(&segment->lives[life % SLOTS].through);
	pg_read_barrier();
	PG_RETURN_BOOL(pg_atomic_read_u64(&segment->lives[life % SLOTS].owner) == life && end >= through);
}

/*
 * Did this primary's log, as this life found it, end before something that an
 * earlier life had acknowledged in the same reign?  The disk need not know of
 * that life.  The answer is lost once this life acknowledges anything, so
 * tidemark.note_life stores it first.
 */
PG_FUNCTION_INFO_V1(tm_started_short);
Datum
tm_started_short(PG_FUNCTION_ARGS)
{
	uint64		key = key_of(tm_get(&tm_shared->reign));
	uint64		life;
	XLogRecPtr	through;

	if (segment == NULL || !tm_mode_is_primary(tm_mode()))
		PG_RETURN_BOOL(false);
	life = pg_atomic_read_u64(&segment->last_lives[key % SLOTS]) ^ key;
	if (life == own_life)
		PG_RETURN_BOOL(false);
	pg_read_barrier();
	through = pg_atomic_read_u64(&segment->lives[life % SLOTS].through);
	pg_read_barrier();
	PG_RETURN_BOOL(pg_atomic_read_u64(&segment->lives[life % SLOTS].owner) == life && log_end_at_start() < through);
}
