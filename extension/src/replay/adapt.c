/*
 * adapt.c
 *		What a statement needs changed to run on the standby.
 *
 * There it runs inside a larger transaction, beside whatever local objects the
 * standby has, and it must never fail for a reason that the primary lacked.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/multixact.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/catalog.h"
#include "catalog/dependency.h"
#include "catalog/index.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_type.h"
#include "commands/cluster.h"
#include "commands/dbcommands.h"
#include "commands/defrem.h"
#include "commands/tablecmds.h"
#include "executor/tuptable.h"
#include "foreign/foreign.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "optimizer/optimizer.h"
#include "parser/parse_type.h"
#include "parser/parse_utilcmd.h"
#include "parser/parser.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "ddl/ddl.h"
#include "image/image.h"
#include "gate/gate.h"
#include "replay/replay.h"

/* Values are compressed anew: those of a former primary may be larger than its twin's, and too large for an index. */
static void
rewrite_live_rows(Oid relid)
{
	Relation	old = table_open(relid, AccessExclusiveLock);
	char		persistence = old->rd_rel->relpersistence;
	Oid			new_relid = make_new_heap(relid, old->rd_rel->reltablespace, old->rd_rel->relam,
										  persistence, AccessExclusiveLock);
	Relation	new = table_open(new_relid, AccessExclusiveLock);
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	TableScanDesc scan = table_beginscan(old, snapshot, 0, NULL);
	TupleTableSlot *from = table_slot_create(old, NULL);
	TupleTableSlot *to = table_slot_create(new, NULL);
	MemoryContext per_row = AllocSetContextCreate(CurrentMemoryContext, "tidemark row", ALLOCSET_DEFAULT_SIZES);

	while (table_scan_getnextslot(scan, ForwardScanDirection, from))
	{
		MemoryContext caller = MemoryContextSwitchTo(per_row);

		CHECK_FOR_INTERRUPTS();
		slot_getallattrs(from);
		ExecClearTuple(to);
		for (int i = 0; i < from->tts_tupleDescriptor->natts; i++)
		{
			to->tts_values[i] = from->tts_values[i];
			to->tts_isnull[i] = from->tts_isnull[i] || TupleDescAttr(from->tts_tupleDescriptor, i)->attisdropped;
			if (!to->tts_isnull[i] && TupleDescAttr(from->tts_tupleDescriptor, i)->attlen == -1)
				to->tts_values[i] = PointerGetDatum(PG_DETOAST_DATUM(to->tts_values[i]));
		}
		if (tm_shrink_row(new, (TmRow) {to->tts_values, to->tts_isnull}))
			simple_table_tuple_insert(new, ExecStoreVirtualTuple(to));
		else
			tm_insert_squeezed(new, ExecStoreVirtualTuple(to), GetCurrentCommandId(true), 0);
		MemoryContextSwitchTo(caller);
		MemoryContextReset(per_row);
	}
	MemoryContextDelete(per_row);
	ExecDropSingleTupleTableSlot(from);
	ExecDropSingleTupleTableSlot(to);
	table_endscan(scan);
	UnregisterSnapshot(snapshot);
	table_close(new, NoLock);
	table_close(old, NoLock);

	/* The indexes get the rows that they had, so none is checked.  One that calls an application's function may hold rows that conflict. */
	finish_heap_swap(relid, new_relid, false, false, false, true, RecentXmin, ReadNextMultiXactId(), persistence);
	CommandCounterIncrement();
}

static Oid
rebuilt_index(ReindexStmt *reindex)
{
	if (reindex->kind != REINDEX_OBJECT_INDEX)
		ereport(ERROR, (errcode(ERRCODE_INVALID_PARAMETER_VALUE), errmsg("cannot replay a REINDEX of more than one index")));
	return RangeVarGetRelid(reindex->relation, NoLock, false);
}

/* See tm_record_rebuilds.  That the entries are unique is the primary's word. */
void
tm_repeat_rebuild(ReindexStmt *reindex)
{
	Oid			index = rebuilt_index(reindex);
	Relation	rel = table_open(IndexGetRelation(index, false), ShareLock);
	int			gate = tm_enter_code_of(rel);

	tm_forget_expressions(index, AccessExclusiveLock);
	PushActiveSnapshot(GetTransactionSnapshot());
	tm_rebuild_index(index, true, rel->rd_rel->relpersistence);
	PopActiveSnapshot();
	CommandCounterIncrement();
	tm_gate_leave(gate);
	table_close(rel, NoLock);
}

