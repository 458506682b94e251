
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
END $$;
