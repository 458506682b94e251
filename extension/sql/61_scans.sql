-- A scan moves from one snapshot to the next with these: see src/copy/renewal.c.

-- Takes a snapshot beside the transaction's own, and exports it.
CREATE FUNCTION tidemark.next_snapshot() RETURNS text
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_next_snapshot';
CREATE FUNCTION tidemark.ends_by_next_snapshot(xid bigint) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_ends_by_next_snapshot';

-- Which transactions have written which pages: by the WAL between two insert positions, or by the rows on some pages, of the
-- transactions that the snapshot takes to be running.
CREATE FUNCTION tidemark.logged_writes(files oid[], from_lsn bigint, to_lsn bigint) RETURNS TABLE (file oid, page bigint, xid bigint)
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_logged_writes';
CREATE FUNCTION tidemark.unseen_writes(id bigint, first_page bigint, pages bigint) RETURNS TABLE (file oid, page bigint, xid bigint)
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_unseen_writes';

-- Like page_images_for, but only the rows that arrive with the next snapshot, or else those that leave.
CREATE FUNCTION tidemark.changed_images(id bigint, pages bigint[], u bigint, arrived boolean) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_changed_images';

REVOKE ALL ON FUNCTION tidemark.next_snapshot, tidemark.ends_by_next_snapshot, tidemark.logged_writes, tidemark.unseen_writes,
    tidemark.changed_images FROM PUBLIC;
