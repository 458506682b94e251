/*
 * smart_shutdown.c
 *		Keeps Tidemark's own sessions from holding up a smart shutdown.
 *
 * A smart shutdown waits for every session to leave, and those of the agents and
 * coordinators never do by themselves.  They stay for as long as an application's
 * does, because its commits need the lease.  Then they are all ended.
 *
 * The postmaster tells no process of such a shutdown, so somebody has to look.
 * On a leader the marker does.  A replica has no worker of ours, so there it falls
 * to our sessions themselves, which keep asking whether it has been promoted.
 * The agent does the same for a server that has not loaded this library.
 */
#include "postgres.h"

#include <signal.h>

#include "access/xlog.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "utils/backend_status.h"
#include "utils/guc.h"

#include "node/node.h"
#include "workers/workers.h"

#define LOOK_EVERY_US	1000000
/* The application_name of each of our sessions begins so. */
#define OWN_PREFIX		"tidemark "

static bool
is_own_name(const char *name)
{
	return name != NULL && strncmp(name, OWN_PREFIX, strlen(OWN_PREFIX)) == 0;
}

/* Gives the processes of our sessions, or NIL if there is any other session. */
static List *
own_sessions_if_alone(void)
{
	List	   *pids = NIL;

	for (int i = 1; i <= pgstat_fetch_stat_numbackends(); i++)
	{
		PgBackendStatus *session = &tm_local_backend_entry(i)->backendStatus;

		if (session->st_backendType != B_BACKEND)
			continue;
		if (!is_own_name(session->st_appname))
		{
			list_free(pids);
			return NIL;
		}
		pids = lappend_int(pids, session->st_procpid);
	}
	return pids;
}

/* It may be called at any rate.  The caller's own session is ended too, if it is one of ours. */
void
tm_let_smart_shutdown_end(void)
{
	static int64 next_look;
	List	   *pids;
	ListCell   *cell;

	if (tm_monotonic() < next_look)
		return;
	next_look = tm_monotonic() + LOOK_EVERY_US;
	if (!tm_server_is_stopping())
		return;
	pgstat_clear_backend_activity_snapshot();
	pids = own_sessions_if_alone();
	foreach(cell, pids)
		(void) kill(lfirst_int(cell), SIGTERM);
	list_free(pids);
}

void
tm_smart_shutdown_before_query(void)
{
	if (RecoveryInProgress() && is_own_name(application_name))
		tm_let_smart_shutdown_end();
}
