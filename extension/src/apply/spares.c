/*
 * spares.c
 *		Which indexes are spares, and how one is put out of use.
 *
 * A spare is an index that the standby builds while the primary builds the same
 * one: see replay/building.c.  It is never unique and never valid, so
 * plans and dumps ignore it.  It is known by a dependency on the schema tidemark,
 * which no statement can give an index, and its name has the number of its build.
 *
 * A spare is a guess, and whoever finds it in the way retires it.  Dropping it
 * would have to wait for the table's readers.  So it is only marked as dead, which
 * hides it from every statement, and the agent drops it later.
 */
#include "postgres.h"

#include <signal.h>

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/indexing.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_namespace.h"
#include "commands/defrem.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "storage/proc.h"
#include "storage/sinvaladt.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "gate/gate.h"

#define NAME_PREFIX			"tidemark_spare"
#define POLL_US				2000
#define BETWEEN_STEPS_US	250000

/* Parts of lock tags on pg_extension.  Other files use lower ones. */
#define ALL_SPARES_LOCK		20
#define BUILDER_LOCK		21

/* Is held from making, retiring or adopting a spare until the transaction ends, and by every batch that changes the schema. */
void
tm_lock_spares(void)
{
	LockDatabaseObject(ExtensionRelationId, InvalidOid, ALL_SPARES_LOCK, ExclusiveLock);
}

/* Whoever holds this is cancelled when the spare is retired. */
void
tm_lock_as_builder(Oid spare)
{
	LockDatabaseObject(ExtensionRelationId, spare, BUILDER_LOCK, ExclusiveLock);
}

char *
tm_choose_spare_name(int64 build, Oid schema)
{
	return ChooseRelationName(NAME_PREFIX, psprintf(INT64_FORMAT, build), "idx", schema, false);
}

int64
tm_build_of_spare(Oid spare)
{
	char	   *name = get_rel_name(spare);

	return name != NULL && strlen(name) > sizeof(NAME_PREFIX) ? strtoi64(name + sizeof(NAME_PREFIX), NULL, 10) : 0;
}

void
tm_mark_as_spare(Oid index)
{
	recordDependencyOn(&(ObjectAddress) {RelationRelationId, index, 0}, &(ObjectAddress) {NamespaceRelationId, tm_own_schema(), 0}, DEPENDENCY_AUTO);
}

/* A copy of an index's row, to be changed and then passed to tm_store_index_row.  NULL if the index is gone. */
HeapTuple
tm_index_row(Oid index)
{
	return SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index));
}

void
tm_store_index_row(HeapTuple row)
{
	Relation	catalog = table_open(IndexRelationId, RowExclusiveLock);

	CatalogTupleUpdate(catalog, &row->t_self, row);
	table_close(catalog, RowExclusiveLock);
	CacheInvalidateRelcacheByRelid(((Form_pg_index) GETSTRUCT(row))->indrelid);
	CommandCounterIncrement();
}

TmSpareStage
tm_stage_of_spare(Oid spare)
{
	HeapTuple	row = tm_index_row(spare);
	Form_pg_index form = row ? (Form_pg_index) GETSTRUCT(row) : NULL;

	if (form == NULL || !form->indislive)
		return TM_SPARE_RETIRED;
	return !form->indisready ? TM_SPARE_EMPTY : form->indcheckxmin ? TM_SPARE_COMPLETE : TM_SPARE_FILLED;
}

void
tm_set_stage_of_spare(Oid spare, TmSpareStage stage)
{
	HeapTuple	row = tm_index_row(spare);
	Form_pg_index form = (Form_pg_index) GETSTRUCT(row);

	form->indisvalid = false;
	form->indislive = stage != TM_SPARE_RETIRED;
	form->indisready = stage == TM_SPARE_FILLED || stage == TM_SPARE_COMPLETE;
	form->indcheckxmin = stage == TM_SPARE_COMPLETE;
	tm_store_index_row(row);
}

