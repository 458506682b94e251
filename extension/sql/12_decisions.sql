
-- Transactions across nodes: see src/commit/decision.c, prepared.c, promise.c and ticket.c.

-- A row without a timestamp is a refusal. A row that a resolver has read is kept for good: the resolver may have rolled a part
-- back, and nothing bounds how late a paused client may try to commit. The C code knows the order of the columns.
CREATE TABLE tidemark.decisions (
    gid     text COLLATE "C" PRIMARY KEY,
    ts      bigint,
    expires bigint,  -- the same as ts, until a resolver has read the row; then NULL
    parts   bigint[] -- the numbers of the parts whose tickets the client brought
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
CREATE INDEX ON tidemark.decisions (expires);

-- Decisions at or below this timestamp may have been dropped, so the home refuses tickets from before it.
CREATE TABLE tidemark.forgotten (through bigint NOT NULL);
INSERT INTO tidemark.forgotten VALUES (0);

CREATE FUNCTION tidemark.ticket() RETURNS text
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_ticket';
CREATE FUNCTION tidemark.decide(gid text, VARIADIC tickets text[]) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_decide_parts';
-- This form always fails, with a hint.
CREATE FUNCTION tidemark.decide(gid text, after bigint, epoch bigint DEFAULT NULL) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_decide';
CREATE FUNCTION tidemark.require_home(gid text) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_require_home';

-- A former primary that is about to go on with its own commits opens only once its prepared transactions have ended, and two nodes
-- can be each other's homes. So while it waits, it answers resolvers without a lease. Its agent writes this row after it has found
-- the server to be the node's admitted leader, with all of its commits. The row holds for a few leases, and not beyond a restart.
-- One that is about to step down writes a row that has expired already. That vouches for the disk only to peer_settle.
CREATE TABLE tidemark.resuming (
    incarnation bigint NOT NULL,
    until       bigint NOT NULL -- on the monotonic clock
);

-- It writes even if the decision exists. After a crash a commit is visible that the replica may not have; once our own
-- later write is there, so is that commit.
CREATE FUNCTION tidemark.settle(gid text) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tidemark.internal = on AS $$
DECLARE
    decided bigint;
BEGIN
    PERFORM tidemark.require_durable(false), tidemark.require_home(gid);
    IF NOT EXISTS (SELECT FROM tidemark.node) THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'this server is not enrolled', HINT = 'Run "tidemark init".';
    END IF;
    INSERT INTO tidemark.decisions AS d VALUES (gid, NULL)
        ON CONFLICT ON CONSTRAINT decisions_pkey DO UPDATE SET expires = NULL
        RETURNING d.ts INTO decided;
    RETURN decided;
END $$;

-- The lease shows that no successor is deciding otherwise.
CREATE FUNCTION tidemark.resolve(gid text) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tidemark.internal = on AS $$
DECLARE
    resuming boolean := EXISTS (SELECT FROM tidemark.resuming WHERE incarnation = tidemark.incarnation() AND until > tidemark.monotonic());
BEGIN
    PERFORM tidemark.require_durable(NOT resuming);
    RETURN tidemark.settle(gid);
END $$;

-- On a participant: what is known of a prepared transaction, or NULLs if there is none. floor is the clock at its PREPARE, or
-- what its home has promised since. number is how a decision names it, or 0 if it was given no ticket.
CREATE FUNCTION tidemark.prepared_part(gid text, OUT floor bigint, OUT number bigint, OUT xid xid)
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_prepared_part';

CREATE FUNCTION tidemark.await_slow_parts(wait_ms integer) RETURNS text[]
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_await_slow_parts';
CREATE FUNCTION tidemark.promise() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_promise';
CREATE FUNCTION tidemark.confirm_visible() RETURNS boolean
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_confirm_visible';
CREATE FUNCTION tidemark.raise_floor(gid text, promised bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_raise_floor';

-- On the home: a decision, or else a timestamp that any will be above. It refuses nothing, and keeps no row for longer. The promise
-- is taken before the snapshot in which the decision is missing. One that exists is told once it is as safe as an acknowledged commit.
-- As a rule that takes no write, so a home with a slow disk still answers soon. Otherwise it is written again, as in settle.
CREATE FUNCTION tidemark.inquire(gid text, OUT promised bigint, OUT ts bigint, OUT parts bigint[])
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tidemark.internal = on SET enable_seqscan = off AS $$
BEGIN
    PERFORM tidemark.require_home(gid);
    promised := tidemark.promise();
    SELECT d.ts, d.parts INTO ts, parts FROM tidemark.decisions d WHERE d.gid = inquire.gid;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    promised := NULL;
    IF NOT tidemark.confirm_visible() THEN
        UPDATE tidemark.decisions d SET ts = d.ts WHERE d.gid = inquire.gid;
        PERFORM tidemark.require_durable(true);
    END IF;
END $$;

-- The parts that an agent has set out to commit. The C code knows the order of the columns.
CREATE TABLE tidemark.taken_over (
    ts    bigint,
    gid   text COLLATE "C",
    xid   xid NOT NULL,
    reign bigint NOT NULL,
    PRIMARY KEY (ts, gid)
);

CREATE FUNCTION tidemark.take_over(gid text, ts bigint, xid xid) RETURNS void
LANGUAGE sql STRICT SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO tidemark.taken_over SELECT $2, $1, $3, reign FROM tidemark.node ON CONFLICT DO NOTHING;
$$;

-- No node's mark passes a timestamp while a transaction that was decided at it is still prepared there.
CREATE FUNCTION tidemark.forget_decisions(through bigint) RETURNS void
LANGUAGE sql STRICT SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET tidemark.internal = on SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
    UPDATE tidemark.forgotten f SET through = $1 WHERE f.through < $1;
    DELETE FROM tidemark.decisions WHERE expires <= $1;
    DELETE FROM tidemark.taken_over WHERE ts <= $1 - 600000000; -- a client has ten minutes to come back
$$;

REVOKE ALL ON FUNCTION tidemark.await_slow_parts, tidemark.promise, tidemark.confirm_visible, tidemark.raise_floor, tidemark.inquire, tidemark.take_over FROM PUBLIC;
REVOKE ALL ON FUNCTION tidemark.require_home, tidemark.settle, tidemark.resolve, tidemark.prepared_part, tidemark.forget_decisions FROM PUBLIC;
