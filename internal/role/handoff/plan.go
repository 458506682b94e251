package handoff

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/connectivity"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// maxAge is the furthest that the standby may be behind when a switchover starts. Writes stop for about as long as it
	// needs to catch up.
	maxAge = 2 * time.Second
	// checkTimeout bounds one look at a server or a coordinator.
	checkTimeout = 3 * time.Second
	// A look is about ten round trips and little work, so across an ocean each wave of them takes most of a second.
	parallelChecks = 256
	lookEvery      = 100 * time.Millisecond
)

// Planner decides what a command should do. It changes nothing, though CatchUp makes schema changes wait.
type Planner struct {
	Config    *config.Config
	Store     *store.Store
	Transport *transport.Transport

	// silence is what an earlier plan saw of a primary that has renewed no lease since. It spares a second watch.
	silence lease.Pulse
	// lookouts gives what the coordinators have seen of the primary. It is set while a failover is planned.
	lookouts func() lease.Silence
	// mayBeRepeat says that the command could be the one that made the present primary. That primary then counts as lost only after
	// a whole lease of silence, so that a short stall does not make a repeat undo its own work.
	mayBeRepeat bool
}

// Plan is the handoff to drive.
type Plan struct {
	Kind fleet.HandoffKind
	// Forecast is set for a failover that will catch up.
	Forecast *Forecast
	Role     fleet.Role
	Head     fleet.Marker
	// Epoch is the one that the handoff ends.
	Epoch fleet.Epoch
	// Begun says that the handoff exists already: it is under way, or it has done what was asked.
	Begun bool
	// Needless says that the wanted cluster is the primary, and no handoff made it so.
	Needless bool
	// Age is how far the standby is behind. It is known only for a switchover.
	Age time.Duration
	// Replaying are the standby's nodes that are busy with schema changes, if it is too far behind and otherwise fit. The
	// switchover must not begin until CatchUp has succeeded.
	Replaying []fleet.NodeName

	// The rest is known only for a failover.

	// Pulse says whether the primary is alive.
	Pulse lease.Pulse
	// Course, Target and FirstNumber go into the Request.
	Course      fleet.Course
	Target      fleet.Marker
	FirstNumber uint64
	// Ways says how each node would reach the point.
	Ways Ways
	// Advice names the ways out, if the handoff that has begun is stuck.
	Advice string
	// Losses has a sentence for each way in which it would lose more than what was in flight. Each needs the operator's consent.
	Losses []string

	// These are for Examine.
	ofLeaving       []string // the Losses that come of leaving a primary that is alive
	inspected       []inspected
	statuses        map[fleet.ServerName]*wire.ProcessStatus // of the standby's agents, if they have been asked
	unfit, unfenced error
	unwatched       bool
	undecrypted     *problem.Error

	checked uint64   // see Basis.Checked
	rejoin  int64    // see Basis.Rejoin
	dissent *dissent // the node that is outvoted on whether etcd has gone back, if one is

	fences <-chan error // see askForFences
}

// Unfit reports whether a switchover cannot be made at all.
func (plan Plan) Unfit() bool { return plan.unfit != nil }

// Cost is that of a failover that catches up, if the primary is lost. After a long outage, or a restore, etcd may lack its last renewals.
func (plan Plan) Cost() (cost time.Duration, known bool) {
	if plan.Forecast == nil || plan.Pulse.Alive() || plan.unwatched {
		return 0, false
	}
	return Cost(plan.Pulse.Last, plan.Forecast.Secured)
}

// Starts reports whether the command would begin a handoff, or choose the point of one. Otherwise it only follows.
func (plan Plan) Starts() bool { return !plan.Needless && (!plan.Begun || plan.Target.Number != 0) }

func (plan Plan) promoted() fleet.ClusterName {
	if plan.Course == fleet.Again {
		return plan.Role.Primary
	}
	return plan.Role.Standby
}

