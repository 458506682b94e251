/*
 * waits.c
 *		How long a plain read waits for a current snapshot, and what it is told if none comes.
 *
 * A statement that names an application's table waits for some seconds, and then fails.  One that only might read such a
 * table later may be a monitor or a read at a sync point, which must work while apply or the agent is stuck.  It waits only
 * briefly, and goes on without.  Whatever then reads a table waits again.
 */
#include "postgres.h"

#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"

#include "past/past.h"

/* A client that gets 25006 looks for the primary, and one that gets 40001 tries again where it is. */
void
tm_refuse_stale(Oid relid)
{
	const char *what = OidIsValid(relid) ? psprintf("\"%s\"", get_rel_name(relid)) : "replicated tables";
	const char *anyway = "To read it all the same, set tidemark.stale_reads to on; for pg_dump, in PGOPTIONS.";
	TmReadLease lease = tm_read_lease();

	if (lease == TM_READ_LEASE_NONE || (lease == TM_READ_LEASE_DUE && !tm_is_follower()))
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot read %s: this server is fenced", what),
				 errdetail("It holds no lease, so its rows may be out of date, or may be writes that a failover has given up."),
				 errhint("Retry on the primary; \"tidemark status\" shows which cluster that is. %s", anyway)));
	ereport(ERROR,
			(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
			 tm_on_standby() ?
			 errmsg("could not read %s, because this server has yet to apply any sync points that it had missed", what) :
			 errmsg("could not read %s, because this server may lack commits of its node's leader", what),
			 errdetail("A replica, or a server of the standby, is read only once its agent has confirmed that it is not behind. "
					   "A snapshot from before that cannot be used."),
			 errhint("Try the transaction again. If this lasts, \"tidemark status\" shows what the server's agent waits for. %s", anyway)));
}

/* A late lease, or the agent's answer, is worth waiting for even with a snapshot that cannot be moved on. */
static bool
await_word(Snapshot snapshot, List *tables, TmFlaw is_behind, int64 deadline)
{
	TmReadLease lease;
	TmWayWatch	way = {0};

	while ((lease = tm_read_lease()) == TM_READ_LEASE_DUE && is_behind(snapshot) && tm_monotonic() < deadline && !tm_is_in_the_way(&way, tables))
		tm_pause_for_answer(TM_READER_POLL_MS);
	ConditionVariableCancelSleep();
	return lease == TM_READ_LEASE_HELD;
}

/* A brief wait is not for an agent that has fallen silent. */
static bool
is_worth_waiting(int patience_ms)
{
	return patience_ms > TM_BRIEF_PATIENCE_MS || (tm_is_follower() && !tm_agent_is_silent_for(TM_BRIEF_PATIENCE_MS));
}

/* Says whether the snapshot is without the flaw in the end.  "tables" are those that the query has locked. */
bool
tm_catch_up(Snapshot snapshot, List *tables, TmFlaw is_behind, int patience_ms)
{
	int64		deadline = tm_monotonic() + patience_ms * INT64CONST(1000);

	if (!is_behind(snapshot))
		return true;
	if (await_word(snapshot, tables, is_behind, is_worth_waiting(patience_ms) ? deadline : 0))
		tm_get_past(snapshot, tables, is_behind, (deadline - tm_monotonic()) / 1000);
	return !is_behind(snapshot);
}

/* "relid" is what the error names, or InvalidOid if any table may be read. */
void
tm_require_current(Snapshot snapshot, List *tables, TmFlaw is_behind, Oid relid)
{
	if (!tm_catch_up(snapshot, tables, is_behind, TM_CATCH_UP_PATIENCE_MS))
		tm_refuse_stale(relid);
}

/* For a caller with no snapshot that could be moved on: does the server come as far as the client's statement demands? */
bool
tm_server_catches_up(int patience_ms)
{
	int64		deadline = tm_monotonic() + patience_ms * INT64CONST(1000);
	Snapshot	now;
	bool		is_current;

	PushActiveSnapshot(GetLatestSnapshot());
	now = GetActiveSnapshot();
	if (tm_is_stale(now) && await_word(now, NIL, tm_is_stale, is_worth_waiting(patience_ms) ? deadline : 0))
		tm_await_sound(now, NIL, tm_is_stale, (deadline - tm_monotonic()) / 1000);
	is_current = !tm_is_stale(now);
	AcceptInvalidationMessages();
	PopActiveSnapshot();
	return is_current;
}
