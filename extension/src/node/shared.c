/*
 * shared.c
 *		Shared memory, settings and workers of the commit path.
 */
#include "postgres.h"

#include "miscadmin.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "access/xlog.h"
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "postmaster/bgworker_internals.h"
#include "postmaster/interrupt.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/shmem.h"
#include "tcop/tcopprot.h"
#include "utils/guc.h"
#include "utils/guc_tables.h"
#include "utils/pidfile.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"

#include "node/node.h"

TmShared   *tm_shared;
TmFlight   *tm_flights;

char	   *tm_database;
int			tm_stated_epoch;
bool		tm_require_enrolment;
bool		tm_require_replica;
bool		tm_commit_awaits_renewal;
bool		tm_stale_reads;
int			tm_max_clock_skew_ms = 1000;


/* A positive number that nobody can guess. */
int64
tm_random_id(void)
{
	uint64		bits;

	if (!pg_strong_random(&bits, sizeof(bits)))
		elog(ERROR, "could not generate a random number");
	return (int64) (bits >> 1 | 1);
}

void
tm_wake(Latch *worker)
{
	if (worker != NULL)
		SetLatch(worker);
}

/* Connects a worker, with settings that the database's owner cannot change under it. */
void
tm_worker_start(TmWorkerKind kind)
{
	static const char *const settings[][2] = {
		{"tidemark.internal", "on"},
		{"search_path", "pg_catalog, pg_temp"},
		{"synchronous_commit", "on"},
		{"default_transaction_read_only", "off"},
		{"default_transaction_isolation", "read committed"},
		{"lock_timeout", "0"},
#if PG_VERSION_NUM >= 170000
		{"transaction_timeout", "0"},
#endif
		{"pgaudit.log", "none"},
		{"role", "none"},
		{"jit", "off"},
		{"max_parallel_workers_per_gather", "0"},
	};

	tm_worker_announce(kind);
	pqsignal(SIGHUP, SignalHandlerForConfigReload);
	pqsignal(SIGTERM, die);
	BackgroundWorkerUnblockSignals();
	BackgroundWorkerInitializeConnection(tm_database, NULL, BGWORKER_BYPASS_ALLOWCONN);
	for (int i = 0; i < lengthof(settings); i++)
		SetConfigOption(settings[i][0], settings[i][1], PGC_SUSET, PGC_S_OVERRIDE);
}

/* The flag that tells a WAL sender so is private, but the lock file says it too. */
bool
tm_server_is_stopping(void)
{
	char		text[4 * MAXPGPATH];
	int			file = open("postmaster.pid", O_RDONLY);
	ssize_t		length;

	if (file < 0)
		return false;
	length = read(file, text, sizeof(text) - 1);
	close(file);
	text[Max(length, 0)] = '\0';
	return strstr(text, "\n" PM_STATUS_STOPPING) != NULL;
}

/* A replica may have the setting in its configuration.  That must not take the lease from all readers once it is promoted. */
bool
tm_wants_stale_reads(void)
{
	static struct config_generic *setting;

	if (likely(!tm_stale_reads))
		return false;
	if (setting == NULL)
		setting = tm_find_setting("tidemark.stale_reads");
	return setting->source > PGC_S_ARGV || RecoveryInProgress();
}

/* For measuring only: see internal/try. */
void
tm_try(const char *format,...)
{
	static FILE *file;
	static bool tried;
	static int64 flushed_at;
	int64		now = tm_kernels_wall_clock();
	va_list		values;

	if (!tried)
		file = fopen(psprintf("/var/tmp/trace/marker.%d", MyProcPid), "a");
	tried = true;
	if (file == NULL)
		return;
	fprintf(file, "%ld ", now);
	va_start(values, format);
	vfprintf(file, format, values);
	va_end(values);
	fputc('\n', file);
	if (now - flushed_at > 1000000)
		flushed_at = now + fflush(file);
}