// look finds the handoff that a request would be a repeat of, if there is one. to and disbelieved may be empty.
func (p Planner) look(ctx context.Context, to fleet.ClusterName, disbelieved fleet.NodeName) (plan Plan, last fleet.Handoff, err error) {
	if to != "" && p.Config.Cluster(to).Name == "" {
		return plan, last, problem.New(problem.BadConfig, "cannot find cluster %q in %s", to, p.Config.Path).WithHint("Give --to one of its two clusters.")
	}
	if plan.Role, err = p.Store.Role(ctx); err != nil {
		return plan, last, err
	}
	if len(plan.Role.Nodes) == 0 {
		return plan, last, halfRemoved()
	}
	var previous store.Standing
	previous, plan.dissent, err = p.compare(ctx, plan.Role.Standby, plan.Role.Epoch-1, pinsByServers, disbelieved)
	if err != nil {
		return plan, last, err
	}
	plan.Epoch, plan.Head, last = plan.Role.Epoch, previous.Head.Marker, previous.Handoff
	plan.checked = plan.Head.Number
	switch role := plan.Role; {
	case to == role.Primary && role.Phase != fleet.Open:
		err = problem.New(problem.Refused, "cannot hand over to %q: a handoff to %q is under way", to, role.Standby).
			WithHint(`Wait for it to end. "tidemark handoffs" shows how far it has come.`)
	case to == role.Primary && role.Reign == 1:
		plan.Needless = true
	case to == role.Primary:
		plan.Epoch, plan.Begun = role.Reign-1, true
	}
	return plan, last, err
}

// halfRemoved refuses a handoff in a deployment with no members. It would promote nothing, and leave the removal unable to finish.
func halfRemoved() error {
	return problem.New(problem.Refused, "cannot hand over: the deployment is half removed").WithDetail("Nothing was changed.").
		WithHint(`Run "tidemark remove" again. That gives the primary its writes back.`)
}

// damaged names the tables of the standby that are known to hold wrong rows.
func (p Planner) damaged(ctx context.Context, plan Plan) ([]string, error) {
	if plan.Course != fleet.Across {
		return nil, nil
	}
	damaged, err := p.Store.Quarantine(store.Lately(ctx), plan.Role)
	if err == nil && plan.Target.Number != 0 {
		damaged, err = p.addMetByApply(ctx, plan, damaged)
	}
	return nameDamaged(damaged), err
}

// nameDamaged bounds the list, which goes into the handoff's record. One that was too large for etcd would block the failover.
func nameDamaged(damaged []store.DamagedTable) (names []string) {
	const most = 200
	for _, d := range damaged[:min(len(damaged), most)] {
		names = append(names, fmt.Sprintf("%.250s", d))
	}
	if len(damaged) > most {
		names = append(names, fmt.Sprintf("each of %d more tables", len(damaged)-most))
	}
	return names
}

// Switchover plans one, which Examine then judges. It gives a standby that has just been disturbed up to patience to recover.
// If mayHold, a standby that is behind with schema changes is no reason to refuse yet: see Plan.Replaying.
func (p Planner) Switchover(ctx context.Context, to fleet.ClusterName, patience time.Duration, mayHold bool) (Plan, error) {
	plan, last, err := p.look(ctx, to, "")
	plan.Kind = fleet.Switchover
	switch {
	case plan.dissent != nil:
		return plan, plan.dissent.refusal() // that node could not open, and a switchover can wait
	case err != nil || plan.Begun || plan.Needless:
		return plan, err
	case plan.Role.Phase != fleet.Open:
		plan.Begun = true
		return plan, nil
	case last.Step() == fleet.Swapped && last.Kind == fleet.Switchover && to == "":
		plan.Epoch, plan.Begun = last.Epoch, true
		return plan, nil
	}
	if plan.unfit = store.RequireUnpaused(plan.Role, "switch over"); plan.unfit != nil {
		return plan, nil
	}
	for giveUp := time.Now().Add(patience); ; {
		unfit, err := p.assess(ctx, &plan)
		if err != nil || unfit == nil || mayHold && len(plan.Replaying) > 0 {
			return plan, err
		}
		if time.Now().After(giveUp) {
			plan.unfit = refuse(plan, unfit)
			if len(plan.Replaying) > 0 {
				plan.unfit = refuse(plan, unfit).WithDetail("It is replaying the schema changes of %s. Nothing was changed.", NameNodes(plan.Replaying)).
					WithHint("Without --dry-run, and unless --hold-migrations is 0, a switchover makes new ones wait so that it can catch up.")
			}
			return plan, nil
		}
		if err := supervise.Pause(ctx, lookEvery); err != nil {
			return plan, err
		}
	}
}

