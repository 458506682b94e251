/*
 * own_tables.c
 *		Keeps applications and publications away from the extension's tables.
 *
 * Commits depend on these tables, so only a superuser may change or lock them.
 * Grants alone do not see to that: pg_write_all_data has every table, and so
 * may whoever is named in an ALTER DEFAULT PRIVILEGES.  They also hold the rows
 * of every table, so reading one takes a grant on that very table:
 * pg_read_all_data would otherwise get round row-level security.
 *
 * A publication FOR ALL TABLES takes in every permanent table, and PostgreSQL
 * 15 has no way to leave one out.  Ours would then need a replica identity, a
 * subscriber would need tables of the same names, and it would be sent their
 * rows.  PostgreSQL decides each of these in a different place, so there are
 * three exemptions: two here, and tidemark.hide_own_tables() for the decoder.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/relation.h"
#include "access/stratnum.h"
#include "access/table.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_publication.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/paths.h"
#include "optimizer/restrictinfo.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"

static ExecutorCheckPerms_hook_type next_check_permissions;
static set_rel_pathlist_hook_type next_set_pathlist;
static object_access_hook_type next_object_access;

static bool
is_own_table(Oid relid)
{
	Oid			schema = get_namespace_oid("tidemark", true);

	return OidIsValid(schema) && get_rel_namespace(relid) == schema && OidIsValid(tm_own_table("node"));
}

static void
require_superuser(Oid relid)
{
	if (!superuser())
		ereport(ERROR,
				(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
				 errmsg("permission denied for table %s", get_rel_name(relid)),
				 errdetail("Only a superuser may change or lock Tidemark's tables.")));
}

/* Locking a view locks the tables under it, which the statement does not name. */
static void
check_locks_held(LOCKMODE mode)
{
	LockData   *locks = GetLockStatusData();

	for (int i = 0; i < locks->nelements; i++)
	{
		LockInstanceData *lock = &locks->locks[i];

		if (lock->pid == MyProcPid && lock->locktag.locktag_type == LOCKTAG_RELATION &&
			(lock->holdMask & LOCKBIT_ON(mode)) != 0 && is_own_table(lock->locktag.locktag_field2))
			require_superuser(lock->locktag.locktag_field2);
	}
}

/* Before LOCK TABLE, and again when it is "done".  The weaker modes hold up no reader or writer. */
void
tm_own_tables_check_lock(const LockStmt *lock, bool done)
{
	ListCell   *cell;

	if (lock->mode < ShareLock)
		return;
	foreach(cell, lock->relations)
	{
		Oid			relid = RangeVarGetRelid(lfirst_node(RangeVar, cell), NoLock, true);

		if (OidIsValid(relid) && is_own_table(relid))
			require_superuser(relid);
		if (done && get_rel_relkind(relid) == RELKIND_VIEW)
			check_locks_held(lock->mode);
	}
}

/*
 * The executor refuses UPDATE and DELETE on a published table that has no
 * replica identity.  It asks the relation cache what is published, so we leave
 * the answer "nothing" there.  A full identity would do too, but would write
 * all of tidemark.history to the WAL a second time as it is pruned.
 */
static void
note_unpublished(Oid relid)
{
	Relation	table = relation_open(relid, AccessShareLock);

	if (table->rd_pubdesc == NULL)
		table->rd_pubdesc = MemoryContextAlloc(CacheMemoryContext, sizeof(PublicationDesc));
	/* All its other fields say whether some row filter or column list is valid. */
	memset(table->rd_pubdesc, true, sizeof(PublicationDesc));
	memset(&table->rd_pubdesc->pubactions, false, sizeof(PublicationActions));
	relation_close(table, NoLock);
}

