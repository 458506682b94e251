// Package rejoin turns a node of the old primary into a standby of the new reign, with no copy.
//
// After a switchover the node is at the base already. After a failover it holds commits beyond the base, which clients
// may have been told of, so it waits for an operator's consent and then works through these stages:
//
//	save     read the log, and store every commit above the base: as a report, and as history
//	rewind   undo that history, and prove by a scan that the tables are the twin's at the base
//	start    open the books at the base, from where the ordinary session takes over
//
// If the log cannot take the node back, one of the next two follows the save, and then the third:
//
//	compare  after a lost schema change, which cannot be undone: prove by a scan that the report explains every row
//	ask      if the report may lack something: wait until an operator accepts that
//	recopy   give the tables up, so that the twin's are copied
//
// If the archive can give back all that the lost schema changes reached, compare restores that, rewinds the rest, and leads to start.
//
// If the failover went back to an earlier sync point, the log no longer has all that must be undone: the slot has moved on with
// the sync points. The save then starts with the history that the twin saved before it went back.
//
// Each stage names the next in the transaction that ends it, so any of them can be interrupted. Nothing is undone before
// its report is durable, and no row is dropped without a report unless the operator has said so.
package rejoin

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/store"
)

// The stages, as tidemark.reigns stores them.
const (
	stageSave    = "save"
	stageRewind  = "rewind"
	stageStart   = "start"
	stageCompare = "compare"
	stageAsk     = "ask"
	stageRecopy  = "recopy"
	stageNone    = ""
)

// Unreported is the code for a node that may hold lost writes that its log does not show. It waits for consent to
// discard them.
const Unreported problem.Code = "unreported_writes"

// AsksForMore reports whether a node has answered the consent of a revision with that code.
func AsksForMore(r store.Report, consent int64) bool {
	return r.Obstacle != nil && r.Obstacle.Code == Unreported && r.Revision > consent
}

// follower is one attempt, on the leader of one node.
type follower struct {
	lease.Env
	conn    *pgx.Conn
	role    fleet.Role
	term    history.Term
	consent store.Rejoin
	// consents yields each consent that an operator gives.
	consents <-chan store.Rejoin
	// outdated is a revision of etcd. A consent from before it was meant for another disk.
	outdated int64
	// waiting is told what the node needs from an operator, and then nil.
	waiting func(error)
	// preserve keeps for the archive the history that a new copy destroys. The node may still owe that from before its promotion.
	preserve func(context.Context) error
	// refill takes the place of a new copy on a node that has no twin to copy from. See Retract.
	refill func(context.Context) error

	// twin is the server that the base came from.
	twin config.Server
	// ahead is nil unless the reign began with a switchover.
	ahead *readsAhead
}

