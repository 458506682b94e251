/*
 * forerunner.c
 *		The worker that creates WAL segments before they are needed.
 *
 * When PostgreSQL has no old segment to reuse, the backend that reaches the end
 * of the log fills a new one with zeros and syncs it, holding the lock that
 * every commit, mark and seal waits for.  A sync point needs every server, so
 * in a fleet some server is nearly always in that pause.  It happens whenever
 * the log grows: on a young server, in a burst, and while a slot holds it.
 *
 * It is not the keeper's job, because a slow disk would delay the ceiling.
 */
#include "postgres.h"

#include <unistd.h>

#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "miscadmin.h"
#include "postmaster/interrupt.h"
#include "utils/guc.h"
#include "utils/wait_event.h"

#include "commit/commit.h"

#define ROUND_MS	200
/* We prepare for this many rounds like the last, so an idle server makes no segment that it may never use. */
#define LEAD_ROUNDS	10

int			tm_wal_segments_ahead;

static void
create_segment(XLogSegNo segment)
{
	TimeLineID	timeline = GetWALInsertionTimeLine();

	close(XLogFileInit(segment, timeline));

	/*
	 * If we slept so long that the segment was written and removed meanwhile,
	 * we have made an empty impostor, which must not be streamed or archived.
	 */
	if (segment <= XLogGetLastRemovedSegno())
	{
		char		path[MAXPGPATH];

		XLogFilePath(path, timeline, segment, wal_segment_size);
		unlink(path);
	}
}

void
tm_forerunner_main(Datum arg)
{
	XLogSegNo	ready = 0;		/* this segment and those before it have existed */
	XLogRecPtr	before;

	tm_worker_start();
	before = GetXLogInsertRecPtr();
	for (;;)
	{
		XLogRecPtr	now;
		XLogSegNo	current;
		XLogSegNo	wanted;

		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, ROUND_MS, PG_WAIT_EXTENSION);
		ResetLatch(MyLatch);
		CHECK_FOR_INTERRUPTS();
		if (ConfigReloadPending)
		{
			ConfigReloadPending = false;
			ProcessConfigFile(PGC_SIGHUP);
		}

		now = GetXLogInsertRecPtr();
		XLByteToSeg(now, current, wal_segment_size);
		XLByteToSeg(now + (now - before) * LEAD_ROUNDS, wanted, wal_segment_size);
		wanted = Min(wanted, current + tm_wal_segments_ahead);
		before = now;
		for (ready = Max(ready, current); ready < wanted && tm_mode() != TM_UNENROLLED; ready++)
		{
			CHECK_FOR_INTERRUPTS();
			create_segment(ready + 1);
		}
	}
}
