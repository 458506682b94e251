/*
 * admit.c
 *		The checks of one row.
 *
 * Each does here what the decoder or the standby will do later, with the same
 * code, so that a failure comes while the transaction can still be refused.
 */
#include "postgres.h"

#include "access/detoast.h"
#include "access/genam.h"
#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/relation.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "catalog/partition.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_ts_config.h"
#include "catalog/pg_ts_dict.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/typcache.h"

#include "admit/admit.h"
#include "apply/apply.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "image/image.h"
#include "tables/tables.h"

/* An update's old and new images travel together, and PostgreSQL allocates at most 1 GiB at once. */
#define MAX_IMAGE_BYTES		500000000

/* No compression puts more than this on a page. */
#define MAX_INLINE_BYTES	(255.0 * BLCKSZ)

struct TmAdmission
{
	MemoryContext memory;
	TupleTableSlot *slot;
	TmTrial    *trial;			/* NULL if no index calls an application's function */
	bool		doubtful;		/* some column is */
	bool		is_secret;		/* no application's code may see these rows */
	bool		is_for_copy;	/* the rows are those of a snapshot that may be hours old */
	bool		may_swell;
	bool		may_be_too_wide;
};

/* The types whose text is the name of an object, and the catalogs of those objects. */
static const Oid naming_types[][2] = {
	{REGCLASSOID, RelationRelationId}, {REGCOLLATIONOID, CollationRelationId}, {REGCONFIGOID, TSConfigRelationId},
	{REGDICTIONARYOID, TSDictionaryRelationId}, {REGNAMESPACEOID, NamespaceRelationId}, {REGOPEROID, OperatorRelationId},
	{REGOPERATOROID, OperatorRelationId}, {REGPROCOID, ProcedureRelationId}, {REGPROCEDUREOID, ProcedureRelationId},
	{REGTYPEOID, TypeRelationId},
};

void
tm_refuse_row(Relation rel, const char *detail, const char *hint)
{
	tm_refuse(psprintf("a row of \"%s\"", RelationGetRelationName(rel)), detail, hint);
}

/* In PG_CATCH: gives the error's message.  One that says nothing about the row is thrown on. */
char *
tm_take_error(MemoryContext memory)
{
	int			category = ERRCODE_TO_CATEGORY(geterrcode());
	char	   *message;

	if (category == ERRCODE_OPERATOR_INTERVENTION || category == ERRCODE_TRANSACTION_ROLLBACK ||
		category == ERRCODE_INSUFFICIENT_RESOURCES || geterrcode() == ERRCODE_LOCK_NOT_AVAILABLE)
		PG_RE_THROW();
	MemoryContextSwitchTo(memory);
	message = CopyErrorData()->message;
	FlushErrorState();
	return message;
}

static bool
has_doubtful_column(TmLayout *layout)
{
	for (int i = 0; i < layout->ncolumns; i++)
		if (layout->columns[i].doubtful)
			return true;
	return false;
}

/* Could a row be too long although all of it is on its page? */
static bool
may_swell(TmLayout *layout)
{
	return layout->most_growth * MAX_INLINE_BYTES > MAX_IMAGE_BYTES;
}

bool
tm_inspects_every_row(Relation rel)
{
	TmLayout   *layout = tm_layout(rel);

	return layout != NULL && (has_doubtful_column(layout) || tm_indexes_run_code(rel, layout) || tm_may_be_too_wide(rel));
}

bool
tm_needs_admission(Relation rel, bool with_toast)
{
	TmLayout   *layout = tm_layout(rel);

	return layout != NULL && ((with_toast && OidIsValid(rel->rd_rel->reltoastrelid)) || may_swell(layout) || tm_inspects_every_row(rel));
}

TmAdmission *
tm_begin_admission(Relation rel)
{
	TmLayout   *layout = tm_require_layout(rel);
	TmAdmission *admission = palloc0(sizeof(TmAdmission));

	admission->memory = CurrentMemoryContext;
	admission->doubtful = has_doubtful_column(layout);
	admission->may_swell = may_swell(layout);
	admission->may_be_too_wide = tm_may_be_too_wide(rel);
	if (tm_indexes_run_code(rel, layout))
		admission->trial = tm_begin_trial(rel);
	return admission;
}

