package witness_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestASlowLeaderIsOustedAndNotDrawnBack(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	cfg, err := config.Load(lab.ConfigPath())
	pgtest.Must(t, err)
	west, err := cfg.EtcdMember("west")
	pgtest.Must(t, err)
	connections, err := transport.New(cfg, "operator")
	pgtest.Must(t, err)
	security, err := connections.EtcdCredentials(west)
	pgtest.Must(t, err)
	conn, err := grpc.NewClient("passthrough:///"+west.Client, grpc.WithTransportCredentials(security))
	pgtest.Must(t, err)
	defer conn.Close()
	westLeads := func() bool {
		status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
		pgtest.Must(t, err)
		return status.Leader == status.Header.MemberId
	}
	pgtest.Eventually(t, "the standby's site leads", westLeads)

	// In steps, so that the leader's heartbeats never stop for as long as an election takes.
	for rtt := 300 * time.Millisecond; rtt <= 3*time.Second; rtt += 300 * time.Millisecond {
		pgtest.Must(t, lab.Congest(ctx, rtt, 0, "west"))
		pgtest.Must(t, trial.Sleep(ctx, 300*time.Millisecond))
	}
	pgtest.Eventually(t, "another site leads", func() bool { return !westLeads() })
	pgtest.Eventually(t, "the primary takes writes", func() bool {
		writable, _ := trial.Ask[bool](ctx, lab.Leaders("east")[0].AdminConninfo, "SELECT writable FROM tidemark.state()")
		return writable
	})

	// With a quick link and a slow disk, the member answers the coordinator at once, and must still not lead.
	stalling, end := context.WithCancel(ctx)
	var stall sync.WaitGroup
	defer stall.Wait()
	defer end()
	pgtest.Must(t, lab.Kill(ctx, "coordinator:west"))
	stall.Go(func() {
		if err := lab.StallDisk(stalling, 900*time.Millisecond, "etcd:west"); err != nil {
			t.Error(err)
		}
	})
	pgtest.Must(t, lab.Mend(ctx))
	pgtest.Eventually(t, "a coordinator has declined to move the leader", func() bool {
		return strings.Contains(lab.LogTail("coordinator-west-c0", 1<<20)+lab.LogTail("coordinator-west-c1", 1<<20), "its leader stays elsewhere")
	})
}
