package restore

import (
	"cmp"
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A drill runs unattended, again and again, so it has to destroy what the last one restored. That is safe only if nobody can have put
// anything of value there. So a drill never opens its target for writes, and replaces nothing but a target that is still fenced by a drill.

// enrolledByDrill stands for the deployment of such a target. No real one can have this name.
const enrolledByDrill = "(drill)"

// drill is what the nodes of one drill share.
type drill struct{ members members }

// Drill is Run for the newest sync point, into a target that is empty or holds an earlier drill. It never resumes, so its time is that
// of a whole restore. It reports whether etcd has named the sync point; otherwise it is the newest that the archive has.
func Drill(ctx context.Context, o Options) (r Result, published bool, err error) {
	o.drill = &drill{members: newMembers(ctx, o.Members)}
	var head fleet.Marker
	// Without etcd an archive that stopped long ago would pass, so a drill gives it longer than a restore does.
	if o.Ledger != nil {
		err = insist(ctx, max(o.Wait, ledgerPatience), func(error) bool { return true }, func(ctx context.Context) (err error) {
			head, err = o.Ledger.Head(ctx)
			return err
		})
	}
	if err != nil {
		o.Log.Warn(noLedger, "error", err)
		o.Ledger = nil
	}
	// No history leads to the record of a fork.
	if o.Point = cmp.Or(head.BackTo, head.Number); o.Point == 0 {
		if o.Point, err = newestArchived(ctx, o.Archive); err != nil {
			return r, false, err
		}
	}
	r, err = Run(ctx, o)
	return r, head.Number != 0, err
}

// insist repeats a question for some time, as long as it fails in a way that may pass.
func insist(ctx context.Context, patience time.Duration, mayPass func(error) bool, ask func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if err := ask(ctx); err == nil || !mayPass(err) || supervise.Pause(ctx, pollEvery) != nil {
			return err
		}
	}
}

// newestArchived gives the newest sync point that the archive has for every node that it covers.
func newestArchived(ctx context.Context, a *archive.Archive) (uint64, error) {
	// One node's newest base snapshot may lie beyond the end of another.
	for _, list := range []func(context.Context) (*archive.View, error){a.Recent, a.View} {
		view, err := list(ctx)
		if err != nil {
			return 0, err
		}
		if runs, err := view.Restorable(ctx, nil); err != nil {
			return 0, err
		} else if len(runs) > 0 {
			return runs[len(runs)-1].To.Number, nil
		}
	}
	return 0, problem.New(archive.NotYet, "could not find a sync point that the archive can restore").
		WithHint(`"tidemark status" says what holds the archive back, and "tidemark archive list" what it has.`)
}

// inspect refuses a server of the deployment even if it is empty, and a restore that was not a drill. It changes nothing.
func (d *drill) inspect(ctx context.Context, n *node) error {
	refusal := problem.New(problem.Refused, "cannot drill on server %q", n.server.Name).
		WithHint("Name an empty server outside the deployment with --into, or one that only drills have used.")
	var created bool
	if err := n.conn.QueryRow(ctx, `SELECT to_regclass('tidemark.node') IS NOT NULL`).Scan(&created); err != nil {
		return err
	}
	if created {
		err := n.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.node WHERE deployment = $1)`, enrolledByDrill).Scan(&n.replacesDrill)
		if err != nil {
			return err
		}
	}
	target, err := identify(ctx, n.conn)
	if err != nil {
		return err
	}
	if d.members.haveAddressOf(ctx, target) {
		return refusal.WithDetail("It has the address of a server of the deployment.")
	}
	if !n.replacesDrill && d.members.answerAs(target) {
		return refusal.WithDetail("It is a server of the deployment, under another address.")
	}
	if err := n.inspect(ctx, ""); err != nil || n.stage == "" {
		return err
	}
	return refusal.WithDetail("It holds a restore that was not a drill.")
}

// enrolment is what the target has for its deployment while it is fenced.
func (n *node) enrolment() string {
	if n.drill != nil {
		return enrolledByDrill
	}
	return enrolledAs
}

// replaceDrill is claim for a target that holds an earlier drill, whose tables the first stage then drops.
func (n *node) replaceDrill(ctx context.Context, memory int64) (err error) {
	if n.term, err = history.TakeTerm(ctx, n.conn); err != nil {
		return err
	}
	if err := initcopy.Reset(ctx, n.conn, n.term); err != nil {
		return err
	}
	statements := n.term.Statements()
	n.queueRecord(statements, "", memory)
	return n.conn.SendBatch(ctx, statements).Close()
}

// endDrill is release for a drill. The target can then be read, and stays fenced.
func (n *node) endDrill(ctx context.Context) error {
	statements := n.term.Statements()
	statements.Queue(returnPasswords)
	statements.Queue(`DELETE FROM tidemark.copy`)
	return n.finish(ctx, statements)
}