static Oid
target_of(Node *tree)
{
	if (IsA(tree, ReindexStmt))
		return IndexGetRelation(rebuilt_index((ReindexStmt *) tree), false);
	if (IsA(tree, IndexStmt))
		return RangeVarGetRelid(((IndexStmt *) tree)->relation, NoLock, true);
	if (IsA(tree, AlterTableStmt))
		return RangeVarGetRelid(((AlterTableStmt *) tree)->relation, NoLock, true);
	return InvalidOid;
}

/*
 * An index build also takes in deleted rows that a snapshot may still see,
 * which here include all that this batch deleted.  The primary may have been
 * rid of them, and they may be the very rows that the index cannot hold.
 * Rewrites the statement's table without them.
 */
void
tm_purge_dead_rows(Node *tree)
{
	Oid			relid = target_of(tree);
	ListCell   *cell;

	/* ATTACH PARTITION builds the parent's indexes on a table that is not yet one of its family. */
	if (tm_partition_command(tree) != NULL)
		relid = RangeVarGetRelid(tm_partition_command(tree)->name, NoLock, true);
	if (!OidIsValid(relid))
		return;
	foreach(cell, find_all_inheritors(relid, AccessExclusiveLock, NULL))
		if (get_rel_relkind(lfirst_oid(cell)) == RELKIND_RELATION || get_rel_relkind(lfirst_oid(cell)) == RELKIND_MATVIEW)
			rewrite_live_rows(lfirst_oid(cell));
}

/*
 * LIKE copies whichever indexes its source has, even one that is invalid or
 * still being built, and the standby may have others at that point.  So it
 * drops its copies, and the primary logs its own one by one.  This takes them
 * out of what the statement created, and gives their OIDs.
 */
List *
tm_take_copied_indexes(TmStatement *statement)
{
	List	   *indexes = NIL;
	bool		copies = false;
	ListCell   *cell;

	if (IsA(statement->tree, CreateStmt))
		foreach(cell, ((CreateStmt *) statement->tree)->tableElts)
			copies |= IsA(lfirst(cell), TableLikeClause);
	foreach(cell, statement->created)
	{
		ObjectAddress *address = lfirst(cell);
		char		kind = address->classId == RelationRelationId ? get_rel_relkind(address->objectId) : 0;

		if (copies && (kind == RELKIND_INDEX || kind == RELKIND_PARTITIONED_INDEX) &&
			!IsToastNamespace(get_rel_namespace(address->objectId)) && !OidIsValid(get_index_constraint(address->objectId)))
		{
			indexes = lappend_oid(indexes, address->objectId);
			statement->created = foreach_delete_current(statement->created, cell);
		}
	}
	return indexes;
}

/* Marks the check of one table or domain as valid.  Gives true if that table's children have the check too. */
static bool
mark_valid(Oid oid)
{
	HeapTuple	tuple = OidIsValid(oid) ? SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(oid)) : NULL;
	Form_pg_constraint check = tuple ? (Form_pg_constraint) GETSTRUCT(tuple) : NULL;
	Relation	constraints;

	if (check == NULL || check->contype != CONSTRAINT_CHECK || check->convalidated)
		return false;
	constraints = table_open(ConstraintRelationId, RowExclusiveLock);
	check->convalidated = true;
	CatalogTupleUpdate(constraints, &tuple->t_self, tuple);
	table_close(constraints, RowExclusiveLock);
	if (OidIsValid(check->conrelid))
		CacheInvalidateRelcacheByRelid(check->conrelid);
	CommandCounterIncrement();
	return !check->connoinherit;
}

static bool
mark_check_valid(Oid relid, const char *name)
{
	return mark_valid(get_relation_constraint_oid(relid, name, true));
}

/* Gives true if it is a check that would have been validated. */
static bool
skip_check(Node *node)
{
	Constraint *check = (Constraint *) node;

	if (node == NULL || !IsA(node, Constraint) || check->contype != CONSTR_CHECK || check->skip_validation)
		return false;
	check->skip_validation = true;
	return true;
}

static bool
drops_constraint(AlterTableStmt *alter, const char *name)
{
	ListCell   *cell;

	foreach(cell, alter->cmds)
		if (lfirst_node(AlterTableCmd, cell)->subtype == AT_DropConstraint && strcmp(lfirst_node(AlterTableCmd, cell)->name, name) == 0)
			return true;
	return false;
}

/* The check of this name that the statement adds, with a column or else alone.  NULL if there is none. */
static Constraint *
added_check(AlterTableStmt *alter, const char *name)
{
	ListCell   *cell;
	ListCell   *clause;

	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);

		if (command->subtype != AT_AddColumn && command->subtype != AT_AddConstraint)
			continue;
		foreach(clause, command->subtype == AT_AddColumn ? ((ColumnDef *) command->def)->constraints : list_make1(command->def))
		{
			Constraint *check = lfirst(clause);

			if (check->contype == CONSTR_CHECK && check->conname != NULL && strcmp(check->conname, name) == 0)
				return check;
		}
	}
	return NULL;
}

