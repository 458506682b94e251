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

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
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

// Gaps asks the nodes that a planned failover would open. A node that is slow or silent holds it up for checkTimeout at most.
// Each node looks again as it opens, and reads the consent from the handoff's record.
func (p Planner) Gaps(ctx context.Context, plan Plan) Gaps {
	var gaps Gaps
	if plan.Needless || plan.Begun && plan.Target.Number == 0 {
		return gaps
	}
	cluster := p.Config.Cluster(plan.Role.Standby)
	if plan.Course == fleet.Again {
		cluster = p.Config.Cluster(plan.Role.Primary)
	}
	from := plan.Head
	if plan.Target.Number != 0 {
		from = plan.Target
	}
	whole := promote.SequenceGap(max(time.Since(from.TrueU()), plan.Role.Lease))
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelChecks)
	for _, node := range plan.Role.Nodes {
		group.Go(func() error {
			var short []history.ShortGap
			examined := false
			if !slices.ContainsFunc(plan.Ways, func(w Way) bool { return w.Node == node && w.silent }) {
				short, examined = readShortGaps(ctx, cluster.Node(node), whole)
			}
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
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	conn, _, err := database.ConnectLeader(ctx, node, "handoff")
	if err != nil {
		return nil, false
	}
	defer database.Close(conn)
	// The query may hold a lock that apply needs, so it must not outlive a command that is stopped or cut off.
	if _, err := conn.Exec(ctx, fmt.Sprintf(`SET statement_timeout = %d`, checkTimeout.Milliseconds())); err != nil {
		return nil, false
	}
	short, err = history.ShortGaps(ctx, conn, whole)
	return short, err == nil
}

func (g Gaps) needingConsent() []ShortGap {
	return slices.DeleteFunc(slices.Clone(g.Short), func(s ShortGap) bool { return !s.NeedsConsent() })
}

// RequireConsent refuses a failover that would cut a sequence's gap short on a mere guess, unless the operator has accepted that. A
// gap that is short because the sequence has no more room needs no consent, since no other choice could be made.
func (g Gaps) RequireConsent(wish Wish) error {
	guessed := g.needingConsent()
	if len(guessed) == 0 || wish.AcceptShortGaps {
		return nil
	}
	return problem.New(problem.Refused, "cannot fail over without --accept-short-gaps: some sequences could give out values that lost transactions have had").
		WithDetail("Only functions name them, and nothing shows how large their values may be. So they would skip only this many: %s. Nothing was changed.", nameGaps(guessed)).
		WithHint("%s Then pass --accept-short-gaps.", promote.ChooseGaps)
}

// Describe names the short gaps, and what could not be examined.
func (g Gaps) Describe(w io.Writer) {
	if len(g.Short) > 0 {
		fmt.Fprintf(w, "Some sequences cannot skip their whole gap, and repeat lost values if the lost transactions drew more than this: %s.\n", nameGaps(g.Short))
	}
	if guessed := g.needingConsent(); len(guessed) > 0 {
		fmt.Fprintf(w, "The failover needs --accept-short-gaps, because the room of these is only a guess: %s.\n", nameGaps(guessed))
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
