package restore

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// selectKeptSchemas gives the schemas that the restore of the shard $1 must keep, as the text of an array.
const selectKeptSchemas = `
	SELECT coalesce(array_agg(oid), '{}')::text FROM pg_namespace
	WHERE nspname !~ '^pg_' AND nspname NOT IN ('tidemark', 'information_schema')
	  AND nspname NOT IN (SELECT name FROM tidemark.shards WHERE name <> $1)
	  AND nspname <> ALL ((SELECT excluded_schemas FROM tidemark.node)::name[])`

// dropShard is a format for a block that drops the shard with the oid [1], and keeps the schemas in the array [2].
//
// If dropping the whole schema would take an object from a kept one, or a part of an object, that is undone. The schema then loses only
// its tables and views, and keeps its types, its functions and the sequences that others draw on. Whatever refers to a table that is
// dropped, such as a foreign key, goes in either case. If that is a kept column or field, the block fails.
const dropShard = `DO $$
	DECLARE
		shard CONSTANT regnamespace := %[1]d::oid;
		kept CONSTANT oid[] := '%[2]s';
		list_columns CONSTANT text := 'SELECT ARRAY(SELECT format(''%%s.%%I'', attrelid::regclass, attname) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
			WHERE relnamespace = ANY ($1) AND relkind IN (''r'', ''p'', ''c'') AND attnum > 0 AND NOT attisdropped)';
		count_parts CONSTANT text := 'WITH relations AS (SELECT oid FROM pg_class WHERE relnamespace = ANY ($1))
			SELECT (SELECT count(*) FROM relations)
			+ (SELECT count(*) FROM pg_depend WHERE refclassid = ''pg_namespace''::regclass AND refobjid = ANY ($1))
			+ (SELECT count(*) FROM pg_constraint WHERE connamespace = ANY ($1) AND contype <> ''f'')
			+ (SELECT count(*) FROM pg_attribute WHERE attrelid IN (TABLE relations) AND NOT attisdropped)
			+ (SELECT count(*) FROM pg_attrdef WHERE adrelid IN (TABLE relations))
			+ (SELECT count(*) FROM pg_trigger WHERE tgrelid IN (TABLE relations) AND NOT tgisinternal)
			+ (SELECT count(*) FROM pg_policy WHERE polrelid IN (TABLE relations))
			+ (SELECT count(*) FROM pg_rewrite WHERE ev_class IN (TABLE relations))
			+ (SELECT count(*) FROM pg_cast JOIN pg_type t ON t.oid IN (castsource, casttarget) WHERE typnamespace = ANY ($1))';
		parts_before bigint; parts_after bigint; columns_before text[]; columns_after text[]; lost text; r record;
	BEGIN
		BEGIN
			EXECUTE count_parts INTO parts_before USING kept;
			EXECUTE format('DROP SCHEMA %%s CASCADE', shard);
			EXECUTE count_parts INTO parts_after USING kept;
			IF parts_after = parts_before THEN
				RETURN;
			END IF;
			RAISE dependent_objects_still_exist;
		EXCEPTION WHEN dependent_objects_still_exist THEN
			NULL;
		END;

		EXECUTE list_columns INTO columns_before USING kept;
		FOR r IN
			SELECT DISTINCT s.oid::regclass::text AS name FROM pg_class s
			JOIN pg_depend owned ON owned.classid = s.tableoid AND owned.objid = s.oid AND owned.deptype = 'a'
			JOIN pg_depend used ON used.refclassid = s.tableoid AND used.refobjid = s.oid AND used.deptype = 'n'
			WHERE s.relkind = 'S' AND s.relnamespace = shard AND NOT EXISTS (
				SELECT FROM pg_attrdef a JOIN pg_class c ON c.oid = adrelid WHERE (a.tableoid, a.oid) = (used.classid, used.objid) AND c.relnamespace <> ALL (kept))
		LOOP
			EXECUTE format('ALTER SEQUENCE %%s OWNED BY NONE', r.name);
		END LOOP;
		FOR r IN
			SELECT oid::regclass::text AS name,
			       CASE relkind WHEN 'v' THEN 'VIEW' WHEN 'm' THEN 'MATERIALIZED VIEW' WHEN 'f' THEN 'FOREIGN TABLE' ELSE 'TABLE' END AS kind
			FROM pg_class WHERE relnamespace = shard AND relkind IN ('r', 'p', 'v', 'm', 'f')
			  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = pg_class.oid AND deptype = 'e')
		LOOP
			EXECUTE format('DROP %%s IF EXISTS %%s CASCADE', r.kind, r.name);
		END LOOP;
		EXECUTE list_columns INTO columns_after USING kept;
		SELECT min(name) INTO lost FROM (SELECT unnest(columns_before) EXCEPT SELECT unnest(columns_after)) gone (name);
		IF lost IS NOT NULL THEN
			RAISE SQLSTATE '` + needsOtherShard + `' USING MESSAGE = lost;
		END IF;
	END $$;
	DELETE FROM tidemark.tables WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relid)`

// needsOtherShard is the code with which dropShard fails. The message names a column that would be lost.
const needsOtherShard = "TMS01"

// dropOtherShards leaves no empty tables that could pass for the truth. They were needed only because a schema change may
// name any of them.
func (n *node) dropOtherShards(ctx context.Context, conn *pgx.Conn) error {
	var kept string
	if err := conn.QueryRow(ctx, selectKeptSchemas, n.shard).Scan(&kept); err != nil {
		return err
	}
	type shard struct {
		OID  uint32
		Name string
	}
	rows, _ := conn.Query(ctx, `SELECT n.oid, name FROM tidemark.shards JOIN pg_namespace n ON nspname = name WHERE name <> $1 ORDER BY name`, n.shard)
	others, err := pgx.CollectRows(rows, pgx.RowToStructByPos[shard])
	for i := 0; err == nil && i < len(others); i++ {
		err = n.seedEnv().Loader().Drop(ctx, conn, fmt.Sprintf(dropShard, others[i].OID, kept))
		if failure := database.ServerError(err); failure.Code == needsOtherShard {
			return problem.New(problem.Refused, "cannot restore shard %q alone: it needs a table of shard %q", n.shard, others[i].Name).
				WithDetail("The column %s cannot exist without that table, which is its parent or its type.", failure.Message).
				WithHint("Restore the sync point without --shard, into another empty database.")
		}
	}
	if p := problem.From(err); p != nil && (p.Code == problem.Refused || p.Code == schema.LocalData) {
		p.WithHint("With tidemark.internal on, save and drop what is named. Then run the restore again.")
	}
	return err
}
