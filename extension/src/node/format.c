/*
 * format.c
 *		Which versions of the extension this library works with.
 *
 * A server that restarts after a new package was installed has the new library
 * and the old catalog.  With the version before our own that is a step of every
 * upgrade: all goes on, and code that needs more asks tm_catalog_updated().
 *
 * Any other version declares our functions with other arguments than they read,
 * so a call could crash the server.  None of them runs, which also keeps the
 * server from a lease and from an apply term.  Triggers and the keeper do run,
 * since DROP EXTENSION must be able to commit.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/stratnum.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "postmaster/bgworker.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "gate/gate.h"
#include "node/node.h"

#define OWN_VERSION CppAsString2(TM_FORMAT) ".0"
#define FORMER_VERSION CppAsString2(TM_FORMER_FORMAT) ".0"

static needs_fmgr_hook_type next_needs_hook;

/* It is empty if the extension has not been created. */
static const char *
catalog_version(void)
{
	static char version[NAMEDATALEN];
	static uint64 read_after;
	uint64		changes = tm_function_changes;
	Relation	extensions;
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;
	bool		isnull;

	if (read_after == changes || !IsTransactionState())
		return version;
	extensions = table_open(ExtensionRelationId, AccessShareLock);
	ScanKeyInit(&key, Anum_pg_extension_extname, BTEqualStrategyNumber, F_NAMEEQ, CStringGetDatum("tidemark"));
	scan = systable_beginscan(extensions, ExtensionNameIndexId, true, NULL, 1, &key);
	row = systable_getnext(scan);
	strlcpy(version, row ? TextDatumGetCString(heap_getattr(row, Anum_pg_extension_extversion, RelationGetDescr(extensions), &isnull)) : "",
			sizeof(version));
	systable_endscan(scan);
	table_close(extensions, AccessShareLock);
	read_after = changes;
	return version;
}

/*
 * Does the extension have this release's version?  Then every process and server of the
 * deployment runs this release.  Outside a transaction it gives this backend's last finding.
 */
bool
tm_catalog_updated(void)
{
	return strcmp(catalog_version(), OWN_VERSION) == 0;
}

/* Has the extension been created, in a version that this library works with? */
bool
tm_catalog_usable(void)
{
	return tm_catalog_updated() || strcmp(catalog_version(), FORMER_VERSION) == 0;
}

/* Is it a function of this library, other than a trigger? */
static bool
is_entry(Oid function)
{
	HeapTuple	row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
	Datum		library;
	bool		isnull;
	bool		found;

	if (row == NULL)
		return false;			/* then it cannot be called */
	library = SysCacheGetAttr(PROCOID, row, Anum_pg_proc_probin, &isnull);
	found = !isnull && strcmp(TextDatumGetCString(library), "tidemark") == 0 &&
		((Form_pg_proc) GETSTRUCT(row))->prorettype != TRIGGEROID && ((Form_pg_proc) GETSTRUCT(row))->prorettype != EVENT_TRIGGEROID;
	ReleaseSysCache(row);
	return found;
}

/* PostgreSQL asks this whenever it prepares a call to a function that is not built in. */
static bool
before_call(Oid function)
{
	bool		own_worker = MyBgworkerEntry != NULL && strcmp(MyBgworkerEntry->bgw_library_name, "tidemark") == 0;
	const char *version = creating_extension || own_worker || !IsTransactionState() ? "" : catalog_version();

	if (*version != '\0' && !tm_catalog_usable() && is_entry(function))
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("Tidemark's library is for version %s of the extension, and this database has %s", OWN_VERSION, version),
				 errhint("Restart the server with the package that matches. Versions before %s are first upgraded to release 0.%d.0: see docs/runbooks/upgrade.md.",
						 FORMER_VERSION, TM_FORMER_FORMAT)));
	return next_needs_hook != NULL && next_needs_hook(function);
}

void
tm_format_init(void)
{
	next_needs_hook = needs_fmgr_hook;
	needs_fmgr_hook = before_call;
}
