package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
)

// lookupTables finds the tables of each extension that has a base type. Reading a value of such a type may consult them, as
// PostGIS's geography consults spatial_ref_sys.
const lookupTables = `
	WITH members AS (SELECT refobjid AS extension, classid, objid FROM pg_depend
	                 WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e')
	SELECT id FROM members JOIN tidemark.tables ON classid = 'pg_class'::regclass AND objid = relid
	WHERE extension IN (SELECT extension FROM members JOIN pg_type t ON (t.tableoid, t.oid) = (classid, objid)
	                    WHERE typtype = 'b' AND typcategory <> 'A')`

// addRow folds a row into the chunk. The tables of one chunk are applied in no order, so a row that was stored in a lookup
// table ends the chunk before a row of any other table, which may need it.
func (b *batch) addRow(ctx context.Context, table change.TableID, p change.Pair) error {
	if b.lookups == nil {
		if err := b.findLookups(ctx); err != nil {
			return err
		}
	}
	isLookup := len(b.lookups) > 0 && b.lookups[table]
	if b.chunk.storesLookups && !isLookup {
		if err := b.flush(ctx); err != nil {
			return err
		}
	}
	b.chunk.add(table, p)
	b.chunk.storesLookups = b.chunk.storesLookups || isLookup && len(p.New) > 0
	return nil
}

func (b *batch) findLookups(ctx context.Context) error {
	if err := b.join(); err != nil { // a chunk in flight may be using the connection
		return err
	}
	found := map[change.TableID]bool{}
	var id int64
	rows, _ := b.conn.Query(ctx, lookupTables)
	_, err := pgx.ForEachRow(rows, []any{&id}, func() error {
		found[change.TableID(id)] = true
		return nil
	})
	b.lookups = found
	return err
}
