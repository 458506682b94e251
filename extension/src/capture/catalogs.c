/*
 * catalogs.c
 *		Refuses changes to the system catalogs that go round the statements.
 *
 * A superuser can change the schema with a plain UPDATE or DELETE of a catalog.
 * Logical decoding does not show those rows, and their OIDs mean nothing on the
 * standby, so the two schemas would differ and nobody would be told.
 */
#include "postgres.h"

#include "access/sysattr.h"
#include "catalog/catalog.h"
#include "catalog/pg_class.h"
#include "catalog/pg_database.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_statistic.h"
#include "catalog/pg_statistic_ext_data.h"
#include "miscadmin.h"
#include "utils/lsyscache.h"

#include "capture/capture.h"
#include "ddl/ddl.h"

#define ON_BOTH_SIDES \
	"Use the statement that is meant for this. Or run it on this server and on its twin, after SET tidemark.internal = on."

/* Is this a column that the standby need not have the same value in? */
static bool
is_local_column(Oid catalog, AttrNumber column)
{
	switch (catalog)
	{
		case RelationRelationId:
			return column == Anum_pg_class_relpages || column == Anum_pg_class_reltuples ||
				column == Anum_pg_class_relallvisible;
		case DatabaseRelationId:
			return column == Anum_pg_database_datallowconn || column == Anum_pg_database_datconnlimit ||
				column == Anum_pg_database_datistemplate;
		case ExtensionRelationId:
			/* PostGIS sets this to choose an update's script.  ALTER EXTENSION logs the version that it started from. */
			return column == Anum_pg_extension_extversion;
		default:
			return false;
	}
}

static bool
changes_the_schema(RTEPermissionInfo *access)
{
	int			member = -1;

	if (access->relid == StatisticRelationId || access->relid == StatisticExtDataRelationId)
		return false;
	if (access->requiredPerms & (ACL_INSERT | ACL_DELETE))
		return true;
	while ((member = bms_next_member(access->updatedCols, member)) >= 0)
		if (!is_local_column(access->relid, member + FirstLowInvalidHeapAttributeNumber))
			return true;
	return false;
}

/* Judges what a query is about to write.  The list holds RTEPermissionInfo. */
void
tm_check_catalog_writes(List *accesses)
{
	ListCell   *cell;

	foreach(cell, accesses)
	{
		RTEPermissionInfo *access = lfirst(cell);

		if ((access->requiredPerms & ~ACL_SELECT) != 0 && OidIsValid(access->relid) && IsCatalogRelationOid(access->relid) &&
			changes_the_schema(access) && tm_is_captured() && superuser())
			tm_refuse(psprintf("a direct write to the system catalog \"%s\"", get_rel_name(access->relid)),
					  "The rows of catalogs do not reach the standby.", ON_BOTH_SIDES);
	}
}

/* For a relation that a statement names, creates or alters, when allow_system_table_mods lets it do so. */
void
tm_check_system_relation(Oid relid)
{
	Oid			namespace = get_rel_namespace(relid);

	if (IsCatalogNamespace(namespace) || IsToastNamespace(namespace))
		tm_refuse(psprintf("a change to the system relation \"%s\"", get_rel_name(relid)),
				  "The standby does not allow changes to its catalogs, and its TOAST tables have other names.", ON_BOTH_SIDES);
}

void
tm_refuse_collation_import(void)
{
	tm_refuse("pg_import_system_collations", "It creates collations without a statement, from the locales of this machine.",
			  ON_BOTH_SIDES);
}
