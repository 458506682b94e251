/*
 * size.c
 *		Which tables are too large to be handled row by row.
 *
 * The plain way to replicate a statement is to log each row that it removes or
 * alters, and to do its work again on the standby.  That is the easiest to undo,
 * so a small table keeps it.
 */
#include "postgres.h"

#include "access/table.h"
#include "access/tableam.h"
#include "utils/guc.h"
#include "utils/rel.h"

#include "tables/tables.h"

/* In kilobytes. */
static int	small_table_size;

/* For an ordinary table.  Its indexes do not count. */
bool
tm_is_small_table(Oid relid)
{
	Relation	rel = table_open(relid, AccessShareLock);
	uint64		bytes = table_relation_size(rel, MAIN_FORKNUM);

	if (OidIsValid(rel->rd_rel->reltoastrelid))
	{
		Relation	toast = table_open(rel->rd_rel->reltoastrelid, AccessShareLock);

		bytes += table_relation_size(toast, MAIN_FORKNUM);
		table_close(toast, AccessShareLock);
	}
	table_close(rel, AccessShareLock);
	return bytes < (uint64) small_table_size * 1024;
}

bool
tm_nothing_is_small(void)
{
	return small_table_size == 0;
}

void
tm_size_init(void)
{
	DefineCustomIntVariable("tidemark.small_table_size",
							"A statement that removes or alters all rows of a smaller table logs each of them.",
							NULL, &small_table_size, 1024, 0, INT_MAX, PGC_USERSET, GUC_UNIT_KB, NULL, NULL, NULL);
}
