package extension_test

import (
	"fmt"
	"strings"
	"testing"
)

// Texts that fit into a B-tree entry under one method of compression only.
const (
	// pglz gives up on this, since it saves less than a quarter.
	onlyLZ4 = `(SELECT string_agg(md5(i::text), '') || repeat('0', 500) FROM generate_series(1, 78) i)`
	// pglz spends two bytes on a short repetition, and lz4 three.
	onlyPglz = `(SELECT string_agg(substr('alpha bravo delta hotel india oscar romeo tango ', get_byte(sha256(i::text::bytea), 0) % 8 * 6 + 1, 6), '')
		FROM generate_series(1, 2000) i)`
)

// eachColumn gives a list of so many items, each of which has its number in place of %d.
func eachColumn(format string, count int) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(items, ", ")
}

// shipsRows is replicates for indexes that fail a check of their entries under the default method, on the primary too.
func (w *schemaTwins) shipsRows(table string, statements ...string) {
	w.t.Helper()
	w.exec(w.app, statements...)
	w.ship()
	all := `SELECT md5(string_agg(t::text, '' ORDER BY t::text)) FROM s.` + table + ` t`
	w.expect(w.reader, all, w.text(w.admin, all))
}

func TestAnEntryFitsHoweverThePrimaryCompressedIt(t *testing.T) {
	w := startSchemaTwins(t)
	if w.text(w.admin, `SELECT 'lz4' = ANY (enumvals) FROM pg_settings WHERE name = 'default_toast_compression'`) != "true" {
		t.Skip("this PostgreSQL has only one method of compression")
	}
	for table, index := range map[string]string{"plain": "(note)", "computed": "(lower(note))", "inverted": "USING gin ((ARRAY[note]))"} {
		w.replicates(`CREATE TABLE `+table+` (id int PRIMARY KEY, note text)`, `CREATE INDEX ON `+table+` `+index)
		w.exec(w.app, `SET default_toast_compression = pglz`)
		w.fails(w.app, `INSERT INTO `+table+` VALUES (1, `+onlyLZ4+`)`, "54000")
		w.shipsRows(table, `SET default_toast_compression = lz4`, `INSERT INTO `+table+` VALUES (1, `+onlyLZ4+`), (2, repeat('x', 400000))`)
		w.shipsRows(table, `UPDATE `+table+` SET id = -id`, `UPDATE `+table+` SET note = note || '0'`)
		w.shipsRows(table, `CREATE INDEX ON `+table+` `+index, `ALTER TABLE `+table+` ADD extra int DEFAULT 1`)
		w.replicates(`DROP TABLE ` + table)
	}

	// No one method suits both rows.
	w.exec(w.applier, `SET default_toast_compression = lz4`)
	w.replicates(`CREATE TABLE mixed (note text PRIMARY KEY); CREATE INDEX ON mixed (lower(note))`)
	w.fails(w.app, `INSERT INTO mixed VALUES (`+onlyPglz+`)`, "54000")
	w.shipsRows("mixed", `INSERT INTO mixed VALUES (`+onlyLZ4+`)`, `SET default_toast_compression = pglz`, `INSERT INTO mixed VALUES (`+onlyPglz+`)`)

	// A restore and a rewrite build indexes so.
	w.exec(w.applier, `SELECT tidemark.rebuild_index('s.mixed_lower_idx', true)`, `SET enable_seqscan = off`)
	w.expect(w.applier, `SELECT count(*) FROM s.mixed WHERE lower(note) IN (`+onlyLZ4+`, `+onlyPglz+`)`, "2")
}

func TestARowFitsAfterItsColumnsStorageHasChanged(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE indexed (id int PRIMARY KEY, body text); CREATE INDEX ON indexed (body); INSERT INTO indexed VALUES (1, repeat('abc', 10000))`,
		`CREATE TABLE documents (id int PRIMARY KEY, body text, other text, version int DEFAULT 1)`,
		`INSERT INTO documents VALUES (1, repeat('x', 20000)), (2, (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i)), (3, 'short')`)
	w.shipsRows("indexed", `ALTER TABLE indexed ALTER body SET STORAGE EXTERNAL`, `UPDATE indexed SET id = 2`)
	w.shipsRows("documents", `ALTER TABLE documents ALTER body SET STORAGE PLAIN, ALTER other SET STORAGE PLAIN`, `UPDATE documents SET id = -id`)
	w.shipsRows("documents", `UPDATE documents SET version = 2`, `UPDATE documents SET other = repeat('y', 7000)`)
	w.shipsRows("documents", `ALTER TABLE documents ADD extra int DEFAULT 1`)
	w.expect(w.applier, `SELECT attstorage FROM pg_attribute WHERE attrelid = 's.documents'::regclass AND attname = 'body'`, "p")
	w.fails(w.applier, `INSERT INTO s.documents VALUES (4, repeat('x', 20000))`, "54000")
}

func TestAColumnThatMakesOldRowsTooWideIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE wide (`+eachColumn("c%d bigint DEFAULT 0", 1010)+`)`,
		`INSERT INTO wide (`+eachColumn("c%d", 100)+`) SELECT `+eachColumn("NULL + 0 * %d", 100)+` FROM generate_series(1, 101)`,
		`INSERT INTO wide DEFAULT VALUES`)
	w.refuses(w.app, `ALTER TABLE wide `+eachColumn("ADD d%d bigint DEFAULT 0", 30))

	// The last row has had no NULL so far, and has no room for a bit for each column.
	w.refuses(w.app, `ALTER TABLE wide ADD empty int`)
	w.replicates(`ALTER TABLE wide ` + eachColumn("ADD d%d bigint DEFAULT 0", 7))
	w.refuses(w.app, `ALTER TABLE wide ADD one_more bool DEFAULT true`)

	w.replicates(`CREATE TABLE texts (`+eachColumn("c%d text DEFAULT repeat('x', 300)", 430)+`)`, `INSERT INTO texts DEFAULT VALUES`)
	w.replicates(`ALTER TABLE texts ADD note text DEFAULT repeat('y', 20000)`)
}
