
-- Unlogged tables and materialized views exist on both sides, but only the primary fills them.
CREATE VIEW tidemark.locally_filled AS
    SELECT c.oid::regclass AS relid, relkind = 'm' AS is_view, relispopulated AS populated
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE (relkind = 'm' OR relkind = 'r' AND relpersistence = 'u')
      AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'tidemark')
      AND nspname <> ALL ((SELECT excluded_schemas FROM tidemark.node)::name[]);

-- On a former primary: marks a materialized view as not populated, or else empties it or an unlogged table.
CREATE FUNCTION tidemark.discard_contents(relid regclass) RETURNS void LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_discard_contents';
CREATE FUNCTION tidemark.refresh_view(relid oid) RETURNS void LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_refresh_view';

-- The materialized views that this server has yet to refresh since it became the primary, or could not.
CREATE TABLE tidemark.unrefreshed_views (
    relid oid PRIMARY KEY,
    error text
);

-- The settings that a session of the view's owner would start with, as far as they can change what a query gives. Later ones win.
CREATE FUNCTION tidemark.refresh_settings(relid oid) RETURNS TABLE (name text, value text) LANGUAGE sql STABLE AS $$
    SELECT name, value FROM (
        SELECT 0, 'search_path', boot_val FROM pg_settings WHERE name = 'search_path'
        UNION ALL
        SELECT 1, name, setting FROM pg_file_settings WHERE name = 'search_path' AND applied
        UNION ALL
        SELECT 2 + 2 * (setrole <> 0)::int + (setdatabase <> 0)::int, option_name, option_value
        FROM pg_db_role_setting, pg_options_to_table(setconfig)
        WHERE setrole IN (0, (SELECT relowner FROM pg_class WHERE oid = relid))
          AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))) s (rank, name, value)
    WHERE name IN ('search_path', 'TimeZone', 'DateStyle', 'IntervalStyle', 'default_text_search_config', 'work_mem', 'maintenance_work_mem')
       OR name ~ '\.' AND name !~ '^tidemark\.' AND name NOT IN (SELECT p.name FROM pg_settings p WHERE context <> 'user')
    ORDER BY rank
$$;

REVOKE ALL ON FUNCTION tidemark.discard_contents, tidemark.refresh_view, tidemark.refresh_settings FROM PUBLIC;
