package handoff

import (
	"context"
	"encoding/json"
	"net"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

var eastIsPrimary = fleet.Role{Primary: "east", Standby: "west", Nodes: []fleet.NodeName{"n0"}}

// cutOffCoordinator has not heard of the primary for a minute.
type cutOffCoordinator struct {
	wire.UnimplementedStatusServer
	roundTrip time.Duration
}

func (c cutOffCoordinator) Describe(context.Context, *wire.StatusRequest) (*wire.ProcessStatus, error) {
	time.Sleep(c.roundTrip)
	silence, err := json.Marshal(lease.Silence{Role: eastIsPrimary.Version(), Unanswered: time.Minute})
	return &wire.ProcessStatus{Silence: silence}, err
}

func plannerAt(t *testing.T, roundTrip time.Duration, primary string) Planner {
	return plannerBeside(t, cutOffCoordinator{roundTrip: roundTrip}, primary)
}

func plannerBeside(t *testing.T, coordinator wire.StatusServer, primary string) Planner {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	pgtest.Must(t, err)
	server := grpc.NewServer()
	wire.RegisterStatusServer(server, coordinator)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	cfg := &config.Config{Clusters: []config.Cluster{
		{Name: "east", Nodes: []config.Node{{Name: "n0", Servers: []config.Server{{Name: "east-n0", Conninfo: primary}}}}},
		{Name: "west", Coordinators: []config.Coordinator{{Endpoint: config.Endpoint{Address: listener.Addr().String()}}}},
	}}
	cfg.TLS.Disabled = true
	dialler, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	t.Cleanup(dialler.Close)
	return Planner{Config: cfg, Transport: dialler}
}

func TestASlowServerWithNoFenceStopsAFailoverThoughNoCoordinatorReachesIt(t *testing.T) {
	t.Parallel()
	released, ctx := pgtest.Start(t), t.Context()
	released.Exec(`CREATE TABLE payments ()`)
	for _, toCoordinator := range []time.Duration{0, 40 * time.Millisecond} {
		p := plannerAt(t, toCoordinator, released.Conninfo(pgserver.Superuser))
		pgtest.Eventually(t, "the coordinator says that it reaches nobody", func() bool { return p.askLookouts(ctx, eastIsPrimary)().Unanswered == time.Minute })
		p.lookouts = p.askLookouts(ctx, eastIsPrimary)
		// The server's first byte comes as late as after one lost packet.
		released.Signal(syscall.SIGSTOP)
		refusal := p.askForFences(ctx, eastIsPrimary)
		time.Sleep(time.Second)
		released.Signal(syscall.SIGCONT)
		if <-refusal == nil {
			t.Errorf("%v from a coordinator, a server that takes writes with no lease did not stop the failover", toCoordinator)
		}
	}
}