/*
 * VALIDATE CONSTRAINT would meet another clock here, and also rows that were
 * written after it began.  Each passed the check in its own transaction, but need
 * not under this statement's now() and settings.  So the check is marked as valid,
 * and the subcommand is taken out.
 */
static void
trust_validated_checks(AlterTableStmt *alter, Oid relid)
{
	LOCKMODE	lockmode = AlterTableGetLockLevel(alter->cmds);
	ListCell   *cell;

	LockRelationOid(relid, lockmode);
	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);
		Constraint *added;
		HeapTuple	present;
		ListCell   *member;

		if (command->subtype != AT_ValidateConstraint)
			continue;
		added = added_check(alter, command->name);
		present = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(get_relation_constraint_oid(relid, command->name, true)));
		if (added != NULL)
			added->initially_valid = added->skip_validation = true;
		else if (present == NULL || ((Form_pg_constraint) GETSTRUCT(present))->contype != CONSTRAINT_CHECK || drops_constraint(alter, command->name))
			continue;
		if (mark_check_valid(relid, command->name))
			foreach(member, find_all_inheritors(relid, lockmode, NULL))
				(void) mark_check_valid(lfirst_oid(member), command->name);
		alter->cmds = foreach_delete_current(alter->cmds, cell);
	}
}

/*
 * The primary has validated a new check on the same rows.  Here they could fail
 * it, if it reads the clock or a sequence.  So it is added without reading them.
 * A table's check is then valid all the same, but for a domain's the caller must
 * call tm_mark_new_checks_valid.  Gives NULL if nothing is left to run.
 */
Node *
tm_trust_checks(Node *tree, bool *mark_afterwards)
{
	ListCell   *cell;
	ListCell   *clause;

	if (tm_has_subcommand(tree, AT_ValidateConstraint) && OidIsValid(target_of(tree)))
	{
		trust_validated_checks((AlterTableStmt *) tree, target_of(tree));
		if (((AlterTableStmt *) tree)->cmds == NIL)
			return NULL;
	}
	if (IsA(tree, AlterTableStmt))
		foreach(cell, ((AlterTableStmt *) tree)->cmds)
		{
			AlterTableCmd *command = lfirst(cell);

			if (command->subtype == AT_AddConstraint)
				(void) skip_check(command->def);
			else if (command->subtype == AT_AddColumn)
				foreach(clause, ((ColumnDef *) command->def)->constraints)
					(void) skip_check(lfirst(clause));
		}
	if (IsA(tree, AlterDomainStmt))
	{
		AlterDomainStmt *alter = (AlterDomainStmt *) tree;

		if (alter->subtype == 'C')	/* ADD CONSTRAINT */
			*mark_afterwards = skip_check(alter->def);
		else if (alter->subtype == 'V') /* VALIDATE CONSTRAINT, which reads the rows even for a valid one */
		{
			(void) mark_valid(get_domain_constraint_oid(typenameTypeId(NULL, makeTypeNameFromNameList(alter->typeName)), alter->name, false));
			return NULL;
		}
	}
	return tree;
}

void
tm_mark_new_checks_valid(List *created)
{
	ListCell   *cell;

	CommandCounterIncrement();
	foreach(cell, created)
		if (((ObjectAddress *) lfirst(cell))->classId == ConstraintRelationId)
			(void) mark_valid(((ObjectAddress *) lfirst(cell))->objectId);
}

/* A check that keeps its name while a statement makes it anew. */
typedef struct SuspendedCheck
{
	Oid			relid;
	char	   *name;
} SuspendedCheck;

static bool
drops_check(AlterTableStmt *alter, Form_pg_constraint check, Node *expression)
{
	Bitmapset  *columns = NULL;
	ListCell   *cell;

	pull_varattnos(expression, 1, &columns);
	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);

		if (command->subtype == AT_DropColumn &&
			bms_is_member(get_attnum(check->conrelid, command->name) - FirstLowInvalidHeapAttributeNumber, columns))
			return true;
	}
	return drops_constraint(alter, NameStr(check->conname));
}

