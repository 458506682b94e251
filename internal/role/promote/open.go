// Package promote does a node's part in a handoff as the primary: sealing the epoch that ends, and opening the reign that
// begins. Package rejoin does the part of the node that steps down.
//
// Everything here can be interrupted anywhere and started again. A node becomes the primary in one transaction, and
// gets no lease before that, so until then it is just a standby that has stopped applying.
package promote

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/subscribers"
)

// NotAtBase is the code for a node that does not hold the sync point from which a reign starts.
const NotAtBase problem.Code = "not_at_base"

// Settle undoes what a standby node holds beyond the last sync point of a revoked epoch. Open would do the same; this
// does it while the old lease is still being waited out.
func Settle(ctx context.Context, env lease.Env, conn *pgx.Conn, revoked fleet.Role) error {
	// The term comes first, so that the head cannot be one that a later session has already applied beyond.
	term, err := takeTerm(ctx, conn)
	if err != nil {
		return err
	}
	head, err := env.Store.FinalHead(ctx, revoked)
	if err != nil {
		return err
	}
	if err := database.RequireCurrent(ctx, conn, revoked, head); err != nil {
		return err
	}
	_, _, err = history.Settle(ctx, conn, term, head.U)
	return err
}

// Archive is what a promotion needs of the archive.
type Archive struct {
	// Refill brings a node that lacks the reign's origin there.
	Refill func(context.Context) error
	// Preserve sees to it that the published history from a U on reaches the archive, now or later, although the node destroys it.
	Preserve func(context.Context, fleet.Role, fleet.Timestamp) error
	// OwedBase gives what takes the base snapshot that published sync points still need of the node, or nil.
	OwedBase func(context.Context, fleet.Role) (func(context.Context) error, error)
}

// Open makes the leader of a node of role's primary cluster the primary of role's reign, unless it is already.
func Open(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role, archive Archive) error {
	state, err := database.ReadState(ctx, conn)
	if err != nil || state.Reign == role.Reign && state.Side == fleet.Primary {
		return err
	}
	err = open(ctx, env, conn, role, archive)
	// On the way back the other nodes keep their commits above the base, so this one cannot make do with the base.
	if lacking := problem.From(err); problem.Has(err, NotAtBase) && role.Course != fleet.Back {
		if err = archive.Refill(ctx); err == nil {
			err = open(ctx, env, conn, role, archive)
		} else {
			err = Unfillable(lacking, err)
		}
	}
	return Explain(ctx, env, role.Epoch, store.Opened, err)
}

// Unfillable adds to the error of a node that lacks the base why the archive cannot help.
func Unfillable(lacking *problem.Error, cause error) error {
	detail := lacking.Detail
	if p := problem.From(cause); p != nil && p.Detail != "" {
		detail += " Of the archive: " + p.Detail
	}
	return problem.New(NotAtBase, "%v, and cannot be refilled from the archive: %v", lacking, cause).WithDetail("%s", detail).
		WithHint("It stays fenced, and keeps trying. Promote a replica of this node that holds the point, or bring back its disk or the archive. " +
			`"tidemark failover --dry-run" names the other ways out.`)
}

