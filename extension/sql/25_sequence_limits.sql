
-- How far a failover may move a sequence before the application's own code refuses its values: see internal/history/headroom.

-- The outcomes of trials, which are run ahead of time. The key is a hash of all that an outcome rests on, and of the format.
CREATE TABLE tidemark.sequence_trials (
    trial      bytea       PRIMARY KEY CHECK (length(trial) = 32),
    verdict    text        NOT NULL CHECK (verdict IN ('passed', 'refused', 'broke')),
    last_value bigint      NOT NULL, -- the last that passed
    tried_at   timestamptz NOT NULL
);

CREATE FUNCTION tidemark.probe(owner oid, query text, value numeric) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_probe';

-- The query stands for a constraint, and gives a row if the value $1 passes. The result is NULL if it fails. A wait for a lock, or a lack
-- of memory, says nothing of the value.
CREATE FUNCTION tidemark.passes(owner oid, query text, value numeric) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    passes boolean;
BEGIN
    passes := tidemark.probe(owner, query, value);
    RAISE 'this lets go of the locks that the query took';
EXCEPTION
    WHEN lock_not_available OR deadlock_detected OR insufficient_resources THEN
        RAISE;
    WHEN OTHERS OR assert_failure THEN
        RETURN passes;
END $$;

-- How many of the steps after "used" pass such a query. It is NULL if the very next fails with an error. The search widens its stride
-- before it halves it, so that it does not leap over the values that are refused to some far ones that pass again.
CREATE FUNCTION tidemark.steps_passing(owner oid, query text, used numeric, step numeric, steps numeric) RETURNS numeric
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    passed numeric := 0;
    failed numeric := steps + 1;
    tried numeric := 1;
    passes boolean;
BEGIN
    WHILE failed - passed > 1 LOOP
        passes := tidemark.passes(owner, query, used + step * tried);
        IF passes THEN
            passed := tried;
        ELSIF passes IS NULL AND tried = 1 THEN
            RETURN NULL;
        ELSE
            failed := tried;
        END IF;
        tried := CASE WHEN failed > steps THEN least(8 * passed, steps) ELSE div(passed + failed, 2) END;
    END LOOP;
    RETURN passed;
END $$;

REVOKE ALL ON FUNCTION tidemark.probe, tidemark.passes, tidemark.steps_passing FROM PUBLIC;
