package session

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestTheLogIsHeldForTheArchiveWithinBounds(t *testing.T) {
	const second = fleet.Timestamp(1e6)
	var archived fleet.Timestamp
	h := holdback{holdRules: holdRules{span: 15 * time.Second, bytes: mostHeld, archived: func() fleet.Timestamp { return archived }}}
	expect := func(when string, want fleet.LSN) {
		t.Helper()
		if got := h.confirmable(); got != want {
			t.Fatalf("%s, the primary may forget up to %d, and not %d", when, got, want)
		}
	}
	for i := range 10 {
		h.add(fleet.Position{U: fleet.Timestamp(i+1) * second, Resume: fleet.LSN(i + 1)})
	}
	expect("with nothing archived", 0)
	archived = 4 * second
	expect("with four seconds archived", 2)
	h.resume(10 * second)
	h.add(fleet.Position{U: 21 * second, Resume: 21})
	expect("with the archive away for long", 6)
	h.add(fleet.Position{U: 22 * second, Resume: 10 + mostHeld})
	expect("after a bulk load", 10)
	h.resume(20 * second)
	archived = 30 * second
	expect("on an old disk", 0)

	h = holdback{}
	h.add(fleet.Position{U: second, Resume: 1})
	expect("with no archive", 1)
}
