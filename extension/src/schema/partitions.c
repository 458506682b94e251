/*
 * partitions.c
 *		Refuses a partition key that would send a row elsewhere on the standby.
 *
 * The standby stores each row in the partition that the primary chose.  A value
 * of an enum, of regclass and its kin, or of aclitem is stored as an OID, which
 * is another on each server.  A key that hashes or compares that OID would have
 * the standby's queries look for the row in another partition.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/partition.h"
#include "catalog/pg_class.h"
#include "catalog/pg_partitioned_table.h"
#include "catalog/pg_type.h"
#include "nodes/nodeFuncs.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

#include "rows/image.h"
#include "schema/schema.h"

static bool
is_name_type(Oid type)
{
	static const Oid names[] = {
		ACLITEMOID, REGCLASSOID, REGCOLLATIONOID, REGCONFIGOID, REGDICTIONARYOID, REGNAMESPACEOID, REGOPERATOROID,
		REGOPEROID, REGPROCEDUREOID, REGPROCOID, REGROLEOID, REGTYPEOID,
	};

	for (int i = 0; i < lengthof(names); i++)
		if (type == names[i])
			return true;
	return false;
}

/* Enums are compared by the order of their labels, so only their hashes differ. */
static bool
goes_by_oid(Oid type, bool is_hashed)
{
	ListCell   *cell;

	if (get_typtype(type) == TYPTYPE_PSEUDO)
		return false;
	foreach(cell, tm_types_within(type))
		if (is_name_type(lfirst_oid(cell)) || (is_hashed && type_is_enum(lfirst_oid(cell))))
			return true;
	return false;
}

/* Does an expression compute with a column's OID?  "is_hashed" is set below a call such as hashenum(). */
static bool
computes_with_oid(Node *node, void *is_hashed)
{
	bool		hashes = *(bool *) is_hashed;

	if (node == NULL)
		return false;
	if (IsA(node, Var))
		return goes_by_oid(exprType(node), hashes);
	if (IsA(node, FuncExpr) && ((FuncExpr *) node)->funcid < FirstNormalObjectId)
		hashes |= strncmp(get_func_name(((FuncExpr *) node)->funcid), "hash", 4) == 0;
	return expression_tree_walker(node, computes_with_oid, &hashes);
}

/* The relation cache's copy of the key is simplified, which runs the application's functions.  So this reads the catalog. */
static bool
key_goes_by_oids(Oid relid)
{
	HeapTuple	tuple = SearchSysCacheCopy1(PARTRELID, ObjectIdGetDatum(relid));
	Form_pg_partitioned_table key = (Form_pg_partitioned_table) GETSTRUCT(tuple);
	bool		is_plain;
	Datum		stored = SysCacheGetAttr(PARTRELID, tuple, Anum_pg_partitioned_table_partexprs, &is_plain);
	List	   *expressions = is_plain ? NIL : stringToNode(TextDatumGetCString(stored));
	bool		is_hashed = false;
	bool		differs = computes_with_oid((Node *) expressions, &is_hashed);
	int			next = 0;

	/* A list asks only which values are equal, and its bounds are replayed by name. */
	for (int i = 0; key->partstrat != PARTITION_STRATEGY_LIST && i < key->partnatts; i++)
	{
		AttrNumber	column = key->partattrs.values[i];

		differs |= goes_by_oid(column != 0 ? get_atttype(relid, column) : exprType(list_nth(expressions, next++)),
							   key->partstrat == PARTITION_STRATEGY_HASH);
	}
	return differs;
}

static void
check_key(Oid relid)
{
	if (key_goes_by_oids(relid))
		tm_refuse(psprintf("the partition key of \"%s\"", get_rel_name(relid)),
				  "It goes by the OIDs of enum labels or of named objects. The standby has other OIDs, and would look for rows in the wrong partitions.",
				  "Partition by a list of the values, or by a column of another type.");
}

/* For a replicated table that is new, or whose definition may have changed. */
void
tm_check_partition_keys(Oid relid)
{
	ListCell   *cell;

	if (get_rel_relkind(relid) == RELKIND_PARTITIONED_TABLE)
		check_key(relid);
	else if (get_rel_relkind(relid) == RELKIND_RELATION && get_rel_relispartition(relid))
		foreach(cell, get_partition_ancestors(relid))
			check_key(lfirst_oid(cell));
}
