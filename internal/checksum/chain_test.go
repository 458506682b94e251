package checksum

import (
	"encoding/hex"
	"maps"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestTheDocumentedVectorsOfTheChain(t *testing.T) {
	const u = fleet.Timestamp(1799051496000000)
	known := vectorsIn(t, "checksum.md")
	bytesOf := func(name string) []byte {
		b, _ := hex.DecodeString(known[name])
		return b
	}
	row := func(p change.Pair) []byte { return change.Record{Kind: change.KindRow, Table: 5, Row: p}.AppendTo(nil) }
	insert := row(change.Pair{New: bytesOf("a")})
	var commits Commits
	commits.Begin(u + 9)
	commits.Open.Add(change.Kept{Kind: change.KindSchema, Text: []byte("{}")}.AppendTo(nil))
	commits.Begin(u + 7)
	commits.Open.Add(insert[:3])
	commits.Open.Add(insert[3:])
	commits.Begin(u + 8)
	commits.Begin(u + 9)
	update := row(change.Pair{Old: bytesOf("a"), New: bytesOf("b")})
	commits.Open.Add(update[:3])
	var first ChainEnd
	commits.Link(u+8, &first)
	commits.Open.Add(update[3:])
	tied := first
	if commits.Link(u+9, &tied); first.Commits != 1 || tied.Commits != 3 {
		t.Errorf("it counted %d and %d commits", first.Commits, tied.Commits)
	}
	all, sum := RollUp(Chain, []Part{{"n0", tied.Link}, {Name: "n1"}}), fleet.DigestFrom(bytesOf("checksum"))
	second := func(role fleet.Role) string {
		marker := fleet.Marker{}.Next(1, u, 2, sum, (u + 100_000).Time())
		return role.MarkerAfter(marker, u+20_000, 2, sum, all, (u + 120_000).Time()).Hash().String()
	}
	computed := map[string]string{
		"records": hex.EncodeToString(append(change.Kept{Kind: change.KindBegin, At: u + 7}.AppendTo(nil), insert...)),
		"first":   first.Link.String(), "tied": tied.Link.String(), "commits": all.String(),
		"second": second(fleet.Role{Epoch: 1}), "after_loss": second(fleet.Role{Epoch: 1, LostUntil: u + 5}),
	}
	if documented := vectorsIn(t, "commits.md"); !maps.Equal(documented, computed) {
		t.Fatalf("the page has %v\nand we compute %v", documented, computed)
	}
}
