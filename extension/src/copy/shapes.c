/*
 * shapes.c
 *		Tells a copy that a table's values no longer print as its snapshot would have them.
 *
 * An enum or a composite value is printed as its type is now.  If a label or a
 * field has changed since the snapshot, the copy's schema cannot read that text,
 * or reads it as another value.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_attribute.h"
#include "catalog/pg_enum.h"
#include "catalog/pg_type.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/typcache.h"

#include "copy/copy.h"
#include "image/image.h"

PG_FUNCTION_INFO_V1(tidemark_types_have_changed);

static bool
has_renamed_label(Oid type)
{
	Relation	labels = table_open(EnumRelationId, AccessShareLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;
	bool		renamed = false;

	ScanKeyInit(&key, Anum_pg_enum_enumtypid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(type));
	scan = systable_beginscan(labels, EnumTypIdLabelIndexId, true, GetActiveSnapshot(), 1, &key);
	while (!renamed && (tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_enum was = (Form_pg_enum) GETSTRUCT(tuple);

		renamed = GetSysCacheOid2(ENUMTYPOIDNAME, Anum_pg_enum_oid, ObjectIdGetDatum(type), NameGetDatum(&was->enumlabel)) != was->oid;
	}
	systable_endscan(scan);
	table_close(labels, AccessShareLock);
	return renamed;
}

static bool
has_other_fields(Oid type)
{
	TupleDesc	present = lookup_rowtype_tupdesc_copy(type, -1);
	Relation	attributes = table_open(AttributeRelationId, AccessShareLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;
	int			fields = 0;
	bool		dropped = false;

	ScanKeyInit(&key, Anum_pg_attribute_attrelid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(get_typ_typrelid(type)));
	scan = systable_beginscan(attributes, AttributeRelidNumIndexId, true, GetActiveSnapshot(), 1, &key);
	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_attribute was = (Form_pg_attribute) GETSTRUCT(tuple);

		if (was->attnum <= 0)
			continue;
		fields++;
		dropped |= was->attnum <= present->natts && was->attisdropped != TupleDescAttr(present, was->attnum - 1)->attisdropped;
	}
	systable_endscan(scan);
	table_close(attributes, AccessShareLock);
	return dropped || fields != present->natts;
}

/* Such a change locks the table, so the answer holds while the caller has its lock. */
Datum
tidemark_types_have_changed(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_open_table(PG_GETARG_INT64(0), AccessShareLock);
	TmLayout   *layout = tm_require_layout(rel);
	bool		changed = false;
	ListCell   *cell;

	for (int i = 0; i < layout->ncolumns; i++)
		foreach(cell, tm_types_within(layout->columns[i].type))
		{
			char		kind = get_typtype(lfirst_oid(cell));

			changed |= (kind == TYPTYPE_ENUM && has_renamed_label(lfirst_oid(cell))) ||
				(kind == TYPTYPE_COMPOSITE && has_other_fields(lfirst_oid(cell)));
		}
	table_close(rel, NoLock);
	PG_RETURN_BOOL(changed);
}
