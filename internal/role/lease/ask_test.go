package lease

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// looks are an agent's answers, in turn.
type looks struct {
	wire.StatusClient
	left []*wire.Database
}

func (l *looks) Describe(context.Context, *wire.StatusRequest, ...grpc.CallOption) (*wire.ProcessStatus, error) {
	if len(l.left) == 0 {
		return nil, context.DeadlineExceeded
	}
	next := l.left[0]
	l.left = l.left[1:]
	return &wire.ProcessStatus{Database: next}, nil
}

func TestALookFromBeforeTheQuestionDoesNotShowThatANodeWrites(t *testing.T) {
	look := func(clock int64, writable bool) *wire.Database {
		return &wire.Database{Clock: clock, Writable: writable}
	}
	for name, c := range map[string]struct {
		answers []*wire.Database
		want    bool
	}{
		"it still writes":           {[]*wire.Database{look(1, true), look(1, true), look(2, true)}, true},
		"its lease has ended since": {[]*wire.Database{look(1, true), look(2, false)}, false},
		"it takes no other look":    {[]*wire.Database{look(1, true), look(1, true)}, false},
	} {
		if got := writesNow(t.Context(), &looks{left: c.answers}, fleet.Role{}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
