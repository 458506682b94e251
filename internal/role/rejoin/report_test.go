package rejoin

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/role/promote"
)

// The report may be the only record of a lost write, so it must not drop a value that it has no name for.
func TestALostChangeKeepsEveryValue(t *testing.T) {
	known, err := change.ParseDefinition([]byte(`{"id": "7", "kind": "table", "schema": "s", "name": "t",
		"columns": [{"id": 1, "name": "id", "type": "integer"}, {"id": 2, "name": "note", "type": "text"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	plain, wider := change.Image("\x01\x015"), change.Image("\x01\x015\x02\x00\x09\x01x")
	omitting := change.Image("\x01\x015\x00L\x02")
	for want, c := range map[string]Change{
		`{"op":"update","schema":"s","table":"t","before":{"id":"5","note":null},"after":{"#9":"x","id":"5","note":""}}`: describe(7, known, change.Pair{Old: plain, New: wider}),
		`{"op":"insert","schema":"s","table":"t","after":{"id":null,"note":null}}`:                                       describe(7, known, change.Pair{New: change.Image{}}),
		`{"op":"delete","table":"#8","before":{"#1":"5"}}`:                                                               describe(8, change.Definition{}, change.Pair{Old: plain}),
		`{"op":"update","schema":"s","table":"t","before":{"id":"5"},"after":{"id":"5"},"unchanged":["note"]}`:           describe(7, known, change.Pair{Old: omitting, New: omitting}),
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

func TestAChangeThatIsTooLongToHoldReadsLikeAnyOther(t *testing.T) {
	known, err := change.ParseDefinition([]byte(`{"id": "7", "kind": "table", "schema": "s", "name": "t",
		"columns": [{"id": 1, "name": "z<", "type": "text"}, {"id": 2, "name": "absent", "type": "text"},
			{"id": 10, "name": "born", "type": "text", "birth": "41"}, {"id": 11, "name": "cleared", "type": "text", "birth": "42"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	stored := func(image change.Image) *extent {
		if image == nil {
			return nil
		}
		return &extent{bytes.NewReader(image), 0, int64(len(image))}
	}
	// The pieces end at every place within a character.
	for padding := range 5 {
		for _, end := range []string{"", "\"\n\u2028", "\xfc", "\x80\x80\x80\x80\x80\x80"} {
			value := strings.Repeat("x", textPiece-padding) + "\U0001F30A" + end
			first := string(change.Image{}.AppendText(1, []byte(value)))
			long, omitting := change.Image(first+"\x09\x00\x00N\x0b"), change.Image(first+"\x00L\x02\x09\x00\x00N\x0b")
			for _, p := range []change.Pair{{New: long}, {Old: long}, {Old: change.Image{}, New: long}, {Old: omitting, New: omitting}} {
				var got bytes.Buffer
				err := writeLongChange(&got, 7, known, stored(p.Old), stored(p.New))
				if want, _ := json.Marshal(describe(7, known, p)); err != nil || !bytes.Equal(got.Bytes(), want) {
					t.Fatalf("with %d and %q it wrote %.100s, not %.100s: %v", padding, end, got.Bytes(), want, err)
				}
			}
		}
	}
}

func TestEveryStatementOfALostSchemaChangeIsListed(t *testing.T) {
	lost, err := describeStep(promote.Abandoned{Delta: []byte(`{"sql": "DROP USER MAPPING", "then": [{"sql": "CREATE USER MAPPING", "secret_sql": "hunter2"}]}`)}, nil)
	if err != nil || len(lost) != 2 || lost[1].SQL != "CREATE USER MAPPING" {
		t.Errorf("it is listed as %+v, error %v", lost, err)
	}
}
