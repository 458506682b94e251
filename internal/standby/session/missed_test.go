package session

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/witness"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestANodeThatCatchesUpFindsTheSyncPointsThatEtcdHasTrimmed(t *testing.T) {
	ctx := t.Context()
	var published []fleet.Marker
	var head fleet.Marker
	for u := range fleet.Timestamp(10) {
		head = head.Next(1, 100+u, 2, fleet.Digest{}, time.Now())
		head.Departs = u == 2
		published = append(published, head)
	}
	emptied, other := pgtest.Start(t), pgtest.Start(t)
	other.Exec(`SELECT tidemark.enrol('d', 'west', 'n1', 'standby', 1, 'shard_*', '{}')`)
	keeper := config.Server{Name: "west-n1", Cluster: "west", Node: "n1", Conninfo: other.Conninfo("postgres")}
	conn, err := database.Connect(ctx, keeper, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	pgtest.Must(t, history.SaveMarkers(ctx, conn, published))

	s := &session{head: head, conn: emptied.Connect("postgres")}
	s.Log = slog.New(slog.DiscardHandler)
	s.Config = &config.Config{Deployment: "d", Clusters: []config.Cluster{{Name: "west", Nodes: []config.Node{{Name: "n1", Servers: []config.Server{keeper}}}}}}
	role := fleet.Role{Primary: "east", Standby: "west", Epoch: 1, Reign: 1, Identity: fleet.NewIdentity(1, time.Now())}
	pgtest.Must(t, witness.WithScratch(ctx, func(endpoint string) error {
		s.Store, err = store.OpenScratch(s.Config, endpoint)
		pgtest.Must(t, err)
		defer s.Store.Close()
		s.role, err = s.Store.Install(ctx, 0, store.Contents{Role: role, Markers: published[6:]})
		pgtest.Must(t, err)
		s.role.CatchingUp = true
		s.Config.StateDir = t.TempDir()
		s.Receiver = &Receiver{keeper: second.NewKeeper(second.Env{Config: s.Config, Cluster: "west", Node: "n0"})}
		// The search has a time limit, which a busy machine may pass.
		pgtest.Eventually(t, "the node finds all ten, of which etcd has four", func() bool {
			missed, err := s.missedPoints(ctx, 99)
			return err == nil && slices.Equal(missed, published)
		})

		pgtest.Must(t, s.storeIfTrimmed(ctx, published))
		if last, err := history.LastMarker(ctx, s.conn); last != head.Number {
			t.Errorf("the node has stored markers up to %d, of ten: %v", last, err)
		}
		emptied.Exec(`DELETE FROM tidemark.markers`)

		// The only server that has the first six stops answering.
		s.Monitor, s.Config.Archive.URL = &Monitor{}, "file://"+t.TempDir()
		s.Config.Clusters[0].Nodes[0].Servers[0].Conninfo = "host=" + t.TempDir()
		for _, s.role.CatchingUp = range []bool{true, false} {
			if missed, err := s.missedPoints(ctx, 99); !problem.Has(err, archiver.Awaited) {
				t.Errorf("the node goes on with %d of ten sync points, unasked: %v", len(missed), err)
			}
		}
		if missed, err := s.missedPoints(ctx, published[6].U); err != nil || !slices.Equal(missed, published[7:]) {
			t.Errorf("etcd has all three that the node needs, and it finds %d: %v", len(missed), err)
		}
		return nil
	}))
}

func TestASalvageDoesNotEndAtAForksPointBecauseAServerIsSilent(t *testing.T) {
	ctx := t.Context()
	point := fleet.Marker{}.Next(1, 100, 1, fleet.Digest{}, time.Now())
	silent := config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: "host=" + t.TempDir()}
	s := &session{}
	s.Server, s.Monitor = silent, &Monitor{}
	s.Config = &config.Config{Deployment: "d", StateDir: t.TempDir(), Clusters: []config.Cluster{{Name: "west", Nodes: []config.Node{{Name: "n0", Servers: []config.Server{silent}}}}}}
	s.Config.Archive.URL = "file://" + t.TempDir()
	s.Receiver = &Receiver{keeper: second.NewKeeper(second.Env{Config: s.Config, Cluster: "west", Node: "n0"})}
	pgtest.Must(t, witness.WithScratch(ctx, func(endpoint string) (err error) {
		s.Store, err = store.OpenScratch(s.Config, endpoint)
		pgtest.Must(t, err)
		defer s.Store.Close()
		s.role, err = s.Store.Install(ctx, 0, store.Contents{
			Role:     fleet.Role{Primary: "east", Standby: "west", Epoch: 3, Reign: 3, Identity: fleet.NewIdentity(1, time.Now())},
			Handoffs: []fleet.Handoff{{Epoch: 1, Kind: fleet.Failover, To: "west", Point: point, Fork: 9, Timeline: []fleet.Entry{{Step: fleet.Done}}}},
		})
		pgtest.Must(t, err)
		if end, err := s.promotedAt(ctx, second.Sources{{Kept: second.Kept{Reign: 1, Starts: 50, Received: 200}}}); !problem.Has(err, archiver.Awaited) {
			t.Errorf("a spool leads beyond the point, and the salvage would end at sync point %d: %v", end.Number, err)
		}
		if end, err := s.promotedAt(ctx, nil); err != nil || end.Number != point.Number {
			t.Errorf("there is nothing more to salvage, and it gives sync point %d: %v", end.Number, err)
		}
		return nil
	}))
}
