package witness

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func (r *trio) clusterID(through int) uint64 {
	r.put(through, "first")
	reply, err := r.clients[through].Get(r.within(pgtest.Patience), "key")
	pgtest.Must(r, err)
	return reply.Header.ClusterId
}

func (r *trio) found(i int) error {
	_, err := wire.NewWitnessClient(r.clients[i].ActiveConnection()).Found(r.within(5*time.Second), &wire.FoundRequest{})
	return wire.FromStatus(err)
}

func TestAnEtcdThatIsMadeAnewIsAnotherCluster(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	first := r.clusterID(0)
	for i := range r.stops {
		r.stops[i]()
	}
	kept := filepath.Join(t.TempDir(), "etcd")
	pgtest.Must(t, os.Rename(r.dir(2), kept))
	for i := range r.stops {
		pgtest.Must(t, os.RemoveAll(r.dir(i)))
	}
	time.Sleep(time.Second) // foundings are dated to the second
	for i := range r.stops {
		r.start(i)
	}
	second := r.clusterID(0)
	if second == first {
		t.Fatalf("the new etcd has the id of the old one, %x", first)
	}

	// A member that returns with the data of the first joins the second.
	r.put(2, "second")
	r.stops[2]()
	pgtest.Must(t, os.RemoveAll(r.dir(2)))
	pgtest.Must(t, os.Rename(kept, r.dir(2)))
	r.start(2)
	r.expect(2, "second")
}

func TestTheOldMajorityJoinsAnEtcdThatOneMemberWasForcedToFound(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	const survivor = 1
	old := r.clusterID(survivor)
	if err := r.found(survivor); !problem.Has(err, problem.Refused) {
		t.Fatalf("a member with a quorum answered the order to found a new etcd with: %v", err)
	}
	r.stops[0]()
	r.stops[2]()
	pgtest.Eventually(t, "the survivor takes the order", func() bool { return r.found(survivor) == nil })
	if r.clusterID(survivor) == old {
		t.Fatal("the new etcd has the id of the old one")
	}
	r.put(survivor, "second")

	// The other two have a quorum of the old one while the survivor is away.
	r.stops[survivor]()
	r.start(0)
	r.start(2)
	r.expect(0, "first")
	r.start(survivor)
	r.expect(survivor, "second")
	for _, i := range []int{0, 2} {
		pgtest.Eventually(t, "an old member has joined", func() bool {
			reply, err := r.clients[i].Get(r.within(time.Second), "key")
			return err == nil && string(reply.Kvs[0].Value) == "second"
		})
	}
	r.stops[survivor]()
	r.put(0, "third")
}

func TestAFoundingIsDatedAfterTheEtcdThatItReplaces(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.put(0, "first")
	r.stops[1]()
	r.stops[2]()
	// To this member, whose clock is an hour behind, the operator's date lies in the future.
	after := time.Now().Add(time.Hour).Unix()
	member := wire.NewWitnessClient(r.clients[0].ActiveConnection())
	pgtest.Eventually(t, "the member takes the order", func() bool {
		_, err := member.Found(r.within(5*time.Second), &wire.FoundRequest{After: after})
		return err == nil
	})
	pgtest.Eventually(t, "it tells the others of a later founding", func() bool {
		reply, _ := member.Pulse(r.within(5*time.Second), &wire.PulseRequest{Member: r.cfg.Etcd[1].Name})
		return reply.GetFounding().GetAt() > after
	})
}

