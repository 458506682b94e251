package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// DropSchemas leaves the database as pg_dump expects to find it. It takes a transaction for each schema, or part of one, because one
// transaction can hold only so many locks.
func (l *Loader) DropSchemas(ctx context.Context, wantPublic bool) error {
	if err := RequireNoForeignTables(ctx, l.Conn, l.Server, false); err != nil {
		return err
	}
	script, err := dropScript(ctx, l.Conn, wantPublic)
	if err != nil {
		return err
	}
	for _, sql := range script {
		if err := l.Drop(ctx, l.Workers[0], sql); err != nil {
			return err
		}
	}
	return nil
}

// RetirePublications stops the subscribers of the tables that are about to be replaced. They would miss rows, or get them twice.
const RetirePublications = `SELECT tidemark.retire_publications(ARRAY(SELECT relid::oid FROM tidemark.tables))`

// dropScript gives the statements of DropSchemas, unless they would destroy local data.
func dropScript(ctx context.Context, q database.Querier, wantPublic bool) ([]string, error) {
	if err := RequireNoLocalData(ctx, q); err != nil {
		return nil, err
	}
	rows, _ := q.Query(ctx, `SELECT format('SELECT tidemark.drop_set_aside(%s, true)', id) FROM tidemark.set_aside_tables
		UNION ALL SELECT format('SELECT tidemark.drop_holder(%s, true)', oid) FROM pg_class
		WHERE relnamespace = 'tidemark'::regnamespace AND relname ~ '^set_aside_\d' AND oid NOT IN (SELECT relid FROM tidemark.set_aside_tables)`)
	script, err := pgx.AppendRows([]string{RetirePublications, `SELECT tidemark.retire_spares()`, `DELETE FROM tidemark.discarded_tables`}, rows, pgx.RowTo[string])
	if err != nil {
		return nil, err
	}
	rows, _ = q.Query(ctx, dropStatements)
	if script, err = pgx.AppendRows(script, rows, pgx.RowTo[string]); err != nil {
		return nil, err
	}
	script = append(script, resetDefaultPrivileges, `DELETE FROM tidemark.tables; DELETE FROM tidemark.regroupings`, pruneMadeTables)
	if wantPublic {
		script = append(script, `DO $$ BEGIN IF to_regnamespace('public') IS NULL THEN
			CREATE SCHEMA public AUTHORIZATION pg_database_owner;
			GRANT USAGE ON SCHEMA public TO PUBLIC;
			COMMENT ON SCHEMA public IS 'standard public schema';
		END IF; END $$`)
	}
	return script, nil
}

// dropStatements drop the replicated schemas, and then the replicated objects that are in no schema. One that stayed could be
// out of date, or be something that the primary has since dropped, such as a user mapping. What initdb made has OIDs below 16384.
const dropStatements = `
	SELECT statement FROM (
		SELECT rank, statement FROM (` + dropsInLargeSchemas + `) parts
		UNION ALL
		SELECT 1, format('DROP SCHEMA IF EXISTS %I CASCADE', nspname) FROM pg_namespace n WHERE ` + replicatedSchema + `
		   AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = n.tableoid AND objid = n.oid AND deptype = 'e') -- it goes with its extension
		UNION ALL
		SELECT 2, format('DROP EXTENSION IF EXISTS %I CASCADE', extname) FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace
		WHERE e.oid >= 16384 AND NOT ` + LocalExtension + `
		UNION ALL
		SELECT 3, format('DROP %s IF EXISTS %s CASCADE', word, name) FROM (` + objectsInNoSchema + `) o
	) statements (rank, statement) ORDER BY rank`

