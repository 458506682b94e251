/*
 * renew.c
 *		Gives an index a new OID, and so the last place among its table's.
 *
 * This is what REINDEX CONCURRENTLY leaves behind, but in one transaction,
 * which a batch needs.  Constraints, keys and comments move to the new index.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/index.h"
#include "commands/defrem.h"
#include "fmgr.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "ddl/ddl.h"
#include "gate/gate.h"
#include "image/image.h"

PG_FUNCTION_INFO_V1(tidemark_renew_index);

static char *
spare_name(Oid index, const char *label)
{
	return ChooseRelationName(get_rel_name(index), NULL, label, get_rel_namespace(index), false);
}

/*
 * Merely loading an index's expressions can call an application's functions.
 * So all of this runs inside the gate.  The copy gets the rows that the old index
 * has, and is not checked: apply lets rows conflict in an index that is
 * deferrable or calls an application's function.
 */
static Oid
build_copy(Relation rel, Oid old)
{
	int			gate = tm_enter_code_of(rel);
	Relation	index;
	IndexInfo  *info;
	Oid			new;

	new = index_concurrently_create_copy(rel, old, get_rel_tablespace(old), spare_name(old, "new"));
	CommandCounterIncrement();
	index = index_open(new, AccessExclusiveLock);
	info = BuildIndexInfo(index);
	info->ii_Unique = false;
	index_build(rel, index, info, false, true);
	index_close(index, NoLock);
	index_set_state_flags(new, INDEX_CREATE_SET_READY);
	CommandCounterIncrement();

	tm_gate_leave(gate);
	return new;
}

Datum
tidemark_renew_index(PG_FUNCTION_ARGS)
{
	Oid			old = PG_GETARG_OID(0);
	Relation	rel = table_open(IndexGetRelation(old, false), AccessExclusiveLock);
	Relation	index = index_open(old, AccessExclusiveLock);
	Oid			new;

	if (index->rd_rel->relkind != RELKIND_INDEX || !index->rd_index->indisvalid)
		elog(ERROR, "cannot renew index \"%s\"", RelationGetRelationName(index));
	index_close(index, NoLock);

	new = build_copy(rel, old);
	table_close(rel, NoLock);

	index_concurrently_swap(new, old, spare_name(old, "old"));
	CommandCounterIncrement();
	performDeletion(&(ObjectAddress) {RelationRelationId, old, 0}, DROP_RESTRICT, PERFORM_DELETION_INTERNAL);
	CommandCounterIncrement();
	PG_RETURN_VOID();
}