/* The OIDs of the indexes or the tables that have a spare's mark.  The tables are shadows: see replay/shadows.c. */
List *
tm_guesses(char relkind)
{
	Relation	catalog = table_open(DependRelationId, AccessShareLock);
	List	   *spares = NIL;
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	row;

	ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(NamespaceRelationId));
	ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(tm_own_schema()));
	scan = systable_beginscan(catalog, DependReferenceIndexId, true, NULL, lengthof(keys), keys);
	while ((row = systable_getnext(scan)) != NULL)
	{
		Form_pg_depend link = (Form_pg_depend) GETSTRUCT(row);

		if (link->classid == RelationRelationId && link->deptype == DEPENDENCY_AUTO && get_rel_relkind(link->objid) == relkind)
			spares = lappend_oid(spares, link->objid);
	}
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
	return spares;
}

/* The OIDs of the retired spares, or else of the others. */
List *
tm_spares(bool retired)
{
	List	   *spares = NIL;
	ListCell   *cell;

	foreach(cell, tm_guesses(RELKIND_INDEX))
		if ((tm_stage_of_spare(lfirst_oid(cell)) == TM_SPARE_RETIRED) == retired)
			spares = lappend_oid(spares, lfirst_oid(cell));
	return spares;
}

static LOCKTAG
builder_lock(Oid spare)
{
	LOCKTAG		tag;

	SET_LOCKTAG_OBJECT(tag, MyDatabaseId, ExtensionRelationId, spare, BUILDER_LOCK);
	return tag;
}

/* The process that is taking a step for this spare, or 0. */
static int
find_builder(Oid spare, bool *is_blocked)
{
	LOCKTAG		tag = builder_lock(spare);
	VirtualTransactionId *holders = GetLockConflicts(&tag, ExclusiveLock, NULL);
	VirtualTransactionId holder = holders[0];
	PGPROC	   *builder = VirtualTransactionIdIsValid(holder) ? tm_proc_of(holder) : NULL;
	int			pid = builder != NULL ? builder->pid : 0;

	pfree(holders);
	*is_blocked = builder != NULL && builder->waitLock != NULL;
	return pid != 0 && tm_local_xid(builder) == holder.localTransactionId ? pid : 0;
}

/* Waits for as long as somebody works on the spare.  A builder that waits for a lock does not, since that may be one of ours. */
void
tm_await_builder(Oid spare)
{
	for (int idle_looks = 0; tm_stage_of_spare(spare) != TM_SPARE_COMPLETE && idle_looks < BETWEEN_STEPS_US / POLL_US;)
	{
		bool		is_blocked;

		pg_usleep(POLL_US);
		CHECK_FOR_INTERRUPTS();
		idle_looks = find_builder(spare, &is_blocked) != 0 && !is_blocked ? 0 : idle_looks + 1;
		AcceptInvalidationMessages();
	}
}

static void
cancel_builder(Oid spare)
{
	LOCKTAG		tag = builder_lock(spare);

	while (LockAcquire(&tag, ExclusiveLock, false, true) == LOCKACQUIRE_NOT_AVAIL)
	{
		bool		is_blocked;
		int			pid = find_builder(spare, &is_blocked);

		if (pid != 0)
			(void) kill(pid, SIGINT);
		pg_usleep(POLL_US);
		CHECK_FOR_INTERRUPTS();
	}
	AcceptInvalidationMessages();
}

/* A change of type would build again each index that depends on the column, and a drop without CASCADE would fail. */
static void
loosen_dependencies(Oid spare)
{
	Relation	catalog = table_open(DependRelationId, RowExclusiveLock);
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	row;

	ScanKeyInit(&keys[0], Anum_pg_depend_classid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(RelationRelationId));
	ScanKeyInit(&keys[1], Anum_pg_depend_objid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(spare));
	scan = systable_beginscan(catalog, DependDependerIndexId, true, NULL, lengthof(keys), keys);
	while ((row = heap_copytuple(systable_getnext(scan))) != NULL)
	{
		((Form_pg_depend) GETSTRUCT(row))->refobjsubid = 0;
		((Form_pg_depend) GETSTRUCT(row))->deptype = DEPENDENCY_AUTO;
		CatalogTupleUpdate(catalog, &row->t_self, row);
	}
	systable_endscan(scan);
	table_close(catalog, RowExclusiveLock);
}

/* This needs no lock on the table.  A writer that has not heard of it yet only adds entries in vain. */
void
tm_retire_spare(Oid spare)
{
	tm_lock_spares();
	if (tm_stage_of_spare(spare) == TM_SPARE_RETIRED)
		return;
	cancel_builder(spare);
	loosen_dependencies(spare);
	tm_set_stage_of_spare(spare, TM_SPARE_RETIRED);
}
