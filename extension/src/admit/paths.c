/*
 * paths.c
 *		Keeps the trials of a large transaction from filling the memory.
 *
 * For each row, a function runs under the writer's search path, and then in our trial
 * under the owner's.  At each change of the path PL/pgSQL prepares its expressions again,
 * and it keeps every copy until the transaction ends: some kilobytes for each row.
 *
 * Once that memory has grown, we ask whether the path matters at all.  If each word in the
 * code means the same under both paths, the trials run under the writer's from then on,
 * still with the owner's rights and other settings.  If we cannot tell, they go on as
 * before, and the transaction is refused at a bound.
 */
#include "postgres.h"

#include "catalog/namespace.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "storage/proc.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/hsearch.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"

#include "admit/admit.h"
#include "gate/gate.h"
#include "image/image.h"

#define TRIALS_PER_LOOK	256
#define NOTABLE_BYTES	(4 * 1024 * 1024)
#define MAX_MEGABYTES	256

/*
 * Gives a reason why the paths $3 and $4 might differ for the code of the table $1, whose values have the types $2, or NULL.
 *
 * A word that follows a dot is not looked up in the path.  An extension's overload of a function or an operator cannot be
 * chosen unless its type is at hand.  Code that builds names, or that reaches more code through a view, a policy or a domain
 * of its own choice, is not judged.
 */
static const char *const difference_sql =
"WITH index_needs AS (SELECT refclassid, refobjid FROM pg_depend JOIN pg_index ON classid = 'pg_class'::regclass AND objid = indexrelid WHERE indrelid = $1),"
" types AS (SELECT unnest($2) AS oid UNION SELECT refobjid FROM index_needs WHERE refclassid = 'pg_type'::regclass),"
" domains AS (WITH RECURSIVE d AS (TABLE types UNION SELECT typbasetype FROM d JOIN pg_type USING (oid)) TABLE d),"
" needs AS (TABLE index_needs UNION SELECT refclassid, refobjid FROM domains JOIN pg_constraint c ON contypid = nullif(domains.oid, 0)"
"     JOIN pg_depend ON classid = 'pg_constraint'::regclass AND objid = c.oid),"
" bodies AS MATERIALIZED (SELECT DISTINCT language, body FROM needs LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid),"
"     tidemark.bodies_reached(coalesce(oprcode::oid, refobjid))"
"     WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND language NOT IN ('c', 'internal')),"
" words AS MATERIALIZED (SELECT word::name, bool_and(found[1] = '.') AS is_qualified,"
"     bool_or(found[1] <> '' OR body ~ '[.][[:space:]/-]') AS may_be_qualified FROM bodies,"
"     regexp_matches(body, '([.]*)(\"([^\"]+)\"|[[:alnum:]_$]+)', 'g') found, coalesce(found[3], lower(found[2])) word GROUP BY 1),"
" absent AS MATERIALIZED (SELECT ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384 AND typtype = 'b' AND typcategory <> 'A'"
"     EXCEPT TABLE domains EXCEPT SELECT oid FROM pg_type JOIN words ON typname = word) AS types),"
" meanings (name, schema) AS ("
"     SELECT word, schema FROM words, LATERAL ("
"         SELECT pronamespace FROM pg_proc, absent WHERE proname = word AND NOT proargtypes::oid[] && types"
"         UNION SELECT typnamespace FROM pg_type WHERE typname = word UNION SELECT relnamespace FROM pg_class WHERE relname = word"
"         UNION SELECT collnamespace FROM pg_collation WHERE collname = word UNION SELECT cfgnamespace FROM pg_ts_config WHERE cfgname = word"
"         UNION SELECT dictnamespace FROM pg_ts_dict WHERE dictname = word) each (schema) WHERE NOT is_qualified"
"     UNION SELECT oprname, oprnamespace FROM pg_operator, bodies, absent WHERE strpos(replace(body, '!=', '<>') || ' = <= >= <> !~~* !~*', oprname) > 0"
"         AND NOT ARRAY[oprleft, oprright] && types)"
" SELECT min(reason) FROM ("
"     SELECT language::text FROM bodies WHERE language NOT IN ('sql', 'plpgsql') OR body ~* 'u&[\"'']|\"\"'"
"     UNION ALL SELECT word FROM words WHERE word ~ '^(execute|current_schemas?|search_path|(to_)?reg(class|type|proc|procedure|oper|operator|config|dictionary|collation)"
"|pg_get_.*|pg_.*_is_visible|pg_typeof|format_type|.*_to_xml.*|ts_stat|ts_rewrite)$'"
"     UNION ALL SELECT word FROM words JOIN pg_class ON relname = word WHERE oid >= 16384 AND (relkind = 'v' OR relrowsecurity)"
"         AND (may_be_qualified OR relnamespace = ANY ($3 || $4))"
"     UNION ALL SELECT word FROM words JOIN pg_type ON typname = word WHERE oid >= 16384 AND typtype = 'd'"
"         AND (may_be_qualified OR typnamespace = ANY ($3 || $4)) AND oid NOT IN (TABLE domains)"
"     UNION ALL SELECT name FROM meanings GROUP BY name"
"         HAVING array_agg(schema ORDER BY array_position($3, schema)) FILTER (WHERE schema = ANY ($3))"
"         IS DISTINCT FROM array_agg(schema ORDER BY array_position($4, schema)) FILTER (WHERE schema = ANY ($4))) reasons (reason)";

/* What we have found out about one table. */
typedef struct Verdict
{
	Oid			relid;
	TmLayout   *layout;			/* which is another once the table has changed */
	uint64		changes;		/* of the catalogs, by then */
	Oid			writer;
	List	   *schemas;		/* of the writer's path */
	char	   *path;			/* the same as a setting, or NULL if the path matters */
} Verdict;

