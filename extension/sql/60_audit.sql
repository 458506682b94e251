
-- Corrections that "tidemark repair" has asked for. The agent applies them when its next session starts.
CREATE TABLE tidemark.mends (
    table_id  bigint  PRIMARY KEY,
    reign     bigint  NOT NULL,
    delta     bytea   NOT NULL,
    is_change boolean NOT NULL, -- it changes the table's checksum, so it belongs in a batch and in history
    u         bigint            -- that batch, once there is one
);

-- The last scan of all stored rows of this node and its twin, and the last that found them right.
CREATE TABLE tidemark.scans (
    singleton  boolean     PRIMARY KEY DEFAULT true CHECK (singleton),
    reign      bigint      NOT NULL,
    finished   timestamptz NOT NULL,
    mismatches jsonb       NOT NULL,
    good_point bigint      NOT NULL,
    good_at    timestamptz
);

-- Tables that are known to read wrongly at the batches below a U. at() and rows_at() refuse those. The order of the first
-- three columns is known to the C code.
CREATE TABLE tidemark.quarantine (
    table_id bigint      NOT NULL,
    reign    bigint      NOT NULL,
    below_u  bigint      NOT NULL, -- the highest bigint if the rows themselves are wrong
    damaged  text        NOT NULL CHECK (damaged IN ('standby', 'history')),
    shard    text        NOT NULL,
    name     text        NOT NULL,
    found    timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (table_id, damaged)
);

-- Partitions in which apply has stored a row that this server would look for elsewhere: see src/apply/placement.c. The C code knows
-- the order of the columns, and that there is no index.
CREATE TABLE tidemark.misplaced (table_id bigint NOT NULL, noted_by xid8 NOT NULL);

-- How many rows in those pages of a partition this server would look for in another.
CREATE FUNCTION tidemark.misplaced_rows(id bigint, first_page bigint, pages bigint) RETURNS bigint
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_misplaced_rows';
REVOKE ALL ON FUNCTION tidemark.misplaced_rows FROM PUBLIC;

-- A copy and a restore fill tables in no order, so a key's function may have missed a row that it looks up. They call this when all is there.
CREATE FUNCTION tidemark.recheck_misplaced() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    noted record;
BEGIN
    FOR noted IN SELECT id, pg_relation_size(relid) / current_setting('block_size')::int AS pages FROM tidemark.tables
                 WHERE id IN (SELECT table_id FROM tidemark.misplaced) AND (SELECT relispartition FROM pg_class WHERE oid = relid) LOOP
        BEGIN
            IF tidemark.misplaced_rows(noted.id, 0, noted.pages) = 0 THEN
                DELETE FROM tidemark.misplaced WHERE table_id = noted.id;
            END IF;
        EXCEPTION WHEN OTHERS OR assert_failure THEN -- The function still fails, so the note stays.
        END;
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION tidemark.recheck_misplaced FROM PUBLIC;
