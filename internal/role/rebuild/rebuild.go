// Package rebuild makes a deployment's records in etcd anew, from what its servers remember.
//
// Every leader keeps the newest role record that its agent has acted on, and the standby's nodes keep the ledger. A rebuild:
//
//  1. reads all of them, and takes the newest role record. It never chooses a primary itself, nor on one node's word.
//  2. fences each of them with that record in a new epoch and with a new identity. From then on no other etcd, however old
//     or new, can give them a lease, promote them or roll them back.
//  3. waits, if some do not answer, until those cannot resume their leases without the others' consent.
//  4. makes etcd anew from one member, if it has no quorum or its members may have different histories.
//  5. writes the records, with a gap in the numbers of the sync points.
//
// It can be interrupted anywhere and run again. model/rebuild.pml checks these steps.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// foundTimeout bounds the wait for an etcd that has been made anew to elect its leader.
	foundTimeout = time.Minute
	// orderAgainAfter is how long a member has to show a new etcd, if its answer to the order was lost.
	orderAgainAfter = 15 * time.Second
)

// Rebuilder is one run of the command.
type Rebuilder struct {
	Config    *config.Config
	Store     *store.Store
	Transport *transport.Transport
	Time      *truetime.Clock
	// Without names the clusters and servers that the operator says are down.
	Without []string
	// Believe names the servers whose records count even if no other node confirms them.
	Believe []string
	// Promote is the cluster that a forced failover is to make the primary. If its servers say that it is the primary already, they
	// have missed the handoff that the operator knows of.
	Promote fleet.ClusterName
	// AcceptClosedNodes is a forced failover's consent to nodes that cannot open, as one whose replicas are down cannot.
	AcceptClosedNodes bool
	// Say is told each step as it begins.
	Say func(format string, args ...any)

	// archive is what a plan has read. The later steps do not wait for the archive again.
	archive archived
}

const (
	// agentPatience is how long a finished rebuild waits for the standby's agents, whose word the primary needs to take writes.
	agentPatience  = 20 * time.Second
	askAgentsEvery = 100 * time.Millisecond
)

// Result is what a rebuild has written.
type Result struct {
	Role fleet.Role
	// Known is the newest sync point that was found. Head is the same, or the one that the rebuild published after the gap.
	Known, Head fleet.Marker
	// Fenced says why nodes of the primary that answer take no writes yet.
	Fenced error
}

// Plan changes nothing.
func (b Rebuilder) Plan(ctx context.Context) (Plan, error) {
	for _, name := range b.Without {
		if _, err := b.Config.Server(fleet.ServerName(name)); err != nil && b.Config.Cluster(fleet.ClusterName(name)).Name == "" {
			return Plan{}, problem.New(problem.BadConfig, "cannot find a cluster or a server %q in %s", name, b.Config.Path).WithHint("Correct --without.")
		}
	}
	// The archive comes before the servers, so that it is not ahead of them merely because sync points go on.
	b.archive = readArchive(ctx, b.Config, spareArchiveTimeout)
	e, plan, err := b.survey(ctx)
	if err == nil && b.archive.timedOut && e.serversLag(plan.Role) {
		b.archive = readArchive(ctx, b.Config, archiveTimeout)
		_, plan, err = b.survey(ctx)
	}
	return plan, err
}

// Replan is Plan for a caller who has made one, and asks whether it still holds.
func (b Rebuilder) Replan(ctx context.Context, earlier Plan) (Plan, error) {
	b.archive = earlier.archive
	_, plan, err := b.survey(ctx)
	return plan, err
}

func (b Rebuilder) survey(ctx context.Context) (evidence, Plan, error) {
	b.Time.Ask(ctx)
	e, err := b.gather(ctx, true)
	if err != nil {
		return e, Plan{}, err
	}
	plan, err := e.plan(b.Without)
	if err == nil && plan.NoQuorum {
		_, err = b.Store.ChooseFounder(ctx, b.Without, false)
	}
	return e, plan, err
}

