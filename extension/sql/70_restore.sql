
-- The state of "tidemark restore" on its target. The row stays afterwards, to say where the database came from.
CREATE TABLE tidemark.restore (
    singleton      boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    point          bigint  NOT NULL,
    marker         bytea   NOT NULL, -- its hash
    node           text    NOT NULL,
    shard          text    NOT NULL, -- empty for all
    plan           jsonb   NOT NULL, -- all that decides how the rows are cut into loads
    stage          text    NOT NULL CHECK (stage IN ('schema', 'rows', 'check', 'done')),
    schema_changes int     NOT NULL DEFAULT 0, -- that have been replayed
    finished       timestamptz
);

-- The loads of rows that are stored.
CREATE TABLE tidemark.restore_loads (number bigint PRIMARY KEY);

-- As apply. With no u it does not check that a new row encodes to its image, which a restore's scan does anyway.
CREATE FUNCTION tidemark.load_unchecked(term bigint, u bigint, step int, table_ids bigint[], deltas bytea[]) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_load_unchecked';
REVOKE ALL ON FUNCTION tidemark.load_unchecked FROM PUBLIC;

-- The sync point of the node's last refill, and where the commits above it begin in the old primary's log. That primary checks
-- its slot against this when it rejoins. It is kept apart from the batch, because it is not enough to stream from.
CREATE TABLE tidemark.refilled (u bigint PRIMARY KEY, resume bigint NOT NULL);

-- The sync points to which an operator lets a refill take this node without a rehearsal. The end of a refill empties it.
CREATE TABLE tidemark.waived_rehearsals (point bigint PRIMARY KEY);

-- The room on the disk that holds a path, which may be relative to the data directory.
CREATE FUNCTION tidemark.free_bytes(path text) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_free_bytes';

