/*
 * versions.c
 *		Refuses what a twin of another major version could not replay.
 *
 * The twin runs a statement's text, so that must be in the language of both
 * versions.  Their catalogs say what each has built in, and the twin's agent has
 * sent its own.  No catalog shows a grammar, so the differences between those are
 * listed.  Both are in sql/39_versions.sql.  Nothing is asked of the twin at the
 * time, so a migration does not depend on the link.
 */
#include "postgres.h"

#include "catalog/pg_extension.h"
#include "catalog/pg_type.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"

#include "capture/capture.h"
#include "node/node.h"

/* Runs a query that gives what the twin lacks, or NULL. */
static void
refuse_lacked(const char *sql, int nargs, TmArgument *args)
{
	Datum		lacked = tm_query(sql, true, nargs, args);

	if (lacked != 0)
		tm_refuse_for_twin(TextDatumGetCString(lacked));
}

/* Call this before the statement runs, since it may drop what it names. */
void
tm_check_names_for_twin(TmStatement *statement)
{
	ListCell   *cell;

	if (tm_twin_version() < PG_MAJORVERSION_NUM)
		foreach(cell, tm_named_not_nulls(statement->tree, tm_twin_version()))
			tm_refuse_for_twin(psprintf("names for NOT NULL constraints, such as \"%s\"", get_constraint_name(lfirst_oid(cell))));
}

/* The twin runs its own copy of an extension's script, so of that only the version counts. */
static List *
objects_of(TmStatement *statement)
{
	List	   *objects = list_concat_copy(statement->created, statement->altered);
	ListCell   *cell;

	if (tm_scripted_extension(statement->tree) != NULL)
		foreach(cell, objects)
			if (((ObjectAddress *) lfirst(cell))->classId != ExtensionRelationId)
				objects = foreach_delete_current(objects, cell);
	return objects;
}

/* Call this once the statement has been recorded. */
void
tm_check_for_twin(TmStatement *statement)
{
	const char *sql = statement->table_sql != NULL ? statement->table_sql : statement->sql;
	List	   *objects;

	if (tm_twin_version() == PG_MAJORVERSION_NUM)
		return;
	/* Version 15 cannot print the tree of every statement, and no pattern needs it there. */
	refuse_lacked("SELECT tidemark.lacked_syntax($1, $2)", 2, (TmArgument[]) {
		{TEXTOID, CStringGetTextDatum(tm_spaced_tokens(sql, statement->standard_strings))},
		{TEXTOID, CStringGetTextDatum(PG_MAJORVERSION_NUM > 15 ? nodeToString(tm_parse_with(sql, statement->standard_strings)) : "")},
	});
	objects = objects_of(statement);
	if (objects != NIL)
		refuse_lacked("SELECT tidemark.lacked_object($1, $2, $3)", 3, (TmArgument[]) {
			tm_address_array(objects, true), tm_address_array(objects, false), {TEXTOID, CStringGetTextDatum(sql)},
		});
	if (tm_is_about_roles(statement->tree))
		refuse_lacked("SELECT tidemark.lacked_membership()", 0, NULL);
}

/* Another database lacks the functions above. */
void
tm_check_elsewhere_for_twin(void)
{
	if (tm_twin_version() != PG_MAJORVERSION_NUM)
		tm_refuse("this statement from another database while the twins have different versions",
				  psprintf("The twin runs PostgreSQL %d.", tm_twin_version()), "Run it in the replicated database.");
}

PG_FUNCTION_INFO_V1(tidemark_share_twin_version);
Datum
tidemark_share_twin_version(PG_FUNCTION_ARGS)
{
	tm_shared->twin_version = PG_GETARG_INT32(0);
	PG_RETURN_VOID();
}
