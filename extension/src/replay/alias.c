/*
 * alias.c
 *		Lets a replayed statement call this database by the primary's name.
 *
 * A name may begin with that of its database, as in db.schema.t, and PostgreSQL
 * refuses it unless that is the current database.  A standby or a restore's
 * target may have another name.  The text cannot be rewritten: such a name can
 * lie in a string, as in nextval('db.schema.ids'), and db.a.b is a column if a
 * schema is called "db".  Nor is there a hook where PostgreSQL compares the names.
 *
 * So while the statement runs, this session's cached copy of the database's row
 * has the primary's name.  The catalog and other sessions are not touched.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_database.h"
#include "miscadmin.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/inval.h"
#include "utils/syscache.h"

#include "ddl/ddl.h"
#include "replay/replay.h"

/* The cache's entry that has the alias.  We hold a reference to it, of which no resource owner knows. */
static CatCTup *aliased;

/* An invalidation that comes in the middle of the statement must not bring the real name back. */
static void
keep_alias(Datum arg, int cache, uint32 hash)
{
	if (aliased != NULL)
		aliased->dead = false;
}

/* These can copy the cached row into the catalog, or look the database up by current_database(). */
static bool
may_change_database(Node *tree)
{
	switch (nodeTag(tree))
	{
		case T_AlterDatabaseSetStmt:
		case T_AlterRoleSetStmt:
		case T_DropOwnedStmt:
		case T_ReassignOwnedStmt:
			return true;
		case T_AlterOwnerStmt:
			return ((AlterOwnerStmt *) tree)->objectType == OBJECT_DATABASE;
		case T_CommentStmt:
			return ((CommentStmt *) tree)->objtype == OBJECT_DATABASE;
		case T_GrantStmt:
			return ((GrantStmt *) tree)->objtype == OBJECT_DATABASE;
		default:
			return tm_scripted_extension(tree) != NULL;
	}
}

/* Call tm_end_alias when the statement has run, also after an error.  The name may be NULL. */
void
tm_begin_alias(const char *name, Node *tree)
{
	static bool listens;
	HeapTuple	row;
	Name		cached_name;

	Assert(aliased == NULL);
	if (name == NULL || may_change_database(tree))
		return;
	row = SearchSysCache1(DATABASEOID, ObjectIdGetDatum(MyDatabaseId));
	cached_name = &((Form_pg_database) GETSTRUCT(row))->datname;
	if (namestrcmp(cached_name, name) == 0)
	{
		ReleaseSysCache(row);
		return;
	}
	if (!listens)
		CacheRegisterSyscacheCallback(DATABASEOID, keep_alias, (Datum) 0);
	listens = true;
	aliased = (CatCTup *) ((char *) row - offsetof(CatCTup, tuple));
	aliased->refcount++;
	namestrcpy(cached_name, name);
	ReleaseSysCache(row);
}

/* Has the cache drop the entry, and so read the catalog again. */
void
tm_end_alias(void)
{
	CatCTup    *entry = aliased;

	if (entry == NULL)
		return;
	aliased = NULL;
	entry->refcount--;
	SysCacheInvalidate(DATABASEOID, entry->hash_value);
}
