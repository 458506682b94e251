/*
 * turn.c
 *		Makes the schema changes of a node take turns.
 *
 * The standby replays statements as text, in the order of their commits.  That
 * gives the same catalog only if each statement saw every one that commits
 * before it, and PostgreSQL's locks do not ensure this: a schema can be renamed
 * under an uncommitted CREATE TABLE.  So a transaction that changes the schema
 * holds one lock for the whole database until it ends.  That lock is its turn.
 *
 * An application's transaction may need a turn too, say to create tomorrow's
 * partition, and has locked rows by then.  So a turn must not be spent waiting or
 * working where that can be helped:
 *
 *	- A statement does not wait for the tables that it names while it has the turn.
 *	  Whoever has such a table may need the turn next, which would be a deadlock.
 *	  Nor does it wait for the turn while it has them, which would stop their writers.
 *	- A validation takes no turn: see validations.c.
 *	- CREATE ... IF NOT EXISTS of a relation that exists takes none.
 */
#include "postgres.h"

#include "catalog/catalog.h"
#include "catalog/index.h"
#include "catalog/namespace.h"
#include "catalog/partition.h"
#include "catalog/pg_class.h"
#include "commands/policy.h"
#include "commands/tablecmds.h"
#include "commands/trigger.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "rewrite/rewriteSupport.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"

#include "capture/capture.h"

/* Relations, and the lock that PostgreSQL is going to take on each, in its order. */
typedef struct Wanted
{
	List	   *relations;
	List	   *modes;
} Wanted;

static void
want(Wanted *wanted, Oid relid, LOCKMODE mode)
{
	if (!OidIsValid(relid) || IsCatalogRelationOid(relid))
		return;
	wanted->relations = lappend_oid(wanted->relations, relid);
	wanted->modes = lappend_int(wanted->modes, mode);
}

/* InvalidOid unless the name means a relation of the caller's.  Nobody may lock a table by a statement that will be refused. */
static Oid
owned(RangeVar *name)
{
	Oid			relid = name != NULL ? RangeVarGetRelid(name, NoLock, true) : InvalidOid;
	bool		is_gone = false;

	if (OidIsValid(relid))
		(void) pg_class_aclcheck_ext(relid, GetUserId(), ACL_SELECT, &is_gone);
	return OidIsValid(relid) && !is_gone && tm_owns_relation(relid) ? relid : InvalidOid;
}

static void
want_named(Wanted *wanted, RangeVar *name, LOCKMODE mode)
{
	want(wanted, owned(name), mode);
}

/* For a constraint, or the definition of a column. */
static void
want_referenced(Wanted *wanted, Node *element)
{
	ListCell   *cell;

	if (element != NULL && IsA(element, Constraint))
		want_named(wanted, ((Constraint *) element)->pktable, ShareRowExclusiveLock);
	else if (element != NULL && IsA(element, ColumnDef))
		foreach(cell, ((ColumnDef *) element)->constraints)
			want_referenced(wanted, lfirst(cell));
}

static void
want_for_alter_table(Wanted *wanted, AlterTableStmt *alter)
{
	ListCell   *cell;

	want_named(wanted, alter->relation, AlterTableGetLockLevel(alter->cmds));
	if (tm_partition_command((Node *) alter) != NULL)
		want_named(wanted, tm_partition_command((Node *) alter)->name, AccessExclusiveLock);
	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);

		/* ADD COLUMN IF NOT EXISTS may do nothing. */
		if (command->subtype == AT_AddConstraint || (command->subtype == AT_AddColumn && !command->missing_ok))
			want_referenced(wanted, command->def);
	}
}

/* For CREATE TABLE IF NOT EXISTS, the name in the schema where it would create the table.  NULL for any other statement. */
static RangeVar *
optional_table(Node *tree)
{
	RangeVar   *name;

	if (!IsA(tree, CreateStmt) || !((CreateStmt *) tree)->if_not_exists)
		return NULL;
	name = copyObject(((CreateStmt *) tree)->relation);
	if (name->schemaname == NULL)
		name->schemaname = get_namespace_name_or_temp(RangeVarGetCreationNamespace(name));
	return name;
}

static void
want_for_create_table(Wanted *wanted, CreateStmt *create)
{
	RangeVar   *optional = optional_table((Node *) create);
	ListCell   *cell;

	if (optional != NULL && OidIsValid(RangeVarGetRelid(optional, NoLock, true)))
		return;
	foreach(cell, create->inhRelations)
		want_named(wanted, lfirst(cell), create->partbound != NULL ? AccessExclusiveLock : ShareUpdateExclusiveLock);
	foreach(cell, create->tableElts)
		want_referenced(wanted, lfirst(cell));
}

/* For a trigger, a policy or a rule.  PostgreSQL locks the table exclusively only if it has that. */
static void
want_table_of(Wanted *wanted, ObjectType kind, List *name)
{
	Oid			relid = list_length(name) > 1 ? owned(makeRangeVarFromNameList(list_delete_last(list_copy(name)))) : InvalidOid;
	const char *part = strVal(llast(name));

	if (OidIsValid(relid) &&
		OidIsValid(kind == OBJECT_TRIGGER ? get_trigger_oid(relid, part, true) :
				   kind == OBJECT_POLICY ? get_relation_policy_oid(relid, part, true) : get_rewrite_oid(relid, part, true)))
		want(wanted, relid, AccessExclusiveLock);
}

