package database

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Obstacle is something in a primary's database that its standby cannot have. The extension refuses each statement that would
// make one, so it dates from before "tidemark init", or was made behind the extension's back.
type Obstacle struct {
	Fact string // names a few of the objects
	Fix  string
}

// localSQL begins a query that can use "local", the objects that the standby lacks, and "scripted", those that an extension's script
// makes. It follows extension/src/ddl/scope.c: an object that is in no schema lies where the one does that it is a part of.
const localSQL = `
WITH RECURSIVE local_schema AS (
    SELECT oid FROM pg_namespace WHERE nspname = ANY ($1::text[] || '{information_schema}') OR nspname ~ '^pg_temp_'
), local (class, object) AS (
    SELECT 'pg_namespace'::regclass::oid, oid FROM local_schema
    UNION
    SELECT d.classid, d.objid FROM local JOIN pg_depend d ON (d.refclassid, d.refobjid) = (class, object)
    WHERE class = 'pg_namespace'::regclass OR d.deptype <> 'n' AND NOT EXISTS (
        SELECT FROM pg_depend home WHERE (home.classid, home.objid, home.refclassid) = (d.classid, d.objid, 'pg_namespace'::regclass))
), scripted (class, object) AS (
    SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
    UNION
    SELECT d.classid, d.objid FROM scripted JOIN pg_depend d ON (d.refclassid, d.refobjid) = (class, object)
    WHERE d.deptype = 'i' OR d.deptype = 'a' AND d.classid <> 'pg_class'::regclass
)`

// An obstacleKind mirrors one of the refusals in extension/src/schema. Its query needs no extension, so that "tidemark doctor" can ask
// before that is installed. tidemark.track refuses what takes a look at a table's rows or code.
type obstacleKind struct{ sql, fact, fix string }

// unreplicatedData are the kinds that hold data which the stream does not carry.
var unreplicatedData = []obstacleKind{
	{`SELECT oid::text FROM pg_largeobject_metadata`,
		"large objects are not replicated", "Move their contents into columns of type bytea, and remove them with lo_unlink."},
	{`SELECT format('%s of %s', inhrelid::regclass, inhparent::regclass) FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
	  WHERE relispartition AND relkind IN ('r', 'p', 'f') AND (c.tableoid, inhrelid) IN (TABLE local) AND (c.tableoid, inhparent) NOT IN (TABLE local)`,
		"a partition of a replicated table is in an excluded schema", "Move it with ALTER TABLE ... SET SCHEMA, or detach it."},
}

