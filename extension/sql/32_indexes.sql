-- Orders that PostgreSQL goes by, and that can differ on the two sides. The primary logs its own wherever one mattered, and the
-- standby adopts it before the statement.

-- A partitioned index takes the first index of a partition that suits it, in order of OID, which REINDEX CONCURRENTLY changes.
-- This is all that it compares. The direction of sorting is not among it.
CREATE FUNCTION tidemark.index_shape(index pg_index) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT ROW(index.indisunique, index.indnullsnotdistinct, index.indkey, index.indcollation,
               ARRAY(SELECT opcfamily FROM unnest(index.indclass) WITH ORDINALITY c (class, n) JOIN pg_opclass ON oid = class ORDER BY n),
               pg_get_expr(index.indexprs, index.indrelid), pg_get_expr(index.indpred, index.indrelid))::text
$$;

-- Given what a statement created, and then what it altered: each group of equal indexes of which it took one, or which it
-- paired with those of a new partition. NULL if none.
CREATE FUNCTION tidemark.index_order(classes oid[], objects oid[], created int) RETURNS jsonb LANGUAGE plpgsql STABLE
    SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    made oid[] = ARRAY(SELECT object FROM unnest(classes[:created], objects[:created]) o (class, object) WHERE class = 'pg_class'::regclass);
    taken oid[] = ARRAY(
        SELECT index FROM unnest(classes, objects) o (class, object), LATERAL (
            SELECT indexrelid FROM pg_inherits JOIN pg_index ON indexrelid = inhrelid WHERE class = 'pg_class'::regclass AND inhparent = object
            UNION ALL
            SELECT indexrelid FROM pg_index JOIN pg_inherits ON inhrelid = indexrelid WHERE class = 'pg_inherits'::regclass AND indrelid = object
        ) i (index));
    parents oid[] = ARRAY(SELECT inhparent FROM unnest(classes, objects) o (class, object) JOIN pg_inherits ON inhrelid = object
                          WHERE class = 'pg_inherits'::regclass);
    invalid regclass = (SELECT min(oid) FROM pg_class JOIN pg_index ON indexrelid = oid WHERE oid = ANY (taken) AND relkind = 'i' AND NOT indisvalid);
BEGIN
    IF invalid IS NOT NULL THEN
        RAISE 'cannot replicate an index that takes in the invalid index %', invalid USING ERRCODE = 'feature_not_supported',
            DETAIL = 'An invalid index does not exist on the standby.', HINT = 'Drop or rebuild it first.';
    END IF;
    RETURN (SELECT jsonb_agg(equals) FROM (
        SELECT array_agg(indexrelid::regclass ORDER BY indexrelid) AS equals
        FROM pg_index i JOIN pg_class c ON c.oid = indexrelid
        WHERE indrelid = ANY (ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = ANY (taken)) || parents)
          AND (relkind = 'I' OR indisvalid) AND NOT indisexclusion AND indexrelid <> ALL (made)
        GROUP BY indrelid, tidemark.index_shape(i)
        HAVING count(*) > 1 AND bool_or(indexrelid = ANY (taken) OR relkind = 'I' AND indrelid = ANY (parents))) groups);
END $$;

