package gossip

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// After a failover, or a loss of power in the region, all clocks are new, and a node may well stay away. The others would wait for it
// with each commit. But a node that has no lease commits nothing, so the roll call can do without it. When its server starts again,
// it is that one which waits.

const lookForAbsentEvery = time.Second

// ExcuseAbsent runs beside Run until ctx ends. While a roll call lasts, it asks for the nodes whose leases have run out.
func (s *Service) ExcuseAbsent(ctx context.Context, withoutLease func(context.Context) ([]fleet.NodeName, error)) error {
	for {
		if err := supervise.Pause(ctx, lookForAbsentEvery); err != nil {
			return err
		}
		if !s.callsRoll() {
			continue
		}
		// If our own is among them, etcd or the link to it may be at fault, and all will be back at once.
		if absent, err := withoutLease(ctx); err == nil && !slices.Contains(absent, s.server.Node) {
			s.excuse(absent)
		}
	}
}

func (s *Service) callsRoll() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.roll.done
}

func (s *Service) excuse(absent []fleet.NodeName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.roll.present) == 0 || s.roll.adrift {
		return
	}
	for _, node := range absent {
		s.roll.hear(&wire.ClockReading{Present: []string{string(node)}})
	}
}