// CatchUp waits up to limit for the standby to come close, and refuses if it does not. Meanwhile it holds each node whose twin
// it finds replaying schema changes, and tells holding first. It refuses sooner if anything else is wrong for patience.
func (p Planner) CatchUp(ctx context.Context, plan Plan, hold *Hold, limit, patience time.Duration, holding func([]fleet.NodeName)) (Plan, error) {
	for started, otherwiseFit := time.Now(), time.Now(); ; {
		unfit, err := p.assess(ctx, &plan)
		if err != nil || unfit == nil {
			return plan, err
		}
		if errors.As(unfit, new(behind)) {
			otherwiseFit = time.Now()
		}
		switch {
		case time.Since(otherwiseFit) > patience:
			return plan, refuse(plan, unfit)
		case time.Since(started) > limit:
			return plan, refuse(plan, unfit).
				WithDetail("New schema changes were held for %v, and go on now. Nothing was changed.%s", limit, hold.failure()).
				WithHint(`If "tidemark status" shows that it was catching up, run this again at once, or with a longer --hold-migrations.`)
		}
		if added := hold.add(plan.Replaying); len(added) > 0 {
			holding(added)
		}
		if err := supervise.Pause(ctx, lookEvery); err != nil {
			return plan, err
		}
	}
}

// assess brings a plan up to date, and says why it cannot begin now, if it cannot.
func (p Planner) assess(ctx context.Context, plan *Plan) (unfit, err error) {
	plan.Age, unfit = p.fitness(store.Lately(ctx), plan.Role)
	// Another operator's handoff makes the nodes look unfit. It is the one that this operator wanted, too.
	now, err := p.Store.Standing(ctx, plan.Epoch)
	if err != nil {
		return nil, err
	}
	if plan.Head, plan.Begun, plan.Replaying = now.Head.Marker, now.Handoff.Step() != fleet.Unbegun, nil; plan.Begun {
		return nil, nil
	}
	if late, is := errors.AsType[behind](unfit); is {
		plan.Replaying = late.replaying
	}
	return unfit, nil
}

func refuse(plan Plan, unfit error) *problem.Error {
	refusal := problem.New(problem.Refused, "cannot switch over to %q: %w", plan.Role.Standby, unfit).WithDetail("Nothing was changed.")
	if plan.Role.AwaitsRejoin(plan.Head) {
		return refusal.WithHint(`It was the primary before a failover. Run "tidemark rejoin" first.`)
	}
	return refusal.WithHint(`"tidemark status" shows more. If the primary is lost, run "tidemark failover".`)
}

// behind is what is wrong with a standby that is otherwise fit.
type behind struct {
	age       time.Duration
	replaying []fleet.NodeName
}

func (b behind) Error() string {
	return fmt.Sprintf("it is %v behind", b.age.Round(100*time.Millisecond))
}

