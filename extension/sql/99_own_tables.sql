
-- Our tables and other consumers of the log: see src/commit/own_tables.c. This comes last, after every table.

CREATE FUNCTION tidemark.may_publish(relid oid) RETURNS boolean
    LANGUAGE c STRICT STABLE PARALLEL SAFE AS 'MODULE_PATHNAME', 'tm_may_publish';

-- The decoder passes over the changes of a relation whose relrewrite is set, before any output plugin sees them. It takes
-- that for the transient copy that a rewrite makes, and nothing else in PostgreSQL acts on the column. pg_upgrade does
-- not keep it, so an agent calls this again when it starts.
CREATE FUNCTION tidemark.hide_own_tables() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_class SET relrewrite = oid
     WHERE relrewrite = 0 AND oid IN (
        SELECT unnest(ARRAY[oid, reltoastrelid]) FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace AND relkind = 'r');
$$;
REVOKE ALL ON FUNCTION tidemark.hide_own_tables FROM PUBLIC;

SELECT tidemark.hide_own_tables();
