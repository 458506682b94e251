
-- Transactions across nodes: see src/commit/decision.c and prepared.c.

-- A row without a timestamp is a refusal. Refusals are rare and are kept for good, because nothing bounds how late a
-- paused client may try to commit.
CREATE TABLE tidemark.decisions (
    gid     text COLLATE "C" PRIMARY KEY,
    ts      bigint,
    decider text -- the role that committed, unless it was a superuser
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
CREATE INDEX ON tidemark.decisions (ts);

CREATE FUNCTION tidemark.decide(gid text, after bigint, epoch bigint DEFAULT NULL) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_decide';
CREATE FUNCTION tidemark.require_home(gid text) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_require_home';

-- It writes even if the decision exists. After a crash a commit is visible that the replica may not have; once our own
-- later write is there, so is that commit. The lease shows that no successor is deciding otherwise.
CREATE FUNCTION tidemark.resolve(gid text) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tidemark.internal = on AS $$
DECLARE
    decided bigint;
BEGIN
    PERFORM tidemark.require_durable(true), tidemark.require_home(gid);
    IF NOT EXISTS (SELECT FROM tidemark.node) THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'this server is not enrolled', HINT = 'Run "tidemark init".';
    END IF;
    INSERT INTO tidemark.decisions AS d VALUES (gid, NULL)
        ON CONFLICT ON CONSTRAINT decisions_pkey DO UPDATE SET ts = d.ts
        RETURNING d.ts INTO decided;
    RETURN decided;
END $$;

-- It is volatile, so that it sees the decision that resolve() has just waited for in the same statement.
CREATE FUNCTION tidemark.decider(gid text) RETURNS text
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT d.decider FROM tidemark.decisions d WHERE d.gid = decider.gid);
END $$;

-- No node's mark passes a timestamp while a transaction that was decided at it is still prepared there.
CREATE FUNCTION tidemark.forget_decisions(through bigint) RETURNS void
LANGUAGE sql STRICT SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET tidemark.internal = on SET enable_seqscan = off SET enable_bitmapscan = off AS $$
    DELETE FROM tidemark.decisions WHERE ts <= through;
$$;

REVOKE ALL ON FUNCTION tidemark.require_home, tidemark.resolve, tidemark.decider, tidemark.forget_decisions FROM PUBLIC;
