/*
 * truncations.c
 *		Sees to a table that is emptied without a statement.
 *
 * Its rows would never reach the log, and both sides' checksums would go on counting
 * them.  An extension such as pglogical calls the code behind TRUNCATE directly.  That
 * calls the object hook in time, so we log the rows as deleted.  A subscription's worker
 * calls no hook until the rows are gone.  There the most that we can do is to notice
 * before the commit, and refuse it.
 */
#include "postgres.h"

#include "access/relation.h"
#include "access/xact.h"
#include "catalog/storage.h"
#include "replication/logicalworker.h"
#include "storage/lmgr.h"
#include "storage/proc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "capture/capture.h"
#include "commit/commit.h"
#include "ddl/ddl.h"
#include "node/node.h"
#include "tables/tables.h"

/* The hook may be called more than once for a table.  These have been logged for one command. */
static struct
{
	LocalTransactionId transaction;
	SubTransactionId subtransaction;
	CommandId	command;
	List	   *tables;
}			logged;

/* For the object hook, when no statement that we capture is in progress. */
void
tm_log_bare_truncation(Oid relid)
{
	MemoryContext caller;

	if (!tm_is_captured() || !tm_may_truncate(relid) || tm_table_id(relid) == 0)
		return;
	if (logged.transaction != tm_local_xid(MyProc) || logged.subtransaction != GetCurrentSubTransactionId() ||
		logged.command != GetCurrentCommandId(false))
		logged.tables = NIL;
	logged.transaction = tm_local_xid(MyProc);
	logged.subtransaction = GetCurrentSubTransactionId();
	logged.command = GetCurrentCommandId(false);
	if (list_member_oid(logged.tables, relid) || get_rel_relkind(relid) != RELKIND_RELATION)
		return;

	LockRelationOid(relid, AccessExclusiveLock);
	tm_note_write();
	PushActiveSnapshot(GetTransactionSnapshot());
	tm_log_rows(relid, true);
	PopActiveSnapshot();
	caller = MemoryContextSwitchTo(TopTransactionContext);
	logged.tables = lappend_oid(logged.tables, relid);
	MemoryContextSwitchTo(caller);
}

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

void
tm_truncations_on_transaction(XactEvent event)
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
