package lease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// otherTimeout bounds a question to another server of the same node.
const otherTimeout = 3 * time.Second

// other is what another server of a candidate's node says of itself.
type other struct {
	name    fleet.ServerName
	answers bool
	system  string
	replica bool
	// enrolled is asked only with the superuser's login.
	enrolled bool
	// applied is the U of its newest batch as a standby. It too needs the superuser's login.
	applied fleet.Timestamp
}

// askEachOther asks every server of the node but env.Server, all at once.
func askEachOther[Answer any](ctx context.Context, env Env, ask func(context.Context, config.Server) Answer) []Answer {
	ctx, cancel := context.WithTimeout(ctx, otherTimeout)
	defer cancel()
	servers := WardsOfAgent(env.Config, env.Server)
	answers := make([]Answer, len(servers))
	var all sync.WaitGroup
	for i, server := range servers {
		all.Go(func() { answers[i] = ask(ctx, server.As(env.Server.Login)) })
	}
	all.Wait()
	return answers
}

func askOthers(ctx context.Context, env Env) []other { return askEachOther(ctx, env, askOther) }

func askOther(ctx context.Context, server config.Server) other {
	o := other{name: server.Name}
	conn, err := database.Connect(ctx, server, "admission")
	if err != nil {
		return o
	}
	defer database.Close(conn)
	var hasExtension bool
	err = conn.QueryRow(ctx, `
		SELECT system_identifier::text, pg_is_in_recovery(), EXISTS (SELECT FROM pg_extension WHERE extname = 'tidemark')
		FROM pg_control_system()`).Scan(&o.system, &o.replica, &hasExtension)
	if err == nil && hasExtension && server.Login == "" {
		err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.node), coalesce(max(u), 0) FROM tidemark.batches`).Scan(&o.enrolled, &o.applied)
	}
	o.answers = err == nil
	return o
}

// leaderOrHeir gives env.Server, unless that leads no more and another server of its node is out of recovery. etcd goes on naming the
// old leader for as long as a promoted replica waits to be admitted.
func leaderOrHeir(ctx context.Context, env Env) config.Server {
	ctx, cancel := context.WithTimeout(ctx, otherTimeout)
	defer cancel()
	heir := make(chan config.Server, 1)
	go func() {
		conn, server, err := database.ConnectLeader(ctx, config.Node{Name: env.Server.Node, Servers: WardsOfAgent(env.Config, env.Server)}, "admission")
		if err != nil {
			heir <- env.Server
			return
		}
		database.Close(conn)
		heir <- server
	}()
	if leader := askOther(ctx, env.Server); leader.answers && !leader.replica {
		return env.Server
	}
	return <-heir
}

// MayStartEmpty says whether a server that is not enrolled may be taken in as its node's leader, and filled anew. That
// empties the spools of all the node's servers. But a machine that has a new disk often comes up with a fresh PostgreSQL
// before it is made a replica, so every other server must first show that it has nothing to lose.
func MayStartEmpty(ctx context.Context, env Env) error {
	return requireNoneHolds(env.Server.Name, foreign, askOthers(ctx, env), func(o other) bool { return o.enrolled })
}

// requireNotStale refuses a standby's server that lacks the ledger's head while another server of its node holds it, or may.
// A later timeline proves nothing: a replica that is restored from an old backup begins one by itself.
//
// But a leader goes on without a replica that is away, and says from where. A server that has come that far is that replica. It has all
// that is in no spool, and can apply the rest again, so it does not wait for a server that is silent.
func requireNotStale(ctx context.Context, env Env, q database.Querier, role fleet.Role) error {
	head, err := env.Store.Head(ctx)
	if err != nil {
		return err
	}
	var applied fleet.Timestamp
	var held, followed bool
	err = q.QueryRow(ctx, `
		SELECT coalesce(max(u), 0), EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $1),
		       EXISTS (SELECT FROM `+database.SynchronousSQL+` WHERE state = 'streaming')
		FROM tidemark.batches`, history.HeldName(head.U)).Scan(&applied, &held, &followed)
	if err != nil || held || applied >= head.U {
		return err
	}
	leftBehind, err := wasLeftBehind(ctx, env, role, applied)
	if err != nil {
		return err
	}
	others := askOthers(ctx, env)
	// If it is followed, the failover tool has settled on it.
	if followed || leftBehind {
		others = slices.DeleteFunc(others, func(o other) bool { return !o.answers })
	}
	// A leader counts whatever it shows, since its newest batch may be prepared and so not yet be visible.
	return requireNoneHolds(env.Server.Name, stale, others, func(o other) bool { return o.applied >= head.U || o.applied > 0 && !o.replica && !followed })
}

// wasLeftBehind reports whether a standby's server that has applied so far is the replica without which its leader went on.
func wasLeftBehind(ctx context.Context, env Env, role fleet.Role, applied fleet.Timestamp) (bool, error) {
	solo, err := env.Store.Solo(ctx, env.Server.Cluster, env.Server.Node)
	return solo.Reign == role.Reign && applied >= solo.From, err
}

// What is wrong with a server that another may be better than.
const (
	foreign = "it is not a copy of its node"
	stale   = "it lacks the newest sync point"
)

// requireNoneHolds refuses a server that lacks its node's data, while another server holds that or may.
func requireNoneHolds(candidate fleet.ServerName, flaw string, others []other, holds func(other) bool) error {
	const refusal = "cannot admit server %q: %s, and server %q %s"
	if i := slices.IndexFunc(others, func(o other) bool { return o.answers && holds(o) }); i >= 0 {
		return problem.New(Deposed, refusal, candidate, flaw, others[i].name, "has the node's data").
			WithHint("Make this server a replica of the node's leader, with a base backup. If the node has no leader, promote a replica first. " +
				"To give that data up instead, make the other servers replicas of this one.")
	}
	if i := slices.IndexFunc(others, func(o other) bool { return !o.answers }); i >= 0 {
		return problem.New(Deposed, refusal, candidate, flaw, others[i].name, "may have the node's data, but does not answer").
			WithHint("Start that server. If its disk is lost for good, make it a replica of this one, or take it out of the configuration.")
	}
	return nil
}

// succession is the evidence on a candidate whose timeline has the same number as the incumbent's. PostgreSQL gives a number
// twice when a promoted replica dies before the others have followed it, and another is then promoted. Neither is the later
// by its number, so the candidate takes over only once the node's failover tool has plainly settled on it.
type succession struct {
	incumbent other
	// commits says that the candidate has the synchronous replica that it needs.
	commits bool
	// sound says, of a primary's server, that it is not the leader whom the incumbent replaced. Its disk is judged as any
	// other is. Of a standby's, it says that it holds the ledger's head, or lacks only what was applied without it.
	sound bool
}

func (s succession) settled(side fleet.Side) bool {
	stepsAside := s.incumbent.answers && s.incumbent.replica
	if !s.commits || s.incumbent.answers && !stepsAside {
		return false
	}
	// A standby's incumbent that has been made a replica has nothing left that the candidate could lack.
	return s.sound || stepsAside && side == fleet.Standby
}

func askSuccession(ctx context.Context, env Env, q database.Querier, role fleet.Role, incumbent store.Incumbent) (s succession, err error) {
	for _, o := range askOthers(ctx, env) {
		if o.name == incumbent.Server {
			s.incumbent = o
		}
	}
	// A narrow login is not shown the state of replicas, and so leaves this to the server's own agent.
	err = q.QueryRow(ctx, `
		SELECT current_setting('synchronous_standby_names') = ''
		    OR EXISTS (SELECT FROM `+database.SynchronousSQL+` WHERE state = 'streaming')`).Scan(&s.commits)
	if err != nil {
		return s, err
	}
	if env.Server.Cluster == role.Primary {
		s.sound = incumbent.Leased.Server != env.Server.Name
		return s, nil
	}
	head, err := env.Store.Head(ctx)
	if err != nil {
		return s, err
	}
	reach, err := history.ReachOf(ctx, q, head.U)
	if s.sound = reach.U == head.U; err != nil || s.sound || reach.U == 0 {
		return s, err
	}
	s.sound, err = wasLeftBehind(ctx, env, role, reach.U)
	return s, err
}