func open(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role, archive Archive) error {
	started, base := time.Now(), role.Base
	// A server that nobody had told the time would start its reign from its own wall clock.
	if err := env.Time.Tell(ctx, conn); err != nil {
		return err
	}
	term, err := takeTerm(ctx, conn)
	if err != nil {
		return err
	}
	// Only under the term is it certain that no later reign has applied anything for Settle to undo.
	if state, err := database.ReadState(ctx, conn); err != nil {
		return err
	} else if state.Reign >= role.Reign {
		return problem.New(problem.Superseded, "cannot open reign %d: server %q is in reign %d", role.Reign, env.Server.Name, state.Reign)
	}
	if err := database.RequireCurrent(ctx, conn, role, base); err != nil {
		return err
	}
	if role.Course == fleet.Back {
		intact, why, err := Intact(ctx, env, conn, role)
		if err != nil {
			return err
		} else if intact {
			return resume(ctx, env, conn, term, role)
		} else if why != "" {
			return lacks(env, base, "It cannot go on from its last commit: %s.", why)
		}
	}
	// rejoin.Retract has dealt with such commits where it may. This is the last look before the node is taken to be at the base.
	own, err := HoldsOwnCommits(ctx, conn)
	if err != nil {
		return err
	}
	if own {
		return problem.New(problem.Refused, "cannot open server %q: it holds commits of its own, which no rejoin has undone", env.Server.Name).
			WithHint(`It stays fenced. "tidemark failover --dry-run" names the ways out.`)
	}
	if role.Course != fleet.Back && role.Forked() {
		if err := goBack(ctx, env, conn, term, role, archive); err != nil {
			return err
		}
	}
	// Asked before anything is undone, since a new copy may have a batch at that U which was no part of the sync point.
	reach, err := history.ReachOf(ctx, conn, base.U)
	if err != nil {
		return err
	}
	if reach.U != base.U {
		return lacks(env, base, "Its tables cannot be taken there: %s.", reach.Why)
	}
	if _, _, err := history.Settle(ctx, conn, term, base.U); err != nil {
		return err
	}
	contents, err := history.ContentsAt(ctx, conn, base.U)
	if err != nil {
		return err
	}
	if err := requireSortedIndexes(ctx, env, conn, role); err != nil {
		return err
	}
	if err := requireRebuiltSchema(ctx, env, conn, role); err != nil {
		return err
	}
	if err := raiseXids(ctx, env, conn, role, contents); err != nil {
		return err
	}
	if err := storeLastMarkers(ctx, env, conn, base); err != nil {
		return err
	}
	if err := storeOwedBase(ctx, env, role, archive); err != nil {
		return err
	}
	if _, err := database.EnsureSlot(ctx, conn); err != nil {
		return err
	}
	if err := moveSequences(ctx, env, conn, term, role, contents); err != nil {
		return err
	}
	if err := subscribers.Open(ctx, conn, env.Log, env.Config.Slots, role); err != nil {
		return err
	}

	statements := term.Statements()
	statements.Queue(`SELECT tidemark.advance_clock($1)`, int64(max(base.U, base.D)+1))
	queueViews(statements)
	statements.Queue(`UPDATE tidemark.hand_changes SET archived = false`) // the archive has the former primary's schema, and needs a dump of ours
	statements.Queue(`SELECT tidemark.announce_extension_tables()`)
	statements.Queue(`SELECT tidemark.take_side('primary', $1)`, int64(role.Reign))
	// A standby moves its slot on, but not past this lock on the node's row, and never again after it. So the slot stays
	// behind the pin without being moved now, which would read all the log since its last restart point.
	statements.Queue(`INSERT INTO tidemark.reigns (reign, base_u, pin) VALUES ($1, $2, pg_current_wal_insert_lsn())`, int64(role.Reign), int64(base.U))
	statements.Queue(`SELECT tidemark.take_term()`) // ours must not outlive the standby side
	if err := conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	env.Log.Info("became the primary", "reign", role.Reign, "point", base.Number, "took", time.Since(started))
	return nil
}

// lastMarkers is far more than a node can have applied and not stored.
const lastMarkers = 1000

// storeLastMarkers gives a node the sync points that were published as its last session ended. No standby will store them before the
// old primary follows, so until then etcd would have their only copy.
func storeLastMarkers(ctx context.Context, env lease.Env, conn *pgx.Conn, base fleet.Marker) error {
	stored, err := history.LastMarker(ctx, conn)
	if err != nil || stored == 0 || stored >= base.Number {
		return err
	}
	missed := []fleet.Marker{base}
	if base.Predecessor() != stored {
		if missed, err = env.Store.Markers(ctx, stored+1, lastMarkers); err != nil {
			return err
		}
	}
	return history.SaveMarkers(ctx, conn, slices.DeleteFunc(missed, func(m fleet.Marker) bool { return m.Number > base.Number }))
}

