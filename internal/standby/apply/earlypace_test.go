package apply

import (
	"testing"
	"time"
)

func TestOnlyEarlyApplyThatMovesAndHasMuchLeftIsWaitedFor(t *testing.T) {
	now := time.Now()
	moving := &earlyProgress{pieces: 100, took: time.Second, dealtAt: now}
	if !moving.isWorthAwaiting(200, now) {
		t.Error("a second of work is not waited for")
	}
	if moving.isWorthAwaiting(110, now) {
		t.Error("a tenth of a second of work is waited for")
	}
	if first := (&earlyProgress{pieces: 20, dealtAt: now}); !first.isWorthAwaiting(60, now.Add(stalledAfter/2)) {
		t.Error("lanes that are slow at their first step are not waited for")
	}
	if moving.isWorthAwaiting(200, now.Add(stalledAfter)) || (*earlyProgress)(nil).isWorthAwaiting(200, now) {
		t.Error("a guess that has stalled, or has not begun, is waited for")
	}
}
