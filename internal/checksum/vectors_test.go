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

func vectorsIn(t *testing.T, name string) map[string]string {
	page, err := os.ReadFile("../../docs/reference/" + name)
	if err != nil {
		t.Fatal(err)
	}
	documented := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\|.*\\| `([0-9a-f]{12,})` \\|$").FindAllStringSubmatch(string(page), -1) {
		documented[row[1]] = row[2]
	}
	return documented
}

// The page's vectors were computed by the Python verifier.
func TestTheVectorsOfTheReferencePage(t *testing.T) {
	documented := vectorsIn(t, "checksum.md")
	bound := func(binding []change.ColumnID, images ...string) fleet.Digest {
		sum := NewTable(binding)
		for _, image := range images {
			sum.Change(change.Pair{New: append(change.Image{}, image...)})
		}
		return sum.Digest()
	}
	table := func(images ...string) fleet.Digest { return bound(nil, images...) }
	const c = "\x01\x019\x00N\x05"
	const a, b = "\x01\x017\x04\x03Ann", "\x01\x018\x02\x06-12.50\x04\x00"
	var stretched lanes
	stretch(&stretched, []byte(a))
	columns := []change.Column{{ID: 4, Name: "holder"}, {ID: 1, Name: "id"}, {ID: 2, Name: "balance"}}
	accounts := NewHeading(change.Definition{Columns: columns}).Entry(2, table(a, b))
	ledger := NewHeading(change.Definition{Columns: []change.Column{{ID: 1, Name: "memo"}}, Parents: []string{"public.books", "public.all"}}).
		Entry(2, table("", ""))
	columns = append(columns, change.Column{ID: 5, Name: "currency", Birth: change.Birth{Text: "EUR", Valid: true}})
	byID := []change.ColumnID{1}
	shard := RollUp(Schema, []Part{{"ledger", ledger}, {"accounts", accounts}})
	node := RollUp(Node, []Part{{"shard_0000", shard}})
	whole := RollUp(Fleet, []Part{{"n0", node}, {"n1", RollUp(Node, nil)}})
	computed := map[string]string{
		"a": hex.EncodeToString([]byte(a)), "b": hex.EncodeToString([]byte(b)), "lanes": hex.EncodeToString(stretched[:8]),
		"empty": table().String(), "accounts": table(b, a).String(), "ledger": table("", "").String(),
		"long":           table("\xc8\x01\xcc\x08" + strings.Repeat("x", 1100)).String(),
		"accounts_entry": accounts.String(), "ledger_entry": ledger.String(),
		"c": hex.EncodeToString([]byte(c)), "born_entry": NewHeading(change.Definition{Columns: columns}).Entry(2, table(a, b)).String(),
		"bound": bound(byID, a, b, c).String(), "bound_twice": bound([]change.ColumnID{1, 4}, a, b).String(),
		"bound_entry": NewHeading(change.Definition{Columns: columns, Binding: byID}).Entry(3, bound(byID, a, b, c)).String(),
		"shard_0000":  shard.String(), "n0": node.String(), "checksum": whole.String(),
		"marker": fleet.Marker{}.Next(1, 1799051496000000, 2, whole, time.UnixMicro(1799051496100000)).Hash().String(),
	}
	if !maps.Equal(documented, computed) {
		t.Fatalf("the page has %v\nand we compute %v", documented, computed)
	}
}
