-- If a partitioned table's foreign key refers straight to a partition, PostgreSQL mishandles the detach of that one: it deletes
-- the key from the first table's partitions. That fails where one of those has partitions itself, or had the key before it was
-- attached, which only its triggers' dependencies still show. A copy does not keep those, so the two sides can differ in it.

CREATE FUNCTION tidemark.keys_lost_in_detach(partition oid) RETURNS SETOF pg_constraint LANGUAGE sql STABLE AS $$
    SELECT k.* FROM pg_constraint k JOIN pg_constraint parent ON parent.oid = k.conparentid
    WHERE k.confrelid = partition AND k.conrelid <> parent.conrelid
$$;

-- The first half of a concurrent detach commits, and is replayed as a whole. So if the second is bound to fail, the first must.
CREATE FUNCTION tidemark.check_concurrent_detach(partition oid) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
    key record;
BEGIN
    SELECT conname, conrelid::regclass INTO key FROM tidemark.keys_lost_in_detach(partition) k
    WHERE k.conparentid IN (SELECT oid FROM tidemark.keys_lost_in_detach(partition))
       OR EXISTS (SELECT FROM pg_trigger t JOIN pg_depend ON classid = t.tableoid AND objid = t.oid WHERE tgconstraint = k.oid AND deptype = 'P');
    IF FOUND THEN
        RAISE 'cannot detach % because the foreign key % of % refers to it', partition::regclass, key.conname, key.conrelid
            USING ERRCODE = 'dependent_objects_still_exist', DETAIL = 'PostgreSQL would begin the detach, and could never finish it.',
                  HINT = 'Drop that key from its partitioned table first.';
    END IF;
END $$;

-- The detach has succeeded on the primary, so it must here.
CREATE FUNCTION tidemark.prepare_detach(partition oid) RETURNS void LANGUAGE sql AS $$
    DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND deptype IN ('P', 'S')
    AND objid IN (SELECT t.oid FROM tidemark.keys_lost_in_detach(partition) k JOIN pg_trigger t ON tgconstraint = k.oid)
$$;

REVOKE ALL ON FUNCTION tidemark.keys_lost_in_detach, tidemark.check_concurrent_detach, tidemark.prepare_detach FROM PUBLIC;
