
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
