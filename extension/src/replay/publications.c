/*
 * publications.c
 *		The publications that a former primary keeps.
 *
 * A publication is its server's own, so the new primary's statements have not met
 * it.  It must not stop them here, and its subscribers must not go wrong in silence.
 */
#include "postgres.h"

#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_publication_rel.h"
#include "catalog/pg_type.h"

#include "ddl/ddl.h"
#include "node/node.h"
#include "replay/replay.h"

static void
unpublish(const char *sql, RangeVar *table)
{
	ListCell   *cell;

	foreach(cell, tm_query_oids(sql, RangeVarGetRelid(table, NoLock, true)))
	{
		ObjectAddress entry = {PublicationRelRelationId, lfirst_oid(cell)};

		ereport(WARNING, (errmsg("dropping %s, which is in the way of a replicated statement", getObjectDescription(&entry, false))));
		performDeletion(&entry, DROP_RESTRICT, PERFORM_DELETION_INTERNAL);
		CommandCounterIncrement();
	}
}

/*
 * PostgreSQL refuses to make a published table unlogged, or to change the type of a column that a
 * row filter or a column list names.  The latter reaches a table's heirs, and a type's tables.
 */
void
tm_clear_publications_for(Node *tree)
{
	if (tm_has_subcommand(tree, AT_SetUnLogged))
	{
		RangeVar   *table = ((AlterTableStmt *) tree)->relation;
		TmArgument	args[] = {{OIDOID, ObjectIdGetDatum(RangeVarGetRelid(table, NoLock, true))}};

		tm_query("SELECT tidemark.retire_publications(ARRAY[$1])", false, lengthof(args), args);
		unpublish("SELECT ARRAY(SELECT oid FROM pg_publication_rel WHERE prrelid = $1)", table);
	}
	if (tm_has_subcommand(tree, AT_AlterColumnType))
		unpublish("WITH RECURSIVE reached (relid) AS ("
				  " SELECT oid FROM pg_class WHERE oid = $1 OR reloftype = (SELECT reltype FROM pg_class WHERE oid = $1)"
				  " UNION SELECT inhrelid FROM reached JOIN pg_inherits ON inhparent = relid)"
				  " SELECT ARRAY(SELECT oid FROM pg_publication_rel WHERE (prqual IS NOT NULL OR prattrs IS NOT NULL)"
				  " AND prrelid = ANY (ARRAY(TABLE reached)))", ((AlterTableStmt *) tree)->relation);
}

/* A schema change may have added a table to a publication. */
void
tm_review_publications(void)
{
	tm_query("SELECT tidemark.retire_publications()", false, 0, NULL);
}
