
-- The columns that the schema change at (u, step) dropped without their values being logged: see src/apply/dropped.c. The C code
-- knows the order of the columns.
CREATE TABLE tidemark.dropped_columns (
    table_id  bigint,
    u         bigint,
    step      int,
    column_id int,
    state     "char" NOT NULL, -- its values are (h)idden in the rows, all (s)aved in history, saved but in (d)oubt, or (l)ost
    attnum    int    NOT NULL,
    type      oid    NOT NULL,
    birth     bytea,
    missing   bytea,           -- the text that rows have which are older than the column
    needs     oid[]  NOT NULL, -- the types without which its values cannot be read
    PRIMARY KEY (table_id, u, step, column_id)
);

-- Moves into history the dropped values that a table's rows still hold.
CREATE FUNCTION tidemark.save_dropped_values(id bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_save_dropped_values';

-- For an object that is about to go, or to print its values otherwise.
CREATE FUNCTION tidemark.save_values_needing(needed oid) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tidemark.save_dropped_values(table_id) FROM tidemark.dropped_columns WHERE state = 'h' AND needed = ANY (needs);
    RETURN NULL;
END $$;

REVOKE ALL ON FUNCTION tidemark.save_dropped_values, tidemark.save_values_needing FROM PUBLIC;
