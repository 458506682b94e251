/*
 * temporary.c
 *		Clears other sessions' temporary objects out of a replayed statement's way.
 *
 * A reader on the standby may make a temporary view of a replicated table, or a
 * temporary table with a column of a replicated type.  A session on a former
 * primary keeps those that it had.  The primary's statement did not meet them.
 * Here it may fail on one, or reach into one by a cascade, and PostgreSQL cannot
 * prepare a transaction that has done that.  Such a session holds no lock while
 * it is idle, so tidemark.end_blockers never sees it.
 *
 * So while there are temporary objects, a statement runs in a subtransaction.  If
 * it fails or has opened one, the locks that it holds tell whose objects it met.
 * It is rolled back, those sessions are ended, and it runs again.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/resowner.h"

#include "ddl/ddl.h"
#include "replay/replay.h"

PG_FUNCTION_INFO_V1(tidemark_drop_orphaned_temporary_objects);

/* Past either of these bounds the statement fails, and the agent tries its batch again. */
#define MAX_TRIES		10
#define MAX_EXIT_POLLS	5000
#define EXIT_POLL_US	1000

/* What one temporary schema holds.  The lists are of OIDs. */
typedef struct Holder
{
	Oid			schema;
	List	   *own_relations;
	List	   *used_relations; /* permanent ones, on which its objects depend */
	bool		uses_type;		/* a replicated one */
} Holder;

/* Notes the objects in a schema, or the parts of an object, such as a view's rule or a table's indexes. */
static void
note_contents(Holder *holder, Relation depend, Oid class, Oid object)
{
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	tuple;

	check_stack_depth();
	ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(class));
	ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object));
	scan = systable_beginscan(depend, DependReferenceIndexId, true, NULL, 2, keys);
	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_depend part = (Form_pg_depend) GETSTRUCT(tuple);
		ListCell   *cell;

		if (class != NamespaceRelationId && part->deptype != DEPENDENCY_AUTO && part->deptype != DEPENDENCY_INTERNAL)
			continue;
		if (part->classid == RelationRelationId)
			holder->own_relations = lappend_oid(holder->own_relations, part->objid);
		foreach(cell, tm_dependencies_of(part->classid, part->objid))
		{
			Form_pg_depend link = lfirst(cell);

			/* A statement locks a composite type by its relation. */
			Oid			used = link->refclassid == TypeRelationId ? get_typ_typrelid(link->refobjid) :
				link->refclassid == RelationRelationId ? link->refobjid : InvalidOid;

			if (OidIsValid(used) && !isAnyTempNamespace(get_rel_namespace(used)))
				holder->used_relations = list_append_unique_oid(holder->used_relations, used);
			if (link->refclassid == TypeRelationId && !holder->uses_type)
				holder->uses_type = tm_object_scope(TypeRelationId, link->refobjid) == TM_REPLICATED;
		}
		if (class == NamespaceRelationId)
			note_contents(holder, depend, part->classid, part->objid);
	}
	systable_endscan(scan);
}

/* The temporary schemas, other than our own, that hold anything which a statement could meet. */
static List *
list_holders(void)
{
	Relation	schemas = table_open(NamespaceRelationId, AccessShareLock);
	Relation	depend = table_open(DependRelationId, AccessShareLock);
	List	   *holders = NIL;
	SysScanDesc scan;
	HeapTuple	tuple;

	AcceptInvalidationMessages();
	scan = systable_beginscan(schemas, InvalidOid, false, NULL, 0, NULL);
	while ((tuple = systable_getnext(scan)) != NULL)
	{
		Form_pg_namespace schema = (Form_pg_namespace) GETSTRUCT(tuple);
		Holder	   *holder;

		if (strncmp(NameStr(schema->nspname), "pg_temp_", strlen("pg_temp_")) != 0 || isTempNamespace(schema->oid))
			continue;
		holder = palloc0(sizeof(Holder));
		holder->schema = schema->oid;
		note_contents(holder, depend, NamespaceRelationId, schema->oid);
		if (holder->own_relations != NIL || holder->used_relations != NIL || holder->uses_type)
			holders = lappend(holders, holder);
	}
	systable_endscan(scan);
	table_close(depend, AccessShareLock);
	table_close(schemas, AccessShareLock);
	return holders;
}

static bool
locks_any(List *relids, LOCKMODE at_least)
{
	ListCell   *cell;

	foreach(cell, relids)
		if (CheckRelationOidLockedByMe(lfirst_oid(cell), at_least, true))
			return true;
	return false;
}

/*
 * The schemas whose objects the statement has met.  This reads no catalog, so it
 * may be called after an error, and it must be called before the rollback.
 */
static List *
schemas_met(List *holders, const ErrorData *error)
{
	bool		failed = error != NULL;
	bool		may_be_a_use = !failed || error->sqlerrcode == ERRCODE_FEATURE_NOT_SUPPORTED ||
		error->sqlerrcode == ERRCODE_DEPENDENT_OBJECTS_STILL_EXIST;
	List	   *met = NIL;
	List	   *using_types = NIL;
	ListCell   *cell;

	foreach(cell, holders)
	{
		Holder	   *holder = lfirst(cell);

		if (locks_any(holder->own_relations, AccessShareLock) || (failed && locks_any(holder->used_relations, AccessExclusiveLock)))
			met = lappend_oid(met, holder->schema);
		if (holder->uses_type)
			using_types = lappend_oid(using_types, holder->schema);
	}

	/*
	 * A search for the users of a type opens a view, and gives up its lock again, or fails before it has one.
	 * Then it is not known whose that was.
	 */
	return met == NIL && may_be_a_use ? using_types : met;
}

