
CREATE VIEW tidemark.sync_points AS
    SELECT number, epoch, u, d, encode(checksum, 'hex') AS checksum, time, nodes, encode(previous, 'hex') AS previous, back_to, skipped,
           encode(commits, 'hex') AS commits, lost_until
    FROM tidemark.markers WHERE number >= (SELECT coalesce(max(below), 0) FROM tidemark.marker_gaps); -- so it never shows a gap
GRANT SELECT ON tidemark.sync_points TO PUBLIC;

-- The names that a table has had on this server: see src/past/bound.c. The C code knows the order of the columns.
CREATE TABLE tidemark.former_names (
    relid      oid    NOT NULL,
    name       text   NOT NULL,
    renamed_by bigint NOT NULL -- the last transaction that took this name away
);
CREATE INDEX former_names_relid ON tidemark.former_names (relid);

CREATE FUNCTION tidemark.at(some_table anyelement, d bigint) RETURNS SETOF anyelement
    LANGUAGE c STABLE AS 'MODULE_PATHNAME', 'tidemark_at';

-- The D that tidemark.read_at = 'latest' means in this transaction.
CREATE FUNCTION tidemark.latest_point() RETURNS bigint
    LANGUAGE c STABLE AS 'MODULE_PATHNAME', 'tidemark_latest_point';

-- The D of the last sync point at or before a time.
CREATE FUNCTION tidemark.point_at(moment timestamptz) RETURNS bigint
    LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    found_d bigint;
BEGIN
    -- set_config() would take a NULL for RESET, and the session would read the present.
    IF moment IS NULL THEN
        RAISE null_value_not_allowed USING MESSAGE = 'cannot find the sync point of a null time';
    END IF;
    PERFORM tidemark.latest_point(); -- which a primary refuses: its list ends where it was promoted
    found_d := (SELECT max(d) FROM tidemark.sync_points WHERE d <= greatest(least(extract(epoch FROM moment) * 1000000, 9e18), 0)::bigint);
    IF found_d IS NULL THEN
        RAISE SQLSTATE '72000' USING
            MESSAGE = format('this server has no sync point at or before %s', moment),
            HINT = 'Use "tidemark restore --at" to get it from the archive.';
    END IF;
    RETURN found_d;
END $$;

-- The two halves that the planner puts in the place of at(). The cost puts other conditions first. With a condition, they are
-- right only for the rows that meet it. "family" is a digest of the partitions and children that
-- the scan was planned for. The second gives about as many rows as the first hides, so the planner is to count only the table's.
CREATE FUNCTION tidemark.at_keeps(some_table anyelement, d bigint, site int, member oid, version tid,
                                  condition pg_node_tree DEFAULT NULL, "values" record DEFAULT NULL, family bigint DEFAULT NULL) RETURNS boolean
    LANGUAGE c STABLE COST 20 AS 'MODULE_PATHNAME', 'tidemark_at_keeps';
CREATE FUNCTION tidemark.at_restores(some_table anyelement, d bigint, site int,
                                     condition pg_node_tree DEFAULT NULL, "values" record DEFAULT NULL, family bigint DEFAULT NULL) RETURNS SETOF anyelement
    LANGUAGE c STABLE ROWS 1 AS 'MODULE_PATHNAME', 'tidemark_at_restores';

-- For the first half: a value of a live row, or NULL if its column did not exist yet.
CREATE FUNCTION tidemark.at_column(value anyelement, d bigint, member oid, column_name name) RETURNS anyelement
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_at_column';

CREATE FUNCTION tidemark.images_at(id bigint, u bigint) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_images_at';
REVOKE ALL ON FUNCTION tidemark.images_at FROM PUBLIC;

-- Deltas of whole images that lead from a table at batch u to that table now.
CREATE FUNCTION tidemark.net_since(id bigint, u bigint) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_net_since';
REVOKE ALL ON FUNCTION tidemark.net_since FROM PUBLIC;

-- The planner puts these in the place of pg_sequence_last_value() and pg_get_sequence_data(): see src/past/sequences.c.
CREATE FUNCTION tidemark.sequence_last_value(sequence regclass) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_sequence_last_value';
CREATE FUNCTION tidemark.sequence_data(sequence regclass, OUT last_value bigint, OUT is_called boolean)
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_sequence_data';
