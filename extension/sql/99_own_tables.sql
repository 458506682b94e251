
-- Our tables and other consumers of the log: see src/commit/own_tables.c. This comes last, after every table.

-- The planner puts this in the place of pg_get_publication_tables in a select list. It leaves out our tables.
CREATE FUNCTION tidemark.published_tables(publications text[]) RETURNS SETOF record
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_published_tables';
GRANT EXECUTE ON FUNCTION tidemark.published_tables TO PUBLIC; -- whatever the default privileges are

SELECT tidemark.hide_own_tables();

-- ALTER DEFAULT PRIVILEGES applies to an extension's objects too. A rule that was meant for an application's own would
-- let it void a lease, or put a trigger on a table that the keeper writes as a superuser. So take back what such rules gave.
DO $$
DECLARE
    revocation text;
BEGIN
    FOR revocation IN
        SELECT DISTINCT format('REVOKE %s %s FROM %s', CASE WHEN given.grantee = 0 THEN o.from_public ELSE 'ALL ON' END, o.name,
                               CASE WHEN given.grantee = 0 THEN 'PUBLIC' ELSE given.grantee::regrole::text END)
          FROM pg_default_acl d CROSS JOIN aclexplode(d.defaclacl) given JOIN (
                -- PUBLIC keeps what this script has given it.
                SELECT 'n', 'SCHEMA tidemark', 'CREATE ON'
                UNION ALL
                SELECT 'f', format('ROUTINE tidemark.%I(%s)', proname, pg_get_function_identity_arguments(oid)), NULL
                  FROM pg_proc WHERE pronamespace = 'tidemark'::regnamespace
                UNION ALL
                SELECT CASE relkind WHEN 'S' THEN 'S' ELSE 'r' END, format('TABLE tidemark.%I', relname),
                       CASE WHEN relname IN ('shards', 'sync_points') THEN 'INSERT, UPDATE, DELETE, TRIGGER ON' ELSE 'ALL ON' END
                  FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace AND relkind IN ('r', 'v', 'S')
               ) o (kind, name, from_public) ON o.kind = d.defaclobjtype::text
         WHERE d.defaclrole = (SELECT oid FROM pg_roles WHERE rolname = current_user)
           AND given.grantee <> d.defaclrole AND (given.grantee <> 0 OR o.from_public IS NOT NULL)
    LOOP
        EXECUTE revocation;
    END LOOP;
END $$;
