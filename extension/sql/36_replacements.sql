
-- The schema changes that this standby could not replay, and what an operator has put in their place. Tidemark never removes these
-- rows: they are the record of where this server ran something else than the primary did.
CREATE TABLE tidemark.failed_changes (
    id          text        PRIMARY KEY,
    commit_ts   bigint      NOT NULL,
    role        text        NOT NULL,
    statements  text[]      NOT NULL,
    error       text,       -- of the last try; NULL if there has been none since the replacement was given
    replacement text[],     -- empty to skip the change
    replaced_as text,       -- the role, if not the original one
    replaced_by text,
    replaced_at timestamptz
);

-- Has a row from an update of the extension until the node has stored a base snapshot with a new dump, for the batches above after.
CREATE TABLE tidemark.dump_owed (after bigint NOT NULL);

CREATE FUNCTION tidemark.note_failed_change(id text, commit_ts bigint, change bytea, tried_at timestamptz, error text) RETURNS void
    LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO tidemark.failed_changes AS f (id, commit_ts, role, statements, error)
    SELECT id, commit_ts, c->>'role', (c->>'sql') || ARRAY(SELECT s->>'sql' FROM jsonb_array_elements(c->'then') s), error
    FROM (SELECT convert_from(change, 'UTF8')::jsonb) parsed (c)
    -- The error says nothing about a replacement that was given while this try was under way.
    ON CONFLICT (id) DO UPDATE SET error = excluded.error WHERE f.replaced_at IS NOT DISTINCT FROM tried_at
$$;

-- What a replayed statement must leave as it is. Every row that the primary's statement changed is in the log, before or after
-- it, so the statement itself changes no row's image. The tables that it does not name keep their files and definitions too.
CREATE FUNCTION tidemark.replacement_invariants(change jsonb, u bigint) RETURNS TABLE (id bigint, name text, state text) LANGUAGE sql AS $$
    SELECT t.id, t.relid::text, CASE
        WHEN NOT EXISTS (SELECT FROM pg_class WHERE oid = t.relid) THEN 'dropped'
        WHEN NOT change->'defined' @> jsonb_build_array(jsonb_build_object('id', t.id::text)) THEN
            concat(pg_relation_filenode(t.relid), tidemark.definition(t.id) - 'key' - 'splittable',
                   ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = t.relid AND attnum > 0 ORDER BY attnum))
        WHEN t.kind = 'table' THEN
            (SELECT concat(count(*), ' ', sum(hashtextextended(encode(image, 'base64'), 0))) FROM tidemark.page_images_for(t.id, 0, 1::bigint << 32, $2 - 1) image)
        END
    FROM tidemark.tables t WHERE NOT change->'dropped' ? t.id::text
$$;

-- A change with an operator's statements in place of the primary's. One that is in that form already stays as it is.
CREATE FUNCTION tidemark.replacement_of(change bytea, failed text) RETURNS bytea LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    original jsonb = convert_from(change, 'UTF8')::jsonb;
    f tidemark.failed_changes;
    records jsonb;
    roles jsonb;
    replaced jsonb;
BEGIN
    IF original ? 'replaces' THEN
        RETURN change;
    END IF;
    SELECT * INTO STRICT f FROM tidemark.failed_changes WHERE id = failed;
    SELECT jsonb_agg(jsonb_strip_nulls(jsonb_build_object(
               'sql', open, 'secret_sql', nullif(sql, open), 'role', coalesce(f.replaced_as, f.role), 'time', original->'time',
               'settings', original->'settings', 'secret_settings', original->'secret_settings', 'builds_index', 'true')) ORDER BY n)
        INTO records FROM unnest(f.replacement) WITH ORDINALITY s (sql, n),
             tidemark.without_secrets(sql, original->'settings'->>'standard_conforming_strings' IS DISTINCT FROM 'off') open;
    -- A restore's target lacks the local roles that the replacement names, too. The primary's word on a role comes first.
    SELECT jsonb_agg(role) INTO roles FROM (
        SELECT DISTINCT ON (role->>'name') role
        FROM jsonb_array_elements(coalesce(original->'local_roles', '[]') || coalesce(tidemark.local_roles_in(records::text), '[]'))
             WITH ORDINALITY r (role, n)
        ORDER BY role->>'name', n) named;
    replaced := jsonb_build_object('emptied', original->'emptied', 'defined', original->'defined', 'dropped', original->'dropped',
                                   'replaces', f.statements, 'replaced_by', f.replaced_by)
        || jsonb_strip_nulls(jsonb_build_object('local_roles', roles, 'discarded', original->'discarded', 'unlogged_drops', original->'unlogged_drops'))
        || coalesce(records->0, jsonb_build_object('sql', original->'sql', 'skipped', 'true'))
        || CASE WHEN jsonb_array_length(records) > 1 THEN jsonb_build_object('then', records - 0) ELSE '{}' END;
    RETURN convert_to(replaced::text, 'UTF8');
END $$;

-- Replays the replacement of a change. History, and so the archive, gets it in that form.
--
-- The stream's checksums cover the rows that the log changes, and apply_schema_change compares the columns of the tables that
-- the change names. Neither would see a statement that drops or rewrites something else, so that is checked here.
CREATE FUNCTION tidemark.apply_replacement(term bigint, u bigint, step int, change bytea, failed text) RETURNS void
    LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    replacement bytea = tidemark.replacement_of(change, failed);
    replaced jsonb = convert_from(replacement, 'UTF8')::jsonb;
    before jsonb;
    harmed text;
BEGIN
    IF NOT replaced ? 'skipped' THEN
        SELECT jsonb_object_agg(id, ARRAY[name, state]) INTO before FROM tidemark.replacement_invariants(replaced, u);
        -- A table that goes on under a new id must be empty.
        SELECT coalesce(before, '{}') || coalesce(jsonb_object_agg(d->>'next', ARRAY[relid::text, '0 ']), '{}') INTO before
        FROM jsonb_array_elements(replaced->'discarded') d JOIN tidemark.tables ON id = (d->>'id')::bigint WHERE d ? 'next';
    END IF;
    PERFORM tidemark.apply_schema_change(term, u, step, replacement);
    IF NOT replaced ? 'skipped' THEN
        SELECT before->id::text->>0 INTO harmed FROM tidemark.replacement_invariants(replaced, u) WHERE state <> before->id::text->>1 LIMIT 1;
        IF FOUND THEN
            RAISE 'the replacement changes %, in a way that the primary''s statement did not', harmed USING ERRCODE = 'TM002';
        END IF;
    END IF;
END $$;

REVOKE ALL ON FUNCTION tidemark.note_failed_change, tidemark.replacement_invariants, tidemark.replacement_of, tidemark.apply_replacement FROM PUBLIC;
