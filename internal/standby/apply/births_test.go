package apply

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
)

func TestNullDiffersFromABirthValue(t *testing.T) {
	if agree(change.Image("\x00N\x02"), change.Image{}, []change.ColumnID{2}) {
		t.Fatal("an update from NULL to the birth value may take a unique value that another row frees")
	}
}
