/*
 * recent.c
 *		Numbers each schema change, and keeps the last ones in a table.
 *
 * A twin whose stream has a gap replays them from there.  The row commits with
 * the change.  TRUNCATE and concurrent builds do not wait for other schema
 * changes, so nothing here may wait for another transaction.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/pg_type.h"
#include "common/pg_prng.h"
#include "fmgr.h"
#include "storage/lmgr.h"

#include "rows/registry.h"
#include "rows/rows.h"
#include "schema/schema.h"
#include "tidemark.h"

PG_FUNCTION_INFO_V1(tidemark_note_replayed_change);

/* A twin replays them all in one transaction, so many more would overflow its lock table. */
#define KEPT_CHANGES "2000"

/* Counting the rows costs more than most schema changes do. */
#define PRUNE_ONE_IN 64

/* One query, because a function would read under the transaction's snapshot, which may be old. */
static const char *const prune =
"WITH gone AS ("
"    DELETE FROM tidemark.recent_changes"
"    WHERE number <= (SELECT number FROM tidemark.recent_changes ORDER BY number DESC OFFSET " KEPT_CHANGES " LIMIT 1) RETURNING number"
"), noted AS ("
"    UPDATE tidemark.forgotten_changes SET through = greatest(through, highest), folded = folded # hashes"
"    FROM (SELECT max(number) AS highest, bit_xor(hashint8extended(number, 0)) AS hashes FROM gone) g WHERE highest IS NOT NULL"
") SELECT NULL::text";

/* An empty change stands for none. */
static void
keep(int64 number, const char *json, int length)
{
	bytea	   *change = palloc(VARHDRSZ + length);
	TmArgument	args[] = {{INT8OID, Int64GetDatum(number)}, {BYTEAOID, PointerGetDatum(change)}};

	SET_VARSIZE(change, VARHDRSZ + length);
	memcpy(VARDATA(change), json, length);
	(void) tm_query("WITH kept AS (INSERT INTO tidemark.recent_changes VALUES ($1, nullif($2, '')) ON CONFLICT DO NOTHING) SELECT NULL::text",
					false, lengthof(args), args);
	CommandCounterIncrement();
	pfree(change);

	/* The lock keeps a second pruner away until the first has committed. */
	if (pg_prng_uint32(&pg_global_prng_state) % PRUNE_ONE_IN == 0 &&
		ConditionalLockRelationOid(tm_own_relid("forgotten_changes"), ShareUpdateExclusiveLock))
	{
		(void) tm_query(prune, false, 0, NULL);
		CommandCounterIncrement();
	}
}

/* Logs an 'S' message, whose JSON gains the member "number". */
void
tm_log_schema_message(StringInfo message)
{
	int64		number = tm_clock_tick();
	StringInfoData numbered;

	Assert(message->data[0] == TM_MESSAGE_SCHEMA && message->data[1] == '{');
	initStringInfo(&numbered);
	appendStringInfo(&numbered, "%c{\"number\":\"" INT64_FORMAT "\",", TM_MESSAGE_SCHEMA, number);
	appendBinaryStringInfo(&numbered, message->data + 2, message->len - 2);
	keep(number, numbered.data + 1, numbered.len - 1);
	tm_log_message(&numbered);
	pfree(numbered.data);
}

Datum
tidemark_note_replayed_change(PG_FUNCTION_ARGS)
{
	keep(PG_GETARG_INT64(0), "", 0);
	PG_RETURN_VOID();
}
