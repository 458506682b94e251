package ship

import (
	"math"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestTheSlotMovesOnlyToWhatIsSentPublishedAndConfirmed(t *testing.T) {
	var r release
	expect := func(headU fleet.Timestamp, want fleet.LSN) {
		t.Helper()
		if got := r.position(fleet.Marker{Number: 1, U: headU}); got != want {
			t.Fatalf("with the head at %d the slot may move to %d, not %d", headU, got, want)
		}
	}
	for u := range fleet.Timestamp(3 * maxUnreleased) {
		r.noteSent(fleet.Position{U: u + 1, Resume: fleet.LSN(10 * (u + 1))})
	}
	if len(r.sent) > maxUnreleased {
		t.Fatalf("it remembers %d interval ends", len(r.sent))
	}
	const last = 3 * maxUnreleased
	expect(last-10, 0)
	r.noteConfirmed(50)
	expect(last-10, 50)
	r.noteConfirmed(math.MaxUint64)
	expect(last-10, 10*(last-10))
	expect(last+10, 10*last)
}

// The twin has asked for a stream that starts behind a commit at 25, and so the stream ends the interval up to 20 without it.
func TestTheSlotStaysUntilWhatAStreamSkippedIsPublished(t *testing.T) {
	r := release{skipped: 25}
	r.noteSent(fleet.Position{U: 20, Resume: 500})
	r.noteConfirmed(math.MaxUint64)
	if got := r.position(fleet.Marker{Number: 1, U: 20}); got != 0 {
		t.Fatalf("the slot may move to %d, past a commit that is not published", got)
	}
	if got := r.position(fleet.Marker{Number: 2, U: 30}); got != 500 {
		t.Fatalf("the slot may move to %d", got)
	}
}