-- Waits for the end of a rehearsal, which is the given transaction of the given backend. It ends that backend, and fails, if the
-- disk of one of the paths has less than the reserve left. It runs in the server, so that it goes on while the agent is held up.
CREATE FUNCTION tidemark.guard_room(rehearsal xid8, backend int, paths text[], reserve bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    path text;
BEGIN
    WHILE pg_xact_status(rehearsal) = 'in progress' LOOP
        FOREACH path IN ARRAY paths LOOP
            IF tidemark.free_bytes(path) < reserve THEN
                PERFORM pg_terminate_backend(backend);
                RAISE disk_full USING MESSAGE = format('the disk of %s had less than %s MiB left', path, reserve >> 20);
            END IF;
        END LOOP;
        PERFORM pg_sleep(0.01);
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION tidemark.free_bytes, tidemark.guard_room FROM PUBLIC;

-- The archive has no secrets. So a refill keeps here those that the node had, from before it drops anything until it has ended.
CREATE TABLE tidemark.kept_passwords (
    role     name PRIMARY KEY,
    password text,
    current  boolean NOT NULL -- false if the node had fallen behind, and may have missed a change to it
);
CREATE TABLE tidemark.kept_options (
    object      text PRIMARY KEY, -- a user mapping or a foreign server
    options     text[],
    description text -- from tidemark.option_holders. If it is NULL, a copy must not give the options to the object of that name.
);

-- The roles for which a refill had no password that is known to be current, with the one that it left them. For as long as that
-- has not been changed, a copy does not let it replace the twin's, which may be the only right one.
--
-- The twin's password is found by the role's name. So it stays only while the role still has the name that is noted here. A statement
-- that sets the password erases that name, because PASSWORD NULL revokes a password without changing what the refill left.
CREATE TABLE tidemark.doubtful_passwords (role oid PRIMARY KEY, password text, name name);

-- The user mappings and foreign servers that a refill left, with the names that they had then. Only those may lack a secret that the twin has.
CREATE TABLE tidemark.doubtful_options (id oid, object text);

-- The names that roles and foreign servers have given up in a rename or a drop, on this node since its last copy. A refilled twin may have
-- gone back to before that. So one that has taken such a name from another keeps no secret in a copy from there, nor do its user mappings.
-- The role is 0 if it was dropped from another database.
CREATE TABLE tidemark.former_role_names (name name, role oid, PRIMARY KEY (name, role));
CREATE TABLE tidemark.former_server_names (name name, server oid, PRIMARY KEY (name, server));

-- The options that are no secrets, by the rule of tidemark.user_mapping_sql, in a fixed order.
CREATE FUNCTION tidemark.open_options(options text[]) RETURNS text[] LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT ARRAY(SELECT option FROM unnest(options) option, split_part(option, '=', 1) name
                 WHERE name = 'password_required' OR name !~* 'pass|pwd|secret|token|credential' ORDER BY option COLLATE "C")
$$;

-- Every user mapping and foreign server. The description holds what decides where its secrets are sent, and no secret.
CREATE FUNCTION tidemark.option_holders(OUT id oid, OUT object text, OUT options text[], OUT description text, OUT took_name boolean)
RETURNS SETOF record LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH servers AS (
        SELECT s.oid, srvname, srvoptions, jsonb_build_array(fdwname, srvtype, tidemark.open_options(srvoptions)) AS description,
               EXISTS (SELECT FROM tidemark.former_server_names f WHERE f.name = srvname AND f.server <> s.oid) AS took_name
        FROM pg_foreign_server s JOIN pg_foreign_data_wrapper w ON w.oid = srvfdw)
    SELECT oid, 'SERVER ' || srvname, srvoptions, description::text, took_name FROM servers
    UNION ALL
    SELECT m.oid, tidemark.user_mapping_name(m.oid), umoptions, jsonb_build_array(description, tidemark.open_options(umoptions))::text,
           took_name OR EXISTS (SELECT FROM tidemark.former_role_names f WHERE f.name = pg_get_userbyid(umuser) AND f.role <> umuser)
    FROM pg_user_mapping m JOIN servers s ON s.oid = umserver
$$;
REVOKE ALL ON FUNCTION tidemark.open_options, tidemark.option_holders FROM PUBLIC;

-- The secrets that a standby's node had for objects which the primary has dropped. A refill to an earlier sync point makes those
-- objects again. Tidemark never removes these rows, and an operator may.
CREATE TABLE tidemark.dropped_passwords (u bigint, step int, role name, password text, current boolean NOT NULL, PRIMARY KEY (u, step, role));
CREATE TABLE tidemark.former_options (u bigint, step int, object text, options text[], PRIMARY KEY (u, step, object));

CREATE FUNCTION tidemark.keep_dropped_password(u bigint, step int, role text) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO tidemark.dropped_passwords
    SELECT $1, $2, rolname, rolpassword,
           NOT EXISTS (SELECT FROM tidemark.doubtful_passwords d WHERE d.role = r.oid AND d.password IS NOT DISTINCT FROM rolpassword)
    FROM pg_authid r WHERE rolname = $3 ON CONFLICT DO NOTHING
$$;

CREATE FUNCTION tidemark.present_options(OUT object text, OUT options text[]) RETURNS SETOF record
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.user_mapping_name(oid), umoptions FROM pg_user_mapping UNION ALL SELECT 'SERVER ' || srvname, srvoptions FROM pg_foreign_server
$$;

-- Any drop may cascade to a user mapping or a foreign server, and a rename takes a name away as a drop does. So the options of all
-- of them are kept before it, and those of the ones that are still there under the same name are forgotten after it.
CREATE FUNCTION tidemark.keep_former_options(u bigint, step int) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO tidemark.former_options SELECT $1, $2, object, options FROM tidemark.present_options() ON CONFLICT DO NOTHING
$$;
CREATE FUNCTION tidemark.forget_present_options(u bigint, step int) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM tidemark.former_options f WHERE (f.u, f.step) = ($1, $2) AND f.object IN (SELECT p.object FROM tidemark.present_options() p)
$$;
REVOKE ALL ON FUNCTION tidemark.keep_dropped_password, tidemark.present_options, tidemark.keep_former_options, tidemark.forget_present_options
    FROM PUBLIC;

-- Takes the passwords that have just been set aside back to the roles that there were at u. It undoes each later drop of a role,
-- and each rename that history shows, newest first.
CREATE FUNCTION tidemark.rewind_kept_passwords(u bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    event record;
BEGIN
    FOR event IN
        SELECT h.u, step, convert_from(delta, 'UTF8')::jsonb AS rename, NULL::tidemark.kept_passwords AS dropped FROM tidemark.history h
        WHERE h.u > $1 AND CASE WHEN table_id = 0 THEN position('"role_was"'::bytea IN delta) > 0 END
        UNION ALL
        SELECT d.u, step, NULL, (role, password, current)::tidemark.kept_passwords FROM tidemark.dropped_passwords d
        WHERE d.u > $1 AND (EXISTS (SELECT FROM tidemark.batches) OR role NOT IN (SELECT role FROM tidemark.kept_passwords))
        ORDER BY 1 DESC, 2 DESC
    LOOP
        -- A later role may have taken the name.
        DELETE FROM tidemark.kept_passwords WHERE role = coalesce(event.rename->>'role_was', (event.dropped).role);
        IF event.rename IS NULL THEN
            INSERT INTO tidemark.kept_passwords SELECT (event.dropped).*;
        ELSE
            UPDATE tidemark.kept_passwords SET role = event.rename->>'role_was' WHERE role = event.rename->>'role_is';
        END IF;
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION tidemark.rewind_kept_passwords FROM PUBLIC;