/*
 * Such a value is written as its OID, which on the standby can be that of any
 * other object, now or later.  An index counts as gone already: REINDEX
 * CONCURRENTLY and a change of type give it another OID.
 */
static bool
is_gone(Oid class, Oid object)
{
	if (object < FirstNormalObjectId)
		return false;
	if (class == RelationRelationId && (get_rel_relkind(object) == RELKIND_INDEX || get_rel_relkind(object) == RELKIND_PARTITIONED_INDEX))
		return true;
	return !SearchSysCacheExists1(get_object_catcache_oid(class), ObjectIdGetDatum(object));
}

bool
tm_stores_names(Oid relid)
{
	Relation	rel = relation_open(relid, AccessShareLock);
	TmLayout   *layout = tm_layout(rel);
	bool		stores = false;

	for (int i = 0; layout != NULL && i < layout->ncolumns; i++)
	{
		ListCell   *cell;

		foreach(cell, tm_types_within(layout->columns[i].type))
			stores |= tm_is_name_type(lfirst_oid(cell));
	}
	relation_close(rel, AccessShareLock);
	return stores;
}

/* Has the object another name or schema than it has in the active snapshot? */
static bool
is_renamed(Oid class, Oid object)
{
	int			cache = get_object_catcache_oid(class);
	AttrNumber	name = get_object_attnum_name(class);
	AttrNumber	schema = get_object_attnum_namespace(class);
	HeapTuple	is = object >= FirstNormalObjectId ? SearchSysCacheCopy1(cache, ObjectIdGetDatum(object)) : NULL;
	Relation	catalog;
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	was;
	bool		renamed;
	bool		isnull;

	if (is == NULL)
		return false;
	catalog = table_open(class, AccessShareLock);
	ScanKeyInit(&key, get_object_attnum_oid(class), BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object));
	scan = systable_beginscan(catalog, get_object_oid_index(class), true, GetActiveSnapshot(), 1, &key);
	was = systable_getnext(scan);
	renamed = was != NULL && strcmp(NameStr(*DatumGetName(SysCacheGetAttr(cache, was, name, &isnull))),
									NameStr(*DatumGetName(SysCacheGetAttr(cache, is, name, &isnull)))) != 0;
	if (was != NULL && !renamed && schema != InvalidAttrNumber)
	{
		Oid			namespace = DatumGetObjectId(SysCacheGetAttr(cache, is, schema, &isnull));

		renamed = DatumGetObjectId(SysCacheGetAttr(cache, was, schema, &isnull)) != namespace || is_renamed(NamespaceRelationId, namespace);
	}
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
	return renamed;
}

/* Has the type been renamed, and is its name that of another type in the active snapshot?  If not, the standby cannot mistake it. */
static bool
has_taken_a_name(Oid type)
{
	HeapTuple	is;
	HeapTuple	was;
	Relation	catalog;
	ScanKeyData key;
	SysScanDesc scan;
	bool		taken = false;

	if (OidIsValid(get_element_type(type)))
		type = get_element_type(type);
	if (!is_renamed(TypeRelationId, type))
		return false;
	is = SearchSysCacheCopy1(TYPEOID, ObjectIdGetDatum(type));
	if (is == NULL)
		return false;
	catalog = table_open(TypeRelationId, AccessShareLock);
	ScanKeyInit(&key, Anum_pg_type_typname, BTEqualStrategyNumber, F_NAMEEQ, NameGetDatum(&((Form_pg_type) GETSTRUCT(is))->typname));
	scan = systable_beginscan(catalog, TypeNameNspIndexId, true, GetActiveSnapshot(), 1, &key);
	while (!taken && (was = systable_getnext(scan)) != NULL)
		taken = ((Form_pg_type) GETSTRUCT(was))->oid != type;
	systable_endscan(scan);
	table_close(catalog, AccessShareLock);
	return taken;
}

