
-- What an agent knows of the server's last pg_upgrade, which gives it another system identifier. See src/workers/log_end.c.
CREATE TABLE tidemark.major (
    system     bigint NOT NULL, -- when an agent last looked
    -- If it was a primary, no commit lies between these positions: one in the log before, and the start of the slot in this one.
    quiet_from pg_lsn,
    resumes_at pg_lsn,
    singleton  boolean PRIMARY KEY DEFAULT true CHECK (singleton)
);

-- At most one row: a life of a primary has shut down with no commit from this position on, and its slot had come so far.
CREATE TABLE tidemark.log_end (quiet_from pg_lsn NOT NULL, life bigint NOT NULL, system bigint NOT NULL);

CREATE FUNCTION tidemark.slot_is_past_commits() RETURNS boolean
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_slot_is_past_commits';

-- On a primary's leader: the twin needs nothing more of the log, so pg_upgrade would lose nothing.
CREATE FUNCTION tidemark.all_is_published() RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT tidemark.slot_is_past_commits() AND NOT EXISTS (SELECT FROM tidemark.overflow)
$$;

-- pg_upgrade has taken a primary's slot, and it may commit nothing until it has another.
CREATE FUNCTION tidemark.awaits_slot() RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM tidemark.log_end WHERE system <> (SELECT system_identifier FROM pg_control_system()))
$$;

-- Joins the new slot to the log before. It does nothing without a slot.
CREATE FUNCTION tidemark.join_logs() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH joined AS (
        DELETE FROM tidemark.log_end USING pg_replication_slots
         WHERE slot_name = 'tidemark' AND confirmed_flush_lsn IS NOT NULL AND tidemark.awaits_slot()
        RETURNING quiet_from, confirmed_flush_lsn)
    UPDATE tidemark.major SET quiet_from = joined.quiet_from, resumes_at = joined.confirmed_flush_lsn FROM joined
$$;

-- pg_upgrade keeps the OIDs of tables, types and roles, but not those of schemas, foreign servers and user mappings. What is noted of
-- former rights on schemas therefore becomes one note, of the schema 0, by which nobody could use any schema before the last of those changes.
CREATE FUNCTION tidemark.finish_pg_upgrade() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    present constant bigint = (SELECT system_identifier FROM pg_control_system());
    last bigint;
BEGIN
    INSERT INTO tidemark.major SELECT present WHERE NOT EXISTS (SELECT FROM tidemark.major) ON CONFLICT DO NOTHING;
    UPDATE tidemark.major SET system = present WHERE system <> present;
    IF FOUND THEN
        last := (SELECT max(u) FROM tidemark.former_readers);
        DELETE FROM tidemark.former_readers WHERE is_schema;
        UPDATE tidemark.former_readers SET namespace = NULL;
        INSERT INTO tidemark.former_readers SELECT true, 0, last, '{}', false WHERE last IS NOT NULL;
        UPDATE tidemark.names_at_upgrade SET server = NULL, mapping = NULL;
        -- Files that are set aside must be in the way of no DROP TYPE: see src/past/aside.c.
        DELETE FROM pg_depend USING tidemark.set_aside_tables
         WHERE (classid, objid, refclassid, deptype) = ('pg_class'::regclass::oid, relid::oid, 'pg_type'::regclass::oid, 'n');
        -- From 17 on it makes the row types of a member of the extension members too. Dropping such files, or a shadow, would drop the extension.
        DELETE FROM pg_depend USING pg_class c JOIN pg_type t ON t.oid = c.reltype
         WHERE classid = 'pg_type'::regclass AND objid IN (t.oid, t.typarray) AND deptype = 'e'
           AND c.relnamespace = 'tidemark'::regnamespace AND c.relname ~ '_[0-9]';
        -- From 18 on a NOT NULL has a name. A new partition takes its parent's, while pg_upgrade makes one up. The twin may have done either.
        UPDATE pg_constraint k SET conname = root.conname, conislocal = false
          FROM pg_attribute a, pg_attribute above, pg_constraint root
         WHERE k.contype = 'n' AND k.coninhcount > 0 AND (a.attrelid, a.attnum) = (k.conrelid, k.conkey[1])
           AND (above.attrelid, above.attname) = (pg_partition_root(k.conrelid), a.attname)
           AND (root.contype, root.conrelid, root.conkey[1]) = ('n', above.attrelid, above.attnum)
           AND NOT EXISTS (SELECT FROM pg_constraint o WHERE (o.conrelid, o.conname) = (k.conrelid, root.conname) AND o.oid <> k.oid);
        -- It attaches a partition's keys, which leaves them a flag that a new partition's lack.
        UPDATE pg_constraint SET connoinherit = false WHERE connoinherit AND conparentid <> 0 AND contype IN ('p', 'u');
    END IF;
END $$;
REVOKE ALL ON FUNCTION tidemark.slot_is_past_commits, tidemark.all_is_published, tidemark.awaits_slot, tidemark.join_logs, tidemark.finish_pg_upgrade FROM PUBLIC;
