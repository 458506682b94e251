package second

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// suspectAfter is the leader's silence after which a partner turns to the twin. The twin decides, so to be wrong costs only a call.
	suspectAfter = 150 * time.Millisecond
	// streamTimeout is how long a source that has frames may be silent.
	streamTimeout = 3 * time.Second
)

// ward is the second spool of another node. It is filled from that node's leader, or from the twin while the leader is silent.
type ward struct {
	*shelf
	env         Env
	reigns      *reignMemory
	mostSecured atomic.Int64 // the highest claim

	news     sync.Mutex
	tendedAt time.Time
	leader   fleet.ServerName
	offered  fleet.Timestamp // the leader's newest cut
	// word is the twin's for the newest cut, while the partner is standing in. It is nil otherwise.
	word *wire.Word
}

func (w *ward) tend(ctx context.Context, request *wire.TendRequest) error {
	need := Need{Needless: fleet.Timestamp(request.Needless), Grounded: fleet.Timestamp(request.Grounded), Restore: time.Duration(request.RestoreMs) * time.Millisecond}
	if err := w.trim(fleet.Epoch(request.Reign), fleet.Timestamp(request.Starts), need); err != nil {
		return err
	}
	w.news.Lock()
	w.tendedAt, w.leader, w.offered = time.Now(), fleet.ServerName(request.Server), fleet.Timestamp(request.Received)
	w.news.Unlock()

	ctx, cancel := context.WithTimeout(ctx, tendEvery)
	defer cancel()
	for ctx.Err() == nil {
		var synced <-chan struct{}
		if request.DurableBeyond != 0 {
			synced = w.frames.Synced()
		}
		changed, held := w.frames.Changed(), w.frames.Holding()
		if int64(held.Received) > request.Beyond || synced != nil && int64(held.Durable) > request.DurableBeyond {
			break
		}
		select {
		case <-changed:
		case <-synced:
		case <-ctx.Done():
		}
	}
	return nil
}

func (w *ward) silence() time.Duration {
	w.news.Lock()
	defer w.news.Unlock()
	return time.Since(w.tendedAt)
}

// source gives the leader and its newest cut. The name is empty while it is silent.
func (w *ward) source() (fleet.ServerName, fleet.Timestamp) {
	w.news.Lock()
	defer w.news.Unlock()
	if time.Since(w.tendedAt) > suspectAfter {
		return "", 0
	}
	return w.leader, w.offered
}

func (w *ward) describe() Kept {
	kept := w.kept()
	kept.StandingIn = w.twinsWord() != nil
	return kept
}

// fill runs one stream after another until ctx ends.
func (w *ward) fill(ctx context.Context, role fleet.Role) {
	for pause := time.Duration(0); supervise.Pause(ctx, pause) == nil; {
		leader, _ := w.source()
		kept := w.kept()
		var err error
		switch {
		case kept.Reign != role.Reign:
		case leader != "":
			err = until(ctx, func() bool { now, _ := w.source(); return now != leader },
				func(ctx context.Context) error { return w.follow(ctx, leader) })
		case kept.Grounded && role.Phase != fleet.Revoked:
			// A leader that is back first fetches what it has missed, and the stream goes on meanwhile.
			err = until(ctx, func() bool { _, offered := w.source(); return offered > w.frames.Holding().Received },
				func(ctx context.Context) error { return w.standIn(ctx, role) })
		}
		if pause = supervise.NextTick(tendEvery); errors.Is(err, errOvertaken) {
			pause = 0
		} else if err != nil {
			w.env.Log.Debug("a stream into a second spool has ended", "node", w.node, "error", err)
		}
	}
}

var errOvertaken = errors.New("another source is due")

// until runs work, and ends it with errOvertaken once a condition holds.
func until(ctx context.Context, over func() bool, work func(context.Context) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go supervise.Every(ctx, tendEvery, func(context.Context) error {
		if over() {
			end(errOvertaken)
		}
		return nil
	})
	return work(ctx)
}

// follow runs one stream from the leader.
func (w *ward) follow(ctx context.Context, leader fleet.ServerName) error {
	server, err := w.env.config().Server(leader)
	if err != nil {
		return err
	}
	if server.Node != w.node || server.Cluster != w.env.Cluster {
		return fmt.Errorf("%q is not a server of that node", leader)
	}
	conn, err := w.env.Transport.Dial(server.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	into := w.frames.Begin()
	stream, err := wire.NewSecondSpoolClient(conn).Read(ctx, &wire.ReadRequest{Node: string(w.node), Reign: uint64(into.Lineage.Reign), After: int64(into.From.U)})
	if err != nil {
		return spool.StreamError(ctx, string(leader), err)
	}
	return spool.Pour(ctx, string(leader), stream.Recv, func(ctx context.Context, frame *wire.Frame) error { return w.append(ctx, into, frame) })
}
