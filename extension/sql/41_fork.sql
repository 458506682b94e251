
-- The reigns in which this node became the primary at an earlier sync point than the ledger's head.
CREATE TABLE tidemark.forks (
    reign    bigint  PRIMARY KEY,
    through  bigint  NOT NULL, -- the U of the newest batch that the node held before it went back
    resume   bigint  NOT NULL, -- where the commits above that batch begin in the old primary's log, or 0
    unbroken boolean NOT NULL, -- its history led all the way from the earlier sync point to that batch
    summary  bytea             -- its definitions and sequences at that batch
);

-- The history that those forks undid. The old primary's slot has moved past it, so these rows are what takes that side back
-- too, and what the report of lost writes is made from. Tidemark never removes them.
CREATE TABLE tidemark.abandoned (
    reign    bigint NOT NULL,
    u        bigint NOT NULL,
    step     int    NOT NULL,
    table_id bigint NOT NULL, -- 0 for a schema change
    delta    bytea  NOT NULL
);
CREATE INDEX abandoned_order ON tidemark.abandoned (u, step, table_id);
