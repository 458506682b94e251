/*
 * subscribed.c
 *		Has each row that a subscription's worker stores checked.
 *
 * The worker runs neither a query nor a COPY statement, so its rows are found in
 * the WAL before it commits, as those of COPY are.  That needs a position from
 * just before its transaction began, and no hook marks a beginning.  The end of
 * the last one may be days ago.  But the worker asks its connection for each
 * change, through a table of functions, so we note the position there too.
 */
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "replication/logicalworker.h"
#include "replication/walreceiver.h"
#include "utils/inval.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"

#include "admit/admit.h"
#include "tables/tables.h"

/* No row of the current transaction was logged before this. */
static XLogRecPtr start;

static WalReceiverFunctionsType connection_functions;
static walrcv_receive_fn next_receive;

/* The OIDs of the tracked tables, in TopMemoryContext. */
static List *tables;
static uint64 invalidations;
static uint64 listed_at;			/* the count of invalidations for which the list is whole */

static int
receive(WalReceiverConn *connection, char **buffer, pgsocket *socket)
{
	if (!TransactionIdIsValid(GetTopTransactionIdIfAny()))
		start = GetXLogInsertRecPtr();
	return next_receive(connection, buffer, socket);
}

static void
forget_tables(Datum arg, Oid relid)
{
	invalidations++;
}

/* The list is valid until the next call. */
List *
tm_tracked_tables(void)
{
	if (invalidations == 0)
	{
		CacheRegisterRelcacheCallback(forget_tables, (Datum) 0);
		invalidations++;
	}
	while (listed_at != invalidations)
	{
		uint64		seen = invalidations;
		ListCell   *cell;

		list_free(tables);
		tables = NIL;
		foreach(cell, tm_has_registry() ? tm_identities(false) : NIL)
		{
			TmIdentity *table = lfirst(cell);
			MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);

			if (!table->is_sequence)
				tables = lappend_oid(tables, table->relid);
			MemoryContextSwitchTo(caller);
		}
		listed_at = seen;
	}
	return tables;
}

/* A worker reads its subscription in a transaction before it stores anything, so this runs in time. */
static void
note_end_of_transaction(void)
{
	start = GetXLogInsertRecPtr();
	if (WalReceiverFunctions != NULL && next_receive == NULL)
	{
		connection_functions = *WalReceiverFunctions;
		next_receive = connection_functions.walrcv_receive;
		connection_functions.walrcv_receive = receive;
		WalReceiverFunctions = &connection_functions;
	}
}

void
tm_subscribed_on_transaction(XactEvent event)
{
	if (!IsLogicalWorker())
		return;
	if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_PREPARE)
		note_end_of_transaction();
	else if ((event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && !XLogRecPtrIsInvalid(start) && XactLastRecEnd > start)
	{
		PushActiveSnapshot(GetTransactionSnapshot());
		tm_admit_logged(tm_tracked_tables(), start, XactLastRecEnd);
		PopActiveSnapshot();
	}
}
