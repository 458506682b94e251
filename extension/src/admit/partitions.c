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

#include "admit/admit.h"
#include "ddl/ddl.h"
#include "image/image.h"

bool
tm_is_name_type(Oid type)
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
		if (tm_is_name_type(lfirst_oid(cell)) || (is_hashed && type_is_enum(lfirst_oid(cell))))
			return true;
	return false;
}

static bool
may_hash(Oid function)
{
	if (function < FirstNormalObjectId)
		return strstr(get_func_name(function), "hash") != NULL;
	return tm_query("SELECT max(body) FROM tidemark.bodies_reached($1) WHERE body ~* 'hash(enum|_array|_record|_range|_multirange|_partition)'",
					true, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(function)}) != 0;
}

/* Does an expression compute with a column's OID, or hash an enum? */
static bool
computes_with_oid(Node *node, void *unused)
{
	ListCell   *cell;

	if (node == NULL)
		return false;
	if (IsA(node, Var))
		return goes_by_oid(exprType(node), false);
	if (IsA(node, FuncExpr))
		foreach(cell, ((FuncExpr *) node)->args)
			if (goes_by_oid(exprType(lfirst(cell)), true) && may_hash(((FuncExpr *) node)->funcid))
				return true;
	return expression_tree_walker(node, computes_with_oid, NULL);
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
	bool		differs = computes_with_oid((Node *) expressions, NULL);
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
