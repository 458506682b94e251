/*
 * bodies.c
 *		Tells from its words whether a body in SQL or PL/pgSQL may read a table.
 *
 * The catalogs do not say, so this errs towards yes.  But a wrong yes makes the
 * standby store a table's rows one by one.  So the words in comments do not count,
 * and nor does the FROM in extract(year FROM t) and its like.
 */
#include "postgres.h"

#include "common/keywords.h"
#include "parser/scanner.h"
#include "utils/builtins.h"
#include "utils/formatting.h"

#include "ddl/ddl.h"

/* parser/scanner.h promises these numbers. */
#define STRING_TOKEN			261
#define UNICODE_STRING_TOKEN	262
#define LAST_FIXED_TOKEN		274

static bool
is_one_of(const char *word, const char *words)
{
	return strstr(words, psprintf(" %s ", word)) != NULL;
}

/* A function such as query_to_xml takes a query as a string. */
static bool
may_be_a_query(const char *string)
{
	char	   *words = asc_tolower(string, strlen(string));

	return (strstr(words, "select") != NULL && strstr(words, "from") != NULL) || strstr(words, "table") != NULL;
}

static bool
has_reading_word(const char *body)
{
	core_yy_extra_type state;
	core_yyscan_t scanner = scanner_init(body, &state, &ScanKeywords, ScanKeywordTokens);
	List	   *openers = list_make1("");	/* the keyword before each open parenthesis, innermost last */
	const char *before[] = {"", ""};
	core_YYSTYPE value;
	YYLTYPE		location;
	int			token;

	state.escape_string_warning = false;
	while ((token = core_yylex(&value, &location, scanner)) != 0)
	{
		const char *word = token > LAST_FIXED_TOKEN ? value.keyword : "";
		bool		compares = strcmp(before[0], "distinct") == 0 && is_one_of(before[1], " is not ");

		if (is_one_of(word, " table execute ") || token == UNICODE_STRING_TOKEN || (token == STRING_TOKEN && may_be_a_query(value.str)) ||
			(strcmp(word, "from") == 0 && !compares && !is_one_of(llast(openers), " extract overlay substring trim ")))
			return true;
		if (token == '(')
			openers = lappend(openers, (char *) before[0]);
		else if (token == ')' && list_length(openers) > 1)
			openers = list_delete_last(openers);
		before[1] = before[0];
		before[0] = word;
	}
	return false;
}

PG_FUNCTION_INFO_V1(tidemark_body_may_read);
Datum
tidemark_body_may_read(PG_FUNCTION_ARGS)
{
	MemoryContext memory = CurrentMemoryContext;
	char	   *body = text_to_cstring(PG_GETARG_TEXT_PP(0));
	volatile bool may_read = true;

	PG_TRY();
	{
		/* Where such a string ends depends on a setting. */
		may_read = has_reading_word(body) || (strstr(body, "\\'") != NULL && strstr(asc_tolower(body, strlen(body)), "from") != NULL);
	}
	PG_CATCH();
	{
		if (ERRCODE_TO_CATEGORY(geterrcode()) == ERRCODE_OPERATOR_INTERVENTION)
			PG_RE_THROW();
		MemoryContextSwitchTo(memory);
		FlushErrorState();
	}
	PG_END_TRY();
	PG_RETURN_BOOL(may_read);
}