static List *
suspend_checks_of(AlterTableStmt *alter, Oid relid, bool is_large, List *suspended)
{
	Relation	constraints = table_open(ConstraintRelationId, RowExclusiveLock);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple	tuple;

	ScanKeyInit(&key, Anum_pg_constraint_conrelid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(relid));
	scan = systable_beginscan(constraints, ConstraintRelidTypidNameIndexId, true, NULL, 1, &key);
	while ((tuple = systable_getnext(scan)) != NULL)
	{
		HeapTuple	copy = heap_copytuple(tuple);
		Form_pg_constraint check = (Form_pg_constraint) GETSTRUCT(copy);
		SuspendedCheck *entry;
		bool		isnull;
		Node	   *expression;
		Datum		stored = heap_getattr(copy, Anum_pg_constraint_conbin, RelationGetDescr(constraints), &isnull);

		if (check->contype != CONSTRAINT_CHECK || !check->convalidated || isnull)
			continue;
		expression = stringToNode(TextDatumGetCString(stored));
		if (!(contain_mutable_functions(expression) || is_large) || drops_check(alter, check, expression))
			continue;
		entry = palloc(sizeof(SuspendedCheck));
		*entry = (SuspendedCheck) {relid, NameStr(check->conname)};
		suspended = lappend(suspended, entry);
		check->convalidated = false;
		CatalogTupleUpdate(constraints, &copy->t_self, copy);
		CacheInvalidateRelcacheByRelid(relid);
	}
	systable_endscan(scan);
	table_close(constraints, RowExclusiveLock);
	CommandCounterIncrement();
	return suspended;
}

/*
 * A change of type makes the column's checks anew, and validates those that were
 * valid.  So the ones that are not immutable, and all those of a large family, are marked
 * NOT VALID until tm_resume_checks.  One that the statement drops is left alone, since a new check
 * that really is NOT VALID could take its name.
 */
List *
tm_suspend_checks(Node *tree)
{
	Oid			relid = tm_has_subcommand(tree, AT_AlterColumnType) ? target_of(tree) : InvalidOid;
	List	   *suspended = NIL;
	List	   *family = OidIsValid(relid) ? find_all_inheritors(relid, AccessExclusiveLock, NULL) : NIL;
	bool		is_large = false;
	ListCell   *cell;

	foreach(cell, family)
		is_large = is_large || tm_is_worth_trusting(lfirst_oid(cell));
	foreach(cell, family)
		suspended = suspend_checks_of((AlterTableStmt *) tree, lfirst_oid(cell), is_large, suspended);
	return suspended;
}

static bool
has_suspended_namesake(Constraint *check, List *suspended)
{
	ListCell   *cell;

	if (check->contype == CONSTR_CHECK && check->conname != NULL)
		foreach(cell, suspended)
			if (strcmp(((SuspendedCheck *) lfirst(cell))->name, check->conname) == 0)
				return true;
	return false;
}

/* Makes a subcommand of each such check of a new column. */
static void
lift_column_checks(AlterTableStmt *alter, List *suspended)
{
	ListCell   *cell;
	ListCell   *clause;

	foreach(cell, alter->cmds)
	{
		ColumnDef  *column = (ColumnDef *) lfirst_node(AlterTableCmd, cell)->def;

		if (lfirst_node(AlterTableCmd, cell)->subtype != AT_AddColumn || tm_is_passed_over(alter, target_of((Node *) alter), column))
			continue;
		foreach(clause, column->constraints)
			if (has_suspended_namesake(lfirst(clause), suspended))
			{
				AlterTableCmd *lifted = makeNode(AlterTableCmd);

				lifted->subtype = AT_AddConstraint;
				lifted->def = lfirst(clause);
				alter->cmds = lappend(alter->cmds, lifted);
				column->constraints = foreach_delete_current(column->constraints, clause);
			}
	}
}

static bool
merges_with_suspended(AlterTableStmt *alter, AlterTableCmd *command, List *suspended)
{
	if (command->subtype == AT_AddConstraint)
		return has_suspended_namesake((Constraint *) command->def, suspended);
	return command->subtype == AT_AddInherit || (command->subtype == AT_DropInherit && tm_has_subcommand((Node *) alter, AT_AddInherit));
}

/*
 * A new parent's checks, and a new check that a child has already, are merged with
 * those that exist.  PostgreSQL refuses that for one that is NOT VALID.  So this takes
 * such subcommands out, and gives a list of the statement that runs them afterwards.
 */
List *
tm_postpone_merges(Node *tree, List *suspended)
{
	AlterTableStmt *alter = (AlterTableStmt *) tree;
	AlterTableStmt *later;
	ListCell   *cell;

	if (suspended == NIL)
		return NIL;
	lift_column_checks(alter, suspended);
	later = copyObject(alter);
	later->cmds = NIL;
	foreach(cell, alter->cmds)
		if (merges_with_suspended(alter, lfirst(cell), suspended))
			later->cmds = lappend(later->cmds, lfirst(cell));
	alter->cmds = list_difference_ptr(alter->cmds, later->cmds);
	return later->cmds != NIL ? list_make1(later) : NIL;
}

