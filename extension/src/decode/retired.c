/*
 * retired.c
 *		Stops the subscribers of a retired publication on PostgreSQL 18.
 *
 * tidemark.retire_publications() renames a publication so that pgoutput fails to find it.
 * From 18 on, pgoutput only warns of a missing one, and its subscriber confirms changes that
 * it never got.  So we look before each transaction, in the catalog as it was then.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_publication.h"
#include "parser/scansup.h"
#include "replication/pgoutput.h"
#include "utils/lsyscache.h"

#include "decode/decode.h"

static OutputPluginCallbacks pgoutput;

static bool
is_retired(const char *name)
{
	Relation	publications = table_open(PublicationRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(publications, InvalidOid, false, NULL, 0, NULL);
	HeapTuple	row;
	bool		found = false;

	while (!found && (row = systable_getnext(scan)) != NULL)
	{
		Form_pg_publication publication = (Form_pg_publication) GETSTRUCT(row);
		char	   *retired = psprintf("retired_%u_%s", publication->oid, name);

		truncate_identifier(retired, strlen(retired), false);
		found = strcmp(retired, NameStr(publication->pubname)) == 0;
		pfree(retired);
	}
	systable_endscan(scan);
	table_close(publications, AccessShareLock);
	return found;
}

static void
require_publications(LogicalDecodingContext *ctx)
{
	ListCell   *cell;

	foreach(cell, ((PGOutputData *) ctx->output_plugin_private)->publication_names)
		if (!OidIsValid(get_publication_oid(lfirst(cell), true)) && is_retired(lfirst(cell)))
			ereport(ERROR,
					(errcode(ERRCODE_UNDEFINED_OBJECT),
					 errmsg("publication \"%s\" does not exist", (char *) lfirst(cell)),
					 errdetail("It was renamed, because a standby cannot keep its subscribers right."),
					 errhint("Create it on the primary, and subscribe there.")));
}

static void
on_begin(LogicalDecodingContext *ctx, ReorderBufferTXN *txn)
{
	require_publications(ctx);
	pgoutput.begin_cb(ctx, txn);
}

static void
on_begin_prepare(LogicalDecodingContext *ctx, ReorderBufferTXN *txn)
{
	require_publications(ctx);
	pgoutput.begin_prepare_cb(ctx, txn);
}

static void
on_stream_start(LogicalDecodingContext *ctx, ReorderBufferTXN *txn)
{
	require_publications(ctx);
	pgoutput.stream_start_cb(ctx, txn);
}

void
tm_watch_for_retirement(LogicalDecodingContext *ctx)
{
	if (PG_VERSION_NUM < 180000 || ctx->fast_forward || ctx->callbacks.begin_cb == on_begin ||
		strcmp(NameStr(ctx->slot->data.plugin), "pgoutput") != 0)
		return;
	pgoutput = ctx->callbacks;
	ctx->callbacks.begin_cb = on_begin;
	ctx->callbacks.begin_prepare_cb = on_begin_prepare;
	ctx->callbacks.stream_start_cb = on_stream_start;
}
