package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// patroniConfig is what docs/operating/patroni.md recommends, with the lab's addresses and its servers' limits.
const patroniConfig = `
scope: %[1]s
name: %[2]s
restapi: {listen: "127.0.0.1:%[3]d", connect_address: "127.0.0.1:%[3]d"}
%[9]s: {host: "%[4]s"}
watchdog: {mode: "off"}
bootstrap:
  dcs:
    ttl: 20
    loop_wait: 2
    retry_timeout: 8
    synchronous_mode: true
    synchronous_mode_strict: true
    slots:
      tidemark: {type: logical, database: postgres, plugin: tidemark}
    ignore_slots:
      - {type: logical, plugin: tidemark}
    postgresql:
      use_slots: true
      use_pg_rewind: true
      parameters:
        wal_level: logical
        hot_standby_feedback: "on"
        wal_log_hints: "on"
        wal_keep_size: 256MB
        max_connections: 440
        superuser_reserved_connections: 40
        max_prepared_transactions: 400
        max_locks_per_transaction: 128
        max_worker_processes: 16
        max_wal_senders: 20
        max_replication_slots: 20
postgresql:
  listen: "127.0.0.1:%[5]d"
  connect_address: "127.0.0.1:%[5]d"
  data_dir: %[6]q
  bin_dir: %[7]q
  pgpass: %[8]q
  basebackup: {checkpoint: fast}
  authentication:
    superuser: {username: postgres}
    replication: {username: failover}
    rewind: {username: failover}
`

// PatroniStore is how Patroni speaks to its etcd, by the name of that section of its configuration.
type PatroniStore string

const (
	// EtcdV2 renews the leader's key only if it still names the caller.
	EtcdV2 PatroniStore = "etcd"
	// EtcdV3 lets a Patroni 3.0.2 that wakes from a pause overwrite its successor's key.
	EtcdV3 PatroniStore = "etcd3"
)

const patroniEtcd = "patroni-etcd"

// Patroni is real Patroni in place of the lab's keeper. It has an etcd of its own, from Debian's package.
type Patroni struct {
	lab   *Lab
	store PatroniStore
	etcd  string // its address
	ports *claim.Ports
	rest  map[string]int // by server
	// Usurpations counts the frozen leaders that woke and took the node back.
	Usurpations int
	// Reinits counts the usurpations after which the rightful leader needed a new base backup.
	Reinits int
}

func (l *Lab) patroniFile(server topology.Process) string {
	return filepath.Join(l.dataDir(server)+".patroni", "patroni.yml")
}

func (l *Lab) underPatroni(server topology.Process) bool {
	_, err := os.Stat(l.patroniFile(server))
	return err == nil
}

// StartPatroni hands every node, each of a leader and one replica, over to Patroni. That restarts the servers. From then on
// only the result's MoveLeader may harm them.
func (l *Lab) StartPatroni(ctx context.Context, store PatroniStore) (*Patroni, error) {
	program, err := exec.LookPath("etcd")
	if err != nil {
		return nil, problem.New(problem.Refused, "cannot find an etcd for Patroni").WithHint("Install it: apt-get install etcd-server.")
	}
	servers := l.local(topology.Server)
	ports, err := claim.ReservePorts(len(servers)+2, math.MaxUint16)
	if err != nil {
		return nil, err
	}
	p := &Patroni{lab: l, store: store, etcd: fmt.Sprint("127.0.0.1:", ports.First), ports: ports, rest: map[string]int{}}
	client, peer := "http://"+p.etcd, fmt.Sprint("http://127.0.0.1:", ports.First+1)
	if _, err := l.table.Start(ctx, process.Spec{Name: patroniEtcd, Dir: "/", Log: l.LogPath(patroniEtcd), Args: []string{
		program, "--enable-v2", "--unsafe-no-fsync", "--data-dir", l.path("state", patroniEtcd), "--initial-cluster", "default=" + peer,
		"--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
	}}); err != nil {
		p.Close()
		return nil, err
	}
	for i, server := range servers {
		p.rest[server.Name] = ports.First + 2 + i
	}
	leaders := slices.DeleteFunc(servers, func(s topology.Process) bool { return !l.leads(s) })
	if err := inParallel(ctx, leaders, p.adopt); err != nil {
		p.Close()
		return nil, err
	}
	return p, l.describe(ctx)
}

