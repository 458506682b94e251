
-- Failures of the workers: see src/node/stall.c.

CREATE FUNCTION tidemark.write_stall() RETURNS text
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_write_stall';
CREATE FUNCTION tidemark.mark_stall() RETURNS text
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_mark_stall';

REVOKE ALL ON FUNCTION tidemark.write_stall, tidemark.mark_stall FROM PUBLIC;
