/*
 * at.c
 *		The SQL functions that read a table at a sync point.
 *
 * at() gives the whole table.  planner.c replaces it with an ordinary scan of
 * the live table, filtered by at_keeps(), and at_restores() for the rest.  The
 * two share one Reading, so that they agree.  If the statement's snapshot is
 * too old, or the scan was planned for other partitions, the first keeps nothing
 * and the second gives the whole table.
 *
 * Anyone may call all three, and each checks privileges for itself.
 */
#include "postgres.h"

#include "access/attmap.h"
#include "access/table.h"
#include "catalog/objectaddress.h"
#include "catalog/pg_am.h"
#include "catalog/pg_inherits.h"
#include "common/hashfn.h"
#include "executor/executor.h"
#include "funcapi.h"
#include "lib/ilist.h"
#include "miscadmin.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rls.h"
#include "utils/snapmgr.h"

#include "image/image.h"
#include "image/multiset.h"
#include "past/past.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_at);
PG_FUNCTION_INFO_V1(tidemark_at_keeps);
PG_FUNCTION_INFO_V1(tidemark_at_restores);

/* One of the tables that held the relation's rows at the sync point. */
typedef struct Member
{
	Oid			relid;
	bool		renewed;		/* none of its present rows was there */
	TmNet	   *net;			/* in the statement's snapshot, once needed */
	int64		compared;		/* live rows, with that */
	bool		has_sought;		/* the added rows by their keys */
} Member;

typedef struct Reading
{
	Oid			relid;
	int64		d;
	int64		u;
	List	   *members;
	Member	   *last_member;
	int64		family;			/* digest of the relation and its present descendants */
	bool		snapshot_serves;
	Datum		condition;		/* 0, or what the query wants of a row: see condition.c */
	Datum		values;
	bool		only_leakproof;
	MemoryContext memory;

	/* Who shares it: one call of at() in one execution of a query. */
	int			holders;		/* the calls of the two halves that have it in fn_extra */
	MemoryContext query;
	int32		site;
	Oid			user;
	dlist_node	link;
	MemoryContextCallback unlink;
} Reading;

static dlist_head shared_readings = DLIST_STATIC_INIT(shared_readings);

static void
require_arguments(FunctionCallInfo fcinfo, int required)
{
	for (int i = 1; i < required; i++)
		if (PG_ARGISNULL(i))
			ereport(ERROR,
					(errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED),
					 errmsg("cannot read at a null sync point"),
					 errhint("Take a value from the column d of tidemark.sync_points.")));
}

/* The table whose row type the first argument has.  The next few may not be null. */
static Oid
table_argument(FunctionCallInfo fcinfo, int required)
{
	Oid			type = get_fn_expr_argtype(fcinfo->flinfo, 0);
	Oid			relid = get_typ_typrelid(type);
	char		kind = get_rel_relkind(relid);

	if (kind != RELKIND_RELATION && kind != RELKIND_PARTITIONED_TABLE)
		ereport(ERROR,
				(errcode(ERRCODE_WRONG_OBJECT_TYPE),
				 errmsg("%s is not a table", format_type_be(type)),
				 errhint("Write tidemark.at(NULL::some_table, d).")));
	require_arguments(fcinfo, required);
	return relid;
}

void
tm_refuse_row_security(Oid relid)
{
	ereport(ERROR,
			(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
			 errmsg("cannot read \"%s\" at a sync point under row-level security", get_rel_name(relid)),
			 errhint("Use a role that has BYPASSRLS.")));
}

static void
check_privileges(Oid relid)
{
	if (pg_class_aclcheck(relid, GetUserId(), ACL_SELECT) != ACLCHECK_OK &&
		pg_attribute_aclcheck_all(relid, GetUserId(), ACL_SELECT, ACLMASK_ALL) != ACLCHECK_OK)
		aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_TABLE, get_rel_name(relid));

	/* A policy may read other tables, and would see their present. */
	if (check_enable_rls(relid, InvalidOid, true) == RLS_ENABLED)
		tm_refuse_row_security(relid);
}

