-- What PostgreSQL chooses by itself when it runs a statement: names, and the index on which a foreign key rests. The primary
-- logs its choices, and the standby adopts them after the statement.

-- Of the objects that a statement created, those that PostgreSQL may have named itself. It avoids names that are taken,
-- and the two sides differ in which are. "place" says what the object is for, the same way on both sides. "root" is the
-- partitioned index or key that it belongs to, if any: those of several such can have one place, and come in any order.
CREATE FUNCTION tidemark.nameable(classes oid[], objects oid[])
    RETURNS TABLE (place text, name name, namespace oid, rename text, root name, key_index regclass, "position" bigint) LANGUAGE plpgsql STABLE
    SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    RETURN QUERY
    SELECT o.place, o.name, o.namespace, o.rename, o.root, o.key_index, made.position
    FROM unnest(classes, objects) WITH ORDINALITY made (class, object, position), LATERAL (
        SELECT format('index on %s (%s)', indrelid::regclass,
                      (SELECT string_agg(attname, ', ' ORDER BY attname) FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey))),
               relname, relnamespace, format('ALTER INDEX %s.%%I RENAME TO %%I', replace(relnamespace::regnamespace::text, '%', '%%')),
               (SELECT r.relname FROM pg_class r WHERE c.relispartition AND r.oid = pg_partition_root(c.oid)), NULL::regclass
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE class = 'pg_class'::regclass AND indexrelid = object
        UNION ALL
        SELECT format('sequence of %s (%s)', attrelid::regclass, attname),
               relname, relnamespace, format('ALTER SEQUENCE %s.%%I RENAME TO %%I', replace(relnamespace::regnamespace::text, '%', '%%')), NULL, NULL
        FROM pg_class c
        JOIN pg_depend ON classid = class AND objid = c.oid AND refclassid = class AND deptype IN ('a', 'i')
        JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
        WHERE class = 'pg_class'::regclass AND c.oid = object AND relkind = 'S'
        UNION ALL
        SELECT format('constraint %s on %s (%s) to %s', contype, owner,
                      (SELECT string_agg(attname, ', ' ORDER BY attname) FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)),
                      confrelid::regclass),
               conname, connamespace, format('ALTER %s RENAME CONSTRAINT %%I TO %%I', replace(owner, '%', '%%')),
               (WITH RECURSIVE above (name, parent) AS (
                    SELECT NULL::name, c.conparentid UNION ALL SELECT p.conname, p.conparentid FROM above JOIN pg_constraint p ON p.oid = parent)
                SELECT above.name FROM above WHERE parent = 0), nullif(conindid, 0)
        FROM pg_constraint c, coalesce('DOMAIN ' || nullif(contypid, 0)::regtype::text, 'TABLE ' || conrelid::regclass::text) owner
        WHERE class = 'pg_constraint'::regclass AND c.oid = object AND (contype = 'f' OR contype = 'c' AND coninhcount = 0)
        UNION ALL
        -- A child's NOT NULL may have another name than its parent's, and then RENAME CONSTRAINT takes neither.
        SELECT format('constraint n on %s (%s)', coalesce('DOMAIN ' || nullif(contypid, 0)::regtype::text, 'TABLE ' || conrelid::regclass::text),
                      (SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = conkey[1])),
               conname, connamespace, format('UPDATE pg_catalog.pg_constraint SET conname = %%2$L WHERE oid = %s', c.oid), NULL, NULL
        FROM pg_constraint c WHERE class = 'pg_constraint'::regclass AND c.oid = object AND contype = 'n'
    ) o (place, name, namespace, rename, root, key_index)
    WHERE NOT EXISTS (SELECT FROM pg_namespace s, tidemark.node n
                      WHERE s.oid = o.namespace AND (nspname LIKE 'pg\_%' OR nspname = ANY (n.excluded_schemas)));
END $$;

CREATE FUNCTION tidemark.chosen_names(classes oid[], objects oid[], invalid_indexes text[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_agg(jsonb_build_array(place, name, root, key_index) ORDER BY position), '[]')
            FROM tidemark.nameable(classes, objects)
            WHERE format('%s.%I', namespace::regnamespace, name) <> ALL (invalid_indexes));
END $$;