/* A function or an operator is printed with the types of its arguments. */
static bool
has_mistakable_argument(Oid class, Oid object)
{
	HeapTuple	tuple;
	bool		found = false;

	if (object < FirstNormalObjectId || (class != ProcedureRelationId && class != OperatorRelationId))
		return false;
	tuple = SearchSysCacheCopy1(get_object_catcache_oid(class), ObjectIdGetDatum(object));
	if (tuple == NULL)
		return false;
	if (class == OperatorRelationId)
		return has_taken_a_name(((Form_pg_operator) GETSTRUCT(tuple))->oprleft) || has_taken_a_name(((Form_pg_operator) GETSTRUCT(tuple))->oprright);
	for (int i = 0; !found && i < ((Form_pg_proc) GETSTRUCT(tuple))->pronargs; i++)
		found = has_taken_a_name(((Form_pg_proc) GETSTRUCT(tuple))->proargtypes.values[i]);
	return found;
}

/* A value is printed with the present name.  In a copy's schema, that may be the name of another object. */
static void
check_name_for_copy(TmAdmission *admission, Oid class, Oid object)
{
	if (admission->is_for_copy && (is_renamed(class, object) || has_mistakable_argument(class, object)))
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("a row names an object that has been renamed since the snapshot")));
}

/* From 15.20 on, PostgreSQL stores a composite value that is older than its type, but will not read it. */
static Datum
field_of(Datum composite, AttrNumber number, bool *isnull)
{
	MemoryContext memory = CurrentMemoryContext;
	volatile Datum field = 0;

	PG_TRY();
	{
		field = GetAttributeByNum(DatumGetHeapTupleHeader(composite), number, isnull);
	}
	PG_CATCH();
	{
		tm_refuse("a composite value that cannot be read", psprintf("PostgreSQL says: %s.", tm_take_error(memory)),
				  "Form the value again after its type has been altered.");
	}
	PG_END_TRY();
	return field;
}

/* Does the value name anything that the standby lacks, or has under another name?  For a role that is on its way there, this waits. */
static bool
names_local_object(TmAdmission *admission, Oid type, Datum value)
{
	bool		found = false;

	type = getBaseType(type);
	for (int i = 0; i < lengthof(naming_types); i++)
		if (type == naming_types[i][0])
		{
			check_name_for_copy(admission, naming_types[i][1], DatumGetObjectId(value));
			return is_gone(naming_types[i][1], DatumGetObjectId(value)) || tm_standby_lacks(naming_types[i][1], DatumGetObjectId(value));
		}
	if (type == REGROLEOID)
	{
		check_name_for_copy(admission, AuthIdRelationId, DatumGetObjectId(value));
		tm_await_logged_role(DatumGetObjectId(value));
		return is_gone(AuthIdRelationId, DatumGetObjectId(value));
	}
	if (type == ACLITEMOID)
	{
		check_name_for_copy(admission, AuthIdRelationId, DatumGetAclItemP(value)->ai_grantee);
		check_name_for_copy(admission, AuthIdRelationId, DatumGetAclItemP(value)->ai_grantor);
		tm_await_logged_role(DatumGetAclItemP(value)->ai_grantee);
		tm_await_logged_role(DatumGetAclItemP(value)->ai_grantor);
	}
	if (type_is_array(type))
	{
		ArrayIterator elements = array_create_iterator(DatumGetArrayTypeP(value), 0, NULL);
		Datum		element;
		bool		isnull;

		while (!found && array_iterate(elements, &element, &isnull))
			found = !isnull && names_local_object(admission, get_element_type(type), element);
	}
	else if (type_is_rowtype(type))
	{
		TupleDesc	fields = lookup_rowtype_tupdesc_copy(type, -1);

		for (int i = 0; !found && i < fields->natts; i++)
		{
			bool		isnull;
			Datum		field = field_of(value, i + 1, &isnull);

			found = !isnull && !TupleDescAttr(fields, i)->attisdropped && names_local_object(admission, TupleDescAttr(fields, i)->atttypid, field);
		}
	}
	return found;
}

/*
 * Writes a value as text and reads it back.  Gives NULL, or what went wrong.
 * Only PostgreSQL's own code gets the owner's rights from here: a domain's checks
 * go through tm_enter_code_of, which must see who is writing.
 */
