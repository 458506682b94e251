package archiver

import (
	"context"
	"io"
	"log/slog"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

type fakePut struct {
	wire.Deposits_PutServer
	pieces []*wire.SegmentPiece
	reply  *wire.OutboxState
}

func (*fakePut) Context() context.Context { return context.Background() }

func (p *fakePut) Recv() (*wire.SegmentPiece, error) {
	if len(p.pieces) == 0 {
		return nil, io.EOF
	}
	piece := p.pieces[0]
	p.pieces = p.pieces[1:]
	return piece, nil
}

func (p *fakePut) SendAndClose(state *wire.OutboxState) error {
	p.reply = state
	return nil
}

// fakeLedger has the sync points through head, all at U 0, or fails.
type fakeLedger struct {
	Ledger
	head uint64
	err  error
}

func (l fakeLedger) Markers(_ context.Context, from uint64, _ int) ([]fleet.Marker, error) {
	if l.err != nil || from > l.head {
		return nil, l.err
	}
	return []fleet.Marker{{Number: from}}, nil
}

func newKeeper(t *testing.T, ledger Ledger) *keeper {
	cfg := &config.Config{Deployment: "payments", StateDir: t.TempDir(), Archive: config.Archive{URL: "file:///nowhere", OutboxMiB: 1}}
	return &keeper{Archiver: New(cfg, config.Server{Name: "east-n0-a", Node: "n0"}, ledger, slog.Default())}
}

func TestADepositMustEndAtAPublishedSyncPoint(t *testing.T) {
	for name, c := range map[string]struct {
		ledger fakeLedger
		to     uint64
		toU    int64
		taken  bool
	}{
		"at the head":     {fakeLedger{head: 5}, 5, 0, true},
		"beyond the head": {fakeLedger{head: 5}, 6, 0, false},
		"at another U":    {fakeLedger{head: 5}, 5, 1, false},
		"with etcd away":  {fakeLedger{err: io.ErrUnexpectedEOF}, 5, 0, true},
	} {
		stream := &fakePut{pieces: []*wire.SegmentPiece{{From: 1, To: c.to, ToU: c.toU, Size: 1}, {Data: []byte{0}}}}
		if err := newKeeper(t, c.ledger).Put(stream); (err == nil) != c.taken {
			t.Errorf("a segment that ends %s gave %v", name, err)
		}
	}
}

func TestAnOutboxKeepsOnlyWholeDepositsWithinItsBound(t *testing.T) {
	k := newKeeper(t, fakeLedger{head: 100})
	put := func(to uint64, announced, sent int64) (*wire.OutboxState, error) {
		stream := &fakePut{pieces: []*wire.SegmentPiece{{From: 1, To: to, Size: announced}, {Data: make([]byte, sent)}}}
		err := k.Put(stream)
		return stream.reply, err
	}
	for what, sent := range map[string]int64{"is cut short": 9, "runs over": 11} {
		if _, err := put(2, 10, sent); err == nil {
			t.Errorf("a segment that %s was taken", what)
		}
	}
	if _, err := put(1, 10, 10); !problem.Has(err, problem.Corrupt) {
		t.Errorf("a segment that leads nowhere gave %v", err)
	}
	if state, err := k.Look(t.Context(), &wire.LookRequest{}); err != nil || state.Through != 0 {
		t.Fatalf("after those the outbox has %v, %v", state, err)
	}
	const fit = 1 << 20 / leastCharge
	for n := uint64(1); n <= fit; n++ {
		if state, err := put(n+1, 10, 10); err != nil || state.Through != n+1 || state.Crowded != (n > fit/4*3) {
			t.Fatalf("segment %d gave %v, %v", n, state, err)
		}
	}
	if _, err := put(fit+2, 10, 10); !problem.Has(err, archive.NoOutbox) {
		t.Errorf("a full outbox gave %v", err)
	}
}
