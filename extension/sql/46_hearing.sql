
-- A second machine hears of every commit: see src/node/hearing.c. Positions in the log are counted in bytes.

CREATE FUNCTION tidemark.listen(
    token bigint, partner text, secret bigint, clock bigint, patience_ms integer,
    line_host text DEFAULT '', line_port integer DEFAULT 0, line_key bytea DEFAULT '', edition bigint DEFAULT 0,
    OUT serial bigint, OUT through bigint, OUT partners text[])
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_listen';
CREATE FUNCTION tidemark.note_is_signed(reign bigint, life bigint, through bigint, signature bigint) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_note_is_signed';
CREATE FUNCTION tidemark.replayed_timeline() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_replayed_timeline';
REVOKE ALL ON FUNCTION tidemark.listen, tidemark.note_is_signed, tidemark.replayed_timeline FROM PUBLIC;

-- The kernel's boot id, by which a partner on this very machine is noticed. It is NULL if the system does not tell.
CREATE FUNCTION tidemark.machine() RETURNS text
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_machine';
REVOKE ALL ON FUNCTION tidemark.machine FROM PUBLIC;

-- Every commit may wait for this, so it checks the login itself, and has no wrapper in SQL.
CREATE FUNCTION tidemark.peer_hear(secret bigint, question bigint, clock bigint) RETURNS bytea
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_peer_hear';

-- Shows the server the serial of a note from its life. It gives false if the server has been taken back: see src/node/serial.c.
CREATE FUNCTION tidemark.peer_recognise(serial bytea) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_peer_recognise';

CREATE FUNCTION tidemark.number_renewal(OUT note bytea, OUT redeemed bigint)
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_number_renewal';
REVOKE ALL ON FUNCTION tidemark.number_renewal FROM PUBLIC;

CREATE FUNCTION tidemark.lease_number(OUT note bytea, OUT redeemed bigint)
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT * FROM tidemark.number_renewal();
$$;

-- Gives a token its partner and the way for datagrams to it, and returns what etcd must record.
CREATE FUNCTION tidemark.lease_listen(
    token bigint, partner text, secret bigint, clock bigint, patience_ms integer,
    line_host text DEFAULT '', line_port integer DEFAULT 0, line_key bytea DEFAULT '', edition bigint DEFAULT 0,
    OUT serial bigint, OUT through bigint, OUT partners text[])
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT * FROM tidemark.listen($1, $2, $3, $4, $5, $6, $7, $8, $9);
$$;

CREATE FUNCTION tidemark.lease_signed(reign bigint, life bigint, through bigint, signature bigint) RETURNS boolean
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.note_is_signed($1, $2, $3, $4);
$$;

CREATE FUNCTION tidemark.log_checksum(through bigint) RETURNS integer
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_checksum_of_log';
CREATE FUNCTION tidemark.noted_checksum(reign bigint, life bigint, through bigint, signature bigint) RETURNS integer
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_noted_checksum';
REVOKE ALL ON FUNCTION tidemark.log_checksum, tidemark.noted_checksum FROM PUBLIC;

-- A checksum of this disk's log just before a position. It is 0 if that log is gone, and -1 if its file has no such page. See src/node/log_checksum.c.
CREATE FUNCTION tidemark.lease_log_checksum(through bigint) RETURNS integer
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.log_checksum($1);
$$;

-- The checksum that the log had when a note was signed, or 0 if the note has none.
CREATE FUNCTION tidemark.lease_noted_checksum(reign bigint, life bigint, through bigint, signature bigint) RETURNS integer
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.noted_checksum($1, $2, $3, $4);
$$;

-- Where this disk's log ended with a life, and whether the machine itself knew that to be all. There is no row if that life
-- never wrote to this disk. ended_at is NULL if it is not known, or the life has not ended.
CREATE FUNCTION tidemark.lease_life_end(incarnation text) RETURNS TABLE (ended_at bigint, whole boolean)
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT NULL::bigint, true WHERE tidemark.incarnation()::text = $1
    UNION ALL
    SELECT l.ended_at, l.whole FROM tidemark.lives l WHERE l.incarnation::text = $1
    UNION ALL
    SELECT tidemark.log_end_at_start(), tidemark.started_whole(c.life) FROM tidemark.clock_ceiling c
     WHERE c.life::text = $1 AND c.life <> tidemark.incarnation();
