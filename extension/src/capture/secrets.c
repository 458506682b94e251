/*
 * secrets.c
 *		Gives the form of a statement that anybody may read.
 *
 * Auditors read history and the archive, and a statement's text is also quoted
 * in logs and reports.  PostgreSQL does not say which values are secret, and no
 * list of names can know them all.  So the open form lacks every value of the
 * three kinds that may be: a password, the option of a foreign object, and a
 * custom setting.  The whole statement travels beside it, and the standby's agent
 * seals that with the node's key.
 *
 * The open form is still a statement, which a restore without the key runs.  An
 * option keeps its name there, since later statements may set or drop it.  A
 * setting gets its default, since an application would take a placeholder for its key.
 */
#include "postgres.h"

#include "common/keywords.h"
#include "parser/parser.h"
#include "parser/scanner.h"
#include "utils/builtins.h"
#include "utils/formatting.h"

#include "capture/capture.h"
#include "ddl/ddl.h"
#include "gate/gate.h"

PG_FUNCTION_INFO_V1(tidemark_without_secrets);

/* The header that names the tokens is not installed, but scanner.h promises these numbers. */
enum
{
	TOKEN_END = 0, TOKEN_IDENT = 258, TOKEN_UIDENT, TOKEN_SCONST = 261, TOKEN_USCONST, TOKEN_FIRST_KEYWORD = 275
};

typedef struct Token
{
	int			kind;
	int			at;				/* its offset in the text */
	const char *word;			/* of an identifier or a keyword, and else empty */
} Token;

/* A text that is being copied, with some of its parts replaced. */
typedef struct Edit
{
	const char *sql;
	int			copied;
	StringInfoData result;
} Edit;

/* The last token is TOKEN_END.  Whoever looks past a token has seen that it is not that one. */
static Token *
tokens_of(const char *sql, bool standard_strings)
{
	core_yy_extra_type state;
	core_yyscan_t scanner = scanner_init(sql, &state, &ScanKeywords, ScanKeywordTokens);
	int			room = 64;
	Token	   *tokens = palloc(room * sizeof(Token));

	state.standard_conforming_strings = standard_strings;
	state.backslash_quote = BACKSLASH_QUOTE_ON;
	state.escape_string_warning = false;
	for (int i = 0;; i++)
	{
		core_YYSTYPE value;
		YYLTYPE		at;
		int			kind = core_yylex(&value, &at, scanner);

		if (i == room)
			tokens = repalloc(tokens, (room *= 2) * sizeof(Token));
		tokens[i] = (Token) {kind, kind == TOKEN_END ? strlen(sql) : at,
			kind >= TOKEN_FIRST_KEYWORD ? value.keyword : kind == TOKEN_IDENT || kind == TOKEN_UIDENT ? value.str : ""};
		if (kind == TOKEN_END)
			break;
	}
	scanner_finish(scanner);
	return tokens;
}

static bool
is_keyword(const Token *token, const char *word)
{
	return token->kind >= TOKEN_FIRST_KEYWORD && strcmp(token->word, word) == 0;
}

static bool
is_string(const Token *token)
{
	return token->kind == TOKEN_SCONST || token->kind == TOKEN_USCONST;
}

/* What follows a name or a constant.  One in the form U&'...' may go on with its escape character. */
static const Token *
after(const Token *token)
{
	if (token->kind == TOKEN_END)
		return token;
	return (token->kind == TOKEN_UIDENT || token->kind == TOKEN_USCONST) && is_keyword(token + 1, "uescape") ? token + 3 : token + 1;
}

static void
replace(Edit *edit, const Token *first, const Token *next, const char *text)
{
	appendBinaryStringInfo(&edit->result, edit->sql + edit->copied, first->at - edit->copied);
	appendStringInfoString(&edit->result, text);
	edit->copied = next->at;
}

/* Goes through the list after OPTIONS.  It stops at anything else, such as the columns of a table of that name. */
static void
hide_options(Edit *edit, const Token *token)
{
	if (token->kind != '(')
		return;
	do
	{
		bool		drops = is_keyword(++token, "drop") && !is_string(token + 1);

		if (drops || ((is_keyword(token, "add") || is_keyword(token, "set")) && !is_string(token + 1)))
			token++;
		if (token->word[0] == '\0')
			return;
		token = after(token);
		if (is_string(token))
		{
			replace(edit, token, after(token), "'" TM_SEALED_VALUE "'");
			token = after(token);
		}
	} while (token->kind == ',');
}

