
-- What a table's definition was before batch u changed it; NULL if that batch created it. A negative table_id is
-- the OID of a partitioned table, of which only the name is kept: see src/replay/vacated.c.
CREATE TABLE tidemark.former_definitions (
    table_id   bigint,
    u          bigint,
    definition jsonb,
    name       text GENERATED ALWAYS AS ((definition->>'schema') || '.' || (definition->>'name')) STORED,
    PRIMARY KEY (table_id, u)
);
CREATE INDEX ON tidemark.former_definitions (u);
CREATE INDEX ON tidemark.former_definitions (name);

-- Called before a change is replayed. Gives the change as history keeps it, with its secrets only in the member that the agent has sealed.
CREATE FUNCTION tidemark.before_schema_change(batch bigint, change jsonb) RETURNS bytea LANGUAGE plpgsql
    SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    secret CONSTANT text[] = '{secret_sql,secret_settings,secret_from_current}';
BEGIN
    DELETE FROM tidemark.former_definitions WHERE u <= (SELECT min(u) FROM tidemark.batches);
    INSERT INTO tidemark.former_definitions
    SELECT id::bigint, batch, (SELECT tidemark.definition(t.id) FROM tidemark.tables t WHERE t.id = changed.id::bigint)
    FROM (SELECT d->>'id' FROM jsonb_array_elements(change->'defined') d UNION SELECT jsonb_array_elements_text(change->'dropped')) changed (id)
    ON CONFLICT DO NOTHING;

    IF change ? 'then' THEN
        change := jsonb_set(change, '{then}', (SELECT jsonb_agg(s - secret) FROM jsonb_array_elements(change->'then') s));
    END IF;
    IF NOT change ?| '{by_hand,schema_dump,truncates}' THEN
        change := change || tidemark.take_remedies();
    END IF;
    -- An operator has replaced a statement that this server could not run. The primary's dump has the original, and a restore may be as unable.
    IF change ? 'schema_dump' AND EXISTS (
        SELECT FROM tidemark.failed_changes WHERE replacement IS NOT NULL AND commit_ts > coalesce((SELECT ready_at FROM tidemark.copy), 0))
    THEN
        change := change || '{"passed_over": true}';
    END IF;
    RETURN convert_to((change - secret || '{"format": 2}')::text, 'UTF8');
END $$;

CREATE FUNCTION tidemark.note_vacated_name(id bigint, batch bigint, schema text, name text) RETURNS text LANGUAGE sql AS $$
    INSERT INTO tidemark.former_definitions VALUES ($1, $2, jsonb_build_object('kind', 'partitioned', 'schema', $3, 'name', $4))
    ON CONFLICT DO NOTHING;
    SELECT NULL::text
$$;
REVOKE ALL ON FUNCTION tidemark.note_vacated_name FROM PUBLIC;

-- The names under which a query finds a table's rows: its own, and its parents'.
CREATE FUNCTION tidemark.family_names(definition jsonb) RETURNS SETOF text LANGUAGE sql STRICT IMMUTABLE AS $$
    SELECT format('%I.%I', definition->>'schema', definition->>'name') UNION ALL SELECT jsonb_array_elements_text(definition->'parents')
$$;
REVOKE ALL ON FUNCTION tidemark.family_names FROM PUBLIC;

-- at() follows tables and columns through renames. Where a name has passed from one to another, that would answer a
-- question about the old one with the new one's values, so at() is told to refuse the time when the old one had the name.
CREATE FUNCTION tidemark.after_schema_change(batch bigint, change jsonb) RETURNS text LANGUAGE plpgsql
    SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    present jsonb;
    former jsonb;
    taken text;
    until bigint;
    ids bigint[]; -- that the table has had
