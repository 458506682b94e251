package witness

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// client stands in for the coordinator of a trio's configuration.
type client struct {
	*trio
	store *store.Store
	stop  func()
}

// withClient gives etcd an identity, and starts its client.
func withClient(r *trio) *client {
	r.write(store.IdentityKey("d"), `{"id":"first","since":1}`, 1)
	c := &client{trio: r}
	c.begin()
	return c
}

// begin starts a process on the client's disk.
func (c *client) begin() {
	network, err := transport.New(c.cfg, "coordinator")
	pgtest.Must(c, err)
	c.store = openStore(c.T, c.cfg, "coordinator")
	server := network.NewServer()
	ctx, cancel := context.WithCancel(c.Context())
	pgtest.Must(c, c.store.KeepReceipt(ctx, server, filepath.Join(c.cfg.StateDir, "coordinator"), slog.New(slog.DiscardHandler)))
	served := make(chan error, 1)
	go func() { served <- transport.Serve(ctx, server, c.cfg.Clusters[0].Coordinators[0].Address) }()
	c.stop = func() {
		cancel()
		<-served
		c.store.Close()
	}
}

// read has etcd confirm all that it has committed to the client.
func (c *client) read() {
	pgtest.Eventually(c, "etcd answers the client", func() bool {
		_, err := c.store.Head(c.Context())
		return err == nil
	})
}

func (c *client) awaitAnswer(member int, answer error) {
	pgtest.Eventually(c, fmt.Sprintf("member %d says: %v", member, answer), func() bool {
		for _, m := range c.store.Members(c.within(callPatience)) {
			if m.Name == c.cfg.Etcd[member].Name {
				return m.Says(answer)
			}
		}
		return false
	})
}

func TestAMemberWithAnOldDiskWaitsForWhatAClientHasSeen(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	c := withClient(r)
	rollBack := r.save(forgetful)
	r.put(forgetful, "first")
	r.stops[behind]()
	r.put(forgetful, "second")
	c.read()
	r.stops[knowing]()
	r.stops[forgetful]()
	rollBack()
	// The power fails everywhere, so only the client's disk knows.
	c.stop()
	c.begin()
	r.start(forgetful)
	r.start(behind)
	r.expectNoLoss()
}

// The member that restarts lacks the write, and the one that confirmed it is away.
func TestTheGateDoesNotStopAnHonestQuorum(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	c := withClient(r)
	r.stops[behind]()
	r.put(knowing, "second")
	c.read()
	r.stops[knowing]()
	r.start(behind)
	r.expect(behind, "second")

	// It may have voted for the one that is away, in any term that an election could have reached.
	reply, err := r.clients[behind].Put(t.Context(), "key", "third")
	pgtest.Must(t, err)
	if reply.Header.RaftTerm < termsToSpare {
		t.Errorf("it goes on in term %d", reply.Header.RaftTerm)
	}
	r.start(knowing)
	r.expect(knowing, "third")
}

// While the member waits for the silent agent, the client keeps showing it receipts that are later than its peers' answers.
func TestAMemberRejoinsABusyEtcdWhileAnAgentIsDown(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	c := withClient(r)
	r.stops[behind]()
	r.put(knowing, "second")
	ctx, stop := context.WithCancel(t.Context())
	var busy sync.WaitGroup
	defer busy.Wait()
	defer stop()
	busy.Go(func() {
		for supervise.Pause(ctx, 20*time.Millisecond) == nil {
			_, _ = r.clients[knowing].Put(ctx, "filler", "")
			_, _ = c.store.Head(ctx)
		}
	})
	r.cfg.Clusters[0].Nodes[0].Servers[0].Address = fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
	r.start(behind)
	r.expect(behind, "second")
}

func TestARestoredEtcdAnswersNothingUntilItHasItsDiskBack(t *testing.T) {
	t.Parallel()
	r := newSolo(t)
	c := withClient(r)
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	r.exchangeDisk(snapshot)
	r.put(0, "second")
	c.read()
	r.startFrom(snapshot)
	c.awaitAnswer(0, store.ErrWentBack)
	if _, err := c.store.Head(t.Context()); !problem.Has(err, database.StaleEtcd) {
		t.Fatalf("a read gave: %v", err)
	}
	r.startFrom(snapshot)
	r.expect(0, "second")
}

// The member is given another address for the client, as if a firewall let only the client's own calls through.
func TestAClientThatCannotBeReachedIsHeardAllTheSame(t *testing.T) {
	t.Parallel()
	r := newSolo(t)
	c := withClient(r)
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	r.exchangeDisk(snapshot)
	r.put(0, "second")
	c.read()
	c.store.WatchRole(t.Context()) // as every agent and coordinator does
	r.stops[0]()
	r.cfg.Clusters[0].Coordinators[0].Address = fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
	r.startFrom(snapshot)
	c.awaitAnswer(0, store.ErrWentBack)
}

// The client is away while the restored etcd starts. A rebuild then keeps the members, and gives them a new identity.
func TestReceiptsFromBeforeARebuildHoldNobodyBack(t *testing.T) {
	t.Parallel()
	r := newSolo(t)
	c := withClient(r)
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	r.exchangeDisk(snapshot)
	for range 3 { // each takes the term further than the restored etcd will go
		r.stops[0]()
		r.start(0)
		c.read()
	}
	c.stop()
	r.exchangeDisk(snapshot)
	r.write(store.IdentityKey("d"), `{"id":"second","since":2}`, 1)
	c.begin()
	c.read()
	r.stops[0]()
	r.start(0)
	r.expect(0, "restarted")
}

func TestOnlyAFoundingsOwnReceiptsCount(t *testing.T) {
	own, other := newFounding(founding{}, false), newFounding(founding{}, false)
	receipt := &wire.Receipt{Cluster: 1, Since: 2, Term: 3, Index: 4}
	receipt.Code = own.code(receipt)
	if !own.gave(receipt) || other.gave(receipt) || own.gave(nil) || own.gave(&wire.Receipt{}) {
		t.Error("a receipt counts in the wrong etcd")
	}
	for _, field := range []*uint64{&receipt.Cluster, &receipt.Since, &receipt.Term, &receipt.Index} {
		if *field++; own.gave(receipt) {
			t.Errorf("%v was altered, and counts", receipt)
		}
		*field--
	}
}

func TestWhatTheClientsHaveSeenIsWaitedForThoughItsHolderGivesUp(t *testing.T) {
	at := func(term, index uint64) answer { return answer{log: &wire.LogReply{Term: term, Index: index}} }
	l := newLag(position{2, 5}, map[string]answer{"long": at(2, 9), "short": at(2, 6)})
	l.seen = position{2, 7}
	if l.update(position{2, 5}, map[string]answer{"long": at(0, 0)}); !l.shuns("short") {
		t.Error("it deals with a peer that lacks a confirmed write")
	}
}
