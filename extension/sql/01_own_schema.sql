
-- Any role that may create schemas could have made this one first. As its owner it could drop our tables, and it could
-- have left functions here for a superuser to call.
DO $$
BEGIN
    IF NOT (SELECT rolsuper FROM pg_catalog.pg_namespace n JOIN pg_catalog.pg_roles r ON r.oid OPERATOR(pg_catalog.=) n.nspowner
             WHERE nspname OPERATOR(pg_catalog.=) 'tidemark') THEN
        RAISE insufficient_privilege USING
            MESSAGE = 'cannot create the extension: the schema "tidemark" exists, and its owner is not a superuser',
            HINT = 'Drop or rename that schema.';
    END IF;
    IF EXISTS (SELECT FROM pg_catalog.pg_depend d, pg_catalog.pg_shdepend o, pg_catalog.pg_roles r
                WHERE d.refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass::pg_catalog.oid
                  AND d.refobjid OPERATOR(pg_catalog.=) 'tidemark'::pg_catalog.regnamespace::pg_catalog.oid
                  AND o.dbid OPERATOR(pg_catalog.=) (SELECT oid FROM pg_catalog.pg_database WHERE datname OPERATOR(pg_catalog.=) pg_catalog.current_database())
                  AND o.classid OPERATOR(pg_catalog.=) d.classid AND o.objid OPERATOR(pg_catalog.=) d.objid
                  AND o.deptype OPERATOR(pg_catalog.=) 'o' AND r.oid OPERATOR(pg_catalog.=) o.refobjid AND NOT r.rolsuper) THEN
        RAISE insufficient_privilege USING
            MESSAGE = 'cannot create the extension: the schema "tidemark" holds an object whose owner is not a superuser',
            HINT = 'Drop or rename that schema.';
    END IF;
END $$;

-- The decoder passes over the changes of a relation whose relrewrite is set, before any output plugin sees them. It takes
-- that for the transient copy that a rewrite makes, and nothing else in PostgreSQL acts on the column. pg_upgrade does
-- not keep it, so an agent calls this again when it starts.
--
-- pg_stats would show pg_read_all_data samples of what our tables hold, such as rows and passwords. So no statistics are kept of
-- any value of variable length, but for keys and the few words by which our queries choose rows.
CREATE FUNCTION tidemark.hide_own_tables() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_class SET relrewrite = oid
     WHERE relrewrite = 0 AND oid IN (
        SELECT unnest(ARRAY[oid, reltoastrelid]) FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace AND relkind = 'r');
    WITH hidden AS (
        UPDATE pg_attribute SET attstattarget = 0 FROM pg_class c
         WHERE c.oid = attrelid AND relnamespace = 'tidemark'::regnamespace AND relkind = 'r' AND attlen = -1 AND attstattarget IS DISTINCT FROM 0
           AND NOT attisdropped AND attname <> ALL ('{kind,state}') AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND attnum = ANY (indkey))
        RETURNING attrelid, attnum)
    DELETE FROM pg_statistic USING hidden WHERE (starelid, staattnum) = (attrelid, attnum);
$$;
REVOKE ALL ON FUNCTION tidemark.hide_own_tables FROM PUBLIC;
