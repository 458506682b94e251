/*
 * trusted.c
 *		Keeps a replayed statement from reading a large table to validate it.
 *
 * The primary has validated the same rows, and every sync point waits while the
 * standby does it again.  Such scans hide in many statements: ATTACH PARTITION reads
 * the new partition and the default one, and validates the parent's foreign keys.
 *
 * A foreign key is validated by a query, which is simply not run.  For NOT NULL and
 * for a partition's bounds, PostgreSQL reads no table whose checks imply the answer.
 * So while the statement runs, the table has a check that implies everything.  For
 * the checks themselves, see tm_trust_checks.
 */
#include "postgres.h"

#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/heap.h"
#include "catalog/namespace.h"
#include "catalog/partition.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_inherits.h"
#include "executor/executor.h"
#include "utils/lsyscache.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "node/node.h"
#include "replay/replay.h"
#include "tables/tables.h"

/* The planner takes this for an OR without arms, of which each implies whatever is asked.  It does not know that of "false". */
#define IMPOSSIBLE_CHECK "ALTER TABLE t ADD CONSTRAINT tidemark_" INT64_FORMAT " CHECK (tableoid OPERATOR(pg_catalog.=) ANY ('{}')) NO INHERIT"

/* Has the primary run the statement that is being replayed? */
static bool is_trusted;

/* A table that is about to get a shadow's rows is empty for the moment. */
bool
tm_is_worth_trusting(Oid relid)
{
	return get_rel_relkind(relid) == RELKIND_RELATION && tm_table_id(relid) != 0 && (!tm_is_small_table(relid) || tm_has_shadow(tm_table_id(relid)));
}

static List *
family_of(Oid relid)
{
	return OidIsValid(relid) ? find_all_inheritors(relid, NoLock, NULL) : NIL;
}

/* If the key sorts text, this server may disagree with the primary about a row's place, and the scan is what shows that. */
static List *
read_for_new_partition(RangeVar *parent_name, RangeVar *attached)
{
	Oid			parent = RangeVarGetRelid(parent_name, NoLock, true);

	if (get_rel_relkind(parent) != RELKIND_PARTITIONED_TABLE || tm_places_by_library(parent))
		return NIL;
	return list_concat(family_of(get_default_partition_oid(parent)), attached ? family_of(RangeVarGetRelid(attached, NoLock, true)) : NIL);
}

static bool
sets_not_null(AlterTableCmd *command)
{
	Constraint *added = command->subtype == AT_AddConstraint ? castNode(Constraint, command->def) : NULL;

	return command->subtype == AT_SetNotNull || (added != NULL && (added->contype == CONSTR_PRIMARY || added->contype == CONSTR_NOTNULL));
}

/* The statement locks these exclusively if it reads them. */
static List *
tables_to_validate(Node *tree)
{
	AlterTableStmt *alter = (AlterTableStmt *) tree;
	ListCell   *cell;

	if ((IsA(tree, CreateStmt) || IsA(tree, CreateForeignTableStmt)) && ((CreateStmt *) tree)->partbound != NULL)
		return read_for_new_partition(linitial(((CreateStmt *) tree)->inhRelations), NULL);
	if (tm_partition_command(tree) != NULL && tm_partition_command(tree)->bound != NULL)
		return read_for_new_partition(alter->relation, tm_partition_command(tree)->name);
	foreach(cell, IsA(tree, AlterTableStmt) ? alter->cmds : NIL)
		if (sets_not_null(lfirst(cell)))
			return list_truncate(family_of(RangeVarGetRelid(alter->relation, NoLock, true)), alter->relation->inh ? INT_MAX : 1);
	return NIL;
}

static Oid
add_impossible_check(Oid relid)
{
	AlterTableStmt *alter = castNode(AlterTableStmt, linitial_node(RawStmt, tm_parse_with(psprintf(IMPOSSIBLE_CHECK, tm_random_id()), true))->stmt);
	Relation	rel = table_open(relid, AccessExclusiveLock);
	List	   *added = AddRelationNewConstraints(rel, NIL, list_make1(linitial_node(AlterTableCmd, alter->cmds)->def), false, true, true, NULL);

	table_close(rel, NoLock);
	CommandCounterIncrement();
	return ((CookedConstraint *) linitial(added))->conoid;
}

/* Call this before every replayed statement, and pass the result to tm_end_trust afterwards. */
List *
tm_begin_trust(Node *tree, bool ran_on_primary)
{
	List	   *checks = NIL;
	ListCell   *cell;

	is_trusted = ran_on_primary;
	foreach(cell, is_trusted ? tables_to_validate(tree) : NIL)
		if (tm_is_worth_trusting(lfirst_oid(cell)))
			checks = lappend_oid(checks, add_impossible_check(lfirst_oid(cell)));
	return checks;
}

void
tm_end_trust(List *checks)
{
	ListCell   *cell;

	foreach(cell, checks)
	{
		CommandCounterIncrement();
		performDeletion(&(ObjectAddress) {ConstraintRelationId, lfirst_oid(cell), 0}, DROP_RESTRICT, PERFORM_DELETION_INTERNAL);
	}
}

/* That query looks for a row without a match.  Another, for a role that may not read the tables, looks for one row's match. */
static bool
seeks_violation_in_large_table(QueryDesc *query)
{
	ListCell   *cell;

	if (!tm_gate_runs_for_statement(query) || !tm_validates_foreign_key(query) || query->params != NULL)
		return false;
	foreach(cell, query->plannedstmt->rtable)
		if (tm_is_worth_trusting(lfirst_node(RangeTblEntry, cell)->relid))
			return true;
	return false;
}

/* Such a query is run for no row. */
bool
tm_query_is_needless(QueryDesc *query)
{
	return is_trusted && tm_statement != NULL && tm_change == NULL && seeks_violation_in_large_table(query);
}