// fitness checks that the standby is close behind, and that replication could run the other way.
func (p Planner) fitness(ctx context.Context, role fleet.Role) (age time.Duration, err error) {
	// The admitted leaders, since a deposed one may still be up.
	admitted, err := p.Store.Overview(ctx)
	if err != nil {
		return 0, err
	}
	var mu sync.Mutex
	var clock fleet.Timestamp
	var replaying []fleet.NodeName
	xids := map[fleet.ClusterName]map[fleet.NodeName]xidState{role.Standby: {}, role.Primary: {}}
	group, checks := errgroup.WithContext(ctx)
	group.SetLimit(parallelChecks)
	group.Go(func() error { return p.reachCoordinator(checks, role.Primary) })
	for _, cluster := range []fleet.ClusterName{role.Standby, role.Primary} {
		for _, node := range role.Nodes {
			group.Go(func() error {
				state, err := p.checkNode(checks, role, cluster, node, admitted.Leader(cluster, node))
				mu.Lock()
				xids[cluster][node] = state.xids
				if cluster == role.Primary {
					clock = max(clock, state.Clock)
				} else if state.replaying {
					replaying = append(replaying, node)
				}
				mu.Unlock()
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	for _, node := range role.Nodes {
		if err := xids[role.Standby][node].checkCanPass(xids[role.Primary][node]); err != nil {
			return 0, fmt.Errorf("node %s could not open: %w", node, err)
		}
	}
	head, err := p.Store.Head(ctx)
	if err != nil {
		return 0, err
	}
	if head.Epoch < role.Reign {
		return 0, fmt.Errorf("it has published no sync point since %q became the primary", role.Primary)
	}
	if age = max(clock.Sub(head.U), 0); age > maxAge+time.Duration(role.Grid) {
		slices.Sort(replaying)
		return age, behind{age, replaying}
	}
	return age, nil
}

type nodeState struct {
	database.State
	replaying bool
	xids      xidState
}

func (p Planner) checkNode(ctx context.Context, role fleet.Role, cluster fleet.ClusterName, node fleet.NodeName, leader fleet.ServerName) (state nodeState, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	server, err := p.Config.Server(leader)
	if err != nil {
		return state, fmt.Errorf("node %s of %q has no leader", node, cluster)
	}
	checks := []func(*pgx.Conn) error{
		func(conn *pgx.Conn) (err error) {
			state.State, err = checkState(ctx, conn, server, cluster == role.Primary)
			return err
		},
		func(conn *pgx.Conn) (err error) {
			if slot, err := database.SlotPosition(ctx, conn); err != nil || slot == 0 {
				return fmt.Errorf("server %q has no replication slot", server.Name)
			}
			state.xids, err = readXids(ctx, conn)
			return err
		},
		func(conn *pgx.Conn) (err error) {
			if cluster == role.Primary {
				return checkAllReplicated(ctx, conn, server, p.Config.ExcludeSchemas)
			}
			state.replaying, err = checkCouldLead(ctx, conn, server)
			return err
		},
	}
	err = checkAtOnce(ctx, server, checks)
	return state, err
}

// checkAtOnce gives the error of the first check that fails. One of the clusters is an ocean away, so each check has a connection of
// its own, on which a statement takes a single round trip.
func checkAtOnce(ctx context.Context, server config.Server, checks []func(*pgx.Conn) error) error {
	settings, err := database.Settings(server, "switchover")
	if err != nil {
		return err
	}
	settings.DefaultQueryExecMode = pgx.QueryExecModeExec
	failures := make([]error, len(checks))
	var all sync.WaitGroup
	for i, check := range checks {
		all.Go(func() {
			conn, err := pgx.ConnectConfig(ctx, settings)
			if err != nil {
				failures[i] = fmt.Errorf("server %q does not answer", server.Name)
				return
			}
			defer database.Close(conn)
			failures[i] = check(conn)
		})
	}
	all.Wait()
	return cmp.Or(failures...)
}

func checkState(ctx context.Context, conn *pgx.Conn, server config.Server, mustWrite bool) (database.State, error) {
	state, err := database.ReadState(ctx, conn)
	if err != nil {
		return state, err
	}
	missing, err := database.MissingObjects(ctx, conn)
	switch {
	case len(missing) > 0:
		err = fmt.Errorf("the extension of server %q is from another build: it lacks %s", server.Name, strings.Join(missing, ", "))
	case err == nil && mustWrite && !state.Writable:
		err = fmt.Errorf("server %q is not taking writes", server.Name)
	}
	return state, err
}

func checkCouldLead(ctx context.Context, conn *pgx.Conn, server config.Server) (replaying bool, err error) {
	var unsynced bool
	if err := conn.QueryRow(ctx, unsyncedSQL).Scan(&unsynced); err != nil || unsynced {
		return false, cmp.Or(err, fmt.Errorf("server %q has fsync off, so it would refuse writes", server.Name))
	}
	if err := checkDecodes(ctx, server); err != nil {
		return false, err
	}
	return isReplaying(ctx, conn)
}

// reachCoordinator finds one in the cluster that is about to become the standby.
func (p Planner) reachCoordinator(ctx context.Context, cluster fleet.ClusterName) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	elected, err := p.Store.Coordinator(ctx, cluster)
	if err != nil {
		return err
	}
	absent := fmt.Errorf("%q has no coordinator running, so it could not follow afterwards", cluster)
	coordinator, err := p.Config.Coordinator(elected.Name)
	if err != nil {
		return absent
	}
	conn, err := p.Transport.Dial(coordinator.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.Connect()
	for state := conn.GetState(); state != connectivity.Ready; state = conn.GetState() {
		if state == connectivity.TransientFailure || !conn.WaitForStateChange(ctx, state) {
			return absent
		}
	}
	return nil
}
