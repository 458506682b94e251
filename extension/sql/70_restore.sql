
-- The state of "tidemark restore" on its target. The row stays afterwards, to say where the database came from.
CREATE TABLE tidemark.restore (
    singleton      boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    point          bigint  NOT NULL,
    marker         bytea   NOT NULL, -- its hash
    node           text    NOT NULL,
    shard          text    NOT NULL, -- empty for all
    plan           jsonb   NOT NULL, -- all that decides how the rows are cut into loads
    stage          text    NOT NULL CHECK (stage IN ('schema', 'rows', 'check', 'done')),
    schema_changes int     NOT NULL DEFAULT 0, -- that have been replayed
    finished       timestamptz
);

-- The loads of rows that are stored.
CREATE TABLE tidemark.restore_loads (number bigint PRIMARY KEY);
