package cli

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/operate/metrics"
	"github.com/tidemark-db/tidemark/internal/operate/probe"
	"github.com/tidemark-db/tidemark/internal/operate/stalls"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// showCoordinator gives a coordinator its Status service and its metrics. It must come before the coordinator runs, and that must
// wait until recalled is closed.
func (d *deployment) showCoordinator(ctx context.Context, group *errgroup.Group, server *grpc.Server, self config.Coordinator, c *coordinator.Coordinator,
	keeper *second.Keeper, automatic *handoff.Automatic, log *slog.Logger) (recalled <-chan struct{}) {
	var newest atomic.Pointer[wire.Marker]
	var service *probe.Service
	service = probe.New(d.transport, func(_ context.Context, status *wire.ProcessStatus) {
		status.Publishing, status.Point = c.Publishing(), newest.Load()
		status.SlowPoints, status.LatePoints = c.SlowPoints(), c.LatePoints()
		status.Silence, _ = json.Marshal(automatic.Leases.Silence()) // these hold only numbers and text
		status.AutomaticFailover, _ = json.Marshal(automatic.State())
		probe.DescribeTime(automatic.Clock, status)
		status.Secured = int64(c.Secured(service.Role().Reign))
		status.MostSecured = int64(c.MostSecured())
		status.SecondSpools = keeper.Describe()
		status.NodeKeys = identity.Generations(d.config)
	})
	service.StorePoints(filepath.Join(d.config.StateDir, self.Name, "points"), log)
	service.Register(server)
	pages := http.NewServeMux()
	observe := metrics.MountCoordinator(pages, d.sources(), self, service)
	c.OnPropose = service.NoteProposal
	recorder := stalls.NewRecorder(d.sources(), c.Now, func() (head fleet.Marker) {
		if service.Role().Standby == self.Cluster {
			head = service.Overheard()
		}
		return head
	}, log)
	c.OnTurn = recorder.Begin
	group.Go(func() error { return recorder.Run(ctx) })
	c.OnPublish = func(previous, m fleet.Marker) {
		recorder.Published(m)
		newest.Store(wire.NewMarker(m))
		observe(previous, m)
	}
	group.Go(func() error { return service.Run(ctx, d.store) })
	done := make(chan struct{})
	group.Go(func() error {
		service.RecallArchive(ctx, d.config)
		close(done)
		return service.KeepRecentPoints(ctx, d.store)
	})
	group.Go(func() error { return transport.ServeHTTP(ctx, pages, self.HTTP) })
	return done
}
