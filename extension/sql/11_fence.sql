
-- Enrolment, leases and seals: see src/node/node.c and lease.c.

CREATE VIEW tidemark.shards AS
    SELECT s.nspname::text AS name
      FROM pg_catalog.pg_namespace s LEFT JOIN tidemark.node n ON true
     WHERE s.nspname LIKE translate(regexp_replace(coalesce(n.shard_pattern, 'shard_*'), '[\\%_]', '\\\&', 'g'), '*?', '%_')
       AND s.nspname <> ALL (coalesce(n.excluded_schemas, '{}') || '{tidemark,information_schema}'::text[])
       AND NOT starts_with(s.nspname, 'pg_');
GRANT SELECT ON tidemark.shards TO PUBLIC;

CREATE FUNCTION tidemark.current_epoch() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_current_epoch';
-- The server's role, lease and clock.
CREATE FUNCTION tidemark.state(
    OUT enrolled boolean, OUT side text, OUT reign bigint, OUT incarnation bigint, OUT epoch bigint, OUT lease_ms bigint,
    OUT writable boolean, OUT sealed_epoch bigint, OUT clock bigint, OUT resolved bigint, OUT ceiling bigint,
    OUT boot_ceiling bigint)
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_state';
-- What the wall clock leaves of the last lease.
CREATE FUNCTION tidemark.lease_wall_ms() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_lease_wall_ms';
CREATE FUNCTION tidemark.enrolment_required() RETURNS boolean
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_enrolment_required';
CREATE FUNCTION tidemark.handed_back_by() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_handed_back_by';
-- Notes the monotonic time and gives a single-use token.
CREATE FUNCTION tidemark.begin_lease() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_begin_lease';

