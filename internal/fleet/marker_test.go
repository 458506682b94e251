package fleet

import (
	"encoding/json"
	"testing"
)

// These are what etcd holds. A marker that is accepted keeps its hash when it is stored again.
func FuzzRecords(f *testing.F) {
	for _, record := range []any{Marker{Number: 1, U: 5, Checksum: Digest{1}}, Role{Epoch: 2, Primary: "east"}} {
		text, _ := json.Marshal(record)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		_ = json.Unmarshal(text, new(Role))
		var first, again Marker
		if json.Unmarshal(text, &first) != nil {
			return
		}
		if stored, err := json.Marshal(first); err == nil && (json.Unmarshal(stored, &again) != nil || again.Hash() != first.Hash()) {
			t.Fatalf("%+v came back as %+v", first, again)
		}
	})
}