/* Could the session's own role write this call itself?  The read checks only the current role, and needs no name. */
void
tm_check_sessions_rights(Oid relid, int64 d)
{
	Oid			schema = get_rel_namespace(relid);
	Oid			user;
	int			security;

	GetUserIdAndSecContext(&user, &security);
	if (tm_schema_aclcheck_of(schema, GetOuterUserId(), ACL_USAGE) != ACLCHECK_OK)
		aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_SCHEMA, get_namespace_name(schema));
	if (user == GetOuterUserId())
		return;
	SetUserIdAndSecContext(GetOuterUserId(), security | SECURITY_LOCAL_USERID_CHANGE);
	check_privileges(relid);
	tm_check_former_rights(relid, tm_batch_of_marker(d));
	SetUserIdAndSecContext(user, security);
}

static void
cannot_show(Reading *reading, const char *detail)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("cannot show \"%s\" as it was at D = " INT64_FORMAT, get_rel_name(reading->relid), reading->d),
			 errdetail_internal("%s", detail),
			 errhint("Read at a later sync point, or use tidemark.rows_at() or \"tidemark restore\".")));
}

/* Locks the relation and its descendants, and gives those that existed at u. */
static List *
find_members(Reading *reading)
{
	List	   *relids = NIL;
	List	   *family;
	bool		any_newer = false;
	ListCell   *cell;

	table_close(table_open(reading->relid, AccessShareLock), NoLock);
	family = find_all_inheritors(reading->relid, AccessShareLock, NULL);
	reading->family = tm_family_digest(family);
	foreach(cell, family)
	{
		Oid			relid = lfirst_oid(cell);
		TmIdentity *identity = tm_identity_of(relid);

		if (get_rel_relkind(relid) == RELKIND_PARTITIONED_TABLE)
			continue;
		if (identity == NULL)
			ereport(ERROR,
					(errcode(ERRCODE_WRONG_OBJECT_TYPE),
					 errmsg("\"%s\" is not a replicated table", get_rel_name(relid))));
		tm_check_quarantine(tm_id_at(relid, reading->u, NULL), reading->u);
		if (identity->since <= reading->u)
			relids = lappend_oid(relids, relid);
		else
			any_newer = true;
	}
	if (tm_last_regrouping(reading->relid) > reading->u)
		cannot_show(reading, "Since then a partition or child has come or gone, a name has passed to another table or column, or a stored type has lost or renamed a field.");
	if (relids == NIL && any_newer)
		cannot_show(reading, "It did not exist then.");
	if (relids == NIL)
		cannot_show(reading, "It has no partitions, so nothing records whether it existed then, or under which name.");
	return relids;
}

