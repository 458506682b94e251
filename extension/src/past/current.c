/*
 * current.c
 *		Says whether a snapshot is current, for every kind of server.
 *
 * A plain read must show every commit that its node had acknowledged, or every sync point that had been
 * published, when the client's statement came.  No server can tell that by itself.  So each kind needs
 * somebody's word (readers.c), and a snapshot that has come as far as that word demands.  The table
 * "kinds" has both.  A snapshot that fails either is "stale".
 *
 * A snapshot is judged only until it has passed: what was current then may be read to the end.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "commands/dbcommands.h"
#include "miscadmin.h"
#include "storage/proc.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "past/past.h"
#include "tables/tables.h"

typedef struct Kind
{
	bool		follows;		/* its rows and its catalog come from another server */
	TmReadLease (*word) (void);
	TmFlaw		lacks_rows;
	TmFlaw		lacks_markers;
} Kind;

/* The transaction whose one snapshot has passed. */
static LocalTransactionId current_in = InvalidLocalTransactionId;

static TmReadLease
needs_no_word(void)
{
	return TM_READ_LEASE_HELD;
}

static bool
lacks_nothing(Snapshot snapshot)
{
	return false;
}

/* A leader's lease says nothing of a snapshot from its time as a replica or as a standby. */
static bool
is_from_before_lease(Snapshot snapshot)
{
	return (tm_leaders_read_lease() != TM_READ_LEASE_HELD && !tm_is_restored()) ||
		(snapshot->takenDuringRecovery && tm_mode() == TM_ARMED) || tm_is_from_another_reign(snapshot);
}

static TmReadLease
word_of_leader(void)
{
	TmReach		goal;

	return tm_followers_read_lease(false, &goal);
}

/* A lease names the clock's ceiling at the node's last renewal, and the replica has one from its leader's log. */
static bool
is_behind_leader(Snapshot snapshot)
{
	TmReach		goal;
	Datum		vouched;

	if (tm_followers_read_lease(false, &goal) != TM_READ_LEASE_HELD)
		return true;
	if (goal.log_end != InvalidXLogRecPtr)
		return !tm_has_log_of_answer(snapshot);
	return !OidIsValid(tm_own_schema()) || !tm_only_row_column_in(snapshot, "clock_ceiling", "vouched", &vouched) || DatumGetInt64(vouched) < goal.head;
}

static TmReadLease
word_of_ledger(void)
{
	TmReach		goal;

	if (tm_is_rejoining(NULL) && tm_keeps_lost_writes(NULL))
		return TM_READ_LEASE_NONE;
	return tm_follows_agent(NULL) ? tm_followers_read_lease(true, &goal) : TM_READ_LEASE_HELD;
}

/* "reached" is the U of the snapshot's newest batch or marker. */
static bool
is_behind_word(Snapshot snapshot, int64 reached)
{
	TmReach		goal;

	return tm_followers_read_lease(true, &goal) != TM_READ_LEASE_HELD || reached < goal.head ||
		(goal.log_end != InvalidXLogRecPtr && !tm_has_log_of_answer(snapshot));
}

/* A node that is in no later sync point cannot be behind, and one that is being filled has an error of its own. */
static bool
counts_on_standby(Snapshot snapshot, bool is_behind)
{
	return ((is_behind && tm_follows_agent(snapshot)) || tm_is_rejoining(snapshot) || tm_is_from_another_reign(snapshot)) &&
		!tm_is_being_filled(snapshot);
}

static bool
leader_lacks_batch(Snapshot snapshot)
{
	return counts_on_standby(snapshot, is_behind_word(snapshot, tm_newest_batch(snapshot)) || tm_may_lack_prepared_batch(snapshot) ||
							 tm_applier_is_committing(snapshot));
}

static bool
replica_lacks_batch(Snapshot snapshot)
{
	return counts_on_standby(snapshot, is_behind_word(snapshot, tm_newest_batch(snapshot)) || tm_replay_may_be_committing());
}

static bool
lacks_marker(Snapshot snapshot)
{
	return counts_on_standby(snapshot, is_behind_word(snapshot, tm_newest_marker(snapshot)) || tm_may_lack_unstored_marker(snapshot));
}

typedef enum Server
{
	OUTSIDE,					/* the session's database belongs to no deployment */
	PRIMARYS_LEADER,			/* or any other leader that is not of the standby */
	PRIMARYS_REPLICA,
	STANDBYS_LEADER,
	STANDBYS_REPLICA
} Server;

static const Kind kinds[] = {
	[OUTSIDE] = {false, needs_no_word, lacks_nothing, lacks_nothing},
	[PRIMARYS_LEADER] = {false, tm_leaders_read_lease, is_from_before_lease, lacks_nothing},
	[PRIMARYS_REPLICA] = {true, word_of_leader, is_behind_leader, lacks_nothing},
	[STANDBYS_LEADER] = {true, word_of_ledger, leader_lacks_batch, lacks_marker},
	[STANDBYS_REPLICA] = {true, word_of_ledger, replica_lacks_batch, lacks_marker},
};

/*
 * For a replica that is not of the standby.  Its disk may be from before its node had a lease, or had
 * Tidemark at all.  So without a waiver it needs its agent whatever its tables say, as a leader needs a lease.
 */
static int64
find_needs_agent(Snapshot unused, Oid is_waived)
{
	Datum		armed;

	if (!is_waived && strcmp(get_database_name(MyDatabaseId), tm_database) == 0)
		return !tm_is_restored();
	return OidIsValid(tm_own_schema()) && tm_node_column("armed", &armed) && DatumGetBool(armed) && tm_follows_agent(NULL);
}

/* This can change at any time, even while a statement waits. */
static Server
this_server(void)
{
	if (!RecoveryInProgress())
		return !tm_node_here() ? OUTSIDE : tm_mode() == TM_STANDBY ? STANDBYS_LEADER : PRIMARYS_LEADER;
	if (tm_on_standby())
		return STANDBYS_REPLICA;
	return tm_remembered(find_needs_agent, NULL, tm_replica_is_waived()) ? PRIMARYS_REPLICA : OUTSIDE;
}

bool
tm_is_follower(void)
{
	return kinds[this_server()].follows;
}

TmReadLease
tm_read_lease(void)
{
	return kinds[this_server()].word();
}

bool
tm_was_current(Snapshot snapshot)
{
	return current_in == tm_local_xid(MyProc) || (snapshot->copied && (snapshot->speculativeToken & TM_SNAPSHOT_CURRENT));
}

bool
tm_is_stale(Snapshot snapshot)
{
	return !tm_wants_stale_reads() && !tm_was_current(snapshot) && kinds[this_server()].lacks_rows(snapshot);
}

/* A transaction's one snapshot may have passed without them. */
bool
tm_lacks_markers(Snapshot snapshot)
{
	return !tm_wants_stale_reads() && (IsolationUsesXactSnapshot() || !tm_was_current(snapshot)) && kinds[this_server()].lacks_markers(snapshot);
}

/*
 * For a statement's snapshot that has passed.  Its stable functions may read with it after
 * the client's next message, as from a cursor, and by then a newer one would be demanded.
 */
void
tm_note_current(Snapshot snapshot)
{
	if (snapshot->copied && !IsolationUsesXactSnapshot() && !tm_wants_stale_reads() && tm_is_follower())
		snapshot->speculativeToken |= TM_SNAPSHOT_CURRENT;
}

/* The same for a transaction's one snapshot. */
void
tm_note_transaction_current(void)
{
	current_in = tm_local_xid(MyProc);
}
