package archiver

import (
	"context"
	"io"
	"log/slog"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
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

func TestAnOutboxKeepsOnlyWholeDepositsWithinItsBound(t *testing.T) {
	cfg := &config.Config{Deployment: "payments", StateDir: t.TempDir(), Archive: config.Archive{URL: "file:///nowhere", OutboxMiB: 1}}
	k := &keeper{Archiver: New(cfg, config.Server{Name: "east-n0-a", Node: "n0"}, nil, slog.Default())}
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
