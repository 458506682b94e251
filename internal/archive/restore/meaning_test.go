package restore

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive"
)

func TestAReloadReplaysNoStatementThatMayHaveChangedItsMeaning(t *testing.T) {
	const (
		names    = `{"sql": "CREATE VIEW hit.v AS SELECT\nShard_1.f(1)", "schemas": ["hit"]}`
		searches = `{"sql": "CREATE VIEW v AS SELECT f(1)", "settings": {"search_path": "hit, \"shard_1\""}, "schemas": ["hit"]}`
		revokes  = `{"sql": "REVOKE DELETE ON hit.shard_10 FROM reader", "schemas": ["hit"]}`
		overload = `{"sql": "CREATE FUNCTION shard_1.f(int)", "schemas": ["shard_1"]}`
		truncate = `{"sql": "TRUNCATE shard_1.t", "truncates": "true", "schemas": ["shard_1"]}`
		demotes  = `{"sql": "REVOKE owners FROM migrator", "schemas": []}`
	)
	for _, c := range []struct {
		first, second string
		safe          bool
	}{
		{names, overload, false}, {searches, overload, false}, {revokes, demotes, false},
		{overload, names, true}, {names, truncate, true}, {revokes, overload, true}, {demotes, revokes, true},
	} {
		it := &archive.Itinerary{SchemaChanges: [][]byte{[]byte(c.first), []byte(c.second)}}
		r := &Reload{node: &node{Itinerary: it}, Schemas: map[string]bool{"hit": true}}
		if err := r.widen(); (err == nil) != c.safe {
			t.Errorf("%s and then %s gave %v", c.first, c.second, err)
		}
	}
}
