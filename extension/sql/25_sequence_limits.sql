
-- How far a failover may move a sequence before a CHECK constraint refuses its values: see src/gate/probe.c.

CREATE FUNCTION tidemark.probe(owner oid, query text, value numeric) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_probe';

-- The query stands for a constraint: it gives a row if the value $1 passes, and none or an error otherwise.
CREATE FUNCTION tidemark.passes(owner oid, query text, value numeric) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    passes boolean := false;
BEGIN
    passes := tidemark.probe(owner, query, value);
    RAISE 'this lets go of the locks that the query took';
EXCEPTION WHEN OTHERS OR assert_failure THEN
    RETURN passes;
END $$;

-- The last value that passes such a query within that many steps after "used". It is NULL if the furthest passes, and also if the very next
-- does not: then either the sequence is at its end already, or the query does not show what the constraint asks of it.
CREATE FUNCTION tidemark.last_passing(owner oid, query text, used numeric, step numeric, steps numeric) RETURNS numeric
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    give_up timestamptz := clock_timestamp() + interval '20 s'; -- a slow function must not hold a failover for 64 calls
    passed numeric := 0;
    failed numeric := steps + 1;
    tried numeric := 1;
BEGIN
    WHILE failed - passed > 1 AND clock_timestamp() < give_up LOOP
        IF tidemark.passes(owner, query, used + step * tried) THEN
            passed := tried;
        ELSE
            failed := tried;
        END IF;
        tried := CASE WHEN tried = 1 THEN steps ELSE div(passed + failed, 2) END;
    END LOOP;
    RETURN CASE WHEN passed NOT IN (0, steps) THEN used + step * passed END;
END $$;

REVOKE ALL ON FUNCTION tidemark.probe, tidemark.passes, tidemark.last_passing FROM PUBLIC;
