/*
 * locks.c
 *		The locks that put schema changes and changes to roles in one order.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_shseclabel.h"
#include "commands/extension.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "storage/lock.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "ddl/ddl.h"

/* pg_locks shows this as a lock on object 0 of pg_authid. */
bool
tm_lock_roles(LOCKMODE mode, bool wait)
{
	LOCKTAG		tag;

	SET_LOCKTAG_OBJECT(tag, InvalidOid, AuthIdRelationId, InvalidOid, 0);
	return LockAcquire(&tag, mode, false, !wait) != LOCKACQUIRE_NOT_AVAIL;
}

void
tm_share_roles(void)
{
	(void) tm_lock_roles(ShareLock, true);
}

void
tm_unshare_roles(void)
{
	UnlockSharedObject(AuthIdRelationId, InvalidOid, 0, ShareLock);
}

/* Was the role's row last written together with a note that is still there? */
static bool
is_unlogged_role(Oid role)
{
	HeapTuple	row = SearchSysCacheCopy1(AUTHOID, ObjectIdGetDatum(role));
	Relation	labels = table_open(SharedSecLabelRelationId, AccessShareLock);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	note;
	bool		found = false;

	ScanKeyInit(&key, Anum_pg_shseclabel_classoid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(ExtensionRelationId));
	scan = systable_beginscan(labels, InvalidOid, false, snapshot, 1, &key);
	while (row != NULL && !found && (note = systable_getnext(scan)) != NULL)
		found = HeapTupleHeaderGetRawXmin(note->t_data) == HeapTupleHeaderGetRawXmin(row->t_data);
	systable_endscan(scan);
	UnregisterSnapshot(snapshot);
	table_close(labels, AccessShareLock);
	return found;
}

/*
 * For a row that names a role.  The row is in the log already, so this transaction
 * cannot log the role ahead of it.  It waits until another has, and so commits later.
 */
void
tm_await_logged_role(Oid role)
{
	if (role < FirstNormalObjectId || !tm_is_captured())
		return;
	for (int tries = 1; is_unlogged_role(role); tries++)
	{
		if (tries == NOTES_TIMEOUT_MS / NOTES_POLL_MS)
			ereport(ERROR,
					(errcode(ERRCODE_LOCK_NOT_AVAILABLE),
					 errmsg("cannot store role \"%s\" yet: it was made or changed in another database, and that has not been logged",
							GetUserNameFromId(role, false)),
					 errhint("The agent logs it as soon as no migration is running. Try again then.")));
		pg_usleep(NOTES_POLL_MS * 1000L);
		CHECK_FOR_INTERRUPTS();
	}
}

/* pg_locks shows this as a lock on the extension, with objsubid 1. */
void
tm_lock_schema_changes(void)
{
	LockDatabaseObject(ExtensionRelationId, get_extension_oid("tidemark", false), 1, ExclusiveLock);
	tm_share_roles();
}

/* The same, unless that would wait. */
bool
tm_try_lock_schema_changes(void)
{
	LOCKTAG		tag;

	SET_LOCKTAG_OBJECT(tag, MyDatabaseId, ExtensionRelationId, get_extension_oid("tidemark", false), 1);
	if (LockAcquire(&tag, ExclusiveLock, false, true) == LOCKACQUIRE_NOT_AVAIL)
		return false;
	if (!tm_lock_roles(ShareLock, false))
	{
		LockRelease(&tag, ExclusiveLock, false);
		return false;
	}
	AcceptInvalidationMessages();
	return true;
}

void
tm_unlock_schema_changes(void)
{
	Oid			extension = get_extension_oid("tidemark", true);

	if (OidIsValid(extension))
		UnlockDatabaseObject(ExtensionRelationId, extension, 1, ExclusiveLock);
	tm_unshare_roles();
}
