package checksum

import (
	"encoding/hex"
	"maps"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// The page's vectors were computed by the Python verifier.
func TestTheVectorsOfTheReferencePage(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference/checksum.md")
	if err != nil {
		t.Fatal(err)
	}
	documented := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\|.*\\| `([0-9a-f]{16,})` \\|$").FindAllStringSubmatch(string(page), -1) {
		documented[row[1]] = row[2]
	}
	table := func(images ...string) fleet.Digest {
		var sum Sum
		for _, image := range images {
			sum.Change(change.Pair{New: append(change.Image{}, image...)})
		}
		return sum.Digest()
	}
	const a, b = "\x01\x017\x04\x03Ann", "\x01\x018\x02\x06-12.50\x04\x00"
	var stretched lanes
	stretch(&stretched, []byte(a))
	const c = "\x01\x019\x00L\x02\x00N\x03"
	var documents Sum
	carried := change.Wide{Key: change.Image("\x01\x019"), Values: []change.Value{{ID: 2, Text: []byte(strings.Repeat("x", 513))}}, Row: change.Image(c)}
	documents.Change(change.Pair{New: carried.Image()})
	// That row is taken out again, and both are put in as a row is that is too long to hold.
	for _, p := range []change.Pair{{Old: carried.Image(), New: change.Image("\x01\x0210\x02\x80\x04" + strings.Repeat("x", 512))}, {New: carried.Image()}} {
		documents.Change(change.Pair{Old: p.Old})
		if err := documents.ChangeFrom(strings.NewReader(string(p.New)), int64(len(p.New)), true); err != nil {
			t.Fatal(err)
		}
	}
	id := change.Column{ID: 1, Name: "id", Type: "integer"}
	accountsShape := Shape(change.Definition{ID: 11, Binding: []change.ColumnID{1},
		Columns: []change.Column{id, {ID: 2, Name: "balance", Type: "numeric"}, {ID: 4, Name: "holder", Type: "text"}}})
	documentsShape := Shape(change.Definition{ID: 13, Binding: []change.ColumnID{1}, Parents: []string{"public.papers"},
		Columns: []change.Column{id, {ID: 2, Name: "body", Type: "text"}, {ID: 3, Name: "currency", Type: "text", Birth: new([]byte("EUR"))}}})
	shard := RollUp(Schema, []Part{
		{"ledger", Table(table("", ""), Shape(change.Definition{ID: 12}))},
		{"accounts", Table(table(a, b), accountsShape)},
		{"documents", Table(documents.Digest(), documentsShape)},
	})
	node := RollUp(Node, []Part{{"shard_0000", shard}})
	whole := RollUp(Fleet, []Part{{"n0", node}, {"n1", RollUp(Node, nil)}})
	provisional := Sum{Rows: 2}
	provisional.Change(change.Pair{New: change.Image(a)})
	computed := map[string]string{
		"a": hex.EncodeToString([]byte(a)), "b": hex.EncodeToString([]byte(b)), "lanes": hex.EncodeToString(stretched[:8]),
		"empty": table().String(), "accounts": table(b, a).String(), "ledger": table("", "").String(),
		"long": table("\xc8\x01\xcc\x08" + strings.Repeat("x", 1100)).String(),
		"c":    hex.EncodeToString([]byte(c)), "documents": documents.Digest().String(), "table": Table(documents.Digest(), documentsShape).String(),
		"shard_0000": shard.String(), "n0": node.String(), "checksum": whole.String(),
		"provisional": provisional.ProvisionalDigest(table(a, b)).String(),
		"marker":      fleet.Marker{}.Next(1, 1799051496000000, 2, whole, time.UnixMicro(1799051496100000)).Hash().String(),
	}
	if !maps.Equal(documented, computed) {
		t.Fatalf("the page has %v\nand we compute %v", documented, computed)
	}
}
