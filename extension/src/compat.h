/*
 * compat.h
 *		What differs between PostgreSQL 15, 16, 17 and 18.
 *
 * Where something was only renamed, the code uses the newest name and this
 * gives it to older servers.  Where the arguments changed, it uses a macro
 * that starts with tm_.  A difference in behaviour is guarded where it matters.
 */
#ifndef TIDEMARK_COMPAT_H
#define TIDEMARK_COMPAT_H

#if PG_VERSION_NUM < 150000 || PG_VERSION_NUM >= 190000
#error "Tidemark needs PostgreSQL 15, 16, 17 or 18"
#endif

#include "storage/latch.h"

#if PG_VERSION_NUM < 170000
#define TransamVariables		ShmemVariableCache
#endif

#if PG_VERSION_NUM >= 160000

#include "catalog/pg_namespace_d.h"
#include "catalog/pg_tablespace_d.h"
#include "nodes/queryjumble.h"
#include "utils/guc_hooks.h"
#include "utils/relfilenumbermap.h"
#include "varatt.h"

#define tm_free_option(text)	pfree(text)
#define tm_define_unbuilt_index(relid, statement) \
	DefineIndex(relid, statement, InvalidOid, InvalidOid, InvalidOid, -1, false, true, true, true, false)
#define tm_define_built_index(relid, statement) \
	DefineIndex(relid, statement, InvalidOid, InvalidOid, InvalidOid, -1, false, false, true, false, true)
#define tm_resolve_snapshot_conflicts(xid) ResolveRecoveryConflictWithSnapshot(xid, false, (RelFileLocator) {0})
#define tm_owns_relation(relid)	object_ownercheck(RelationRelationId, relid, GetUserId())
#define tm_schema_aclcheck_of(schema, role, mode) object_aclcheck(NamespaceRelationId, schema, role, mode)
#define tm_function_aclcheck(function, role, mode) object_aclcheck(ProcedureRelationId, function, role, mode)
#define tm_tablespace_aclcheck(space, mode) object_aclcheck(TableSpaceRelationId, space, GetUserId(), mode)
#define tm_settings(count)		get_guc_variables(count)
#define tm_catalog_row_file(change) ((change)->data.tuplecid.locator)
#define tm_database_of_file(file) ((file).dbOid)
#define tm_relation_in_file(file) RelidByRelfilenumber((file).spcOid, (file).relNumber)
#define tm_permissions(plan)	((plan)->permInfos)
#define TM_CHECK_PERMISSIONS_PARAMETERS List *range_table, List *permissions, bool report
#define TM_CHECK_PERMISSIONS_ARGUMENTS	range_table, permissions, report
#define TM_PUBLISHED_RELID_COLUMN 2
#define TM_GRANTED_BY			" GRANTED BY %s"	/* each grantor's gift of a membership is one of its own */
#define tm_required_rights(entry, permissions) \
	((entry)->perminfoindex == 0 ? 0 : list_nth_node(RTEPermissionInfo, permissions, (entry)->perminfoindex - 1)->requiredPerms)
#define tm_attrmap_by_name(from, to) build_attrmap_by_name(from, to, false)
#define tm_make_range(type, lower, upper) make_range(type, lower, upper, false, NULL)
#define tm_index_tuples(target, slot, estate, update, which, lenient) \
	ExecInsertIndexTuples(target, slot, estate, update, (lenient) != NIL, NULL, lenient, (which) == TU_Summarizing)

#else

#include "utils/queryjumble.h"
#include "utils/relfilenodemap.h"

#define tm_free_option(text)	free(text)
#define tm_define_unbuilt_index(relid, statement) \
	DefineIndex(relid, statement, InvalidOid, InvalidOid, InvalidOid, false, true, true, true, false)
#define tm_define_built_index(relid, statement) \
	DefineIndex(relid, statement, InvalidOid, InvalidOid, InvalidOid, false, false, true, false, true)
#define tm_resolve_snapshot_conflicts(xid) ResolveRecoveryConflictWithSnapshot(xid, (RelFileNode) {0})
#define tm_owns_relation(relid)	pg_class_ownercheck(relid, GetUserId())
#define tm_schema_aclcheck_of(schema, role, mode) pg_namespace_aclcheck(schema, role, mode)
#define tm_function_aclcheck(function, role, mode) pg_proc_aclcheck(function, role, mode)
#define tm_tablespace_aclcheck(space, mode) pg_tablespace_aclcheck(space, GetUserId(), mode)
#define tm_settings(count)		(*(count) = GetNumConfigOptions(), get_guc_variables())
#define tm_catalog_row_file(change) ((change)->data.tuplecid.node)
#define tm_database_of_file(file) ((file).dbNode)
#define tm_relation_in_file(file) RelidByRelfilenode((file).spcNode, (file).relNode)
#define tm_permissions(plan)	((plan)->rtable)
#define TM_CHECK_PERMISSIONS_PARAMETERS List *permissions, bool report
#define TM_CHECK_PERMISSIONS_ARGUMENTS	permissions, report
#define TM_PUBLISHED_RELID_COLUMN 1
#define TM_GRANTED_BY			""
#define tm_required_rights(entry, permissions) ((entry)->requiredPerms)
#define tm_attrmap_by_name(from, to) build_attrmap_by_name(from, to)
#define tm_make_range(type, lower, upper) make_range(type, lower, upper, false)
#define tm_index_tuples(target, slot, estate, update, which, lenient) \
	ExecInsertIndexTuples(target, slot, estate, update, (lenient) != NIL, NULL, lenient)

