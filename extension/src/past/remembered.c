/*
 * remembered.c
 *		Keeps what a reader has found in our own tables, for as long as it would find the same.
 *
 * To judge a snapshot takes a dozen scans, which is several times the cost of a small query.
 * But two snapshots that see the same transactions see the same rows.  And the latest rows
 * stay the same until a transaction ends, which PostgreSQL counts.
 */
#include "postgres.h"

#include "access/transam.h"
#include "access/xact.h"
#include "storage/sinval.h"
#include "utils/snapmgr.h"

#include "past/past.h"

#define MOST_FACTS		24
/* Nothing is kept for a snapshot with more running transactions. */
#define MOST_RUNNING	256

typedef struct Memory
{
	uint64		round;			/* counts how often it was emptied */
	uint64		invalidations;	/* that the backend had seen */
	int			count;
	struct
	{
		TmFind		find;
		Oid			of;
		int64		value;
	}			facts[MOST_FACTS];
} Memory;

static Memory of_latest;
static uint64 latest_completions;

static Memory of_snapshot;
static TransactionId snapshots_xmax;
static int	running_count;
static TransactionId running[MOST_RUNNING];

static void
forget(Memory *memory)
{
	memory->round++;
	memory->count = 0;
}

static Memory *
memory_of_latest(void)
{
	uint64		completions = *(volatile uint64 *) &TransamVariables->xactCompletionCount;

	pg_read_barrier();
	if (completions != latest_completions)
		forget(&of_latest);
	latest_completions = completions;
	return &of_latest;
}

/* A snapshot from a recovery lists all running transactions as subtransactions. */
static Memory *
memory_of(Snapshot snapshot)
{
	TransactionId *xids = snapshot->takenDuringRecovery ? snapshot->subxip : snapshot->xip;
	int			count = snapshot->takenDuringRecovery ? snapshot->subxcnt : snapshot->xcnt;

	if (snapshot->snapshot_type != SNAPSHOT_MVCC || count > MOST_RUNNING)
		return NULL;
	if (snapshot->xmax != snapshots_xmax || count != running_count || (count > 0 && memcmp(xids, running, count * sizeof(*xids)) != 0))
	{
		forget(&of_snapshot);
		snapshots_xmax = snapshot->xmax;
		running_count = count;
		if (count > 0)
			memcpy(running, xids, count * sizeof(*xids));
	}
	return &of_snapshot;
}

/* Gives find(snapshot, of).  A snapshot of NULL stands for the latest. */
int64
tm_remembered(TmFind find, Snapshot snapshot, Oid of)
{
	Memory	   *memory = NULL;
	uint64		round;
	int64		value;

	/* No snapshot tells of a transaction's own writes. */
	if (!TransactionIdIsValid(GetTopTransactionIdIfAny()) && !HistoricSnapshotActive())
		memory = snapshot == NULL ? memory_of_latest() : memory_of(snapshot);
	if (memory == NULL)
		return find(snapshot, of);
	/* TRUNCATE changes what an old snapshot sees, and a backend learns of changes to the catalog only after their commit. */
	if (memory->invalidations != SharedInvalidMessageCounter)
		forget(memory);
	memory->invalidations = SharedInvalidMessageCounter;
	for (int i = 0; i < memory->count; i++)
		if (memory->facts[i].find == find && memory->facts[i].of == of)
			return memory->facts[i].value;
	round = memory->round;
	value = find(snapshot, of);
	if (round == memory->round && memory->count < MOST_FACTS)
	{
		memory->facts[memory->count].find = find;
		memory->facts[memory->count].of = of;
		memory->facts[memory->count++].value = value;
	}
	return value;
}
