package handoff

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Whoever has the key of a primary's agent can write that node's seal into etcd, and its leader too. So a driver asks all
// the servers of each node, and takes neither from etcd. It connects while the switchover is only announced, and leaves a
// question waiting in each leader. The answer is then on its way before the agent's report is.

const (
	// drainWait is how long a question waits in a server. Between two questions, news is late by one round trip at most.
	drainWait = time.Second
	// askAgainAfter paces the questions to a replica, and to a server that does not answer.
	askAgainAfter = 100 * time.Millisecond
)

// Drain is what the servers of one node of the primary say of the epoch that ends.
type Drain struct {
	// Answers says that a leader has answered, and that each other server has answered or failed to.
	Answers bool
	// Clock is at or above every commit of the node. It is zero unless the leader is sealed, and has no commit in flight
	// and no prepared transaction.
	Clock fleet.Timestamp
	// Obstacle says what is wrong, if that is known.
	Obstacle string
}

func (d Drain) because() string {
	if d.Obstacle == "" {
		return ""
	}
	return fmt.Sprintf(" (%.500s)", d.Obstacle) // it can end up in the handoff's record
}

// Drains holds the newest word of each node.
type Drains map[fleet.NodeName]Drain

func (d Drains) lacking(nodes []fleet.NodeName, has func(Drain) bool) []fleet.NodeName {
	return slices.DeleteFunc(slices.Clone(nodes), func(node fleet.NodeName) bool { return has(d[node]) })
}

// A DrainWatcher yields the drains of a role record's epoch as they change, until ctx ends.
type DrainWatcher func(ctx context.Context, role fleet.Role) <-chan Drains

// testimony is the last that was heard of one server.
type testimony struct {
	server fleet.ServerName
	asked  bool  // a question has ended, in whatever way
	err    error // of the last question
	leads  bool  // it is out of recovery
	leased bool
	// timeline is the last on which it was seen to lead. It is not forgotten when the server falls silent.
	timeline  uint32
	drainedAt fleet.Timestamp
}

// judgeDrain accepts the drain of a server unless another has taken its place, or may still commit.
func judgeDrain(servers []testimony) (d Drain) {
	var newest uint32
	for _, s := range servers {
		if !s.asked {
			return Drain{}
		}
		newest = max(newest, s.timeline)
	}
	for _, s := range servers {
		switch {
		case s.leads && s.timeline == newest:
			d.Answers = true
			d.Clock = max(d.Clock, s.drainedAt)
		case s.err != nil:
			d.Obstacle = s.err.Error()
		}
	}
	if i := slices.IndexFunc(servers, func(s testimony) bool { return s.leased && s.drainedAt == 0 }); i >= 0 {
		d.Clock = 0
		d.Obstacle = fmt.Sprintf("server %q has a lease, and has not drained", servers[i].server)
	}
	return d
}

// AskServers gives the watcher that asks the primary's servers. A server that refuses the login confirms nothing.
func AskServers(cfg *config.Config) DrainWatcher {
	return func(ctx context.Context, role fleet.Role) <-chan Drains {
		current, err := cfg.Reload() // a node or a server may be new
		if err != nil {
			current = cfg
		}
		var mu sync.Mutex
		drains := Drains{}
		news := make(chan Drains, 1)
		for _, node := range role.Nodes {
			servers := current.Cluster(role.Primary).Node(node).As(database.LeaseLogin).Servers
			heard := make([]testimony, len(servers))
			for i, server := range servers {
				go followServer(ctx, server, role.Epoch, func(t testimony) {
					mu.Lock()
					defer mu.Unlock()
					heard[i] = t
					drains[node] = judgeDrain(heard)
					select {
					case <-news:
					default:
					}
					news <- maps.Clone(drains)
				})
			}
		}
		return news
	}
}

// AskServersAhead is AskServers for a switchover that is about to be announced. It connects while that is still being planned.
func (p Planner) AskServersAhead(life context.Context) DrainWatcher {
	ask := AskServers(p.Config)
	var expected fleet.Role
	begun := sync.OnceValue(func() <-chan Drains {
		var err error
		if expected, err = p.Store.Role(life); err != nil {
			return nil
		}
		return ask(life, expected)
	})
	go begun()
	return func(ctx context.Context, role fleet.Role) <-chan Drains {
		if drains := begun(); drains != nil && expected.Version() == role.Version() {
			return drains
		}
		return ask(ctx, role)
	}
}

// followServer asks until the server has drained the epoch, which is for good.
func followServer(ctx context.Context, server config.Server, epoch fleet.Epoch, tell func(testimony)) {
	var conn *pgx.Conn
	defer func() {
		if conn != nil {
			database.Close(conn)
		}
	}()
	ask := func(t *testimony, wait time.Duration) (err error) {
		ctx, cancel := context.WithTimeout(ctx, wait+checkTimeout)
		defer cancel()
		if conn == nil || conn.IsClosed() {
			if conn, err = database.Connect(ctx, server, "drain"); err != nil {
				return err
			}
		}
		err = conn.QueryRow(ctx, `SELECT coalesce(drained_at, 0), leased, timeline FROM tidemark.lease_await_drain($1, $2)`,
			int64(epoch), wait.Milliseconds()).Scan(&t.drainedAt, &t.leased, &t.timeline)
		t.leads = err == nil
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		}
		return err
	}
	for last := (testimony{}); last.drainedAt == 0 && ctx.Err() == nil; {
		var wait time.Duration
		if last.leads {
			wait = drainWait
		} else if last.asked && supervise.Pause(ctx, askAgainAfter) != nil {
			return
		}
		last = testimony{server: server.Name, asked: true, timeline: last.timeline}
		last.err = ask(&last, wait)
		tell(last)
	}
}
