package session

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The servers of one standby node are each other's peers. The leader asks each what its spool holds, and tells it what is final.
// Whoever holds less takes the rest from the other, which is the replica except just after a leader move or a loss of power.

const (
	compareEvery = 40 * time.Millisecond
	// firstCompareTimeout bounds how long a leader waits to hear from its peers before it turns to the twin. A peer that is
	// down must not hold up the stream.
	firstCompareTimeout = 200 * time.Millisecond
)

// compareWith keeps a peer's entry in r.peers up to date until ctx ends. It calls tried after each attempt.
func (r *Receiver) compareWith(ctx context.Context, peer config.Server, tried func()) error {
	return supervise.Retry(ctx, r.log, fmt.Sprintf("comparing spools with %s", peer.Name), func(ctx context.Context) error {
		conn, err := r.transport.Dial(peer.Address)
		if err != nil {
			return err
		}
		defer conn.Close()
		return supervise.Every(ctx, compareEvery, func(ctx context.Context) error {
			defer tried()
			return r.compare(ctx, wire.NewSpoolClient(conn), peer.Name)
		})
	})
}

func (r *Receiver) compare(ctx context.Context, client wire.SpoolClient, peer fleet.ServerName) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	r.mu.Lock()
	own := r.holding()
	r.mu.Unlock()
	theirs, err := client.Compare(ctx, own)
	if err != nil {
		return wire.FromStatus(err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers[peer] = spool.Holding{Lineage: spool.LineageOf(theirs.Lineage), Final: fleet.Timestamp(theirs.Final), Durable: fleet.Timestamp(theirs.Durable)}
	return nil
}

// holding is called with the lock held.
func (r *Receiver) holding() *wire.Holding {
	h := r.spool.Holding()
	return &wire.Holding{Server: string(r.server.Name), Lineage: spool.NewLineage(h.Lineage), Final: int64(h.Final), Durable: int64(h.Durable), Checked: r.checked}
}

// Compare implements wire.SpoolServer.
func (r *Receiver) Compare(ctx context.Context, caller *wire.Holding) (*wire.Holding, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	lineage := spool.LineageOf(caller.Lineage)
	current := lineage.Reign == r.reign || lineage.Reign == 0
	if caller.Checked && current && r.leader != "" && r.leader != r.server.Name && transport.IsFrom(ctx, r.leader) && fleet.ServerName(caller.Server) == r.leader {
		r.spool.Release(lineage, fleet.Position{U: fleet.Timestamp(caller.Final)})
		r.spool.CloseHoles()
	}
	return r.holding(), nil
}

// forgetPeer makes a peer count as holding nothing.
func (r *Receiver) forgetPeer(name fleet.ServerName) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers[name] = spool.Holding{}
}

// peerAhead finds the peer whose spool continues this one the furthest, and says how far. It gives 0 if none does.
func (r *Receiver) peerAhead(own spool.Holding) (name fleet.ServerName, durable fleet.Timestamp) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer, theirs := range r.peers {
		if own.Reign != 0 && theirs.Lineage == own.Lineage && theirs.Final <= own.Received && theirs.Durable > durable {
			name, durable = peer, theirs.Durable
		}
	}
	return name, durable
}

// secured is how far the node holds its changes durably: on this server, and on a replica's or a partner's machine too. Only the leader
// knows; elsewhere it is 0.
func (r *Receiver) secured(own spool.Holding) fleet.Timestamp {
	_, elsewhere := r.peerAhead(own)
	r.mu.Lock()
	defer r.mu.Unlock()
	seconds := r.standing()
	switch {
	case r.leader != r.server.Name || own.Reign != r.reign:
		return 0
	case r.paused:
		return own.Final
	case r.whyAlone(seconds) != "":
		return own.Durable
	}
	return max(own.Final, min(own.Durable, max(elsewhere, seconds.Secured())))
}

// securedTwice is the part of secured that would outlive this machine. Unlike that, it takes neither a sync point nor this disk for enough.
func (r *Receiver) securedTwice(own spool.Holding, secured fleet.Timestamp) fleet.Timestamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(secured, r.heldElsewhere(own))
}

