package witness

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const knowing, forgetful, behind = 0, 1, 2

// trio is three members in this process, and a client of each.
type trio struct {
	*testing.T
	cfg     *config.Config
	stops   [3]func()
	clients [3]*clientv3.Client
}

// newTrio starts the knowing member last, because etcd shows only the last one's state of Raft.
func newTrio(t *testing.T) *trio {
	r := &trio{T: t, cfg: newConfig(t)}
	r.cfg.TLS.Disabled = true
	r.cfg.Clusters[0].Coordinators[0].Address = fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
	for i, member := range r.cfg.Etcd {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.Client}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{transport.Reconnect()}})
		pgtest.Must(t, err)
		t.Cleanup(func() { client.Close() })
		r.clients[i] = client
		r.start(i)
	}
	for i := range r.clients {
		r.put(i, "first")
	}
	r.stops[knowing]()
	r.start(knowing)
	r.put(knowing, "first")
	return r
}

func (r *trio) dir(i int) string { return filepath.Join(r.cfg.StateDir, r.cfg.Etcd[i].Name, "etcd") }

func (r *trio) background(i int, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			r.Error(problem.Render(err))
		}
	})
	r.Cleanup(running.Wait)
	r.stops[i] = func() { cancel(); running.Wait() }
}

func (r *trio) start(i int) {
	member := r.cfg.Etcd[i]
	r.background(i, func(ctx context.Context) error { return Run(ctx, r.cfg, member, false, slog.New(slog.DiscardHandler)) })
}

// startSlowly gives a member that answers its peers, but has not got as far as running etcd.
func (r *trio) startSlowly(i int) {
	disk, err := loadPulses(r.dir(i))
	pgtest.Must(r, err)
	lobby := grpc.NewServer()
	wire.RegisterWitnessServer(lobby, service{config: r.cfg, pulses: disk, dir: r.dir(i), outdated: new(atomic.Bool)})
	r.background(i, func(ctx context.Context) error { return transport.Serve(ctx, lobby, r.cfg.Etcd[i].ListenClient) })
}

func (r *trio) within(patience time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	r.Cleanup(cancel)
	return ctx
}

func (r *trio) put(through int, value string) {
	pgtest.Eventually(r, "etcd has stored "+value, func() bool {
		_, err := r.clients[through].Put(r.within(2*time.Second), "key", value)
		return err == nil
	})
}

// expect fails at the first answer that is wrong.
func (r *trio) expect(through int, value string) {
	pgtest.Eventually(r, "etcd answers", func() bool { return r.answers(through, value) })
}

func (r *trio) answers(through int, value string) bool {
	reply, err := r.clients[through].Get(r.within(time.Second), "key")
	if err == nil && string(reply.Kvs[0].Value) != value {
		r.Fatalf("etcd has %q, and had confirmed %q", reply.Kvs[0].Value, value)
	}
	return err == nil
}

// save gives a function that puts back etcd's files but not the count, like a disk that has lost only its last moment.
func (r *trio) save(i int) (rollBack func()) {
	files, saved := filepath.Join(r.dir(i), "member"), filepath.Join(r.TempDir(), "member")
	r.stops[i]()
	pgtest.Must(r, exec.Command("cp", "-a", files, saved).Run())
	r.start(i)
	return func() {
		pgtest.Must(r, os.RemoveAll(files))
		pgtest.Must(r, os.Rename(saved, files))
	}
}

// forget leaves all three stopped, and a confirmed write on the knowing member's disk alone.
func (r *trio) forget() {
	rollBack := r.save(forgetful)
	r.put(forgetful, "first")
	r.stops[behind]()
	r.put(forgetful, "second")
	r.stops[knowing]()
	r.stops[forgetful]()
	rollBack()
}

// expectNoLoss gives the two that lack the write the time of several elections, and then starts the third.
func (r *trio) expectNoLoss() {
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		r.answers(behind, "second")
	}
	r.stops[knowing]()
	r.start(knowing)
	for i := range r.clients {
		r.expect(i, "second")
	}
	r.stops[knowing]() // the other two deal with each other again
	r.put(forgetful, "third")
}

func TestAMemberThatLostItsLastMomentDoesNotOutvoteThePeerThatHasIt(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.forget()
	r.startSlowly(knowing)
	r.start(forgetful)
	r.start(behind)
	r.expectNoLoss()
}

func TestAMemberThatWaitsForAllIsSafeThoughThatPeerIsAway(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.forget()
	r.cfg.Etcd[forgetful].WaitForAll = true
	r.start(forgetful)
	r.start(behind)
	r.expectNoLoss()
}

// Raft would panic at the leader's first heartbeat. This test is not parallel, since the leader must be the last to start.
func TestAMemberThatLacksWhatItsLeaderRemembersIsReplaced(t *testing.T) {
	r := newTrio(t)
	rollBack := r.save(forgetful)
	r.put(forgetful, "first")
	r.stops[knowing]()
	r.start(knowing)
	pgtest.Eventually(t, "the knowing member leads", func() bool {
		own, err := r.clients[knowing].Status(r.within(time.Second), r.cfg.Etcd[knowing].Client)
		if err != nil {
			return false
		}
		for _, other := range r.clients {
			_, _ = other.MoveLeader(r.within(time.Second), own.Header.MemberId) // only the leader can
		}
		return own.Leader == own.Header.MemberId
	})
	r.put(forgetful, "second")
	r.stops[forgetful]()
	rollBack()
	r.start(forgetful)
	r.expect(forgetful, "second")
	r.stops[knowing]()
	r.put(forgetful, "third")
}

func TestWhomALaggingMemberShuns(t *testing.T) {
	at := func(term, index uint64) answer { return answer{log: &wire.LogReply{Term: term, Index: index}} }
	l := newLag(position{2, 5}, map[string]answer{"long": at(2, 9), "short": at(2, 7), "stale": at(1, 20), "plain": {}})
	expect := func(story string, want map[string]bool) {
		for _, peer := range []string{"long", "short", "stale", "plain", "silent"} {
			if l.shuns(peer) != want[peer] {
				t.Errorf("%s: shuns %s: %t", story, peer, !want[peer])
			}
		}
	}
	expect("at the start", map[string]bool{"short": true, "stale": true, "silent": true})
	l.update(position{2, 8}, map[string]answer{"stale": at(3, 8)})
	expect("one has caught up, and the longest is silent", map[string]bool{"short": true, "silent": true})
	l.update(position{2, 8}, map[string]answer{"long": at(0, 0)})
	expect("the longest was on an old disk", nil)
}

func FuzzReadLogEnd(f *testing.F) {
	f.Add([]byte("\x04\x00\x00\x00\x00\x00\x00\x84\x08\x04\x10\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, text []byte) {
		dir := t.TempDir()
		pgtest.Must(t, os.MkdirAll(filepath.Join(dir, "member", "wal"), 0o700))
		pgtest.Must(t, os.WriteFile(filepath.Join(dir, "member", "wal", "0-0.wal"), text, 0o600))
		_, _ = readLogEnd(dir)
	})
}