// unrepeatableSchema are the kinds that the standby cannot make, or that would act otherwise there.
var unrepeatableSchema = []obstacleKind{
	{`SELECT format('%s needs %s', pg_describe_object(classid, objid, objsubid), pg_describe_object(refclassid, refobjid, 0))
	  FROM (SELECT classid, objid FROM pg_depend JOIN local ON (refclassid, refobjid) = (class, object) WHERE refobjid >= 16384
	        EXCEPT TABLE local EXCEPT TABLE scripted) needy
	  JOIN pg_depend USING (classid, objid) JOIN local ON (refclassid, refobjid) = (class, object) WHERE refobjid >= 16384`,
		"a replicated object depends on one in an excluded schema", "Put both in replicated schemas, or both in excluded ones."},
	{`SELECT format('%I of %s', conname, conrelid::regclass) FROM pg_constraint JOIN pg_class referred ON referred.oid = confrelid
	  WHERE contype = 'f' AND referred.relkind = 'r' AND referred.relpersistence = 'u' AND (referred.tableoid, conrelid) NOT IN (TABLE local)
	    AND EXISTS (SELECT FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p'
	                AND (oid = conrelid OR oid IN (SELECT relid FROM pg_partition_tree(conrelid))))`,
		"a foreign key refers to an unlogged partition, which is empty on the standby", "Make both tables logged, or both unlogged."},
	{`SELECT format('%s in %I', prrelid::regclass, pubname)
	  FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid JOIN pg_class c ON c.oid = prrelid
	  WHERE prattrs IS NOT NULL AND (pubupdate OR pubdelete) AND relpersistence = 'p' AND (c.tableoid, c.oid) NOT IN (TABLE local)`,
		"a publication's column list would make a replicated table refuse updates and deletes",
		"Publish the whole table, or only its inserts, and leave out the columns in the consumer."},
	// A copy carries the rest of what can be done to pg_catalog: see keepCatalog in replicate/seed.
	{`WITH added (class, object) AS (
	      SELECT tableoid, oid FROM (
	          SELECT tableoid, oid, typnamespace FROM pg_type UNION ALL SELECT tableoid, oid, oprnamespace FROM pg_operator
	          UNION ALL SELECT tableoid, oid, opfnamespace FROM pg_opfamily UNION ALL SELECT tableoid, oid, opcnamespace FROM pg_opclass
	          UNION ALL SELECT tableoid, oid, connamespace FROM pg_conversion UNION ALL SELECT tableoid, oid, cfgnamespace FROM pg_ts_config
	          UNION ALL SELECT tableoid, oid, dictnamespace FROM pg_ts_dict UNION ALL SELECT tableoid, oid, prsnamespace FROM pg_ts_parser
	          UNION ALL SELECT tableoid, oid, tmplnamespace FROM pg_ts_template
	          UNION ALL SELECT tableoid, oid, pronamespace FROM pg_proc p WHERE oid >= 16384 AND (prokind = 'a' OR EXISTS (
	              SELECT FROM pg_depend WHERE (classid, objid) = (p.tableoid, p.oid) AND refobjid >= 16384 AND (refclassid, refobjid) NOT IN (TABLE scripted)))
	      ) objects (tableoid, oid, schema) WHERE oid >= 16384 AND schema = 'pg_catalog'::regnamespace
	      EXCEPT TABLE scripted)
	  SELECT pg_describe_object(class, object, 0) FROM added`,
		"an object in pg_catalog would be missing from a copy", "Move it to a schema of your own with ALTER ... SET SCHEMA."},
	{`SELECT DISTINCT mapcfg::regconfig::text FROM pg_ts_config_map WHERE mapcfg < 16384 AND mapdict >= 16384`,
		"one of PostgreSQL's text search configurations uses a dictionary that was added, and a copy would lack that",
		"Make a configuration of your own with CREATE TEXT SEARCH CONFIGURATION ... (COPY = ...), and take the dictionary out of this one."},
	{`SELECT evtname::text FROM pg_event_trigger WHERE evtenabled IN ('A', 'R')
	    AND (tableoid, oid) NOT IN (TABLE local) AND (tableoid, oid) NOT IN (TABLE scripted)`,
		"an event trigger would fire on the standby too", "Run ALTER EVENT TRIGGER ... ENABLE, without ALWAYS or REPLICA."},
	{`WITH RECURSIVE within (relid, strategy, type) AS (
	      SELECT partrelid, partstrat, atttypid FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs)
	      WHERE partstrat <> 'l' AND ('pg_class'::regclass::oid, partrelid) NOT IN (TABLE local)
	      UNION
	      SELECT relid, strategy, part FROM within JOIN pg_type t ON t.oid = type, LATERAL (
	          VALUES (typbasetype), (typelem) UNION SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
	          UNION SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts (part))
	  SELECT DISTINCT relid::regclass::text FROM within JOIN pg_type t ON t.oid = type
	  WHERE typtype = 'e' AND strategy = 'h' OR t.oid < 16384 AND typname ~ '^(reg|aclitem)'`,
		"a partition key goes by the OIDs of enum labels or of named objects, which differ on the standby",
		"Partition by a list of the values, or by a column of another type."},
}

// Obstacles finds what keeps a database from being replicated faithfully, given the schemas that are excluded.
func Obstacles(ctx context.Context, conn *pgx.Conn, excluded []string) ([]Obstacle, error) {
	found, err := findObstacles(ctx, conn, excluded, slices.Concat(unreplicatedData, unrepeatableSchema))
	if err != nil {
		return nil, err
	}
	text, err := findUncarriedText(ctx, conn)
	return append(found, text...), err
}

