package archive

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestASealedBaseDoesNotVouchForAChangeFromBeforeTheUpgrade(t *testing.T) {
	it := Itinerary{Manifest: Manifest{BaseManifest: &wire.BaseManifest{Schema: &wire.CopySchema{Sealed: []byte{1}}}}}
	if it.SchemaChanges = [][]byte{[]byte(`{"format": 2}`)}; !it.KeepsSecrets() {
		t.Error("a sealed route counts as one without secrets")
	}
	if it.SchemaChanges = append(it.SchemaChanges, []byte(`{"sql": "ALTER ROLE pay PASSWORD NULL"}`)); it.KeepsSecrets() {
		t.Error("a refill would erase the password that this change left out")
	}
}
