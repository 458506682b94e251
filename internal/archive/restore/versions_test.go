package restore_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestVirtualColumnsOf18AreVerifiedAndRestored(t *testing.T) {
	pgtest.Since(t, 18)
	s := startSite(t, rig.Options{}, `
		CREATE TABLE shard_0000.notes (id serial PRIMARY KEY, loud text NOT NULL GENERATED ALWAYS AS (upper(note)), note text NOT NULL, spare int DEFAULT 1);
		INSERT INTO shard_0000.notes (note) SELECT repeat('copied', 50) FROM generate_series(1, 30000)`)
	s.archived()
	copied := s.note("first")
	s.write(`UPDATE shard_0000.notes SET note = 'changed' WHERE id < 5`)
	s.fresh()
	if s.digest(s.Leaders("west")[0], fmt.Sprintf("tidemark.at(NULL::shard_0000.notes, %d)", copied.D)) != copied.notes {
		t.Error("a read at the sync point shows other notes than the primary had")
	}
	s.write(`ALTER TABLE shard_0000.notes ADD size int GENERATED ALWAYS AS (length(note)), ADD born int DEFAULT 7, DROP spare`,
		`ALTER TABLE shard_0000.notes ALTER size SET EXPRESSION AS (length(note) + born)`, `ALTER TABLE shard_0000.notes DROP loud`)
	altered := s.note("second")
	s.archived()
	s.run(nil, "verify --deep")
	s.expect(copied, altered)
}
