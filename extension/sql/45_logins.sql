
-- What another machine may do on this server without being a superuser. The operator creates the two roles, which have
-- no rights but these functions.
--
--   tidemark_peer    the agents of other nodes, which finish transactions across nodes and fill in old sync points
--   tidemark_lease   the coordinators, which renew the lease while the server's agent is down. The server cannot check
--                    that etcd allowed a lease, so no agent may have this password.
--
-- Anyone may call the functions, and each checks who has logged in. Grants would tie the extension to roles that a copy
-- replaces, and would show in every dump.

-- Our own sessions pass too. An application's code that runs inside one does not: tidemark.internal is off for it.
CREATE FUNCTION tidemark.require_login(login name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF session_user <> login AND NOT current_setting('tidemark.internal')::boolean THEN
        RAISE insufficient_privilege USING MESSAGE = format('only the role "%s" may call this function', login);
    END IF;
END $$;
REVOKE ALL ON FUNCTION tidemark.require_login FROM PUBLIC;

-- An operator may take the database, our schema or its functions from PUBLIC. If the two roles lost them too, the stream would stop, and no GRANT
-- could then reach the standby. So after a REVOKE each server gives them by name what they had through PUBLIC. See src/ddl/needed_rights.c.
-- PUBLIC itself keeps the two functions that the planner puts into anybody's statements.
CREATE FUNCTION tidemark.keep_needed_rights(on_database boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET tidemark.internal = on SET session_replication_role = replica AS $$
BEGIN
    EXECUTE (
        SELECT coalesce(string_agg(format('GRANT EXECUTE ON FUNCTION %s TO PUBLIC', planned), ';'), '')
          FROM unnest('{tidemark.admit,tidemark.published_tables}'::regproc[]) planned WHERE NOT has_function_privilege('public', planned, 'EXECUTE'));
    EXECUTE (
        SELECT coalesce(string_agg(format('GRANT %s TO %I', lacking, rolname), ';'), '') FROM pg_roles r, LATERAL (
            SELECT format('CONNECT ON DATABASE %I', current_database()) WHERE on_database AND NOT has_database_privilege(r.oid, current_database(), 'CONNECT')
            UNION ALL
            SELECT 'USAGE ON SCHEMA tidemark' WHERE NOT has_schema_privilege(r.oid, 'tidemark', 'USAGE')
            UNION ALL
            SELECT 'EXECUTE ON ROUTINE ' || p.oid::regprocedure::text FROM pg_proc p
              JOIN pg_depend ON (classid, objid, deptype) = (p.tableoid, p.oid, 'e')
              LEFT JOIN pg_init_privs ON (classoid, objoid) = (p.tableoid, p.oid)
             WHERE pronamespace = 'tidemark'::regnamespace AND NOT has_function_privilege(r.oid, p.oid, 'EXECUTE')
               AND (initprivs IS NULL OR 0 IN (SELECT grantee FROM aclexplode(initprivs)))) rights (lacking)
         WHERE rolname IN ('tidemark_peer', 'tidemark_lease'));
END $$;
REVOKE ALL ON FUNCTION tidemark.keep_needed_rights FROM PUBLIC;

CREATE FUNCTION tidemark.peer_resolve(gid text, OUT ts bigint)
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_peer');
    SELECT tidemark.resolve($1);
$$;

-- The same for a former primary, which has no lease. The caller must have made sure that this server is the home's last leader.
-- The insert waits for a decision that is logged but not yet visible. It gives the last reign of which this disk has all decisions, or 0.
-- A primary's disk may be an old one. Until a lease or its agent has shown that it is not, its reign is given with a minus.
CREATE FUNCTION tidemark.peer_settle(gid text) RETURNS bigint
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_peer');
    SELECT tidemark.settle($1);
    SELECT CASE WHEN side = 'primary' THEN
                    CASE WHEN (tidemark.state()).lease_ms > 0 OR EXISTS (SELECT FROM tidemark.resuming WHERE incarnation = tidemark.incarnation())
                         THEN n.reign ELSE -n.reign END
                ELSE coalesce((SELECT r.reign - 1 FROM tidemark.reigns r WHERE r.reign = n.reign AND NOT r.incomplete), 0) END
      FROM tidemark.node n;
$$;

CREATE FUNCTION tidemark.peer_inquire(gid text, OUT promised bigint, OUT ts bigint, OUT parts bigint[])
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_peer');
    SELECT * FROM tidemark.inquire($1);
$$;

CREATE FUNCTION tidemark.peer_decision(gid text) RETURNS TABLE (ts bigint, parts bigint[])
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_peer');
    SELECT d.ts, d.parts FROM tidemark.decisions d WHERE d.gid = $1;
$$;

CREATE FUNCTION tidemark.peer_markers(first bigint, most bigint) RETURNS SETOF tidemark.markers
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_peer');
    SELECT * FROM tidemark.markers WHERE number >= $1 ORDER BY number LIMIT least($2, 100000);
$$;

-- This node's parts of the checksums of some sync points.
CREATE FUNCTION tidemark.peer_digests(points bigint[]) RETURNS TABLE (u bigint, digest bytea, link bytea)
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_peer');
    SELECT b.u, b.digest, coalesce(b.chain_part, b.link) FROM tidemark.batches b
     WHERE b.u = ANY ($1) AND NOT EXISTS (SELECT FROM tidemark.copy WHERE ready_at > b.u);
$$;

-- All that the renewal of a lease rests on, in one object. The server's own secret is not in it.
-- Five processes ask each second, and a function in SQL would be planned anew each time.
CREATE FUNCTION tidemark.lease_facts() RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM tidemark.require_login('tidemark_lease');
    RETURN jsonb_build_object(
        'state', (SELECT to_jsonb(s) FROM tidemark.state() s),
        'handed_back_by', tidemark.handed_back_by()::text,
        'machine', tidemark.machine(),
        'lease_wall_ms', tidemark.lease_wall_ms(),
        'commit_awaits_renewal', current_setting('tidemark.commit_awaits_renewal')::boolean,
        'hearing', (SELECT to_jsonb(h) FROM tidemark.hearing() h),
        'timekeepers', (SELECT to_jsonb(t) - 'runs' FROM tidemark.timekeepers() t),
        'node', (SELECT concat_ws('/', deployment, cluster, name) FROM tidemark.node),
        'pins', (SELECT to_jsonb(p) - 'role' FROM tidemark.pins p),
        'ceiling', (SELECT to_jsonb(c) FROM tidemark.clock_ceiling c),
        'cut_short', ARRAY(SELECT incarnation::text FROM tidemark.lives JOIN tidemark.node USING (reign) WHERE cut_short
                           UNION ALL SELECT life::text FROM tidemark.clock_ceiling WHERE life <> tidemark.incarnation() AND tidemark.started_short()
                           UNION ALL SELECT tidemark.incarnation()::text WHERE tidemark.taken_back()),
        'knows_time', tidemark.agreed_time() IS NOT NULL);
END $$;

-- The last mark that the log held when a life ended, or holds now. It is NULL if that life never wrote to this disk.
CREATE FUNCTION tidemark.lease_life(incarnation text) RETURNS bigint
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT coalesce((SELECT l.last_mark FROM tidemark.lives l WHERE l.incarnation::text = $1),
                    (SELECT tidemark.last_mark(c) FROM tidemark.clock_ceiling c WHERE c.life::text = $1));
$$;

CREATE FUNCTION tidemark.lease_begin() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.begin_lease();
$$;

-- Says whether a commit waits for a renewal that nobody else gives it: see src/commit/reply.c.
CREATE FUNCTION tidemark.lease_await_commit(wait_ms integer, grace_ms integer) RETURNS boolean
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.await_commit($1, $2);
$$;

CREATE FUNCTION tidemark.note_lease(etcd_cluster text, etcd_joined boolean DEFAULT false) RETURNS void
LANGUAGE sql STRICT SET search_path = pg_catalog, pg_temp SET tidemark.internal = on AS $$
    UPDATE tidemark.pins SET etcd_cluster = $1 WHERE etcd_cluster IS NULL;
    UPDATE tidemark.pins p SET etcd_joined = true WHERE $2 AND NOT p.etcd_joined;
    UPDATE tidemark.clock_ceiling SET leased_incarnation = tidemark.incarnation();
$$;
REVOKE ALL ON FUNCTION tidemark.note_lease FROM PUBLIC;

-- Records that an etcd cluster has allowed this life of the server a lease.
CREATE FUNCTION tidemark.lease_note(etcd_cluster text, etcd_joined boolean DEFAULT false) RETURNS void
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.note_lease($1, $2);
$$;

-- A node that joins, or whose clock is slow, must not commit at or below a sync point that is already published. Another
-- machine can raise the clock only as far as a client could.
CREATE FUNCTION tidemark.lease_grant(token bigint, epoch bigint, duration_ms bigint, interval_us bigint, published bigint) RETURNS boolean
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM tidemark.require_login('tidemark_lease');
    IF published > 0 AND session_user <> 'tidemark_lease' THEN
        PERFORM tidemark.advance_clock(published + 1);
    ELSIF published > 0 AND tidemark.follow_clock(published + 1) <= published THEN
        RETURN false;
    END IF;
    RETURN tidemark.grant_lease(token, epoch, duration_ms, interval_us);
END $$;

-- Takes no new writes in an epoch for which etcd allows no more leases. That need not be durable, since a restart ends the lease.
CREATE FUNCTION tidemark.lease_end(epoch bigint) RETURNS void
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.pause_epoch($1);
$$;

CREATE FUNCTION tidemark.lease_monotonic() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.monotonic();
$$;

-- Another machine may tell a server the time after its start, but cannot move it afterwards.
CREATE FUNCTION tidemark.lease_set_time(monotonic bigint, agreed bigint) RETURNS void
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.set_time($1, $2) WHERE session_user <> 'tidemark_lease' OR tidemark.agreed_time() IS NULL;
$$;

-- The server's own word for a switchover. drained_at is NULL unless drain() has finished this epoch. The caller asks ahead of
-- time and this waits, so that the answer adds no round trip to the gap in writes. A replica answers with no row.
CREATE FUNCTION tidemark.lease_await_drain(epoch bigint, wait_ms integer)
RETURNS TABLE (drained_at bigint, leased boolean, timeline bigint)
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM tidemark.require_login('tidemark_lease');
    IF pg_is_in_recovery() THEN
        RETURN;
    END IF;
    FOR step IN 0 .. wait_ms / 4 LOOP
        SELECT n.drained_at INTO drained_at FROM tidemark.node n WHERE n.drained_epoch = lease_await_drain.epoch;
        EXIT WHEN FOUND;
        PERFORM pg_sleep(0.004);
    END LOOP;
    leased := (tidemark.state()).lease_ms > 0;
    timeline := ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint;
    RETURN NEXT;
END $$;

-- An agent that attends the barrier shows that it is at work in this server, and has not just got hold of a TLS key. It picks
-- a secret, and holds a lock that is named by the secret's hash. The coordinator, which is told the secret, looks for the lock.
CREATE FUNCTION tidemark.presence_lock(secret bytea) RETURNS bigint
LANGUAGE sql STRICT IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT ('x' || left(encode(sha256($1), 'hex'), 16))::bit(64)::bigint & 9223372036854775807;
$$;
REVOKE ALL ON FUNCTION tidemark.presence_lock FROM PUBLIC;

CREATE FUNCTION tidemark.lease_sees_agent(secret bytea) RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT EXISTS (
        SELECT FROM pg_locks l JOIN pg_stat_activity a USING (pid) JOIN pg_roles r ON r.oid = a.usesysid
         WHERE l.locktype = 'advisory' AND l.objsubid = 1 AND r.rolsuper
           AND (l.classid::bigint << 32 | l.objid::bigint) = tidemark.presence_lock($1));
$$;