-- LIKE copies its sources' unique constraints in order of OID, and numbers the names of those with the same columns. The standby
-- adds the other indexes afterwards, and a partitioned index cannot change its place.
CREATE FUNCTION tidemark.copied_index_order(copy oid, sources oid[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF (SELECT relkind FROM pg_class WHERE oid = copy) = 'p' AND EXISTS (
        SELECT FROM pg_index i LEFT JOIN pg_constraint ON conrelid = copy AND conindid = indexrelid AND contype <> 'f' WHERE indrelid = copy
        GROUP BY tidemark.index_shape(i) HAVING min(indexrelid) FILTER (WHERE contype IS NULL) < max(indexrelid) FILTER (WHERE contype IS NOT NULL))
    THEN
        RAISE 'cannot replicate a LIKE that gives a partitioned table a unique index and then an equal constraint' USING ERRCODE = 'feature_not_supported',
            DETAIL = 'The standby would pair them differently with the indexes of partitions.', HINT = 'Drop the index first. The constraint does its work.';
    END IF;
    RETURN (SELECT jsonb_agg(equals) FROM (
        SELECT array_agg(indexrelid::regclass ORDER BY indexrelid) AS equals
        FROM pg_constraint JOIN pg_index ON indexrelid = conindid JOIN pg_class c ON c.oid = indexrelid
        WHERE conrelid = ANY (sources) AND contype IN ('p', 'u') AND relkind = 'i' AND indisvalid
        GROUP BY conrelid, indkey::text HAVING count(*) > 1) groups);
END $$;

CREATE FUNCTION tidemark.renew_index(index regclass) RETURNS void LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_renew_index';

CREATE FUNCTION tidemark.order_indexes(partitioned oid[]) RETURNS void LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_order_indexes';

CREATE FUNCTION tidemark.adopt_index_order(groups jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    equals oid[];
BEGIN
    FOR equals IN
        SELECT ARRAY(SELECT indexrelid FROM jsonb_array_elements_text(names) WITH ORDINALITY e (name, n)
                     JOIN pg_index ON indexrelid = to_regclass(name) ORDER BY n)
        FROM jsonb_array_elements(groups) names
    LOOP
        CONTINUE WHEN equals = ARRAY(SELECT unnest(equals) ORDER BY 1);
        IF (SELECT relkind FROM pg_class WHERE oid = equals[1]) = 'I' THEN
            PERFORM tidemark.order_indexes(equals);
        ELSE
            PERFORM tidemark.renew_index(index) FROM unnest(equals) index;
        END IF;
    END LOOP;
END $$;

-- A change of type makes a column's indexes and constraints again, in the order in which their rows happen to lie in pg_depend.
-- That decides the order of equal partitioned indexes, and whether a name that is made up for a partition is one that a later
-- constraint needs. Given what such a statement created: the order, as (index) or (table, constraint). NULL for a single one.
CREATE FUNCTION tidemark.rebuild_order(classes oid[], objects oid[]) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_agg(identity ORDER BY n) FROM unnest(classes, objects) WITH ORDINALITY o (class, object, n), LATERAL (
        SELECT jsonb_build_array(oid::regclass) FROM pg_class WHERE class = tableoid AND oid = object AND relkind IN ('i', 'I') AND NOT relispartition
        UNION ALL
        SELECT jsonb_build_array(conrelid::regclass, conname) FROM pg_constraint WHERE class = tableoid AND oid = object AND conrelid <> 0 AND conparentid = 0
    ) made (identity)
    HAVING count(*) > 1
$$;

CREATE FUNCTION tidemark.adopt_rebuild_order(identities jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    dependency pg_depend;
    previous tid = '(0,0)';
    stored tid;
BEGIN
    FOR dependency IN
        SELECT d.* FROM jsonb_array_elements(identities) WITH ORDINALITY e (identity, n), LATERAL (
            SELECT tableoid, oid FROM pg_class WHERE oid = to_regclass(identity->>0) AND identity->>1 IS NULL
            UNION ALL
            SELECT tableoid, oid FROM pg_constraint WHERE conrelid = to_regclass(identity->>0) AND conname = (identity->>1)::name
        ) o (class, object) JOIN pg_depend d ON classid = class AND objid = object
        WHERE refclassid = 'pg_class'::regclass AND refobjsubid > 0 ORDER BY n
    LOOP
        DELETE FROM pg_depend d WHERE classid = dependency.classid AND objid = dependency.objid AND d = dependency;
        LOOP -- Each try uses up a free place, so one of them lands behind the previous row.
            INSERT INTO pg_depend SELECT dependency.* RETURNING ctid INTO stored;
            EXIT WHEN stored > previous;
            DELETE FROM pg_depend WHERE ctid = stored;
        END LOOP;
        previous = stored;
    END LOOP;
END $$;

-- A former primary may hold what a concurrent statement left half done: an invalid index, which can still refuse rows, or a
-- partition that is being detached. Its twin has neither. Sessions that use those tables are ended.
--
-- The invalid indexes of an unfinished refill are no leftovers. It has switched them off, and builds them when it goes on.
-- Spares are only retired, which disturbs no reader. The working copies of a running REINDEX CONCURRENTLY are no leftovers either,
-- until a true leftover on its table has it ended. So each is looked for anew.
CREATE FUNCTION tidemark.finish_interrupted_changes() RETURNS void
    LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
DECLARE
    leftover record;
BEGIN
    PERFORM tidemark.retire_spares();
    LOOP
        SELECT ARRAY[indrelid] AS tables, format('DROP INDEX IF EXISTS %s', indexrelid::regclass) AS sql INTO leftover
        FROM pg_index JOIN tidemark.tables ON relid = indrelid JOIN pg_class c ON c.oid = indexrelid
        WHERE NOT indisvalid AND NOT (relname ~ '_cc(new|old)[0-9]*$' AND indexrelid IN (
                SELECT relation FROM pg_locks l JOIN pg_stat_progress_create_index p USING (pid)
                WHERE command = 'REINDEX CONCURRENTLY' AND mode = 'ShareUpdateExclusiveLock' AND l.database = p.datid AND datname = current_database()))
          AND NOT EXISTS (SELECT FROM tidemark.restore WHERE stage <> 'done') AND indexrelid NOT IN (SELECT index FROM tidemark.spares())
        UNION ALL
        SELECT ARRAY[inhparent, inhrelid], format('ALTER TABLE %s DETACH PARTITION %s FINALIZE', inhparent::regclass, inhrelid::regclass)
        FROM pg_inherits WHERE inhdetachpending
        LIMIT 1;
        EXIT WHEN NOT FOUND;
        PERFORM pg_terminate_backend(pid) FROM pg_locks
        WHERE relation = ANY (leftover.tables) AND pid <> pg_backend_pid()
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
        EXECUTE leftover.sql;
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION tidemark.index_shape, tidemark.index_order, tidemark.copied_index_order, tidemark.renew_index, tidemark.adopt_index_order,
    tidemark.order_indexes, tidemark.rebuild_order, tidemark.adopt_rebuild_order, tidemark.finish_interrupted_changes FROM PUBLIC;
