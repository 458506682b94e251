
-- Whom a primary's leader asks for the time: see src/node/exchange.c.

CREATE FUNCTION tidemark.name_timekeeper(place integer, name text, host text, port integer, key bytea) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_name_timekeeper';
-- The server's timekeepers, those of them that answer no datagrams, and the grid lines that it has lately found sound.
CREATE FUNCTION tidemark.timekeepers(OUT names text[], OUT silent text[], OUT runs bytea)
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_timekeepers';
-- Hands in a timekeeper's answer, and waits for the next question that no datagram can bring to it.
CREATE FUNCTION tidemark.carry_time(place integer, answer bytea) RETURNS bytea
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_carry_time';
REVOKE ALL ON FUNCTION tidemark.name_timekeeper, tidemark.timekeepers, tidemark.carry_time FROM PUBLIC;

-- Puts a timekeeper at a place of the list, or none if the name is empty.
CREATE FUNCTION tidemark.lease_timekeeper(place integer, name text, host text DEFAULT '', port integer DEFAULT 0, key bytea DEFAULT '') RETURNS void
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.name_timekeeper($1, $2, $3, $4, $5);
$$;
