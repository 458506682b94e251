package rejoin

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// A rebuild makes the epochs jump.
func TestADiskIsJudgedInTimeHoweverManyEpochsHavePassed(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1})
	cfg, err := config.Load(lab.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	etcd, err := store.Open(cfg, "", network)
	pgtest.Must(t, err)
	defer etcd.Close()
	ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
	defer cancel()
	// The disk is from before reign 1, in which only east has had a lease.
	var disk lease.Observation
	disk.Side = fleet.Standby
	for cluster, want := range map[fleet.ClusterName]bool{"east": true, "west": false} {
		f := &follower{Env: lease.Env{Store: etcd, Server: config.Server{Cluster: cluster, Node: "n0"}}, role: fleet.Role{Reign: 1 << 40}}
		if why, err := f.olderDisk(ctx, disk); err != nil || (why != "") != want {
			t.Errorf("of %s it says %q, %v", cluster, why, err)
		}
	}
}
