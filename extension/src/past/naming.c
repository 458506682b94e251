/*
 * naming.c
 *		Keeps the names in a call of tidemark.at() current.
 *
 * The call names its table by a row type, as in NULL::accounts.  PostgreSQL
 * looks up a type without a lock, and does not parse a prepared statement again
 * when another table or column takes the name.  So a statement could answer
 * from the name's former owner, at a sync point after the name had passed on.
 *
 * After parse analysis we therefore do what PostgreSQL does for a table in FROM:
 *
 * 1. Lock the table, so that it and its columns keep their names.
 * 2. Check that the names still mean what the parser found.  It is too late to
 *	  parse again, so a statement that has lost this race is refused.
 * 3. List the table in the query's range table.  The plan cache then locks it
 *	  before each execution, and parses the statement again if it has changed.
 *
 * No lock of a reader keeps a schema's name, so the read itself checks that.
 * A call that is handed its type has no name to check: see bound.c.
 */
#include "postgres.h"

#include <ctype.h>

#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/pg_attribute.h"
#include "catalog/pg_class.h"
#include "common/keywords.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "parser/analyze.h"
#include "parser/scanner.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/hsearch.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#include "past/past.h"

/* Enough for ")::database.schema.table)", with parentheses to spare. */
#define MAX_CAST_TOKENS 32

typedef struct Analysis
{
	const char *text;
	Query	   *query;
	List	   *calls_in_from;
	List	   *tables;
} Analysis;

/* What a table's schema was called when this session last parsed a read of the table. */
typedef struct ParsedSchema
{
	Oid			relid;
	NameData	name;
} ParsedSchema;

static post_parse_analyze_hook_type next_post_parse_analyze;
static HTAB *parsed_schemas;

static void
refuse_changed_name(Oid relid)
{
	ereport(ERROR,
			(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
			 errmsg("could not read at a sync point, because a schema change overtook the statement"),
			 errdetail("A name by which it found the table \"%s\", or one of its columns, may mean another by now.", get_rel_name(relid)),
			 errhint("Run the statement again, in a new transaction.")));
}

/* Gives the first tokens at this place in the text, each as the rest of the text from its start. */
static List *
tokens_from(const char *text, int location, int count)
{
	core_yy_extra_type extra;
	core_yyscan_t scanner;
	core_YYSTYPE value;
	YYLTYPE		offset;
	List	   *tokens = NIL;

	if (text == NULL || location < 0 || location >= strlen(text))
		return NIL;
	scanner = scanner_init(text + location, &extra, &ScanKeywords, ScanKeywordTokens);
	extra.escape_string_warning = false;
	while (list_length(tokens) < count && core_yylex(&value, &offset, scanner) != 0)
		tokens = lappend(tokens, unconstify(char *, text) + location + offset);
	scanner_finish(scanner);
	return tokens;
}

static bool
starts_with(const char *token, const char *prefix)
{
	return pg_strncasecmp(token, prefix, strlen(prefix)) == 0;
}

/* The t of NULL::t or CAST(NULL AS t), as it was written.  NULL if the constant came about in another way. */
static char *
written_type(const char *text, Const *constant)
{
	List	   *tokens = tokens_from(text, constant->location, MAX_CAST_TOKENS);
	const char *name = NULL;

	for (int i = 1; i < list_length(tokens) - 1; i++)
	{
		const char *token = list_nth(tokens, i);
		const char *next = list_nth(tokens, i + 1);

		if (name == NULL && (starts_with(token, "::") || starts_with(token, "as")))
			name = next;
		else if (name == NULL && *token != ')')
			return NULL;
		else if (name != NULL && (*next == ',' || *next == ')' || *next == ':'))
			return pnstrdup(name, next - name);
	}
	return NULL;
}

/* A view is bound to its tables for good, and its query is stored, so it must stay as it is. */
static bool
defines_view(Analysis *analysis)
{
	List	   *first = tokens_from(analysis->text, Max(analysis->query->stmt_location, 0), 1);
	const char *rest;

	if (analysis->query->commandType != CMD_SELECT || first == NIL || !starts_with(linitial(first), "create"))
		return false;
	/* An assignment in PL/pgSQL begins with its variable, whose name may go on. */
	rest = (const char *) linitial(first) + strlen("create");
	return !(isalnum((unsigned char) *rest) || *rest == '_' || *rest == '$' || IS_HIGHBIT_SET(*rest));
}

/* Locks the table that a call of at() reads.  InvalidOid for any other expression, and in a view. */
static Oid
lock_table_of(Node *node, Analysis *analysis)
{
	Oid			relid;
	char		kind;

	if (!tm_is_call_of_at(node) || defines_view(analysis))
		return InvalidOid;
	relid = get_typ_typrelid(((FuncExpr *) node)->funcresulttype);
	kind = get_rel_relkind(relid);
	if (kind != RELKIND_RELATION && kind != RELKIND_PARTITIONED_TABLE)
		return InvalidOid;
	LockRelationOid(relid, AccessShareLock);
	return relid;
}

static void
check_table_name(FuncExpr *call, Oid relid, const char *text)
{
	ListCell   *cell;

	foreach(cell, call->args)
	{
		Node	   *argument = lfirst(cell);
		char	   *name;

		if (IsA(argument, NamedArgExpr))
			argument = (Node *) ((NamedArgExpr *) argument)->arg;
		if (exprType(argument) != call->funcresulttype)
			continue;
		name = IsA(argument, Const) ? written_type(text, (Const *) argument) : NULL;
		if (!IsA(argument, Const))
			tm_check_bound_type(relid);
		else if (name != NULL && DatumGetObjectId(DirectFunctionCall1(regtypein, CStringGetDatum(name))) != call->funcresulttype)
			refuse_changed_name(relid);
	}
}

