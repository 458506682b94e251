/*
 * leftovers.c
 *		Keeps maintenance on the standby from making an invalid index valid.
 *
 * A concurrent build that fails leaves an invalid index on the primary alone.
 * After a switchover it is on the standby, until the agent clears it away.
 * REINDEX, CLUSTER and VACUUM FULL are allowed there, and would rebuild it as a
 * valid one.  Nothing would then tell it from a replicated index, and it would
 * refuse rows that the primary has taken.  So such a transaction does not commit.
 *
 * An index is known by its name, since REINDEX CONCURRENTLY gives it a new OID.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/pg_type.h"
#include "utils/builtins.h"
#include "utils/datum.h"
#include "utils/memutils.h"

#include "capture/capture.h"
#include "ddl/ddl.h"

/* The names of the indexes that were invalid when the maintenance in progress began, or 0. */
static Datum leftovers;

void
tm_watch_leftovers(void)
{
	Datum		names = tm_query("SELECT array_agg(indexrelid::regclass::text) FROM pg_index"
								 " JOIN tidemark.tables ON relid = indrelid WHERE NOT indisvalid", true, 0, NULL);
	MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);

	tm_forget_leftovers();
	leftovers = names == 0 ? 0 : datumCopy(names, false, -1);
	MemoryContextSwitchTo(caller);
}

void
tm_forget_leftovers(void)
{
	if (leftovers != 0)
		pfree(DatumGetPointer(leftovers));
	leftovers = 0;
}

/* Is called before each of the statement's own commits, and at its end. */
void
tm_refuse_revived_leftover(void)
{
	TmArgument	names = {TEXTARRAYOID, leftovers};
	Datum		revived;

	if (leftovers == 0 || !TransactionIdIsValid(GetTopTransactionIdIfAny()))
		return;
	CommandCounterIncrement();
	revived = tm_query("SELECT min(name) FROM unnest($1) name JOIN pg_index ON indexrelid = to_regclass(name)"
					   " WHERE indisvalid", true, 1, &names);
	if (revived != 0)
		ereport(ERROR,
				(errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
				 errmsg("cannot rebuild the invalid index %s on the standby", TextDatumGetCString(revived)),
				 errdetail("It is left from an interrupted build, and the primary does not have it."),
				 errhint("Rebuild the table's other indexes by name. To get this one, create it on the primary.")));
}