/* The role may have no right to the table once it has given it away.  So if any part of a statement is postponed, OWNER TO goes behind that. */
List *
tm_postpone_new_owner(Node *tree, List *postponed)
{
	AlterTableStmt *alter = (AlterTableStmt *) tree;
	AlterTableStmt *last;
	ListCell   *cell;

	if (postponed == NIL || !tm_has_subcommand(tree, AT_ChangeOwner))
		return postponed;
	last = copyObject(alter);
	last->cmds = NIL;
	foreach(cell, alter->cmds)
		if (lfirst_node(AlterTableCmd, cell)->subtype == AT_ChangeOwner)
			last->cmds = lappend(last->cmds, lfirst(cell));
	alter->cmds = list_difference_ptr(alter->cmds, last->cmds);
	return lappend(postponed, last);
}

void
tm_resume_checks(List *suspended)
{
	ListCell   *cell;

	CommandCounterIncrement();
	foreach(cell, suspended)
		(void) mark_check_valid(((SuspendedCheck *) lfirst(cell))->relid, ((SuspendedCheck *) lfirst(cell))->name);
}

static PartitionBoundSpec *
parse_bound(const char *bound)
{
	RawStmt    *raw = linitial(raw_parser(psprintf("CREATE TABLE a PARTITION OF b %s", bound), RAW_PARSE_DEFAULT));

	return castNode(CreateStmt, raw->stmt)->partbound;
}

/*
 * For a CREATE TABLE that stands for CREATE TABLE AS.  A query gives its columns
 * their types and collations without naming them, so its role needs no right to
 * their schemas.  This looks the names up for it.  The right to use a type is
 * still checked, as it was on the primary.
 */
void
tm_look_up_column_types(Node *tree)
{
	Oid			role;
	int			security;
	ListCell   *cell;

	if (!IsA(tree, CreateStmt))
		return;
	GetUserIdAndSecContext(&role, &security);
	SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security | SECURITY_LOCAL_USERID_CHANGE);
	foreach(cell, ((CreateStmt *) tree)->tableElts)
	{
		ColumnDef  *column = lfirst(cell);
		Oid			type;
		int32		typmod;

		if (!IsA(column, ColumnDef))
			continue;
		typenameTypeIdAndMod(NULL, column->typeName, &type, &typmod);
		column->typeName = makeTypeNameFromOid(type, typmod);
		column->collOid = GetColumnDefCollation(NULL, column, type);
		column->collClause = NULL;
	}
	SetUserIdAndSecContext(role, security);
}

/*
 * For a CREATE INDEX that stands for a copy or a rebuild of an index.  On the primary
 * its expressions had been analysed already, so its role needed no right to the
 * schemas that they name.  This analyses them as the role that may look into every
 * schema.  That calls only types' input functions, and the primary has made sure
 * that none of them checks a domain.  The index is then made by its own role.
 */
Node *
tm_look_up_index_names(Node *tree, const char *sql)
{
	Oid			relid;
	Oid			role;
	int			security;

	if (!IsA(tree, IndexStmt))
		return tree;
	relid = RangeVarGetRelid(((IndexStmt *) tree)->relation, ShareLock, false);
	GetUserIdAndSecContext(&role, &security);
	SetUserIdAndSecContext(ROLE_PG_READ_ALL_DATA, security | SECURITY_LOCAL_USERID_CHANGE);
	PushActiveSnapshot(GetTransactionSnapshot());
	tree = (Node *) transformIndexStmt(relid, (IndexStmt *) tree, sql);
	PopActiveSnapshot();
	SetUserIdAndSecContext(role, security);
	return tree;
}

static Node *
alter_role(RoleSpec *role, List *options)
{
	AlterRoleStmt *alter = makeNode(AlterRoleStmt);

	alter->role = role;
	alter->options = options;
	alter->action = +1;
	return (Node *) alter;
}

/*
 * From 16 on, CREATE ROLE makes its runner the role's administrator, and only that
 * may alter it.  A role that runs this server stays beyond such a runner, as in 15.
 */
static void
give_role_to_creator(const char *name)
{
#if PG_VERSION_NUM >= 160000
	Oid			role = get_role_oid(name, false);
	const char *options = GetConfigOption("createrole_self_grant", false, false);
	char	   *grant = psprintf("GRANT %s TO %s", quote_identifier(name), quote_identifier(GetUserNameFromId(GetUserId(), false)));
	char	   *sql = psprintf("%s WITH ADMIN TRUE, INHERIT FALSE, SET FALSE;", grant);

	if (superuser() || has_rolreplication(role))
		return;
	if (strcasestr(options, "inherit") != NULL || strcasestr(options, "set") != NULL)
		sql = psprintf("%s %s WITH INHERIT %s, SET %s GRANTED BY %s", sql, grant, strcasestr(options, "inherit") ? "TRUE" : "FALSE",
					   strcasestr(options, "set") ? "TRUE" : "FALSE", quote_identifier(GetUserNameFromId(GetUserId(), false)));
	tm_query("SELECT tidemark.take_back_rights($1)::text", false, 1, &(TmArgument) {TEXTOID, CStringGetTextDatum(sql)});
#endif
}

