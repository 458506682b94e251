package coordinator

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// claimEvery is how often a Reporter looks whether it has something new to tell, while no client waits for that.
	claimEvery = 40 * time.Millisecond
	// repeatEvery is how often it tells the same again, because only a send shows that the stream has ended.
	repeatEvery = 250 * time.Millisecond
)

// Reporter is the caller of Secure: a node's leader, or the partner that stands in for it.
type Reporter struct {
	Config    *config.Config
	Store     *store.Store
	Transport *transport.Transport
	Log       *slog.Logger
	// Changes gives channels that are closed when the claim may have risen. Either may be nil.
	Changes func() (here, elsewhere <-chan struct{})
}

// Run keeps the elected coordinator told how far a node's changes are held durably, until ctx ends.
func (r Reporter) Run(ctx context.Context, role fleet.Role, claim func() *wire.Secured) error {
	return supervise.Follow(ctx, r.Store.WatchCoordinator(ctx, role.Standby), func(ctx context.Context, elected store.Elected) error {
		if elected.Term == 0 {
			return nil
		}
		return supervise.Retry(ctx, r.Log, "reporting what is secured", func(ctx context.Context) error { return r.report(ctx, role, elected.Name, claim) })
	})
}

func (r Reporter) report(ctx context.Context, role fleet.Role, to string, claim func() *wire.Secured) error {
	coordinator, err := r.Config.Coordinator(to)
	if err != nil {
		return err
	}
	conn, err := r.Transport.Dial(coordinator.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := wire.NewBarrierClient(conn).Secure(ctx)
	if err != nil {
		return wire.FromStatus(err)
	}
	sent, sentAt := &wire.Secured{}, time.Time{}
	for {
		var here, elsewhere <-chan struct{}
		if r.Store.Awaited() {
			here, elsewhere = r.Changes()
		}
		if report := claim(); report.Through != sent.Through || report.Twice != sent.Twice || !bytes.Equal(report.Sound, sent.Sound) || time.Since(sentAt) >= repeatEvery {
			sent, sentAt, report.Reign = report, time.Now(), uint64(role.Reign)
			if stream.Send(report) != nil {
				break
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-here:
		case <-elsewhere:
		case <-time.After(supervise.NextTick(claimEvery)):
		}
	}
	if _, err := stream.CloseAndRecv(); err != nil {
		return wire.FromStatus(err)
	}
	return errors.New("the node has withdrawn since this stream began")
}