static const char *
try_round_trip(Relation rel, TmColumn *column, Datum value)
{
	MemoryContext memory = CurrentMemoryContext;
	const char *volatile failure = NULL;
	bool		runs_code = OidIsValid(column->checked_in);
	const char *volatile path = runs_code ? tm_path_for_trial(rel) : NULL;

	PG_TRY();
	{
		int			gate = tm_gate_enter(runs_code ? GetUserId() : rel->rd_rel->relowner);

		(void) tm_fix_settings();
		if (runs_code)
			tm_begin_lacking();
		tm_lend_path(path);
		if (!tm_value_reads_back(column, value))
			failure = "it reads back as another value";
		tm_lend_path(NULL);
		tm_end_lacking();
		tm_gate_leave(gate);
	}
	PG_CATCH();
	{
		tm_lend_path(NULL);
		tm_end_lacking();
		failure = tm_take_error(memory);
	}
	PG_END_TRY();
	return failure;
}

static void
check_value(TmAdmission *admission, Relation rel, TmColumn *column, Datum value)
{
	const char *name = NameStr(TupleDescAttr(RelationGetDescr(rel), column->index)->attname);
	const char *failure;

	if (names_local_object(admission, column->type, value))
		tm_refuse_row(rel, psprintf("Column \"%s\" names an index, or an object that the standby does not have. The table is in schema \"%s\".",
									name, get_namespace_name(RelationGetNamespace(rel))),
					  "Temporary objects, TOAST tables and excluded schemas are not replicated, and a row may not outlive the object that it names. "
					  "Delete or update such rows first, or store the name as text.");

	if (admission->is_secret && OidIsValid(column->checked_in))
		return;

	/* After a failure nothing may happen before the error, which is what leaves the gate. */
	failure = try_round_trip(rel, column, value);
	if (failure != NULL)
		tm_refuse_row(rel, psprintf("The standby could not read column \"%s\" back from its text: %s.", name, failure),
					  "Store the value as text. For regproc and regoper, use regprocedure and regoperator. Cast a tsquery or a seg to text and back.");
	tm_check_lookups(RelationGetRelid(rel), column->type);
}

/* A row is encoded to learn its size only if the most that its values could grow to is over the limit. */
static void
check_size(Relation rel, TmLayout *layout, TmRow row)
{
	MemoryContext memory = CurrentMemoryContext;
	double		most = 0;
	volatile bool fits = false;

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->typlen == -1 && !row.nulls[column->index])
			most += column->growth * toast_raw_datum_size(row.values[column->index]);
	if (most <= MAX_IMAGE_BYTES)
		return;

	PG_TRY();
	{
		int			level = tm_fix_settings();

		fits = tm_image_size(layout, row) <= MAX_IMAGE_BYTES;
		tm_restore_settings(level);
	}
	PG_CATCH();
	{
		(void) tm_take_error(memory);	/* one value's text was too long for PostgreSQL itself */
	}
	PG_END_TRY();
	if (!fits)
		tm_refuse_row(rel, psprintf("Its values, written as text, are longer than %d MB. A bytea counts twice.", MAX_IMAGE_BYTES / 1000000),
					  "Divide the data among several rows.");
}

static void
admit(TmAdmission *admission, Relation rel, TupleTableSlot *slot, bool is_indexed)
{
	TmLayout   *layout = tm_require_layout(rel);
	TmRow		row = tm_row_of(slot);

	check_size(rel, layout, row);
	if (admission->may_be_too_wide && tm_is_too_wide(rel, row))
		tm_refuse_row(rel, "It does not fit on a page once all its columns are stored in it, those that were added after it included.",
					  "PostgreSQL could neither update such a row nor restore it from a dump. Put some of the columns into another table.");
	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (column->doubtful && !row.nulls[column->index])
			check_value(admission, rel, column, row.values[column->index]);
	if (admission->trial != NULL && is_indexed)
		tm_try_indexes(admission->trial, rel, slot);
}