static void
rename_aside(const char *name, const char *event)
{
	char	   *aside = NULL;

	for (int tries = 0; aside == NULL || OidIsValid(get_role_oid(aside, true)); tries++)
		aside = makeObjectName(name, NULL, tries == 0 ? "local" : psprintf("local%d", tries));
	ereport(WARNING, (errmsg("role \"%s\" %s on the primary, so this server's own role of that name is now \"%s\"", name, event, aside)));
	tm_query("SELECT tidemark.take_back_rights($1)::text", false, 1,
			 &(TmArgument) {TEXTOID, CStringGetTextDatum(psprintf("ALTER ROLE %s RENAME TO %s", quote_identifier(name), quote_identifier(aside)))});
}

/*
 * From 16 on a creator that is no superuser gets the role that it has made, and nothing
 * else.  If only this server has a role of that name, and that has rights, adopting it
 * would hand them over.  So it is renamed, and keeps them.  Gives true if it was.
 */
static bool
move_own_role_aside(const char *name)
{
	Oid			role = get_role_oid(name, false);

	if (PG_VERSION_NUM < 160000 || tm_replayed_batch() == 0 || superuser() || has_rolreplication(role) ||
		tm_query("SELECT max(rolname::text) FROM pg_authid r WHERE oid = $1 AND oid NOT IN (TABLE tidemark.replicated_roles)"
				 " AND (rolcreaterole OR rolcreatedb OR rolbypassrls OR oid IN (SELECT member FROM pg_auth_members)"
				 "      OR (tableoid, oid) IN (SELECT refclassid, refobjid FROM pg_shdepend))",
				 true, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(role)}) == 0)
		return false;
	rename_aside(name, "was created");
	return true;
}

/*
 * A refill goes back to a base snapshot, and drops the roles that came later.  One that
 * owns something local to this server stays, disabled, and would be in the way when the
 * rename that gave it its name is replayed.  So would one that drop_roles has left.
 */
static void
move_leftover_role_aside(const char *name)
{
	Oid			role = get_role_oid(name, true);

	if (OidIsValid(role) &&
		tm_query("SELECT max(rolname::text) FROM pg_authid WHERE oid = $1 AND NOT rolcanlogin AND oid IN (TABLE tidemark.replicated_roles)"
				 " AND oid NOT IN (SELECT tidemark.own_roles())", true, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(role)}) != 0)
		rename_aside(name, "got its name");
}

/* Operators often create a role on both sides. */
static List *
adopt_role(CreateRoleStmt *create)
{
	RoleSpec   *role = makeNode(RoleSpec);
	List	   *statements = NIL;
	List	   *options = NIL;
	ListCell   *cell;

	role->roletype = ROLESPEC_CSTRING;
	role->rolename = create->role;
	give_role_to_creator(create->role);
	if (create->stmt_type == ROLESTMT_USER)
		statements = list_make1(alter_role(role, list_make1(makeDefElem("canlogin", (Node *) makeBoolean(true), -1))));
	foreach(cell, create->options)
	{
		DefElem    *option = lfirst(cell);
		bool		joins = strcmp(option->defname, "addroleto") == 0;

		if (joins || strcmp(option->defname, "adminmembers") == 0)
		{
			GrantRoleStmt *grant = makeNode(GrantRoleStmt);
			ListCell   *group;

			foreach(group, joins ? (List *) option->arg : list_make1(role))
			{
				AccessPriv *granted = makeNode(AccessPriv);

				granted->priv_name = get_rolespec_name(lfirst(group));
				grant->granted_roles = lappend(grant->granted_roles, granted);
			}
			grant->grantee_roles = joins ? list_make1(role) : (List *) option->arg;
			grant->is_grant = true;
#if PG_VERSION_NUM >= 160000
			grant->opt = joins ? NIL : list_make1(makeDefElem("admin", (Node *) makeBoolean(true), -1));
#else
			grant->admin_opt = !joins;
#endif
			statements = lappend(statements, grant);
		}
		else if (strcmp(option->defname, "sysid") != 0)
			options = lappend(options, option);
	}
	return lappend(statements, alter_role(role, options));
}

/*
 * Leaves a role as CREATE ROLE makes one with no options.  Its members would
 * otherwise keep its rights, and so would a new role of that name, which adopts it.
 */
