package schema

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// catalogStatements gives the functions that were added to pg_catalog, and those of its text search objects that are not as initdb
// makes them. Each statement is harmless where it has run before, since a copy does not empty pg_catalog.
//
// initdb gives each language a stemmer, with stop words for some, and a configuration that sends six kinds of word to a stemmer
// and thirteen other kinds of token to "simple".
const catalogStatements = `
	WITH mappings AS (
		SELECT c.oid, cfgname, t.alias, (
			SELECT string_agg(mapdict::regdictionary::text, ', ' ORDER BY mapseqno) FROM pg_ts_config_map WHERE (mapcfg, maptokentype) = (c.oid, t.tokid)) AS has,
		       CASE WHEN t.alias IN ('blank', 'tag', 'protocol', 'entity') THEN NULL
		            WHEN cfgname = 'simple' OR t.alias NOT IN ('asciiword', 'asciihword', 'hword_asciipart', 'word', 'hword', 'hword_part') THEN 'simple'
		            WHEN cfgname IN ('hindi', 'russian') AND t.alias ~ 'ascii' THEN 'english_stem'
		            ELSE cfgname || '_stem' END AS had
		FROM pg_ts_config c, ts_token_type(cfgparser) t WHERE c.oid < 16384
	), dictionaries AS (
		SELECT oid, dictname, dictinitoption AS has, CASE WHEN dictname <> 'simple' THEN format('language = %L', language) || CASE WHEN language = ANY (
			'{danish,dutch,english,finnish,french,german,hungarian,italian,nepali,norwegian,portuguese,russian,spanish,swedish,turkish}')
			THEN format(', stopwords = %L', language) ELSE '' END END AS had
		FROM pg_ts_dict, replace(dictname, '_stem', '') language WHERE oid < 16384)
	SELECT kind, name, sql, oid FROM (
		SELECT 1, oid, 'CATALOG DICTIONARY', dictname::text,
		       format('ALTER TEXT SEARCH DICTIONARY pg_catalog.%I (%s);', dictname, concat_ws(', ', 'language, stopwords, accept', has))
		FROM dictionaries WHERE has IS DISTINCT FROM had
		UNION ALL
		SELECT 2, oid, 'CATALOG MAPPING', cfgname || ' ' || alias,
		       format('ALTER TEXT SEARCH CONFIGURATION pg_catalog.%I %s;', cfgname,
		              coalesce('ALTER MAPPING FOR ' || quote_ident(alias) || ' WITH ' || has, 'DROP MAPPING IF EXISTS FOR ' || quote_ident(alias)))
		FROM mappings WHERE has IS DISTINCT FROM had
		UNION ALL
		SELECT 3, oid, 'CATALOG FUNCTION', oid::regprocedure::text,
		       format('%1$s; ALTER ROUTINE %2$s OWNER TO %3$s; COMMENT ON ROUTINE %2$s IS %4$L;',
		              pg_get_functiondef(oid), oid::regprocedure, proowner::regrole, obj_description(oid, 'pg_proc'))
		FROM pg_proc p WHERE oid >= 16384 AND pronamespace = 'pg_catalog'::regnamespace AND prokind <> 'a'
		  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (p.tableoid, p.oid) AND deptype IN ('e', 'i'))
	) statements (rank, oid, kind, name, sql) ORDER BY rank, oid, name`

// keepCatalog adds what was done to pg_catalog before "tidemark init", which pg_dump leaves out. It comes after the extensions, and
// before all else that could use it. database.Obstacles refuses what would need a later place.
func keepCatalog(ctx context.Context, q database.Querier, dump *script) error {
	rows, _ := q.Query(ctx, catalogStatements)
	added, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*wire.CopyStep, error) {
		step, function := &wire.CopyStep{}, address{class: pgProc}
		err := row.Scan(&step.Kind, &step.Name, &step.Sql, &function.oid)
		if step.Kind == "CATALOG FUNCTION" {
			dump.of[function] = step
		}
		return step, err
	})
	dump.steps = slices.Insert(dump.steps, afterExtensions(dump.steps), added...)
	return err
}
