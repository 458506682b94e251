/*
 * wake.c
 *		Letting a stopped WAL sender hear that it is to end.
 *
 * pg_terminate_backend() sends SIGTERM, which a process that has been stopped
 * by a signal does not act on.  It would hold the slot for good.  Service
 * managers follow SIGTERM with SIGCONT for the same reason.
 */
#include "postgres.h"

#include <signal.h>

#include "fmgr.h"
#include "storage/procarray.h"

#include "decode/decode.h"

PG_FUNCTION_INFO_V1(tidemark_wake_backend);

/* Sends SIGCONT to a process of this server.  Gives false if there is none. */
Datum
tidemark_wake_backend(PG_FUNCTION_ARGS)
{
	int			pid = PG_GETARG_INT32(0);

	PG_RETURN_BOOL(pid > 0 && BackendPidGetProc(pid) != NULL && kill(pid, SIGCONT) == 0);
}
