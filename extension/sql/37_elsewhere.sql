
-- Changes to roles that were made from another database, and are not in the log yet. See src/capture/elsewhere.c.
CREATE VIEW tidemark.role_change_notes AS
    SELECT objoid AS number, convert_to(label, 'UTF8') AS note
    FROM pg_shseclabel WHERE classoid = 'pg_extension'::regclass AND provider = 'tidemark';

-- Gives notes as one schema change. A password is read only now, so the standby may get a newer one a moment early. The settings
-- that can name objects of the other database are left out.
CREATE FUNCTION tidemark.change_of_notes(notes bytea[]) RETURNS bytea LANGUAGE sql STABLE STRICT AS $$
    WITH taken AS (
        SELECT number, convert_from(note, 'UTF8')::jsonb AS note FROM unnest(notes) WITH ORDINALITY n (note, number)
    ), statements AS (
        SELECT number, 1 AS step, jsonb_set(note, '{settings}',
            (note->'settings') - '{default_text_search_config,default_table_access_method,default_tablespace}'::text[]) AS statement
        FROM taken
        UNION ALL
        SELECT number, 2, jsonb_build_object('role', pg_get_userbyid(10), 'time', note->'time', 'settings', '{"standard_conforming_strings": "on"}'::jsonb,
            'sql', format('ALTER ROLE %I PASSWORD NULL', note->>'password_of'),
            'secret_sql', format('ALTER ROLE %I PASSWORD %L', note->>'password_of', rolpassword))
        FROM taken JOIN pg_authid ON rolname = note->>'password_of'
    )
    SELECT convert_to((list->0 || CASE WHEN jsonb_array_length(list) > 1 THEN jsonb_build_object('then', list - 0) ELSE '{}' END
                       || '{"emptied": [], "defined": [], "dropped": []}')::text, 'UTF8')
    FROM (SELECT jsonb_agg(statement ORDER BY number, step) FROM statements) ordered (list)
$$;

CREATE FUNCTION tidemark.log_role_changes() RETURNS void LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_log_role_changes';
CREATE FUNCTION tidemark.hold_roles() RETURNS boolean LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_hold_roles';

REVOKE ALL ON FUNCTION tidemark.change_of_notes, tidemark.log_role_changes, tidemark.hold_roles FROM PUBLIC;
