/*
 * schema_count.c
 *		Tells a client whether the schema has changed since it prepared its statements.
 *
 * A prepared statement keeps the types of its parameters.  After a column has been widened,
 * the client goes on encoding values in the narrow type, and no error shows it.  So the server
 * counts its schema changes.  A client reads tidemark.schema_changes before it prepares, and
 * states that number with its commit (receipt.c), while it still holds its tables' locks.
 *
 * Other sessions see a change from some moment within its commit.  So it is counted once before
 * the commit and once after, and while the two counts differ there is no number to show or match.
 */
#include "postgres.h"

#include "access/xlog.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/resowner.h"

#include "commit/commit.h"
#include "node/node.h"

#define NO_COUNT 0

typedef struct Counts
{
	pg_atomic_uint64 begun;
	pg_atomic_uint64 ended;
} Counts;

static Counts *counts;

static bool changes_schema;		/* this transaction */
static bool has_begun;			/* it is in counts->begun, and not yet in counts->ended */

Size
tm_schema_count_size(void)
{
	return sizeof(Counts);
}

/* A client of a pooler outlives a restart or a handoff, so no two servers may count through the same numbers. */
void
tm_schema_count_attach(void *memory, bool found)
{
	int64		first;

	counts = memory;
	if (found)
		return;
	first = tm_random_id() / 2 + 1;
	pg_atomic_init_u64(&counts->begun, first);
	pg_atomic_init_u64(&counts->ended, first);
}

/* A replica's schema changes by the log, which nobody counts. */
static int64
present_count(void)
{
	int64		ended;

	if (counts == NULL || changes_schema || RecoveryInProgress())
		return NO_COUNT;
	ended = tm_get(&counts->ended);
	pg_memory_barrier();
	return tm_get(&counts->begun) == ended ? ended : NO_COUNT;
}

static const char *
show_count(void)
{
	static char text[MAXINT8LEN + 1];

	pg_lltoa(present_count(), text);
	return text;
}

void
tm_schema_count_require(int64 stated)
{
	if (stated == NO_COUNT || stated != present_count())
		ereport(ERROR,
				(errcode(MAKE_SQLSTATE('T', 'M', '0', '0', '5')),
				 errmsg("cannot end the transaction: the schema has changed since its statements were prepared"),
				 errhint("Nothing was written. Prepare them inside a new transaction, and run it again.")));
}

void
tm_schema_count_note(void)
{
	changes_schema = true;
}

bool
tm_schema_count_is_noted(void)
{
	return changes_schema;
}

/* Is some session amid the commit of a change? */
bool
tm_schema_count_is_changing(void)
{
	int64		ended = tm_get(&counts->ended);

	pg_read_barrier();
	return tm_get(&counts->begun) != ended;
}

/* Call this before a change can become visible. */
void
tm_schema_count_begin(void)
{
	if (!has_begun)
		pg_atomic_fetch_add_u64(&counts->begun, 1);
	has_begun = true;
}

/* PostgreSQL has told the other sessions of the change before it releases the locks. */
void
tm_schema_count_end(void)
{
	if (has_begun)
		pg_atomic_fetch_add_u64(&counts->ended, 1);
	changes_schema = has_begun = false;
}

void
tm_schema_count_init(void)
{
	static char *only_shown;

	DefineCustomStringVariable("tidemark.schema_changes",
							   "A number that changes with every change of this server's schema, or 0 while there is none to rely on.",
							   NULL, &only_shown, "",
							   PGC_INTERNAL, GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE | GUC_NO_SHOW_ALL, NULL, NULL, show_count);
}
