
-- The planner adds a call of this to a query that stores rows: see src/admit/writes.c.
CREATE FUNCTION tidemark.admit(relid oid, version tid) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_admit';
GRANT EXECUTE ON FUNCTION tidemark.admit TO PUBLIC; -- whatever the default privileges are

-- These refuse what is older than Tidemark, and no statement could make now: see src/admit/entries.c and src/admit/numbered.c.
CREATE FUNCTION tidemark.admit_entries(id bigint, first_page bigint, pages bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_admit_entries';
CREATE FUNCTION tidemark.admit_bodies() RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_admit_bodies';
REVOKE ALL ON FUNCTION tidemark.admit_entries, tidemark.admit_bodies FROM PUBLIC;