static void
strip_role(Oid role)
{
	tm_query("SELECT tidemark.take_back_rights(concat(format("
			 "'UPDATE pg_authid SET (rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls,"
			 " rolconnlimit, rolpassword, rolvaliduntil) = (false, true, false, false, false, false, false, -1, NULL, NULL) WHERE oid = %s;"
			 " DELETE FROM pg_db_role_setting WHERE setrole = %1$s; COMMENT ON ROLE %2$s IS NULL;', $1, $1::regrole),"
			 " (SELECT string_agg(format('REVOKE %s FROM %s" TM_GRANTED_BY " CASCADE;', roleid::regrole, member::regrole, grantor::regrole), '')"
			 " FROM pg_auth_members WHERE $1 IN (roleid, member))))::text", false, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(role)});
}

/* A role that owns something local to the standby stays, with nothing else. */
static List *
drop_roles(DropRoleStmt *drop)
{
	ListCell   *cell;

	foreach(cell, drop->roles)
	{
		Oid			role = get_rolespec_oid(lfirst(cell), true);
		char	   *detail;
		char	   *full_detail;

		if (OidIsValid(role) && checkSharedDependencies(AuthIdRelationId, role, &detail, &full_detail))
		{
			ereport(WARNING,
					(errmsg("role \"%s\" was dropped on the primary, but is only disabled here",
							get_rolespec_name(lfirst(cell))),
					 errdetail_internal("%s", detail)));
			strip_role(role);
			drop->roles = foreach_delete_current(drop->roles, cell);
		}
	}
	drop->missing_ok = true;
	return list_make1(drop);
}

bool
tm_family_has_rows(Oid relid)
{
	Snapshot	snapshot = RegisterSnapshot(GetLatestSnapshot());
	bool		found = false;
	ListCell   *cell;

	foreach(cell, find_all_inheritors(relid, AccessExclusiveLock, NULL))
		if (!found && get_rel_relkind(lfirst_oid(cell)) == RELKIND_RELATION)
		{
			Relation	rel = table_open(lfirst_oid(cell), AccessExclusiveLock);
			TableScanDesc scan = table_beginscan(rel, snapshot, 0, NULL);
			TupleTableSlot *slot = table_slot_create(rel, NULL);

			found = table_scan_getnextslot(scan, ForwardScanDirection, slot);
			ExecDropSingleTupleTableSlot(slot);
			table_endscan(scan);
			table_close(rel, NoLock);
		}
	UnregisterSnapshot(snapshot);
	return found;
}

/*
 * A USING clause leaves nothing in the catalogs, so it may name a temporary
 * function.  The table is empty here whenever that clause computes anything.
 */
static void
forget_conversions(AlterTableStmt *alter, Oid relid)
{
	ListCell   *cell;

	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);
		ColumnDef  *column = (ColumnDef *) command->def;

		if (command->subtype == AT_AlterColumnType && column->raw_default != NULL && !tm_family_has_rows(relid))
		{
			column->raw_default = (Node *) makeNode(A_Const);
			((A_Const *) column->raw_default)->isnull = true;
		}
	}
}

static void
adapt_alter_table(AlterTableStmt *alter, const char *bound)
{
	PartitionCmd *partition = tm_partition_command((Node *) alter);
	ListCell   *cell;

	if (partition != NULL)
	{
		partition->concurrent = false;
		if (bound != NULL && partition->bound != NULL)
			partition->bound = parse_bound(bound);
	}
	foreach(cell, alter->cmds)
		if (lfirst_node(AlterTableCmd, cell)->subtype == AT_DropColumn)
			lfirst_node(AlterTableCmd, cell)->behavior = DROP_CASCADE;
}

/*
 * Is called as a replayed statement is about to drop a relation, or a column of
 * one.  A drop cascades here, and may so reach a table of an excluded schema,
 * whose values no other server has.  RequireNoLocalData is the same rule for a copy.
 */
void
tm_check_local_values(Oid relid, int column)
{
	char		kind = get_rel_relkind(relid);
	bool		holds_values = kind == RELKIND_COMPOSITE_TYPE && column != 0;

	if (tm_object_scope(RelationRelationId, relid) != TM_LOCAL || get_rel_persistence(relid) == RELPERSISTENCE_TEMP)
		return;
	if (kind == RELKIND_RELATION || kind == RELKIND_MATVIEW)
	{
		Relation	rel = table_open(relid, NoLock);

		holds_values = RelationGetNumberOfBlocks(rel) > 0;
		table_close(rel, NoLock);
	}
	if (holds_values)
		ereport(ERROR,
				(errcode(ERRCODE_DEPENDENT_OBJECTS_STILL_EXIST),
				 errmsg("cannot drop %s, which is local to this server",
						getObjectDescription(&(ObjectAddress) {RelationRelationId, relid, column}, false)),
				 errdetail("It depends on what the primary has dropped, and this server may have the only copy of its values."),
				 errhint("Here, with tidemark.internal on, give such a column a type that is not replicated, or save it and drop it. "
						 "Save a materialized view's rows too, and drop it.")));
}

