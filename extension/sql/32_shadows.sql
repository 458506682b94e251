-- The standby fills a shadow while the primary rewrites a table. See src/replay/shadows.c.

-- Each of these three needs a transaction of its own.
CREATE FUNCTION tidemark.make_shadow(number bigint, table_id bigint, definition text) RETURNS oid
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_make_shadow';
CREATE FUNCTION tidemark.fill_shadow(shadow oid, definition text) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_fill_shadow';
CREATE FUNCTION tidemark.index_shadow(shadow oid, definition text) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_index_shadow';

-- As tidemark.images, for the rows of a table's shadow.
CREATE FUNCTION tidemark.shadow_images(table_id bigint, shadow oid) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_shadow_images';

-- In a batch, before and after the statement is replayed. The caller has compared the shadow's checksum.
CREATE FUNCTION tidemark.vacate_for_shadow(term bigint, table_id bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_vacate_for_shadow';
CREATE FUNCTION tidemark.adopt_shadow(term bigint, table_id bigint, shadow oid, new_rows bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_adopt_shadow';

REVOKE ALL ON FUNCTION tidemark.make_shadow, tidemark.fill_shadow, tidemark.index_shadow, tidemark.shadow_images, tidemark.vacate_for_shadow,
    tidemark.adopt_shadow FROM PUBLIC;
