package migrate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A dump shows what PostgreSQL would need in order to make a like database, and that is less than its catalogs hold. Twins that differ in
// the rest can give one statement two outcomes. So Catalog lists the rows themselves.

// catalogs maps each catalog to the address of the object that one of its rows, c, is about, and to what else tells its rows apart.
var catalogs = map[string]string{
	"pg_attribute": "'pg_class'::regclass, attrelid, attnum, ARRAY(SELECT o FROM unnest(attoptions) o WHERE o !~ '^pg_attver=')::text " +
		"WHERE attnum > 0 AND NOT attisdropped AND attrelid NOT IN (SELECT indexrelid FROM pg_index)",
	"pg_class":             "c.tableoid, c.oid, 0, NULL",
	"pg_constraint":        "c.tableoid, c.oid, 0, NULL",
	"pg_enum":              "'pg_type'::regclass, enumtypid, 0, (SELECT count(*) FROM pg_enum e WHERE e.enumtypid = c.enumtypid AND e.enumsortorder < c.enumsortorder)::text",
	"pg_index":             "'pg_class'::regclass, indexrelid, 0, NULL",
	"pg_inherits":          "'pg_class'::regclass, inhrelid, 0, concat(inhparent::regclass, ' ', (SELECT count(*) FROM pg_inherits i WHERE i.inhrelid = c.inhrelid AND i.inhseqno < c.inhseqno))",
	"pg_operator":          "c.tableoid, c.oid, 0, NULL",
	"pg_partitioned_table": "'pg_class'::regclass, partrelid, 0, nullif(partdefid, 0)::regclass::text",
	"pg_policy":            "c.tableoid, c.oid, 0, NULL",
	"pg_proc":              "c.tableoid, c.oid, 0, NULL",
	"pg_rewrite":           "c.tableoid, c.oid, 0, NULL",
	"pg_sequence":          "'pg_class'::regclass, seqrelid, 0, NULL",
	"pg_statistic_ext":     "c.tableoid, c.oid, 0, NULL",
	"pg_trigger":           "c.tableoid, c.oid, 0, NULL WHERE NOT tgisinternal",
	"pg_type":              "c.tableoid, c.oid, 0, NULL",
	"pg_depend": `classid, objid, objsubid, pg_describe_object(refclassid, refobjid, refobjsubid)
		WHERE NOT EXISTS (SELECT FROM pg_trigger t WHERE (t.tableoid, t.oid) = (classid, objid) AND tgisinternal)`,
}

// ownColumns may differ between twins. They count or number what a server has stored, or are hints that it clears when it likes.
// PostgreSQL ignores an array's declared dimensions. A column's options are listed above, without the version that some builds stamp there.
var ownColumns = []string{
	"relpages", "reltuples", "relallvisible", "relallfrozen", "relnatts", "relhasindex", "relhasrules", "relhastriggers", "relhassubclass", "relispopulated",
	"attndims", "typndims", "attoptions", "attnum", "attcacheoff", "atthasmissing", "indcheckxmin", "enumsortorder", "inhseqno", "objsubid", "refobjsubid",
}

// Catalog gives the catalogs' rows for the application's objects as sorted lines. It leaves out OIDs, the numbers of columns and
// expressions, which Describe shows by name. Invalid indexes are not replicated, and an index's columns keep the names that they were made with.
func Catalog(ctx context.Context, conn *pgx.Conn, excluded ...string) ([]string, error) {
	var all []string
	for catalog, about := range catalogs {
		columns, err := texts(ctx, conn, `SELECT format('%L, c.%1$I', attname) FROM pg_attribute WHERE attrelid = $1::text::regclass AND attnum > 0
			AND atttypid = ANY ('{bool,"\"char\"",int2,int4,int8,float4,name,text,text[]}'::regtype[]) AND attname <> ALL ($2)`, catalog, ownColumns)
		if err != nil {
			return nil, err
		}
		lines, err := texts(ctx, conn, `
			SELECT concat_ws(' ', c.tableoid::regclass, o.type, o.identity, more, jsonb_build_object(`+strings.Join(columns, ", ")+`))
			FROM `+catalog+` c, LATERAL (SELECT `+about+`) a (class, object, part, more), pg_identify_object(class, object, part) o
			WHERE object >= 16384 AND (class, object) NOT IN (SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE NOT indisvalid)
			  AND o.identity !~ '\mpg_(toast|temp)' AND NOT EXISTS (SELECT FROM unnest($1::text[]) s WHERE o.identity ~ format('(^|[ "])%s"?(\.|$)', s))`,
			append([]string{"tidemark"}, excluded...))
		if err != nil {
			return nil, fmt.Errorf("cannot list %s: %w", catalog, err)
		}
		all = append(all, lines...)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}
