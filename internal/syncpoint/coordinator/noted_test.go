package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The round is driven on the test's goroutine, and what it gives to the publisher stays in its queue.
func TestAMarkerGoesToTheLedgerOnlyOnceTheNodesHaveStoredIt(t *testing.T) {
	role := fleet.Role{Epoch: 1, Reign: 1, Nodes: []fleet.NodeName{"a", "b"}}
	r := newRound(t.Context(), nil, slog.New(slog.DiscardHandler), store.Authority{Role: role}, fleet.Marker{})
	clock := time.Now()
	r.now = func() time.Time {
		clock = clock.Add(time.Millisecond)
		return clock
	}
	r.mostSecured = &highest{}
	join := func(node fleet.NodeName) *attendee {
		_, end := context.WithCancelCause(t.Context())
		a := &attendee{node: node, outbox: make(chan *wire.Directive, outboxSize), end: end, notes: true}
		r.join(a)
		if !a.welcomed {
			t.Fatalf("%s was not welcomed", node)
		}
		r.report(a, &wire.Report{Copied: true, Earliest: 10, Received: 10, Offer: 10})
		return a
	}
	seal := func(a *attendee) {
		r.report(a, &wire.Report{Copied: true, Earliest: 10, Received: 10, Offer: 10, Seals: []*wire.Seal{{U: 10}}})
	}
	asked := func(a *attendee) (m fleet.Marker) {
		for len(a.outbox) > 0 {
			if d := <-a.outbox; d.Proposal != nil {
				m = d.Proposal.Value()
			}
		}
		if m.Number != 1 {
			t.Fatalf("%s was asked to store %+v", a.node, m)
		}
		return m
	}
	note := func(a *attendee, m fleet.Marker, wantSent int) {
		t.Helper()
		hash := m.Hash()
		r.report(a, &wire.Report{Copied: true, Earliest: 10, Received: 10, Offer: 10, Noted: hash[:]})
		if len(r.proposals) != wantSent {
			t.Fatalf("%d markers have been sent, not %d", len(r.proposals), wantSent)
		}
	}

	a := join("a")
	b := join("b")
	seal(a)
	seal(b)
	first := asked(a)
	note(a, first, 0)

	t.Log("b leaves before it has stored the marker, which is taken back")
	r.leave(b)
	b = join("b")
	seal(b)
	second := asked(b)
	note(b, second, 0)
	note(a, first, 0)

	t.Log("a node that joins is not kept waiting by one that is slow to store it")
	b = join("b")
	seal(b)
	third := asked(b)
	note(b, third, 0)
	note(a, asked(a), 1)
	if sent := <-r.proposals; sent.Hash() != third.Hash() {
		t.Errorf("%+v was sent in place of %+v", sent, third)
	}
}
