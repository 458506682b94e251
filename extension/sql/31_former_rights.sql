
-- Who could read a table at a sync point: see src/past/rights.c.

-- A table's rights before batch u changed them. For a schema, relid is its OID, and readers are those who could use it.
CREATE TABLE tidemark.former_readers (
    is_schema    boolean,
    relid        oid,
    u            bigint,
    readers      oid[]   NOT NULL, -- 0 stands for PUBLIC
    row_security boolean NOT NULL,
    exempt       oid,              -- the owner, unless row-level security was forced on it too
    namespace    oid,              -- the schema that a table was in
    PRIMARY KEY (relid, is_schema, u)
);
CREATE INDEX ON tidemark.former_readers (u);

-- The batch in which a role became a member of another. The owner of the database is a member of pg_database_owner, and a
-- roleid of 0 stands for BYPASSRLS.
CREATE TABLE tidemark.new_memberships (
    roleid oid,
    member oid,
    u      bigint NOT NULL,
    PRIMARY KEY (roleid, member)
);

-- The roles that were themselves given all of a table's columns.
CREATE FUNCTION tidemark.readers_of(relid oid) RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT grantee FROM pg_class, aclexplode(coalesce(relacl, acldefault('r', relowner))) WHERE oid = relid AND privilege_type = 'SELECT'
        UNION
        SELECT grantee FROM pg_attribute, aclexplode(attacl) WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped AND privilege_type = 'SELECT'
        GROUP BY grantee
        HAVING count(DISTINCT attnum) = (SELECT count(*) FROM pg_attribute WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped))
$$;

