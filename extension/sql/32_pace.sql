-- Large transactions and runs of schema changes wait for the twin. See src/capture/pace.c.

-- On a primary: what the twin is making progress with, and is worth waiting for. It counts for a second.
CREATE FUNCTION tidemark.note_backlog(is_behind boolean, xids bigint[], builds bigint[]) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_note_backlog';
REVOKE ALL ON FUNCTION tidemark.note_backlog FROM PUBLIC;

-- COPY is given a call of this as a condition, so that it can sleep between rows. A volatile one would make it store them one by one.
CREATE FUNCTION tidemark.pace() RETURNS boolean
    LANGUAGE c STABLE AS 'MODULE_PATHNAME', 'tidemark_pace';
GRANT EXECUTE ON FUNCTION tidemark.pace TO PUBLIC; -- whatever the default privileges are
