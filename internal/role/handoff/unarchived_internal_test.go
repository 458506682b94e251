package handoff

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node stores its markers late. Just after a copy it may have none, and its agent still tells of the copy before.
func TestASwitchoverWaitsForANodeThatHasStoredNoMarkerSinceItsCopy(t *testing.T) {
	if unarchived(&wire.Chore{Point: 7}, 0, false, fleet.Marker{Number: 9}) == "" {
		t.Error("nothing stands in the way")
	}
}
