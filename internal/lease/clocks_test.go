package lease

import (
	"testing"
	"time"
)

func TestWhatAClockLostEarlierDoesNotHideWhatItGainsLater(t *testing.T) {
	var slew Slew
	for _, step := range []struct{ lead, gained time.Duration }{{-70, 0}, {-500, 0}, {-100, 400}, {-300, 400}, {50, 550}} {
		if slew.note(step.lead); slew.Gained != step.gained {
			t.Errorf("at a lead of %d it has gained %d, want %d", step.lead, slew.Gained, step.gained)
		}
	}
}