/* Goes through what follows SET.  In the form U&"..." an escape could stand for a dot, so such a name counts as a custom one. */
static void
hide_setting(Edit *edit, const Token *token)
{
	StringInfo	name = makeStringInfo();
	bool		escaped = false;
	const Token *first;

	for (;; token++)
	{
		appendStringInfoString(name, token->word);
		escaped |= token->kind == TOKEN_UIDENT;
		if ((token = after(token))->kind != '.')
			break;
		appendStringInfoChar(name, '.');
	}
	if (!escaped && !tm_is_custom_setting(name->data))
		return;
	first = token;
	if (is_keyword(token, "from"))
		token += 2;
	else if ((is_keyword(token, "to") || token->kind == '=') && !is_keyword(token + 1, "default"))
		do
			token = after(token[1].kind == '-' || token[1].kind == '+' ? token + 2 : token + 1);
		while (token->kind == ',');
	else
		return;
	replace(edit, first, token, " TO DEFAULT /* " TM_SEALED_VALUE " */ ");
}

/* Is it a setting of an application or of an extension, other than ours? */
bool
tm_is_custom_setting(const char *name)
{
	return name != NULL && strchr(name, '.') != NULL && pg_strncasecmp(name, "tidemark.", 9) != 0;
}

static bool
has_custom_setting(Node *tree)
{
	ListCell   *cell;

	foreach(cell, tm_set_clauses(tree))
		if (tm_is_custom_setting(lfirst_node(VariableSetStmt, cell)->name))
			return true;
	return false;
}

static bool
may_have_options(Node *tree, const char *sql)
{
	switch (nodeTag(tree))
	{
		case T_CreateFdwStmt:
		case T_AlterFdwStmt:
		case T_CreateForeignServerStmt:
		case T_AlterForeignServerStmt:
		case T_CreateUserMappingStmt:
		case T_AlterUserMappingStmt:
		case T_CreateForeignTableStmt:
		case T_CreateStmt:
		case T_AlterTableStmt:
			return strstr(asc_tolower(sql, strlen(sql)), "options") != NULL;
		default:
			return false;
	}
}

/* False if the statement is sure to have neither an option nor a custom setting. */
bool
tm_may_have_secret_values(Node *tree, const char *sql)
{
	return has_custom_setting(tree) || may_have_options(tree, sql);
}

/* Takes the values of options and of custom settings out of a text that tm_may_have_secret_values has been true of. */
char *
tm_hide_secret_values(const char *sql, bool standard_strings)
{
	Edit		edit = {sql};
	bool		in_body = false;

	initStringInfo(&edit.result);
	for (const Token *token = tokens_of(sql, standard_strings); token->kind != TOKEN_END; token++)
	{
		/* There SET belongs to an UPDATE. */
		in_body |= is_keyword(token, "begin") && is_keyword(token + 1, "atomic");
		if (in_body || token->at < edit.copied)
			continue;
		if (is_keyword(token, "options"))
			hide_options(&edit, token + 1);
		else if (is_keyword(token, "set"))
			hide_setting(&edit, token + 1);
	}
	appendStringInfoString(&edit.result, sql + edit.copied);
	return edit.result.data;
}

/* The statement with another clause for its password, or NULL if it has none.  The text began at "location" when it was parsed. */
char *
tm_with_password(Node *tree, const char *sql, int location, const char *clause)
{
	List	   *options = NIL;
	ListCell   *cell;

	if (IsA(tree, CreateRoleStmt))
		options = ((CreateRoleStmt *) tree)->options;
	else if (IsA(tree, AlterRoleStmt))
		options = ((AlterRoleStmt *) tree)->options;
	foreach(cell, options)
	{
		DefElem    *option = lfirst(cell);
		ListCell   *next = lnext(options, cell);

		if (strcmp(option->defname, "password") == 0)
			return psprintf("%.*s%s %s", option->location - location, sql, clause,
							next ? sql + lfirst_node(DefElem, next)->location - location : "");
	}
	return NULL;
}

/* For statements that the primary did not log: those of a dump, and an operator's replacements. */
Datum
tidemark_without_secrets(PG_FUNCTION_ARGS)
{
	char	   *sql = text_to_cstring(PG_GETARG_TEXT_PP(0));
	bool		standard_strings = PG_GETARG_BOOL(1);
	ListCell   *cell;

	foreach(cell, tm_parse_with(sql, standard_strings))
	{
		Node	   *tree = lfirst_node(RawStmt, cell)->stmt;
		char	   *without_password = tm_with_password(tree, sql, 0, "PASSWORD NULL");

		if (without_password != NULL)
			PG_RETURN_TEXT_P(cstring_to_text(without_password));
		if (tm_may_have_secret_values(tree, sql))
			PG_RETURN_TEXT_P(cstring_to_text(tm_hide_secret_values(sql, standard_strings)));
	}
	PG_RETURN_DATUM(PG_GETARG_DATUM(0));
}
