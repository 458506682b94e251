package status

import (
	"context"
	"encoding/json"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// staleAgent first answers from a look that it took while its server's lease had lapsed.
type staleAgent struct {
	wire.UnimplementedStatusServer
	role  fleet.Role
	asked atomic.Int64
}

func (a *staleAgent) Describe(context.Context, *wire.StatusRequest) (*wire.ProcessStatus, error) {
	text, err := json.Marshal(a.role)
	return &wire.ProcessStatus{Role: text, RoleRevision: 1, Database: &wire.Database{Epoch: 1, Writable: a.asked.Add(1) > 1}}, err
}

func TestALapseThatIsOverIsNotReported(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	pgtest.Must(t, err)
	node := config.Node{Name: "n0", Servers: []config.Server{{Name: "east-n0"}}}
	node.Servers[0].Address = listener.Addr().String()
	cfg := &config.Config{
		Clusters: []config.Cluster{{Name: "east", Nodes: []config.Node{node}}, {Name: "west"}},
		Etcd:     []config.EtcdMember{{Name: "gone", Client: "127.0.0.1:1"}},
	}
	cfg.TLS.Disabled = true
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	etcd, err := store.Open(cfg, "", network)
	pgtest.Must(t, err)
	defer etcd.Close()

	agent := &staleAgent{role: fleet.Role{Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: "east", Standby: "west", Nodes: []fleet.NodeName{"n0"}}}
	server := network.NewServer()
	wire.RegisterStatusServer(server, agent)
	go server.Serve(listener)
	defer server.Stop()

	// A machine that is too busy to answer in time has told no lie.
	pgtest.Eventually(t, "the survey has the later answer", func() bool {
		agent.asked.Store(0)
		s := Take(t.Context(), Sources{Config: cfg, Store: etcd, Transport: network}, time.Second)
		return s.Agents["east-n0"].Status.GetDatabase().GetWritable()
	})
}

// The phase is no part of what servers pin, so nothing else shows a restore from just before a switchover began.
func TestARoleRecordThatEtcdHasLostIsReported(t *testing.T) {
	stored := fleet.Role{Epoch: 1, Reign: 1, Phase: fleet.Open, Identity: fleet.Identity{ID: "present"}, Revision: 10}
	for _, c := range []struct {
		identity string
		revision int64
		lost     bool
	}{{"present", 20, true}, {"present", 10, false}, {"present", 5, false}, {"before a rebuild", 20, false}} {
		text, err := json.Marshal(fleet.Role{Epoch: 1, Reign: 1, Phase: fleet.Draining, Identity: fleet.Identity{ID: c.identity}})
		pgtest.Must(t, err)
		answer := Answer{Status: &wire.ProcessStatus{Role: text, RoleRevision: c.revision}}
		for _, s := range []*Survey{{Agents: map[fleet.ServerName]Answer{"west-n0": answer}}, {Coordinators: map[string]Answer{"west-c0": answer}}} {
			s.Role = stored
			if found := s.contradiction(); (found != "") != c.lost {
				t.Errorf("for %+v the contradiction is %q", c, found)
			}
		}
	}
}
