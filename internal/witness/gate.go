package witness

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Two members commit something that the third does not receive. One of the two goes down, and the other starts with a disk from before.
// To the two that are left this looks like an honest restart while a region is down, and with Raft alone they would go on without it.
//
// etcd's clients can tell the two apart, by their receipts. So a member that starts asks every agent and coordinator for its latest, and
// does not run etcd until its own log, or that of a peer which answers, reaches them all. It then votes only with peers that do (see lag).
// An honest quorum holds every committed entry, so this never stops one. model/members.pml checks both claims.
//
// The gate hears only those who are awake. A client that comes later finds out by itself that etcd has gone back (package stale).

// gate is what the clients have told one member that is starting.
type gate struct {
	config    *config.Config
	transport *transport.Transport
	log       *slog.Logger

	mu     sync.Mutex
	latest *wire.Receipt // nil until a client has shown one

	// shut is the member's answer to its clients while the gate holds it back.
	shut atomic.Pointer[error]
}

// seen is the position that the clients have proved to be committed.
func (g *gate) seen() position {
	g.mu.Lock()
	defer g.mu.Unlock()
	return position{g.latest.GetTerm(), g.latest.GetIndex()}
}

// hear takes a client's receipt, if this member's etcd gave it.
func (g *gate) hear(own founding, receipt *wire.Receipt) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if own.gave(receipt) && receipt.After(g.latest) {
		g.latest = receipt
	}
}

// survey asks the clients and the peers, for a member whose own log ends at end.
//
// A running etcd goes on committing, and its clients' receipts soon pass what the peers have answered. So a receipt is held against the
// logs only if it came before they were read.
func (g *gate) survey(ctx context.Context, others *peers, own founding, end position) lag {
	var clients sync.WaitGroup
	clients.Go(func() { g.ask(ctx, own) })
	l := newLag(end, others.survey(ctx, own))
	clients.Wait()
	seen := g.seen()
	if !l.reaches(seen) {
		l = newLag(end, others.survey(ctx, own))
	}
	l.seen = seen
	return l
}

// opens reports whether the member may run etcd, if its log stands to those of its peers as l says. whole says that all of them answered.
func (g *gate) opens(l lag, whole bool) bool {
	if l.reaches(l.seen) {
		g.shut.Store(nil)
		return true
	}
	refusal := store.ErrMemberBehind
	if whole {
		refusal = store.ErrWentBack
	}
	if before := g.shut.Swap(&refusal); before == nil || *before != refusal {
		g.log.Warn(status.Convert(refusal).Message(), "term", l.seen.term, "index", l.seen.index)
	}
	return false
}

// ask hears every agent and coordinator that answers in time. They may be starting too, as after a loss of power. One that cannot be
// reached from here is heard meanwhile all the same, since it sends its receipt with each request to etcd.
func (g *gate) ask(ctx context.Context, f founding) {
	if f.Token == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	if fresh, err := g.config.Reload(); err == nil { // a node may have been added
		g.config = fresh
	}
	var calls sync.WaitGroup
	for _, client := range identity.Processes(g.config) {
		if client.Role == identity.Etcd || client.Address == "" {
			continue
		}
		calls.Go(func() {
			conn, err := g.transport.Dial(client.Address)
			if err != nil {
				return
			}
			defer conn.Close()
			receipt, _ := wire.NewReceiptsClient(conn).Latest(ctx, &wire.LatestReceiptRequest{}, grpc.WaitForReady(true))
			g.hear(f, receipt)
		})
	}
	calls.Wait()
}

// termsToSpare is far more elections than can have been held while a member's disk was not being written.
const termsToSpare = 1000

// outvote moves a member that has started without a word from some peer into a term that no member has used.
//
// The member may have forgotten that it voted for that peer, in a term that no client has seen yet. It would then help an earlier leader to
// commit, and the peer would return and overwrite those entries. The clock makes the term a new one even if the member has also
// forgotten an earlier call of this. It costs an election, which a member that completes a quorum needs anyway.
func outvote(ctx context.Context, etcd *etcdserver.EtcdServer, l lag) error {
	longest, _ := l.goal()
	self := uint64(etcd.MemberID())
	term := max(max(l.own.term, longest.term)+termsToSpare, uint64(time.Now().UnixMilli()))
	// Raft takes on the term of any message, and this one asks nothing else of a follower that has no leader.
	return etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: &self, To: &self, Term: &term})
}
