/*
 * format.c
 *		Keeps this library from working with another release's tables.
 *
 * A server that restarts after a new package was installed has the new library
 * and the old catalog, and the old agents would go on giving it work.  So it
 * gets no lease and no apply term until the two agree.  The keeper still runs,
 * since ALTER EXTENSION must be able to commit.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/stratnum.h"
#include "access/table.h"
#include "catalog/pg_extension.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"

#include "node/node.h"

#define OWN_VERSION CppAsString2(TM_FORMAT) ".0"

void
tm_require_own_format(void)
{
	Relation	extensions = table_open(ExtensionRelationId, AccessShareLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;
	bool		isnull;
	const char *version = "none";

	ScanKeyInit(&key, Anum_pg_extension_extname, BTEqualStrategyNumber, F_NAMEEQ, CStringGetDatum("tidemark"));
	scan = systable_beginscan(extensions, ExtensionNameIndexId, true, NULL, 1, &key);
	if ((row = systable_getnext(scan)) != NULL)
		version = TextDatumGetCString(heap_getattr(row, Anum_pg_extension_extversion, RelationGetDescr(extensions), &isnull));
	systable_endscan(scan);
	table_close(extensions, AccessShareLock);

	if (strcmp(version, OWN_VERSION) != 0)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("Tidemark's library is for version %s of the extension, and this database has %s", OWN_VERSION, version),
				 errhint("Run \"tidemark upgrade\", or restart the server with the package that matches.")));
}
