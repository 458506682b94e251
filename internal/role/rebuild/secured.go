package rebuild

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The secured watermark is lost with etcd. The spools cannot stand in for it, since one of them may have been lost too, and a spool
// does not know what it once held. So a rebuild records a time that the watermark cannot have passed, and a failover that falls
// short of that time needs consent.

// clockSlack is how far a primary's clock may have been ahead of the agreed time, beyond the lead that the head shows.
const clockSlack = time.Second

// securing is what one process of the standby remembers of its part in the watermark. It is zero if the process did not answer.
type securing struct {
	// through is the most that it has passed on as secured since it started.
	through fleet.Timestamp
	// stoodIn is the same for each node whose partner it is, and deputies are the partners that its own node has had.
	stoodIn  map[fleet.NodeName]fleet.Timestamp
	deputies []string
	// started is by this machine's clock, and is never too early.
	started time.Time
	// spooled is the newest cut on an agent's disk.
	spooled fleet.Timestamp
	// overheard is the newest sync point that the process has seen in etcd. One agent's word for it shows that etcd has gone back, and
	// puts nothing into the ledger. See witnessedAfter for that of two.
	overheard fleet.Marker
	// follows is the role record as it last heard it.
	follows fleet.Role
}

func securingOf(status *wire.ProcessStatus) securing {
	if status == nil {
		return securing{}
	}
	stoodIn := map[fleet.NodeName]fleet.Timestamp{}
	for _, kept := range status.SecondSpools {
		stoodIn[fleet.NodeName(kept.Node)] = fleet.Timestamp(kept.MostSecured)
	}
	var follows fleet.Role
	_ = json.Unmarshal(status.Role, &follows) // it has none before it has reached etcd
	return securing{
		follows:   follows,
		stoodIn:   stoodIn,
		deputies:  status.Deputies,
		through:   fleet.Timestamp(status.GetMostSecured()),
		started:   time.Now().Add(-time.Duration(status.GetUptimeMs()) * time.Millisecond),
		spooled:   fleet.Timestamp(status.GetApplying().GetSpooled()),
		overheard: status.GetOverheardPoint().Value(),
	}
}

// askAgents gives what the agents remember that answer as soon as a coordinator must.
func (b Rebuilder) askAgents(ctx context.Context) map[fleet.ServerName]securing {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	answers := map[fleet.ServerName]securing{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, server := range slices.Concat(b.Config.Clusters[0].Servers(), b.Config.Clusters[1].Servers()) {
		all.Go(func() {
			conn, err := b.Transport.Shared(server.Address)
			if err != nil {
				return
			}
			status, _ := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
			mu.Lock()
			defer mu.Unlock()
			answers[server.Name] = securingOf(status)
		})
	}
	all.Wait()
	return answers
}

// processes gives what the agents and the coordinators remember, by their names.
func (e evidence) processes() map[string]securing {
	processes := map[string]securing{}
	for _, c := range e.coordinators {
		processes[c.name] = c.securing
	}
	for name, agent := range e.agents {
		processes[string(name)] = agent
	}
	return processes
}

// securedAtMost bounds every watermark that an earlier etcd has shown.
//
// A watermark was written by one of the standby's coordinators, and an agent or partner of every node had reported at least as much. So the
// coordinators together give a bound, and so do those of any one node. What a process did before its last start is unknown,
// but cannot have been later than that start.
func (e evidence) securedAtMost(role fleet.Role, head fleet.Marker) fleet.Timestamp {
	lead := clockSlack
	if head.Number != 0 {
		lead += max(head.U.Time().Sub(head.Time), 0)
	}
	bound := func(s securing) fleet.Timestamp {
		var uptime time.Duration
		if !s.started.IsZero() {
			uptime = e.gathered.Sub(s.started)
		}
		return max(s.through, fleet.TimestampAt(e.now.Add(lead-uptime)))
	}
	lowest := bound(securing{})
	if e.etcd.Role.Epoch != 0 {
		return lowest // this etcd still works, so its watermark may rise until its records are replaced
	}
	const coordinators = fleet.NodeName("")
	groups := map[fleet.NodeName]fleet.Timestamp{}
	for _, c := range e.coordinators {
		if c.cluster == role.Standby {
			groups[coordinators] = max(groups[coordinators], bound(c.securing))
		}
	}
	processes := e.processes()
	// A node that was added lately has had no part in the watermarks before that.
	for _, r := range e.servers {
		if r.Cluster == role.Standby && slices.Contains(role.Nodes, r.Node) && (head.Nodes == len(role.Nodes) || !slices.Contains(role.Added, r.Node)) {
			groups[r.Node] = max(groups[r.Node], bound(e.agents[r.Name]))
			for _, process := range processes {
				groups[r.Node] = max(groups[r.Node], process.stoodIn[r.Node])
			}
			for _, name := range e.agents[r.Name].deputies {
				groups[r.Node] = max(groups[r.Node], bound(securing{started: processes[name].started}))
			}
		}
	}
	for _, highest := range groups {
		lowest = min(lowest, highest)
	}
	return lowest
}
