
-- The table ids that batch u ended without their rows being logged as deleted. History alone does not give their past.
CREATE TABLE tidemark.discarded_tables (
    table_id  bigint PRIMARY KEY,
    u         bigint NOT NULL,
    successor bigint UNIQUE, -- the id that the same table has had since, unless it was dropped
    kept      boolean NOT NULL DEFAULT false, -- that id kept its rows
    rebound   boolean NOT NULL DEFAULT false, -- but under another binding, so this id's history does not fit them
    -- If its files are set aside: the types that reading them needs, and the labels that those had.
    types     oid[],
    labels    text[]
);

-- The identities of the discarded tables whose files are set aside. relid is the table that holds the files: see src/rows/aside.c.
CREATE TABLE tidemark.set_aside_tables (LIKE tidemark.tables INCLUDING INDEXES);

-- The relation that stores the rows of a table id, be the id in use or set aside. NULL if there is none.
CREATE FUNCTION tidemark.stored_relation(id bigint) RETURNS regclass LANGUAGE sql STABLE STRICT AS $$
    SELECT coalesce((SELECT relid FROM tidemark.tables WHERE id = $1), (SELECT relid FROM tidemark.set_aside_tables WHERE id = $1))
$$;

-- An id and those that the same table had before it, as far back as history goes.
CREATE FUNCTION tidemark.lineage(id bigint) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    ids bigint[] = '{}';
BEGIN
    WHILE id IS NOT NULL LOOP
        ids := ids || id;
        id := (SELECT table_id FROM tidemark.discarded_tables WHERE successor = id);
    END LOOP;
    RETURN ids;
END $$;

-- For an id that began after a batch: the id that its table had at that batch, or NULL if the table did not exist.
CREATE FUNCTION tidemark.generation_at(id bigint, batch bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
    ids bigint[] = tidemark.lineage(id); -- in the query it could be worked out again for every row
BEGIN
    RETURN (SELECT table_id FROM tidemark.discarded_tables d WHERE table_id = ANY (ids) AND u > batch AND NOT EXISTS (
        SELECT FROM tidemark.former_definitions f WHERE f.table_id = d.table_id AND f.u > batch AND definition IS NULL) LIMIT 1);
END $$;

-- The id that has an id's rows now: the last of the generations that kept them under the same binding, or else itself.
CREATE FUNCTION tidemark.heir_of(id bigint) RETURNS bigint LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN coalesce(tidemark.heir_of((SELECT successor FROM tidemark.discarded_tables WHERE table_id = id AND kept AND NOT rebound)), id);
END $$;

CREATE FUNCTION tidemark.labels_of(types oid[]) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT oid || ' ' || enumlabel FROM pg_catalog.pg_enum WHERE enumtypid = ANY (types))
$$;

CREATE FUNCTION tidemark.note_set_aside(former bigint, holder oid, needs oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    identity tidemark.tables = (SELECT t FROM tidemark.tables t WHERE id = former);
BEGIN
    -- Rows that are older than a column do not store it.
    UPDATE pg_attribute h SET atthasmissing = true, attmissingval = a.attmissingval
    FROM pg_attribute a WHERE h.attrelid = holder AND a.attrelid = identity.relid AND a.attnum = h.attnum AND a.atthasmissing;
    identity.relid := holder;
    identity.parents := '{}';
    INSERT INTO tidemark.set_aside_tables SELECT (identity).*;
    UPDATE tidemark.discarded_tables SET types = needs, labels = tidemark.labels_of(needs) WHERE table_id = former;
END $$;

CREATE FUNCTION tidemark.drop_set_aside_table(holder oid, wait boolean) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_drop_set_aside_table';

-- Drops the tables that can no longer be read as they were, and those that were discarded at or below a batch. It waits for
-- readers only of the former kind. Of the latter it drops the oldest hundred, because each takes several of the locks that the
-- whole server shares, and at a promotion all of them expire at once.
CREATE FUNCTION tidemark.drop_set_aside_tables(through bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t record;
    expired int = 0;
BEGIN
    FOR t IN
        SELECT * FROM (
            SELECT id, relid, u, CASE WHEN 16384 > ALL (types) THEN false -- built-in types never change
                ELSE (labels <@ tidemark.labels_of(types) AND cardinality(types) = (SELECT count(*) FROM pg_type WHERE oid = ANY (types))) IS NOT TRUE
                END AS spoiled
            FROM tidemark.set_aside_tables LEFT JOIN tidemark.discarded_tables ON table_id = id) known
        WHERE spoiled OR u <= through ORDER BY spoiled DESC, u
    LOOP
        EXIT WHEN expired = 100;
        IF tidemark.drop_set_aside_table(t.relid, t.spoiled) THEN
            DELETE FROM tidemark.set_aside_tables WHERE id = t.id;
            expired := expired + (NOT t.spoiled)::int;
        END IF;
    END LOOP;
END $$;

-- Called as history is pruned. No read reaches below the oldest batch, and none is served on a primary.
CREATE FUNCTION tidemark.prune_discarded_tables() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    through bigint;
BEGIN
    IF EXISTS (SELECT FROM tidemark.set_aside_tables) THEN
        SELECT CASE WHEN side = 'standby' THEN (SELECT min(u) FROM tidemark.batches) END INTO through FROM tidemark.node;
        PERFORM tidemark.drop_set_aside_tables(coalesce(through, 9223372036854775807));
    END IF;
    DELETE FROM tidemark.discarded_tables WHERE table_id IN (
        SELECT table_id FROM tidemark.discarded_tables WHERE u <= (SELECT min(u) FROM tidemark.batches) FOR UPDATE SKIP LOCKED)
        AND table_id NOT IN (SELECT id FROM tidemark.set_aside_tables);
END $$;

-- For a node whose tables are replaced. An id that it had discarded may be in use again.
CREATE FUNCTION tidemark.forget_discarded_tables() RETURNS void LANGUAGE sql AS $$
    DELETE FROM tidemark.discarded_tables;
    SELECT tidemark.drop_set_aside_tables(0);
$$;

CREATE FUNCTION tidemark.refuse_discarded(id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM tidemark.discarded_tables WHERE table_id = id) THEN
        RAISE 'cannot show % as it was at that sync point', (SELECT name FROM tidemark.former_definitions WHERE table_id = id ORDER BY u DESC LIMIT 1)
            USING ERRCODE = 'object_not_in_prerequisite_state', DETAIL = 'A statement has since removed or altered all of its rows, or changed its primary key, without logging them.',
                HINT = 'Read at a later sync point, or use "tidemark restore" to get it from the archive.';
    END IF;
END $$;

CREATE FUNCTION tidemark.suspend_indexes(id bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_suspend_indexes';
CREATE FUNCTION tidemark.resume_indexes(id bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_resume_indexes';

REVOKE ALL ON FUNCTION tidemark.stored_relation, tidemark.lineage, tidemark.generation_at, tidemark.heir_of, tidemark.labels_of, tidemark.note_set_aside,
    tidemark.drop_set_aside_table, tidemark.drop_set_aside_tables, tidemark.prune_discarded_tables, tidemark.forget_discarded_tables,
    tidemark.refuse_discarded, tidemark.suspend_indexes, tidemark.resume_indexes FROM PUBLIC;
