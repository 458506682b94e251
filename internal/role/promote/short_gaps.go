package promote

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// ChooseGaps says how an operator gives a sequence a longer gap than a failover would.
const ChooseGaps = "If the lost transactions can have drawn more, move each far enough with setval, on the node's leader and with tidemark.internal on. " +
	"A failover moves no sequence back."

// shortGaps are the sequences that an opening has moved by less than their whole gap.
type shortGaps []history.ShortGap

func (s *shortGaps) add(gap history.ShortGap) { *s = append(*s, gap) }

// first bounds a list for a message.
func (s shortGaps) first() []history.ShortGap { return s[:min(len(s), 10)] }

// requireConsent keeps the node closed if a guess has cut a gap short, unless the handoff's operator has accepted that. The plan has
// asked already, but this server may have been silent or slow then, or may have applied a schema change since.
func (s shortGaps) requireConsent(ctx context.Context, env lease.Env, role fleet.Role) error {
	guessed := slices.DeleteFunc(slices.Clone(s), func(gap history.ShortGap) bool { return !gap.NeedsConsent() })
	if len(guessed) > 0 {
		began, err := env.Store.Standing(ctx, role.Reign-1)
		if err != nil {
			return err
		}
		if !began.Handoff.AcceptShortGaps {
			return guessed.refusal(env.Server.Name, role)
		}
	}
	if len(s) > 0 {
		env.Log.Warn("some sequences have too little room for their whole gap, and may repeat lost values", "count", len(s), "first", s.first())
	}
	return nil
}

func (s shortGaps) refusal(server fleet.ServerName, role fleet.Role) error {
	refusal := problem.New(problem.Refused, "cannot open server %q: some sequences could give out values that lost transactions have had", server).
		WithDetail("Only functions name them, and nothing shows how large their values may be. So they skip only this many: %v.", s.first())
	return refusal.WithHint(`It keeps trying. %s Then run "tidemark failover --to %s --accept-short-gaps".`, ChooseGaps, role.Primary)
}
