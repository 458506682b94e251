/*
 * recoded.c
 *		Makes every session forget an application's code once that has changed.
 *
 * A session caches the expressions of indexes and the checks of domains in a simplified
 * form, in which functions in SQL are inlined and calls on constants are answered.
 * PostgreSQL does not renew that form when a function changes.  Two sessions then
 * give one row different entries, or one refuses what the other has accepted, and
 * the standby's sessions live long.
 *
 * The catalogs do not say what a function's body calls.  So any change that could alter
 * the meaning of a body invalidates all that use an application's code.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_cast.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_db_role_setting.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_opclass.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_ts_config.h"
#include "catalog/pg_ts_dict.h"
#include "commands/extension.h"
#include "storage/lmgr.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "ddl/ddl.h"
#include "gate/gate.h"
#include "tables/tables.h"

/* A transaction keeps each message until it ends.  So beyond this many relations, it sends one message for all. */
#define MAX_NAMED 32

/* The kinds of objects that can change what they compute while an index depends on them. */
static const Oid code_classes[] = {ProcedureRelationId, OperatorRelationId, TSConfigRelationId, TSDictionaryRelationId};

/* After an error this stays set, which costs one needless invalidation. */
static bool code_has_changed;

/* One that the statement has created or replaced.  Its schema cannot be seen until that has ended. */
static Oid	new_function;

/*
 * An invalidation spares the expressions of an index that the transaction itself has built,
 * and a batch is one transaction for many of the primary's.  So we clear those by hand, and
 * again after each rollback to a savepoint, which may have brought the old code back.
 */
static List *own_indexes;
static bool own_indexes_are_stale;

static bool
is_code(Oid class)
{
	for (int i = 0; i < lengthof(code_classes); i++)
		if (class == code_classes[i])
			return true;
	return false;
}

/* Could a statement change the entries that this index should have, or their order, without touching its table? */
bool
tm_index_uses_code(Oid index)
{
	ListCell   *cell;

	foreach(cell, tm_dependencies_of(RelationRelationId, index))
	{
		Form_pg_depend link = lfirst(cell);

		if (link->refobjid >= FirstNormalObjectId &&
			(is_code(link->refclassid) ||
			 (link->refclassid == OperatorClassRelationId && !OidIsValid(getExtensionOfObject(link->refclassid, link->refobjid)))))
			return true;
	}
	return false;
}

/* Applications make these all the time.  No search path finds one, and nothing that is replicated may use one. */
static bool
is_temporary_function(Oid function)
{
	return isTempNamespace(get_func_namespace(function));
}

/* For each object that is created, altered or dropped.  The names in a body are looked up in the search path of a role. */
void
tm_note_code_change(Oid class, Oid object, bool is_new)
{
	if (class == ProcedureRelationId && is_new && !OidIsValid(new_function))
		new_function = object;
	else if (class == ProcedureRelationId)
		code_has_changed |= !is_temporary_function(object);
	else
		code_has_changed |= is_code(class) || class == CastRelationId || class == DbRoleSettingRelationId || (class == NamespaceRelationId && !is_new);
}

static bool
may_be_own_index(Oid relid)
{
	return CheckRelationOidLockedByMe(relid, AccessExclusiveLock, false) && get_rel_relkind(relid) == RELKIND_INDEX;
}

/* This session's simplified form may hold an answer that a function gave before its body, or a table that it reads, changed. */
void
tm_forget_expressions(Oid relid, LOCKMODE lockmode)
{
	Relation	index = index_open(relid, lockmode);

	index->rd_indexprs = index->rd_indpred = NIL;
	index_close(index, NoLock);
}

/* Call this before a query or a statement runs.  It does nothing unless code has changed, or changed back, since the last call. */
void
tm_renew_own_indexes(void)
{
	ListCell   *cell;

	if (!own_indexes_are_stale || !IsTransactionState())
		return;
	foreach(cell, own_indexes)
		if (may_be_own_index(lfirst_oid(cell)))
			tm_forget_expressions(lfirst_oid(cell), NoLock);
	own_indexes_are_stale = false;
}

static void
invalidate_relation(Oid relid)
{
	HeapTuple	row = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relid));

	if (row != NULL)			/* else it has just been dropped */
		CacheInvalidateRelcacheByTuple(row);
}

/* Adds the indexes and partitioned tables that depend on an application's object of this class. */
static List *
add_users_of(List *users, Oid class)
{
	Relation	depend = table_open(DependRelationId, AccessShareLock);
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	row;

	ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(class));
	ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTGreaterEqualStrategyNumber, F_OIDGE, ObjectIdGetDatum(FirstNormalObjectId));
	scan = systable_beginscan(depend, DependReferenceIndexId, true, NULL, lengthof(keys), keys);
	while ((row = systable_getnext(scan)) != NULL)
		if (((Form_pg_depend) GETSTRUCT(row))->classid == RelationRelationId)
			users = lappend_oid(users, ((Form_pg_depend) GETSTRUCT(row))->objid);
	systable_endscan(scan);
	table_close(depend, AccessShareLock);
	return users;
}

/* Call this after each schema change.  Other sessions hear of it when the transaction commits. */
void
tm_forget_changed_code(void)
{
	List	   *users = NIL;
	bool		matters;
	ListCell   *cell;

	if (!(code_has_changed || OidIsValid(new_function)) || creating_extension || !IsTransactionState())
		return;
	CommandCounterIncrement();
	matters = code_has_changed || !is_temporary_function(new_function);
	code_has_changed = false;
	new_function = InvalidOid;
	if (!matters || !tm_has_registry())
		return;
	for (int i = 0; i < lengthof(code_classes); i++)
		users = add_users_of(users, code_classes[i]);
	if (list_length(users) > MAX_NAMED)
		CacheInvalidateRelcacheAll();
	foreach(cell, users)
	{
		if (list_length(users) <= MAX_NAMED)
			invalidate_relation(lfirst_oid(cell));
		if (may_be_own_index(lfirst_oid(cell)))
		{
			MemoryContext caller = MemoryContextSwitchTo(TopTransactionContext);

			own_indexes = lappend_oid(own_indexes, lfirst_oid(cell));
			MemoryContextSwitchTo(caller);
		}
	}
	list_free(users);
	list_sort(own_indexes, list_oid_cmp);
	list_deduplicate_oid(own_indexes);
	own_indexes_are_stale = true;
	tm_renew_own_indexes();

	/* The type cache loads every domain's checks again when it hears this. */
	CacheInvalidateCatalog(ConstraintRelationId);

	/* This session must hear too, and CommandCounterIncrement does nothing for a command that has not written. */
	CommandEndInvalidationMessages();
}

void
tm_recoded_on_transaction(XactEvent event)
{
	if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT || event == XACT_EVENT_PREPARE)
		own_indexes = NIL;
}

static void
on_subtransaction_event(SubXactEvent event, SubTransactionId subxact, SubTransactionId parent, void *arg)
{
	own_indexes_are_stale |= event == SUBXACT_EVENT_ABORT_SUB && own_indexes != NIL;
}

void
tm_recoded_init(void)
{
	RegisterSubXactCallback(on_subtransaction_event, NULL);
}
