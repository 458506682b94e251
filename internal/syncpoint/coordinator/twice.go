package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
)

// twiceEvery bounds how often the second watermark is written to etcd while no client waits for it. A tidemark.max_loss of
// some seconds needs it even then.
const twiceEvery = 200 * time.Millisecond

// twice gives how far every node's commits would outlive the machine of its leader. All that a partner holds in a leader's place does.
func (h *holdings) twice(nodes []fleet.NodeName, order barrier.Order) fleet.Timestamp {
	h.mu.Lock()
	defer h.mu.Unlock()
	var least fleet.Timestamp
	sound := make([]fleet.Runs, len(nodes))
	for i, node := range nodes {
		held := h.byNode[node].Twice
		sound[i] = h.byNode[node].Sound
		for stream, s := range h.byPartner {
			if s.node == node && stream > h.withdrawn[node] {
				held, sound[i] = max(held, s.through), slices.Concat(sound[i], s.sound)
			}
		}
		if i == 0 || held < least {
			least = held
		}
	}
	return order.Highest(sound, 0, least)
}

// keepSecuredTwice stores that until ctx ends. While clients wait it does so at every report, and behind writes that are still on their way.
func (r *round) keepSecuredTwice(ctx context.Context) {
	var sent fleet.Timestamp
	landed, flights := make(chan error, maxRaises), 0
	for tick := time.Tick(twiceEvery); ; {
		var reported <-chan struct{}
		if r.store.Awaited() {
			reported = r.holdings.news()
		}
		for ; len(landed) > 0; flights-- {
			if <-landed != nil {
				sent = 0
			}
		}
		if through := r.holdings.twice(r.authority.Role.Nodes, barrier.OrderOf(r.authority.Role, 0)); through > sent && flights < maxRaises {
			sent = through
			flights++
			go func() { landed <- r.store.SecureTwice(ctx, r.authority, through) }()
		}
		select {
		case <-ctx.Done():
			return
		case <-reported:
		case <-tick:
		}
	}
}