void
tm_admit_stored(TmAdmission *admission, Relation rel, ItemPointer tid)
{
	HeapTupleData stored = {.t_self = *tid};
	HeapTuple	copy = NULL;
	Buffer		buffer;

	/* A version that the transaction has replaced since is in the log all the same. */
	if (rel->rd_tableam != GetHeapamTableAmRoutine() || !heap_fetch(rel, SnapshotAny, &stored, &buffer, false))
		return;

	if ((admission->doubtful || admission->may_swell || admission->may_be_too_wide || admission->trial != NULL || HeapTupleHasExternal(&stored)) &&
		TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetRawXmin(stored.t_data)))	/* COPY may have frozen it */
		copy = heap_copytuple(&stored);
	ReleaseBuffer(buffer);
	if (copy == NULL)
		return;

	/* The slot has a descriptor of its own, since nobody will be there to release the table's. */
	if (admission->slot == NULL)
	{
		MemoryContext caller = MemoryContextSwitchTo(admission->memory);

		admission->slot = MakeSingleTupleTableSlot(CreateTupleDescCopyConstr(RelationGetDescr(rel)), &TTSOpsHeapTuple);
		MemoryContextSwitchTo(caller);
	}

	/* A heap-only update changed nothing that an index reads. */
	admit(admission, rel, ExecStoreHeapTuple(copy, admission->slot, false), !HeapTupleIsHeapOnly(copy));
	if (admission->trial != NULL && !HeapTupleIsHeapOnly(copy))
		tm_compare_entries(admission->trial, rel, InvalidOid);
}

/* Which of a table's rows to check, and for what more than each new row is. */
typedef struct Sweep
{
	int64		limit;
	bool		may_be_circular;
	bool		is_for_copy;
	Oid			built_index;	/* its entries are compared, if it is valid */
	Relation	rel;
	ItemPointerData current;
} Sweep;

static void
name_row(void *arg)
{
	Sweep	   *sweep = arg;

	if (ItemPointerIsValid(&sweep->current))
		errcontext("checking the row whose ctid is (%u,%u)", ItemPointerGetBlockNumber(&sweep->current), ItemPointerGetOffsetNumber(&sweep->current));
}

