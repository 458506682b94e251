package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// holdings is what the nodes have said that they hold. It is apart from the barrier, because a node goes on receiving while it
// has no session.
type holdings struct {
	// writing is held from the moment that the holdings are judged until it is settled which record the write must find in etcd.
	writing sync.Mutex

	mu     sync.Mutex
	byNode map[fleet.NodeName]barrier.Secured
	// byPartner has the reports of the partners that stand in, by the number of their stream, for as long as that lasts.
	byPartner map[uint64]standIn
	// withdrawn has, for each node that has withdrawn, the number of the newest stream of reports at that time.
	withdrawn map[fleet.NodeName]uint64
	reported  chan struct{} // see news
}

// news gives a channel that is closed at the next report.
func (h *holdings) news() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.reported == nil {
		h.reported = make(chan struct{})
	}
	return h.reported
}

// announce is called with the lock held.
func (h *holdings) announce() {
	if h.reported != nil {
		close(h.reported)
		h.reported = nil
	}
}

// set is false if the node has withdrawn since the stream began, so that the report may be older than the withdrawal.
func (h *holdings) set(node fleet.NodeName, stream uint64, held barrier.Secured) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if stream <= h.withdrawn[node] {
		return false
	}
	if h.byNode == nil {
		h.byNode = map[fleet.NodeName]barrier.Secured{}
	}
	h.byNode[node] = held
	h.announce()
	return true
}

type standIn struct {
	node    fleet.NodeName
	through fleet.Timestamp
	sound   fleet.Runs
}

// setStandIn is set for a partner.
func (h *holdings) setStandIn(stream uint64, report standIn) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byPartner == nil {
		h.byPartner = map[uint64]standIn{}
	}
	h.byPartner[stream] = report
	h.announce()
	return stream > h.withdrawn[report.node]
}

func (h *holdings) endStandIn(stream uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.byPartner, stream)
}

// forget makes a node hold nothing, whatever the streams up to a number still bring.
func (h *holdings) forget(node fleet.NodeName, newestStream uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.withdrawn == nil {
		h.withdrawn = map[fleet.NodeName]uint64{}
	}
	h.withdrawn[node] = newestStream
	delete(h.byNode, node)
}

// withdraw returns once the watermark in etcd can no longer rise on the strength of what a node has reported so far.
func (r *round) withdraw(ctx context.Context, node fleet.NodeName, newestStream uint64) error {
	r.holdings.forget(node, newestStream)
	if r.authority.Role.CatchingUp {
		return nil // the watermark is frozen
	}
	r.holdings.writing.Lock()
	defer r.holdings.writing.Unlock()
	return r.store.VoidSecuring(ctx, r.authority)
}

// judge gives the watermark that the nodes' reports come to, and whether some node can no longer apply up to the stored one.
func (h *holdings) judge(nodes []fleet.NodeName, stored fleet.Timestamp, order barrier.Order) (watermark fleet.Timestamp, stranded bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	// A partner knows nothing of the node's tables, so the node's own earliest target stands.
	held := map[fleet.NodeName]barrier.Secured{}
	maps.Copy(held, h.byNode)
	for stream, s := range h.byPartner {
		if stream > h.withdrawn[s.node] {
			held[s.node] = barrier.Secured{Earliest: held[s.node].Earliest, Through: max(held[s.node].Through, s.through),
				Sound: slices.Concat(held[s.node].Sound, s.sound)}
		}
	}
	watermark = barrier.Watermark(nodes, held, order)
	return watermark, slices.ContainsFunc(nodes, func(node fleet.NodeName) bool { return h.byNode[node].Earliest > max(stored, watermark) })
}

// Secure implements wire.BarrierServer.
func (c *Coordinator) Secure(stream wire.Barrier_SecureServer) error {
	number := c.securedStreams.Add(1)
	var allowed *wire.Secured // the last report whose caller was checked
	var words *word.Checker
	var r *round
	defer func() {
		if r != nil {
			r.holdings.endStandIn(number)
		}
	}()
	for {
		report, err := stream.Recv()
		if err != nil {
			return err
		}
		node := fleet.NodeName(report.Node)
		known := allowed != nil && allowed.Node == report.Node && allowed.StandsIn == report.StandsIn
		if !known && !report.StandsIn {
			if err := transport.RequireAgentOf(stream.Context(), node); err != nil {
				return err
			}
		}
		// The caller repeats itself, so a report that comes between two rounds can be dropped.
		if r = c.round.Load(); r == nil || r.authority.Role.Reign != fleet.Epoch(report.Reign) || !slices.Contains(r.authority.Role.Nodes, node) ||
			report.Ended != r.authority.Takeovers.Ended[node] {
			continue
		}
		if role := r.authority.Role; !known && report.StandsIn {
			if c.Config == nil || !partner.IsFromKeeper(stream.Context(), c.Config, role, role.Standby, node) {
				return problem.New(problem.Forbidden, "cannot let the caller report for node %q: it is not one of its partners", node).
					WithHint("Give every process the same configuration.")
			}
			words = &word.Checker{Keys: c.Keys, Role: role, Node: node}
		}
		allowed = report

		var counted bool
		if through := fleet.Timestamp(report.Through); !report.StandsIn {
			counted = r.holdings.set(node, number, barrier.Secured{Earliest: fleet.Timestamp(report.Earliest), Through: through, Twice: fleet.Timestamp(report.Twice),
				Sound: fleet.DecodeRuns(report.Sound)})
		} else if err := words.Require(through, report.Word); err != nil {
			return err
		} else {
			counted = r.holdings.setStandIn(number, standIn{node, through, fleet.DecodeRuns(report.Sound)})
		}
		if !counted {
			return stream.SendAndClose(&wire.SecureReply{}) // the caller opens another
		}
	}
}

// highest is a timestamp that only rises. It is safe for concurrent use.
type highest struct{ value atomic.Int64 }

func (h *highest) get() fleet.Timestamp { return fleet.Timestamp(h.value.Load()) }

func (h *highest) raise(to fleet.Timestamp) {
	for was := h.get(); was < to && !h.value.CompareAndSwap(int64(was), int64(to)); {
		was = h.get()
	}
}

// MostSecured is the highest watermark or sync point that this process has sent to etcd, whatever became of it.
func (c *Coordinator) MostSecured() fleet.Timestamp { return c.mostSecured.get() }

// Secured is the watermark that this coordinator last saw in etcd in a reign, or 0.
func (c *Coordinator) Secured(reign fleet.Epoch) fleet.Timestamp {
	r := c.last.Load()
	if r == nil || r.authority.Role.Reign != reign {
		return 0
	}
	return fleet.Timestamp(r.secured.Load())
}
