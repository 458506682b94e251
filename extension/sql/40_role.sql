
-- What this server remembers about the deployment's etcd, so that a restored or rebuilt etcd cannot revive an epoch
-- that has ended.
CREATE TABLE tidemark.pins (
    singleton     boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    etcd_cluster  text,
    highest_epoch bigint NOT NULL DEFAULT 0
);
INSERT INTO tidemark.pins DEFAULT VALUES;
