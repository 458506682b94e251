/*
 * tidemark.c
 *		Loads the extension's parts.
 */
#include "postgres.h"

#include "fmgr.h"
#include "miscadmin.h"
#include "utils/guc.h"

#include "tidemark.h"

PG_MODULE_MAGIC;

void		_PG_init(void);

bool		tm_internal = false;

void
_PG_init(void)
{
	if (!process_shared_preload_libraries_in_progress)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("tidemark must be loaded when the server starts"),
				 errhint("Add tidemark to shared_preload_libraries and restart the server.")));

	DefineCustomBoolVariable("tidemark.internal",
							 "Marks a session as Tidemark's own.",
							 "It passes the fence, and its schema changes are not captured.",
							 &tm_internal, false, PGC_SUSET,
							 GUC_DISALLOW_IN_FILE, NULL, NULL, NULL);

	tm_copy_init();

	/* Hooks installed last run first: the fence must see a statement before its capture does. */
	tm_rows_init();
	tm_schema_init();
	tm_commit_init();

	MarkGUCPrefixReserved("tidemark");
}
