
-- The last schema changes, so that a twin whose stream has a gap can still replay those that it lacks. A standby keeps only the
-- numbers of those that it has replayed. A number is the clock at which the change was logged. Not all changes commit in that
-- order, but two that concern one object do.
CREATE TABLE tidemark.recent_changes (
    number bigint PRIMARY KEY,
    change bytea  -- as it was logged, secrets included
);

-- What is left of the older ones: the highest number, and the exclusive or of the hashes of all.
CREATE TABLE tidemark.forgotten_changes (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    through   bigint  NOT NULL,
    folded    bigint  NOT NULL
);
INSERT INTO tidemark.forgotten_changes (through, folded) VALUES (0, 0);

-- Which schema changes this server has had: those two numbers, and then those of the recent ones.
CREATE FUNCTION tidemark.known_changes() RETURNS bigint[] LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT ARRAY[through, folded] || ARRAY(SELECT number FROM tidemark.recent_changes ORDER BY number) FROM tidemark.forgotten_changes
$$;

-- It is the same for two such lists if they stand for the same changes, whichever of those each has forgotten.
CREATE FUNCTION tidemark.hash_changes(known bigint[]) RETURNS bigint LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT known[2] # coalesce(bit_xor(hashint8extended(number, 0)), 0) FROM unnest(known[3:]) number
$$;

-- For a standby that has been given the schema of a server which had these changes.
CREATE FUNCTION tidemark.set_known_changes(known bigint[]) RETURNS void LANGUAGE sql STRICT SET search_path = pg_catalog, pg_temp AS $$
    UPDATE tidemark.forgotten_changes SET through = known[1], folded = known[2];
    DELETE FROM tidemark.recent_changes;
    INSERT INTO tidemark.recent_changes (number) SELECT unnest(known[3:]);
$$;

CREATE FUNCTION tidemark.note_replayed_change(number bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_note_replayed_change';

REVOKE ALL ON FUNCTION tidemark.known_changes, tidemark.hash_changes, tidemark.set_known_changes, tidemark.note_replayed_change FROM PUBLIC;
