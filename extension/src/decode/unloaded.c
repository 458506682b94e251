/*
 * unloaded.c
 *		Stops the stream at a change of the catalogs that Tidemark did not see.
 *
 * While a server runs without the library, or in single-user mode, nothing
 * captures a statement.  An event trigger refuses most of them, but PostgreSQL
 * fires none for a role, and a superuser can get round it.  The log does not say
 * what such a statement was.  It does say which catalogs a transaction changed,
 * so no sync point is made after one that the library has not marked as seen.
 *
 * Mostly that mark is the commit's timestamp.  But a commit in another database has
 * none, and can change what all databases share.  And a transaction that was prepared
 * without the library can get one later.  For those the mark is one more invalidation
 * message in the commit record: the one that discards all that is cached of
 * pg_shseclabel, which is nothing.  PostgreSQL itself sends that only when it rewrites
 * the catalog.
 */
#include "postgres.h"

#include "catalog/pg_db_role_setting.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_shdescription.h"
#include "catalog/pg_shseclabel.h"
#include "catalog/pg_statistic.h"
#include "catalog/pg_statistic_ext_data.h"
#include "miscadmin.h"
#include "replication/snapbuild.h"
#include "storage/sinval.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

#include "decode/decode.h"

pg_noreturn static void
stop_at(TransactionId xid, XLogRecPtr lsn, const char *what)
{
	ereport(ERROR,
			(errcode(ERRCODE_TM_BROKEN_STREAM),
			 errmsg("transaction %u changed %s while Tidemark was not loaded", xid, what),
			 errdetail("It committed at %X/%X, and the log does not hold its statements.", LSN_FORMAT_ARGS(lsn)),
			 errhint("The node must be copied again.")));
}

/* Autovacuum writes these by itself, and each server has its own. */
static bool
holds_statistics(Oid catalog)
{
	static const Oid owners[] = {StatisticRelationId, StatisticExtDataRelationId};

	for (int i = 0; i < lengthof(owners); i++)
		if (catalog == owners[i] || catalog == get_relname_relid(psprintf("pg_toast_%u", owners[i]), PG_TOAST_NAMESPACE))
			return true;
	return false;
}

/* For a transaction of the replicated database that has no timestamp.  The decoder has a record of each catalog row that it wrote. */
void
tm_check_unstamped_commit(ReorderBufferTXN *txn)
{
	dlist_iter	each;

	dlist_foreach(each, &txn->tuplecids)
	{
		Oid			catalog = tm_relation_in_file(tm_catalog_row_file(dlist_container(ReorderBufferChange, node, each.cur)));

		if (!holds_statistics(catalog))
			stop_at(txn->xid, txn->final_lsn, "the schema or a role");
	}
}

/* Is the message about a role, a setting, a privilege, or the replicated database itself? */
static bool
tells_of_shared_object(const SharedInvalidationMessage *message)
{
	if (message->id == SHAREDINVALSNAPSHOT_ID)
		return message->sn.relId == DbRoleSettingRelationId || message->sn.relId == SharedDescriptionRelationId;
	if (message->id == DATABASEOID)
		return message->cc.hashValue == GetSysCacheHashValue1(DATABASEOID, ObjectIdGetDatum(MyDatabaseId));
	return message->id == AUTHOID || message->id == AUTHMEMROLEMEM || message->id == PARAMETERACLOID;
}

/* For each commit record that our decoder reads, of whatever database. */
void
tm_check_commit_record(LogicalDecodingContext *ctx, TransactionId xid, const xl_xact_parsed_commit *commit)
{
	bool		is_here = commit->dbId == MyDatabaseId;
	bool		matters = false;

	if ((is_here && !TransactionIdIsValid(commit->twophase_xid)) || SnapBuildCurrentState(ctx->snapshot_builder) != SNAPBUILD_CONSISTENT ||
		SnapBuildXactNeedsSkip(ctx->snapshot_builder, ctx->reader->ReadRecPtr))
		return;
	for (int i = 0; i < commit->nmsgs; i++)
	{
		const SharedInvalidationMessage *message = &commit->msgs[i];

		if (message->id == SHAREDINVALCATALOG_ID && message->cat.catId == SharedSecLabelRelationId)
			return;
		matters |= is_here || tells_of_shared_object(message);
	}
	if (matters)
		stop_at(xid, ctx->reader->ReadRecPtr, is_here ? "the schema or a role" : "a role or the database's settings from another database");
}

/* A transaction that sends no invalidation message needs no mark. */
void
tm_unloaded_on_transaction(XactEvent event)
{
	SharedInvalidationMessage *messages;
	bool		init_file;

	if ((event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && IsUnderPostmaster &&
		TransactionIdIsValid(GetTopTransactionIdIfAny()) &&
		xactGetCommittedInvalidationMessages(&messages, &init_file) > 0)
		CacheInvalidateCatalog(SharedSecLabelRelationId);
}
