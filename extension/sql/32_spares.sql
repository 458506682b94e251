-- The standby builds a spare while the primary builds an index. See src/capture/announce.c and src/replay/building.c.

-- On a primary: the builds in progress. Those that are settled stop waiting for the twin.
CREATE FUNCTION tidemark.ask_for_builds(settled bigint[]) RETURNS TABLE (number bigint, table_id bigint, definition text)
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_ask_for_builds';

-- On a standby: takes the next step towards a build's spare, and gives true once that is complete.
CREATE FUNCTION tidemark.advance_spare(number bigint, table_id bigint, definition text) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_advance_spare';

-- Retires the spares, and drops the shadows, of the builds up to a number, except those that are still going on.
CREATE FUNCTION tidemark.retire_spares(through bigint DEFAULT 9223372036854775807, going_on bigint[] DEFAULT '{}') RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_retire_spares';

CREATE FUNCTION tidemark.spares() RETURNS TABLE (index regclass, is_retired boolean) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT indexrelid, NOT indislive FROM pg_depend JOIN pg_index ON classid = 'pg_class'::regclass AND indexrelid = objid
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'tidemark'::regnamespace AND deptype = 'a'
$$;

-- Fails with a lock timeout while a long transaction uses the table.
CREATE FUNCTION tidemark.drop_retired_spare(index regclass) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_drop_retired_spare';

REVOKE ALL ON FUNCTION tidemark.ask_for_builds, tidemark.advance_spare, tidemark.retire_spares, tidemark.spares, tidemark.drop_retired_spare FROM PUBLIC;
