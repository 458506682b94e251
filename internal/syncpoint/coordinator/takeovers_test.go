package coordinator

import (
	"context"
	"io"
	"log/slog"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// once is a caller's stream that has one message.
type once[T any] struct {
	ctx     context.Context
	message *T
}

func (o *once[T]) recv() (m *T, err error) {
	if m, o.message = o.message, nil; m == nil {
		err = io.EOF
	}
	return m, err
}

type securing struct {
	wire.Barrier_SecureServer
	once[wire.Secured]
}

func (s *securing) Recv() (*wire.Secured, error) { return s.recv() }
func (s *securing) Context() context.Context     { return s.ctx }

type attending struct {
	wire.Barrier_AttendServer
	once[wire.Report]
}

func (a *attending) Recv() (*wire.Report, error) { return a.recv() }
func (a *attending) Context() context.Context    { return a.ctx }

func TestANodeCountsOnlyOnceItHasHeardOfItsTwinsTakeover(t *testing.T) {
	role := fleet.Role{Epoch: 1, Reign: 1, Nodes: []fleet.NodeName{"a"}}
	authority := store.Authority{Role: role, Takeovers: store.Takeovers{Ended: map[fleet.NodeName]int64{"a": 5}}}
	for _, ended := range []int64{0, 4, 5} {
		r, c := newRound(t.Context(), nil, slog.New(slog.DiscardHandler), authority, fleet.Marker{}), &Coordinator{}
		c.round.Store(r)
		_ = c.Secure(&securing{once: once[wire.Secured]{t.Context(), &wire.Secured{Node: "a", Reign: 1, Earliest: 1, Through: 20, Ended: ended}}})
		watermark, _ := r.holdings.judge(role.Nodes, 0, barrier.Order{})
		err := c.Attend(&attending{once: once[wire.Report]{t.Context(), &wire.Report{Node: "a", Ended: ended}}})
		if heard := ended == 5; (watermark == 20) != heard || problem.Has(err, problem.Unreachable) == heard {
			t.Errorf("with the record of revision %d, the watermark is %d, and the session ends with: %v", ended, watermark, err)
		}
	}
}
