package session

import (
	"context"
	"errors"
	"testing"
)

func TestACopysFailureIsKeptUntilACopySucceeds(t *testing.T) {
	var m Monitor
	refused := errors.New("cannot drop schema")
	for _, step := range []struct {
		stage     Stage
		end, want error
	}{
		{Connecting, errors.New("a gap"), nil},
		{Copying, refused, refused},
		{Copying, context.Canceled, refused},
		{FindingTwin, errors.New("no twin"), refused},
		{FindingCoordinator, errors.New("no coordinator"), nil},
	} {
		m.enter(step.stage)
		m.ended(step.end)
		m.enter(Copying)
		if got := m.Progress().CopyErr; got != step.want {
			t.Fatalf("after %q while %s, the copy's failure is %v", step.end, step.stage, got)
		}
	}
}
