/*
 * continuity.c
 *		Proof that a slot gives every commit from a position on.
 *
 * A slot is more than its state file.  Decoding starts at restart_lsn, from a
 * snapshot that an earlier reader saved in pg_logical/snapshots.  Failover
 * tools copy only the state file to a replica.  PostgreSQL then builds the
 * snapshot anew, and skips whatever commits meanwhile, even beyond the
 * confirmed position.  It does not say so.
 */
#include "postgres.h"

#include <sys/stat.h>

#include "fmgr.h"
#include "miscadmin.h"
#include "replication/snapbuild.h"
#include "storage/fd.h"
#include "utils/pg_lsn.h"

#include "decode/decode.h"

static char *
snapshot_path(XLogRecPtr lsn)
{
	return psprintf("pg_logical/snapshots/%X-%X.snap", LSN_FORMAT_ARGS(lsn));
}

/*
 * A snapshot from later than restart_lsn, such as one that pg_rewind brought,
 * would be taken up in the middle of running transactions, and those would be
 * decoded in part.  A slot that is being created has the same trouble, and so
 * PostgreSQL has a flag that means no more than "restore none".
 */
void
tm_distrust_later_snapshots(LogicalDecodingContext *ctx, XLogRecPtr from)
{
	struct stat file;

	if (stat(snapshot_path(ctx->slot->data.restart_lsn), &file) == 0)
		return;
#if PG_VERSION_NUM >= 170000
	/* The flag is private to the builder, which has seen nothing yet. */
	FreeSnapshotBuilder(ctx->snapshot_builder);
	ctx->snapshot_builder = AllocateSnapshotBuilder(ctx->reorder, InvalidTransactionId,
													Max(from, ctx->slot->data.confirmed_flush),
													false, true, ctx->slot->data.two_phase_at);
#else
	ctx->in_create = true;
#endif
}

/*
 * Raises an error if a record at or after "from" has been skipped.  Gives true
 * once none can be.
 */
bool
tm_decodes_all_from(LogicalDecodingContext *ctx, XLogRecPtr from)
{
	SnapBuild  *builder = ctx->snapshot_builder;
	bool		consistent = SnapBuildCurrentState(builder) == SNAPBUILD_CONSISTENT;

	/* The record at restart_lsn lists running transactions, and is no loss. */
	if (SnapBuildXactNeedsSkip(builder, Max(from, ctx->slot->data.restart_lsn + 1)) ||
		(!consistent && ctx->reader->ReadRecPtr >= from))
		ereport(ERROR,
				(errcode(ERRCODE_TM_STREAM_GAP),
				 errmsg("cannot decode from %X/%X", LSN_FORMAT_ARGS(from)),
				 errdetail("The slot has no consistent snapshot there. It may have been copied from another server without %s.",
						   snapshot_path(ctx->slot->data.restart_lsn))));
	return consistent;
}

/*
 * Stores a snapshot that the node's leader saved.  A replica cannot write a
 * file in any other way.  PostgreSQL checks its checksum when it reads it, and
 * removes it when no slot needs it.
 */
PG_FUNCTION_INFO_V1(tidemark_keep_slot_snapshot);
Datum
tidemark_keep_slot_snapshot(PG_FUNCTION_ARGS)
{
	char	   *path = snapshot_path(PG_GETARG_LSN(0));
	char	   *partial = psprintf("%s.%d.tmp", path, MyProcPid);
	bytea	   *content = PG_GETARG_BYTEA_PP(1);
	FILE	   *file = AllocateFile(partial, PG_BINARY_W);

	if (file == NULL || fwrite(VARDATA_ANY(content), VARSIZE_ANY_EXHDR(content), 1, file) != 1 || FreeFile(file) != 0)
		ereport(ERROR, (errcode_for_file_access(), errmsg("could not write file \"%s\": %m", partial)));
	(void) durable_rename(partial, path, ERROR);
	PG_RETURN_VOID();
}