/* It ends the scan. */
static void
admit_scanned(Sweep sweep, TmScan *scan)
{
	MemoryContext memory = AllocSetContextCreate(CurrentMemoryContext, "tidemark admission", ALLOCSET_DEFAULT_SIZES);
	MemoryContext per_row = AllocSetContextCreate(memory, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller = MemoryContextSwitchTo(memory);
	Relation	rel = sweep.rel;
	TmAdmission *admission = tm_begin_admission(rel);
	ErrorContextCallback context = {error_context_stack, name_row, &sweep};

	/*
	 * A change to a name or a type reaches the tables of other roles.  Their code
	 * would run as the caller and in its session, which can bend that code to show
	 * it the rows.  Those passed when they were written.
	 */
	admission->is_secret = !tm_owns_relation(RelationGetRelid(rel));
	if (admission->is_secret)
		admission->trial = NULL;

	admission->is_for_copy = sweep.is_for_copy;
	error_context_stack = &context;
	MemoryContextSwitchTo(per_row);
	if (admission->trial != NULL)
		tm_try_indexes(admission->trial, rel, NULL);
	for (int64 rows = 0; rows < sweep.limit && tm_scan_next(scan); rows++)
	{
		sweep.current = scan->slot->tts_tid;
		if (sweep.may_be_circular)
			tm_check_circular(rel, scan->slot);
		admit(admission, rel, scan->slot, true);
		if (OidIsValid(sweep.built_index) && admission->trial != NULL)
			tm_compare_entries(admission->trial, rel, sweep.built_index);
		MemoryContextReset(per_row);
	}
	error_context_stack = context.previous;
	tm_scan_end(scan);
	MemoryContextSwitchTo(caller);
	MemoryContextDelete(memory);
}

static void
admit_latest(Sweep sweep)
{
	PushActiveSnapshot(GetLatestSnapshot());
	admit_scanned(sweep, tm_scan_begin(sweep.rel, GetActiveSnapshot()));
	PopActiveSnapshot();
}

void
tm_admit_table(Oid relid, int64 limit)
{
	Relation	rel = relation_open(relid, AccessShareLock);
	bool		may_be_circular = tm_may_be_circular(rel);

	tm_check_member_table(rel);
	tm_check_partition_keys(relid);
	if (may_be_circular || (limit > TM_SAMPLE_ROWS ? tm_needs_admission(rel, true) : tm_inspects_every_row(rel)))
		admit_latest((Sweep) {.rel = rel,.limit = limit,.may_be_circular = may_be_circular});
	relation_close(rel, NoLock);
}

void
tm_admit_widened(Oid relid)
{
	Relation	rel = relation_open(relid, AccessShareLock);

	if (tm_may_be_too_wide(rel))
		admit_latest((Sweep) {.rel = rel,.limit = PG_INT64_MAX});
	relation_close(rel, NoLock);
}

void
tm_admit_built_index(Oid index)
{
	Relation	rel = relation_open(IndexGetRelation(index, false), AccessShareLock);
	TmLayout   *layout = tm_layout(rel);

	if (layout != NULL && list_member_oid(tm_indexes_with_code(rel, layout), index))
		admit_latest((Sweep) {.rel = rel,.limit = PG_INT64_MAX,.built_index = index});
	relation_close(rel, NoLock);
}

void
tm_admit_rebuilt_indexes(Oid relid)
{
	Relation	rel = relation_open(relid, AccessShareLock);
	ListCell   *cell;

	if (rel->rd_firstRelfilelocatorSubid != InvalidSubTransactionId)
		foreach(cell, RelationGetIndexList(rel))
			tm_admit_built_index(lfirst_oid(cell));
	relation_close(rel, NoLock);
}

/* The copy calls this before it reads the same pages, under the same snapshot. */
PG_FUNCTION_INFO_V1(tidemark_admit_pages);
Datum
tidemark_admit_pages(PG_FUNCTION_ARGS)
{
	Relation	rel = tm_open_table(PG_GETARG_INT64(0), AccessShareLock);

	if (tm_needs_admission(rel, true))
		admit_scanned((Sweep) {.rel = rel,.limit = PG_INT64_MAX,.is_for_copy = IsolationUsesXactSnapshot()},
					  tm_scan_pages(rel, GetActiveSnapshot(), PG_GETARG_INT64(1), PG_GETARG_INT64(2)));
	table_close(rel, NoLock);
	PG_RETURN_VOID();
}

/*
 * Looks again at the stored values of a type, after a statement that may have
 * made some unreadable.  A check that is NOT VALID spares the old values in a
 * column of its domain, but not those inside another type.  A regproc or a
 * regoper cannot be read once its name has been overloaded.
 */
void
tm_admit_holders_of(Oid type)
{
	ListCell   *cell;

	foreach(cell, type == REGPROCOID || type == REGOPEROID ? tm_query_oids("SELECT tidemark.tables_showing_names($1)", REGCLASSOID) :
			tm_query_oids("SELECT tidemark.tables_using(ARRAY[$1])", type))
	{
		Relation	rel = try_relation_open(lfirst_oid(cell), AccessShareLock);
		TmLayout   *layout = rel ? tm_layout(rel) : NULL;
		bool		holds = false;

		for (int i = 0; layout != NULL && i < layout->ncolumns; i++)
			holds |= list_member_oid(tm_types_within(layout->columns[i].type), type);
		if (rel != NULL)
			relation_close(rel, AccessShareLock);
		if (holds)
		{
			LockRelationOid(lfirst_oid(cell), ShareLock);
			tm_admit_table(lfirst_oid(cell), PG_INT64_MAX);
		}
	}
}

/* A table that is in use before Tidemark is should be refused by "tidemark init", and not at its next write. */
PG_FUNCTION_INFO_V1(tidemark_track);
Datum
tidemark_track(PG_FUNCTION_ARGS)
{
	int64		id = tm_track(PG_GETARG_OID(0));
	ListCell   *cell;

	if (get_rel_relispartition(PG_GETARG_OID(0)))
		foreach(cell, get_partition_ancestors(PG_GETARG_OID(0)))
			tm_check_key_constants(lfirst_oid(cell));
	tm_admit_table(PG_GETARG_OID(0), TM_SAMPLE_ROWS);
	PG_RETURN_INT64(id);
}