/*
 * ALTER SERVER fails if it adds an option that is there, or sets or drops one that
 * is not.  An operator may have given the standby other ones, and an archive from
 * before version 2.0 lacks some.  So each action becomes the one that has the same outcome here.
 */
static void
adapt_server_options(AlterForeignServerStmt *alter)
{
	List	   *present = NIL;
	ListCell   *cell;

	foreach(cell, GetForeignServerByName(alter->servername, false)->options)
		present = lappend(present, makeString(lfirst_node(DefElem, cell)->defname));
	foreach(cell, alter->options)
	{
		DefElem    *option = lfirst(cell);
		String	   *name = makeString(option->defname);
		bool		is_present = list_member(present, name);

		if (option->defaction != DEFELEM_DROP)
		{
			option->defaction = is_present ? DEFELEM_SET : DEFELEM_ADD;
			present = list_append_unique(present, name);
		}
		else if (is_present)
			present = list_delete(present, name);
		else
			alter->options = foreach_delete_current(alter->options, cell);
	}
}

/*
 * Gives the statements to run in place of a raw parse tree.  Drops cascade,
 * since only the standby's local objects can be in their way.  The replicated
 * database may have another name here.
 */
List *
tm_adapt_statement(Node *tree, const char *bound)
{
	char	   *database = get_database_name(MyDatabaseId);
	Oid			relid = target_of(tree);

	/* An extension's script may have filled these here, with other rows than the primary has. */
	if (OidIsValid(relid) && IsA(tree, IndexStmt) && get_rel_relkind(relid) == RELKIND_MATVIEW && ((IndexStmt *) tree)->unique)
		tm_clear_table(relid);
	if (OidIsValid(relid) && get_rel_relkind(relid) == RELKIND_RELATION && get_rel_persistence(relid) == RELPERSISTENCE_UNLOGGED)
		tm_clear_table(relid);

	switch (nodeTag(tree))
	{
		case T_IndexStmt:
			((IndexStmt *) tree)->concurrent = false;
			break;
		case T_DropStmt:
			((DropStmt *) tree)->concurrent = false;
			((DropStmt *) tree)->behavior = DROP_CASCADE;
			break;
		case T_AlterTableStmt:
			adapt_alter_table((AlterTableStmt *) tree, bound);
			if (OidIsValid(relid) && ((AlterTableStmt *) tree)->objtype == OBJECT_TABLE)
				forget_conversions((AlterTableStmt *) tree, relid);
			break;
		case T_CreateStmt:
		case T_CreateForeignTableStmt:
			if (bound != NULL && ((CreateStmt *) tree)->partbound != NULL)
				((CreateStmt *) tree)->partbound = parse_bound(bound);
			break;
		case T_CreateTableAsStmt:
			((CreateTableAsStmt *) tree)->into->skipData = true;
			break;
		case T_CreateRoleStmt:
			if (OidIsValid(get_role_oid(((CreateRoleStmt *) tree)->role, true)) && !move_own_role_aside(((CreateRoleStmt *) tree)->role))
				return adopt_role((CreateRoleStmt *) tree);
			break;
		case T_RenameStmt:
			if (((RenameStmt *) tree)->renameType == OBJECT_ROLE)
				move_leftover_role_aside(((RenameStmt *) tree)->newname);
			break;
		case T_DropRoleStmt:
			return drop_roles((DropRoleStmt *) tree);
		case T_DropUserMappingStmt:
			((DropUserMappingStmt *) tree)->missing_ok = true;
			break;
		case T_AlterForeignServerStmt:
			adapt_server_options((AlterForeignServerStmt *) tree);
			break;
		case T_GrantStmt:
			if (((GrantStmt *) tree)->objtype == OBJECT_DATABASE)
				((GrantStmt *) tree)->objects = list_make1(makeString(database));
			return tm_fit_grant((GrantStmt *) tree);
		case T_CommentStmt:
			if (((CommentStmt *) tree)->objtype == OBJECT_DATABASE)
				((CommentStmt *) tree)->object = (Node *) makeString(database);
			break;
		case T_AlterOwnerStmt:
			if (((AlterOwnerStmt *) tree)->objectType == OBJECT_DATABASE)
				((AlterOwnerStmt *) tree)->object = (Node *) makeString(database);
			break;
		case T_AlterDatabaseSetStmt:
			((AlterDatabaseSetStmt *) tree)->dbname = database;
			break;
		case T_AlterRoleSetStmt:
			if (((AlterRoleSetStmt *) tree)->database != NULL)
				((AlterRoleSetStmt *) tree)->database = database;
			break;
		default:
			break;
	}
	return list_make1(tree);
}
