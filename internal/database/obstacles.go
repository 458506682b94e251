package database

// StraysSQL names a few of the tables and sequences that should be replicated and have no identity, in an array.
//
// tidemark.untracked() looks up every relation, each under a snapshot of its own. So it is asked only to confirm what one snapshot
// has shown, which keeps this quick, and never blames a table that is being dropped.
const StraysSQL = `ARRAY(
    WITH unknown AS MATERIALIZED (
        SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, tidemark.node
        WHERE c.relkind IN ('r', 'S') AND c.relpersistence = 'p' AND n.nspname !~ '^pg_'
          AND n.nspname <> ALL (excluded_schemas || '{information_schema,tidemark}')
          AND NOT EXISTS (SELECT FROM tidemark.tables t WHERE t.relid = c.oid))
    SELECT oid::regclass::text FROM unknown WHERE oid = ANY (ARRAY(SELECT tidemark.untracked())) ORDER BY 1 LIMIT 3)`
