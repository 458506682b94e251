
-- The planner adds a call of this to a query that stores rows: see src/admit/writes.c.
CREATE FUNCTION tidemark.admit(relid oid, version tid) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_admit';
GRANT EXECUTE ON FUNCTION tidemark.admit TO PUBLIC; -- whatever the default privileges are
