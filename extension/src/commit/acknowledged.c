/*
 * acknowledged.c
 *		Remembers, outside the disk, how far the server has acknowledged its log.
 *
 * A disk that goes back to just before a commit looks like one that crashed at
 * that moment, unless something else has heard of the commit.  The machine's
 * memory can hear of it for the price of one store.  So each life of a server
 * keeps the end of its last acknowledged record in a segment of shared memory
 * that outlasts the server, and the next life compares that with where its
 * recovery ended.
 *
 * The segment is lost when the machine restarts, and a slot when another life
 * takes it.  Then nothing is known, and nothing is refused.  All servers of one
 * system user share the segment, so that none is ever left behind.
 */
#include "postgres.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "access/xlogrecovery.h"
#include "common/hashfn.h"
#include "fmgr.h"
#include "miscadmin.h"

#include "commit/commit.h"

/* The number in the name changes with the layout. */
#define SEGMENT_NAME	"/tidemark.acknowledged.1.%u"
#define SLOTS			65536

typedef struct Slot
{
	pg_atomic_uint64 owner;		/* see owner_of() */
	pg_atomic_uint64 through;
} Slot;

static Slot *slots;				/* NULL if there is no segment */
static uint64 own_life;			/* owner_of() this incarnation */

/* A replica on the same machine knows its leader's lives, and must not be judged by them. */
static uint64
owner_of(int64 incarnation)
{
	return hash_bytes_extended((const unsigned char *) DataDir, strlen(DataDir), incarnation);
}

/* Another user could make a segment of this name first, and then have a sound disk refused. */
static Slot *
map_segment(void)
{
	int			fd = shm_open(psprintf(SEGMENT_NAME, (unsigned) geteuid()), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
	void	   *memory = MAP_FAILED;
	struct stat status;

	if (fd < 0)
		return NULL;
	if (fstat(fd, &status) == 0 && status.st_uid == geteuid() && posix_fallocate(fd, 0, SLOTS * sizeof(Slot)) == 0)
		memory = mmap(NULL, SLOTS * sizeof(Slot), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	close(fd);
	return memory == MAP_FAILED ? NULL : memory;
}

/* In the postmaster, for each new incarnation.  Backends inherit the mapping. */
void
tm_acknowledged_attach(void)
{
	if (slots == NULL)
		slots = map_segment();
	if (slots == NULL)
	{
		ereport(LOG,
				(errmsg("could not map the shared memory in which Tidemark remembers acknowledged commits"),
				 errdetail("A disk that loses only its last commits may go unnoticed.")));
		return;
	}
	own_life = owner_of(tm_shared->incarnation);
	pg_atomic_exchange_u64(&slots[own_life % SLOTS].owner, own_life);
	pg_atomic_exchange_u64(&slots[own_life % SLOTS].through, 0);
}

/* A client is about to hear of a record that is flushed, and ends at or after this position. */
void
tm_acknowledge(XLogRecPtr through)
{
	if (slots != NULL && pg_atomic_read_u64(&slots[own_life % SLOTS].owner) == own_life)
		tm_raise(&slots[own_life % SLOTS].through, through);
}

/*
 * Did this server's recovery end before something that the given life had
 * acknowledged?  A disk that needed no recovery holds the whole of that life.
 */
PG_FUNCTION_INFO_V1(tm_recovered_short_of);
Datum
tm_recovered_short_of(PG_FUNCTION_ARGS)
{
	uint64		life = owner_of(PG_GETARG_INT64(0));
	XLogRecPtr	recovered = GetXLogReplayRecPtr(NULL);
	XLogRecPtr	through;

	if (slots == NULL || life == own_life || XLogRecPtrIsInvalid(recovered))
		PG_RETURN_BOOL(false);
	through = pg_atomic_read_u64(&slots[life % SLOTS].through);
	pg_read_barrier();
	PG_RETURN_BOOL(pg_atomic_read_u64(&slots[life % SLOTS].owner) == life && recovered < through);
}
