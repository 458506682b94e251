
-- The rows that have these primary keys, as deltas. Each key is an image of the key's columns.
CREATE FUNCTION tidemark.key_images(id bigint, keys bytea[]) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_key_images';
REVOKE ALL ON FUNCTION tidemark.key_images FROM PUBLIC;

-- See src/copy/appended.c.
CREATE FUNCTION tidemark.bookmark() RETURNS bytea
    LANGUAGE c STABLE AS 'MODULE_PATHNAME', 'tidemark_bookmark';
CREATE FUNCTION tidemark.page_images_at_bookmark(id bigint, first_page bigint, pages bigint, bookmark bytea) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_page_images_at_bookmark';
REVOKE ALL ON FUNCTION tidemark.bookmark, tidemark.page_images_at_bookmark FROM PUBLIC;

-- How often a standby's rows have changed and left no history, as in a roll-back or a repair. Rows move to other pages then,
-- so a scan that reads a table under several snapshots must start that table again.
CREATE TABLE tidemark.unrecorded_changes (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    times     bigint  NOT NULL
);
