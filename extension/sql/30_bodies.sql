
-- The body of an application's function, and of each that it may call. The catalogs do not say what a body calls, so this goes by
-- its words, its operators and its casts, and errs towards too many.
CREATE FUNCTION tidemark.bodies_reached(function oid) RETURNS TABLE (language name, body text)
    LANGUAGE sql STABLE STRICT ROWS 3 SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE reached (language, body) AS (
        SELECT prolang, coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc WHERE oid = function
        UNION
        SELECT prolang, coalesce(pg_get_function_sqlbody(p.oid), prosrc) FROM reached, LATERAL (
            SELECT oid FROM regexp_matches(body, '"([^"]+)"|([[:alnum:]_$]+)', 'g') word
                JOIN pg_proc ON proname = coalesce(word[1], lower(word[2]))::name
            UNION SELECT oprcode FROM pg_operator WHERE oid >= 16384 AND strpos(body, oprname) > 0
            UNION SELECT castfunc FROM pg_cast WHERE oid >= 16384 AND body ~* '::|\mcast\M') callee
        JOIN pg_proc p ON p.oid = callee.oid WHERE p.oid >= 16384)
    SELECT lanname, body FROM reached JOIN pg_language l ON l.oid = language
$$;
REVOKE ALL ON FUNCTION tidemark.bodies_reached FROM PUBLIC;

-- The numbers in a function's body that are OIDs of this server's objects, and that it uses as such. See src/admit/numbered.c.
CREATE FUNCTION tidemark.oids_in_body(function oid) RETURNS SETOF oid
    LANGUAGE sql STABLE STRICT SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
    SELECT number FROM pg_proc p, regexp_matches(prosrc, replace(
        '\m(\d{5,10})[''\s)]*(?:::\s*\w+\s*)*(?:::|as\s)\s*(?:pg_catalog\.)?(?:oid|REG)\M'
        '|(?:\m(?:nextval|currval|setval|REG|pg_get_\w+|pg_\w+_size)\s*\(?|(?:\moid|tableoid|relid|typid|REG)\s*(?::?=|<>|!=))[''\s]*(\d{5,10})\M',
        'REG', 'reg(?:class|type|proc|procedure|oper|operator|config|dictionary|namespace|role|collation)'), 'gi') found,
        oid(least(coalesce(found[1], found[2])::bigint, 4294967295)) number
    WHERE p.oid = function AND number >= 16384 AND number IN (
        SELECT objid FROM pg_depend UNION ALL SELECT oid FROM pg_namespace UNION ALL SELECT oid FROM pg_roles)
$$;
REVOKE ALL ON FUNCTION tidemark.oids_in_body FROM PUBLIC;

CREATE FUNCTION tidemark.body_may_read(body text) RETURNS boolean LANGUAGE c STABLE STRICT AS 'MODULE_PATHNAME', 'tidemark_body_may_read';

-- The indexes and the checks of domains that call a function which may read a table, each with the bodies that say so.
CREATE FUNCTION tidemark.reading_functions() RETURNS TABLE (class oid, object oid, bodies text) LANGUAGE sql STABLE AS $$
    WITH used (class, object, function) AS (
        SELECT d.classid, d.objid, coalesce(o.oprcode::oid, d.refobjid)
        FROM pg_depend d LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (d.refclassid, d.refobjid)
        WHERE d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND d.refobjid >= 16384
          AND (d.classid = 'pg_class'::regclass OR d.classid = 'pg_constraint'::regclass AND d.objid IN (SELECT oid FROM pg_constraint WHERE contypid > 0))
    ), reader (function, bodies) AS (
        SELECT function, lower(string_agg(body, ' ')) FROM (SELECT DISTINCT function FROM used) each_once, tidemark.bodies_reached(function)
        WHERE language NOT IN ('c', 'internal') AND (language NOT IN ('sql', 'plpgsql') OR tidemark.body_may_read(body)) GROUP BY function
    )
    SELECT class, object, bodies FROM used JOIN reader USING (function)
$$;
REVOKE ALL ON FUNCTION tidemark.body_may_read, tidemark.reading_functions FROM PUBLIC;
