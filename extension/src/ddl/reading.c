/*
 * reading.c
 *		Makes the standby read a statement's text as the primary did.
 *
 * A statement is logged with the settings under which it ran.  But it may have
 * been parsed long before: all the statements of one message are parsed at
 * once, and a prepared statement or a function keeps its parse trees.  What a
 * backslash in a string means depends on standard_conforming_strings at that
 * earlier moment, which PostgreSQL does not remember.  So the primary parses
 * the text again, and logs the value that gives the tree which it is running.
 *
 * SET ... FROM CURRENT takes its value from the session.  The standby cannot
 * take on every setting, so it is told the value and puts that in the tree.
 */
#include "postgres.h"

#include "nodes/makefuncs.h"
#include "parser/analyze.h"
#include "parser/parser.h"
#include "utils/guc.h"

#include "ddl/ddl.h"

/* The text has been accepted once, so this does not warn of it or object to a quote in it. */
List *
tm_parse_with(const char *sql, bool standard_strings)
{
	int			level = NewGUCNestLevel();
	List	   *volatile parsed = NIL;

	PG_TRY();
	{
		const char *const settings[][2] = {
			{"standard_conforming_strings", standard_strings ? "on" : "off"},
			{"backslash_quote", "on"},
			{"escape_string_warning", "off"},
			{"client_min_messages", "error"},
		};

		for (int i = 0; i < lengthof(settings); i++)
			(void) set_config_option(settings[i][0], settings[i][1], PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
		parsed = raw_parser(sql, RAW_PARSE_DEFAULT);
	}
	PG_FINALLY();
	{
		AtEOXact_GUC(false, level);
	}
	PG_END_TRY();
	return parsed;
}

/* NULL unless the text is one statement.  The parser holds nothing that an error would have to release. */
static RawStmt *
try_parsing(const char *sql, bool standard_strings)
{
	MemoryContext memory = CurrentMemoryContext;
	List	   *volatile parsed = NIL;

	PG_TRY();
	{
		parsed = tm_parse_with(sql, standard_strings);
	}
	PG_CATCH();
	{
		int			category = ERRCODE_TO_CATEGORY(geterrcode());

		if (category != ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION && category != ERRCODE_DATA_EXCEPTION &&
			category != ERRCODE_FEATURE_NOT_SUPPORTED)
			PG_RE_THROW();
		MemoryContextSwitchTo(memory);
		FlushErrorState();
	}
	PG_END_TRY();
	return list_length(parsed) == 1 ? linitial(parsed) : NULL;
}

/* A materialized view's query has been analysed too, so its constants were read under the settings of that time. */
static bool
gives_tree(const char *sql, bool standard_strings, Node *tree)
{
	RawStmt    *raw = try_parsing(sql, standard_strings);
	ParseState *state;

	if (raw == NULL || nodeTag(raw->stmt) != nodeTag(tree))
		return false;
	if (!IsA(tree, CreateTableAsStmt))
		return equal(raw->stmt, tree);
	state = make_parsestate(NULL);
	state->p_sourcetext = sql;
	return equal(((CreateTableAsStmt *) transformTopLevelStmt(state, raw)->utilityStmt)->into, ((CreateTableAsStmt *) tree)->into);
}

/* The value of standard_conforming_strings under which the statement's text gives its tree. */
bool
tm_has_standard_strings(TmStatement *statement)
{
	Node	   *tree = statement->tree;
	bool		is_view = IsA(tree, CreateTableAsStmt) && ((CreateTableAsStmt *) tree)->objtype == OBJECT_MATVIEW;

	/* The standby does not get the text of these. */
	if (!is_view && (IsA(tree, CreateTableAsStmt) || IsA(tree, ExplainStmt)))
		return standard_conforming_strings;

	/* Without a backslash both values give the same tree, but only this one allows U&'...'. */
	if (!is_view && strchr(statement->sql, '\\') == NULL)
		return true;
	if (gives_tree(statement->sql, standard_conforming_strings, tree))
		return standard_conforming_strings;
	if (!gives_tree(statement->sql, !standard_conforming_strings, tree))
		tm_refuse("a statement that was read under other settings than it runs under",
				  "The standby would read its text in another way.",
				  "Send it by itself, or run it with EXECUTE, once the settings are as it needs them.");
	return !standard_conforming_strings;
}

/* The clauses that give a function, a role or a database a setting, as VariableSetStmt. */
List *
tm_set_clauses(Node *tree)
{
	List	   *options = NIL;
	List	   *clauses = NIL;
	ListCell   *cell;

	if (IsA(tree, CreateFunctionStmt))
		options = ((CreateFunctionStmt *) tree)->options;
	else if (IsA(tree, AlterFunctionStmt))
		options = ((AlterFunctionStmt *) tree)->actions;
	else if (IsA(tree, AlterRoleSetStmt))
		clauses = list_make1(((AlterRoleSetStmt *) tree)->setstmt);
	else if (IsA(tree, AlterDatabaseSetStmt))
		clauses = list_make1(((AlterDatabaseSetStmt *) tree)->setstmt);
	foreach(cell, options)
		if (strcmp(lfirst_node(DefElem, cell)->defname, "set") == 0)
			clauses = lappend(clauses, lfirst_node(DefElem, cell)->arg);
	return clauses;
}

/* Those of them that say FROM CURRENT. */
List *
tm_clauses_from_current(Node *tree)
{
	List	   *clauses = tm_set_clauses(tree);
	ListCell   *cell;

	foreach(cell, clauses)
		if (lfirst_node(VariableSetStmt, cell)->kind != VAR_SET_CURRENT)
			clauses = foreach_delete_current(clauses, cell);
	return clauses;
}

/* The value poses as a number, whose text PostgreSQL takes as it is.  It would quote a string that is meant as a whole list. */
void
tm_give_value(VariableSetStmt *clause, char *value)
{
	A_Const    *constant = makeNode(A_Const);

	constant->val.fval = *makeFloat(value);
	constant->location = -1;
	clause->kind = VAR_SET_VALUE;
	clause->args = list_make1(constant);
}
