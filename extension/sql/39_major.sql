
-- The major version of PostgreSQL when an agent last looked. See src/ddl/major.c.
CREATE TABLE tidemark.major (version int NOT NULL);

-- pg_upgrade keeps the OIDs of tables, types and roles, but not those of schemas, foreign servers and user mappings. What is noted of
-- former rights therefore becomes one note, of the schema 0, by which nobody could use any schema before the last of those changes.
CREATE FUNCTION tidemark.finish_pg_upgrade() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    present constant int = current_setting('server_version_num')::int / 10000;
    last bigint;
BEGIN
    INSERT INTO tidemark.major SELECT present WHERE NOT EXISTS (SELECT FROM tidemark.major);
    UPDATE tidemark.major SET version = present WHERE version <> present;
    IF FOUND THEN
        last := (SELECT max(u) FROM tidemark.former_readers);
        DELETE FROM tidemark.former_readers;
        INSERT INTO tidemark.former_readers SELECT true, 0, last, '{}', false WHERE last IS NOT NULL;
        UPDATE tidemark.names_at_upgrade SET server = NULL, mapping = NULL;
        -- From 18 on a NOT NULL has a name. A new partition takes its parent's, while pg_upgrade makes one up. The twin may have done either.
        UPDATE pg_constraint k SET conname = root.conname, conislocal = false
          FROM pg_attribute a, pg_attribute above, pg_constraint root
         WHERE k.contype = 'n' AND k.coninhcount > 0 AND (a.attrelid, a.attnum) = (k.conrelid, k.conkey[1])
           AND (above.attrelid, above.attname) = (pg_partition_root(k.conrelid), a.attname)
           AND (root.contype, root.conrelid, root.conkey[1]) = ('n', above.attrelid, above.attnum)
           AND NOT EXISTS (SELECT FROM pg_constraint o WHERE (o.conrelid, o.conname) = (k.conrelid, root.conname) AND o.oid <> k.oid);
        -- It attaches a partition's keys, which leaves them a flag that a new partition's lack.
        UPDATE pg_constraint SET connoinherit = false WHERE connoinherit AND conparentid <> 0 AND contype IN ('p', 'u');
    END IF;
END $$;
REVOKE ALL ON FUNCTION tidemark.finish_pg_upgrade FROM PUBLIC;
