package witness

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const seatKey = "/tidemark/d/coordinators/east"

// newSolo starts an etcd of one member.
func newSolo(t *testing.T) *trio {
	r := &trio{T: t, cfg: newConfig(t)}
	r.cfg.TLS.Disabled = true
	r.cfg.Clusters[0].Coordinators[0].Address = fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
	r.cfg.Etcd = r.cfg.Etcd[:1]
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{r.cfg.Etcd[0].Client}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{transport.Reconnect()}})
	pgtest.Must(t, err)
	t.Cleanup(func() { client.Close() })
	r.clients[0] = client
	r.start(0)
	r.put(0, "first")
	return r
}

// exchangeDisk restarts the first member with the folder at a path, which then holds the one that the member had. If there is none
// at that path, it gets a copy.
func (r *trio) exchangeDisk(path string) {
	r.startFrom(path)
	r.put(0, "restarted")
}

// startFrom is exchangeDisk that does not wait for the member.
func (r *trio) startFrom(path string) {
	r.stops[0]()
	if _, err := os.Stat(path); err != nil {
		pgtest.Must(r, os.CopyFS(path, os.DirFS(r.dir(0))))
	}
	pgtest.Must(r, os.Rename(r.dir(0), path+".taken"))
	pgtest.Must(r, os.Rename(path, r.dir(0)))
	pgtest.Must(r, os.Rename(path+".taken", path))
	r.start(0)
}

// write stores a key a number of times, and gives the last revision.
func (r *trio) write(key, value string, times int) (revision int64) {
	for range times {
		pgtest.Eventually(r, "etcd has stored "+key, func() bool {
			reply, err := r.clients[0].Put(r.within(5*time.Second), key, value)
			if err == nil {
				revision = reply.Header.Revision
			}
			return err == nil
		})
	}
	return revision
}

func awaitValue[T any](t *testing.T, what string, values <-chan T, wanted func(T) bool) {
	t.Helper()
	pgtest.Eventually(t, what, func() bool {
		select {
		case value := <-values:
			return wanted(value)
		default:
			return false
		}
	})
}

func TestACoordinatorIsElectedInAnEtcdFromBeforeTheLastElection(t *testing.T) {
	t.Parallel()
	// A process that is cut off for a while finds that the restored etcd has passed the revision that it knew.
	for name, writesAfterRestore := range map[string]int{"at a lower revision": 0, "at a higher revision": 40} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newSolo(t)
			const leaderKey = "/tidemark/d/leaders/east/n0"
			r.write(leaderKey, `{"server":"earlier"}`, 1)
			snapshot := filepath.Join(t.TempDir(), "snapshot")
			r.exchangeDisk(snapshot)
			r.write("filler", "", writesAfterRestore)
			r.exchangeDisk(snapshot)

			r.write("filler", "", 20)
			r.write(leaderKey, `{"server":"later"}`, 1)
			r.write(seatKey, `{"name":"rival"}`, 1)
			s := openStore(t, r.cfg, "")
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			leaders := s.WatchLeader(ctx, "east", "n0")
			awaitValue(t, "the later leader is heard of", leaders, func(l store.Leader) bool { return l.Server == "later" })
			awaitValue(t, "the rival is heard of", s.WatchCoordinator(ctx, "east"), func(e store.Elected) bool { return e.Name == "rival" })
			elected := make(chan struct{}, 1)
			running.Go(func() {
				for ctx.Err() == nil && len(elected) == 0 {
					_ = s.Campaign(ctx, "east", "coordinator", func(context.Context, int64) error {
						elected <- struct{}{}
						return nil
					})
				}
			})

			r.exchangeDisk(snapshot)
			pgtest.Eventually(t, "a coordinator is elected", func() bool { return len(elected) > 0 })
			awaitValue(t, "the earlier leader is heard of again", leaders, func(l store.Leader) bool { return l.Server == "earlier" })
		})
	}
}

// A restored etcd can elect another coordinator at the very revision at which it had elected one that is now paused.
func TestATermGivesNoAuthorityToAnotherCoordinator(t *testing.T) {
	t.Parallel()
	r := newSolo(t)
	s := openStore(t, r.cfg, "")
	authority := store.Authority{Term: r.write(seatKey, `{"name":"elected"}`, 1)}
	pgtest.Eventually(t, "the role record is written", func() bool {
		var err error
		authority.Role, err = s.SwapRole(t.Context(), fleet.Role{Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: "west", Standby: "east"})
		return err == nil
	})
	publish := func(coordinator string) (err error) {
		authority.Coordinator = coordinator
		pgtest.Eventually(t, "etcd answers", func() bool {
			err = s.Append(t.Context(), authority, fleet.Marker{Number: 1})
			return !problem.Has(err, problem.Unreachable)
		})
		return err
	}
	if err := publish("paused"); !problem.Has(err, problem.Superseded) {
		t.Errorf("a coordinator that etcd does not name was answered with %v", err)
	}
	pgtest.Must(t, publish("elected"))
}
