/*
 * bound.c
 *		Refuses a call of tidemark.at() whose type may have been looked up under a name that has passed on.
 *
 * PostgreSQL looks up the type of a variable, of a parameter or of a prepared
 * call's argument once, and keeps it for the life of the connection.  A call that
 * is handed such a value learns only the type, and not the name that was written.
 * So it is refused if the table has had a name during this connection that now
 * belongs to another relation.
 *
 * The standby keeps a table's former names only as long as its history.  So the
 * session also remembers the name under which it first read the table.
 */
#include "postgres.h"

#include "access/transam.h"
#include "catalog/pg_class.h"
#include "catalog/pg_type.h"
#include "utils/builtins.h"
#include "utils/hsearch.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"

#include "ddl/ddl.h"
#include "past/past.h"
#include "tables/tables.h"

typedef struct FirstName
{
	Oid			relid;
	char	   *qualified;
} FirstName;

static HTAB *first_names;

/* Every transaction before this one had ended when the session parsed its first statement. */
static uint64 oldest_unseen;

/* Call this for every statement that is parsed. */
void
tm_note_session_start(void)
{
	FullTransactionId next;

	if (oldest_unseen != 0)
		return;
	next = ReadNextFullTransactionId();
	oldest_unseen = U64FromFullTransactionId(next) - (uint32) (XidFromFullTransactionId(next) - RecentXmin);
}

static const char *
first_name_of(Oid relid)
{
	HASHCTL		control = {.keysize = sizeof(Oid),.entrysize = sizeof(FirstName)};
	char	   *present = quote_qualified_identifier(get_namespace_name(get_rel_namespace(relid)), get_rel_name(relid));
	FirstName  *first;

	if (first_names == NULL)
		first_names = hash_create("tidemark first names", 16, &control, HASH_ELEM | HASH_BLOBS);
	first = hash_search(first_names, &relid, HASH_FIND, NULL);
	if (first == NULL)
	{
		present = MemoryContextStrdup(TopMemoryContext, present);
		first = hash_search(first_names, &relid, HASH_ENTER, NULL);
		first->qualified = present;
	}
	return first->qualified;
}

/* For a call that does not write its table's name itself.  The table must be locked. */
void
tm_check_bound_type(Oid relid)
{
	TmArgument	args[] = {
		{OIDOID, ObjectIdGetDatum(relid)},
		{INT8OID, Int64GetDatum(get_rel_relkind(relid) == RELKIND_PARTITIONED_TABLE ? -(int64) relid : tm_table_id(relid))},
		{INT8OID, Int64GetDatum(oldest_unseen)},
		{TEXTOID, CStringGetTextDatum(first_name_of(relid))},
	};

	/* A row's xmin is the low half of the id of the transaction that renamed the table, which lies before the snapshot's end. */
	Datum		taken = tm_query("SELECT min(name) FROM (SELECT $4 UNION SELECT format('%I.%I', definition->>'schema', definition->>'name')"
								 " FROM tidemark.former_definitions f, LATERAL (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint) s (next)"
								 " WHERE table_id = $2 AND definition IS NOT NULL AND next - ((next - f.xmin::text::bigint) & 4294967295) >= $3)"
								 " names (name) WHERE to_regclass(name) <> $1", true, lengthof(args), args);

	if (taken != 0)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("cannot tell which table this call of tidemark.at() means"),
				 errdetail("It was handed the type of \"%s\", which was called %s earlier in this connection. That name now belongs to another.",
						   get_rel_name(relid), TextDatumGetCString(taken)),
				 errhint("Connect again, or write NULL::some_table in the call itself.")));
}
