
-- See src/rows/continuity.c.
CREATE FUNCTION tidemark.keep_slot_snapshot(lsn pg_lsn, content bytea) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_keep_slot_snapshot';
REVOKE ALL ON FUNCTION tidemark.keep_slot_snapshot FROM PUBLIC;
