// Package headroom finds out how far a failover may move a sequence ahead.
//
// Too long a gap makes every insert fail, or makes lpad give one number again and again. No gap at all can only repeat the values of
// lost transactions. So a sequence skips only what is known to fit everywhere that the catalogs show its values to go.
//
// Types and partition bounds speak for themselves. Whatever else takes a value, such as a CHECK constraint or a default that formats
// it, is a trial: a query that runs the application's code. Try runs the trials ahead of time, and stores each outcome under the text
// of its queries. Of, which a promotion calls, reads only the catalogs and those outcomes. An outcome cannot go stale by a schema
// change, because the changed schema asks for another trial.
package headroom

import (
	"context"
	"crypto/sha256"
	"math"

	"github.com/tidemark-db/tidemark/internal/database"
)

// Sequence is one that has given out the values up to Used.
type Sequence struct {
	Relid uint32
	// Name is as a regclass prints it. Schema and Relname are unquoted.
	Name, Schema, Relname string
	Step, Used            int64
	// End is its own MAXVALUE, or its MINVALUE if it descends.
	End int64
}

// Doubt says why a sequence may have more room than is known.
type Doubt string

// The doubts.
const (
	// Hidden: its values pass through code that cannot be tried out. The room is a guess.
	Hidden Doubt = "hidden"
	// Untried: a trial has no outcome yet. No room is known.
	Untried Doubt = "untried"
	// Failed: a trial did not even take the next value, so it does not show what the application does. No room is known.
	Failed Doubt = "failed"
)

// Room is how many more values a sequence can give out.
type Room struct {
	Steps uint64
	Doubt Doubt // empty if there is none
}

// Of gives the room of each sequence. It runs none of an application's code, and reads none of its tables.
func Of(ctx context.Context, q database.Querier, sequences []Sequence) ([]Room, error) {
	all, known, err := survey(ctx, q, sequences)
	if err != nil {
		return nil, err
	}
	rooms := make([]Room, len(all))
	for i, u := range all {
		rooms[i] = u.room(known)
	}
	return rooms, nil
}

// uses is what the catalogs show of the places to which one sequence's values go.
type uses struct {
	Sequence
	steps  uint64 // up to the nearest limit so far
	trials []trial
	asked  map[[sha256.Size]byte]bool // the hashes of those
	// fills says that some column or domain takes its values, and fillsNumbers that one of them is a number.
	fills, fillsNumbers bool
	hidden              bool
	// perhaps has the places to which the values may go, or may not. It has isGuess set.
	perhaps *uses
	isGuess bool
}

func newUses(s Sequence) *uses {
	steps, _ := s.stepsTo(s.End)
	return &uses{Sequence: s, steps: steps, asked: map[[sha256.Size]byte]bool{}}
}

func (u *uses) guessed() *uses {
	if u.perhaps == nil {
		u.perhaps = newUses(u.Sequence)
		u.perhaps.isGuess = true
	}
	return u.perhaps
}

func (u *uses) room(known outcomes) Room {
	room, guess := Room{Steps: u.steps}, uint64(math.MaxUint64)
	if u.hidden {
		guess = u.guess()
	}
	if u.perhaps != nil {
		guess = min(guess, u.perhaps.steps)
	}
	for _, t := range u.trials {
		o, found := known[t.key]
		steps, ahead := u.stepsTo(o.Last)
		switch {
		case t.speculative && (u.declared() || found && o.Verdict != passed), o.Verdict == refused && t.mayBeOver:
		case !found || o.Verdict == passed && !ahead:
			room = Room{Doubt: Untried}
		case o.Verdict != passed && !u.declared():
			return Room{Doubt: Failed}
		case o.Verdict != passed:
		case t.speculative:
			guess = min(guess, steps)
		default:
			room.Steps = min(room.Steps, steps)
		}
	}
	if guess < room.Steps && !u.declared() {
		return Room{Steps: guess, Doubt: Hidden}
	}
	return room
}

// guess is the room of a sequence whose values go where they cannot be followed. What breaks such values is nearly always their
// width, so the guess ends before they would gain a digit or leave a smallint. Nor does it more than double a large one.
func (u *uses) guess() uint64 {
	used, largest := magnitude(u.Used), int64(9)
	for largest < used && largest <= math.MaxInt64/10 {
		largest = 10*largest + 9
	}
	if used <= math.MaxInt16 {
		largest = min(largest, math.MaxInt16)
	} else {
		largest = min(largest, 2*min(used, 1<<61))
	}
	steps, _ := u.stepsTo(u.signed(largest))
	return steps
}

// declared reports whether the sequence's owner has given it a bound that is not that of a type, and is below that of an integer. That
// is their word that all of its values fit, and stands in for what is in doubt.
func (s Sequence) declared() bool {
	end := magnitude(s.End)
	return end < math.MaxInt32 && s.End != math.MaxInt16 && s.End != math.MinInt16
}

// stepsTo counts the values that the sequence gives out up to last. ahead is false if it has passed that already.
func (s Sequence) stepsTo(last int64) (steps uint64, ahead bool) {
	switch {
	case s.Step > 0 && last >= s.Used:
		return (uint64(last) - uint64(s.Used)) / uint64(s.Step), true
	case s.Step < 0 && last <= s.Used:
		return (uint64(s.Used) - uint64(last)) / -uint64(s.Step), true
	}
	return 0, false
}

// limit notes that no value beyond last can be stored. A limit that the sequence has passed is evidently none.
func (u *uses) limit(last int64) {
	if steps, ahead := u.stepsTo(last); ahead {
		u.steps = min(u.steps, steps)
	}
}

func (u *uses) limitMagnitude(largest int64) { u.limit(u.signed(largest)) }

// signed gives the value of some magnitude that lies in the sequence's direction.
func (s Sequence) signed(magnitude int64) int64 {
	if s.Step < 0 {
		return -magnitude
	}
	return magnitude
}

func magnitude(value int64) int64 { return max(value, -max(value, -math.MaxInt64)) }

// survey reads the uses of the sequences, and the stored outcomes of trials.
func survey(ctx context.Context, q database.Querier, sequences []Sequence) ([]*uses, outcomes, error) {
	all := make([]*uses, len(sequences))
	for i, s := range sequences {
		all[i] = newUses(s)
	}
	if err := followColumns(ctx, q, all); err != nil {
		return nil, nil, err
	}
	if err := followFunctions(ctx, q, all); err != nil {
		return nil, nil, err
	}
	for _, u := range all {
		if !u.fills { // the application calls nextval itself, as Hibernate does
			u.limitMagnitude(math.MaxInt32)
		}
		if u.perhaps != nil {
			for _, t := range u.perhaps.trials {
				t.speculative = true
				u.ask(t)
			}
		}
	}
	if err := chooseRunners(ctx, q, all); err != nil {
		return nil, nil, err
	}
	known, err := identifyTrials(ctx, q, all)
	return all, known, err
}
