
-- The state of the first copy. It has no row before the first, and is kept afterwards.
CREATE TABLE tidemark.copy (
    singleton   boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    stage       text    NOT NULL CHECK (stage IN ('clear', 'schema', 'rows', 'done')),
    reign       bigint  NOT NULL DEFAULT 0,
    slot_lsn    pg_lsn,
    fingerprint bytea,  -- of the schema that is being copied
    summary     bytea,  -- its definitions and sequences
    schema      bytea,  -- its roles and statements, for the archive's first base snapshot
    ready_at    bigint, -- once it is done: no sync point below this U can be read here
    first_point bigint, -- the first marker that the node stored after it
    forked_at   bigint  NOT NULL DEFAULT 0, -- the newest cut that the twin's log was found to lack
    wanted_in   bigint, -- the reign in which an operator has asked for another
    accepts_unarchived boolean NOT NULL DEFAULT false, -- the operator who asked consents to the loss of sync points that are not archived
    salvaged_in bigint  -- the reign in which the tables were restored from the archive, to be brought to the last sync point
);

-- The snapshots that the copy has read under. The first is the schema's.
CREATE TABLE tidemark.copy_snapshots (
    number   int    PRIMARY KEY,
    handle   text   NOT NULL,
    snapshot text   NOT NULL,
    clock    bigint NOT NULL
);

-- On a primary: the snapshots that its twin has been given for a copy. Such a row is committed after all that its snapshot saw.
-- So a disk that has the row has those commits too, and an older disk lacks the row.
CREATE TABLE tidemark.lent_snapshots (handle text PRIMARY KEY, clock bigint NOT NULL);

-- The statements that have yet to run.
CREATE TABLE tidemark.copy_steps (
    number      int     PRIMARY KEY,
    before_rows boolean NOT NULL,
    kind        text    NOT NULL,
    schema      text    NOT NULL, -- or empty
    name        text    NOT NULL,
    owner       text    NOT NULL,
    sql         text    NOT NULL,
    key_choices text    NOT NULL -- or empty
);

-- The tables that a copy or a restore has made, and that may have no identity yet: see src/tables/made.c.
CREATE TABLE tidemark.copy_tables (relid oid NOT NULL);
CREATE INDEX copy_tables_relid_idx ON tidemark.copy_tables (relid);

-- Ranges of the primary's pages. All of a table's pieces come from one snapshot.
CREATE TABLE tidemark.copy_pieces (
    table_id   bigint NOT NULL,
    first_page bigint NOT NULL,
    pages      bigint NOT NULL,
    snapshot   int    NOT NULL,
    sum        bytea, -- NULL until its rows are stored
    PRIMARY KEY (table_id, first_page)
);

CREATE FUNCTION tidemark.page_images(id bigint, first_page bigint, pages bigint) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_page_images';

-- The same, with the values that the rows still hold of columns that were dropped after batch u.
CREATE FUNCTION tidemark.page_images_for(id bigint, first_page bigint, pages bigint, u bigint) RETURNS SETOF bytea
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_page_images';
REVOKE ALL ON FUNCTION tidemark.page_images_for FROM PUBLIC;

-- Fails, naming the row, if these pages hold one that the primary would refuse today. It may be older than Tidemark.
CREATE FUNCTION tidemark.admit_pages(id bigint, first_page bigint, pages bigint) RETURNS void
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'tidemark_admit_pages';

CREATE FUNCTION tidemark.run_dumped(sql text, owner name) RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_run_dumped';

-- A statement can run an application's code with no row at hand: the checks of the domains inside a literal, and an immutable function
-- with constant arguments. In a copy or a restore, such code finds the tables empty. The primary has accepted the statement, so one that
-- fails is tried once more with that code passed over. Calls are left blank only if no row that stays could take their answer.
-- PostgreSQL ignores a domain's constraint that is no check. The same transaction must call tidemark.heed_code.
CREATE FUNCTION tidemark.pass_over_code(has_rows boolean) RETURNS void LANGUAGE sql STRICT AS $$
    UPDATE pg_catalog.pg_constraint SET contype = 'x' WHERE contypid >= 16384 AND contype = 'c';
    SELECT pg_catalog.set_config('tidemark.blank_calls', (NOT has_rows)::text, true);