// heldElsewhere is how far the node could be brought without this machine. It is called with the lock held.
func (r *Receiver) heldElsewhere(own spool.Holding) fleet.Timestamp {
	replicated := r.replicated(own)
	elsewhere := max(replicated, r.standing().Secured())
	for _, theirs := range r.peers {
		// A replica's agent frees what is final even while its server is down, and the rest is then of no use there.
		if theirs.Lineage == own.Lineage && replicated != 0 && theirs.Final <= replicated {
			elsewhere = max(elsewhere, theirs.Durable)
		}
	}
	return elsewhere
}

// whyAlone says why the leader's disk has to count by itself, or is empty. That is so for a node with no replica while a second spool would be
// of no use, or takes nothing. A partner's mere silence is no such reason. It is called with the lock held.
func (r *Receiver) whyAlone(seconds second.Standing) string {
	switch {
	case r.leader != r.server.Name || len(r.peers) > 0:
	case r.copies == nil:
		return "there is no archive"
	case seconds.Refused:
		return seconds.Trouble.Error()
	case len(seconds.Partners) > 0 && seconds.Secured() == 0:
		return "no base snapshot is known to lead to its second spool"
	}
	return ""
}

// securedAlone is whyAlone for status, given the most that the node has claimed. What was counted from one disk is still on one when the
// reason has passed, and a node's sync points may go on without its replica.
func (r *Receiver) securedAlone(own spool.Holding, claimed fleet.Timestamp) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	seconds, counted := r.standing(), max(own.Final, claimed)
	if why := r.whyAlone(seconds); why != "" || r.leader != r.server.Name || own.Reign != r.reign {
		return why
	}
	if counted <= max(own.Copy, r.alone, r.heldElsewhere(own)) || seconds.Secured() != 0 && seconds.Has(counted) {
		return ""
	}
	return "no replica or partner is known to have its newest commits"
}

// Relay implements wire.SpoolServer.
func (r *Receiver) Relay(open *wire.RelayOpen, stream wire.Spool_RelayServer) error {
	return r.spool.Relay(stream.Context(), spool.LineageOf(open.Lineage), fleet.Timestamp(open.After), spool.Numbered(stream.Send))
}

// mirror runs one stream from the leader's spool into a replica's. There is nothing to ask for until the leader has named a lineage.
func (r *Receiver) mirror(ctx context.Context, cfg *config.Config, role fleet.Role, leader fleet.ServerName) error {
	for r.spool.Holding().Reign == 0 {
		if err := supervise.Pause(ctx, compareEvery); err != nil {
			return err
		}
	}
	return r.receiveFromPeer(ctx, cfg, role, leader, endOfTime)
}

// receiveFromPeer runs one stream from a peer's spool, until it has brought a cut. Unless that is the end of time, the peer has said
// that it holds the cut, and so must not be silent.
func (r *Receiver) receiveFromPeer(ctx context.Context, cfg *config.Config, role fleet.Role, name fleet.ServerName, through fleet.Timestamp) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	peer, err := cfg.Server(name)
	if err != nil {
		return err
	}
	conn, err := r.transport.Dial(peer.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	r.mu.Lock()
	into := r.spool.Begin()
	leads := r.leader == r.server.Name
	knowsStart := r.knowsStart(into)
	var filter []byte
	if leads {
		filter = word.HashFilter(r.overlap)
	}
	r.mu.Unlock()
	if leads && !knowsStart {
		return nil // a stream that lacks commits could not be told from a true one before a session has said where to start
	}
	stream, err := wire.NewSpoolClient(conn).Relay(ctx, &wire.RelayOpen{Lineage: spool.NewLineage(into.Lineage), After: int64(into.From.U)})
	if err != nil {
		return spool.StreamError(ctx, string(name), err)
	}
	relayed := word.Relayed{
		Checker: word.Checker{Keys: r.transport.Keyring(), Role: role, Node: r.server.Node}, At: into.From, CopiedAt: into.Lineage.Copy, Filter: filter,
	}
	return r.pour(ctx, string(name), into, func() (*wire.Frame, error) {
		if r.spool.Holding().Received >= through {
			return nil, spool.ErrEnough
		}
		silence.Stop()
		if through != endOfTime {
			silence.Reset(silenceTimeout)
			defer silence.Stop()
		}
		frame, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		return frame, relayed.Admit(frame)
	})
}
