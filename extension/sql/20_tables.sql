
-- The identity of each replicated table and sequence. The output plugin reads this table as it was at the time of each
-- change. The C code knows the order of the columns.
CREATE TABLE tidemark.tables (
    id             bigint   PRIMARY KEY CHECK (id > 0),
    relid          regclass NOT NULL UNIQUE,
    kind           text     NOT NULL CHECK (kind IN ('table', 'sequence')),
    column_ids     int[]    NOT NULL, -- by attnum; 0 for a dropped column
    last_column_id int      NOT NULL,
    parents        oid[]    NOT NULL,
    since          bigint   NOT NULL, -- the batch that created it on this standby, or 0
    births         bytea[],           -- by attnum: each column's birth value, as an image has it
    binding        int[],             -- the ids of the columns by which the checksum ties a value to its row
    ever_bound     int[]              -- those of this binding and of all before it
) WITH (user_catalog_table = true);

-- Out-of-line values cannot be read while decoding.
ALTER TABLE tidemark.tables ALTER column_ids SET STORAGE MAIN, ALTER parents SET STORAGE MAIN;
ALTER TABLE tidemark.tables ALTER births SET STORAGE MAIN, ALTER binding SET STORAGE MAIN, ALTER ever_bound SET STORAGE MAIN;

-- The last batch in which an existing table joined or left each parent, or a name that the relation now uses meant
-- something else. It cannot be read before that.
CREATE TABLE tidemark.regroupings (
    parent oid    PRIMARY KEY,
    u      bigint NOT NULL
);

-- On the primary: where each sequence stood when it was restarted, dropped or set back, for as long as the slot is behind that
-- moment. The C code knows the order of the columns.
CREATE TABLE tidemark.former_positions (
    lsn    pg_lsn  NOT NULL,
    clock  bigint  NOT NULL, -- above the timestamp of every commit that had drawn a value
    id     bigint  NOT NULL,
    value  bigint  NOT NULL,
    called boolean NOT NULL
);
CREATE INDEX former_positions_lsn_idx ON tidemark.former_positions (lsn);
CREATE INDEX former_positions_clock_idx ON tidemark.former_positions (clock);

-- On the primary the planner puts these in the place of pg_catalog.setval, whose privileges they check: see src/tables/setval.c.
CREATE FUNCTION tidemark.setval(regclass, bigint) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_setval';
CREATE FUNCTION tidemark.setval(regclass, bigint, boolean) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_setval';

-- Where the sequences stood when a former primary began to open again in a reign. Each attempt to open skips ahead from these
-- positions, so attempts that fail do not add up.
CREATE TABLE tidemark.resumed_positions (
    reign  bigint  NOT NULL,
    id     bigint  NOT NULL,
    value  bigint  NOT NULL,
    called boolean NOT NULL
);

-- Tables and sequences that should be replicated and have no identity yet.
CREATE FUNCTION tidemark.untracked() RETURNS SETOF regclass
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_untracked';
-- On the primary: gives a table an identity and full old rows.
CREATE FUNCTION tidemark.track(regclass) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_track';
CREATE FUNCTION tidemark.definition(id bigint) RETURNS jsonb
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_definition';
CREATE FUNCTION tidemark.definitions() RETURNS SETOF jsonb
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_definitions';
-- On the standby: gives the local relation of that name this identity.
CREATE FUNCTION tidemark.bind(definition jsonb) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_bind';
-- The last_value and is_called of each sequence.
CREATE FUNCTION tidemark.sequence_values(only_news boolean DEFAULT false, OUT id bigint, OUT value bigint, OUT called boolean) RETURNS SETOF record
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_sequence_values';
-- Every row of a table in the current snapshot, as deltas that add rows, of about 1 MiB each.
CREATE FUNCTION tidemark.images(id bigint) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_images';
-- The image of one row of a replicated table.
CREATE FUNCTION tidemark.image(record) RETURNS bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_image';
-- An image as an object of text values.
CREATE FUNCTION tidemark.image_json(id bigint, image bytea) RETURNS jsonb
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_image_json';

REVOKE ALL ON FUNCTION tidemark.untracked, tidemark.track, tidemark.definition, tidemark.definitions, tidemark.bind,
    tidemark.sequence_values, tidemark.images, tidemark.image, tidemark.image_json FROM PUBLIC;