$$;

CREATE FUNCTION tidemark.heed_code() RETURNS void LANGUAGE sql AS $$
    UPDATE pg_catalog.pg_constraint SET contype = 'c' WHERE contypid >= 16384 AND contype = 'x';
    SELECT pg_catalog.set_config('tidemark.blank_calls', 'off', true);
$$;

-- Replays a schema change in a restore, which empties every table afterwards.
CREATE FUNCTION tidemark.restore_schema_change(term bigint, change bytea) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tidemark.apply_schema_change(term, NULL, NULL, change);
EXCEPTION WHEN OTHERS OR assert_failure THEN
    PERFORM tidemark.pass_over_code(has_rows => false);
    PERFORM tidemark.apply_schema_change(term, NULL, NULL, change);
    PERFORM tidemark.heed_code();
END $$;

REVOKE ALL ON FUNCTION tidemark.pass_over_code, tidemark.heed_code, tidemark.restore_schema_change FROM PUBLIC;

-- A foreign key, and the rows that it has for partitions at either end.
CREATE FUNCTION tidemark.key_family(key oid, OUT classes oid[], OUT objects oid[]) LANGUAGE sql STABLE AS $$
    WITH RECURSIVE family (oid) AS (SELECT key UNION ALL SELECT c.oid FROM family f JOIN pg_constraint c ON c.conparentid = f.oid)
    SELECT array_agg('pg_constraint'::regclass::oid), array_agg(oid) FROM family
$$;

-- What PostgreSQL chose for a foreign key, and which of its triggers were switched. A dump says neither. NULL if there is nothing to say.
CREATE FUNCTION tidemark.key_choices(key oid) RETURNS jsonb LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT jsonb_build_object('table', conrelid::regclass, 'name', conname, 'names', tidemark.chosen_names(classes, objects, '{}'),
                                      'triggers', switched)
            FROM pg_constraint, tidemark.key_family(key),
                 LATERAL (SELECT jsonb_agg(jsonb_build_array(tgrelid::regclass, tgfoid::regproc, tgenabled))
                          FROM pg_trigger WHERE tgconstraint = ANY (objects) AND tgenabled <> 'O') triggers (switched)
            WHERE oid = key AND (switched IS NOT NULL
                                 OR EXISTS (SELECT FROM pg_class WHERE oid IN (conrelid, confrelid) AND relkind = 'p')
                                 OR EXISTS (SELECT FROM pg_index WHERE indrelid = confrelid AND indisunique AND indexrelid <> conindid
                                            AND indkey::int2[] @> confkey)));
END $$;

-- If a partitioned table's key refers to a partition, detaching that one makes PostgreSQL lose the key on the first table's
-- partitions. A dump would bring those back, and every later statement would then meet other constraints than on the primary.
CREATE FUNCTION tidemark.drop_surplus_keys(key oid, names jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    surplus oid;
    statement text;
BEGIN
    FOR surplus IN
        SELECT objects[position] FROM tidemark.key_family(key), tidemark.nameable(classes, objects)
        WHERE place NOT IN (SELECT n->>0 FROM jsonb_array_elements(names) n) ORDER BY position DESC
    LOOP
        DELETE FROM pg_depend WHERE classid = 'pg_constraint'::regclass AND objid = surplus AND deptype IN ('P', 'S', 'i');
        UPDATE pg_constraint SET conparentid = 0, coninhcount = 0, conislocal = true WHERE oid = surplus
        RETURNING format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname) INTO statement;
        EXECUTE statement;
    END LOOP;
END $$;

CREATE FUNCTION tidemark.run_dumped_key(sql text, owner name, choices jsonb) RETURNS void
    LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    key oid;
