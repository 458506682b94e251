/*
 * contents.c
 *		What only a primary fills: unlogged tables and materialized views.
 *
 * Their rows never reach the log.  A server that was once the primary still has
 * them, and would show them again, months old, after the next handoff.
 */
#include "postgres.h"

#include "access/table.h"
#include "catalog/heap.h"
#include "commands/matview.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "gate/gate.h"
#include "node/node.h"
#include "replay/replay.h"

PG_FUNCTION_INFO_V1(tidemark_discard_contents);
PG_FUNCTION_INFO_V1(tidemark_refresh_view);

/*
 * Takes one step.  Building an empty index can load its expressions, and the net
 * in gate/calls.c catches the functions that this calls.  The files are cut
 * short for good, whether or not the transaction commits.  So a view is first
 * marked as not populated, and is emptied only by a later call.
 */
Datum
tidemark_discard_contents(PG_FUNCTION_ARGS)
{
	Relation	rel = table_open(PG_GETARG_OID(0), AccessExclusiveLock);
	bool		is_view = rel->rd_rel->relkind == RELKIND_MATVIEW;

	if (tm_is_primary())
		elog(ERROR, "cannot discard contents on the primary");
	if (!is_view && !(rel->rd_rel->relkind == RELKIND_RELATION && rel->rd_rel->relpersistence == RELPERSISTENCE_UNLOGGED))
		elog(ERROR, "\"%s\" is neither an unlogged table nor a materialized view", RelationGetRelationName(rel));
	if (is_view && RelationIsPopulated(rel))
		SetMatViewPopulatedState(rel, false);
	else
		heap_truncate_one_rel(rel);
	table_close(rel, NoLock);
	PG_RETURN_VOID();
}

/*
 * REFRESH MATERIALIZED VIEW without event triggers, which would run as our
 * superuser under the owner's search path.  session_replication_role would
 * silence them too, but also the foreign keys and triggers of any table that the
 * view's functions write to.
 */
Datum
tidemark_refresh_view(PG_FUNCTION_ARGS)
{
	Relation	view = table_open(PG_GETARG_OID(0), AccessExclusiveLock);
	RefreshMatViewStmt *refresh = makeNode(RefreshMatViewStmt);
	Oid			owner = view->rd_rel->relowner;
	TmLogin		login;

	refresh->relation = makeRangeVar(get_namespace_name(RelationGetNamespace(view)), pstrdup(RelationGetRelationName(view)), -1);
	table_close(view, NoLock);

	/* PostgreSQL takes the owner's role, but a policy may go by the login. */
	login = tm_set_login((TmLogin) {owner, superuser_arg(owner)});
	PG_TRY();
	{
		tm_refresh_view(refresh, "REFRESH MATERIALIZED VIEW");
	}
	PG_FINALLY();
	{
		(void) tm_set_login(login);
	}
	PG_END_TRY();
	PG_RETURN_VOID();
}
