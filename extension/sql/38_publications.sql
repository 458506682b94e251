
-- The publications that a former primary keeps: see src/replay/publications.c.

-- A standby applies the net effect of a batch, empties a table in its own way and one partition at a time, and follows a schema change that
-- takes a row filter's column away. So a subscriber is sure to stay right only if it is told of every kind of change, for each whole table under
-- its own name. Any other publication of a replicated table is renamed. Its subscribers get all that came before, and then stop.
-- So is every publication of a table in "interrupted": one whose stream of changes is about to end, or to begin anew.
CREATE FUNCTION tidemark.retire_publications(interrupted oid[] DEFAULT '{}') RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    unfit record;
    firing constant text = current_setting('session_replication_role');
BEGIN
    FOR unfit IN
        SELECT pubname, ('retired_' || p.oid::text || '_' || pubname)::name AS retired FROM pg_publication p
        WHERE NOT starts_with(pubname, 'retired_' || p.oid::text || '_') AND EXISTS (
            SELECT FROM pg_get_publication_tables(pubname::text) g JOIN pg_class c ON c.oid = g.relid
            WHERE relkind = 'p' OR g.relid = ANY (interrupted)
               OR g.relid IN (SELECT relid FROM tidemark.tables) AND (NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)
               OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND (prqual IS NOT NULL OR prattrs IS NOT NULL))))
    LOOP
        SET LOCAL session_replication_role = replica; -- no event trigger fires
        EXECUTE format('ALTER PUBLICATION %I RENAME TO %I', unfit.pubname, unfit.retired);
        PERFORM set_config('session_replication_role', firing, true);
        RAISE WARNING 'renamed publication "%" to "%", because a standby cannot keep its subscribers right', unfit.pubname, unfit.retired
            USING HINT = 'Create it on the primary, and subscribe there.';
    END LOOP;
    RETURN NULL;
END $$;
REVOKE ALL ON FUNCTION tidemark.retire_publications FROM PUBLIC;

-- On a standby, the primary's publications as its agent last heard of them. They are made when the node opens.
CREATE TABLE tidemark.twin_publications (name text PRIMARY KEY, owner text NOT NULL, definition text NOT NULL, heard_at bigint NOT NULL);
