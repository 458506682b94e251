/*
 * refusal.c
 *		The error for what the standby could not repeat.
 */
#include "postgres.h"

#include "catalog/pg_inherits.h"
#include "utils/lsyscache.h"

#include "ddl/ddl.h"
#include "image/image.h"
#include "tables/tables.h"

void
tm_refuse(const char *what, const char *detail, const char *hint)
{
	ereport(ERROR,
			(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
			 errmsg("cannot replicate %s", what),
			 errdetail_internal("%s", detail),
			 errhint("%s", hint)));
}

/* PostgreSQL forbids a key from a logged table to an unlogged one, but overlooks it where either is a partition. */
void
tm_check_foreign_key(Oid referring, Oid referred)
{
	ListCell   *from;
	ListCell   *to;

	foreach(to, get_rel_relkind(referred) == RELKIND_RELATION ? list_make1_oid(referred) : find_all_inheritors(referred, NoLock, NULL))
	{
		if (get_rel_relkind(lfirst_oid(to)) != RELKIND_RELATION || get_rel_persistence(lfirst_oid(to)) != RELPERSISTENCE_UNLOGGED)
			continue;
		foreach(from, get_rel_relkind(referring) == RELKIND_RELATION ? list_make1_oid(referring) : find_all_inheritors(referring, NoLock, NULL))
			if (tm_in_scope(lfirst_oid(from)))
				tm_refuse(psprintf("a foreign key from \"%s\" to the unlogged table \"%s\"", get_rel_name(lfirst_oid(from)), get_rel_name(lfirst_oid(to))),
						  "That table is empty on the standby, so the key would not hold there.",
						  "Make both tables logged, or both unlogged.");
	}
}

/* A change travels in UTF-8. */
const char *
tm_require_utf8(const char *json)
{
	const char *utf8 = tm_exact_utf8(json);

	if (utf8 == NULL)
		tm_refuse("a schema change with text that UTF-8 cannot carry",
				  "It has bytes that are no character, or a character for which the database's encoding has another code too.",
				  "Send it with client_encoding set to UTF8.");
	return utf8;
}