// uncarriedTextSQL gives a piece of the schema that comes back from UTF-8 as other bytes. It fails at one that cannot go there at all.
// pg_dump reads the names and comments of excluded schemas too, so those are not left out.
const uncarriedTextSQL = `
SELECT min(left(piece, 60)) FROM (
    SELECT nspname::text FROM pg_namespace UNION ALL SELECT relname FROM pg_class UNION ALL SELECT attname FROM pg_attribute
    UNION ALL SELECT typname FROM pg_type UNION ALL SELECT enumlabel FROM pg_enum UNION ALL SELECT rolname FROM pg_roles
    UNION ALL SELECT description FROM pg_description UNION ALL SELECT description FROM pg_shdescription
    UNION ALL SELECT array_to_string(setconfig, ' ') FROM pg_db_role_setting UNION ALL SELECT typdefault FROM pg_type
    UNION ALL SELECT concat_ws(' ', proname, prosrc, pg_get_function_arguments(oid), pg_get_function_sqlbody(oid)) FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
    UNION ALL SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE relkind IN ('r', 'p', 'f')
    UNION ALL SELECT concat_ws(' ', conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE oid >= 16384
    UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indislive AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
    UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT concat_ws(' ', polname, pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy
) schema (piece)
WHERE current_setting('server_encoding') <> 'UTF8' AND convert_from(convert_to(piece, 'UTF8'), 'UTF8') <> piece COLLATE "C"`

// findUncarriedText looks for text in the schema that a copy, which is made in UTF-8, would fail at or change.
func findUncarriedText(ctx context.Context, conn *pgx.Conn) ([]Obstacle, error) {
	const invalidBytes, noEquivalent = "22021", "22P05"
	var example *string
	err := conn.QueryRow(ctx, uncarriedTextSQL).Scan(&example)
	if refusal := ServerError(err); refusal.Code == invalidBytes || refusal.Code == noEquivalent {
		example = &refusal.Message
	} else if err != nil || example == nil {
		return nil, err
	}
	return []Obstacle{{"a name, comment or definition has text that UTF-8 cannot carry from this encoding: " + *example,
		`Find it in the output of "pg_dumpall --schema-only", and write it again with client_encoding set to UTF8.`}}, nil
}

// UnreplicatedData finds those Obstacles whose contents a handoff would lose.
func UnreplicatedData(ctx context.Context, conn *pgx.Conn, excluded []string) ([]Obstacle, error) {
	return findObstacles(ctx, conn, excluded, unreplicatedData)
}

func findObstacles(ctx context.Context, conn *pgx.Conn, excluded []string, obstacles []obstacleKind) (found []Obstacle, err error) {
	var queries []string
	for i, kind := range obstacles {
		queries = append(queries, fmt.Sprintf("SELECT %d, ARRAY(SELECT * FROM (%s) objects LIMIT 3)", i, kind.sql))
	}
	statements := &pgx.Batch{}
	// The estimates for recursive queries are large enough to start the compiler.
	statements.Queue(`SELECT set_config('jit', 'off', true)`)
	statements.Queue(localSQL+strings.Join(queries, " UNION ALL "), append([]string{}, excluded...)).Query(func(rows pgx.Rows) error {
		var kind int
		var names []string
		_, err := pgx.ForEachRow(rows, []any{&kind, &names}, func() error {
			if len(names) > 0 {
				found = append(found, Obstacle{obstacles[kind].fact + ": " + strings.Join(names, ", "), obstacles[kind].fix})
			}
			return nil
		})
		return err
	})
	err = conn.SendBatch(ctx, statements).Close()
	return found, err
}

// StraysSQL names a few of the tables and sequences that should be replicated and have no identity, in an array.
//
// tidemark.untracked() looks up every relation, each under a snapshot of its own. So it is asked only to confirm what one snapshot
// has shown, which keeps this quick, and never blames a table that is being dropped.
const StraysSQL = `ARRAY(
    WITH unknown AS MATERIALIZED (
        SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, tidemark.node
        WHERE (c.relkind = 'S' OR c.relkind = 'r' AND c.relpersistence = 'p') AND n.nspname !~ '^pg_'
          AND n.nspname <> ALL (excluded_schemas || '{information_schema,tidemark}')
          AND NOT EXISTS (SELECT FROM tidemark.tables t WHERE t.relid = c.oid))
    SELECT oid::regclass::text FROM unknown WHERE oid = ANY (ARRAY(SELECT tidemark.untracked())) ORDER BY 1 LIMIT 3)`
