/*
 * strays.c
 *		Keeps tables that the standby does not know of from being made or written.
 *
 * The standby hears of a table only through a statement that was captured.  So
 * as not to rely on the list of statements alone, each commit checks what its
 * transaction created, however that came about.
 *
 * A table can still lack an identity if it was made while the library was not
 * loaded, or under tidemark.internal.  No row of such a table reaches the
 * stream, so none may be stored in it until a copy has given it one.  The same
 * goes for a sequence, whose position would reach neither standby nor archive.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/pg_class.h"
#include "replication/slot.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"

#include "admit/admit.h"
#include "commit/commit.h"
#include "ddl/ddl.h"
#include "image/image.h"
#include "node/node.h"
#include "tables/tables.h"

/* The OIDs of the relations that this transaction created, and of those among them that no captured statement did. */
static List *created;
static List *uncaptured;

void
tm_note_new_relation(Oid relid, bool in_statement)
{
	MemoryContext caller = MemoryContextSwitchTo(TopTransactionContext);

	created = lappend_oid(created, relid);
	if (!in_statement)
		uncaptured = lappend_oid(uncaptured, relid);
	MemoryContextSwitchTo(caller);
}

static void
refuse_new_relation(Oid relid)
{
	tm_refuse(psprintf("the creation of \"%s\"", get_rel_name(relid)),
			  "It was not made by a statement that the standby could run.",
			  "Create it with a plain statement, or in an excluded schema.");
}

/* A relation that has been dropped since, or whose creation was rolled back, has no scope. */
static void
check_new_relations(void)
{
	ListCell   *cell;

	foreach(cell, uncaptured)
	{
		Oid			relid = lfirst_oid(cell);

		/* REINDEX CONCURRENTLY makes an index in the place of another. */
		if (get_rel_relkind(relid) != RELKIND_INDEX && tm_object_scope(RelationRelationId, relid) == TM_REPLICATED)
			refuse_new_relation(relid);
	}
	foreach(cell, created)
		if (tm_in_scope(lfirst_oid(cell)) && tm_table_id(lfirst_oid(cell)) == 0)
			refuse_new_relation(lfirst_oid(cell));
}

/*
 * Callers first ask for an armed primary, since before the first lease "tidemark init"
 * is still giving identities to the tables that it found.  Without a slot no table at
 * all is replicated until the next copy, which takes in a stray too.
 */
static bool
has_slot(void)
{
	return SearchNamedReplicationSlot(TM_SLOT_NAME, true) != NULL;
}

/* Most commits draw on the same few sequences, and one keeps its identity for as long as it is replicated. */
static bool
is_stray_sequence(Oid relid)
{
	static Oid	identified[1024];
	Oid		   *slot = &identified[relid % lengthof(identified)];

	if (*slot == relid || get_rel_relkind(relid) != RELKIND_SEQUENCE || !tm_in_scope(relid))
		return false;
	if (tm_table_id(relid) == 0)
		return true;
	*slot = relid;
	return false;
}

/* No hook tells on which sequence nextval() draws, but its lock does until the transaction ends. */
static void
check_used_sequences(void)
{
	int64		reign;
	ListCell   *cell;

	if (!tm_nextval_was_drawn(&reign) || !tm_is_armed_primary())
		return;
	foreach(cell, tm_locked_for_writing())
	{
		Oid			relid = lfirst_oid(cell);

		if (is_stray_sequence(relid) && has_slot())
			tm_refuse(psprintf("the use of sequence \"%s\"", get_rel_name(relid)),
					  "The sequence was made while Tidemark was not loaded, or under tidemark.internal, so its values would repeat after a failover.",
					  "Run \"tidemark recopy\" for this node. The sequence can be used as soon as that copy has begun.");
	}
}

void
tm_strays_on_transaction(XactEvent event)
{
	if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE)
	{
		check_new_relations();
		check_used_sequences();
	}
	else if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_PREPARE || event == XACT_EVENT_ABORT)
	{
		created = NIL;
		uncaptured = NIL;
	}
}

/* Is it a table that should have an identity, and has none? */
bool
tm_is_stray(Relation rel)
{
	return rel->rd_rel->relkind == RELKIND_RELATION && rel->rd_rel->relpersistence == RELPERSISTENCE_PERMANENT &&
		tm_layout(rel) == NULL && tm_is_enrolled() && tm_in_scope(RelationGetRelid(rel));
}

/* For a table in which a row has been stored.  A schema change gives identities to its own tables when it ends. */
void
tm_check_stray_write(Relation rel)
{
	if (tm_is_armed_primary() && tm_is_captured() && tm_is_stray(rel) && !tm_awaits_identity(RelationGetRelid(rel)) && has_slot())
		tm_refuse(psprintf("a write to \"%s\"", RelationGetRelationName(rel)),
				  "The table was made while Tidemark was not loaded, or under tidemark.internal, so the standby does not have it.",
				  "Run \"tidemark recopy\" for this node. The table takes writes as soon as that copy has begun.");
}