// Close frees the ports. The processes end with the lab.
func (p *Patroni) Close() { p.ports.Close() }

func (p *Patroni) replicaOf(leader topology.Process) topology.Process {
	members := p.lab.Topology.Members(leader.Place())
	return members[slices.IndexFunc(members, func(m topology.Process) bool { return m.Name != leader.Name })]
}

func (p *Patroni) adopt(ctx context.Context, leader topology.Process) error {
	l, replica := p.lab, p.replicaOf(leader)
	return l.locked(ctx, leader.Place(), func() error {
		if err := l.exec(ctx, leader, `SET tidemark.internal = on;
			CREATE ROLE failover LOGIN REPLICATION; ALTER ROLE failover SET tidemark.announce_fence = off;
			GRANT EXECUTE ON FUNCTION pg_ls_dir(text, boolean, boolean), pg_stat_file(text, boolean),
				pg_read_binary_file(text), pg_read_binary_file(text, bigint, bigint, boolean) TO failover`); err != nil {
			return err
		}
		if err := l.table.Kill(ctx, leader.ID(), replica.ID()); err != nil {
			return err
		}
		// The copy of the slot is Patroni's to make.
		if err := os.RemoveAll(filepath.Join(l.dataDir(replica), "pg_replslot", logicalSlot)); err != nil {
			return err
		}
		for _, server := range []topology.Process{leader, replica} {
			folder := filepath.Dir(l.patroniFile(server))
			text := fmt.Appendf(nil, patroniConfig, server.Place(), server.Name, p.rest[server.Name], p.etcd,
				server.Port, l.dataDir(server), l.postgres.BinDir, filepath.Join(folder, "pgpass"), p.store)
			if err := errors.Join(l.postgres.MakeDir(folder), l.postgres.WriteFile(l.patroniFile(server), text),
				l.postgres.WriteFile(filepath.Join(l.dataDir(server), "lab.conf"), []byte(strings.Join(l.setup.Settings, "\n")+"\n"))); err != nil {
				return err
			}
			if err := l.bootPatroni(ctx, server); err != nil {
				return err
			}
			if err := p.awaitStatus(ctx, leader, "/primary"); err != nil {
				return err
			}
		}
		return p.awaitReplica(ctx, replica)
	})
}

func (l *Lab) bootPatroni(ctx context.Context, server topology.Process) error {
	program, err := exec.LookPath("patroni")
	if err != nil {
		return problem.New(problem.Refused, "cannot find Patroni").WithHint("Install it: apt-get install patroni python3-etcd.")
	}
	_, err = l.table.Start(ctx, process.Spec{
		Name: server.ID(), Args: []string{program, l.patroniFile(server)}, Dir: "/", Log: l.LogPath(server.ID()), User: l.postgres.User(),
	})
	return err
}

func (p *Patroni) call(ctx context.Context, server topology.Process, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("http://127.0.0.1:%d%s", p.rest[server.Name], path), strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s%s: %s: %s", server.Name, path, reply.Status, text)
	}
	return text, err
}

func (p *Patroni) awaitStatus(ctx context.Context, server topology.Process, path string) error {
	return until(ctx, "Patroni shows "+server.Name+" as "+path, func() error {
		if pid, _ := p.lab.look(server.ID()); pid == 0 {
			return hopeless{p.lab.crash(server.ID())}
		}
		_, err := p.call(ctx, server, http.MethodGet, path, "")
		return err
	})
}

func (p *Patroni) awaitReplica(ctx context.Context, replica topology.Process) error {
	return until(ctx, replica.Name+" may be promoted", func() error { return p.isReady(ctx, replica) })
}

// isReady fails unless a replica is synchronous, and has the slot.
func (p *Patroni) isReady(ctx context.Context, replica topology.Process) error {
	if pid, _ := p.lab.look(replica.ID()); pid == 0 {
		return hopeless{p.lab.crash(replica.ID())}
	}
	if err := p.lab.expect(ctx, replica, "SELECT pg_is_in_recovery() AND EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)", logicalSlot); err != nil {
		return err
	}
	if _, err := p.call(ctx, replica, http.MethodGet, "/synchronous", ""); err != nil {
		return err
	}
	// The leader goes by what the replica last wrote to etcd. After the restart that copies the slot, that is "starting"
	// for one more loop, and a leader that reads it stops counting the replica as synchronous.
	return p.expectMember(ctx, replica, func(m member) bool {
		return m.Name == replica.Name && m.Role == "sync_standby" && (m.State == "running" || m.State == "streaming")
	})
}