// Follow returns once the leader of a node of role's standby cluster is ready to apply role's reign. If it has to wait
// for an operator, it does, and tells waiting why.
func Follow(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role, waiting func(error), preserve func(context.Context) error) error {
	state, err := database.ReadState(ctx, conn)
	if err != nil {
		return err
	}
	at, err := readProgress(ctx, conn, role.Reign)
	if err != nil || state.Side == fleet.Standby && state.Reign == role.Reign && at.stage == stageNone {
		return err
	}
	// A failover is about to promote this node as it is, and may count on every commit that it has not undone yet.
	if !role.Publishes() {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := &follower{Env: env, conn: conn, role: role, consents: env.Store.WatchRejoin(ctx, role.Reign), waiting: waiting, preserve: preserve}
	if !role.Diverged {
		f.ahead = f.readAhead(ctx)
	}
	if err := f.reviewEarlierRejoin(ctx); err != nil {
		return err
	}
	for {
		err := f.run(ctx)
		if problem.Has(err, Unreported) && f.hasNewerConsent(ctx) {
			// The command that gave it would take this attempt's refusal for the answer.
			if err := f.awaitConsent(ctx, nil); err != nil {
				return err
			}
			continue
		}
		if err = promote.Explain(ctx, env, role.Reign, store.Following, err); !problem.Has(err, Unreported) {
			return err
		}
		// Another scan would find the same.
		env.Log.Error("cannot rejoin without an operator", "error", problem.Render(err))
		if err := f.awaitConsent(ctx, err); err != nil {
			return err
		}
	}
}

// reviewEarlierRejoin deals with a node that has followed this reign before, and has come back with an older disk. If it listed all
// its lost writes then, this disk holds nothing that has not been given up already, and nobody is asked again. If it did not, this disk
// may hold what was missing. The node then takes its acknowledgement back, so that "tidemark rejoin" sees that there is work to do.
func (f *follower) reviewEarlierRejoin(ctx context.Context) error {
	earlier, err := f.Store.Success(ctx, f.role.Reign, store.Following, f.Server.Node)
	switch {
	case err != nil || earlier.Revision == 0:
	case earlier.Obstacle != nil:
		f.outdated = earlier.Revision
	case earlier.Incomplete:
		f.outdated, err = f.Store.WithdrawSuccess(ctx, f.role.Reign, store.Following, f.Server.Node, store.Report{
			Server: f.Server.Name, Obstacle: &store.Obstacle{Code: problem.Refused, Fact: "it has come back with another disk, and has to rejoin again"},
		})
	default:
		f.consent = store.Rejoin{Discard: true, Revision: earlier.Revision}
	}
	return err
}

// Acknowledge reports that Follow has returned.
func Acknowledge(ctx context.Context, env lease.Env, role fleet.Role) error {
	if role.Reign == 1 {
		return nil
	}
	conn, err := database.Connect(ctx, env.Server, "handoff")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	at, err := readProgress(ctx, conn, role.Reign)
	if err != nil {
		return err
	}
	// The report also has what the node undid in the reigns since the last sync point.
	whole, err := listedAll(ctx, conn, role.FirstWithoutPoint(), role.Reign)
	if err != nil {
		return err
	}
	return env.Store.Report(ctx, role.Reign, store.Following, env.Server.Node,
		store.Report{Server: env.Server.Name, Recopy: at.recopy, Incomplete: !whole && role.Diverged})
}

// progress is the node's row of tidemark.reigns.
type progress struct {
	stage string
	// recopy says why the node has to be copied again, if it has.
	recopy string
	// incomplete says that the node may have lost writes which its report lacks.
	incomplete bool
}

// doubt is the progress of a node whose report may lack something. Only an operator can let it go on.
func doubt(why string) progress { return progress{stage: stageAsk, recopy: why, incomplete: true} }

func readProgress(ctx context.Context, q database.Querier, r fleet.Epoch) (p progress, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(todo, ''), coalesce(recopy, ''), incomplete FROM tidemark.reigns WHERE reign = $1`, int64(r)).
		Scan(&p.stage, &p.recopy, &p.incomplete)
	if errors.Is(err, pgx.ErrNoRows) {
		return progress{recopy: "it has a new disk, so nothing is known of what it held", incomplete: true}, nil
	}
	return p, err
}

// hasNewerConsent reports whether an operator is known to have given a consent since the one that the node goes by.
func (f *follower) hasNewerConsent(ctx context.Context) bool {
	newest, err := f.Store.RejoinRevision(ctx, f.role.Reign)
	return err == nil && newest > max(f.consent.Revision, f.outdated)
}

// awaitConsent waits for one that is newer than the last.
func (f *follower) awaitConsent(ctx context.Context, why error) error {
	f.ahead = nil // an operator may take hours
	f.waiting(why)
	defer f.waiting(nil)
	for known := max(f.consent.Revision, f.outdated); f.consent.Revision <= known; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case f.consent = <-f.consents:
		}
	}
	return nil
}

func (f *follower) needConsent(ctx context.Context) error {
	if f.consent.Revision != 0 {
		return nil
	}
	f.Log.Warn(`this node may hold writes that the failover lost; it stays fenced until "tidemark rejoin"`, "point", f.role.Origin().Number)
	if f.role.Diverged && f.outdated == 0 {
		// "tidemark status" knows of this wait from the role record, and knows too whether it is safe to advise a rejoin yet.
		return f.awaitConsent(ctx, nil)
	}
	return f.awaitConsent(ctx, problem.New(problem.Refused, "cannot follow reign %d yet: server %q may hold writes that the primary lacks", f.role.Reign, f.Server.Name).
		WithHint(`Run "tidemark rejoin".`))
}

func (f *follower) run(ctx context.Context) error {
	if err := f.stepDown(ctx); err != nil {
		return err
	}
	state, err := f.fetchBase(ctx)
	start := base{State: state.State, resume: state.TwinResume}
	if err == promote.ErrResumed {
		// The twin's log goes on as before the handoff, so this node's own books say where to read it from. A node that was
		// refilled from the archive has no position in that log.
		start, err = ownBase(ctx, f.conn, f.role.Origin().U)
		start.resume = state.TwinResume
		start.unknown = start.unknown || start.Resume == 0
	}
	if err != nil {
		return err
	}
	if err := database.RequireRole(ctx, f.conn, f.role); err != nil {
		return err
	}
	return f.runStages(ctx, start)
}

func (f *follower) runStages(ctx context.Context, base base) (err error) {
	if f.term, err = history.TakeTerm(ctx, f.conn); err != nil {
		return err
	}
	for {
		// Read under the term, so it cannot be a stage that another life of this agent has finished since.
		at, err := readProgress(ctx, f.conn, f.role.Reign)
		if err != nil || at.stage == stageNone {
			return err
		}
		f.Log.Info("becoming the standby", "reign", f.role.Reign, "stage", at.stage)
		if at.stage == stageRewind || at.stage == stageCompare || at.stage == stageRecopy {
			if err := f.disableSubscriptions(ctx, at); err != nil {
				return err
			}
		}
		switch {
		case at.stage == stageSave:
			err = f.save(ctx, base, at)
		case at.stage == stageAsk:
			err = f.giveUp(ctx, at.recopy)
		case at.stage == stageRecopy:
			err = f.recopy(ctx)
		case base.unknown:
			// There is nothing to compare a scan with. But the save goes on with such a base only if it has checked the slot's
			// exact position.
			err = f.moveTo(ctx, progress{stage: stageRecopy, recopy: "it no longer holds the sync point that its twin went on from"})
		case at.stage == stageRewind:
			err = f.rewind(ctx, base.State)
		case at.stage == stageCompare:
			err = f.compare(ctx, base.State)
		case at.stage == stageStart:
			err = f.start(ctx, base.State)
		}
		if err != nil {
			return err
		}
	}
}

func (f *follower) start(ctx context.Context, base history.State) error {
	if f.role.Course == fleet.Back {
		// A node that never opened may have applied beyond the base.
		if _, _, err := history.Settle(ctx, f.conn, f.term, base.U); err != nil {
			return err
		}
	}
	return f.endStage(ctx, func(tx pgx.Tx) (progress, error) { return progress{}, history.Start(ctx, tx, f.term, base) })
}

func (f *follower) recopy(ctx context.Context) (err error) {
	if f.refill == nil {
		if err := f.preserve(ctx); err != nil {
			return err
		}
		defer database.StartEndingBlockers(ctx, f.Server, f.Config.Agent.ReaderPatience, f.Log)()
		err = initcopy.Reset(ctx, f.conn, f.term)
	} else if err = f.refill(ctx); err == nil {
		f.term, err = history.TakeTerm(ctx, f.conn) // the refill took one of its own
	}
	if err != nil {
		return err
	}
	return f.moveTo(ctx, progress{})
}

// endStage runs work in a transaction that holds the term, and records there the stage that work names as the next.
func (f *follower) endStage(ctx context.Context, work func(pgx.Tx) (progress, error)) error {
	return pgx.BeginFunc(ctx, f.conn, func(tx pgx.Tx) error {
		if err := tx.SendBatch(ctx, f.term.Statements()).Close(); err != nil {
			return err
		}
		next, err := work(tx)
		if err == nil {
			_, err = tx.Exec(ctx, `
				UPDATE tidemark.reigns SET todo = nullif($2, ''), recopy = coalesce(nullif($3, ''), recopy), incomplete = incomplete OR $4
				WHERE reign = $1`, int64(f.role.Reign), next.stage, next.recopy, next.incomplete)
		}
		return err
	})
}

func (f *follower) moveTo(ctx context.Context, next progress) error {
	return f.endStage(ctx, func(pgx.Tx) (progress, error) { return next, nil })
}

// giveUp goes on to a new copy if the operator allows what that destroys, and else says what is at stake.
func (f *follower) giveUp(ctx context.Context, why string) error {
	if err := f.needConsent(ctx); err != nil {
		return err
	}
	if f.consent.Discard {
		return f.moveTo(ctx, progress{stage: stageRecopy, recopy: why, incomplete: true})
	}
	return f.unreported(why)
}

func (f *follower) unreported(why string) error {
	return problem.New(Unreported, "cannot list all that server %q lost: %s", f.Server.Name, why).
		WithDetail("Its tables may be the only record of some writes. A new copy would replace them.").
		WithHint(`Save what you need with %s, then run "tidemark rejoin --discard-unreported".`, database.StaleDump)
}

func (f *follower) fetchBase(ctx context.Context) (base promote.Base, err error) {
	if f.ahead != nil && f.ahead.fetching.Wait() == nil {
		f.twin, base, f.ahead = f.ahead.twin, f.ahead.base, nil
		return base, nil
	}
	base, f.twin, err = f.askTwinForBase(ctx)
	return base, err
}

// askTwinForBase asks the twin's leader, and gives up when that changes.
func (f *follower) askTwinForBase(ctx context.Context) (base promote.Base, twin config.Server, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	leaders := f.Store.WatchLeader(ctx, f.role.Primary, f.Server.Node)
	var leader store.Leader
	for leader.Term == 0 {
		select {
		case <-ctx.Done():
			return base, twin, context.Cause(ctx)
		case leader = <-leaders:
		}
	}
	go func() {
		select {
		case <-ctx.Done():
		case next := <-leaders:
			cancel(fmt.Errorf("%s has been admitted as the twin's leader", next.Server))
		}
	}()
	if twin, err = f.Config.Server(leader.Server); err == nil {
		base, err = promote.FetchBase(ctx, f.Env, f.role, twin)
	}
	return base, twin, err
}
