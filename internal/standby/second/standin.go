package second

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/primary/ship"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// standIn receives from the twin in the leader's place, and tells the coordinator what that secures.
func (w *ward) standIn(ctx context.Context, role fleet.Role) error {
	if w.reigns.isOver(role) {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	return supervise.Follow(ctx, w.env.Store.WatchLeader(ctx, role.Primary, w.node), func(ctx context.Context, twin store.Leader) error {
		return w.receive(ctx, role, twin.Server)
	})
}

func (w *ward) receive(ctx context.Context, role fleet.Role, twin fleet.ServerName) error {
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	silence := time.AfterFunc(streamTimeout, func() { end(errors.New("the twin is silent")) })
	defer silence.Stop()

	cfg := w.env.config()
	server, err := cfg.Server(twin)
	if err != nil {
		return err
	}
	into := w.frames.Begin()
	if into.From.Resume == 0 {
		return errors.New("the spool has no cut that says where the twin's log goes on")
	}
	into.Pieces.Room = min(into.Pieces.Room, int64(cfg.Agent.SpoolMiB)<<20/2) // they must also fit the node's own spool
	conn, err := w.env.Transport.Dial(server.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := wire.NewReliefClient(conn).StandIn(ctx)
	if err != nil {
		return spool.StreamError(ctx, "the twin", err)
	}
	// A failed send shows its reason at the next receive.
	_ = stream.Send(&wire.ShipRequest{Request: &wire.ShipRequest_Open{Open: &wire.ShipOpen{
		Twin: &wire.Twin{Deployment: cfg.Deployment, Cluster: string(role.Primary), Node: string(w.node), Reign: uint64(role.Reign)},
		From: wire.NewPosition(into.From), Pieces: into.Pieces,
	}}})
	beside.Go(func() {
		_ = supervise.Every(ctx, ship.AttendEvery, func(context.Context) error { return stream.Send(&wire.ShipRequest{}) })
	})
	beside.Go(func() {
		changes := func() (here, elsewhere <-chan struct{}) { return w.frames.Synced(), nil }
		_ = coordinator.Reporter{Config: cfg, Store: w.env.Store, Transport: w.env.Transport, Log: w.env.Log, Changes: changes}.Run(ctx, role, w.claim)
	})

	defer w.noteWord(nil)
	return spool.Pour(ctx, "the twin", func() (*wire.Frame, error) {
		silence.Reset(streamTimeout)
		defer silence.Stop()
		return stream.Recv()
	}, func(ctx context.Context, frame *wire.Frame) error {
		if len(frame.Cuts) > 0 {
			w.noteWord(cmp.Or(frame.Word, &wire.Word{Through: int64(frame.LastCut())})) // there is none without TLS
		}
		return w.append(ctx, into, frame)
	})
}

func (w *ward) noteWord(word *wire.Word) {
	w.news.Lock()
	defer w.news.Unlock()
	if w.word == nil && word != nil {
		w.env.Log.Warn("receiving in place of a node whose leader is silent", "node", w.node)
	}
	w.word = word
}

func (w *ward) twinsWord() *wire.Word {
	w.news.Lock()
	defer w.news.Unlock()
	return w.word
}

// claim secures nothing before the twin has let the partner stand in, since only the twin knows that the node is not being copied.
func (w *ward) claim() *wire.Secured {
	report := &wire.Secured{Node: string(w.node), StandsIn: true, Ended: w.frames.Ended(), Word: w.twinsWord()}
	if kept := w.kept(); kept.Grounded {
		report.Through = min(int64(kept.Durable), report.Word.GetThrough())
		report.Sound = w.frames.Sound(w.frames.Holding().Final).Encode()
	}
	w.mostSecured.Store(max(w.mostSecured.Load(), report.Through))
	return report
}
