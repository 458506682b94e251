package apply

import (
	"errors"

	"github.com/tidemark-db/tidemark/internal/change"
)

// A lane sees the catalogs as they were committed when it stored a row, and a batch would see them as they are at the transaction's commit.
// A schema change in between that needs one of the lane's tables waits for its locks, which ends the guess. But a function, an operator or a
// text search configuration is changed under no lock on a table. So a guess outlives a schema change only if its tables use nothing of the kind.

// codedTables finds the tables in which storing a row may involve an object that is not built in, other than a plain enum or a collation.
const codedTables = `
	SELECT id, true FROM tidemark.tables WHERE relid IN (
	    SELECT coalesce(indrelid, objid) FROM pg_depend LEFT JOIN pg_index ON indexrelid = objid
	    WHERE classid = 'pg_class'::regclass AND refobjid >= 16384
	      AND refclassid = ANY ('{pg_proc,pg_operator,pg_opclass,pg_ts_config,pg_ts_dict,pg_type}'::regclass[])
	      AND NOT EXISTS (SELECT FROM pg_type t WHERE (t.tableoid, t.oid) = (refclassid, refobjid) AND typtype = 'e'))`

// noteTable is called before the first row of a run is dealt.
func (d *dealer) noteTable(table change.TableID) {
	if d.coded[table] && d.reliesOn == nil {
		d.reliesOn = d.schema
	}
}

// checkCode is called once every row has been stored, and the adopter stands still.
func (g *guess) checkCode() error {
	g.early.mu.Lock()
	defer g.early.mu.Unlock()
	if g.reliesOn != nil && (g.reliesOn != g.early.schema || g.adopter.inTransaction) {
		return errors.New("one of its tables uses an application's code, and the schema has changed meanwhile")
	}
	return nil
}
