/*
 * adoption.c
 *		Gives a replayed statement's new index the file of a spare.
 *
 * The statement makes its index as always, but builds nothing.  If a complete
 * spare has the very entries that it needs, the two exchange their files.  That is
 * only a change to two rows of pg_class, so it can be prepared and rolled back, and
 * it waits for no reader.  That the entries are unique is the primary's word.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "commands/defrem.h"
#include "commands/tablecmds.h"
#include "parser/parse_utilcmd.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "apply/apply.h"
#include "gate/gate.h"
#include "replay/replay.h"

/* Expressions are compared in their simplified form, since printing and parsing one can move its casts. */
bool
tm_have_same_entries(Relation a, Relation b)
{
	bool		same = a->rd_rel->relam == b->rd_rel->relam && a->rd_rel->reltablespace == b->rd_rel->reltablespace &&
		a->rd_index->indnatts == b->rd_index->indnatts && a->rd_index->indnkeyatts == b->rd_index->indnkeyatts &&
		tm_is_same_value(PointerGetDatum(a->rd_options), PointerGetDatum(b->rd_options));
	bool		isnull;

	for (AttrNumber column = Anum_pg_index_indkey; same && column <= Anum_pg_index_indoption; column++)
		same = tm_is_same_value(SysCacheGetAttr(INDEXRELID, a->rd_indextuple, column, &isnull), SysCacheGetAttr(INDEXRELID, b->rd_indextuple, column, &isnull));
	for (AttrNumber column = 1; same && column <= a->rd_index->indnkeyatts; column++)
		same = tm_is_same_value(get_attoptions(RelationGetRelid(a), column), get_attoptions(RelationGetRelid(b), column));
	return same && equal(RelationGetIndexExpressions(a), RelationGetIndexExpressions(b)) && equal(RelationGetIndexPredicate(a), RelationGetIndexPredicate(b));
}

static void
exchange_files(Oid index, Oid spare)
{
	Relation	catalog = table_open(RelationRelationId, RowExclusiveLock);
	HeapTuple	rows[] = {SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(index)), SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(spare))};
	Form_pg_class taker = (Form_pg_class) GETSTRUCT(rows[0]);
	Form_pg_class giver = (Form_pg_class) GETSTRUCT(rows[1]);
	Oid			empty_file = taker->relfilenode;
	HeapTuple	definition = tm_index_row(index);

	taker->relfilenode = giver->relfilenode;
	taker->relpages = giver->relpages;
	taker->reltuples = giver->reltuples;
	giver->relfilenode = empty_file;
	for (int i = 0; i < lengthof(rows); i++)
		CatalogTupleUpdate(catalog, &rows[i]->t_self, rows[i]);
	table_close(catalog, RowExclusiveLock);

	/* The file lacks the rows that were deleted before it was filled, so older snapshots must not use it. */
	((Form_pg_index) GETSTRUCT(definition))->indcheckxmin = true;
	tm_store_index_row(definition);
}

static void
adopt_or_build(Oid relid, Oid index, Oid spare)
{
	Relation	rel = table_open(relid, NoLock);
	int			gate = tm_enter_code_of(rel);
	Relation	new = index_open(index, AccessExclusiveLock);
	Relation	old = index_open(spare, ShareUpdateExclusiveLock);
	bool		fits = tm_have_same_entries(new, old);

	index_close(old, NoLock);
	index_close(new, NoLock);
	if (fits)
		exchange_files(index, spare);
	else
		tm_rebuild_index(index, false, rel->rd_rel->relpersistence);
	tm_gate_leave(gate);
	table_close(rel, NoLock);
}

/*
 * Runs a CREATE INDEX whose table has a complete spare, and adds the index to
 * "created".  For any other statement it gives false.  The primary builds only one
 * index of a table at a time, so that table's spare is used up either way.
 *
 * A concurrent build has waited for its spare.  A plain one may have had writers
 * waiting, and then commits while the spare is nearly done.
 */
bool
tm_create_from_spare(Node *tree, const char *sql, List **created)
{
	IndexStmt  *statement = (IndexStmt *) tree;
	ObjectAddress *index;
	Oid			spare = InvalidOid;
	Oid			relid;
	ListCell   *cell;

	if (!IsA(tree, IndexStmt))
		return false;
	relid = RangeVarGetRelid(statement->relation, NoLock, true);
	foreach(cell, tm_spares(false))
	{
		if (IndexGetRelation(lfirst_oid(cell), false) != relid)
			continue;
		if (!statement->concurrent)
			tm_await_builder(lfirst_oid(cell));
		if (tm_stage_of_spare(lfirst_oid(cell)) == TM_SPARE_COMPLETE)
			spare = lfirst_oid(cell);
		tm_retire_spare(lfirst_oid(cell));
	}
	if (!OidIsValid(spare))
		return false;

	(void) RangeVarGetRelidExtended(statement->relation, ShareLock, 0, RangeVarCallbackOwnsRelation, NULL);
	tm_adapt_tablespaces(tree);
	statement->concurrent = false;
	index = palloc(sizeof(ObjectAddress));
	PushActiveSnapshot(GetTransactionSnapshot());
	*index = tm_define_unbuilt_index(relid, transformIndexStmt(relid, statement, sql));
	CommandCounterIncrement();
	if (OidIsValid(index->objectId))
	{
		adopt_or_build(relid, index->objectId, spare);
		*created = lappend(*created, index);
	}
	PopActiveSnapshot();
	return true;
}

static bool
calls_code(Oid spare)
{
	Relation	rel = table_open(IndexGetRelation(spare, false), AccessShareLock);
	bool		calls = tm_index_uses_code(spare) || list_member_oid(tm_indexes_with_code(rel, tm_layout(rel)), spare);

	table_close(rel, AccessShareLock);
	return calls;
}

static bool
is_listed(int64 build, const char *builds)
{
	return builds != NULL && strstr(psprintf(" %s ", builds), psprintf(" " INT64_FORMAT " ", build)) != NULL;
}

/*
 * Call this before a change is replayed, with the numbers of the builds that were
 * going on when the primary logged it.  A build keeps its table locked, so the
 * change cannot have needed any of those tables.  It may need any other.
 *
 * No lock keeps a function from being replaced, or the names in its body from
 * changing their meaning.  So a spare that calls one outlives only a change that is one
 * statement on a table.
 */
void
tm_clear_spares_for_change(const char *builds, Node *only_statement)
{
	bool		keeps_code = only_statement != NULL &&
		(IsA(only_statement, IndexStmt) || IsA(only_statement, AlterTableStmt) || IsA(only_statement, CreateStmt));
	ListCell   *cell;

	tm_lock_spares();
	foreach(cell, tm_spares(false))
		if (!is_listed(tm_build_of_spare(lfirst_oid(cell)), builds) || (!keeps_code && calls_code(lfirst_oid(cell))))
			tm_retire_spare(lfirst_oid(cell));
	foreach(cell, tm_guesses(RELKIND_RELATION))
		if (!is_listed(tm_build_of_shadow(lfirst_oid(cell)), builds))
			tm_drop_shadow(lfirst_oid(cell));
}
