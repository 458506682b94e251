/*
 * elsewhere.c
 *		Changes to roles, and to the replicated database, that are made from another database.
 *
 * Roles belong to the whole server, but a slot decodes only the transactions of
 * its own database.  So such a statement leaves a note, in its own transaction,
 * in a catalog that all databases share: pg_shseclabel, under a class that no real
 * label has.  A later transaction in the replicated database deletes the notes and
 * logs them as a schema change.  Both steps are atomic, so a crash loses no note
 * and repeats none.
 *
 * The agent does that within a moment, and any schema change does it first, since
 * it may need the role.  One lock keeps the order: a statement from elsewhere holds
 * it exclusively, and whoever holds the lock for schema changes shares it.
 *
 * Its client will rely on the change, as on a revoked login.  So the transaction that
 * leaves the note counts as a write, and commits in the same phases (commit/phases.c).
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_database.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_shseclabel.h"
#include "commands/dbcommands.h"
#include "common/string.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "storage/lock.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "capture/capture.h"
#include "commit/commit.h"
#include "ddl/ddl.h"
#include "node/node.h"

PG_FUNCTION_INFO_V1(tidemark_log_role_changes);
PG_FUNCTION_INFO_V1(tidemark_hold_roles);

/* Spares every other commit a look at the lock. */
static bool may_have_left_a_note;

static const char *
replicated_database(void)
{
	return GetConfigOption("tidemark.database", false, false);
}

static HeapTuple
database_row(void)
{
	HeapTuple	tuple = SearchSysCacheCopy1(DATABASEOID, ObjectIdGetDatum(get_database_oid(replicated_database(), false)));

	if (tuple == NULL)
		elog(ERROR, "cache lookup failed for database \"%s\"", replicated_database());
	return tuple;
}

static bool
is_replicated_database(const char *name)
{
	return strcmp(name, replicated_database()) == 0;
}

static bool
is_shared_object(ObjectType type, Node *object)
{
	return type == OBJECT_ROLE || type == OBJECT_PARAMETER_ACL || (type == OBJECT_DATABASE && is_replicated_database(strVal(object)));
}

/* Does it change something that the whole server shares, and that the standby has a copy of? */
bool
tm_changes_shared_objects(Node *tree)
{
	ListCell   *cell;

	switch (nodeTag(tree))
	{
		case T_AlterRoleStmt:
		case T_CreateRoleStmt:
		case T_DropRoleStmt:
		case T_GrantRoleStmt:
			return true;
		case T_RenameStmt:
			return ((RenameStmt *) tree)->renameType == OBJECT_ROLE;
		case T_AlterRoleSetStmt:
			return ((AlterRoleSetStmt *) tree)->database == NULL || is_replicated_database(((AlterRoleSetStmt *) tree)->database);
		case T_AlterDatabaseSetStmt:
			return is_replicated_database(((AlterDatabaseSetStmt *) tree)->dbname);
		case T_AlterOwnerStmt:
			return is_shared_object(((AlterOwnerStmt *) tree)->objectType, ((AlterOwnerStmt *) tree)->object);
		case T_CommentStmt:
			return is_shared_object(((CommentStmt *) tree)->objtype, ((CommentStmt *) tree)->object);
		case T_GrantStmt:
			foreach(cell, ((GrantStmt *) tree)->objects)
				if (is_shared_object(((GrantStmt *) tree)->objtype, lfirst(cell)))
					return true;
			return false;
		default:
			return false;
	}
}

/* The notes are numbered from 1, in the column for the labelled object.  0 if there is none. */
static Oid
last_note(void)
{
	Relation	labels = table_open(SharedSecLabelRelationId, AccessShareLock);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;
	Oid			last = 0;

	ScanKeyInit(&key, Anum_pg_shseclabel_classoid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(ExtensionRelationId));
	scan = systable_beginscan(labels, InvalidOid, false, snapshot, 1, &key);
	while ((tuple = systable_getnext(scan)) != NULL)
		last = Max(last, ((FormData_pg_shseclabel *) GETSTRUCT(tuple))->objoid);
	systable_endscan(scan);
	UnregisterSnapshot(snapshot);
	table_close(labels, AccessShareLock);
	return last;
}

static bool
has_notes(void)
{
	return last_note() != 0;
}

/* The change enters the stream later, with another timestamp.  A watermark that has passed this commit need not cover it. */
static void
refuse_under_max_loss(void)
{
	if (tm_max_loss_is_set())
		tm_refuse("a change to a role from another database under tidemark.max_loss",
				  "It is sent to the standby only after its commit has been answered, so a failover could lose it.",
				  psprintf("Connect to database \"%s\" and run it there, or set tidemark.max_loss to off.", replicated_database()));
}

/* Nothing could fence the end of a prepared transaction.  And tidemark.max_loss may have been set since the statement ran. */
void
tm_elsewhere_on_transaction(XactEvent event)
{
	LOCKTAG		tag;

	if ((event != XACT_EVENT_PRE_COMMIT && event != XACT_EVENT_PRE_PREPARE) || !may_have_left_a_note)
		return;
	may_have_left_a_note = false;
	SET_LOCKTAG_OBJECT(tag, InvalidOid, AuthIdRelationId, InvalidOid, 0);
	if (!tm_lock_is_held(&tag, ExclusiveLock))
		return;					/* the statement was rolled back */
	if (event == XACT_EVENT_PRE_PREPARE)
		tm_refuse("a prepared transaction that changes a role from another database",
				  "It could be committed after this server has stopped being the primary.", "Use a plain COMMIT.");
	refuse_under_max_loss();
}