/* A function in FROM has the names that the parser saw, except where the query gave aliases. */
static void
check_column_names(RangeTblEntry *entry, Analysis *analysis)
{
	int			aliases = entry->alias ? list_length(entry->alias->colnames) : 0;
	int			first = 0;
	ListCell   *cell;

	foreach(cell, entry->functions)
	{
		RangeTblFunction *function = lfirst(cell);
		Oid			relid = lock_table_of(function->funcexpr, analysis);

		analysis->calls_in_from = lappend(analysis->calls_in_from, function->funcexpr);
		for (int i = Max(first, aliases); OidIsValid(relid) && i < first + function->funccolcount; i++)
		{
			AttrNumber	owner = get_attnum(relid, strVal(list_nth(entry->eref->colnames, i)));

			if (owner != InvalidAttrNumber && owner != i - first + 1)
				refuse_changed_name(relid);
		}
		first += function->funccolcount;
	}
}

/* Elsewhere the query keeps no names of columns, so none may have changed since the snapshot that it was parsed under. */
static void
check_columns_unchanged(Oid relid)
{
	for (AttrNumber attnum = 1; ActiveSnapshotSet(); attnum++)
	{
		HeapTuple	column = SearchSysCacheCopy2(ATTNUM, ObjectIdGetDatum(relid), Int16GetDatum(attnum));
		TransactionId writer;

		if (column == NULL)
			break;
		writer = HeapTupleHeaderGetXmin(column->t_data);
		if (!TransactionIdIsCurrentTransactionId(writer) && XidInMVCCSnapshot(writer, GetActiveSnapshot()))
			refuse_changed_name(relid);
	}
}

static void
note_schema(Oid relid, const char *schema)
{
	HASHCTL		control = {.keysize = sizeof(Oid),.entrysize = sizeof(ParsedSchema)};
	ParsedSchema *parsed;

	if (parsed_schemas == NULL)
		parsed_schemas = hash_create("tidemark parsed schemas", 16, &control, HASH_ELEM | HASH_BLOBS);
	parsed = hash_search(parsed_schemas, &relid, HASH_ENTER, NULL);
	namestrcpy(&parsed->name, schema);
}

/*
 * Any change to a schema has every statement parsed again before it next runs.
 * So if the schema has another name than at the last parse, this statement was
 * under way when it changed.  A read through a view is refused once, at most.
 */
void
tm_check_schema_name(Oid relid)
{
	ParsedSchema *parsed = parsed_schemas ? hash_search(parsed_schemas, &relid, HASH_FIND, NULL) : NULL;

	if (parsed == NULL || namestrcmp(&parsed->name, get_namespace_name(get_rel_namespace(relid))) == 0)
		return;
	hash_search(parsed_schemas, &relid, HASH_REMOVE, NULL);
	refuse_changed_name(relid);
}

static bool
check_calls(Node *node, Analysis *analysis)
{
	Oid			relid;
	ListCell   *cell;

	if (node == NULL)
		return false;
	if (IsA(node, Query))
	{
		foreach(cell, ((Query *) node)->rtable)
			if (lfirst_node(RangeTblEntry, cell)->rtekind == RTE_FUNCTION)
				check_column_names(lfirst(cell), analysis);
		return query_tree_walker((Query *) node, check_calls, analysis, 0);
	}
	relid = lock_table_of(node, analysis);
	if (OidIsValid(relid))
	{
		char	   *schema = get_namespace_name(get_rel_namespace(relid));

		if (schema == NULL)
			ereport(ERROR,
					(errcode(ERRCODE_UNDEFINED_TABLE),
					 errmsg("cannot read at a sync point, because the table has just been dropped"),
					 errhint("Run the statement again, or use tidemark.rows_at().")));
		check_table_name((FuncExpr *) node, relid, analysis->text);
		if (!list_member_ptr(analysis->calls_in_from, node))
			check_columns_unchanged(relid);
		note_schema(relid, schema);
		analysis->tables = list_append_unique_oid(analysis->tables, relid);
	}
	return expression_tree_walker(node, check_calls, analysis);
}

/*
 * An entry that nothing scans, and that needs no privilege.  Its kind is that of
 * EXCLUDED in ON CONFLICT, for the same reason: the rewriter adds no policies.
 */
static RangeTblEntry *
unscanned_entry(Oid relid)
{
	RangeTblEntry *entry = makeNode(RangeTblEntry);

	entry->rtekind = RTE_RELATION;
	entry->relid = relid;
	entry->relkind = RELKIND_COMPOSITE_TYPE;
	entry->rellockmode = AccessShareLock;
	entry->eref = makeAlias("*AT*", NIL);
	return entry;
}

static void
after_analysis(ParseState *state, Query *query, JumbleState *jumble)
{
	Analysis	analysis = {.text = state->p_sourcetext,.query = query};
	Query	   *inner = query->commandType == CMD_UTILITY ? UtilityContainsQuery(query->utilityStmt) : query;
	ListCell   *cell;

	if (next_post_parse_analyze)
		next_post_parse_analyze(state, query, jumble);
	tm_note_session_start();
	if (inner != NULL)
		tm_note_parsed();
	check_calls((Node *) inner, &analysis);
	foreach(cell, analysis.tables)
		inner->rtable = lappend(inner->rtable, unscanned_entry(lfirst_oid(cell)));
}

void
tm_naming_init(void)
{
	next_post_parse_analyze = post_parse_analyze_hook;
	post_parse_analyze_hook = after_analysis;
}