#define RTEPermissionInfo		RangeTblEntry
#define TU_UpdateIndexes		bool
#define TU_None					false
#define TU_All					true
#define RelFileLocator			RelFileNode
#define rd_locator				rd_node
#define relNumber				relNode
#define RelationSetNewRelfilenumber RelationSetNewRelfilenode
#define InitBufferTag(tag, file, fork, block) INIT_BUFFERTAG(*(tag), *(file), fork, block)
#define rd_newRelfilelocatorSubid	rd_newRelfilenodeSubid
#define rd_firstRelfilelocatorSubid rd_firstRelfilenodeSubid

#endif

#define tm_schema_aclcheck(schema, mode) tm_schema_aclcheck_of(schema, GetUserId(), mode)

#if PG_VERSION_NUM >= 170000

#include "storage/procarray.h"

#define tm_reindex_index(index, unchecked, persistence, options) reindex_index(NULL, index, unchecked, persistence, options)
#define tm_lock_is_held(tag, mode) LockHeldByMe(tag, mode, false)
#define tm_logged_tuple(logged)	(logged)
#define tm_proc_of(vxid)		ProcNumberGetProc((vxid).procNumber)
#define tm_local_xid(proc)		((proc)->vxid.lxid)

/* PostgreSQL dropped this code.  We document it, so we keep it. */
#define ERRCODE_SNAPSHOT_TOO_OLD MAKE_SQLSTATE('7','2','0','0','0')

#else

#define tm_reindex_index(index, unchecked, persistence, options) reindex_index(index, unchecked, persistence, options)
#define tm_lock_is_held(tag, mode) LockHeldByMe(tag, mode)
#define tm_logged_tuple(logged)	((logged) != NULL ? &(logged)->tuple : NULL)
#define tm_proc_of(vxid)		BackendIdGetProc((vxid).backendId)
#define tm_local_xid(proc)		((proc)->lxid)

#define WAIT_EVENT_WAL_SENDER_WAIT_FOR_WAL WAIT_EVENT_WAL_SENDER_WAIT_WAL
#define MyProcNumber			(MyProc->pgprocno)
#define AmAutoVacuumWorkerProcess() IsAutoVacuumWorkerProcess()

#endif

#if PG_VERSION_NUM >= 170000
#define TM_WALRCV_CONNECT_PARAMETERS const char *conninfo, bool replication, bool logical, bool by_password, const char *name, char **failure
#define TM_WALRCV_CONNECT_ARGUMENTS	conninfo, replication, logical, by_password, name, failure
#elif PG_VERSION_NUM >= 160000
#define TM_WALRCV_CONNECT_PARAMETERS const char *conninfo, bool logical, bool by_password, const char *name, char **failure
#define TM_WALRCV_CONNECT_ARGUMENTS	conninfo, logical, by_password, name, failure
#else
#define TM_WALRCV_CONNECT_PARAMETERS const char *conninfo, bool logical, const char *name, char **failure
#define TM_WALRCV_CONNECT_ARGUMENTS	conninfo, logical, name, failure
#endif

#if PG_VERSION_NUM >= 180000

#define tm_index_beginscan(rel, index, snapshot, nkeys) index_beginscan(rel, index, snapshot, NULL, nkeys, 0)
#define tm_relation_path(file)	relpathperm(file, MAIN_FORKNUM).str
#define TM_EXECUTOR_RUN_PARAMETERS	QueryDesc *query, ScanDirection direction, uint64 count
#define TM_EXECUTOR_RUN_ARGUMENTS	query, direction, count
#define tm_run_executor(query, count) ExecutorRun(query, ForwardScanDirection, count)
#define tm_refresh_view(statement, sql) ExecRefreshMatView(statement, sql, NULL)
#define tm_free_change(buffer, change) ReorderBufferFreeChange(buffer, change, true)
#define tm_worker_iter			dlist_iter
#define tm_foreach_worker(iter)	dlist_foreach(iter, &BackgroundWorkerList)

/* NOT NULL may be NOT VALID. */
#define tm_has_no_nulls(desc, i) (TupleDescCompactAttr(desc, i)->attnullability == ATTNULLABLE_VALID)