// dropsInLargeSchemas take a schema that has many objects apart, 20 objects at a time. A table needs about 15 locks, and a schema may
// have more than a transaction can get. Their ranks are below 1. Partitions go before their parents, which would take them all at once.
const dropsInLargeSchemas = `
	SELECT rank, format('DROP %s IF EXISTS %s CASCADE', word, string_agg(identity, ', ')) AS statement FROM (
		SELECT nspname, word, o.identity, rank, count(*) OVER (PARTITION BY n.oid) AS objects,
		       (row_number() OVER (PARTITION BY n.oid, word, rank) - 1) / 20 AS part
		FROM pg_namespace n JOIN pg_depend d ON (refclassid, refobjid) = (n.tableoid, n.oid) CROSS JOIN pg_identify_object(classid, objid, 0) o
		JOIN (VALUES ('view', 'VIEW', -6), ('materialized view', 'MATERIALIZED VIEW', -6), ('foreign table', 'FOREIGN TABLE', -3), ('table', 'TABLE', -3),
		             ('sequence', 'SEQUENCE', -2), ('function', 'ROUTINE', -1), ('procedure', 'ROUTINE', -1), ('type', 'TYPE', 0)) k (type, word, turn) USING (type),
		LATERAL (SELECT turn - CASE WHEN turn <> -3 THEN 0 WHEN NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = objid) THEN 2
		                            ELSE EXISTS (SELECT FROM pg_inherits WHERE inhrelid = objid)::int END) r (rank)
		WHERE ` + replicatedSchema + ` AND NOT EXISTS (
			SELECT FROM pg_depend p WHERE (p.classid, p.objid, p.objsubid) = (d.classid, d.objid, 0) AND p.deptype IN ('e', 'i'))
	) objects WHERE objects > 50 GROUP BY nspname, rank, word, part`

const objectsInNoSchema = `
	SELECT * FROM (
		SELECT tableoid, oid, 'EVENT TRIGGER', quote_ident(evtname) FROM pg_event_trigger
		UNION ALL SELECT tableoid, oid, 'SERVER', quote_ident(srvname) FROM pg_foreign_server
		UNION ALL SELECT tableoid, oid, 'FOREIGN DATA WRAPPER', quote_ident(fdwname) FROM pg_foreign_data_wrapper
		UNION ALL SELECT tableoid, oid, 'LANGUAGE', quote_ident(lanname) FROM pg_language
		UNION ALL SELECT tableoid, oid, 'ACCESS METHOD', quote_ident(amname) FROM pg_am
		UNION ALL SELECT tableoid, oid, 'TRANSFORM', format('FOR %s LANGUAGE %I', trftype::regtype, (SELECT lanname FROM pg_language WHERE oid = trflang))
		          FROM pg_transform
		UNION ALL SELECT tableoid, oid, 'CAST', format('(%s AS %s)', castsource::regtype, casttarget::regtype) FROM pg_cast
	) objects (class, object, word, name)
	WHERE object >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = object AND deptype IN ('e', 'i'))`

// resetDefaultPrivileges removes those that hold in every schema. They would be given to each table that the copy
// creates, even if the primary's is older than they are.
const resetDefaultPrivileges = `
	DO $$
	DECLARE d record;
	BEGIN
		FOR d IN
			SELECT defaclrole::regrole AS owner, word, open, (
				SELECT string_agg(DISTINCT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), ', ') FROM aclexplode(defaclacl)) AS grantees
			FROM pg_default_acl JOIN (VALUES ('r', 'TABLES', false), ('S', 'SEQUENCES', false), ('n', 'SCHEMAS', false),
			                                 ('f', 'FUNCTIONS', true), ('T', 'TYPES', true)) k (kind, word, open) ON kind = defaclobjtype::text
			WHERE defaclnamespace = 0
		LOOP
			EXECUTE format('ALTER DEFAULT PRIVILEGES FOR ROLE %1$s REVOKE ALL ON %2$s FROM %3$s; ALTER DEFAULT PRIVILEGES FOR ROLE %1$s GRANT ALL ON %2$s TO %1$s %4$s',
				d.owner, d.word, coalesce(d.grantees, 'PUBLIC'), CASE WHEN d.open THEN ', PUBLIC' END);
		END LOOP;
	END $$`
