/*
 * subscription.c
 *		Refuses a TRUNCATE that comes through a subscription.
 *
 * A subscription's worker empties the table without running a statement, and
 * calls no hook until the rows are gone.  They would never reach the log, and
 * both sides' checksums would go on counting them.  So the most that we can do
 * is to notice before the commit.
 */
#include "postgres.h"

#include "access/relation.h"
#include "access/xact.h"
#include "catalog/storage.h"
#include "replication/logicalworker.h"
#include "storage/lmgr.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "capture/capture.h"
#include "ddl/ddl.h"
#include "node/node.h"
#include "tables/tables.h"

static bool
was_given_a_new_file(Oid relid)
{
	Relation	rel;
	bool		is_new;

	if (!CheckRelationOidLockedByMe(relid, AccessExclusiveLock, true))
		return false;
	rel = relation_open(relid, NoLock);
	is_new = rel->rd_firstRelfilelocatorSubid != InvalidSubTransactionId;
	relation_close(rel, NoLock);
	return is_new;
}

static void
before_commit(XactEvent event, void *arg)
{
	RelFileLocator *files;
	ListCell   *cell;

	if (event != XACT_EVENT_PRE_COMMIT || !IsLogicalWorker() ||
		smgrGetPendingDeletes(true, &files) == 0 || !tm_is_primary())
		return;
	foreach(cell, tm_identities(false))
	{
		TmIdentity *table = lfirst(cell);

		if (!table->is_sequence && was_given_a_new_file(table->relid))
			tm_refuse(psprintf("a TRUNCATE of \"%s\" that came through a subscription", get_rel_name(table->relid)),
					  "Its rows would not reach the log, so the standby would keep them.",
					  "Repeat that transaction here by hand, and pass it with ALTER SUBSCRIPTION ... SKIP. "
					  "To prevent this, leave truncate out of what the publication publishes.");
	}
}

void
tm_subscription_init(void)
{
	RegisterXactCallback(before_commit, NULL);
}
