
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

-- The archive has no secrets. So a refill keeps here those that the node had, from before it drops anything until it has ended.
CREATE TABLE tidemark.kept_passwords (
    role     name PRIMARY KEY,
    password text,
    current  boolean NOT NULL -- false if the node had fallen behind, and may have missed a change to it
);
CREATE TABLE tidemark.kept_options (object text PRIMARY KEY, options text[]); -- of user mappings and foreign servers

-- The roles for which a refill had no password that is known to be current, with the one that it left them. For as long as that
-- has not been changed, a copy does not let it replace the twin's, which may be the only right one.
CREATE TABLE tidemark.doubtful_passwords (role oid PRIMARY KEY, password text);

-- Files the passwords that have just been set aside under the names that their roles had at u, as far as history shows.
CREATE FUNCTION tidemark.rename_kept_passwords(u bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    change jsonb;
BEGIN
    FOR change IN
        SELECT convert_from(delta, 'UTF8')::jsonb FROM tidemark.history h
        WHERE h.u > $1 AND CASE WHEN table_id = 0 THEN position('"role_was"'::bytea IN delta) > 0 END ORDER BY h.u DESC, step DESC
    LOOP
        DELETE FROM tidemark.kept_passwords WHERE role = change->>'role_was'; -- a later role has taken the name
        UPDATE tidemark.kept_passwords SET role = change->>'role_was' WHERE role = change->>'role_is';
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION tidemark.rename_kept_passwords FROM PUBLIC;
