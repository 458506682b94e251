/*
 * libraries.c
 *		Tells which types of an extension could run a query as they read a value.
 *
 * The primary reads each value of such a type back, to see whether it does: see
 * admit/lookups.c.  That would be a waste for the many types that cannot.  A
 * library can run a query only through the server's functions, and the names of
 * those that it uses are in its file.
 */
#include "postgres.h"

#include <dlfcn.h>

#include "catalog/dependency.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "commands/extension.h"
#include "storage/fd.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/syscache.h"

#include "image/image.h"

/* The addresses of the libraries that this session has looked into.  None is ever unloaded. */
static List *querying;
static List *harmless;

/* A file that cannot be read is taken to have it. */
static bool
file_has(const char *path, const char *word)
{
	FILE	   *file = AllocateFile(path, PG_BINARY_R);
	StringInfoData content;
	char		piece[BLCKSZ];
	size_t		length;
	bool		found;

	if (file == NULL)
		return true;
	initStringInfo(&content);
	while ((length = fread(piece, 1, sizeof(piece), file)) > 0)
		appendBinaryStringInfo(&content, piece, length);
	found = ferror(file) || memmem(content.data, content.len, word, strlen(word)) != NULL;
	FreeFile(file);
	pfree(content.data);
	return found;
}

static bool
library_may_query(void *function)
{
	Dl_info		library;

	if (dladdr(function, &library) == 0)
		return true;
	if (!list_member_ptr(querying, library.dli_fbase) && !list_member_ptr(harmless, library.dli_fbase))
	{
		List	  **verdict = file_has(library.dli_fname, "SPI_connect") ? &querying : &harmless;
		MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);

		*verdict = lappend(*verdict, library.dli_fbase);
		MemoryContextSwitchTo(caller);
	}
	return list_member_ptr(querying, library.dli_fbase);
}

/* PostGIS's values are read without their reference systems: see geography.c. */
bool
tm_is_of_postgis(Oid type)
{
	Oid			extension = getExtensionOfObject(TypeRelationId, type);

	return OidIsValid(extension) && extension == get_extension_oid("postgis", true);
}

/* For a base type. */
bool
tm_input_may_query(Oid type)
{
	Oid			function;
	Oid			parameter;
	HeapTuple	input;
	bool		is_built_in;
	Datum		library;
	char	   *symbol;

	getTypeInputInfo(type, &function, &parameter);
	input = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
	library = SysCacheGetAttr(PROCOID, input, Anum_pg_proc_probin, &is_built_in);
	if (is_built_in || tm_is_of_postgis(type))
		return false;
	symbol = TextDatumGetCString(SysCacheGetAttr(PROCOID, input, Anum_pg_proc_prosrc, &is_built_in));
	return library_may_query(load_external_function(TextDatumGetCString(library), symbol, true, NULL));
}
