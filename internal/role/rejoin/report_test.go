package rejoin

import (
	"encoding/json"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
)

// The report may be the only record of a lost write, so it must not drop a value that it has no name for.
func TestALostChangeKeepsEveryValue(t *testing.T) {
	known, err := change.ParseDefinition([]byte(`{"id": "7", "kind": "table", "schema": "s", "name": "t",
		"columns": [{"id": 1, "name": "id", "type": "integer"}, {"id": 2, "name": "note", "type": "text"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	plain, wider := change.Image("\x01\x015"), change.Image("\x01\x015\x02\x00\x09\x01x")
	for want, c := range map[string]Change{
		`{"op":"update","schema":"s","table":"t","before":{"id":"5","note":null},"after":{"#9":"x","id":"5","note":""}}`: describe(7, known, change.Pair{Old: plain, New: wider}),
		`{"op":"insert","schema":"s","table":"t","after":{"id":null,"note":null}}`:                                       describe(7, known, change.Pair{New: change.Image{}}),
		`{"op":"delete","table":"#8","before":{"#1":"5"}}`:                                                               describe(8, change.Definition{}, change.Pair{Old: plain}),
	} {
		if got, _ := json.Marshal(c); string(got) != want {
			t.Errorf("the report has\n%s, not\n%s", got, want)
		}
	}
}

func TestTheReportKeepsBytesThatAreNotUTF8(t *testing.T) {
	for value, want := range map[string]string{"M\xfcller": `{"hex":"4dfc6c6c6572"}`, "M\xf6ller": `{"hex":"4df66c6c6572"}`, "Müller": `"Müller"`} {
		image := append(change.Image{1, byte(len(value))}, value...)
		got, _ := json.Marshal(describe(8, change.Definition{}, change.Pair{New: image}).After["#1"])
		if string(got) != want {
			t.Errorf("the report gives %q as %s, not %s", value, got, want)
		}
	}
}
