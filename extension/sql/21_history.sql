
-- What each batch did, in order of step. It is a queue: rows arrive at the top of u and are pruned from the bottom.
CREATE TABLE tidemark.history (
    u        bigint NOT NULL,
    step     int    NOT NULL,
    table_id bigint NOT NULL, -- 0 for a schema change
    delta    bytea  NOT NULL
) WITH (
    -- Vacuum after a fixed amount of pruning, however long the window is. Never truncate: that locks out apply.
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 200000, autovacuum_vacuum_cost_delay = 0,
    vacuum_truncate = false,
    toast.autovacuum_vacuum_scale_factor = 0, toast.autovacuum_vacuum_threshold = 200000,
    toast.autovacuum_vacuum_cost_delay = 0, toast.vacuum_truncate = false
);
CREATE INDEX history_order ON tidemark.history (u, step, table_id);
ALTER TABLE tidemark.history ALTER delta SET STATISTICS 0;

-- The commits of each batch, unfolded, for the archive: see docs/reference/commits.md. It is a queue, like history.
CREATE TABLE tidemark.commits (
    u       bigint NOT NULL,
    page    int    NOT NULL,
    records bytea  NOT NULL
) WITH (
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, autovacuum_vacuum_cost_delay = 0, vacuum_truncate = false,
    toast.autovacuum_vacuum_scale_factor = 0, toast.autovacuum_vacuum_threshold = 50000,
    toast.autovacuum_vacuum_cost_delay = 0, toast.vacuum_truncate = false
);
CREATE INDEX commits_order ON tidemark.commits (u, page);
ALTER TABLE tidemark.commits ALTER records SET STATISTICS 0;

-- One row for each sealed batch. The oldest is the limit of reads at D.
CREATE TABLE tidemark.batches (
    u          bigint  PRIMARY KEY,
    resume_lsn pg_lsn  NOT NULL,
    mark       bigint  NOT NULL,
    mark_lsn   pg_lsn  NOT NULL,
    digest     bytea,
    is_full    boolean NOT NULL DEFAULT false,
    summary    bytea,
    opens      boolean NOT NULL DEFAULT false, -- no history leads to it from the batch before
    based      boolean NOT NULL DEFAULT false, -- it opens, and the node has stored a base snapshot for the history after it
    link       bytea, -- the last one of the chain of commits
    has_commits boolean NOT NULL DEFAULT false, -- tidemark.commits has all that it did
    link_in_doubt boolean NOT NULL DEFAULT false, -- it was sealed again, and the link may not be the published one
    chain_part bytea -- the hash of the link and the tables' ids; NULL if markers cover the link alone
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, vacuum_truncate = false);

-- The ledger.
CREATE TABLE tidemark.markers (
    number   bigint      PRIMARY KEY,
    epoch    bigint      NOT NULL,
    u        bigint      NOT NULL,
    d        bigint      NOT NULL,
    time     timestamptz NOT NULL,
    nodes    int         NOT NULL,
    checksum bytea       NOT NULL,
    previous bytea       NOT NULL,
    back_to  bigint, -- in the record of a fork: the sync point whose rows it has
    skipped  bigint      NOT NULL DEFAULT 0,
    commits  bytea, -- the roll-up of the nodes' chains of commits; NULL in a marker of version 1
    lost_until bigint, -- a failover may have given up commits above the sync point before, up to this timestamp
    departs  boolean -- true if it is the first after a repair or a copy of some node
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, vacuum_truncate = false);
CREATE INDEX markers_d ON tidemark.markers (d);

-- The last markers that the coordinator has proposed, as wire.Marker. Each is stored here before etcd hears of it, and may or may not
-- have been published. The slots are used in turn, by the marker's number.
CREATE TABLE tidemark.proposals (slot int PRIMARY KEY, marker bytea NOT NULL) WITH (fillfactor = 50, vacuum_truncate = false);

-- Each row is a marker whose predecessor the node has missed, as the primary or with its disk, and not yet fetched.
CREATE TABLE tidemark.marker_gaps (below bigint PRIMARY KEY);

-- A checkpoint of each table's LtHash.
CREATE TABLE tidemark.sums (
    table_id bigint PRIMARY KEY,
    u        bigint NOT NULL,
    sum      bytea  NOT NULL
);
ALTER TABLE tidemark.sums ALTER sum SET STORAGE EXTERNAL; -- It is random, so compressing it is wasted work.
ALTER TABLE tidemark.sums SET (toast_tuple_target = 8160);

-- A schema change that gives a table another binding, or drops a column without logging its values, changes the table's checksum
-- with no delta. Each row is at the u and step of such a change.
CREATE TABLE tidemark.turns (
    u        bigint,
    step     int,
    table_id bigint,
    sum      bytea NOT NULL, -- the checksum afterwards
    undo     bytea NOT NULL, -- the checksum before, less that
    rebinds  boolean NOT NULL, -- the table has a binding afterwards, and it is a new one
    PRIMARY KEY (u, step, table_id)
);

DO $$
BEGIN
    ALTER TABLE tidemark.history ALTER delta SET COMPRESSION lz4;
    ALTER TABLE tidemark.commits ALTER records SET COMPRESSION lz4;
EXCEPTION WHEN feature_not_supported THEN
    NULL; -- This server was built without it.
END $$;

-- Ends every session that holds the apply term, and raises it.
CREATE FUNCTION tidemark.take_term() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_take_term';
-- Holds the term until this transaction ends; SQLSTATE TM001 if it is stale.
CREATE FUNCTION tidemark.hold_term(term bigint) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_hold_term';
CREATE FUNCTION tidemark.await_replica(patience_ms int, OUT flushed bigint, OUT replicated bigint)
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_await_replica';
-- Holds the term, applies each delta and stores it as history (unless u is NULL).
CREATE FUNCTION tidemark.apply(term bigint, u bigint, step int, table_ids bigint[], deltas bytea[]) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_apply';
-- As apply, but faster if a delta's old rows are all that its table holds. It then rewrites the table.
CREATE FUNCTION tidemark.replace_rows(term bigint, u bigint, step int, table_ids bigint[], deltas bytea[]) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_replace_rows';
CREATE FUNCTION tidemark.guarded_columns(id bigint) RETURNS int[]
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_guarded_columns';
-- Removes the batches above a timestamp, and undoes and removes their history, newest first.
CREATE FUNCTION tidemark.undo(term bigint, above bigint, max_bytes bigint) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_undo';

REVOKE ALL ON FUNCTION tidemark.take_term, tidemark.hold_term, tidemark.apply, tidemark.replace_rows, tidemark.guarded_columns,
    tidemark.undo, tidemark.await_replica FROM PUBLIC;