static bool
is_in_use(Oid schema)
{
	return checkTempNamespaceStatus(schema) == TEMP_NAMESPACE_IN_USE;
}

/* A session drops its temporary objects as it exits.  Gives false if none of these schemas has a session, or one does not exit in time. */
static bool
end_sessions(List *schemas)
{
	List	   *ended = NIL;
	int			polls = 0;
	ListCell   *cell;

	for (uint32 i = 0; i < ProcGlobal->allProcCount; i++)
	{
		volatile PGPROC *proc = &ProcGlobal->allProcs[i];
		int			pid = proc->pid;
		Oid			schema = proc->tempNamespaceId;

		if (pid == 0 || proc->databaseId != MyDatabaseId || !list_member_oid(schemas, schema) || !is_in_use(schema))
			continue;
		ereport(LOG, (errmsg("ending process %d, whose temporary objects are in the way of a schema change", pid)));
		(void) DirectFunctionCall2(pg_terminate_backend, Int32GetDatum(pid), Int64GetDatum(0));
		ended = lappend_int(ended, pid);
	}
	foreach(cell, ended)
		while (BackendPidGetProc(lfirst_int(cell)) != NULL)
		{
			if (++polls > MAX_EXIT_POLLS)
				return false;
			CHECK_FOR_INTERRUPTS();
			pg_usleep(EXIT_POLL_US);
		}
	return ended != NIL;
}

/* A cancel, a deadlock or a lack of resources is no temporary object's fault. */
static bool
may_come_from_an_object(int code)
{
	switch (ERRCODE_TO_CATEGORY(code))
	{
		case ERRCODE_INSUFFICIENT_RESOURCES:
		case ERRCODE_OPERATOR_INTERVENTION:
		case ERRCODE_TRANSACTION_ROLLBACK:
			return false;
		default:
			return true;
	}
}

/* Gives true if the statement has run and left the transaction fit to be prepared.  Otherwise it has been rolled back. */
static bool
try_beside(List *holders, TmReplayer run, JsonbContainer *record, List **created, List **met, ErrorData **error)
{
	MemoryContext memory = CurrentMemoryContext;
	ResourceOwner owner = CurrentResourceOwner;
	bool		clean;

	*error = NULL;
	BeginInternalSubTransaction(NULL);
	MemoryContextSwitchTo(memory);
	PG_TRY();
	{
		*created = run(record);
	}
	PG_CATCH();
	{
		MemoryContextSwitchTo(memory);
		*error = CopyErrorData();
		FlushErrorState();
	}
	PG_END_TRY();

	clean = *error == NULL && (MyXactFlags & XACT_FLAGS_ACCESSEDTEMPNAMESPACE) == 0;
	if (clean)
		ReleaseCurrentSubTransaction();
	else
	{
		*met = schemas_met(holders, *error);
		RollbackAndReleaseCurrentSubTransaction();
		/* The rollback has undone all that set this, and has released those locks. */
		MyXactFlags &= ~XACT_FLAGS_ACCESSEDTEMPNAMESPACE;
	}
	MemoryContextSwitchTo(memory);
	CurrentResourceOwner = owner;
	return clean;
}

/* Replays a statement with "run", and gives what that gives.  Call it as the superuser, outside the gate. */
List *
tm_replay_past_temporary_objects(TmReplayer run, JsonbContainer *record)
{
	for (int tries = 1;; tries++)
	{
		List	   *holders = list_holders();
		List	   *created;
		List	   *met;
		ErrorData  *error;

		if (holders == NIL || (MyXactFlags & XACT_FLAGS_ACCESSEDTEMPNAMESPACE) != 0)
			return run(record);
		if (try_beside(holders, run, record, &created, &met, &error))
			return created;
		if (error != NULL && (met == NIL || !may_come_from_an_object(error->sqlerrcode)))
			ReThrowError(error);

		/* A session that has just left by itself needs no ending, so one more try is always worth while. */
		if (tries < MAX_TRIES && (end_sessions(met) || tries == 1))
			continue;
		if (error != NULL)
			ReThrowError(error);
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_IN_USE),
				 errmsg("could not replay a statement that reaches temporary objects"),
				 met != NIL ? errdetail("They are in the schema %s.", get_namespace_name(linitial_oid(met))) : 0));
	}
}

/*
 * After a crash, temporary objects have no session that could be ended, and
 * autovacuum drops only the tables among them.  Call this in a transaction of its
 * own, which cannot be prepared.  Whoever makes a relation locks its schema.
 */
Datum
tidemark_drop_orphaned_temporary_objects(PG_FUNCTION_ARGS)
{
	ListCell   *cell;

	foreach(cell, list_holders())
	{
		Oid			schema = ((Holder *) lfirst(cell))->schema;

		if (is_in_use(schema))
			continue;
		LockDatabaseObject(NamespaceRelationId, schema, 0, AccessExclusiveLock);
		if (checkTempNamespaceStatus(schema) == TEMP_NAMESPACE_IDLE)
			performDeletion(&(ObjectAddress) {NamespaceRelationId, schema, 0}, DROP_CASCADE,
							PERFORM_DELETION_INTERNAL | PERFORM_DELETION_QUIETLY | PERFORM_DELETION_SKIP_ORIGINAL | PERFORM_DELETION_SKIP_EXTENSIONS);
	}
	PG_RETURN_VOID();
}
