/*
 * binding.c
 *		Keeps a table's binding in step with its primary key.
 *
 * Large values are bound to their row by the key, so a new binding changes the
 * image of each row that has a long text.  A large table must then keep its
 * rows under a new id, unless its types show that it has no such row.
 */
#include "postgres.h"

#include "access/table.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

#include "rows/image.h"
#include "rows/registry.h"
#include "schema/schema.h"

typedef struct Rebinding
{
	List	   *from;
	List	   *to;
	bool		found;			/* a text that one of the two makes a large value */
} Rebinding;

static bool
separates(Rebinding *rebinding, int32 id)
{
	return (rebinding->from != NIL && !list_member_int(rebinding->from, id)) ||
		(rebinding->to != NIL && !list_member_int(rebinding->to, id));
}

static bool
types_allow_large_values(Relation rel, Rebinding *rebinding)
{
	TmLayout   *layout = tm_require_layout(rel);

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
		if (separates(rebinding, column->id) && tm_text_may_be_long(column))
			return true;
	return false;
}

static void
look_for_large_values(const char *data, int length, void *arg)
{
	Rebinding  *rebinding = arg;
	TmBytes		delta = {data, length};
	TmBytes		absent;
	TmBytes		image;

	while (!rebinding->found && tm_next_pair(&delta, &absent, &image))
	{
		TmImageReader reader = {.rest = image};

		while (tm_next_column(&reader))
			rebinding->found |= reader.text.length > TM_LARGE_ABOVE && separates(rebinding, reader.id);
	}
}

/* Works out both bindings, and gives true if they differ.  A statement that adds or drops a key already keeps writers out. */
static bool
is_due(Relation rel, Rebinding *rebinding)
{
	TmIdentity *identity = tm_identity_of(RelationGetRelid(rel));

	*rebinding = (Rebinding) {identity->binding, tm_binding_of_key(rel, identity)};
	if (equal(rebinding->from, rebinding->to))
		return false;
	LockRelation(rel, ShareLock);
	return true;
}

/* False if it is plain, without reading them, that the rows which the standby keeps have the same images under both bindings. */
static bool
may_change_images(TmChange *change, Relation rel, Rebinding *rebinding)
{
	Oid			relid = RelationGetRelid(rel);

	return !list_member_oid(change->emptied, relid) && !tm_discards_rows(change, relid) &&
		RelationGetNumberOfBlocks(rel) > 0 && types_allow_large_values(rel, rebinding);
}

static Relation
open_if_tracked(Oid relid)
{
	return get_rel_relkind(relid) == RELKIND_RELATION && tm_in_scope(relid) && tm_table_id(relid) != 0 ?
		table_open(relid, AccessShareLock) : NULL;
}

/*
 * Once the statements have run, and before they are logged.  A small table keeps
 * its id.  Its rows are logged as deleted under the old binding if the new one
 * would change any of their images.
 */
void
tm_empty_small_tables_to_rebind(TmChange *change)
{
	ListCell   *cell;

	foreach(cell, list_copy(change->touched))
	{
		Oid			relid = lfirst_oid(cell);
		Relation	rel = open_if_tracked(relid);
		Rebinding	rebinding;

		if (rel == NULL)
			continue;
		if (is_due(rel, &rebinding) && may_change_images(change, rel, &rebinding) &&
			tm_generation_of(change, relid) == NULL && tm_is_small_table(relid))
		{
			tm_scan_deltas(rel, GetLatestSnapshot(), false, look_for_large_values, &rebinding);
			if (rebinding.found)
				tm_empty_table(change, relid);
			else
				change->rebound_freely = lappend_oid(change->rebound_freely, relid);
		}
		table_close(rel, NoLock);
	}
}

/* For a table that the change has touched, after tm_track and before tm_settle_generation.  It reads no rows. */
void
tm_update_binding(TmChange *change, Oid relid)
{
	Relation	rel = open_if_tracked(relid);
	Rebinding	rebinding;

	if (rel == NULL)
		return;
	if (is_due(rel, &rebinding))
	{
		TmIdentity *identity = tm_identity_of(relid);

		if (may_change_images(change, rel, &rebinding) && !list_member_oid(change->rebound_freely, relid))
		{
			tm_end_generation(change, relid, TM_ROWS_KEPT);
			tm_generation_of(change, relid)->rebinds = true;
		}
		identity->binding = rebinding.to;
		tm_identity_store(identity);
	}
	table_close(rel, NoLock);
}
