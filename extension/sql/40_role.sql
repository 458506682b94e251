
-- What this server remembers about the deployment's etcd, so that a restored or rebuilt etcd cannot revive an epoch
-- that has ended.
CREATE TABLE tidemark.pins (
    singleton     boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    etcd_cluster  text,
    highest_epoch bigint NOT NULL DEFAULT 0
);
INSERT INTO tidemark.pins DEFAULT VALUES;

-- A disk's age, for telling a restored one from the node's own. The ceiling itself cannot say, because it catches up
-- with the time as soon as a server starts. "vouched" follows it only in an incarnation that etcd has allowed a lease.
ALTER TABLE tidemark.clock_ceiling ADD leased_incarnation bigint, ADD vouched bigint NOT NULL DEFAULT 1;

CREATE FUNCTION tidemark.incarnation() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_incarnation';

CREATE FUNCTION tidemark.vouch() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NEW.leased_incarnation = tidemark.incarnation() THEN
        NEW.vouched := greatest(NEW.vouched, NEW.ceiling);
    END IF;
    RETURN NEW;
END $$;
REVOKE ALL ON FUNCTION tidemark.incarnation, tidemark.vouch FROM PUBLIC;

CREATE TRIGGER vouch BEFORE UPDATE ON tidemark.clock_ceiling FOR EACH ROW EXECUTE FUNCTION tidemark.vouch();
ALTER TABLE tidemark.clock_ceiling ENABLE ALWAYS TRIGGER vouch;

-- The reigns that this node entered by a handoff.
CREATE TABLE tidemark.reigns (
    reign  bigint PRIMARY KEY,
    base_u bigint NOT NULL,
    -- As the primary: every commit of the reign lies after this position in the log.
    pin    pg_lsn,
    -- As the standby: the next thing to do before it may follow, and the reason if it has to be copied again.
    todo   text CHECK (todo IN ('save', 'rewind', 'start', 'recopy')),
    recopy text,
    -- As the primary: it went on with all its commits after a handoff that got stuck. base_u and pin are then those of before.
    resumed boolean NOT NULL DEFAULT false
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
