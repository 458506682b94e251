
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

-- As apply. With no u it does not check that a new row encodes to its image, which a restore's scan does anyway.
CREATE FUNCTION tidemark.load_unchecked(term bigint, u bigint, step int, table_ids bigint[], deltas bytea[]) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_load_unchecked';
REVOKE ALL ON FUNCTION tidemark.load_unchecked FROM PUBLIC;

-- The sync point of the node's last refill, and where the commits above it begin in the old primary's log. That primary checks
-- its slot against this when it rejoins. It is kept apart from the batch, because it is not enough to stream from.
CREATE TABLE tidemark.refilled (u bigint PRIMARY KEY, resume bigint NOT NULL);

-- The sync points to which an operator lets a refill take this node without a rehearsal. The end of a refill empties it.
CREATE TABLE tidemark.waived_rehearsals (point bigint PRIMARY KEY);

-- Likewise without the archive's secrets, if the agent lacks their key.
CREATE TABLE tidemark.waived_secrets (point bigint PRIMARY KEY);

-- The room on the disk that holds a path, which may be relative to the data directory.
CREATE FUNCTION tidemark.free_bytes(path text) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_free_bytes';

-- Waits for the end of a rehearsal, which is the given transaction of the given backend. It ends that backend, and fails, if the
-- disk of one of the paths has less than the reserve left. It runs in the server, so that it goes on while the agent is held up.
CREATE FUNCTION tidemark.guard_room(rehearsal xid8, backend int, paths text[], reserve bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    path text;
BEGIN
    WHILE pg_xact_status(rehearsal) = 'in progress' LOOP
        FOREACH path IN ARRAY paths LOOP
            IF tidemark.free_bytes(path) < reserve THEN
                PERFORM pg_terminate_backend(backend);
                RAISE disk_full USING MESSAGE = format('the disk of %s had less than %s MiB left', path, reserve >> 20);
            END IF;
        END LOOP;
        PERFORM pg_sleep(0.01);
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION tidemark.free_bytes, tidemark.guard_room FROM PUBLIC;
