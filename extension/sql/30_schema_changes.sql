
CREATE FUNCTION tidemark.apply_schema_change(term bigint, u bigint, step int, change bytea) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_apply_schema_change';

-- Ends the processes that have kept a backend waiting for a lock for longer than the patience, and counts them. They may be sessions,
-- WAL senders or another extension's workers. Tidemark's own sessions are ended only for a table or an object, and not at all with spares_own.
--
-- Three kinds get no patience. A spare is only a guess. The archive's dump is thrown away if the schema changes. Autovacuum would give way when the
-- waiter looks for a deadlock, which the applier puts off.
--
-- A vacuum that prevents wraparound never gives way by itself, and the standby runs those at other times than the primary. It starts again once
-- it has been ended, and skips the pages that it had frozen. It is left alone only when wraparound is near, and then it runs at full speed.
CREATE FUNCTION tidemark.end_blockers(pid int, patience interval, spares_own boolean DEFAULT false) RETURNS bigint
    LANGUAGE sql STRICT SET search_path = pg_catalog, pg_temp AS $$
    SELECT count(*) FILTER (WHERE pg_terminate_backend(a.pid))
    FROM pg_locks l JOIN pg_stat_activity a ON a.pid = ANY (pg_blocking_pids($1)),
         LATERAL (SELECT l.waitstart < clock_timestamp() - patience) waited (too_long)
    WHERE l.pid = $1 AND NOT l.granted AND CASE
        WHEN a.backend_type LIKE 'tidemark %' THEN false
        WHEN a.backend_type = 'autovacuum worker' THEN a.query NOT LIKE '%(to prevent wraparound)' OR too_long AND (
            SELECT age(datfrozenxid) < current_setting('vacuum_failsafe_age')::int
               AND mxid_age(datminmxid) < current_setting('vacuum_multixact_failsafe_age')::int
            FROM pg_database WHERE datname = current_database())
        WHEN a.application_name = 'tidemark archive dump' AND NOT spares_own THEN true
        WHEN a.application_name IN ('tidemark spare', 'tidemark index check') AND a.usename = session_user THEN true
        WHEN a.application_name LIKE 'tidemark %' AND a.usename = session_user THEN
            too_long AND NOT spares_own AND a.backend_type = 'client backend' AND l.locktype IN ('relation', 'object')
        ELSE too_long
    END
$$;

-- Drops the temporary objects that a crash has left without a session, since they could be in a replayed statement's way.
CREATE FUNCTION tidemark.drop_orphaned_temporary_objects() RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_drop_orphaned_temporary_objects';

-- The rest are called by the C code, as the superuser and with the search path fixed.
--
-- Those that run for each statement keep their plans, since planning cost more than the statement itself. A kept plan must
-- not scan a catalog that was small when it was made.

-- The tables that store values of these types: directly, or in arrays, domains, ranges and composite types.
CREATE FUNCTION tidemark.tables_using(types oid[]) RETURNS oid[] LANGUAGE sql STABLE AS $$
    WITH RECURSIVE holder (type, relid) AS (
        SELECT unnest(types), 0::oid
        UNION
        SELECT coalesce(c.reltype, d.objid), c.oid
        FROM holder h
        JOIN pg_depend d ON d.refclassid = 'pg_type'::regclass AND d.refobjid = h.type
        LEFT JOIN pg_class c ON d.classid = 'pg_class'::regclass AND c.oid = d.objid AND d.objsubid > 0
        WHERE d.classid = 'pg_type'::regclass OR c.reltype <> 0)
    SELECT ARRAY(SELECT relid FROM holder WHERE relid <> 0 ORDER BY relid)
$$;

-- The tables with values that print the name of a role (regrole), of anything in a schema (regnamespace), or of a
-- relation, type or routine (regclass). Built-in types have no rows in pg_depend.
CREATE FUNCTION tidemark.tables_showing_names(kind oid) RETURNS oid[] LANGUAGE sql STABLE AS $$
    WITH alias AS (
        SELECT unnest(ARRAY[oid, typarray]) AS type FROM pg_type
        WHERE oid = ANY (CASE kind::regtype
            WHEN 'regrole'::regtype THEN '{regrole,aclitem}'::regtype[]
            WHEN 'regclass'::regtype THEN '{regclass,regtype,regproc,regprocedure,regoper,regoperator,regcollation}'
            ELSE '{regclass,regtype,regproc,regprocedure,regoper,regoperator,regcollation,regconfig,regdictionary,regnamespace}'
        END)
    ), direct AS (
        SELECT c.oid, c.reltype FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid
        WHERE a.attrelid >= 16384 AND a.atttypid IN (SELECT type FROM alias) AND c.reltype <> 0
    )
    SELECT ARRAY(SELECT oid FROM direct) || tidemark.tables_using(ARRAY(
        SELECT reltype FROM direct
        UNION SELECT oid FROM pg_type WHERE typbasetype IN (SELECT type FROM alias)
        UNION SELECT rngtypid FROM pg_range WHERE rngsubtype IN (SELECT type FROM alias)))
$$;

-- A statement that makes the empty table that CREATE TABLE AS made.
CREATE FUNCTION tidemark.create_table_sql(relid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT format('CREATE %sTABLE %s (%s) USING %I', CASE WHEN c.relpersistence = 'u' THEN 'UNLOGGED ' END, c.oid::regclass,
               (SELECT string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)) ||
                           CASE WHEN attcollation <> typcollation THEN ' COLLATE ' || attcollation::regcollation::text ELSE '' END,
                           ', ' ORDER BY attnum)
                FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = c.oid AND attnum > 0),
               (SELECT amname FROM pg_am WHERE oid = c.relam))
        || coalesce(' WITH (' || (
               SELECT string_agg(format('%s%I = %L', CASE WHEN r.oid <> c.oid THEN 'toast.' END, option_name, option_value), ', ')
               FROM pg_class r, pg_options_to_table(r.reloptions) WHERE r.oid IN (c.oid, c.reltoastrelid)) || ')', '')
    FROM pg_class c WHERE c.oid = relid
$$;

REVOKE ALL ON FUNCTION tidemark.apply_schema_change, tidemark.end_blockers, tidemark.tables_using, tidemark.tables_showing_names,
    tidemark.create_table_sql, tidemark.drop_orphaned_temporary_objects FROM PUBLIC;