/* An index is locked after its table, and a partition after its parent. */
static void
want_for_drop(Wanted *wanted, DropStmt *drop)
{
	ListCell   *cell;

	if (drop->removeType == OBJECT_TRIGGER || drop->removeType == OBJECT_POLICY || drop->removeType == OBJECT_RULE)
		foreach(cell, drop->objects)
			want_table_of(wanted, drop->removeType, lfirst(cell));
	foreach(cell, tm_target_relations((Node *) drop))
	{
		Oid			relid = owned(lfirst(cell));

		if (!OidIsValid(relid))
			continue;
		if (drop->removeType == OBJECT_INDEX)
			want(wanted, IndexGetRelation(relid, true), AccessExclusiveLock);
		else if (get_rel_relispartition(relid))
			want(wanted, linitial_oid(lappend_oid(get_partition_ancestors(relid), relid)), AccessExclusiveLock);
		want(wanted, relid, AccessExclusiveLock);
	}
}

/* It may leave out any lock, which the statement then takes in its turn.  The first step of a concurrent statement waits for no writer. */
static Wanted
wanted_by(Node *tree)
{
	Wanted		wanted = {NIL, NIL};

	if (tm_is_concurrent(tree))
		return wanted;
	switch (nodeTag(tree))
	{
		case T_AlterTableStmt:
			want_for_alter_table(&wanted, (AlterTableStmt *) tree);
			break;
		case T_CreateStmt:
			want_for_create_table(&wanted, (CreateStmt *) tree);
			break;
		case T_DropStmt:
			want_for_drop(&wanted, (DropStmt *) tree);
			break;
		case T_IndexStmt:
			want_named(&wanted, ((IndexStmt *) tree)->relation, ShareLock);
			break;
		case T_CreateTrigStmt:
			want_named(&wanted, ((CreateTrigStmt *) tree)->relation, ShareRowExclusiveLock);
			break;
		case T_AlterSeqStmt:
			want_named(&wanted, ((AlterSeqStmt *) tree)->sequence, ShareRowExclusiveLock);
			break;
		case T_RenameStmt:
			want_named(&wanted, ((RenameStmt *) tree)->relation,
					   ((RenameStmt *) tree)->renameType == OBJECT_INDEX ? ShareUpdateExclusiveLock : AccessExclusiveLock);
			break;
		case T_AlterObjectSchemaStmt:
			want_named(&wanted, ((AlterObjectSchemaStmt *) tree)->relation, AccessExclusiveLock);
			break;
		case T_CreatePolicyStmt:
			want_named(&wanted, ((CreatePolicyStmt *) tree)->table, AccessExclusiveLock);
			break;
		case T_AlterPolicyStmt:
			want_named(&wanted, ((AlterPolicyStmt *) tree)->table, AccessExclusiveLock);
			break;
		case T_RuleStmt:
			want_named(&wanted, ((RuleStmt *) tree)->relation, AccessExclusiveLock);
			break;
		default:
			break;
	}
	return wanted;
}

static void
unlock_first(Wanted wanted, int count)
{
	for (int i = 0; i < count; i++)
		UnlockRelationOid(list_nth_oid(wanted.relations, i), list_nth_int(wanted.modes, i));
}

/* Takes all of the locks, or none. */
static bool
lock_wanted(Wanted wanted, bool wait)
{
	for (int i = 0; i < list_length(wanted.relations); i++)
		if (wait)
			LockRelationOid(list_nth_oid(wanted.relations, i), list_nth_int(wanted.modes, i));
		else if (!ConditionalLockRelationOid(list_nth_oid(wanted.relations, i), list_nth_int(wanted.modes, i)))
		{
			unlock_first(wanted, i);
			return false;
		}
	return true;
}

/*
 * Takes the turn and the statement's tables.  It waits for one of the two at a
 * time, and gives that back if the other is not free at once.  A turn from an
 * earlier statement of the transaction stays, since locks are counted.
 */
void
tm_take_turn_with_tables(Node *tree)
{
	for (;;)
	{
		Wanted		wanted;

		tm_lock_schema_changes();
		wanted = wanted_by(tree);
		if (lock_wanted(wanted, false))
			return;
		tm_unlock_schema_changes();

		(void) lock_wanted(wanted, true);
		if (tm_try_lock_schema_changes())
		{
			/* Another migration may have given the names to other relations meanwhile. */
			if (equal(wanted_by(tree).relations, wanted.relations))
				return;
			tm_unlock_schema_changes();
		}
		unlock_first(wanted, list_length(wanted.relations));
	}
}

/* Is it CREATE ... IF NOT EXISTS of a relation that is there?  That is then locked, so that it stays, and the caller must unlock it. */
Oid
tm_lock_existing_namesake(Node *tree)
{
	RangeVar   *name = optional_table(tree);
	Oid			relid = owned(name);

	if (!OidIsValid(relid) || !ConditionalLockRelationOid(relid, AccessShareLock))
		return InvalidOid;
	if (relid == owned(name))
		return relid;
	UnlockRelationOid(relid, AccessShareLock);
	return InvalidOid;
}
