
-- Transactions across nodes: see src/commit/decision.c and prepared.c.

-- A row without a timestamp is a refusal. A row that a resolver has read is kept for good, whether it is a refusal or a
-- stranger's commit: the resolver may have rolled a part back, and nothing bounds how late a paused client may try to commit.
CREATE TABLE tidemark.decisions (
    gid      text COLLATE "C" PRIMARY KEY,
    ts       bigint,
    after    bigint, -- what the client passed to decide()
    deciders text[], -- the login that committed and its current role, unless either was a superuser
    expires  bigint, -- the same as ts, until a resolver has read the row; then NULL
    made_at  bigint, -- on the monotonic clock
    made_in  bigint  -- the incarnation of the server whose clock that is
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
CREATE INDEX ON tidemark.decisions (expires);

-- On a participant: PREPARE adds its identifier here, inside the transaction. So a row that can be seen while the same identifier is
-- prepared proves that the identifier has been used before. The C code knows the order of the columns.
CREATE TABLE tidemark.committed_parts (
    gid     text COLLATE "C" NOT NULL,
    expires bigint NOT NULL -- the clock at PREPARE
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
CREATE INDEX ON tidemark.committed_parts (expires);

-- On the home: who may decide a transaction, with a row for each part that has been announced. See src/commit/announce.c. The C code
-- knows the order of the columns.
CREATE TABLE tidemark.announcements (
    gid      text COLLATE "C" NOT NULL,
    speakers text[] NOT NULL, -- the roles that could commit the part by hand on its own node
    expires  bigint NOT NULL  -- the clock when it arrived
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
CREATE INDEX announcements_by_gid ON tidemark.announcements (gid);
CREATE INDEX ON tidemark.announcements (expires);

-- On a participant: the transactions whose PREPARE waits to be announced, and the end of that wait. One that is "decided" fails.
CREATE FUNCTION tidemark.unannounced_parts() RETURNS TABLE (xid bigint, gid text, owner oid)
    LANGUAGE c ROWS 1 AS 'MODULE_PATHNAME', 'tm_unannounced_parts';
CREATE FUNCTION tidemark.part_announced(xid bigint, decided boolean) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_part_announced';

-- Says whether the identifier has already been committed here by another transaction: one that may not speak for this part, or one
-- that was given a clock, which must then be that of other parts. What is over a day old, such as 0, was never a reading of a clock.
-- The caller waits for no disk, since the loss of an announcement loses no data.
CREATE FUNCTION tidemark.announce(gid text, speakers text[]) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp SET tidemark.internal = on SET enable_seqscan = off AS $$
BEGIN
    PERFORM tidemark.require_home(gid), set_config('synchronous_commit', 'off', true);
    IF tidemark.current_epoch() IS NULL THEN
        RAISE read_only_sql_transaction USING MESSAGE = 'this server decides no transactions now';
    END IF;
    INSERT INTO tidemark.announcements VALUES (gid, speakers, tidemark.clock());
    -- This waits for a commit that is under way, and makes a later one wait until it can see the announcement.
    INSERT INTO tidemark.decisions VALUES (gid, NULL) ON CONFLICT ON CONSTRAINT decisions_pkey DO NOTHING;
    IF FOUND THEN
        DELETE FROM tidemark.decisions d WHERE d.gid = announce.gid;
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM tidemark.decisions d
                    WHERE d.gid = announce.gid AND (NOT d.deciders && speakers OR d.after >= d.ts - 86400e6::bigint));
END $$;

CREATE FUNCTION tidemark.decide(gid text, after bigint, epoch bigint DEFAULT NULL) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_decide';
CREATE FUNCTION tidemark.require_home(gid text) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_require_home';

-- A former primary that is about to go on with its own commits opens only once its prepared transactions have ended, and two nodes
-- can be each other's homes. So while it waits, it answers resolvers without a lease. Its agent writes this row after it has found
-- the server to be the node's admitted leader, with all of its commits. The row holds for a few leases, and not beyond a restart.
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

-- On a participant: what is known of a prepared transaction, or NULLs if there is none. floor is the clock at its PREPARE. too_early is a
-- timestamp at which its client has asked to commit it and was refused, or 0. age is in microseconds, and NULL after a restart.
-- reading is the clock that its client was given after the PREPARE, if that is known.
CREATE FUNCTION tidemark.prepared_part(gid text, OUT floor bigint, OUT too_early bigint, OUT age bigint, OUT reading bigint)
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_prepared_part';

-- On the home: the decisions of this identifier that have lately been refused. See src/commit/rivals.c.
CREATE FUNCTION tidemark.rivals(gid text) RETURNS TABLE (after bigint, login oid)
    LANGUAGE c STRICT ROWS 1 AS 'MODULE_PATHNAME', 'tm_rivals';

-- No node's mark passes a timestamp while a transaction that was decided at it is still prepared there.
CREATE FUNCTION tidemark.forget_decisions(through bigint) RETURNS void
LANGUAGE sql STRICT SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET tidemark.internal = on SET enable_seqscan = off SET enable_bitmapscan = off AS $$
    DELETE FROM tidemark.decisions WHERE expires <= through;
    DELETE FROM tidemark.committed_parts WHERE expires <= through;
    DELETE FROM tidemark.announcements WHERE expires <= through;
$$;

REVOKE ALL ON FUNCTION tidemark.require_home, tidemark.settle, tidemark.resolve, tidemark.prepared_part, tidemark.forget_decisions,
    tidemark.unannounced_parts, tidemark.part_announced, tidemark.announce, tidemark.rivals FROM PUBLIC;
