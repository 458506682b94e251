/*
 * phases.c
 *		The phases of a commit, in their order.  PostgreSQL calls back between its own.
 *
 *	1. Stamp		the timestamp and the fence (stamp.c), and a home's decision (decision.c)
 *					PostgreSQL flushes the record, and waits for the replica.
 *	2. Confirm		the replica has it, and the lease still holds
 *	3. Land			marks may pass, and the receipt is made (receipt.c)
 *					PostgreSQL frees the locks.
 *	4. Be heard		by the partner, or by etcd (reply.c)
 *	5. Be ordered	the timekeepers have passed the grid line below (order.c)
 *	6. Be secured	by the other region, under tidemark.max_loss (max_loss.c)
 *
 * The last three wait for moments that were fixed earlier, so each one's wait counts towards the others'.
 * COMMIT PREPARED has no callbacks: see tm_finish_begin() and tm_finish_end().
 *
 * README.md lists all else that leaves a server, and which of these phases holds it.
 */
#include "postgres.h"

#include "utils/resowner.h"

#include "commit/commit.h"

/* Phases 1 to 3. */
void
tm_commit_advance(XactEvent event)
{
	/* A change that is rolled back counts too, since its own session may have prepared statements under it. */
	if (tm_schema_count_is_noted())
		tm_schema_count_begin();

	if (event == XACT_EVENT_PRE_COMMIT)
		tm_stamp_commit();
	else if (event == XACT_EVENT_PRE_PREPARE)
		tm_stamp_prepare();
	else if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_PREPARE || event == XACT_EVENT_ABORT)
	{
		int64		ts;
		int64		floor;

		tm_stamp_confirm(event);
		tm_prepared_after_transaction(event == XACT_EVENT_PREPARE);
		tm_stamp_land(&ts, &floor);
		/* A part keeps its locks anyway.  The later its ticket is made, the more marks can pass it. */
		if (event == XACT_EVENT_PREPARE)
			tm_reply_await();
		tm_receipt_give(event != XACT_EVENT_ABORT, ts, floor);
		tm_decision_forget();
		tm_forget_writes(event == XACT_EVENT_ABORT);
		tm_effects_after_transaction();
	}
}

/* Phases 4 to 6.  This is called for each owner of resources, such as a portal. */
void
tm_commit_after_locks(bool committed, bool top_level)
{
	if (top_level)
	{
		if (CurrentResourceOwner == TopTransactionResourceOwner)
			tm_schema_count_end();
		tm_reply_await();
		tm_order_await(committed);
	}
	tm_max_loss_end(committed, top_level);
}