-- A foreign key takes the first unique index that suits it, in order of OID. A drop of that index takes the key with it.
-- One that does not exist yet is passed over: a later statement of the same change can make it, or give it its name.
CREATE FUNCTION tidemark.adopt_key_indexes(classes oid[], objects oid[], names jsonb) RETURNS void LANGUAGE plpgsql
    SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    key record;
BEGIN
    FOR key IN
        SELECT DISTINCT objects[position] AS oid, key_index AS has, indexrelid AS wants
        FROM tidemark.nameable(classes, objects)
        JOIN jsonb_array_elements(names) n ON n->>0 = place AND coalesce(n->>2, n->>1) = coalesce(root, name)
        JOIN pg_index ON indexrelid = to_regclass(n->>3)
        WHERE indexrelid <> key_index AND indrelid = (SELECT confrelid FROM pg_constraint WHERE oid = objects[position])
    LOOP
        UPDATE pg_constraint SET conindid = key.wants WHERE oid = key.oid;
        UPDATE pg_trigger SET tgconstrindid = key.wants WHERE tgconstraint = key.oid AND tgconstrindid = key.has;
        UPDATE pg_depend SET refobjid = key.wants
        WHERE classid = 'pg_constraint'::regclass AND objid = key.oid AND refclassid = 'pg_class'::regclass AND refobjid = key.has;
    END LOOP;
END $$;

-- Gives the objects that a replayed statement created the names that they have on the primary, and keys their indexes.
CREATE FUNCTION tidemark.adopt_names(classes oid[], objects oid[], names jsonb) RETURNS void LANGUAGE plpgsql
    SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    has_roots boolean = names @? '$[*][2] ? (@ != null)';
    below_root boolean;
    pair record;
    later text[] = '{}';
    wanted jsonb = '{}'; -- by the name that an object has meanwhile
    rename text;
BEGIN
    -- Roots first, since the others are known by their root's name.
    FOREACH below_root IN ARRAY CASE WHEN has_roots THEN '{f, t}' ELSE '{f}' END::boolean[] LOOP
        FOR pair IN
            WITH there AS (SELECT concat_ws(' below ', n->>0, n->>2) AS place, (n->>1)::name AS name, position
                           FROM jsonb_array_elements(names) WITH ORDINALITY e (n, position) WHERE (n->>2 IS NOT NULL) = below_root),
                 here AS (SELECT concat_ws(' below ', place, CASE WHEN below_root THEN coalesce(wanted->>root, root) END) AS place, name, o.rename, position
                          FROM tidemark.nameable(classes, objects) o WHERE (has_roots AND root IS NOT NULL) = below_root)
            SELECT place, h.name AS has, t.name AS wants, h.rename
            FROM (SELECT *, row_number() OVER (PARTITION BY place ORDER BY position) AS n FROM here
                  WHERE (place, name) NOT IN (SELECT place, name FROM there)) h
            FULL JOIN (SELECT *, row_number() OVER (PARTITION BY place ORDER BY position) AS n FROM there
                       WHERE (place, name) NOT IN (SELECT place, name FROM here)) t USING (place, n)
        LOOP
            IF pair.has IS NULL OR pair.wants IS NULL THEN
                CONTINUE WHEN pair.place ^@ 'constraint n '; -- only some versions of PostgreSQL name NOT NULL
                RAISE 'a schema change did not create the same objects as on the primary' USING ERRCODE = 'TM002',
                    DETAIL = format('The %s, named %s, exists on one side only.', pair.place, coalesce(pair.has, pair.wants));
            END IF;
            -- In two steps, since one object may hold the name that another wants.
            EXECUTE format(pair.rename, pair.has, 'tidemark_renaming_' || cardinality(later)::text);
            wanted := wanted || jsonb_build_object('tidemark_renaming_' || cardinality(later)::text, pair.wants);
            later := later || format(pair.rename, 'tidemark_renaming_' || cardinality(later)::text, pair.wants);
        END LOOP;
    END LOOP;
    FOREACH rename IN ARRAY later LOOP
        EXECUTE rename;
    END LOOP;
    IF names @? '$[*][3] ? (@ != null)' THEN
        PERFORM tidemark.adopt_key_indexes(classes, objects, names);
    END IF;
END $$;

REVOKE ALL ON FUNCTION tidemark.nameable, tidemark.chosen_names, tidemark.adopt_key_indexes, tidemark.adopt_names FROM PUBLIC;
