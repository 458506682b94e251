
-- A foreign key, or a partitioned index, takes the first existing index that suits it, in order of OID. That order differs
-- between the sides. So the primary names the indexes that were taken, and the standby hides their rivals meanwhile.

-- Other indexes of the same table on the same columns.
CREATE FUNCTION tidemark.rivals_of(index oid) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    SELECT b.indexrelid FROM pg_index a JOIN pg_index b USING (indrelid)
    WHERE a.indexrelid = index AND b.indexrelid <> index AND b.indislive
      AND a.indkey::int2[] @> b.indkey::int2[] AND a.indkey::int2[] <@ b.indkey::int2[]
$$;

-- Given what a statement created and altered. NULL if there was never a choice.
CREATE FUNCTION tidemark.taken_indexes(classes oid[], objects oid[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    taken oid[] = ARRAY(
        SELECT index FROM unnest(classes, objects) o (class, object), LATERAL (
            -- A partition's key follows its parent's. Hiding an index of a parent would also keep it from a new partition.
            SELECT conindid FROM pg_constraint WHERE class = 'pg_constraint'::regclass AND oid = object AND contype = 'f' AND conparentid = 0
            UNION ALL
            SELECT indexrelid FROM pg_inherits JOIN pg_index ON indexrelid = inhrelid WHERE class = 'pg_class'::regclass AND inhparent = object
            UNION ALL
            SELECT indexrelid FROM pg_index JOIN pg_inherits ON inhrelid = indexrelid WHERE class = 'pg_inherits'::regclass AND indrelid = object
        ) i (index));
    invalid regclass = (SELECT min(oid) FROM pg_class JOIN pg_index ON indexrelid = oid WHERE oid = ANY (taken) AND relkind = 'i' AND NOT indisvalid);
BEGIN
    IF invalid IS NOT NULL THEN
        RAISE 'cannot replicate an index that takes in the invalid index %', invalid USING ERRCODE = 'feature_not_supported',
            DETAIL = 'An invalid index does not exist on the standby.', HINT = 'Drop or rebuild it first.';
    END IF;
    IF EXISTS (SELECT FROM unnest(taken) t, tidemark.rivals_of(t)) THEN
        RETURN to_jsonb(taken::regclass[]);
    END IF;
    RETURN NULL;
END $$;

-- Gives each hidden index with its table's file. Only this transaction ever sees them hidden.
--
-- A session remembers each table's live indexes until the table's own row changes. So both functions write that row too.
CREATE FUNCTION tidemark.hide_rivals(taken jsonb) RETURNS jsonb LANGUAGE sql AS $$
    WITH wanted AS (SELECT to_regclass(name)::oid AS index FROM jsonb_array_elements_text(taken) name),
    hidden AS (
        UPDATE pg_index SET indislive = false
        WHERE indexrelid IN (SELECT tidemark.rivals_of(index) FROM wanted EXCEPT SELECT index FROM wanted)
        RETURNING indexrelid, indrelid, pg_relation_filenode(indrelid) AS file),
    touched AS (UPDATE pg_class SET relhasindex = true WHERE oid IN (SELECT indrelid FROM hidden))
    SELECT coalesce(jsonb_object_agg(indexrelid, file), '{}') FROM hidden
$$;

CREATE FUNCTION tidemark.reveal_rivals(hidden jsonb) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    rival record;
BEGIN
    FOR rival IN
        UPDATE pg_index SET indislive = true FROM jsonb_each_text(hidden) h (index, file) WHERE indexrelid = h.index::oid
        RETURNING indexrelid::regclass AS index, indrelid, pg_relation_filenode(indrelid) <> file::oid AS missed_rewrite
    LOOP
        UPDATE pg_class SET relhasindex = true WHERE oid = rival.indrelid;
        IF rival.missed_rewrite THEN
            EXECUTE format('REINDEX INDEX %s', rival.index);
        END IF;
    END LOOP;
    RETURN NULL;
END $$;

-- A former primary may hold what a concurrent statement left half done: an invalid index, which can still refuse rows, or a
-- partition that is being detached. Its twin has neither. Sessions that use those tables are ended.
CREATE FUNCTION tidemark.finish_interrupted_changes() RETURNS void
    LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
DECLARE
    leftover record;
BEGIN
    FOR leftover IN
        SELECT ARRAY[indrelid] AS tables, format('DROP INDEX IF EXISTS %s', indexrelid::regclass) AS sql
        FROM pg_index JOIN tidemark.tables ON relid = indrelid
        WHERE NOT indisvalid AND indrelid NOT IN (SELECT p.relid FROM pg_stat_progress_create_index p WHERE command LIKE 'REINDEX%')
        UNION ALL
        SELECT ARRAY[inhparent, inhrelid], format('ALTER TABLE %s DETACH PARTITION %s FINALIZE', inhparent::regclass, inhrelid::regclass)
        FROM pg_inherits WHERE inhdetachpending
    LOOP
        PERFORM pg_terminate_backend(pid) FROM pg_locks
        WHERE relation = ANY (leftover.tables) AND pid <> pg_backend_pid()
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
        EXECUTE leftover.sql;
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION tidemark.rivals_of, tidemark.taken_indexes, tidemark.hide_rivals, tidemark.reveal_rivals,
    tidemark.finish_interrupted_changes FROM PUBLIC;
