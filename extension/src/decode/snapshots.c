/*
 * snapshots.c
 *		Drops the decoder's snapshots that no row will be read with.
 *
 * Whenever a transaction that changed a catalog commits, even by a temporary table,
 * PostgreSQL queues a new snapshot in every open transaction.  Each lists all such
 * commits since the oldest open transaction began.  So one that stays open through
 * N of them collects N snapshots of up to N entries, which fill the decoder's memory
 * and then pg_replslot.  Sending it in pieces would consume them, but PostgreSQL
 * does not do that while it reads the log again after a restart.
 *
 * A snapshot serves only the changes that follow it.  So one that is followed by the
 * next, with no change of the transaction in between, can go.  The invalidations that
 * came with it stay.  They only empty caches, and need no snapshot.
 */
#include "postgres.h"

#include "decode/decode.h"

/* The change before this one, or the last if it is NULL, of those in memory.  It passes over invalidations. */
static ReorderBufferChange *
change_before(ReorderBufferTXN *txn, ReorderBufferChange *later)
{
	for (dlist_node *node = later != NULL ? later->node.prev : txn->changes.head.prev; node != &txn->changes.head; node = node->prev)
	{
		ReorderBufferChange *change = dlist_container(ReorderBufferChange, node, node);

		if (change->action != REORDER_BUFFER_CHANGE_INVALIDATION)
			return change;
	}
	return NULL;
}

static bool
is_snapshot(ReorderBufferChange *change)
{
	return change != NULL && change->action == REORDER_BUFFER_CHANGE_INTERNAL_SNAPSHOT;
}

/* Subtransactions have queues of their own, but use the snapshots in their transaction's.  final_lsn is that of the last change on disk. */
static bool
has_subtransaction_change_since(ReorderBufferTXN *txn, XLogRecPtr lsn)
{
	dlist_iter	each;

	dlist_reverse_foreach(each, &txn->subtxns)
	{
		ReorderBufferTXN *sub = dlist_container(ReorderBufferTXN, node, each.cur);

		if (sub->final_lsn >= lsn ||
			(!dlist_is_empty(&sub->changes) && dlist_tail_element(ReorderBufferChange, node, &sub->changes)->lsn >= lsn))
			return true;
	}
	return false;
}

/* Call this just after a commit that changed a catalog has been decoded. */
void
tm_drop_unused_snapshots(ReorderBuffer *buffer)
{
	dlist_iter	each;

	dlist_foreach(each, &buffer->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);
		ReorderBufferChange *newest = change_before(txn, NULL);
		ReorderBufferChange *unused = is_snapshot(newest) ? change_before(txn, newest) : NULL;

		if (!is_snapshot(unused) || has_subtransaction_change_since(txn, unused->lsn))
			continue;
		dlist_delete(&unused->node);
		txn->nentries--;
		txn->nentries_mem--;
		tm_free_change(buffer, unused);
	}
}
