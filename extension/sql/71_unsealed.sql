
-- Until version 2.0 the archive left out passwords, and the options of user mappings and foreign servers that were named like a
-- secret. All here serves a refill from such a part of the archive, which gives the node back by name the secrets that it had.
-- A restore also keeps here the passwords that its target had before.
CREATE TABLE tidemark.kept_secrets (
    -- Above 0: the object was dropped or renamed in this batch, before version 2.0.
    -- 0: nothing was found to give them back to, and an operator may read and delete them.
    -- -1: they are set aside until the end of a refill, a copy or a restore.
    u       bigint,
    step    int,
    object  text,   -- as in tidemark.present_secrets
    secrets text[],
    current boolean NOT NULL, -- false if the node had fallen behind, and may have missed a change to them
    PRIMARY KEY (u, step, object)
);

-- The roles for which such a refill had no password that is known to be current, with the one that it left them. While there are
-- any, the twin may have the only right secrets, so a copy from this node has it set them aside.
CREATE TABLE tidemark.passwords_in_doubt (role oid PRIMARY KEY, password text);

CREATE FUNCTION tidemark.doubtful_roles() RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT role FROM tidemark.passwords_in_doubt d JOIN pg_authid r ON r.oid = d.role WHERE d.password IS NOT DISTINCT FROM r.rolpassword
$$;

CREATE FUNCTION tidemark.present_secrets(OUT object text, OUT secrets text[]) RETURNS SETOF record
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT 'ROLE ' || rolname, array_remove(ARRAY[rolpassword], NULL) FROM pg_authid
    UNION ALL SELECT 'SERVER ' || srvname, coalesce(srvoptions, '{}') FROM pg_foreign_server
    UNION ALL SELECT tidemark.user_mapping_name(oid), coalesce(umoptions, '{}') FROM pg_user_mapping
$$;

-- A standby has noted no drops and renames since the upgrade, which therefore lists the foreign servers and user mappings that it found.
CREATE TABLE tidemark.names_at_upgrade (object text PRIMARY KEY, server oid, mapping oid);

-- Sets aside the secrets that the objects had at u, as far as the node knows. What an unfinished refill has set aside stays as it is.
CREATE FUNCTION tidemark.keep_secrets(u bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    -- A node that still has its books has dropped nothing yet.
    intact boolean = EXISTS (SELECT FROM tidemark.batches);
    event record;
BEGIN
    DELETE FROM tidemark.kept_secrets k WHERE k.u = -1 AND intact;
    INSERT INTO tidemark.kept_secrets
    SELECT -1, 0, object, secrets, EXISTS (SELECT FROM tidemark.batches b WHERE b.u >= $1)
                                   AND object NOT IN (SELECT 'ROLE ' || pg_get_userbyid(role) FROM tidemark.doubtful_roles() role)
    FROM tidemark.present_secrets() ON CONFLICT DO NOTHING;

    -- Since the upgrade a name may have passed to another object. It gets the secrets of the one that had it then, or none.
    INSERT INTO tidemark.kept_secrets
    SELECT -1, 0, object, coalesce(srvoptions, umoptions), EXISTS (SELECT FROM tidemark.batches b WHERE b.u >= $1)
    FROM tidemark.names_at_upgrade LEFT JOIN pg_foreign_server s ON s.oid = server LEFT JOIN pg_user_mapping m ON m.oid = mapping
    WHERE intact ON CONFLICT ON CONSTRAINT kept_secrets_pkey DO UPDATE SET secrets = excluded.secrets;

    -- Undoes each later drop, and each rename of a role that history shows, newest first.
    FOR event IN
        SELECT h.u, step, 'ROLE ' || (c->>'role_was') AS object, 'ROLE ' || (c->>'role_is') AS became, NULL AS secrets, NULL AS current
        FROM tidemark.history h, LATERAL (SELECT convert_from(delta, 'UTF8')::jsonb WHERE CASE WHEN table_id = 0 THEN position('"role_was"'::bytea IN delta) > 0 END OFFSET 0) p (c)
        WHERE h.u > $1 AND table_id = 0 AND c ? 'role_was'
        UNION ALL
        SELECT k.u, step, object, NULL, secrets, current FROM tidemark.kept_secrets k
        WHERE k.u > $1 AND (intact OR object NOT IN (SELECT object FROM tidemark.kept_secrets w WHERE w.u = -1))
        ORDER BY 1 DESC, 2 DESC
    LOOP
        -- A later object may have taken the name.
        DELETE FROM tidemark.kept_secrets k WHERE k.u = -1 AND object = event.object;
        IF event.became IS NULL THEN
            INSERT INTO tidemark.kept_secrets VALUES (-1, 0, event.object, event.secrets, event.current);
        ELSE
            UPDATE tidemark.kept_secrets k SET object = event.object WHERE k.u = -1 AND object = event.became;
        END IF;
    END LOOP;
END $$;

-- An object's options, and those that were kept for it which the archive left out. A node that had fallen behind gives none back:
-- it may have missed a swap of names, and would send one server's secret to another.
CREATE FUNCTION tidemark.with_kept_options(options text[], object text) RETURNS text[] LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT nullif(options || ARRAY(
        SELECT option FROM tidemark.kept_secrets k, unnest(secrets) option, split_part(option, '=', 1) name
        WHERE k.u = -1 AND k.object = $2 AND k.current AND name ~* 'pass|pwd|secret|token|credential' AND name <> 'password_required'
          AND name NOT IN (SELECT option_name FROM pg_options_to_table(options))), '{}')
$$;

CREATE FUNCTION tidemark.return_options() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_foreign_server SET srvoptions = tidemark.with_kept_options(srvoptions, 'SERVER ' || srvname);
    UPDATE pg_user_mapping SET umoptions = tidemark.with_kept_options(umoptions, tidemark.user_mapping_name(oid));
$$;

-- Gives back the passwords that were set aside. One that may be out of date replaces none.
CREATE FUNCTION tidemark.return_passwords() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_authid SET rolpassword = secrets[1] FROM tidemark.kept_secrets
    WHERE u = -1 AND object = 'ROLE ' || rolname AND secrets[1] IS DISTINCT FROM rolpassword AND secrets[1] IS NOT NULL
      AND (rolpassword IS NULL OR current) AND oid NOT IN (SELECT tidemark.own_roles())
$$;

-- Stores for an operator what was set aside and is not in place now, and names those objects.
CREATE FUNCTION tidemark.store_leftover_secrets() RETURNS text[] LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM tidemark.kept_secrets k WHERE u = -1 AND (coalesce(cardinality(secrets), 0) = 0 OR EXISTS (
        SELECT FROM (SELECT * FROM tidemark.present_secrets() UNION ALL SELECT object, secrets FROM tidemark.kept_secrets WHERE u = 0) p
        WHERE p.object = k.object AND p.secrets @> k.secrets));
    WITH stored AS (
        UPDATE tidemark.kept_secrets SET u = 0, step = (SELECT coalesce(max(step), 0) + 1 FROM tidemark.kept_secrets WHERE u = 0)
        WHERE u = -1 RETURNING object)
    SELECT ARRAY(SELECT object FROM stored ORDER BY 1)
$$;

REVOKE ALL ON FUNCTION tidemark.doubtful_roles, tidemark.present_secrets, tidemark.keep_secrets, tidemark.with_kept_options,
    tidemark.return_options, tidemark.return_passwords, tidemark.store_leftover_secrets FROM PUBLIC;