-- The steps of the functions below.
CREATE FUNCTION tidemark.lock_node() RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_lock_node';
CREATE FUNCTION tidemark.publish_node() RETURNS trigger
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_lock_node';
CREATE FUNCTION tidemark.redeem_token(token bigint, epoch bigint, duration_ms bigint, interval_us bigint) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_redeem_token';
CREATE FUNCTION tidemark.void_lease(arm boolean) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_void_lease';
CREATE FUNCTION tidemark.seal_epoch(epoch bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_seal';
CREATE FUNCTION tidemark.pause_epoch(epoch bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_pause_epoch';
CREATE FUNCTION tidemark.commits_in_flight() RETURNS integer
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_commits_in_flight';
CREATE FUNCTION tidemark.await_commit(wait_ms integer, grace_ms integer) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_await_commit';
-- Who hears of commits under the present lease, and whether one has waited for that in vain.
CREATE FUNCTION tidemark.hearing(OUT has_replica boolean, OUT partner text, OUT unheard boolean, OUT edition bigint)
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_hearing';
CREATE FUNCTION tidemark.require_durable(under_lease boolean) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_require_durable';

CREATE TRIGGER publish
    BEFORE INSERT OR DELETE OR TRUNCATE OR UPDATE OF name, side, reign, armed, epoch, sealed_epoch, joining ON tidemark.node
    FOR EACH STATEMENT EXECUTE FUNCTION tidemark.publish_node();
ALTER TABLE tidemark.node ENABLE ALWAYS TRIGGER publish;

CREATE FUNCTION tidemark.enrolled_node() RETURNS tidemark.node
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    n tidemark.node;
BEGIN
    PERFORM tidemark.lock_node();
    SELECT * INTO n FROM tidemark.node;
    IF NOT FOUND THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'this server is not enrolled', HINT = 'Run "tidemark init".';
    END IF;
    RETURN n;
END $$;

-- A repeat leaves the side and the reign alone: a handoff may have changed them since.
CREATE FUNCTION tidemark.enrol(
    deployment text, cluster text, name text, side text, reign bigint, shard_pattern text, excluded_schemas text[])
RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tidemark.internal = on AS $$
DECLARE
    n tidemark.node;
BEGIN
    PERFORM tidemark.lock_node();
    excluded_schemas := coalesce(excluded_schemas, '{}');
    SELECT * INTO n FROM tidemark.node;
    IF NOT FOUND THEN
        INSERT INTO tidemark.node (deployment, cluster, name, shard_pattern, excluded_schemas, side, reign, armed)
        VALUES (deployment, cluster, name, shard_pattern, excluded_schemas, side, reign, side = 'standby');
        IF side = 'primary' THEN
            -- What is here is from before "tidemark remove". Nothing has kept it up with the schema since.
            DELETE FROM tidemark.tables;
            DELETE FROM tidemark.regroupings;
            PERFORM tidemark.raise_ceiling();
        END IF;
    ELSIF (n.deployment, n.cluster, n.name) IS DISTINCT FROM (deployment, cluster, name) THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = format('cannot enrol this server as node "%s" of cluster "%s" in deployment "%s"', name, cluster, deployment),
            DETAIL = format('It is already node "%s" of cluster "%s" in deployment "%s".', n.name, n.cluster, n.deployment),
            HINT = 'Check the server''s address in the configuration.';
    ELSIF (n.shard_pattern, n.excluded_schemas) IS DISTINCT FROM (shard_pattern, excluded_schemas) THEN
        UPDATE tidemark.node SET shard_pattern = enrol.shard_pattern, excluded_schemas = enrol.excluded_schemas;
    END IF;
END $$;

-- Ends the sessions that use this server as the primary, and that the fence would not stop in time. A background worker, such as a
-- subscription's or a job scheduler's, counts as a session.
--
-- An open writer can never commit, and its locks would hold up the applier. It may have no xid yet, as after LOCK TABLE or amid a COPY, but it has
-- locked a table. An advisory lock would exclude nobody any more, and a listener would hear nothing: see src/commit/listen.c for its lock.
--
-- In any database, a session that is changing a role holds the lock on roles: see src/capture/elsewhere.c.
--
-- A write that is about to be refused has its table's lock for a moment too, and its client expects an error and a connection that lasts. So that
-- lock counts only amid a statement that may have begun before the fence closed.
CREATE FUNCTION tidemark.end_primarys_sessions() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
     WHERE datname = current_database() AND pid <> pg_backend_pid()
       AND backend_type NOT IN ('autovacuum worker', 'parallel worker', 'walsender') AND backend_type NOT LIKE 'tidemark %' AND (
           backend_xid IS NOT NULL OR
           NOT (application_name LIKE 'tidemark %' AND usename IN (session_user, 'tidemark_peer', 'tidemark_lease')) AND pid IN (
               SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid) LEFT JOIN pg_class c ON c.oid = relation,
                      (SELECT greatest(to_timestamp(drained_at / 1e6), now() - interval '1 s') FROM tidemark.node) fence (closed_by)
                WHERE locktype IN ('advisory', 'userlock')
                   OR locktype = 'relation' AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace <> 'pg_catalog'::regnamespace
                      AND mode NOT IN ('AccessShareLock', 'SIReadLock', 'ShareUpdateExclusiveLock') AND (xact_start > closed_by) IS NOT TRUE
                      AND (mode <> 'RowExclusiveLock' OR state <> 'idle in transaction' AND (query_start > closed_by) IS NOT TRUE)));
    SELECT count(pg_terminate_backend(pid)) FROM pg_locks
     WHERE locktype = 'object' AND classid = 'pg_authid'::regclass AND objid = 0 AND mode = 'ExclusiveLock' AND pid <> pg_backend_pid()
$$;

-- Records the side for a reign, and voids the lease.
CREATE FUNCTION tidemark.take_side(side text, reign bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tidemark.internal = on AS $$
DECLARE
    n tidemark.node := tidemark.enrolled_node();
    changes boolean := (side, reign) IS DISTINCT FROM (n.side, n.reign);
BEGIN
    IF changes AND reign <= n.reign THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = format('cannot take the %s side in reign %s', side, reign),
            DETAIL = format('This node is on the %s side in reign %s.', n.side, n.reign),
            HINT = 'Read the role record again.';
    END IF;
    IF changes AND side = 'primary' THEN
        PERFORM tidemark.retire_spares();
        DELETE FROM tidemark.twin_publications;
    END IF;
    -- A primary saves no dropped values, and may have dropped their types. The undo of its lost writes must not look for them.
    UPDATE tidemark.dropped_columns SET state = 'l' WHERE n.side = 'primary' AND take_side.side = 'standby';
    UPDATE tidemark.node SET side = take_side.side, reign = take_side.reign, armed = armed OR changes,
                             joining = joining AND take_side.side = n.side;
    PERFORM tidemark.void_lease(changes);

    IF changes AND n.side = 'primary' THEN
        PERFORM tidemark.end_primarys_sessions();
        -- A commit that is already past the fence must be in the log before anyone reads what this reign wrote.
        WHILE tidemark.commits_in_flight() > 0 LOOP
            PERFORM pg_sleep(0.002);
        END LOOP;
    END IF;
    IF changes AND side = 'standby' THEN
        -- Its subscribers were promised the primary's own changes. A standby deletes a dropped table's rows, and empties a table to rewrite it.
        PERFORM tidemark.retire_publications(ARRAY(SELECT relid::oid FROM tidemark.tables WHERE n.side = 'primary'));
    END IF;
    IF side = 'primary' THEN
        -- In the same commit, so that a crash cannot leave a primary whose clock is below what it was advanced to.
        PERFORM tidemark.raise_ceiling();
    END IF;
END $$;

-- Only the first grant of an epoch writes anything.
CREATE FUNCTION tidemark.grant_lease(token bigint, epoch bigint, duration_ms bigint, interval_us bigint) RETURNS boolean
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tidemark.internal = on AS $$
DECLARE
    n tidemark.node := tidemark.enrolled_node();
BEGIN
    IF n.side <> 'primary' OR epoch < greatest(n.epoch, n.sealed_epoch, n.reign, 1, (SELECT identity_since FROM tidemark.pins)) THEN
        RETURN false;
    END IF;
    IF NOT tidemark.redeem_token(token, epoch, duration_ms, interval_us) THEN
        RETURN false;
    END IF;
    IF NOT n.armed OR epoch > n.epoch THEN
        UPDATE tidemark.node SET armed = true, epoch = grant_lease.epoch;
    END IF;
    RETURN true;
END $$;

-- Every call writes, because a seal that is visible after a crash may not have reached the replica.
CREATE FUNCTION tidemark.drain(epoch bigint) RETURNS bigint
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET tidemark.internal = on AS $$
DECLARE
    n tidemark.node := tidemark.enrolled_node();
    clock bigint;
BEGIN
    IF epoch < greatest(n.epoch, n.reign, 1) THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = format('cannot drain epoch %s', epoch),
            DETAIL = format('This node has moved on to epoch %s.', greatest(n.epoch, n.reign)),
            HINT = 'Read the role record again.';
    END IF;
    PERFORM tidemark.require_durable(false), tidemark.seal_epoch(epoch);
    UPDATE tidemark.node SET sealed_epoch = greatest(sealed_epoch, drain.epoch);

    -- In this order: a PREPARE is in flight until it is listed.
    IF tidemark.commits_in_flight() > 0 THEN
        RETURN NULL;
    END IF;
    IF EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database()) THEN
        RETURN NULL;
    END IF;
    PERFORM tidemark.outlast_permits();
    clock := tidemark.advance_clock(0);
    -- A switchover closes on this record, and not on what an agent says of it.
    UPDATE tidemark.node SET drained_epoch = drain.epoch, drained_at = clock;
    RETURN clock;
END $$;

REVOKE ALL ON FUNCTION
    tidemark.state, tidemark.begin_lease, tidemark.lock_node, tidemark.publish_node, tidemark.redeem_token,
    tidemark.void_lease, tidemark.seal_epoch, tidemark.pause_epoch, tidemark.commits_in_flight, tidemark.require_durable,
    tidemark.enrolled_node, tidemark.enrol, tidemark.end_primarys_sessions, tidemark.take_side, tidemark.grant_lease,
    tidemark.drain, tidemark.lease_wall_ms, tidemark.await_commit, tidemark.hearing, tidemark.handed_back_by
FROM PUBLIC;
