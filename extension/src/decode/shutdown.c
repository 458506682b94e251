/*
 * shutdown.c
 *		Keeps our WAL senders from holding up a shutdown.
 *
 * A server stops only when every WAL sender has sent all of the log and its
 * reader has acknowledged it.  Ours may never get there: the agent stops reading
 * while its twin is away, it may be frozen, and a mark is held back while the
 * replica is gone.  So a sender gets a short while to finish, and then ends
 * itself.  Nothing is lost, because the slot keeps all that was not confirmed.
 *
 * Most of those waits are in PostgreSQL's own loops, where no callback of a
 * plugin runs.  A timer is the one way in, so the watch runs in a signal handler.
 */
#include "postgres.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "storage/latch.h"
#include "utils/pidfile.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"

#include "decode/decode.h"
#include "node/node.h"
#include "workers/workers.h"

#define TICK_MS			1000
#define TICKS_TO_FINISH 2

static TimeoutId timer = MAX_TIMEOUTS;
static volatile sig_atomic_t ticks_since_shutdown;

/*
 * A smart shutdown is "stopping" too, while its sessions go on writing.  The
 * marker is told to leave only once they are gone.
 */
static void
on_tick(void)
{
	if (!tm_marker_has_left() || !tm_server_is_stopping() || ++ticks_since_shutdown <= TICKS_TO_FINISH)
		return;

	/* Otherwise the message that says why we die could wait for the reader too. */
	shutdown(MyProcPort->sock, SHUT_RDWR);
	ProcDiePending = true;
	InterruptPending = true;
	SetLatch(MyLatch);
}

/* An error ends the watch too, since PostgreSQL then stops all timers. */
void
tm_watch_for_shutdown(void)
{
	if (timer == MAX_TIMEOUTS)
		timer = RegisterTimeout(USER_TIMEOUT, on_tick);
	enable_timeout_every(timer, TimestampTzPlusMilliseconds(GetCurrentTimestamp(), TICK_MS), TICK_MS);
}

void
tm_stop_watching_for_shutdown(void)
{
	if (timer != MAX_TIMEOUTS)
		disable_timeout(timer, false);
}
