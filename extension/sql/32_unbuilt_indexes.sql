
-- The indexes that a replayed statement declared without building them. See src/indexes/indexes.h.
CREATE TABLE tidemark.unbuilt_indexes (
    index oid PRIMARY KEY,
    since timestamptz NOT NULL DEFAULT clock_timestamp(),
    error text -- of the last try, if the index itself was at fault
);

-- Those that are still to be built. One that was dropped, or rebuilt by something else, may keep its row above for a while.
CREATE VIEW tidemark.index_builds AS
    SELECT index::regclass, indrelid::regclass AS "table", indisunique OR indisexclusion AS enforces, since, error
    FROM tidemark.unbuilt_indexes JOIN pg_index ON indexrelid = index WHERE NOT indisvalid;

-- What tidemark.declared_indexes adds to queries. It goes by their snapshot.
CREATE FUNCTION tidemark.is_unbuilt(index oid) RETURNS boolean LANGUAGE sql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM tidemark.unbuilt_indexes u WHERE u.index = $1)
$$;

CREATE FUNCTION tidemark.build_index_step(index oid) RETURNS boolean LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_build_index_step';

REVOKE ALL ON FUNCTION tidemark.is_unbuilt, tidemark.build_index_step FROM PUBLIC;
