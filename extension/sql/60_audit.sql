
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
