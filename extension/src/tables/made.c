/*
 * made.c
 *		Lists the tables that a copy or a restore makes.
 *
 * A copy must not drop a table that somebody else has made on the standby.  It
 * knows its own by their identities, but gives those only once all the tables
 * exist.  So each is entered in tidemark.copy_tables by the transaction that
 * creates it, and no crash can leave one that is in neither list.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_class.h"
#include "utils/rel.h"

#include "tables/tables.h"

static object_access_hook_type next_object_access = NULL;

/* The last transaction of this session that has asked for its tables to be listed. */
static FullTransactionId listing;

/* Lists every table that is created from now until this transaction ends. */
void
tm_list_made_tables(void)
{
	listing = GetTopFullTransactionId();
}

/* The catalogs do not show the relation yet, but its creator has it open. */
static bool
is_lasting_table(Oid relid)
{
	Relation	rel = RelationIdGetRelation(relid);
	bool		lasting;

	if (rel == NULL)
		return false;
	lasting = rel->rd_rel->relkind == RELKIND_RELATION && rel->rd_rel->relpersistence != RELPERSISTENCE_TEMP;
	RelationClose(rel);
	return lasting;
}

static void
list_table(Oid relid)
{
	Relation	list = table_open(tm_own_relid("copy_tables"), RowExclusiveLock);
	Datum		value = ObjectIdGetDatum(relid);
	bool		isnull = false;

	CatalogTupleInsert(list, heap_form_tuple(RelationGetDescr(list), &value, &isnull));
	table_close(list, RowExclusiveLock);
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	if (access == OAT_POST_CREATE && class == RelationRelationId && column == 0 &&
		FullTransactionIdIsValid(listing) && FullTransactionIdEquals(listing, GetTopFullTransactionIdIfAny()) &&
		is_lasting_table(object))
		list_table(object);
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

void
tm_made_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}