// Run carries out a plan that the operator has seen.
func (b Rebuilder) Run(ctx context.Context, shown Plan) (Result, error) {
	b.archive = shown.archive
	// A person may have taken long to answer.
	before, err := b.gather(ctx, !shown.NoQuorum)
	if err != nil {
		return Result{}, err
	}
	plan, err := before.plan(b.Without)
	if err != nil {
		return Result{}, err
	}
	if plan.Role.Primary != shown.Role.Primary || plan.NoQuorum != shown.NoQuorum {
		return Result{}, changed()
	}
	role := plan.Role

	if err := tryFences(ctx, before, role); err != nil {
		return Result{}, err
	}
	b.Say("fencing the servers against every earlier etcd")
	err = eachLeader(before, role, func(r record) error { return fence(ctx, r, role) })
	if errors.Is(err, errOvertaken) {
		return Result{}, problem.New(problem.Superseded, "could not rebuild: %w", err).
			WithDetail("A handoff or another rebuild has come in between. Any server that was fenced gets no leases until a rebuild has finished.").
			WithHint(`Look at "tidemark status" before you run this again.`)
	}
	if err != nil {
		return Result{}, problem.New(problem.Unreachable, "could not fence every server: %w", err).
			WithHint("Run this again. The servers that were fenced get no leases until it has finished.")
	}
	unheard := slices.Clone(plan.Unheard)
	for _, leader := range plan.Unproved {
		unheard = append(unheard, "a successor of "+leader)
	}
	if len(unheard) > 0 {
		wait := lease.OutlastLapse(role.Lease)
		b.Say("waiting %v, after which %s cannot resume any lease unaided", wait.Round(time.Second), some(unheard))
		if err := supervise.Pause(ctx, wait); err != nil {
			return Result{}, err
		}
	}
	after, err := b.settle(ctx, role)
	if err != nil {
		return Result{}, err
	}
	etcd := b.Store
	parted := after.quorum && b.mayHaveParted(ctx, before)
	if parted {
		if after.handoffs, err = b.Store.Handoffs(ctx, 0); err != nil {
			return Result{}, err
		}
		after.quorum = false
		after.etcd.Role.Revision = 0
	}
	if !after.quorum {
		if etcd, err = b.found(ctx, parted, role.Identity.At.Time()); err != nil {
			return Result{}, err
		}
		defer etcd.Close()
	}
	result, err := b.install(ctx, etcd, after, role)
	if err != nil {
		return result, err
	}

	// Their agents would ask the standby first, which may be among those that are gone.
	var answering []config.Server
	for _, node := range role.Nodes {
		if r, found := after.leaderOf(role.Primary, node); found {
			answering = append(answering, r.Server)
		}
	}
	// The hook has stopped only those. A standby that has fallen silent since the survey may have been promoted.
	stopped := slices.ContainsFunc(role.Nodes, func(node fleet.NodeName) bool {
		_, answered := after.leaderOf(role.Standby, node)
		return !answered
	})
	env := lease.Env{Config: b.Config, Store: etcd, Transport: b.Transport, Time: b.Time, ByOperator: stopped}
	result.Fenced = Unfence(ctx, env, result.Role, answering)
	if result.Fenced != nil && role.Reign == role.Epoch {
		result.Fenced = Unfence(ctx, env, result.Role, answering) // in a new reign their agents have to find this etcd, and open them first
	}
	if HasLapsed(result.Fenced) {
		b.Say("waiting for the agents of %s", role.Standby)
		result.Fenced = awaitStandby(ctx, env, result.Role, answering, result.Fenced)
	}
	if result.Fenced != nil && isOvertaken(ctx, after, result.Role) {
		return result, changed()
	}
	return result, nil
}

// Rehearse writes to a scratch etcd what Run would write to a new one. It changes nothing in the deployment.
func (b Rebuilder) Rehearse(ctx context.Context, plan Plan, scratch *store.Store) error {
	e, err := b.gather(ctx, false)
	if err != nil {
		return err
	}
	if err := tryFences(ctx, e, plan.Role); err != nil {
		return err
	}
	e.archive = plan.archive
	// Run would commit a prepared batch, to read its digest. Here it counts as still in the spool, from which a failover takes it too.
	for i := range e.servers {
		e.servers[i].held = nil
	}
	b.Say = func(string, ...any) {}
	_, err = b.install(ctx, scratch, e, plan.Role)
	return err
}

// isOvertaken reports whether a leader has been fenced by another rebuild, which makes the records that this one has written void.
func isOvertaken(ctx context.Context, e evidence, role fleet.Role) bool {
	return errors.Is(eachLeader(e, role, func(r record) error {
		if database.NewestPins(ctx, []config.Server{r.Server}).Role.Outdates(role) {
			return errOvertaken
		}
		return nil
	}), errOvertaken)
}

func changed() error {
	return problem.New(problem.Superseded, "could not rebuild: the deployment changed meanwhile").WithHint("Run this again.")
}

