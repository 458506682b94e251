package history

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/change"
)

func emptyTables(schemas, each int) Contents {
	c := NewContents()
	for i := range schemas * each {
		id := change.TableID(i + 1)
		c.Definitions[id] = change.Definition{ID: id, Schema: fmt.Sprint("shard_", i%schemas), Name: fmt.Sprint("table_", i/schemas)}
	}
	return c
}

func TestARollerAgreesWithTheContentsAsTablesChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := emptyTables(rapid.IntRange(1, 12).Draw(t, "schemas"), rapid.IntRange(1, 3).Draw(t, "tables"))
		roller, ids := NewRoller(c), rapid.SliceOf(rapid.IntRange(1, len(c.Definitions)+3))
		t.Repeat(map[string]func(*rapid.T){"batch": func(t *rapid.T) {
			var changed, redefined []change.TableID
			for _, n := range ids.Draw(t, "redefined") {
				id := change.TableID(n)
				if redefined = append(redefined, id); rapid.Bool().Draw(t, "dropped") {
					delete(c.Definitions, id)
					delete(c.Tables, id)
				} else {
					place := rapid.IntRange(0, 14).Draw(t, "place")
					c.Definitions[id] = change.Definition{ID: id, Schema: fmt.Sprint("shard_", place), Name: fmt.Sprint(place%4, "_", n)}
				}
			}
			roller.Redefine(redefined)
			for _, n := range ids.Draw(t, "changed") {
				id := change.TableID(n)
				_, exists := c.Definitions[id]
				if changed = append(changed, id); !exists || rapid.Bool().Draw(t, "emptied") {
					delete(c.Tables, id)
				} else {
					c.Tables[id] = Table{Rows: 1, Digest: [32]byte{rapid.Byte().Draw(t, "rows")}}
				}
			}
			if got, want := roller.Digest(changed), c.Digest(); got != want {
				t.Fatalf("the roller gives %v, and the contents %v", got, want)
			}
		}})
	})
}

func BenchmarkDigestOfTenThousandTables(b *testing.B) {
	c := emptyTables(40, 250)
	for id := range c.Definitions {
		c.Tables[id] = Table{Rows: 1}
	}
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			c.Digest()
		}
	})
	for _, schemas := range []int{4, 40} {
		b.Run(fmt.Sprint(schemas, " schemas changed"), func(b *testing.B) {
			roller, changed := NewRoller(c), make([]change.TableID, schemas)
			for i := range changed {
				changed[i] = change.TableID(i + 1)
			}
			for b.Loop() {
				roller.Digest(changed)
			}
		})
	}
}
