/*
 * held.c
 *		Puts rows that may name a statement's objects behind that statement.
 *
 * A change is logged when it ends, so the rows that its event triggers write come
 * before it in the log.  That matters only to a value such as a regclass, which
 * the standby cannot read until it has the object.  So a message tells the output
 * plugin to hold back the rows of such a table, and another after the change
 * releases them.  Like the rows, the messages vanish if they are rolled back.
 *
 * A change of name has logged such a table as emptied, and logs all its rows when
 * it ends.  What is written to it in between is omitted.
 */
#include "postgres.h"

#include "libpq/pqformat.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"

#include "admit/admit.h"
#include "capture/capture.h"
#include "ddl/ddl.h"
#include "tables/tables.h"

static void
tell_plugin(char type, int64 table_id)
{
	StringInfoData message;

	initStringInfo(&message);
	pq_sendbyte(&message, type);
	pq_sendint64(&message, table_id);
	tm_log_message(&message);
	pfree(message.data);
}

/* Call this before a write to a tracked table in the course of a change.  Gives true if it has seen to the place of those rows. */
bool
tm_hold_rows(TmChange *change, Oid relid)
{
	bool		is_emptied = list_member_oid(change->emptied, relid);
	MemoryContext caller;

	if (change->logged || change->statements == NIL || list_member_oid(change->touched, relid) || !tm_stores_names(relid))
		return false;
	tell_plugin(is_emptied ? TM_MESSAGE_OMIT : TM_MESSAGE_HOLD, tm_table_id(relid));
	change->holds_rows = true;
	caller = MemoryContextSwitchTo(change->memory);
	if (!is_emptied)
		change->held = list_append_unique_oid(change->held, relid);
	MemoryContextSwitchTo(caller);
	return true;
}

/* Call this once the change has been logged. */
void
tm_release_held_rows(TmChange *change)
{
	ListCell   *cell;

	foreach(cell, change->held)
		if (list_member_oid(change->touched, lfirst_oid(cell)) || list_member_oid(change->emptied, lfirst_oid(cell)))
			tm_refuse("an event trigger that writes to a table with a column such as regclass, and then alters that table or drops or renames an object",
					  "The rows would have to be logged both before the schema change and after it.",
					  "Let the trigger change the schema first and write afterwards, or store the names as text.");
	if (change->holds_rows)
		tell_plugin(TM_MESSAGE_RELEASE, 0);
}