// eachLeader works on all enrolled leaders of the members at once, and lets every one finish.
func eachLeader(e evidence, role fleet.Role, work func(record) error) error {
	var mu sync.Mutex
	var failures []error
	var all sync.WaitGroup
	for _, cluster := range []fleet.ClusterName{role.Primary, role.Standby} {
		for _, node := range role.Nodes {
			if r, _ := e.leaderOf(cluster, node); r.enrolled {
				all.Go(func() {
					if err := work(r); err != nil {
						mu.Lock()
						defer mu.Unlock()
						failures = append(failures, fmt.Errorf("%s: %w", r.Name, err))
					}
				})
			}
		}
	}
	all.Wait()
	return errors.Join(failures...)
}

// tryFences comes before the first fence, since the primary loses a lease with that.
func tryFences(ctx context.Context, e evidence, role fleet.Role) error {
	err := eachLeader(e, role, func(r record) error { return tryFence(ctx, r, role) })
	if errors.Is(err, errOvertaken) {
		return problem.New(problem.Superseded, "could not rebuild: %w", err).
			WithDetail("A handoff or another rebuild has come in between. Nothing was changed.").WithHint(`Look at "tidemark status" before you run this again.`)
	}
	if err != nil {
		return problem.New(problem.Unreachable, "cannot rebuild: a leader cannot make a commit durable: %w", err).WithDetail("Nothing was changed.").
			WithHint("Start a synchronous replica of that node, and run this again. If the node is the standby's and its replicas are down, " +
				`name them in "tidemark rebuild --without", or give a forced failover --accept-closed-nodes.`)
	}
	return nil
}

// Check fails where Run would before its first fence. It changes nothing.
func (b Rebuilder) Check(ctx context.Context, plan Plan) error {
	e, err := b.gather(ctx, false)
	if err != nil {
		return err
	}
	return tryFences(ctx, e, plan.Role)
}

// goesSolo reports whether a leader of the standby is fenced on its own disk alone, because the operator does without all its replicas.
// A server that answers is of no use unless the leader's commits reach it.
// They get the fence with its log. One that is promoted first is like a node of --without that has come back.
func (b Rebuilder) goesSolo(e evidence, leader record) bool {
	replicas := slices.DeleteFunc(slices.Clone(e.servers), func(r record) bool {
		return r.Cluster != leader.Cluster || r.Node != leader.Node || r.Name == leader.Name
	})
	counts := func(r record) bool {
		return r.err == nil && leader.replicates || !b.AcceptClosedNodes && !slices.Contains(b.Without, string(r.Name))
	}
	return leader.state.Side == fleet.Standby && len(replicas) > 0 && !slices.ContainsFunc(replicas, counts)
}

// connectToWrite gives a connection whose commits wait for the node's replica, unless the leader is solo.
func (r record) connectToWrite(ctx context.Context) (*pgx.Conn, error) {
	conn, err := database.Connect(ctx, r.Server, "rebuild")
	if err == nil && r.solo {
		if err = database.CommitLocally(ctx, conn); err != nil {
			database.Close(conn)
		}
	}
	return conn, err
}

// tryFence finds out whether fence would succeed.
func tryFence(ctx context.Context, r record, role fleet.Role) error {
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	conn, err := r.connectToWrite(ctx)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if err := requireUnchanged(ctx, conn, r, role); err != nil {
		return err
	}
	// It leaves nothing behind, and locks no row that others use: a commit that waits for a replica outlives its connection.
	_, err = conn.Exec(ctx, `CREATE TEMPORARY TABLE durable () ON COMMIT DROP`)
	return err
}

var errOvertaken = errors.New("its role record has changed since it was read")

// requireUnchanged fails if a server has learned something since it was surveyed that a planned record would wipe out. A new epoch
// of the same reign is no such thing, and neither is the fence of an earlier rebuild.
func requireUnchanged(ctx context.Context, q database.Querier, surveyed record, planned fleet.Role) error {
	now, err := database.ReadPins(ctx, q)
	if err != nil {
		return err
	}
	news := now.Role.Reign > planned.Reign || now.Role.Changes > planned.Version().Changes
	if now.Outdates(planned) || now.Role != surveyed.pins.Role && news {
		return errOvertaken
	}
	return nil
}

const fenceAttempts = 5

// fence is durable before it returns, and on the node's replica too unless the leader is solo. It compares and swaps: r is what the plan was made from.
// The server's agent may end its session, as when both reach for the term, and it then starts again.
func fence(ctx context.Context, r record, role fleet.Role) (err error) {
	for range fenceAttempts {
		var ended bool
		ended, err = fenceOnce(ctx, r, role)
		if !ended {
			break
		}
	}
	return err
}

// fenceOnce also says whether it failed because the server ended its session. That comes with no error code if a commit was waiting.
func fenceOnce(ctx context.Context, r record, role fleet.Role) (ended bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	conn, err := r.connectToWrite(ctx)
	if err != nil {
		return false, err
	}
	defer database.Close(conn)
	err = fenceOn(ctx, conn, r, role)
	return err != nil && conn.IsClosed() && ctx.Err() == nil, err
}

