
-- A value in pieces of 4 MiB, of which only the last is shorter. Call it in the select list.
CREATE FUNCTION tidemark.pieces(whole bytea) RETURNS SETOF bytea
    LANGUAGE c STRICT IMMUTABLE ROWS 1 AS 'MODULE_PATHNAME', 'tidemark_pieces';
REVOKE ALL ON FUNCTION tidemark.pieces FROM PUBLIC;