CREATE FUNCTION tidemark.note_readers(batch bigint, relids oid[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM tidemark.former_readers WHERE u <= (SELECT min(u) FROM tidemark.batches);
    INSERT INTO tidemark.former_readers
    SELECT false, oid, batch, tidemark.readers_of(oid), relrowsecurity, CASE WHEN NOT relforcerowsecurity THEN relowner END, relnamespace
    FROM pg_class WHERE oid = ANY (relids) AND relkind IN ('r', 'p')
    ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;

CREATE FUNCTION tidemark.users_of(namespace oid) RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT grantee FROM pg_namespace, aclexplode(coalesce(nspacl, acldefault('n', nspowner))) WHERE oid = namespace AND privilege_type = 'USAGE')
$$;

CREATE FUNCTION tidemark.note_users(batch bigint, namespaces oid[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM tidemark.former_readers WHERE u <= (SELECT min(u) FROM tidemark.batches);
    INSERT INTO tidemark.former_readers SELECT true, oid, batch, tidemark.users_of(oid), false, NULL, NULL FROM pg_namespace WHERE oid = ANY (namespaces)
    ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;

CREATE FUNCTION tidemark.note_membership(batch bigint, roleid oid, member oid) RETURNS text LANGUAGE sql AS $$
    INSERT INTO tidemark.new_memberships VALUES ($2, $3, $1) ON CONFLICT (roleid, member) DO UPDATE SET u = excluded.u RETURNING NULL::text
$$;

-- Unlike age(), this is right for a frozen row, whose xmin may look like any other once the ids have wrapped around.
CREATE FUNCTION tidemark.is_current_xid(xid) RETURNS boolean LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_is_current_xid';

-- One transaction replays all of a batch's statements, so its own rows are the new ones.
CREATE FUNCTION tidemark.note_memberships(batch bigint) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM tidemark.new_memberships WHERE u <= (SELECT min(u) FROM tidemark.batches);
    INSERT INTO tidemark.new_memberships AS n SELECT DISTINCT roleid, member, batch FROM pg_auth_members WHERE tidemark.is_current_xid(xmin)
    ON CONFLICT (roleid, member) DO UPDATE SET u = excluded.u WHERE n.u <> excluded.u;
    RETURN NULL;
END $$;

-- A role, and those of which it is a member and already was at a batch.
CREATE FUNCTION tidemark.roles_at(role oid, batch bigint) RETURNS oid[] LANGUAGE sql STABLE AS $$
    WITH RECURSIVE held (oid) AS (
        SELECT role
        UNION
        SELECT m.roleid FROM held JOIN (
            SELECT roleid, member FROM pg_auth_members
            UNION ALL SELECT 'pg_database_owner'::regrole, datdba FROM pg_database WHERE datname = current_database()) m ON m.member = held.oid
        WHERE NOT EXISTS (SELECT FROM tidemark.new_memberships n WHERE (n.roleid, n.member) = (m.roleid, m.member) AND u > batch))
    SELECT array_agg(oid ORDER BY oid) FROM held
$$;

-- For a reader that may read the table now. login is the role that has taken the reader's with SET ROLE, or else the reader itself.
-- It gives NULL, or what the reader lacked at the batch.
CREATE FUNCTION tidemark.lacked_right(table_oid oid, batch bigint, reader oid, login oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    now constant bigint = 9223372036854775807;
    former tidemark.former_readers;
    present_schema constant oid = (SELECT relnamespace FROM pg_class WHERE oid = table_oid);
    users oid[];
    roles oid[];
    bypassed boolean;
BEGIN
    SELECT * INTO former FROM tidemark.former_readers WHERE relid = table_oid AND NOT is_schema AND u > batch ORDER BY u LIMIT 1;
    SELECT readers INTO users FROM tidemark.former_readers
    WHERE relid IN (coalesce(former.namespace, present_schema), 0) AND is_schema AND u > batch ORDER BY u LIMIT 1;
    -- Until tidemark.finish_pg_upgrade has run, the notes have the OIDs that schemas had before.
    IF (SELECT system FROM tidemark.major) <> (SELECT system_identifier FROM pg_control_system()) AND
       EXISTS (SELECT FROM tidemark.former_readers WHERE u > batch) THEN
        users := '{}';
    END IF;
    IF former.u IS NULL AND users IS NULL AND NOT EXISTS (SELECT FROM tidemark.new_memberships WHERE u > batch) THEN
        RETURN NULL;
    END IF;
    IF reader = ANY (tidemark.roles_at(login, now)) AND reader <> ALL (tidemark.roles_at(login, batch)) THEN
        RETURN 'The session could not take its present role then.';
    END IF;
    roles := tidemark.roles_at(reader, batch);
    IF (users IS NOT NULL OR roles <> tidemark.roles_at(reader, now)) AND has_schema_privilege(reader, present_schema, 'USAGE') AND
       NOT (roles || 0::oid) && (coalesce(users, tidemark.users_of(present_schema)) || '{pg_read_all_data,pg_write_all_data}'::regrole[]::oid[]) THEN
        RETURN 'The role could not use the table''s schema then.';
    END IF;
    IF (former.u IS NOT NULL OR roles <> tidemark.roles_at(reader, now)) AND
       NOT (roles || 0::oid) && (coalesce(former.readers, tidemark.readers_of(table_oid)) || 'pg_read_all_data'::regrole::oid) THEN
        RETURN 'The role could not read the table then.';
    END IF;
    IF former.u IS NULL THEN
        SELECT relrowsecurity, CASE WHEN NOT relforcerowsecurity THEN relowner END INTO former.row_security, former.exempt
        FROM pg_class WHERE oid = table_oid;
    END IF;
    bypassed := (SELECT rolbypassrls FROM pg_roles WHERE oid = reader) AND
        NOT EXISTS (SELECT FROM tidemark.new_memberships WHERE roleid = 0 AND member = reader AND u > batch);
    IF former.row_security AND (former.exempt = ANY (roles)) IS NOT TRUE AND NOT bypassed THEN
        RETURN 'Row-level security applied to the role then.';
    END IF;
    RETURN NULL;
END $$;

REVOKE ALL ON FUNCTION tidemark.readers_of, tidemark.note_readers, tidemark.users_of, tidemark.note_users, tidemark.note_membership,
    tidemark.is_current_xid, tidemark.note_memberships, tidemark.roles_at, tidemark.lacked_right FROM PUBLIC;