BEGIN
    FOR present IN SELECT jsonb_array_elements(change->'defined') WHERE NOT change ? 'truncates' LOOP
        SELECT id || ARRAY(SELECT table_id FROM tidemark.discarded_tables d WHERE d.relid = t.relid AND u >= since) INTO ids
        FROM tidemark.tables t WHERE id = (present->>'id')::bigint;

        -- A partitioned table has no definition of its own. Its name shows among the parents of its partitions.
        SELECT definition INTO former FROM tidemark.former_definitions WHERE table_id = ANY (ids) AND u = batch ORDER BY table_id LIMIT 1;
        FOR taken IN SELECT tidemark.family_names(present) WHERE former IS NOT NULL EXCEPT SELECT tidemark.family_names(former) LOOP
            INSERT INTO tidemark.regroupings AS r
            SELECT to_regclass(taken), max(u) FROM tidemark.former_definitions f
            WHERE taken IN (SELECT tidemark.family_names(definition)) AND table_id <> -to_regclass(taken)::oid::bigint AND NOT EXISTS (
                SELECT FROM tidemark.tables t WHERE to_regclass(taken) = ANY (relid::oid || parents)
                  AND (id = f.table_id OR relid = (SELECT d.relid FROM tidemark.discarded_tables d WHERE d.table_id = f.table_id)))
            HAVING count(*) > 0
            ON CONFLICT (parent) DO UPDATE SET u = excluded.u WHERE r.u < excluded.u;

            -- A table that has come into a shard takes a name whose former owner may be on another node, as in a shard's move.
            INSERT INTO tidemark.regroupings AS r
            SELECT to_regclass(taken), batch FROM tidemark.shards s
            WHERE s.name = (parse_ident(taken))[1] AND to_regclass(taken) IS NOT NULL AND NOT EXISTS (
                SELECT FROM tidemark.family_names(former) was WHERE (parse_ident(was))[1] = s.name)
            ON CONFLICT (parent) DO UPDATE SET u = excluded.u WHERE r.u < excluded.u;
        END LOOP;

        SELECT max(u) INTO until FROM (
            SELECT u FROM tidemark.former_definitions
            WHERE name = (present->>'schema') || '.' || (present->>'name') AND table_id <> ALL (ids)
            UNION ALL
            SELECT u FROM tidemark.former_definitions,
                jsonb_array_elements(definition->'columns') was, jsonb_array_elements(present->'columns') now
            WHERE table_id = ANY (ids) AND was->'name' = now->'name' AND was->'id' <> now->'id') reused;
        CONTINUE WHEN until IS NULL;
        INSERT INTO tidemark.regroupings AS r
        SELECT unnest(relid::oid || parents), until FROM tidemark.tables WHERE id = (present->>'id')::bigint
        ON CONFLICT (parent) DO UPDATE SET u = excluded.u WHERE r.u < excluded.u;
    END LOOP;
    RETURN NULL;
END $$;

CREATE FUNCTION tidemark.batch_at(d bigint) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_batch_at';
CREATE FUNCTION tidemark.former_rows(id bigint, u bigint, column_ids int[], column_names text[], births bytea[]) RETURNS SETOF jsonb
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_former_rows';

-- The tables that existed at a sync point, under the names of that time.
CREATE FUNCTION tidemark.tables_at(d bigint) RETURNS TABLE (name text, definition jsonb)
    LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    batch bigint = tidemark.batch_at(d);
    -- The present comes first, so that a later snapshot shows every change that it includes.
    present jsonb[] = ARRAY(SELECT tidemark.definitions());
BEGIN
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        RAISE 'cannot read former definitions under an old snapshot' USING ERRCODE = 'feature_not_supported',
            HINT = 'Use READ COMMITTED. What is read at one D never changes.';
    END IF;
    RETURN QUERY
    SELECT format('%I.%I', latest->>'schema', latest->>'name'), latest FROM (
        SELECT DISTINCT ON (table_id) v.definition FROM (
            SELECT table_id, u, f.definition FROM tidemark.former_definitions f WHERE u > batch
            UNION ALL
            SELECT (p->>'id')::bigint, NULL, p FROM unnest(present) p) v
        ORDER BY table_id, u NULLS LAST) known (latest)
    WHERE latest->>'kind' = 'table';
    PERFORM tidemark.batch_at(d); -- History may have been pruned meanwhile.
END $$;

-- The rows of the table that had this name at a sync point, and of its partitions and children then, as text by column.
CREATE FUNCTION tidemark.rows_at(name text, d bigint) RETURNS SETOF jsonb
    LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    wanted text = (SELECT string_agg(quote_ident(part), '.') FROM unnest(parse_ident(name)) part);
    members jsonb[] = ARRAY(SELECT definition FROM tidemark.tables_at(d) t WHERE t.name = wanted OR definition->'parents' ? wanted);
    member jsonb;
BEGIN
    IF cardinality(members) = 0 THEN
        RAISE 'no replicated table was named % at D = %', wanted, d USING ERRCODE = 'undefined_table',
            HINT = 'Give the schema too. tidemark.tables_at(d) lists the names of that time.';
    END IF;
    FOREACH member IN ARRAY members LOOP
        RETURN QUERY SELECT * FROM tidemark.former_rows((member->>'id')::bigint, tidemark.batch_at(d),
            ARRAY(SELECT (c->>'id')::int FROM jsonb_array_elements(member->'columns') c),
            ARRAY(SELECT c->>'name' FROM jsonb_array_elements(member->'columns') c),
            ARRAY(SELECT decode(c->>'birth', 'hex') FROM jsonb_array_elements(member->'columns') c));
    END LOOP;
END $$;

-- A dropped table or column has no privileges left to check, so these two read everything, and only if granted.
REVOKE ALL ON FUNCTION tidemark.tables_at, tidemark.rows_at FROM PUBLIC;
REVOKE ALL ON FUNCTION tidemark.before_schema_change, tidemark.after_schema_change, tidemark.batch_at, tidemark.former_rows FROM PUBLIC;
