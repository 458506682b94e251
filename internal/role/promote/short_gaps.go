package promote

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// WhyGuessed says what a guess is.
const WhyGuessed = "Their values pass through code that could not be tried out, so nothing shows how large they may be."

// GuessAdvice says how to do away with a guess.
const GuessAdvice = "To end the guess for good, give each its true MAXVALUE, if that has at most nine digits. Or, if only functions name it, make it " +
	"OWNED BY a column of numbers that is as wide as its use."

// ChooseGaps says how an operator gives a sequence a longer gap than a failover would.
const ChooseGaps = "If the lost transactions can have drawn more, move each far enough with setval, on the node's leader and with tidemark.internal on. " +
	"A failover moves no sequence back."

// lateTrialsTake bounds tryLate, since nobody can write meanwhile.
const lateTrialsTake = 5 * time.Second

// skipGaps makes a move, which must be repeatable, and gives the gaps that fell short.
//
// The trials have nearly always been run ahead of time. Some are missing after a refill, or a schema change that was applied only after
// the first fence. Their sequences would skip nothing, so those trials are run now, and the move is made again.
func skipGaps(ctx context.Context, env lease.Env, move func(short func(history.ShortGap)) error) (short shortGaps, err error) {
	if err := move(short.add); err != nil || !slices.ContainsFunc(short, history.ShortGap.Untried) {
		return short, err
	}
	if err := tryLate(ctx, env); err != nil {
		env.Log.Warn("could not try out all of the sequences", "error", err)
	}
	short = nil
	err = move(short.add)
	return short, err
}

// tryLate runs the application's code, so it has a connection of its own, which it can abandon.
func tryLate(ctx context.Context, env lease.Env) error {
	ctx, cancel := context.WithTimeout(ctx, lateTrialsTake)
	defer cancel()
	conn, err := database.Connect(ctx, env.Server, "inspect")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if _, err := conn.Exec(ctx, `SET client_connection_check_interval = 100`); err != nil {
		return err
	}
	return history.TrySequences(ctx, conn)
}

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
		WithDetail("%s So they skip only this many: %v.", WhyGuessed, s.first())
	return refusal.WithHint(`It keeps trying. %s Then run "tidemark failover --to %s --accept-short-gaps".`, ChooseGaps, role.Primary)
}