#else

#define tm_index_beginscan(rel, index, snapshot, nkeys) index_beginscan(rel, index, snapshot, nkeys, 0)
#define tm_relation_path(file)	relpathperm(file, MAIN_FORKNUM)
#define TM_EXECUTOR_RUN_PARAMETERS	QueryDesc *query, ScanDirection direction, uint64 count, bool once
#define TM_EXECUTOR_RUN_ARGUMENTS	query, direction, count, once
#define tm_run_executor(query, count) ExecutorRun(query, ForwardScanDirection, count, true)
#define tm_refresh_view(statement, sql) ExecRefreshMatView(statement, sql, NULL, NULL)
#define tm_free_change(buffer, change) ReorderBufferReturnChange(buffer, change, true)
#define tm_worker_iter			slist_iter
#define tm_foreach_worker(iter)	slist_foreach(iter, &BackgroundWorkerList)
#define tm_has_no_nulls(desc, i) (TupleDescAttr(desc, i)->attnotnull)

#define pg_noreturn				pg_attribute_noreturn()

#endif

#if PG_VERSION_NUM >= 160000
#define tm_superuser_reserved_connections SuperuserReservedConnections
#define tm_local_backend_entry pgstat_get_local_beentry_by_index
#else
#define tm_superuser_reserved_connections ReservedBackends
#define tm_local_backend_entry pgstat_fetch_stat_local_beentry
#endif

/* The role with whose rights a statement writes a table.  A partition that a row was routed to goes by its root. */
#if PG_VERSION_NUM >= 160000
#define tm_writer_of(target, estate) ExecGetResultRelCheckAsUser(target, estate)
#else
#define tm_view_owner_of(target, estate) \
	exec_rt_fetch(((target)->ri_RangeTableIndex != 0 ? (target) : (target)->ri_RootResultRelInfo)->ri_RangeTableIndex, estate)->checkAsUser
#define tm_writer_of(target, estate) (OidIsValid(tm_view_owner_of(target, estate)) ? tm_view_owner_of(target, estate) : GetUserId())
#endif

/* The tables of a foreign scan, and the owner of the view through which it reads the first of them, if any. */
#if PG_VERSION_NUM >= 160000
#define tm_scanned_by(plan) ((plan)->fs_base_relids)
#define tm_view_owner_in(plan, first) ((plan)->checkAsUser)
#else
#define tm_scanned_by(plan) ((plan)->fs_relids)
#define tm_view_owner_in(plan, first) ((first)->checkAsUser)
#endif

/* Locks the leaf of a B-tree where a key belongs, for reading. */
#if PG_VERSION_NUM >= 170000
#define tm_find_leaf(index, table, key, leaf) _bt_search(index, table, key, leaf, BT_READ)
#elif PG_VERSION_NUM >= 160000
#define tm_find_leaf(index, table, key, leaf) _bt_search(index, table, key, leaf, BT_READ, NULL)
#else
#define tm_find_leaf(index, table, key, leaf) _bt_search(index, key, leaf, BT_READ, NULL)
#endif

/* Keeps the database's login triggers from firing for this session. */
#if PG_VERSION_NUM >= 170000
#define tm_forget_login_triggers() (MyDatabaseHasLoginEventTriggers = false)
#else
#define tm_forget_login_triggers() ((void) 0)
#endif

/* The function with which pg_dump reads sequences.  Before it, pg_dump scans each. */
#if PG_VERSION_NUM >= 180000
#define TM_GET_SEQUENCE_DATA F_PG_GET_SEQUENCE_DATA
#else
#define TM_GET_SEQUENCE_DATA InvalidOid
#endif

/* Rewrites a table that the caller has locked, in its present order. */
#if PG_VERSION_NUM >= 180000
#define tm_fast_path_slots()	FastPathLockSlotsPerBackend()
#else
#define tm_fast_path_slots()	FP_LOCK_SLOTS_PER_BACKEND
#endif

/* Before 16 the list is a SHM_QUEUE, which has the same layout. */
#define tm_locks_of(proc, partition) ((dlist_head *) &(proc)->myProcLocks[partition])

#if PG_VERSION_NUM >= 180000
#define tm_cluster_rel(relid, options) cluster_rel(table_open(relid, NoLock), InvalidOid, options)
#else
#define tm_cluster_rel(relid, options) cluster_rel(relid, InvalidOid, options)
#endif

/* idle_replication_slot_timeout */
#if PG_VERSION_NUM >= 180000
#define TM_SLOTS_TIME_OUT			1
#define tm_erase_idle_time(slot)	ReplicationSlotSetInactiveSince(slot, 0, true)
#else
#define TM_SLOTS_TIME_OUT			0
#define tm_erase_idle_time(slot)	((void) (slot))
#endif

#endif							/* TIDEMARK_COMPAT_H */
