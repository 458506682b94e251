package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
)

// lookupTables finds the tables of each extension that has a base type. Reading a value of such a type may consult them, as
// PostGIS's geography consults spatial_ref_sys.
const lookupTables = `
	WITH members AS MATERIALIZED (
	    SELECT refobjid AS extension, classid, objid FROM pg_depend
	    WHERE refclassid = 'pg_extension'::regclass AND refobjid = ANY (ARRAY(SELECT oid FROM pg_extension WHERE extname <> 'tidemark'))
	      AND deptype = 'e' AND classid IN ('pg_class'::regclass, 'pg_type'::regclass))
	SELECT id, true FROM tidemark.tables WHERE relid = ANY (ARRAY(
	    SELECT objid FROM members WHERE classid = 'pg_class'::regclass AND extension IN (
	        SELECT extension FROM members JOIN pg_type t ON (t.tableoid, t.oid) = (classid, objid) WHERE typtype = 'b' AND typcategory <> 'A')))`

// readerTables finds the tables whose rows are stored with the help of a function that may read other tables: one in an index, or in
// the check of a domain. The second column says whether it may read that very table.
const readerTables = `
	WITH reader AS MATERIALIZED (SELECT * FROM tidemark.reading_functions()), reading (relid, bodies) AS (
	    SELECT indrelid, bodies FROM reader JOIN pg_index ON class = 'pg_class'::regclass AND indexrelid = object
	    UNION ALL
	    SELECT unnest(tidemark.tables_using(ARRAY[contypid])), bodies FROM reader JOIN pg_constraint c ON (c.tableoid, c.oid) = (class, object)
	)
	SELECT id, bool_or(EXISTS (
	    SELECT FROM pg_class WHERE oid = ANY (t.relid::oid || parents) AND bodies ~ ('(^|\W)' || regexp_replace(lower(relname), '\W', '.', 'g') || '($|\W)')))
	FROM reading JOIN tidemark.tables t ON t.relid = reading.relid GROUP BY id`

// addRow folds a row into the chunk. The tables of one chunk are applied in no order. So a row that was stored in a lookup
// table ends the chunk before a row of any other table, which may need it. And a table of readerTables has its chunks to itself,
// so that its functions find the other tables as they were at that place in the log. If they read that very table, each of
// its rows is a chunk.
func (b *batch) addRow(ctx context.Context, table change.TableID, p change.Pair) error {
	if b.lookups == nil {
		if err := b.findLookups(ctx); err != nil {
			return err
		}
	}
	isLookup := len(b.lookups) > 0 && b.lookups[table]
	readsItself, isReader := b.readers[table]
	mixesWithReader := (isReader || b.chunk.isOfReader) && len(b.chunk.tables) > 0 && (b.chunk.tables[table] == nil || readsItself)
	if b.chunk.storesLookups && !isLookup || mixesWithReader {
		if err := b.flush(ctx); err != nil {
			return err
		}
	}
	b.chunk.add(table, p)
	b.chunk.hasLookups = b.chunk.hasLookups || isLookup
	b.chunk.storesLookups = b.chunk.storesLookups || isLookup && len(p.New) > 0
	b.chunk.isOfReader = isReader
	return nil
}

func (b *batch) findLookups(ctx context.Context) (err error) {
	if err := b.join(); err != nil { // a chunk in flight may be using the connection
		return err
	}
	if b.readers, err = findTables(ctx, b.conn, readerTables); err != nil {
		return err
	}
	b.lookups, err = findTables(ctx, b.conn, lookupTables)
	return err
}

func findTables(ctx context.Context, conn *pgx.Conn, sql string) (map[change.TableID]bool, error) {
	found := map[change.TableID]bool{}
	var id int64
	var value bool
	rows, _ := conn.Query(ctx, sql)
	_, err := pgx.ForEachRow(rows, []any{&id, &value}, func() error {
		found[change.TableID(id)] = value
		return nil
	})
	return found, err
}
