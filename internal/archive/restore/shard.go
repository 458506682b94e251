package restore

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// selectKeptTables gives the tables that the restore of the shard $1 must keep, as the text of an array.
const selectKeptTables = `
	SELECT coalesce(array_agg(c.oid), '{}')::text FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
	WHERE c.relkind IN ('r', 'p') AND n.nspname !~ '^pg_' AND n.nspname NOT IN ('tidemark', 'information_schema')
	  AND n.nspname NOT IN (SELECT name FROM tidemark.shards WHERE name <> $1)
	  AND n.nspname <> ALL ((SELECT excluded_schemas FROM tidemark.node)::name[])`

// dropShard is a format for a block that drops the shard with the oid [1], and keeps the tables in the array [2].
//
// If dropping the whole schema would take a column, default, constraint, index, trigger or policy from a kept table, that is undone.
// The schema then loses only its tables and views, and keeps its types, its functions and the sequences that kept tables draw on.
// Whatever refers to a table that is dropped, such as a foreign key, goes in either case. If that is a kept column, the block fails.
const dropShard = `DO $$
	DECLARE
		shard CONSTANT regnamespace := %[1]d::oid;
		kept CONSTANT oid[] := '%[2]s';
		list_columns CONSTANT text := 'SELECT ARRAY(SELECT format(''%%s.%%I'', attrelid::regclass, attname) FROM pg_attribute
			WHERE attrelid = ANY ($1) AND attnum > 0 AND NOT attisdropped)';
		count_parts CONSTANT text := 'SELECT (SELECT count(*) FROM pg_attribute WHERE attrelid = ANY ($1) AND NOT attisdropped)
			+ (SELECT count(*) FROM pg_attrdef WHERE adrelid = ANY ($1))
			+ (SELECT count(*) FROM pg_constraint WHERE conrelid = ANY ($1) AND contype <> ''f'')
			+ (SELECT count(*) FROM pg_index WHERE indrelid = ANY ($1))
			+ (SELECT count(*) FROM pg_trigger WHERE tgrelid = ANY ($1) AND NOT tgisinternal)
			+ (SELECT count(*) FROM pg_policy WHERE polrelid = ANY ($1))';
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
			SELECT DISTINCT s.oid::regclass::text AS name FROM pg_attrdef a
			JOIN pg_depend used ON used.classid = 'pg_attrdef'::regclass AND used.objid = a.oid AND used.refclassid = 'pg_class'::regclass
			JOIN pg_class s ON s.oid = used.refobjid AND s.relkind = 'S' AND s.relnamespace = shard
			JOIN pg_depend owned ON owned.classid = 'pg_class'::regclass AND owned.objid = s.oid AND owned.deptype = 'a'
			WHERE a.adrelid = ANY (kept)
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
	if err := conn.QueryRow(ctx, selectKeptTables, n.shard).Scan(&kept); err != nil {
		return err
	}
	type shard struct {
		OID  uint32
		Name string
	}
	rows, _ := conn.Query(ctx, `SELECT n.oid, name FROM tidemark.shards JOIN pg_namespace n ON nspname = name WHERE name <> $1 ORDER BY name`, n.shard)
	others, err := pgx.CollectRows(rows, pgx.RowToStructByPos[shard])
	for i := 0; err == nil && i < len(others); i++ {
		err = initcopy.Drop(ctx, n.seedEnv(), conn, fmt.Sprintf(dropShard, others[i].OID, kept))
		if failure := database.ServerError(err); failure.Code == needsOtherShard {
			return problem.New(problem.Refused, "cannot restore shard %q alone: it needs a table of shard %q", n.shard, others[i].Name).
				WithDetail("The column %s cannot exist without that table, which is its parent or its type.", failure.Message).
				WithHint("Restore the sync point without --shard, into another empty database.")
		}
	}
	if p := problem.From(err); p != nil && (p.Code == problem.Refused || p.Code == initcopy.LocalData) {
		p.WithHint("With tidemark.internal on, save and drop what is named. Then run the restore again.")
	}
	return err
}