/* For one of our tables, or the TOAST table of one, that table.  Otherwise InvalidOid. */
static Oid
own_table_behind(Oid relid)
{
	Oid			schema = get_rel_namespace(relid);

	if (schema == PG_TOAST_NAMESPACE)
	{
		Relation	depend = table_open(DependRelationId, AccessShareLock);
		ScanKeyData keys[2];
		SysScanDesc scan;
		HeapTuple	link;

		ScanKeyInit(&keys[0], Anum_pg_depend_classid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(RelationRelationId));
		ScanKeyInit(&keys[1], Anum_pg_depend_objid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(relid));
		scan = systable_beginscan(depend, DependDependerIndexId, true, NULL, lengthof(keys), keys);
		link = systable_getnext(scan);
		relid = link ? ((Form_pg_depend) GETSTRUCT(link))->refobjid : InvalidOid;
		systable_endscan(scan);
		table_close(depend, AccessShareLock);
	}
	return is_own_table(relid) && get_rel_relkind(relid) == RELKIND_RELATION ? relid : InvalidOid;
}

static bool
may_read(RTEPermissionInfo *wanted)
{
	Oid			reader = OidIsValid(wanted->checkAsUser) ? wanted->checkAsUser : GetUserId();
	Oid			table = own_table_behind(wanted->relid);
	HeapTuple	tuple;
	Datum		grants;
	bool		isnull;

	if (!OidIsValid(table) || superuser_arg(reader))
		return true;
	tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(table));
	grants = SysCacheGetAttr(RELOID, tuple, Anum_pg_class_relacl, &isnull);
	return !isnull && aclmask(DatumGetAclP(grants), reader, ((Form_pg_class) GETSTRUCT(tuple))->relowner, ACL_SELECT, ACLMASK_ANY) != 0;
}

static bool
on_check_permissions(TM_CHECK_PERMISSIONS_PARAMETERS)
{
	ListCell   *cell;

	foreach(cell, permissions)
	{
		RTEPermissionInfo *wanted = lfirst(cell);

		if ((wanted->requiredPerms & ~ACL_SELECT) != 0 && is_own_table(wanted->relid))
		{
			if (!report && !superuser())
				return false;
			require_superuser(wanted->relid);
			note_unpublished(wanted->relid);
		}
		if ((wanted->requiredPerms & ACL_SELECT) != 0 && !may_read(wanted))
		{
			if (!report)
				return false;
			ereport(ERROR,
					(errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
					 errmsg("permission denied for table %s", get_rel_name(wanted->relid)),
					 errdetail("Tidemark's tables hold the rows of all others, so pg_read_all_data does not cover them."),
					 errhint("Use tidemark.at() or tidemark.sync_points, or have a superuser grant SELECT on this table.")));
		}
	}
	return next_check_permissions == NULL || next_check_permissions(TM_CHECK_PERMISSIONS_ARGUMENTS);
}

/*
 * We write several of our tables without firing triggers, and the decoder needs
 * the old versions of tidemark.tables' rows.  pg_repack would lose both.
 */
void
tm_own_tables_check_trigger(const CreateTrigStmt *trigger)
{
	if (!tm_internal && !creating_extension && is_own_table(RangeVarGetRelid(trigger->relation, NoLock, true)))
		ereport(ERROR,
				(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				 errmsg("cannot create a trigger on Tidemark's table \"%s\"", trigger->relation->relname),
				 errhint("Give pg_repack the option --exclude-extension=tidemark.")));
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int sub_id, void *arg)
{
	if (access == OAT_TRUNCATE && is_own_table(object))
		require_superuser(object);
	if (next_object_access)
		next_object_access(access, class, object, sub_id, arg);
}

