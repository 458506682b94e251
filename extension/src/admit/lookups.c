/*
 * lookups.c
 *		Refuses values of an extension's type that looks up a row as it reads one.
 *
 * Values travel as text.  If a type's input function needs a row of some table,
 * nothing keeps that row from being deleted later, and then no copy and no
 * restore can store the value again.
 *
 * Such a type often remembers what it has found, so reading a value back shows
 * nothing.  But the first lookup in a session does show, wherever it happens.  So
 * every call of such an input function is watched, and a session that has seen a
 * type look something up cannot commit a write to a table that stores it.  A
 * value that was never read from text, because a function made it or because it is
 * older than Tidemark, is read back for this purpose: see image/libraries.c.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/varlena.h"

#include "admit/admit.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "image/image.h"
#include "tables/tables.h"

static needs_fmgr_hook_type next_needs_hook;
static fmgr_hook_type next_hook;

static char *lookup_types_setting;

/* The outermost input function that is running. */
static FmgrInfo *reading;

/* The types that this session has seen look something up. */
static List *looking_types;

/* The type whose values this function reads, if it is in C and takes text or a message.  Else InvalidOid. */
static Oid
type_read_by(Oid function)
{
	HeapTuple	tuple = function >= FirstNormalObjectId && IsTransactionState() ? SearchSysCache1(PROCOID, ObjectIdGetDatum(function)) : NULL;
	Form_pg_proc form;
	Oid			type = InvalidOid;

	if (tuple == NULL)
		return InvalidOid;
	form = (Form_pg_proc) GETSTRUCT(tuple);
	if (form->prolang == ClanguageId && form->prorettype >= FirstNormalObjectId && form->pronargs > 0 &&
		(form->proargtypes.values[0] == CSTRINGOID || form->proargtypes.values[0] == INTERNALOID))
		type = form->prorettype;
	ReleaseSysCache(tuple);
	if (!OidIsValid(type) || (tuple = SearchSysCache1(TYPEOID, ObjectIdGetDatum(type))) == NULL)
		return InvalidOid;
	if (((Form_pg_type) GETSTRUCT(tuple))->typinput != function && ((Form_pg_type) GETSTRUCT(tuple))->typreceive != function)
		type = InvalidOid;
	ReleaseSysCache(tuple);
	return type;
}

static bool
needs_hook(Oid function)
{
	Oid			type = type_read_by(function);

	return (next_needs_hook != NULL && next_needs_hook(function)) || (OidIsValid(type) && (tm_is_captured() || tm_input_may_query(type)));
}

static void
around_call(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
	if (event != FHET_START && reading == function)
		reading = NULL;
	if (next_hook != NULL)
		next_hook(event, function, private);
	if (event == FHET_START && reading == NULL && OidIsValid(type_read_by(function->fn_oid)))
		reading = function;
}

void
tm_lookups_before_query(QueryDesc *query)
{
	if (reading != NULL && OidIsValid(tm_table_read_by(query)))
	{
		Oid			type = type_read_by(reading->fn_oid);
		MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);

		looking_types = list_append_unique_oid(looking_types, type);
		MemoryContextSwitchTo(caller);
	}
}

static bool
is_allowed(Oid type)
{
	HeapTuple	tuple = SearchSysCacheCopy1(TYPEOID, ObjectIdGetDatum(type));
	List	   *names;
	ListCell   *cell;

	if (tuple == NULL || tm_is_of_postgis(type))
		return true;
	if (SplitIdentifierString(pstrdup(lookup_types_setting), ',', &names))
		foreach(cell, names)
			if (namestrcmp(&((Form_pg_type) GETSTRUCT(tuple))->typname, lfirst(cell)) == 0)
				return true;
	return false;
}

static void
refuse_type(Oid relid, Oid type)
{
	tm_refuse(psprintf("a row of \"%s\", which has a value of type %s", get_rel_name(relid), format_type_be(type)),
			  "That type looks up a row as it reads a value. Once that row is gone, no copy and no restore could store the value.",
			  "Store it as text, or in an excluded schema. If such rows are never changed or deleted, add the type to tidemark.lookup_types.");
}

/* Call this after a value of a table's column has been read back. */
void
tm_check_lookups(Oid relid, Oid column_type)
{
	ListCell   *cell;

	foreach(cell, looking_types != NIL ? tm_types_within(column_type) : NIL)
		if (list_member_oid(looking_types, lfirst_oid(cell)) && !is_allowed(lfirst_oid(cell)))
			refuse_type(relid, lfirst_oid(cell));
}

/* A lock shows that this transaction may have written.  The session's counts tell a deletion from that, if they are kept. */
static bool
may_have_stored_rows(Oid relid)
{
	return tm_table_id(relid) != 0 && CheckRelationOidLockedByMe(relid, RowExclusiveLock, true) &&
		tm_query("SELECT CASE WHEN NOT current_setting('track_counts')::bool"
				 " OR pg_stat_get_xact_tuples_inserted($1) + pg_stat_get_xact_tuples_updated($1) > 0 THEN 'yes' END",
				 true, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(relid)}) != 0;
}

void
tm_lookups_on_transaction(XactEvent event)
{
	ListCell   *type;
	ListCell   *table;

	if (looking_types == NIL || (event != XACT_EVENT_PRE_COMMIT && event != XACT_EVENT_PRE_PREPARE) ||
		!TransactionIdIsValid(GetTopTransactionIdIfAny()) || !tm_is_captured())
		return;
	PushActiveSnapshot(GetTransactionSnapshot());
	foreach(type, looking_types)
		foreach(table, is_allowed(lfirst_oid(type)) ? NIL : tm_query_oids("SELECT tidemark.tables_using(ARRAY[$1])", lfirst_oid(type)))
			if (may_have_stored_rows(lfirst_oid(table)))
				refuse_type(lfirst_oid(table), lfirst_oid(type));
	PopActiveSnapshot();
}

void
tm_lookups_init(void)
{
	/*
	 * This lets an application store such a type; there is no gain to measure.  It is empty because a deleted row then makes sync
	 * points unrestorable.  Name a type only if its rows stay for good.  See journal/bugs/D33b-a-type-that-looks-up-a-row.md.
	 */
	DefineCustomStringVariable("tidemark.lookup_types", "Types that may be stored although they look up a row as they read a value.",
							   "Their names, without schemas.", &lookup_types_setting, "", PGC_SUSET, GUC_LIST_INPUT, NULL, NULL, NULL);
	next_needs_hook = needs_fmgr_hook;
	needs_fmgr_hook = needs_hook;
	next_hook = fmgr_hook;
	fmgr_hook = around_call;
}