// mostGaps leaves a sequence half of its room, since a gap takes a sixteenth at most.
const mostGaps = 8

// moveSequences sets the sequences of a node that holds these contents, which are those of the reign's base.
func moveSequences(ctx context.Context, env lease.Env, conn *pgx.Conn, term history.Term, role fleet.Role, contents history.Contents) error {
	if !role.Diverged {
		return contents.MoveSequences(ctx, conn, term, history.Move{Exact: true})
	}
	// Each primary in between has begun one gap further on, and has given out values from the next.
	gaps := min(1+role.Unsampled(), mostGaps)
	contents.NarrowSequences(role.Base.U)
	short, err := skipGaps(ctx, env, func(tell func(history.ShortGap)) error {
		return contents.MoveSequences(ctx, conn, term, history.Move{Gap: gapSince(env, role, role.Origin()), Gaps: gaps, Short: tell})
	})
	if err != nil {
		return err
	}
	if role.Forked() {
		// The gap is capped for a short sequence, so it alone might not pass the values in the sync points that are given up.
		abandoned, err := ContentsBeforeFork(ctx, conn, role.Fork.From.Epoch+1)
		if err != nil {
			return err
		}
		abandoned.NarrowSequences(role.Origin().U)
		if err := abandoned.MoveSequences(ctx, conn, term, history.Move{Gap: gapSince(env, role, role.Fork.From), Gaps: gaps, OnlyForward: true}); err != nil {
			return err
		}
	}
	return short.requireConsent(ctx, env, role)
}

// gapSince is the SequenceGap for all the time since a sync point.
func gapSince(env lease.Env, role fleet.Role, point fleet.Marker) int64 {
	now, _ := env.Time.Now()
	return SequenceGap(max(now.Sub(point.TrueU()), role.Lease))
}

// SequenceGap is how many values a sequence may have given out in the time that a failover loses. Clients have seen
// those values, though no sync point has. It allows a million a second.
func SequenceGap(lost time.Duration) int64 { return lost.Microseconds() }

// takeTerm does not wait for a backend that is still moving the slot on for the session that has just ended.
func takeTerm(ctx context.Context, conn *pgx.Conn) (history.Term, error) {
	if _, err := conn.Exec(ctx, `SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1 AND active`, database.SlotName); err != nil {
		return 0, err
	}
	return history.TakeTerm(ctx, conn)
}

func lacks(env lease.Env, point fleet.Marker, detail string, args ...any) error {
	return problem.New(NotAtBase, "cannot open server %q: it does not hold sync point %d", env.Server.Name, point.Number).
		WithDetail(detail, args...).WithHint(`It stays fenced. "tidemark failover --dry-run" names the ways out.`)
}

// Explain tells whoever waits for a milestone why this node has not reached it, and gives err back.
func Explain(ctx context.Context, env lease.Env, epoch fleet.Epoch, m store.Milestone, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	if env.Obstructed != nil {
		env.Obstructed(err)
	}
	obstacle := &store.Obstacle{Fact: err.Error()}
	if p := problem.From(err); p != nil {
		obstacle.Code, obstacle.Detail, obstacle.Hint = p.Code, p.Detail, p.Hint
	}
	// Viewers can read etcd. The server's context and detail can quote a row, and carry no SQLSTATE by which they would be redacted.
	e := database.ServerError(err)
	for _, quoting := range []string{e.Where, e.Detail} {
		obstacle.Detail = strings.ReplaceAll(obstacle.Detail, quoting, "")
	}
	_ = env.Store.Report(ctx, epoch, m, env.Server.Node, store.Report{Server: env.Server.Name, Obstacle: obstacle}) // err is what matters
	return err
}
