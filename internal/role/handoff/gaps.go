package handoff

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Gaps says which sequences a failover would move by less than their whole gap. They can give out lost values again.
type Gaps struct {
	// Short has the shortest first.
	Short []ShortGap `json:"short,omitempty"`
	// Unexamined are the nodes that did not answer for all of their sequences in time.
	Unexamined []fleet.NodeName `json:"unexamined,omitempty"`
}

// ShortGap is a history.ShortGap with its node.
type ShortGap struct {
	Node fleet.NodeName `json:"node"`
	history.ShortGap
}

// gaps asks the nodes that a planned failover would open. Each look at a node that is slow or silent takes twice checkTimeout at most.
// Each node looks again as it opens, and reads the consent from the handoff's record.
func (p Planner) gaps(ctx context.Context, plan Plan) Gaps {
	from := plan.Head
	if plan.Target.Number != 0 {
		from = plan.Target
	}
	whole := promote.SequenceGap(max(time.Since(from.TrueU()), plan.Role.Lease))
	return p.askForGaps(plan.promoted(), plan.Role.Nodes, func(node config.Node) ([]history.ShortGap, bool) {
		if slices.ContainsFunc(plan.Ways, func(w Way) bool { return w.Node == node.Name && w.silent }) {
			return nil, false
		}
		short, complete := lookUntilTried(func() ([]history.ShortGap, bool) {
			// A standby's agent has run the trials already, unless it is away or the schema has just changed. Those that do not end in time
			// stay untried, which is an objection.
			if plan.Role.Phase != fleet.Revoked {
				_ = withLeader(ctx, node, history.TrySequences)
			}
			// The gap grows until the nodes open. A guess that it is about to pass is asked for now, or that node would stay closed.
			return readShortGaps(ctx, node, whole+history.GapOfAMinute)
		})
		return slices.DeleteFunc(short, func(gap history.ShortGap) bool { return gap.Values >= whole && !gap.NeedsConsent() }), complete
	})
}

// mostLooks bounds lookUntilTried.
const mostLooks = 4

// lookUntilTried repeats a look at a node's gaps while it finds one untried. The standby goes on applying migrations as it is asked. One that
// comes between the trials and the reading of their outcomes asks for new trials, and one that holds a lock puts a trial off. Neither says
// anything about the sequence's room, so neither should cost an operator's consent.
func lookUntilTried(look func() (_ []history.ShortGap, complete bool)) ([]history.ShortGap, bool) {
	short, complete := look()
	for looks := 1; looks < mostLooks && slices.ContainsFunc(short, history.ShortGap.Untried); looks++ {
		if again, answered := look(); answered {
			short = again
		}
	}
	return short, complete
}

// Untried lists the sequences that a failover has moved by no gap, with consent, because their trials did not end in time.
func (p Planner) Untried(ctx context.Context, role fleet.Role) string {
	gaps := p.askForGaps(role.Primary, role.Nodes, func(node config.Node) ([]history.ShortGap, bool) { return readShortGaps(ctx, node, 1) })
	return nameGaps(slices.DeleteFunc(gaps.Short, func(gap ShortGap) bool { return !gap.Untried() }))
}

func (p Planner) askForGaps(cluster fleet.ClusterName, nodes []fleet.NodeName, ask func(config.Node) (_ []history.ShortGap, complete bool)) (gaps Gaps) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelChecks)
	for _, node := range nodes {
		group.Go(func() error {
			servers := p.Config.Cluster(cluster).Node(node)
			servers.Name = node // the configuration may not list it
			short, examined := ask(servers)
			mu.Lock()
			defer mu.Unlock()
			for _, gap := range short {
				gaps.Short = append(gaps.Short, ShortGap{node, gap})
			}
			if !examined {
				gaps.Unexamined = append(gaps.Unexamined, node)
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	slices.Sort(gaps.Unexamined)
	slices.SortFunc(gaps.Short, func(a, b ShortGap) int {
		return cmp.Or(cmp.Compare(a.Values, b.Values), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Sequence, b.Sequence))
	})
	return gaps
}

func readShortGaps(ctx context.Context, node config.Node, whole int64) (short []history.ShortGap, complete bool) {
	err := withLeader(ctx, node, func(ctx context.Context, conn *pgx.Conn) (err error) {
		short, err = history.ShortGaps(ctx, conn, whole)
		return err
	})
	return short, err == nil
}

// withLeader gives some work on a node's leader checkTimeout at most.
func withLeader(ctx context.Context, node config.Node, work func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	conn, _, err := database.ConnectLeader(ctx, node, "handoff")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// A query may hold a lock that apply needs, so it must not outlive a command that is stopped or cut off.
	if _, err := conn.Exec(ctx, fmt.Sprintf(`SET statement_timeout = %d; SET client_connection_check_interval = 100`, checkTimeout.Milliseconds())); err != nil {
		return err
	}
	return work(ctx, conn)
}

func (g Gaps) needingConsent() []ShortGap {
	return slices.DeleteFunc(slices.Clone(g.Short), func(s ShortGap) bool { return !s.NeedsConsent() })
}

// Describe names the short gaps, and what could not be examined.
func (g Gaps) Describe(w io.Writer) {
	if len(g.Short) > 0 {
		fmt.Fprintf(w, "Some sequences cannot skip their whole gap, and repeat lost values if the lost transactions drew more than this: %s.\n", nameGaps(g.Short))
	}
	if len(g.Unexamined) > 0 {
		fmt.Fprintf(w, "The sequences of %s could not all be examined. Once it has opened, \"tidemark doctor\" names those with a short gap.\n", NameNodes(g.Unexamined))
	}
}

// acceptingGaps: the operator accepts short gaps, and whoever began the handoff did not.
func acceptingGaps(s situation) (bool, string) {
	return s.Request.AcceptShortGaps && !s.Handoff.AcceptShortGaps, ""
}

func acceptGaps(s situation, m *store.Move) {
	m.ChangesRole = false // that would start every node's work again
	m.Handoff.AcceptShortGaps = true
	note(m, s.By+" accepts short gaps in sequences")
}

func nameGaps(gaps []ShortGap) string {
	const most = 5
	var names []string
	for _, gap := range gaps[:min(len(gaps), most)] {
		names = append(names, fmt.Sprintf("%v on %s", gap.ShortGap, gap.Node))
	}
	if len(gaps) > most {
		names = append(names, fmt.Sprintf("%d more, which --dry-run --json lists", len(gaps)-most))
	}
	return strings.Join(names, ", ")
}