/* Call this before such a statement runs.  It fails where a write to the replicated database would. */
void
tm_begin_change_elsewhere(Node *tree)
{
	/* Values of type regrole show the new name, so the tables that hold any must be logged again. */
	if (IsA(tree, RenameStmt))
		tm_refuse("a role's change of name that is made in another database",
				  "Stored values can show the name, and this session cannot read them.",
				  psprintf("Connect to database \"%s\" and run it there.", replicated_database()));
	refuse_under_max_loss();
	tm_check_password_change(tree, true);
	(void) tm_lock_roles(ExclusiveLock, true);
	may_have_left_a_note = true;
	tm_note_fenced_write();
}

/* Anybody may read the catalog, so a note says whose password was set, and not to what. */
void
tm_end_change_elsewhere(TmStatement *statement)
{
	Relation	labels;
	char	   *note;
	Datum		values[Natts_pg_shseclabel];
	bool		nulls[Natts_pg_shseclabel] = {0};

	CommandCounterIncrement();
	note = tm_note_of_role_change(statement);

	/* Shared catalogs have no encoding.  Each database reads their bytes in its own. */
	if (!pg_is_ascii(note) && ((Form_pg_database) GETSTRUCT(database_row()))->encoding != GetDatabaseEncoding())
		tm_refuse("a change to a role that is not in ASCII, from a database with another encoding",
				  "The replicated database would read other characters than were written.",
				  psprintf("Connect to database \"%s\" and run it there.", replicated_database()));
	values[Anum_pg_shseclabel_objoid - 1] = ObjectIdGetDatum(last_note() + 1);
	values[Anum_pg_shseclabel_classoid - 1] = ObjectIdGetDatum(ExtensionRelationId);
	values[Anum_pg_shseclabel_provider - 1] = CStringGetTextDatum("tidemark");
	values[Anum_pg_shseclabel_label - 1] = CStringGetTextDatum(note);
	labels = table_open(SharedSecLabelRelationId, RowExclusiveLock);
	CatalogTupleInsert(labels, heap_form_tuple(RelationGetDescr(labels), values, nulls));
	table_close(labels, NoLock);
	CommandCounterIncrement();
}

/* A value that changes whenever the replicated database's owner or privileges do. */
ItemPointerData
tm_database_row_version(void)
{
	return database_row()->t_self;
}

/* REASSIGN OWNED and DROP OWNED reach every database's owner and privileges, wherever they run. */
void
tm_check_database_row(ItemPointerData before)
{
	ItemPointerData after;

	CommandCounterIncrement();
	after = tm_database_row_version();
	if (!ItemPointerEquals(&before, &after))
		tm_refuse("a statement in another database that changes the owner or the privileges of the replicated one",
				  "The standby could not run that part of it alone.",
				  psprintf("Run it in database \"%s\" first, and then here.", replicated_database()));
}

/* In the replicated database: logs the notes in this transaction, if there are any. */
void
tm_log_role_changes(void)
{
	Datum		change;
	StringInfoData message;

	if (!has_notes())
		return;
	Assert(tm_is_captured());
	tm_lock_schema_changes();

	/* In the query itself, because a function would delete under the transaction's snapshot, which may be old. */
	change = tm_query("WITH taken AS (DELETE FROM tidemark.role_change_notes RETURNING number, note)"
					  " SELECT tidemark.change_of_notes(array_agg(note ORDER BY number)) FROM taken", false, 0, NULL);
	CommandCounterIncrement();
	if (change == 0)
		return;					/* whoever had the lock has logged them */
	initStringInfo(&message);
	appendStringInfoChar(&message, TM_MESSAGE_SCHEMA);
	appendBinaryStringInfo(&message, VARDATA(DatumGetPointer(change)), VARSIZE(DatumGetPointer(change)) - VARHDRSZ);
	tm_log_message(&message);
	tm_note_logged_change();
}

/*
 * Takes the lock for schema changes at a moment when there are no notes.  A copy
 * that was made at another would hold changes that its stream then repeats.
 */
void
tm_lock_schema_changes_when_logged(void)
{
	for (int tries = 1;; tries++)
	{
		tm_lock_schema_changes();
		if (!tm_is_primary() || !has_notes())
			return;
		tm_unlock_schema_changes();
		if (tries == NOTES_TIMEOUT_MS / NOTES_POLL_MS)
			ereport(ERROR,
					(errcode(ERRCODE_LOCK_NOT_AVAILABLE),
					 errmsg("changes to roles that were made in another database have not been logged"),
					 errhint("The agent logs them while this server takes writes.")));
		pg_usleep(NOTES_POLL_MS * 1000L);
		CHECK_FOR_INTERRUPTS();
	}
}

Datum
tidemark_log_role_changes(PG_FUNCTION_ARGS)
{
	if (tm_is_captured())
		tm_log_role_changes();
	PG_RETURN_VOID();
}

/* If every such change is in the log, keeps new ones waiting until the transaction ends, and gives true. */
Datum
tidemark_hold_roles(PG_FUNCTION_ARGS)
{
	PG_RETURN_BOOL(tm_lock_roles(ShareLock, false) && !has_notes());
}