BEGIN
    PERFORM tidemark.run_dumped(sql, owner);
    SELECT oid INTO key FROM pg_constraint WHERE conrelid = (choices->>'table')::regclass AND conname = choices->>'name';
    PERFORM tidemark.drop_surplus_keys(key, choices->'names');
    BEGIN
        PERFORM tidemark.adopt_names(classes, objects, choices->'names') FROM tidemark.key_family(key);
    EXCEPTION WHEN SQLSTATE 'TM002' THEN
        -- Older releases of PostgreSQL made some of these rows twice. The key itself is right.
        RAISE LOG 'the rows of foreign key % for its partitions are not those of the primary', choices->>'name';
        PERFORM tidemark.adopt_key_indexes(classes, objects, choices->'names') FROM tidemark.key_family(key);
    END;
    -- Their names hold OIDs, so no statement could name them. This transaction has made them, so no cache has them yet but our own.
    UPDATE pg_trigger SET tgenabled = (t->>2)::"char"
    FROM tidemark.key_family(key), jsonb_array_elements(nullif(choices->'triggers', 'null')) t
    WHERE tgconstraint = ANY (objects) AND tgrelid = to_regclass(t->>0) AND tgfoid = (t->>1)::regproc;
END $$;

-- The roles that belong to this server, and not to the replicated database: those of Patroni or of monitoring, say. A copy
-- neither changes nor drops them, and a verification does not compare them. Enrolment fills it, and an operator may add to it.
CREATE TABLE tidemark.local_roles (role regrole PRIMARY KEY);

-- The roles that this server knows to be the replicated database's: a primary had them at enrolment, or they came with a copy or with
-- a schema change. A copy drops such a role if the primary lacks it. Any other may be somebody's work on this server alone.
CREATE TABLE tidemark.replicated_roles (role oid PRIMARY KEY);

-- It also forgets the roles that were dropped, so that the table does not grow and an OID that is used again means nothing.
-- Under an older snapshot that could fail, because another transaction has done the same, so it is then left to the next caller.
CREATE FUNCTION tidemark.note_replicated_roles(names text[]) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM tidemark.replicated_roles
    WHERE NOT EXISTS (SELECT FROM pg_authid WHERE oid = role) AND current_setting('transaction_isolation') = 'read committed';
    INSERT INTO tidemark.replicated_roles SELECT oid FROM pg_authid WHERE rolname = ANY (names) EXCEPT TABLE tidemark.replicated_roles;
$$;

-- The local roles, the superuser that initdb made, and the roles that Tidemark's processes log in with.
CREATE FUNCTION tidemark.own_roles() RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT oid FROM pg_authid
    WHERE oid = 10 OR rolname IN (session_user, 'tidemark_peer', 'tidemark_lease') OR oid IN (SELECT role FROM tidemark.local_roles)
$$;

-- Takes the roles that a server has before it is copied into for its own. On a primary most are the applications', so only
-- those that may replicate are.
CREATE FUNCTION tidemark.note_local_roles(side text) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO tidemark.local_roles SELECT oid FROM pg_authid WHERE oid >= 16384 AND (side = 'standby' OR rolreplication) ON CONFLICT DO NOTHING;
    SELECT tidemark.note_replicated_roles(ARRAY(SELECT rolname::text FROM pg_authid WHERE oid >= 16384 AND oid NOT IN (SELECT tidemark.own_roles())));
$$;

-- Those of tidemark.local_roles whose names occur in a text, or NULL.
CREATE FUNCTION tidemark.local_roles_in(words text) RETURNS jsonb LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT jsonb_agg(jsonb_build_object('name', rolname, 'superuser', rolsuper, 'createrole', rolcreaterole,
                                               'createdb', rolcreatedb, 'replication', rolreplication, 'bypassrls', rolbypassrls,
                                               'groups', ARRAY(SELECT g.rolname FROM pg_authid g WHERE NOT r.rolsuper AND g.oid <> r.oid
                                                               AND g.rolname <> 'pg_database_owner' AND pg_has_role(r.oid, g.oid, 'USAGE')),
                                               'administers', ARRAY(SELECT g.rolname FROM pg_authid g WHERE NOT r.rolsuper AND g.oid <> r.oid
                                                                    AND pg_has_role(r.oid, g.oid, 'MEMBER WITH ADMIN OPTION'))))
            FROM tidemark.local_roles JOIN pg_authid r ON oid = role
            WHERE strpos(lower(words COLLATE "C"), lower(btrim(to_json(rolname)::text, '"') COLLATE "C")) > 0);
