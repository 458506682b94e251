/*
 * carried.c
 *		Tells a snapshot that a transaction has carried across a handoff.
 *
 * A handoff ends no transaction that only reads.  So a primary can be read with a snapshot
 * from its time as a standby, which may show a part of a batch, or may be older than a copy
 * or a refill that has replaced every table.  plain.c must look at such a snapshot too.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "storage/proc.h"

#include "gate/gate.h"
#include "node/node.h"
#include "past/past.h"
#include "tables/tables.h"

/*
 * Every query on a primary asks, so the answer must be cheap.  Once this session has seen
 * a reign, its later transactions take their snapshots in that reign, unless they import one.
 */
static int64 seen_reign;
static LocalTransactionId in_doubt = InvalidLocalTransactionId;

void
tm_note_imported_snapshot(void)
{
	in_doubt = tm_local_xid(MyProc);
}

static bool
may_be_carried(void)
{
	int64		reign;

	/* A replica has no keeper to load the node. */
	if (RecoveryInProgress())
		return true;
	if (!tm_node_here() || (reign = tm_get(&tm_shared->reign)) == 0)
		return false;
	if (reign != seen_reign)
		in_doubt = tm_local_xid(MyProc);
	seen_reign = reign;
	return in_doubt == tm_local_xid(MyProc);
}

/* It is -1 if the snapshot sees none. */
static int64
find_reign(Snapshot snapshot, Oid unused)
{
	Datum		reign;

	return OidIsValid(tm_own_schema()) && tm_only_row_column_in(snapshot, "node", "reign", &reign) ? DatumGetInt64(reign) : -1;
}

/* A snapshot that sees no reign is from before "tidemark init", which replaces no table of a primary. */
bool
tm_is_from_another_reign(Snapshot snapshot)
{
	int64		then;
	int64		now;

	return may_be_carried() && (then = tm_remembered(find_reign, snapshot, InvalidOid)) >= 0 &&
		(now = tm_remembered(find_reign, NULL, InvalidOid)) >= 0 && then != now;
}
