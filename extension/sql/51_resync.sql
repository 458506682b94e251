
-- The resync that a standby node needs, if it needs one. It leads from a sealed batch to the primary's rows at a later U.
CREATE TABLE tidemark.resync (
    singleton  boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    reign      bigint  NOT NULL,
    reason     text    NOT NULL,
    damaged    bigint[], -- if it is only to give these tables back the rows that they had at the last batch
    from_u     bigint,  -- this and the plan are NULL until the twin has answered
    plan       bytea,
    staged     boolean NOT NULL DEFAULT false, -- all of the difference is in the tables below
    obstacle   text     -- why no batch can lead there, if that has been found
);

-- The tables whose difference is complete, with the LtHash of the rows that go and of those that come.
CREATE TABLE tidemark.resync_tables (
    table_id bigint PRIMARY KEY,
    removed  bytea  NOT NULL,
    added    bytea  NOT NULL
);

-- Each delta only deletes, or only inserts.
CREATE TABLE tidemark.resync_deltas (
    table_id bigint  NOT NULL,
    inserts  boolean NOT NULL,
    number   int     NOT NULL,
    delta    bytea   NOT NULL,
    PRIMARY KEY (table_id, inserts, number)
);
DO $$
BEGIN
    ALTER TABLE tidemark.resync_deltas ALTER delta SET COMPRESSION lz4;
EXCEPTION WHEN feature_not_supported THEN
    NULL; -- This server was built without it.
END $$;

-- The elements of rows with large values, until those of each row are put together.
CREATE TABLE tidemark.resync_parts (
    table_id bigint NOT NULL,
    binding  bytea  NOT NULL,
    element  bytea  NOT NULL
);