static Reading *
open_reading(Oid relid, int64 d, MemoryContext parent)
{
	MemoryContext memory = AllocSetContextCreate(parent, "tidemark reading", ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller = MemoryContextSwitchTo(memory);
	Reading    *reading = palloc0(sizeof(Reading));
	List	   *relids;
	ListCell   *cell;

	check_privileges(relid);
	reading->memory = memory;
	reading->relid = relid;
	reading->d = d;
	reading->u = tm_batch_of_marker(d);
	tm_await_catalogs(reading->u);
	relids = find_members(reading);
	tm_check_schema_name(relid);
	tm_check_former_rights(relid, reading->u);
	reading->snapshot_serves = tm_snapshot_serves(GetActiveSnapshot(), reading->u, relids);
	foreach(cell, relids)
	{
		Member	   *member = palloc0(sizeof(Member));

		member->relid = lfirst_oid(cell);
		member->renewed = tm_id_at(member->relid, reading->u, GetActiveSnapshot()) != tm_table_id(member->relid);
		reading->members = lappend(reading->members, member);
	}
	MemoryContextSwitchTo(caller);
	return reading;
}

static void
unlink_reading(void *reading)
{
	dlist_delete(&((Reading *) reading)->link);
}

static bool
is_asked_for(Reading *reading, FunctionCallInfo fcinfo, Oid relid, Datum condition, Datum values)
{
	return reading->query == fcinfo->flinfo->fn_mcxt && reading->site == PG_GETARG_INT32(2) &&
		reading->relid == relid && reading->d == PG_GETARG_INT64(1) && reading->user == GetUserId() &&
		tm_is_same_value(reading->condition, condition) && tm_is_same_value(reading->values, values);
}

static Reading *
hold(Reading *reading, FunctionCallInfo fcinfo)
{
	reading->holders++;
	return fcinfo->flinfo->fn_extra = reading;
}

/*
 * The reading for the arguments (table, d, site, ..., condition, values, family).
 *
 * The planner may copy a site, as it does with a WITH query that is used twice, and
 * the copies may take turns at different sync points.  A scan needs the same reading
 * to its end, since that knows which of equal rows it has hidden.  So each call holds
 * its reading until its own arguments change, and the last to let go frees it.
 */
static Reading *
shared_reading(FunctionCallInfo fcinfo)
{
	int			key_at = PG_NARGS() - 3;
	bool		keyed = !PG_ARGISNULL(key_at) && !PG_ARGISNULL(key_at + 1);
	Datum		condition = keyed ? PG_GETARG_DATUM(key_at) : 0;
	Datum		values = keyed ? PG_GETARG_DATUM(key_at + 1) : 0;
	Reading    *reading = fcinfo->flinfo->fn_extra;
	Oid			relid = reading != NULL ? reading->relid : table_argument(fcinfo, key_at);
	dlist_iter	each;

	require_arguments(fcinfo, key_at);
	if (reading != NULL && is_asked_for(reading, fcinfo, relid, condition, values))
		return reading;
	fcinfo->flinfo->fn_extra = NULL;
	if (reading != NULL && --reading->holders == 0)
		MemoryContextDelete(reading->memory);
	dlist_foreach(each, &shared_readings)
	{
		reading = dlist_container(Reading, link, each.cur);
		if (is_asked_for(reading, fcinfo, relid, condition, values))
			return hold(reading, fcinfo);
	}
	reading = open_reading(relid, PG_GETARG_INT64(1), fcinfo->flinfo->fn_mcxt);
	if (!PG_ARGISNULL(key_at + 2) && PG_GETARG_INT64(key_at + 2) != reading->family)
		reading->snapshot_serves = false;
	reading->query = fcinfo->flinfo->fn_mcxt;
	reading->site = PG_GETARG_INT32(2);
	reading->user = GetUserId();
	if (keyed)
	{
		MemoryContext caller = MemoryContextSwitchTo(reading->memory);

		reading->condition = datumCopy(condition, false, -1);
		reading->values = datumCopy(values, false, -1);
		reading->only_leakproof = tm_rights_may_have_lapsed(relid, reading->u);
		MemoryContextSwitchTo(caller);
	}
	reading->unlink = (MemoryContextCallback) {unlink_reading, reading};
	MemoryContextRegisterResetCallback(reading->memory, &reading->unlink);
	dlist_push_head(&shared_readings, &reading->link);
	return hold(reading, fcinfo);
}

static TmNet *
shared_net(Reading *reading, Member *member, Relation rel)
{
	if (member->net == NULL)
	{
		MemoryContext caller = MemoryContextSwitchTo(reading->memory);
		int			level = tm_fix_settings();

		member->net = tm_net_since(tm_require_layout(rel), reading->u, GetActiveSnapshot(), reading->condition == 0 ? NULL :
								   tm_begin_filter(TextDatumGetCString(reading->condition), DatumGetHeapTupleHeader(reading->values), reading->relid, rel,
												   reading->only_leakproof));
		tm_restore_settings(level);
		MemoryContextSwitchTo(caller);
	}
	return member->net;
}

/* Rebuilds a removed row, which must fit the columns' present types exactly. */
static void
restore_row(Reading *reading, TmLayout *layout, TmBytes image, TmRow row)
{
	TmBytes    *texts = palloc(sizeof(TmBytes) * layout->ncolumns);
	StringInfoData scratch;

	tm_split_image(layout, image, texts);
	for (int i = 0; i < layout->ncolumns; i++)
	{
		TmColumn   *column = &layout->columns[i];

		row.nulls[column->index] = texts[i].data == NULL;
		if (texts[i].data != NULL)
			row.values[column->index] = tm_parse_value(column, texts[i]);
	}
	initStringInfo(&scratch);
	if (!tm_row_matches(layout, row, image, &scratch))
		cannot_show(reading, "A column's type has changed since, and cannot hold the values of that time.");
}

static void
explain_restore(void *rel)
{
	errcontext("fitting the past rows of \"%s\" to its present columns", RelationGetRelationName((Relation) rel));
}

static TmRow
null_row(TupleDesc desc)
{
	return (TmRow) {palloc0(sizeof(Datum) * desc->natts), memset(palloc(desc->natts), true, desc->natts)};
}

/* Adds a member's rows to the result, with the columns of the relation that was asked for. */
static void
return_rows(Reading *reading, Relation rel, TmPastScan *past, List *young, ReturnSetInfo *result)
{
	TmLayout   *layout = tm_require_layout(rel);
	AttrMap    *map = tm_attrmap_by_name(RelationGetDescr(rel), result->setDesc);
	TmRow		restored = null_row(RelationGetDescr(rel));
	TmRow		out = null_row(result->setDesc);
	ErrorContextCallback context = {error_context_stack, explain_restore, rel};
	MemoryContext per_row = AllocSetContextCreate(CurrentMemoryContext, "tidemark row", ALLOCSET_DEFAULT_SIZES);
	MemoryContext caller = MemoryContextSwitchTo(per_row);

	while (tm_past_next(past))
	{
		TmRow		row = past->slot ? tm_row_of(past->slot) : restored;

		if (past->slot == NULL)
		{
			error_context_stack = &context;
			restore_row(reading, layout, past->image, restored);
			error_context_stack = context.previous;
		}
		for (int i = 0; i < map->maplen; i++)
		{
			if (map->attnums[i] == InvalidAttrNumber || list_member_int(young, map->attnums[i]))
				continue;
			out.values[i] = row.values[map->attnums[i] - 1];
			out.nulls[i] = row.nulls[map->attnums[i] - 1];
		}
		tuplestore_putvalues(result->setResult, result->setDesc, out.values, out.nulls);
		MemoryContextReset(per_row);
	}
	MemoryContextSwitchTo(caller);
}

static void
return_members(FunctionCallInfo fcinfo, Reading *reading, bool only_removed)
{
	Snapshot	snapshot = reading->snapshot_serves ? RegisterSnapshot(GetActiveSnapshot()) : tm_fresh_snapshot(reading->u);
	MemoryContext per_member = AllocSetContextCreate(CurrentMemoryContext, "tidemark member", ALLOCSET_DEFAULT_SIZES);
	int			level = tm_fix_settings();
	ListCell   *cell;

	InitMaterializedSRF(fcinfo, 0);
	foreach(cell, reading->members)
	{
		MemoryContext caller = MemoryContextSwitchTo(per_member);
		Member	   *member = lfirst(cell);
		Relation	rel = table_open(member->relid, NoLock);
		TmPastScan *past = only_removed && !member->renewed ? tm_past_begin(NULL, shared_net(reading, member, rel)) :
			tm_past_of_table(rel, reading->u, snapshot);

		return_rows(reading, rel, past, tm_columns_born_since(rel, reading->u, snapshot), (ReturnSetInfo *) fcinfo->resultinfo);
		tm_past_end(past);
		table_close(rel, NoLock);
		MemoryContextSwitchTo(caller);
		MemoryContextReset(per_member);
	}
	tm_restore_settings(level);
	UnregisterSnapshot(snapshot);
}

/* at(table, d) */
Datum
tidemark_at(PG_FUNCTION_ARGS)
{
	Oid			relid = table_argument(fcinfo, 2);

	return_members(fcinfo, open_reading(relid, PG_GETARG_INT64(1), CurrentMemoryContext), false);
	return (Datum) 0;
}

/* at_restores(table, d, site, condition, values, family) */
Datum
tidemark_at_restores(PG_FUNCTION_ARGS)
{
	Reading    *reading = shared_reading(fcinfo);

	return_members(fcinfo, reading, reading->snapshot_serves);
	return (Datum) 0;
}

static Member *
find_member(Reading *reading, Oid relid)
{
	ListCell   *cell;

	if (reading->last_member != NULL && reading->last_member->relid == relid)
		return reading->last_member;
	foreach(cell, reading->members)
		if (((Member *) lfirst(cell))->relid == relid)
			return reading->last_member = lfirst(cell);
	return NULL;
}

static bool
is_added(Member *member, Relation rel, ItemPointer tid)
{
	TmLayout   *layout = tm_require_layout(rel);
	TupleTableSlot *slot = table_slot_create(rel, NULL);
	bool		added = false;
	StringInfoData image;

	if (table_tuple_fetch_row_version(rel, tid, GetActiveSnapshot(), slot))
	{
		int			level = layout->needs_settings ? tm_fix_settings() : 0;

		initStringInfo(&image);
		tm_put_image(&image, layout, tm_row_of(slot));
		if (level != 0)
			tm_restore_settings(level);
		added = tm_net_take(member->net, (TmBytes) {image.data, image.len}, tid);
	}
	ExecDropSingleTupleTableSlot(slot);
	return added;
}

/* Spares a long scan the image of each row.  Whatever this does not find is still compared. */
static void
seek_added_rows(Member *member, Relation rel)
{
	Relation	index = RelationGetIndexList(rel) != NIL && OidIsValid(rel->rd_pkindex) ? index_open(rel->rd_pkindex, AccessShareLock) : NULL;

	member->has_sought = true;
	if (index != NULL && index->rd_rel->relam == BTREE_AM_OID)
	{
		IndexScanDesc lookup = tm_index_beginscan(rel, index, GetActiveSnapshot(), index->rd_index->indnkeyatts);
		TupleTableSlot *slot = table_slot_create(rel, NULL);
		MemoryContext per_row = AllocSetContextCreate(CurrentMemoryContext, "tidemark row", ALLOCSET_DEFAULT_SIZES);
		MemoryContext caller = MemoryContextSwitchTo(per_row);
		int			level = tm_fix_settings();
		TmNetCursor cursor;
		TmBytes		image;
		int64		count;

		for (tm_net_rewind(member->net, &cursor); tm_net_next(member->net, &cursor, &image, &count); MemoryContextReset(per_row))
		{
			bool		found;

			CHECK_FOR_INTERRUPTS();
			if (count <= 0 || !tm_seek_key(lookup, tm_require_layout(rel), image))
				continue;
			/* The scan keeps what it allocates here, such as its list of dead entries, until it ends. */
			MemoryContextSwitchTo(caller);
			found = index_getnext_slot(lookup, ForwardScanDirection, slot);
			MemoryContextSwitchTo(per_row);
			if (found)
				(void) is_added(member, rel, &slot->tts_tid);
		}
		tm_restore_settings(level);
		MemoryContextSwitchTo(caller);
		ExecDropSingleTupleTableSlot(slot);
		index_endscan(lookup);
	}
	if (index != NULL)
		index_close(index, AccessShareLock);
}

/* at_keeps(table, d, site, tableoid, ctid, condition, values, family): was this live row there at d? */
Datum
tidemark_at_keeps(PG_FUNCTION_ARGS)
{
	Reading    *reading = shared_reading(fcinfo);
	Member	   *member = find_member(reading, PG_GETARG_OID(3));
	ItemPointer tid = (ItemPointer) PG_GETARG_POINTER(4);
	Relation	rel;
	bool		keep;

	/* Asking for the invalid block would add one to the table. */
	if (!reading->snapshot_serves || member == NULL || member->renewed ||
		!ItemPointerIsValid(tid) || !BlockNumberIsValid(ItemPointerGetBlockNumber(tid)))
		PG_RETURN_BOOL(false);
	if (member->net != NULL && tm_net_untaken(member->net) == 0)
		PG_RETURN_BOOL(!tm_net_has_taken(member->net, tid));
	rel = table_open(member->relid, NoLock);
	/* A look-up costs as much as a few comparisons. */
	if (++member->compared / 4 > tm_net_untaken(shared_net(reading, member, rel)) && !member->has_sought)
		seek_added_rows(member, rel);
	keep = tm_net_is_empty(member->net) || !is_added(member, rel, tid);
	table_close(rel, NoLock);
	PG_RETURN_BOOL(keep);
}