static uint64 changes;

/* Of one transaction. */
static LocalTransactionId transaction;
static uint64 trials;
static Size kept_bytes;
static HTAB *verdicts;

static void
count_change(Datum arg, int cache, uint32 hash)
{
	changes++;
}

static void
watch_catalogs(void)
{
	static const int caches[] = {PROCOID, TYPEOID, OPEROID, NAMESPACEOID, COLLOID, TSCONFIGOID, TSDICTOID};

	if (changes > 0)
		return;
	changes++;
	for (int i = 0; i < lengthof(caches); i++)
		CacheRegisterSyscacheCallback(caches[i], count_change, (Datum) 0);
}

/* PL/pgSQL keeps its prepared expressions in an executor's state that belongs to the transaction itself. */
static Size
memory_of_expressions(void)
{
	Size		bytes = 0;

	for (MemoryContext child = TopTransactionContext->firstchild; child != NULL; child = child->nextchild)
		if (strcmp(child->name, "ExecutorState") == 0)
			bytes += MemoryContextMemAllocated(child, false);
	return bytes;
}

static TmArgument
oid_array(List *oids)
{
	ArrayBuildState *array = initArrayResult(OIDOID, CurrentMemoryContext, false);
	ListCell   *cell;

	foreach(cell, oids)
		accumArrayResult(array, ObjectIdGetDatum(lfirst_oid(cell)), false, OIDOID, CurrentMemoryContext);
	return (TmArgument) {OIDARRAYOID, makeArrayResult(array, CurrentMemoryContext)};
}

/* The schemas that a trial searches if it is lent this path, which may be NULL. */
static TmArgument
searched_with(Relation rel, const char *path)
{
	int			gate = tm_enter_code_of(rel);
	List	   *schemas;

	if (path != NULL)
		(void) set_config_option("search_path", path, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
	schemas = fetch_search_path(true);
	tm_gate_leave(gate);
	return oid_array(schemas);
}

static bool
path_matters(Relation rel, const char *path)
{
	TmLayout   *layout = tm_require_layout(rel);
	List	   *types = NIL;
	TmArgument	args[4] = {{OIDOID, ObjectIdGetDatum(RelationGetRelid(rel))}};

	for (int i = 0; i < layout->ncolumns; i++)
		types = list_concat_unique_oid(types, tm_types_within(layout->columns[i].type));
	args[1] = oid_array(types);
	args[2] = searched_with(rel, NULL);
	args[3] = searched_with(rel, path);
	return tm_stores_names(RelationGetRelid(rel)) || tm_query(difference_sql, true, lengthof(args), args) != 0;
}

/* A setting that gives these schemas for any role, as "$user" would not. */
static char *
as_setting(List *schemas)
{
	StringInfo	path = makeStringInfo();
	ListCell   *cell;

	foreach(cell, schemas)
	{
		char	   *name = get_namespace_name_or_temp(lfirst_oid(cell));

		if (name != NULL)
			appendStringInfo(path, "%s%s", path->len > 0 ? ", " : "", quote_identifier(name));
	}
	return path->data;
}

/* The writer's path, if it will do for the table's code, or else NULL. */
static const char *
equivalent_path(Relation rel)
{
	HASHCTL		by_relid = {.keysize = sizeof(Oid),.entrysize = sizeof(Verdict),.hcxt = TopTransactionContext};
	Verdict		now = {RelationGetRelid(rel), tm_layout(rel), 0, GetUserId(), fetch_search_path(false)};
	Verdict    *known;
	MemoryContext caller;

	watch_catalogs();
	now.changes = changes;
	if (verdicts == NULL)
		verdicts = hash_create("tidemark search paths", 16, &by_relid, HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
	known = hash_search(verdicts, &now.relid, HASH_FIND, NULL);
	if (known != NULL && known->layout == now.layout && known->changes == now.changes && known->writer == now.writer && equal(known->schemas, now.schemas))
		return known->path;

	now.path = as_setting(now.schemas);
	if (path_matters(rel, now.path))
		now.path = NULL;
	if (known != NULL)
		list_free(known->schemas);
	if (known != NULL && known->path != NULL)
		pfree(known->path);
	caller = MemoryContextSwitchTo(TopTransactionContext);
	now.schemas = list_copy(now.schemas);
	now.path = now.path != NULL ? pstrdup(now.path) : NULL;
	MemoryContextSwitchTo(caller);
	*(Verdict *) hash_search(verdicts, &now.relid, HASH_ENTER, NULL) = now;
	return now.path;
}

/* Call this before each trial of a table's code, with the writer's settings in force.  The result is for tm_lend_path. */
const char *
tm_path_for_trial(Relation rel)
{
	Size		before;

	if (transaction != tm_local_xid(MyProc))
	{
		transaction = tm_local_xid(MyProc);
		trials = kept_bytes = 0;
		verdicts = NULL;
	}
	before = kept_bytes;
	if (++trials % TRIALS_PER_LOOK == 0)
		kept_bytes = memory_of_expressions();
	if (before > 0 && kept_bytes > before && kept_bytes > MAX_MEGABYTES * (Size) 1024 * 1024)
		tm_refuse(psprintf("so many rows of \"%s\" in one transaction", RelationGetRelationName(rel)),
				  psprintf("A function in one of its indexes or domains is tried under the search path of the table's owner too, and that has taken %d MB of memory.",
						   MAX_MEGABYTES),
				  "Give the function a SET search_path, or use smaller transactions.");
	return kept_bytes > NOTABLE_BYTES ? equivalent_path(rel) : NULL;
}