func fenceOn(ctx context.Context, conn *pgx.Conn, r record, role fleet.Role) error {
	err := database.Briefly(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `SELECT FROM tidemark.pins FOR UPDATE`); err != nil {
			return err
		}
		if err := requireUnchanged(ctx, tx, r, role); err != nil {
			return err
		}
		return database.PinRole(ctx, tx, role)
	})
	if err != nil {
		return err
	}
	// An etcd that had gone back may have given a deposed server a lease. The primary's leases end too, or one of its nodes
	// would still accept the old epoch after another had opened the new one. This also voids the tokens of renewals in flight.
	if _, err := conn.Exec(ctx, `SELECT tidemark.void_lease(true)`); err != nil {
		return err
	}
	if r.state.Side == fleet.Standby {
		_, err = history.TakeTerm(ctx, conn) // see database.RequireCurrent
	}
	return err
}

// settle reads the servers again, now that the standby's nodes stand still.
func (b Rebuilder) settle(ctx context.Context, role fleet.Role) (evidence, error) {
	e, err := b.gather(ctx, true)
	if err != nil {
		return e, err
	}
	if _, err := e.unheard(role, b.Without); err != nil {
		return e, err
	}
	if slices.ContainsFunc(e.servers, func(r record) bool { return r.role.Version().Outdates(role) }) {
		return e, changed()
	}
	if err := b.readRefusals(ctx, &e); err != nil {
		return e, err
	}
	if e.archive.err == nil && e.serversLag(role) { // a node that does not answer may have archived more since the plan
		if again := readArchive(ctx, b.Config, archiveTimeout); again.err == nil {
			e.archive = again
		}
	}
	head := e.head(role)
	if err := e.requireSecondWord(role, head, b.Without); err != nil { // the markers have been read again
		return e, err
	}
	// The digest of a prepared batch cannot be read. It is about to be published, so it may be committed.
	u, nodes := e.furthestCommon(role, head)
	for _, r := range nodes {
		if slices.Contains(r.held, u) {
			i := slices.IndexFunc(e.servers, func(other record) bool { return other.Name == r.Name })
			if err := errors.Join(commitHeld(ctx, r, role, u), e.servers[i].read(ctx, b.Config)); err != nil {
				return e, err
			}
		}
	}
	return e, nil
}

// commitHeld commits the prepared batch u, and undoes all that the server holds above it. role is the record that this rebuild has
// fenced the server with. If the command was frozen meanwhile, another rebuild may have finished, and what lies above u is then published.
func commitHeld(ctx context.Context, r record, role fleet.Role, u fleet.Timestamp) error {
	conn, err := r.connectToWrite(ctx)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	term, err := history.TakeTerm(ctx, conn)
	if err != nil {
		return err
	}
	// This comes after the term, which whoever pins a later record takes away. See database.RequireCurrent.
	err = database.RequireRole(ctx, conn, role)
	if problem.Has(err, database.StaleEtcd) {
		return changed()
	}
	if err != nil {
		return err
	}
	_, _, err = history.Settle(ctx, conn, term, u)
	return err
}

// mayHaveParted reports whether etcd has to be made anew although it has a quorum. A quorum that has gone back does not take the
// other members with it. One that knew more keeps its own history, and Raft does not notice. So a member that is silent then may not
// return as it is. Nothing can be done about an etcd that is not ours.
func (b Rebuilder) mayHaveParted(ctx context.Context, before evidence) bool {
	parted, whole := b.Store.CompareMembers(ctx)
	wentBack := before.etcd.Role.Epoch != 0 && slices.ContainsFunc(before.servers, func(r record) bool {
		return r.pins.Point > before.etcd.Head.Number && r.pins.Point >= before.etcd.Role.FirstNumber || r.pins.Role.Reign > before.etcd.Role.Reign
	})
	if !parted && (whole || !wentBack) {
		return false
	}
	_, err := b.Store.ChooseFounder(ctx, b.Without, true)
	return err == nil
}

