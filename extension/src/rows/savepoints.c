/*
 * savepoints.c
 *		Works round a flaw in the decoder of PostgreSQL before 15.20.
 *
 * To read a transaction's rows, the decoder must know which of its commands
 * wrote each catalog row.  It files that under the row's place, and believes
 * the first record for a place.  But a row from a savepoint that was rolled
 * back can be vacuumed at once, and a later command can get its place.  That
 * command's change then seems to have come earlier, and the rows in between are
 * read with the wrong columns, without an error.
 *
 * So when a savepoint is rolled back, we take out the records of what it wrote.
 * That changes nothing on a server that is mended.
 */
#include "postgres.h"

#include "rows/savepoints.h"

/*
 * Where in the log the aborting subtransaction and its children began, or
 * InvalidXLogRecPtr if they are not this transaction's.  Subtransactions are
 * listed as they first write, so those are the last, and their ids are the
 * highest.  The aborting one itself may have written nothing.
 */
static XLogRecPtr
start_of_aborted(ReorderBufferTXN *txn, TransactionId xid, const xl_xact_parsed_abort *abort)
{
	XLogRecPtr	start = InvalidXLogRecPtr;
	dlist_iter	each;

	dlist_reverse_foreach(each, &txn->subtxns)
	{
		ReorderBufferTXN *sub = dlist_container(ReorderBufferTXN, node, each.cur);
		bool		aborts = sub->xid == xid || (start != InvalidXLogRecPtr && TransactionIdFollows(sub->xid, xid));

		for (int i = 0; !aborts && i < abort->nsubxacts; i++)
			aborts = sub->xid == abort->subxacts[i];
		if (!aborts)
			break;
		start = sub->first_lsn;
	}
	return start;
}

/*
 * Call this just before an abort record is decoded.  A transaction that is
 * streamed has its records read long before its commit, so those of a savepoint
 * must go as soon as it is rolled back.
 */
void
tm_forget_aborted_catalog_rows(ReorderBuffer *buffer, TransactionId xid, const xl_xact_parsed_abort *abort)
{
	dlist_iter	each;

	dlist_foreach(each, &buffer->toplevel_by_lsn)
	{
		ReorderBufferTXN *txn = dlist_container(ReorderBufferTXN, node, each.cur);
		XLogRecPtr	start = txn->ntuplecids > 0 ? start_of_aborted(txn, xid, abort) : InvalidXLogRecPtr;

		while (start != InvalidXLogRecPtr && txn->ntuplecids > 0)
		{
			ReorderBufferChange *last = dlist_tail_element(ReorderBufferChange, node, &txn->tuplecids);

			Assert(txn->tuplecid_hash == NULL);
			if (last->lsn < start)
				break;
			dlist_delete(&last->node);
			txn->ntuplecids--;
			pfree(last);		/* it owns nothing, and is not counted towards logical_decoding_work_mem */
		}
	}
}
