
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
    damaged  text        NOT NULL CHECK (damaged IN ('standby', 'history', 'either')), -- 'either': provisional, and not shown to equal its twin
    shard    text        NOT NULL,
    name     text        NOT NULL,
    found    timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (table_id, damaged)
);

-- For an id that has been discarded. A table that keeps its rows under a new id keeps their damage too. The new id is provisional, so
-- only a scan of both twins can let it out.
CREATE FUNCTION tidemark.pass_on_quarantine(former bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    discarded tidemark.discarded_tables = (SELECT d FROM tidemark.discarded_tables d WHERE table_id = former);
BEGIN
    WITH passed AS (DELETE FROM tidemark.quarantine WHERE table_id = discarded.table_id AND damaged <> 'history' RETURNING *)
    INSERT INTO tidemark.quarantine (table_id, reign, below_u, damaged, shard, name, found)
    SELECT discarded.successor, reign, below_u, 'either', shard, name, passed.found FROM passed WHERE discarded.kept ON CONFLICT DO NOTHING;
    IF FOUND THEN
        PERFORM tidemark.pass_on_quarantine(discarded.successor);
    END IF;
END $$;
REVOKE ALL ON FUNCTION tidemark.pass_on_quarantine FROM PUBLIC;
