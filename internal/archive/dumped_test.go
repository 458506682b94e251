package archive

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestARestoreStartsAtTheLastDumpThatFitsItsTables(t *testing.T) {
	table := func(id int, name string) []byte {
		return fmt.Appendf(nil, `{"id":"%d","kind":"table","schema":"s","name":%q,"columns":[{"id":1,"name":"n","type":"integer"}]}`, id, name)
	}
	dump := func(label string, definition []byte) []byte {
		d, err := change.ParseDefinition(definition)
		must(t, err)
		text, err := DumpAsSchemaChange(&wire.CopySchema{Steps: []*wire.CopyStep{{Sql: label}}}, []change.Definition{d})
		must(t, err)
		return text
	}
	rename := fmt.Appendf(nil, `{"sql":"rename","dropped":["1"],"defined":[%s]}`, table(2, "new"))
	later := []byte(`{"sql":"COMMENT ON TABLE new IS '\"schema_dump\"'"}`)
	// The primary's table has another id by now, as after a TRUNCATE.
	first, second, unfit := dump("first", table(1, "old")), dump("second", table(3, "new")), dump("unfit", table(2, "renamed by hand"))
	passedOver := bytes.Replace(second, []byte("{"), []byte(`{"passed_over":true,`), 1)

	for name, c := range map[string]struct {
		inManifest, inSegments [][]byte
		schema                 string
		definition             []byte
		replayed, sinceBase    [][]byte
	}{
		"no dump":         {nil, [][]byte{rename, later}, "base", table(1, "old"), [][]byte{rename, later}, [][]byte{rename, later}},
		"in a segment":    {[][]byte{first}, [][]byte{rename, second, later}, "second", table(2, "new"), [][]byte{later}, [][]byte{rename, later}},
		"in the manifest": {[][]byte{first, rename}, [][]byte{later}, "first", table(1, "old"), [][]byte{rename, later}, [][]byte{later}},
		"of other tables": {nil, [][]byte{first, rename, unfit}, "first", table(1, "old"), [][]byte{rename, unfit}, [][]byte{rename, unfit}},
		"passed over":     {nil, [][]byte{rename, passedOver}, "base", table(1, "old"), [][]byte{rename, passedOver}, [][]byte{rename, passedOver}},
	} {
		stored := &wire.BaseManifest{Schema: &wire.CopySchema{Steps: []*wire.CopyStep{{Sql: "base"}}, Definitions: [][]byte{table(1, "old")}}}
		for _, text := range c.inManifest {
			stored.SchemaChanges = append(stored.SchemaChanges, &wire.ArchivedChange{Delta: text})
		}
		it := &Itinerary{Manifest: Manifest{BaseManifest: stored}, SchemaChanges: slices.Concat(c.inManifest, c.inSegments)}
		must(t, it.StartAtLastDump())
		same := func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }
		if got := it.Manifest.Schema; got.Steps[0].Sql != c.schema || !same(got.Definitions, [][]byte{c.definition}) {
			t.Errorf("%s: it starts from %v", name, got)
		}
		if !same(it.SchemaChanges, c.replayed) || !same(it.ChangesSinceBase(), c.sinceBase) {
			t.Errorf("%s: it replays %q, and has %q since the rows", name, it.SchemaChanges, it.ChangesSinceBase())
		}
	}
}
