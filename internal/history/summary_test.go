package history

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

func sumOf(image string) *checksum.Table {
	var sum checksum.Table
	sum.Change(change.Pair{New: change.Image(image)})
	return &sum
}

func twoTables(t testing.TB) Contents {
	c := NewContents()
	for _, text := range []string{`{"id": "1", "kind": "table", "schema": "s", "name": "a"}`, `{"id": "2", "kind": "table", "schema": "s", "name": "b"}`} {
		d, err := change.ParseDefinition([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		c.Definitions[d.ID] = d
		c.SetTable(d.ID, sumOf(d.Name))
	}
	return c
}

func TestAPartialSummaryCanEmptyATable(t *testing.T) {
	c := twoTables(t)
	read := stored(t, c)
	c.SetTable(1, &checksum.Table{})
	if read.Digest() == c.Digest() {
		t.Fatal("emptying a table left the digest as it was")
	}
	if err := read.Advance(Batch{Summary: c.PartialSummary([]change.TableID{1}, nil, nil, nil)}); err != nil || read.Digest() != c.Digest() || len(read.Tables) != 1 {
		t.Errorf("it read back %v, %v", read.Tables, err)
	}
}

func TestAPartialSummaryCanDropAndDefineTables(t *testing.T) {
	c := twoTables(t)
	c.Sequences[1] = Range{}
	read := stored(t, c)
	renamed, err := change.ParseDefinition([]byte(`{"id": "2", "kind": "table", "schema": "s", "name": "a"}`))
	if err != nil {
		t.Fatal(err)
	}
	c.Redefine(change.SchemaChange{Dropped: []change.TableID{1, 3}, Defined: []change.Definition{renamed}})
	c.SetTable(1, &checksum.Table{})
	summary := c.PartialSummary([]change.TableID{1}, nil, []change.TableID{2, 3}, []change.TableID{1, 3})
	if err := read.Advance(Batch{Summary: summary}); err != nil || read.Digest() != c.Digest() || len(read.Definitions) != 1 || len(read.Sequences) != 0 {
		t.Errorf("it read back %v, %v", read, err)
	}
}
