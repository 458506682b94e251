\echo Use "CREATE EXTENSION tidemark" to load this file. \quit

GRANT USAGE ON SCHEMA tidemark TO PUBLIC;

-- Who this server is. It has one row once the server is enrolled.
CREATE TABLE tidemark.node (
    singleton        boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    deployment       text    NOT NULL,
    cluster          text    NOT NULL,
    name             text    NOT NULL CHECK (name ~ '^[^:@]+$' AND octet_length(name) < 128),
    shard_pattern    text    NOT NULL,
    excluded_schemas text[]  NOT NULL,
    side             text    NOT NULL CHECK (side IN ('primary', 'standby')),
    reign            bigint  NOT NULL,
    armed            boolean NOT NULL,
    epoch            bigint  NOT NULL DEFAULT 0,
    sealed_epoch     bigint  NOT NULL DEFAULT 0,
    -- The last epoch that was drained to its end, and a timestamp at or above all of its commits.
    drained_epoch    bigint  NOT NULL DEFAULT 0,
    drained_at       bigint  NOT NULL DEFAULT 0,
    -- The last reign of which a rejoin rolled back a prepared transaction without knowing what its home had decided.
    guessed_in       bigint  NOT NULL DEFAULT 0,
    apply_term       bigint  NOT NULL DEFAULT 0,
    -- The node is being added, and no sync point has covered it. A primary then takes no part in transactions across nodes.
    joining          boolean NOT NULL DEFAULT false
);
