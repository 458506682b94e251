
-- The table ids that batch u ended without their rows being logged as deleted: see src/past/aside.c. The C code knows that
-- table_id comes first.
CREATE TABLE tidemark.discarded_tables (
    table_id bigint PRIMARY KEY,
    u        bigint NOT NULL,
    relid    oid    NOT NULL -- the table that had the id, which may have gone on under another
);
CREATE INDEX discarded_tables_order ON tidemark.discarded_tables (relid, u, table_id);
CREATE INDEX discarded_tables_u ON tidemark.discarded_tables (u);

-- The identities of those whose files are set aside. relid is the table that holds the files.
CREATE TABLE tidemark.set_aside_tables (LIKE tidemark.tables, PRIMARY KEY (id), UNIQUE (relid));

-- The types, other than PostgreSQL's own, without which those files cannot be read.
CREATE TABLE tidemark.set_aside_needs (object oid, table_id bigint, PRIMARY KEY (object, table_id));

CREATE FUNCTION tidemark.note_set_aside(former bigint, holder oid, needs oid[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    identity tidemark.tables = (SELECT t FROM tidemark.tables t WHERE id = former);
BEGIN
    -- Rows that are older than a column do not store it. Statistics would show values to roles that may not read them.
    UPDATE pg_attribute h SET atthasmissing = a.atthasmissing, attmissingval = a.attmissingval, attstattarget = 0
    FROM pg_attribute a WHERE h.attrelid = holder AND a.attrelid = identity.relid AND a.attnum = h.attnum AND a.attnum > 0;
    identity.relid := holder;
    identity.parents := '{}';
    INSERT INTO tidemark.set_aside_tables SELECT (identity).*;
    INSERT INTO tidemark.set_aside_needs SELECT DISTINCT object, former FROM unnest(needs) object WHERE object >= 16384;
    RETURN NULL;
END $$;

CREATE FUNCTION tidemark.note_discarded(id bigint, batch bigint, relid oid) RETURNS text LANGUAGE sql AS $$
    INSERT INTO tidemark.discarded_tables VALUES ($1, $2, $3) RETURNING NULL::text
$$;

-- False if a reader has the table, and we are not to wait.
CREATE FUNCTION tidemark.drop_holder(holder oid, wait boolean) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_drop_holder';

CREATE FUNCTION tidemark.drop_set_aside(former bigint, wait boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF tidemark.drop_holder((SELECT relid FROM tidemark.set_aside_tables WHERE id = former), wait) THEN
        DELETE FROM tidemark.set_aside_tables WHERE id = former;
        DELETE FROM tidemark.set_aside_needs WHERE table_id = former;
    END IF;
END $$;

-- For an object that is about to go, or to print its values otherwise. The rows of the files that need it go into history as deleted,
-- in the last possible step of the batch that discarded them. Rows that nobody can read any more, or that are known to be damaged, just go.
-- The files stay until the next pruning.
CREATE FUNCTION tidemark.turn_into_images(needed oid) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    former bigint;
    gone bigint[] = '{}';
BEGIN
    FOR former IN SELECT table_id FROM tidemark.set_aside_needs WHERE object = needed LOOP
        PERFORM tidemark.save_dropped_values(former) WHERE EXISTS (SELECT FROM tidemark.dropped_columns WHERE table_id = former AND state = 'h');
        INSERT INTO tidemark.history (u, step, table_id, delta)
        SELECT u, 2147483647, former, tidemark.removals(former) FROM tidemark.discarded_tables d
        WHERE table_id = former AND u > (SELECT min(u) FROM tidemark.batches) AND (SELECT side FROM tidemark.node) = 'standby'
          AND NOT EXISTS (SELECT FROM tidemark.quarantine JOIN tidemark.node USING (reign) WHERE table_id = former AND below_u >= d.u);
        DELETE FROM tidemark.set_aside_tables WHERE id = former;
        gone := gone || former;
    END LOOP;
    DELETE FROM tidemark.set_aside_needs WHERE table_id = ANY (gone);
    RETURN NULL;
END $$;

-- As tidemark.images, but the deltas remove the rows.
CREATE FUNCTION tidemark.removals(id bigint) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_removals';

-- No read reaches below the oldest batch, and none is served on a primary. One call drops at most two hundred tables, because each takes
-- several of the locks that the whole server shares.
CREATE FUNCTION tidemark.prune_discarded_tables() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    through bigint = coalesce((SELECT min(u) FROM tidemark.batches WHERE (SELECT side FROM tidemark.node) = 'standby'), 9223372036854775807);
BEGIN
    PERFORM tidemark.drop_set_aside(id, false) FROM (
        SELECT id FROM tidemark.set_aside_tables LEFT JOIN tidemark.discarded_tables ON table_id = id WHERE (u > through) IS NOT TRUE LIMIT 100) expired;
    PERFORM tidemark.drop_holder(oid, false) FROM (
        SELECT oid FROM pg_class WHERE relname > 'set_aside_0' AND relname < 'set_aside_:' AND relnamespace = 'tidemark'::regnamespace
          AND oid NOT IN (SELECT relid FROM tidemark.set_aside_tables) LIMIT 100) without_id;
    WITH gone AS (DELETE FROM tidemark.discarded_tables WHERE u <= (SELECT min(u) FROM tidemark.batches) RETURNING table_id)
    DELETE FROM tidemark.quarantine WHERE table_id IN (TABLE gone);
END $$;

REVOKE ALL ON FUNCTION tidemark.note_set_aside, tidemark.note_discarded, tidemark.drop_holder, tidemark.drop_set_aside, tidemark.turn_into_images,
    tidemark.removals, tidemark.prune_discarded_tables FROM PUBLIC;