// member is a line of "patronictl list".
type member struct{ Name, Role, State string }

// expectMember fails unless a server's Patroni lists such a member.
func (p *Patroni) expectMember(ctx context.Context, asked topology.Process, wanted func(member) bool) error {
	text, err := p.call(ctx, asked, http.MethodGet, "/cluster", "")
	if err != nil {
		return err
	}
	var cluster struct{ Members []member }
	if err := json.Unmarshal(text, &cluster); err != nil {
		return err
	}
	if !slices.ContainsFunc(cluster.Members, wanted) {
		return fmt.Errorf("the members are %v", cluster.Members)
	}
	return nil
}

// MoveLeader has Patroni replace the leader of a node such as "east-n0", and returns once it could do so again.
func (p *Patroni) MoveLeader(ctx context.Context, node string, how Departure) error {
	ctx, cancel := context.WithTimeout(ctx, movePatience)
	defer cancel()
	l := p.lab
	old := l.leader(node)
	next := p.replicaOf(old)
	if err := p.awaitReplica(ctx, next); err != nil {
		return err
	}
	// Patroni is not its postmaster's parent.
	text, err := os.ReadFile(filepath.Join(l.dataDir(old), "postmaster.pid"))
	if err != nil {
		return err
	}
	pid, _ := strconv.Atoi(strings.SplitN(string(text), "\n", 2)[0])
	postmaster, err := process.Identify(pid)
	if err != nil {
		return err
	}
	machine, _ := l.Select(old.Name)
	everything := append(l.table.Identities(ids(machine)...), postmaster)

	switch how {
	case Planned:
		err = p.switchOver(ctx, old, next, postmaster)
	case Killed:
		err = errors.Join(l.table.Kill(ctx, ids(machine)...), process.Kill(ctx, postmaster))
	case Frozen:
		_, err = process.Pause(ctx, everything...)
	}
	if err == nil {
		err = p.awaitStatus(ctx, next, "/primary")
	}
	if err != nil {
		return err
	}
	if how == Frozen {
		if err := l.awaitAdmission(ctx, next); err != nil {
			return err
		}
		promoted, err := l.timeline(ctx, next)
		if err != nil {
			return err
		}
		process.Resume(everything...)
		if err := p.outlast(ctx, old, next, promoted); err != nil {
			return err
		}
	}
	if err := errors.Join(l.setLeader(next), l.Start(ctx, old.Name)); err != nil {
		return err
	}
	return p.awaitReplica(ctx, old)
}

// awaitAdmission waits until etcd names a server as its node's leader. Patroni calls a server the primary before it has
// even promoted it, and until this moment the old leader has not been replaced and may rightly renew its lease.
func (l *Lab) awaitAdmission(ctx context.Context, server topology.Process) error {
	etcd, err := l.openStore()
	if err != nil {
		return err
	}
	defer etcd.Close()
	return until(ctx, server.Name+" is admitted", func() error {
		role, err := etcd.Role(ctx)
		if err != nil {
			return err
		}
		leader, err := etcd.Incumbent(ctx, role, fleet.ClusterName(server.Site), fleet.NodeName(server.Node))
		if err == nil && string(leader.Server) != server.Name {
			return errNotYet
		}
		return err
	})
}

// switchOver is "patronictl switchover". Patroni gives the candidate two seconds to answer, and on a busy machine may decline
// for that alone. It is asked again only if it has declined, and has left the leader's postmaster running.
func (p *Patroni) switchOver(ctx context.Context, from, to topology.Process, postmaster process.Identity) error {
	return until(ctx, "Patroni switches over to "+to.Name, func() error {
		err := p.handOver(ctx, "/switchover", from, to)
		if err == nil {
			return nil
		}
		declined := strings.Contains(err.Error(), "no good candidates") || strings.Contains(err.Error(), "Switchover failed")
		if !declined || postmaster.State() == process.Gone {
			return hopeless{err}
		}
		return err
	})
}

func (p *Patroni) handOver(ctx context.Context, path string, from, to topology.Process) error {
	_, err := p.call(ctx, from, http.MethodPost, path, fmt.Sprintf(`{"leader": %q, "candidate": %q}`, from.Name, to.Name))
	return err
}