END $$;

-- Makes those that this server lacks, so that a statement can grant to one, or be run as one. Nobody can log in with them.
--
-- The runner of the statement also gets the groups whose rights it had on the primary. On a standby that is only if nobody can act as
-- it there, by a login or as its member. The rights of any other are the operator's to give, and tidemark.lend_rights only lends them.
CREATE FUNCTION tidemark.supply_local_roles(roles jsonb, runner text, restoring boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    missing record;
    lacked name;
BEGIN
    FOR missing IN
        SELECT * FROM jsonb_to_recordset(roles) r (name name, superuser boolean, createrole boolean) WHERE name NOT IN (SELECT rolname FROM pg_authid)
    LOOP
        EXECUTE format('CREATE ROLE %I NOLOGIN %s %s', missing.name, CASE WHEN missing.superuser THEN 'SUPERUSER' END,
                       CASE WHEN missing.createrole THEN 'CREATEROLE' END);
        INSERT INTO tidemark.local_roles SELECT oid FROM pg_authid WHERE rolname = missing.name ON CONFLICT DO NOTHING;
    END LOOP;
    FOR lacked IN
        SELECT g.rolname FROM jsonb_to_recordset(roles) r (name name, groups name[])
        JOIN pg_authid m ON m.rolname = name JOIN pg_authid g ON g.rolname = ANY (groups)
        WHERE name = runner AND NOT pg_has_role(m.oid, g.oid, 'MEMBER')
          AND (restoring OR NOT m.rolcanlogin AND NOT EXISTS (SELECT FROM pg_auth_members WHERE roleid = m.oid))
    LOOP
        EXECUTE format('GRANT %I TO %I', lacked, runner);
    END LOOP;
END $$;

-- Has one of these roles a grant option on an object that the statement may name? Relations, functions and schemas count if their name
-- occurs in it, or if it can reach them without that. Objects of the rarer kinds have the empty name here, and always count.
CREATE FUNCTION tidemark.hold_a_grant_option(roles name[], statement text) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (
        SELECT FROM (SELECT relacl, relname FROM pg_class UNION ALL SELECT attacl, relname FROM pg_attribute JOIN pg_class ON oid = attrelid
                     UNION ALL SELECT proacl, proname FROM pg_proc UNION ALL SELECT nspacl, nspname FROM pg_namespace
                     UNION ALL SELECT typacl, '' FROM pg_type UNION ALL SELECT lanacl, '' FROM pg_language
                     UNION ALL SELECT fdwacl, '' FROM pg_foreign_data_wrapper UNION ALL SELECT srvacl, '' FROM pg_foreign_server
                     UNION ALL SELECT datacl, '' FROM pg_database UNION ALL SELECT spcacl, '' FROM pg_tablespace
                     UNION ALL SELECT paracl, '' FROM pg_parameter_acl) objects (acl, name),
             aclexplode(acl) JOIN pg_authid ON oid = grantee
        WHERE cardinality(acl) > 0 AND is_grantable AND rolname = ANY (roles)
          AND (strpos(lower(statement COLLATE "C"), lower(replace(name, '"', '""') COLLATE "C")) > 0 OR statement COLLATE "C" ~* 'u&"|\min\M'))
$$;

-- Lends the local role that ran a statement the rights that it had on the primary and lacks here. The result is the SQL that takes them
-- back, or NULL. The caller runs that right after the statement, in the same transaction, so no other session ever sees the loan.
--
-- The loan adds nothing to what that role can do through the stream: on the primary it could have run the statement as any of these groups.
-- They come by way of a role that is made for the purpose, so that dropping it leaves any membership that the statement itself grants.
--
-- sets_privileges says that the statement is a GRANT or REVOKE on objects. That does not fail without the owner's rights, but acts as another
-- grantor or not at all. So being a superuser is lent for it. From version 16 on that is also lent for what manages_roles, for which
-- CREATEROLE was enough before. By other statements the role could come to own a function in C here, which its login could then call.
CREATE FUNCTION tidemark.lend_rights(roles jsonb, runner text, statement text, sets_privileges boolean, manages_roles boolean) RETURNS text
    LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    lender constant name = 'tidemark_loan_' || gen_random_uuid()::text;
    has_options constant boolean = current_setting('server_version_num')::int >= 160000; -- of memberships
    borrower record;
    lent record;
    attribute text;
    take_back text;
BEGIN
    SELECT m.oid, m.rolinherit, superuser, createrole OR m.rolcreaterole AS createrole, groups, administers, array_remove(ARRAY[
               CASE WHEN createrole AND NOT m.rolcreaterole THEN 'CREATEROLE' END,
               -- From version 16 on, a role can give another only the attributes that it has.
               CASE WHEN has_options AND createrole AND createdb AND NOT m.rolcreatedb THEN 'CREATEDB' END,
               CASE WHEN has_options AND createrole AND replication AND NOT m.rolreplication THEN 'REPLICATION' END,
               CASE WHEN has_options AND createrole AND bypassrls AND NOT m.rolbypassrls THEN 'BYPASSRLS' END], NULL) AS attributes INTO borrower
    FROM jsonb_to_recordset(roles) r (name name, superuser boolean, createrole boolean, createdb boolean, replication boolean, bypassrls boolean,
                                      groups name[], administers name[])
    JOIN pg_authid m ON m.rolname = name WHERE name = runner AND NOT m.rolsuper;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    IF borrower.superuser AND (sets_privileges OR has_options AND manages_roles AND borrower.createrole) THEN
        EXECUTE format('ALTER ROLE %I SUPERUSER', runner);
        RETURN format('ALTER ROLE %I NOSUPERUSER', runner);
    END IF;
    FOR lent IN
        -- The borrower's own members are left out, because memberships cannot form a circle.
        WITH RECURSIVE members (oid) AS (SELECT borrower.oid UNION SELECT member FROM pg_auth_members JOIN members ON roleid = members.oid)
        SELECT rolname, rolname = ANY (borrower.administers) AS administered FROM pg_authid g
        WHERE g.oid NOT IN (TABLE members)
          AND (rolname = ANY (borrower.groups) AND NOT pg_has_role(borrower.oid, g.oid, 'USAGE')
               OR rolname = ANY (borrower.administers) AND NOT pg_has_role(borrower.oid, g.oid, 'MEMBER WITH ADMIN OPTION'))
    LOOP
        IF take_back IS NULL THEN
            EXECUTE format('CREATE ROLE %I NOLOGIN ROLE %I', lender, runner);
            take_back := format('DROP ROLE %I;', lender);
            IF has_options AND NOT borrower.rolinherit THEN
                EXECUTE format('GRANT %I TO %I WITH INHERIT TRUE', lender, runner);
            END IF;
        END IF;
        EXECUTE format('GRANT %I TO %I %s', lent.rolname, lender, CASE WHEN lent.administered AND NOT has_options THEN 'WITH ADMIN OPTION' END);
    END LOOP;
    -- From version 16 on, a membership goes with its grantor, and only that one's REVOKE finds it. So the borrower itself must be the
    -- grantor, as on the primary. No statement could take the right from it and leave what it has granted.
    FOR lent IN
        SELECT oid FROM pg_authid WHERE has_options AND take_back IS NOT NULL
          AND rolname = ANY (borrower.administers) AND NOT pg_has_role(borrower.oid, oid, 'MEMBER WITH ADMIN OPTION')
    LOOP
        INSERT INTO pg_auth_members (oid, roleid, member, grantor, admin_option, inherit_option, set_option)
        VALUES (pg_nextoid('pg_auth_members', 'oid', 'pg_auth_members_oid_index'), lent.oid, borrower.oid, quote_ident(lender)::regrole, true, false, false);
        take_back := format('DELETE FROM pg_auth_members WHERE roleid = %s AND grantor = %s;', lent.oid, quote_ident(lender)::regrole::oid) || take_back;
    END LOOP;
    -- PostgreSQL takes as the grantor the nearest group that may grant, and a loan does not keep their distances.
    IF sets_privileges AND take_back IS NOT NULL AND tidemark.hold_a_grant_option(borrower.groups, statement) THEN
        RAISE insufficient_privilege USING
            MESSAGE = format('cannot tell as which of its groups the role "%s" granted or revoked on the primary', runner),
            DETAIL = 'It lacks some of them here, and one holds a privilege with the grant option.',
            HINT = 'Give it the memberships that it has on the primary, in a session with tidemark.internal on.';
    END IF;
    IF NOT borrower.rolinherit AND borrower.groups <> '{}' THEN
        EXECUTE format('ALTER ROLE %I INHERIT', runner);
        take_back := concat(take_back, format('ALTER ROLE %I NOINHERIT;', runner));
    END IF;
    FOREACH attribute IN ARRAY borrower.attributes LOOP
        EXECUTE format('ALTER ROLE %I %s', runner, attribute);
        take_back := concat(take_back, format('ALTER ROLE %I NO%s;', runner, attribute));
    END LOOP;
    RETURN take_back;
END $$;

CREATE FUNCTION tidemark.take_back_rights(statements text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE statements;
END $$;

CREATE FUNCTION tidemark.clear_table(regclass) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_clear_table';
CREATE FUNCTION tidemark.rebuild_index(index regclass, checked boolean) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_rebuild_index';
CREATE FUNCTION tidemark.check_index(index regclass, against_rows boolean) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_check_index';
CREATE FUNCTION tidemark.rewrite_table(regclass) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_rewrite_table';
CREATE FUNCTION tidemark.owners_path(owner name, schema name) RETURNS text
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_owners_path';
CREATE FUNCTION tidemark.announce_extension_tables() RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_announce_extension_tables';
CREATE FUNCTION tidemark.hold_schema() RETURNS void
    LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_hold_schema';

REVOKE ALL ON FUNCTION tidemark.page_images, tidemark.run_dumped, tidemark.key_family, tidemark.key_choices, tidemark.drop_surplus_keys,
    tidemark.run_dumped_key, tidemark.own_roles, tidemark.note_local_roles, tidemark.rebuild_index, tidemark.owners_path,
    tidemark.local_roles_in, tidemark.supply_local_roles, tidemark.admit_pages, tidemark.note_replicated_roles,
    tidemark.hold_a_grant_option, tidemark.lend_rights, tidemark.take_back_rights,
    tidemark.check_index, tidemark.rewrite_table, tidemark.clear_table, tidemark.announce_extension_tables, tidemark.hold_schema FROM PUBLIC;

-- Has an enum or a composite type that the table stores changed its text since the transaction's snapshot?
CREATE FUNCTION tidemark.types_have_changed(table_id bigint) RETURNS boolean LANGUAGE c STABLE STRICT AS 'MODULE_PATHNAME', 'tidemark_types_have_changed';
REVOKE ALL ON FUNCTION tidemark.types_have_changed FROM PUBLIC;

-- On a primary: its twin has no replica, and no base snapshot of the copy that began at "since". If that twin loses its disk, its sync points
-- are made again from this server's rows and the log. So a statement that destroys rows logs them, however large the table is.
CREATE TABLE tidemark.unbased_twin (reign bigint NOT NULL, since bigint NOT NULL);
