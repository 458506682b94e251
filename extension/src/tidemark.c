/*
 * tidemark.c
 *		Loads the extension's parts.
 */
#include "postgres.h"

#include "fmgr.h"
#include "miscadmin.h"
#include "utils/guc.h"

#include "gate/gate.h"
#include "decode/decoders.h"
#include "image/image.h"
#include "past/naming.h"
#include "tables/registry.h"
#include "tidemark.h"

PG_MODULE_MAGIC;

void		_PG_init(void);

void
_PG_init(void)
{
	if (!process_shared_preload_libraries_in_progress)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("tidemark must be loaded when the server starts"),
				 errhint("Add tidemark to shared_preload_libraries and restart the server.")));

	tm_copy_init();
	tm_xid_epoch_init();

	/* Hooks installed last run first: the gate sees a statement first, then the fence, then its capture. */
	tm_planner_init();
	tm_decoders_init();
	tm_fields_init();
	tm_naming_init();
	tm_publications_init();
	tm_geography_init();
	tm_setval_init();
	tm_source_init();
	tm_schema_init();
	tm_restored_init();
	tm_made_init();
	tm_commit_init();
	/* It may wait, and a commit that does must get a later timestamp than the one that it waited for. */
	tm_builds_init();
	/* It writes just before a commit, and must be done when the commit takes its timestamp. */
	tm_former_positions_init();
	/* It reads the WAL just before a commit, which it may not do once that has its timestamp. */
	tm_workers_init();
	tm_gate_init();

	MarkGUCPrefixReserved("tidemark");
}