// found gives a way to the new etcd. b.Store may be bound to the old one.
func (b Rebuilder) found(ctx context.Context, parted bool, after time.Time) (*store.Store, error) {
	founder, err := b.Store.ChooseFounder(ctx, b.Without, parted)
	if err != nil {
		return nil, err
	}
	b.Say("making a new etcd on member %s; the others join it when they can", founder)
	unanswered, ordered := b.Store.Found(ctx, founder, parted, after), time.Now()
	if unanswered != nil && !wire.Unanswered(unanswered) {
		return nil, unanswered
	}
	only := *b.Config
	only.Etcd = slices.DeleteFunc(slices.Clone(only.Etcd), func(m config.EtcdMember) bool { return m.Name != founder })
	// Each attempt has a Store of its own, since one that the old etcd has answered stays bound to that.
	for giveUp := time.Now().Add(foundTimeout); time.Now().Before(giveUp); {
		if err := supervise.Pause(ctx, 250*time.Millisecond); err != nil {
			return nil, err
		}
		etcd, err := store.Open(&only, "", b.Transport)
		if err != nil {
			return nil, err
		}
		attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err = etcd.Role(attempt)
		cancel()
		if problem.Has(err, store.NotInitialised) {
			return etcd, nil
		}
		etcd.Close()
		if unanswered != nil && time.Since(ordered) > orderAgainAfter {
			unanswered, ordered = b.Store.Found(ctx, founder, parted, after), time.Now() // one that has a quorum by now refuses
		}
	}
	return nil, problem.New(problem.Unreachable, "could not reach the new etcd on member %q", founder).WithHint("Read that member's log, and run this again.")
}

func (b Rebuilder) install(ctx context.Context, etcd *store.Store, e evidence, role fleet.Role) (result Result, err error) {
	result.Known = e.head(role)
	role.Identity.Forced = role.Identity.Forced || !e.quorum
	if !role.Identity.Forced && e.etcd.Role.Epoch == 0 {
		// An earlier run may have made this etcd and stopped. Unless it is marked as forced, it could give no leases.
		if role.Identity.Forced, err = etcd.IsMinority(ctx); err != nil {
			return result, err
		}
	}
	role.RebuiltAt = fleet.TimestampAt(e.now.Add(time.Since(e.gathered)))
	contents := e.contents(role)
	// A note that went with etcd is stored as zero. If it were missing, the present head would be noted in its place.
	contents.LastPoints = map[fleet.NodeName]fleet.Marker{}
	for node := range role.Keepers {
		contents.LastPoints[node] = e.etcd.LastPoints[node]
	}
	contents.Handoffs = slices.DeleteFunc(e.handoffs, func(h fleet.Handoff) bool { return !h.Over() })
	if len(contents.Markers) > 0 {
		result.Head = contents.Markers[len(contents.Markers)-1]
	}
	if role.Reign > 1 {
		kept, err := etcd.Standing(ctx, role.Reign-1)
		if err != nil {
			return result, err
		}
		if kept.Handoff.Step() != fleet.Done {
			contents.Handoffs = slices.DeleteFunc(contents.Handoffs, func(h fleet.Handoff) bool { return h.Epoch == role.Reign-1 })
			contents.Handoffs = append(contents.Handoffs, beginning(role, b.Transport.Who().Name, e.now))
		}
	}
	b.Say("writing the records")
	result.Role, err = etcd.Install(ctx, e.etcd.Role.Revision, contents)
	return result, err
}

// Unfence gives these servers of the primary a lease each, on the operator's word that the standby has not been promoted.
func Unfence(ctx context.Context, env lease.Env, role fleet.Role, servers []config.Server) error {
	ctx, cancel := context.WithTimeout(ctx, serverTimeout+lease.Outlast(role.Lease))
	defer cancel()
	env.Memory, env.Log = new(lease.Memory), slog.New(slog.DiscardHandler)
	failures := make([]error, len(servers))
	var all sync.WaitGroup
	for i, server := range servers {
		all.Go(func() {
			own := env
			own.Server = server
			failures[i] = lease.Unfence(ctx, own, role)
		})
	}
	all.Wait()
	return errors.Join(failures...)
}

// awaitStandby repeats Unfence while it lacks the word of the standby's agents, for agentPatience at most. Every agent starts afresh
// when it sees a rebuilt etcd, and answers nobody meanwhile.
func awaitStandby(ctx context.Context, env lease.Env, role fleet.Role, servers []config.Server, fenced error) error {
	for giveUp := time.Now().Add(agentPatience); HasLapsed(fenced) && time.Now().Before(giveUp) && supervise.Pause(ctx, askAgentsEvery) == nil; {
		fenced = Unfence(ctx, env, role, servers)
	}
	return fenced
}

// HasLapsed reports whether one of some joined errors says that the primary waits for the standby's word.
func HasLapsed(err error) bool {
	if joined, is := err.(interface{ Unwrap() []error }); is {
		return slices.ContainsFunc(joined.Unwrap(), HasLapsed)
	}
	return problem.Has(err, lease.Lapsed)
}