$$;

CREATE FUNCTION tidemark.ahead_excludes(reign bigint, life bigint, ahead bytea, replica bigint) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_ahead_excludes';
REVOKE ALL ON FUNCTION tidemark.ahead_excludes FROM PUBLIC;

-- For a disk whose log ended between the two positions of a note: may it lack a commit that was acknowledged? See src/node/overlap.c.
CREATE FUNCTION tidemark.lease_may_lack(reign bigint, life bigint, ahead bytea) RETURNS boolean
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.ahead_excludes($1, $2, $3, coalesce(
        (SELECT l.promoted FROM tidemark.lives l WHERE l.incarnation = $2),
        (SELECT tidemark.promoted_life(tidemark.log_end_at_start()) FROM tidemark.clock_ceiling c WHERE c.life = $2), 0));
$$;

-- What "vouched" was when the last life ended that was not whole. The disk is in doubt until that moves on.
-- The disk also names the last partner, and an edition of its notes, for the day when etcd has lost its record of them.
ALTER TABLE tidemark.clock_ceiling ADD doubted bigint, ADD partner text, ADD partner_edition bigint;

-- Gives a row if a life has ended, since the last one that was admitted, of which the machine cannot tell that the log has all its commits.
CREATE FUNCTION tidemark.lease_disk_in_doubt() RETURNS TABLE (partner text, edition bigint)
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT coalesce(c.partner, ''), coalesce(c.partner_edition, 0) FROM tidemark.clock_ceiling c
     WHERE c.vouched = c.doubted OR c.life <> tidemark.incarnation() AND NOT tidemark.started_whole(c.life);
$$;

-- Says that there is no other node's clock to compare this one with.
CREATE FUNCTION tidemark.lease_alone() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.clock_compared(false);
    SELECT tidemark.clock_compared(true);
$$;

-- One round of the gossip about clocks, by the server's agent or by a coordinator in its place. "gap" says that some node of the fleet
-- may be out of reach. Nodes that start do not wait for one without a lease, so such a one is then "adrift", and its clock is in doubt.
CREATE FUNCTION tidemark.lease_steer(
    fastest bigint, hold_until bigint, hold_ms int, wall_spread bigint, unseen_lag int, peer_is_silent boolean, gap boolean,
    INOUT compared boolean, OUT adrift boolean, OUT before bigint, OUT running bigint, OUT believed bigint)
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM tidemark.require_login('tidemark_lease');
    before := tidemark.clock();
    PERFORM tidemark.hold_replies(hold_until, hold_ms, wall_spread, unseen_lag, peer_is_silent), tidemark.follow_clock(fastest);
    running := tidemark.running_time();
    believed := tidemark.believed_time();
    adrift := CASE WHEN gap THEN tidemark.doubt_unleased_clock() ELSE false END;
    compared := tidemark.clock_compared(compared);
END $$;

-- What a replica has of its leader's log: it has replayed this far, and no later life's first commit lies before there. The position
-- is read before the snapshot in which the life is. A leader answers with no row.
CREATE FUNCTION tidemark.lease_replayed() RETURNS TABLE (life text, through bigint, timeline bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM tidemark.require_login('tidemark_lease');
    through := pg_last_wal_replay_lsn() - '0/0';
    timeline := tidemark.replayed_timeline();
    RETURN QUERY SELECT c.life::text, through, timeline FROM tidemark.clock_ceiling c WHERE pg_is_in_recovery() AND c.life IS NOT NULL;
END $$;

-- Notes that a life of this server has been admitted as the leader, with all that its node has acknowledged.
CREATE FUNCTION tidemark.lease_admit(incarnation text) RETURNS void
LANGUAGE sql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.require_login('tidemark_lease');
    SELECT tidemark.admitted(tidemark.incarnation()::text = $1);
$$;
