
-- What this server remembers about the deployment's etcd, so that a restored or rebuilt etcd cannot revive an epoch
-- that has ended.
CREATE TABLE tidemark.pins (
    singleton     boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    etcd_cluster  text,
    highest_epoch bigint NOT NULL DEFAULT 0
);
INSERT INTO tidemark.pins DEFAULT VALUES;

-- The reigns that this node entered by a handoff.
CREATE TABLE tidemark.reigns (
    reign  bigint PRIMARY KEY,
    base_u bigint NOT NULL,
    -- As the primary: every commit of the reign lies after this position in the log.
    pin    pg_lsn,
    -- As the standby: what is left to do before it may follow, and why if that is a new copy.
    todo   text CHECK (todo IN ('start', 'rewind', 'recopy')),
    recopy text,
    CHECK (pin IS NULL OR todo IS NULL)
);

-- What this node had committed beyond the base of a reign that began with a failover, in log order. Tidemark never
-- removes these rows.
CREATE TABLE tidemark.lost_writes (
    reign     bigint NOT NULL,
    position  bigint NOT NULL,
    commit_ts bigint NOT NULL,
    lsn       bigint NOT NULL, -- of the commit record
    xid       bigint NOT NULL,
    change    json   NOT NULL,
    PRIMARY KEY (reign, position)
);