func TestAMemberMovesToANewAddress(t *testing.T) {
	t.Parallel()
	for _, withItsDisk := range []bool{false, true} {
		t.Run(fmt.Sprint("with its disk: ", withItsDisk), func(t *testing.T) {
			t.Parallel()
			cfg, err := config.Load("../../tidemark.example.yaml")
			pgtest.Must(t, err)
			cfg.Etcd, cfg.StateDir, cfg.TLS = newConfig(t).Etcd, t.TempDir(), config.TLS{Disabled: true}
			path := filepath.Join(t.TempDir(), "tidemark.yaml")
			r := &trio{T: t}
			distribute := func() {
				text, err := yaml.Marshal(cfg)
				pgtest.Must(t, err)
				pgtest.Must(t, os.WriteFile(path, text, 0o600))
				r.cfg, err = config.Load(path)
				pgtest.Must(t, err)
			}
			start := func(i int) {
				r.clients[i], err = clientv3.New(clientv3.Config{Endpoints: []string{cfg.Etcd[i].Client}, Logger: zap.NewNop()})
				pgtest.Must(t, err)
				client := r.clients[i]
				t.Cleanup(func() { client.Close() })
				r.start(i)
			}
			distribute()
			for i := range r.stops {
				start(i)
			}
			const moving = 2
			r.put(moving, "first")
			network, err := transport.New(r.cfg, "")
			pgtest.Must(t, err)
			agent, err := store.Open(r.cfg, "", network) // a process that is never restarted
			pgtest.Must(t, err)
			defer agent.Close()

			r.stops[moving]()
			if !withItsDisk {
				pgtest.Must(t, os.RemoveAll(r.dir(moving)))
			}
			m := &cfg.Etcd[moving]
			m.Client, m.Peer = fmt.Sprint("127.0.0.1:", pgtest.FreePort(t)), fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
			m.ListenClient, m.ListenPeer = m.Client, m.Peer
			distribute()
			start(moving)
			r.expect(moving, "first")
			pgtest.Eventually(t, "etcd has it at the new address, with a vote", func() bool {
				list, err := r.clients[0].MemberList(r.within(time.Second))
				if err != nil {
					return false
				}
				moved := false
				for _, member := range list.Members {
					moved = moved || member.PeerURLs[0] == "http://"+m.Peer && !member.IsLearner
				}
				return moved && len(list.Members) == len(cfg.Etcd)
			})

			r.stops[0]() // a quorum now needs it
			r.put(1, "second")
			pgtest.Eventually(t, "a running process has followed it", func() bool {
				health := agent.Members(r.within(time.Second))
				_, err := agent.SwapRole(r.within(time.Second), fleet.Role{Epoch: 1})
				return err == nil && health[moving].Err == nil
			})
		})
	}
}

// The founder must start without its peers, as it cannot know that they have joined. Once it hears them, it gives its disk up.
func TestAFounderThatReturnsWithADiskFromWhenItWasAloneJoinsTheOthers(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	const founder = 1
	others := []int{0, 2}
	has := func(through int, value string) func() bool {
		return func() bool {
			reply, err := r.clients[through].Get(r.within(time.Second), "key")
			return err == nil && len(reply.Kvs) > 0 && string(reply.Kvs[0].Value) == value
		}
	}
	for _, i := range others {
		r.stops[i]()
	}
	old := r.dir(founder) + ".alone"
	pgtest.Eventually(t, "the founder takes the order", func() bool { return r.found(founder) == nil })
	r.put(founder, "alone")
	r.stops[founder]()
	pgtest.Must(t, os.CopyFS(old, os.DirFS(r.dir(founder))))
	r.start(founder)
	for _, i := range others {
		r.start(i)
	}
	for _, i := range others {
		pgtest.Eventually(t, "a member has joined", has(i, "alone"))
	}
	r.put(founder, "joined")

	for i := range r.stops {
		r.stops[i]()
	}
	pgtest.Must(t, os.RemoveAll(r.dir(founder)))
	pgtest.Must(t, os.Rename(old, r.dir(founder)))
	r.start(founder)
	for range 50 { // as the renewals of leases would
		r.put(founder, "alone again")
	}
	for _, i := range others {
		r.start(i)
	}
	pgtest.Eventually(t, "the founder has what the others have", has(founder, "joined"))
}
