
-- Has a row if this server's schema may differ from the archive's, as after a change by hand on either twin. "archived" says that a dump of
-- the primary's schema has been asked for or logged since. A remedy is a standby's own statement that history has yet to get.
CREATE TABLE tidemark.hand_changes (made_by xid8 NOT NULL, archived boolean NOT NULL, remedy jsonb);

-- Keeps a statement that was run by hand on a standby, without its secrets.
CREATE FUNCTION tidemark.note_remedy(statement jsonb) RETURNS text LANGUAGE sql AS $$
    INSERT INTO tidemark.hand_changes VALUES (pg_current_xact_id(), false,
        statement - '{secret_sql,secret_settings,secret_from_current}'::text[] || jsonb_build_object('noted_at', extract(epoch FROM clock_timestamp())));
    SELECT NULL::text
$$;

-- Gives the remedies that history lacks, in their order, as a member for a schema change.
CREATE FUNCTION tidemark.take_remedies() RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    remedies jsonb;
BEGIN
    WITH taken AS (DELETE FROM tidemark.hand_changes WHERE remedy IS NOT NULL RETURNING *),
    kept AS (INSERT INTO tidemark.hand_changes SELECT DISTINCT made_by, archived FROM taken)
    SELECT jsonb_agg(remedy - 'noted_at' ORDER BY remedy->'noted_at') INTO remedies FROM taken;
    RETURN CASE WHEN remedies IS NULL THEN '{}' ELSE jsonb_build_object('remedies', remedies) END;
END $$;

-- Keeps all schema changes from committing until the transaction ends, concurrent index builds too.
CREATE FUNCTION tidemark.hold_schema_for_dump() RETURNS void LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_hold_schema_for_dump';

-- Logs a schema change that carries a dump of the primary's schema. It is fenced like an application's write.
CREATE FUNCTION tidemark.log_schema_dump(change bytea) RETURNS void LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_log_schema_dump';

REVOKE ALL ON FUNCTION tidemark.note_remedy, tidemark.take_remedies, tidemark.hold_schema_for_dump, tidemark.log_schema_dump FROM PUBLIC;