/* The condition "relid <> ALL (our tables)".  It calls nothing that could have been revoked from the reader. */
static Expr *
is_none_of_ours(Var *relid)
{
	Relation	classes = relation_open(RelationRelationId, AccessShareLock);
	ArrayBuildState *ours = initArrayResult(OIDOID, CurrentMemoryContext, false);
	ScalarArrayOpExpr *condition = makeNode(ScalarArrayOpExpr);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	row;

	ScanKeyInit(&key, Anum_pg_class_relnamespace, BTEqualStrategyNumber, F_OIDEQ,
				ObjectIdGetDatum(get_namespace_oid("tidemark", false)));
	scan = systable_beginscan(classes, InvalidOid, false, NULL, 1, &key);
	while ((row = systable_getnext(scan)) != NULL)
		accumArrayResult(ours, ObjectIdGetDatum(((Form_pg_class) GETSTRUCT(row))->oid), false, OIDOID, CurrentMemoryContext);
	systable_endscan(scan);
	relation_close(classes, AccessShareLock);

	condition->opno = OpernameGetOprid(list_make2(makeString("pg_catalog"), makeString("<>")), OIDOID, OIDOID);
	condition->opfuncid = F_OIDNE;
	condition->useOr = false;
	condition->args = list_make2(relid, makeConst(OIDARRAYOID, -1, InvalidOid, -1,
												  makeArrayResult(ours, CurrentMemoryContext), false, false));
	condition->location = -1;
	return (Expr *) condition;
}

static bool
lists_published_tables(const RangeTblEntry *entry)
{
	Node	   *call;

	if (entry->rtekind != RTE_FUNCTION || list_length(entry->functions) != 1)
		return false;
	call = linitial_node(RangeTblFunction, entry->functions)->funcexpr;
	return IsA(call, FuncExpr) && ((FuncExpr *) call)->funcid == F_PG_GET_PUBLICATION_TABLES;
}

/* Gives what pg_get_publication_tables() gives, but for our tables. */
PG_FUNCTION_INFO_V1(tidemark_published_tables);
Datum
tidemark_published_tables(PG_FUNCTION_ARGS)
{
	if (PG_VERSION_NUM < 160000)	/* where that takes one name, and no subscriber needs this */
		ereport(ERROR, (errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("tidemark.published_tables() needs PostgreSQL 16 or later")));
	for (;;)
	{
		Datum		row = pg_get_publication_tables(fcinfo);
		bool		isnull;

		if (((ReturnSetInfo *) fcinfo->resultinfo)->isDone == ExprEndResult ||
			!is_own_table(DatumGetObjectId(GetAttributeByNum(DatumGetHeapTupleHeader(row), TM_PUBLISHED_RELID_COLUMN, &isnull))))
			return row;
	}
}

static bool
redirect_listing(Node *node, void *arg)
{
	if (node == NULL)
		return false;
	if (IsA(node, FuncExpr) && ((FuncExpr *) node)->funcid == F_PG_GET_PUBLICATION_TABLES)
	{
		Oid			ours = GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("published_tables"),
										   PointerGetDatum(buildoidvector(&(Oid) {TEXTARRAYOID}, 1)), ObjectIdGetDatum(tm_own_schema()));

		if (OidIsValid(ours))
			((FuncExpr *) node)->funcid = ours;
	}
	return expression_tree_walker(node, redirect_listing, arg);
}

/*
 * Subscribers and change-capture tools learn what to copy from the view
 * pg_publication_tables, which scans pg_get_publication_tables().  That scan
 * gets one more condition.  From 16 on a subscriber calls that function in a
 * select list, where there is no scan, so there the call becomes one of ours.
 */
static void
on_set_pathlist(PlannerInfo *root, RelOptInfo *rel, Index index, RangeTblEntry *entry)
{
	if (lists_published_tables(entry) && OidIsValid(tm_own_table("node")))
	{
		Var		   *relid = makeVar(index, TM_PUBLISHED_RELID_COLUMN, OIDOID, -1, InvalidOid, 0);

		rel->baserestrictinfo = lappend(rel->baserestrictinfo, make_simple_restrictinfo(root, is_none_of_ours(relid)));
	}
	if (PG_VERSION_NUM >= 160000 && root->parse->hasTargetSRFs)
		(void) redirect_listing((Node *) root->processed_tlist, NULL);
	if (next_set_pathlist)
		next_set_pathlist(root, rel, index, entry);
}

void
tm_own_tables_init(void)
{
	next_check_permissions = ExecutorCheckPerms_hook;
	ExecutorCheckPerms_hook = on_check_permissions;
	next_set_pathlist = set_rel_pathlist_hook;
	set_rel_pathlist_hook = on_set_pathlist;
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
