package check

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/trial"
)

func pairScenarios() []Scenario {
	return []Scenario{{
		Name: "random-pairs", Summary: "any two faults at once, and then an operator who does only what status says",
		Full: Extent{For: 5 * time.Minute}, Short: Extent{Faults: 4},
		Setup: func(s *Setup) {
			s.Layout.Shards = 8
			s.Load.Rate = 300
			s.Lab.FakeClocks = true
			s.Audit, s.Feed = true, true
		},
		Play: playPairs,
	}}
}

// A harm is a fault that assumes nothing about the lab, and expects nothing of Tidemark. So any harm can meet any other.
// The faults of the scenario "random" each check their own outcome, and most of them need a healthy lab for that.
type harm struct {
	name   string
	weight int
	// aim draws the victim while the lab is still well, and takes any snapshot that is needed. The strike that it gives
	// leaves its harm in force. What Lab.Mend does not undo, the strike leaves with pairRound.atMend.
	aim func(context.Context, *pairRound) (strike, error)
}

type strike struct {
	victim string
	do     func(context.Context) error
}

// pairRound is one pair of harms, and the recovery from them.
type pairRound struct {
	*Run
	operator *operator
	// inForce ends when the harms are mended. The work in meanwhile ends soon after it.
	inForce   context.Context
	meanwhile sync.WaitGroup
	undo      []func(context.Context) error
	// standbyForgets says that a standby's server may come back with less than it had applied.
	standbyForgets bool
}

func (p *pairRound) atMend(undo func(context.Context) error) { p.undo = append(p.undo, undo) }

func playPairs(ctx context.Context, r *Run) error {
	var urn []harm
	for _, h := range harms(r.setup.Lab.Replicas > 0) {
		urn = append(urn, slices.Repeat([]harm{h}, h.weight)...)
	}
	onCall := &operator{Run: r}
	for r.More() {
		pair := []harm{urn[r.Random.IntN(len(urn))], urn[r.Random.IntN(len(urn))]}
		round := &pairRound{Run: r, operator: onCall}
		if err := round.play(ctx, pair); err != nil {
			return fmt.Errorf("%s with %s: %w", pair[0].name, pair[1].name, err)
		}
	}
	return r.noBackendCrashed()
}

func (p *pairRound) play(ctx context.Context, pair []harm) error {
	inForce, mend := context.WithCancel(ctx)
	p.inForce = inForce
	defer p.meanwhile.Wait()
	defer mend()

	// The pauses are drawn now, so that a seed gives the same faults whatever the operator has to do.
	pauses := []time.Duration{time.Duration(p.Random.IntN(3000)) * time.Millisecond, time.Duration(1000+p.Random.IntN(11_000)) * time.Millisecond}
	var strikes []strike
	for _, h := range pair {
		aimed, err := h.aim(ctx, p)
		if err != nil {
			return err
		}
		strikes = append(strikes, aimed)
	}
	if err := p.Linger(ctx, 3*time.Second, 4*time.Second); err != nil { // which makes a snapshot old
		return err
	}
	oldest := p.sampler.oldest.Load()
	if p.standbyForgets {
		// Such a server would make a sync point look early, though it had applied the point when that was published.
		p.sampler.oldest.Store(math.MaxInt64)
	}
	for i, s := range strikes {
		p.Fault(pair[i].name, s.victim)
		if err := errors.Join(s.do(ctx), trial.Sleep(ctx, pauses[i])); err != nil {
			return err
		}
	}
	if point := p.Points.Newest(); p.standbyForgets && p.operator.idle() {
		// A node that has lost this point may refuse to be read there. If it answers, the oracle judges that.
		reading, cancel := context.WithTimeout(ctx, 2*time.Second)
		p.Logf("a read at sync point %d gave: %v", point.Number, p.Capture(reading, point))
		cancel()
	}

	mend()
	p.meanwhile.Wait()
	began := time.Now()
	if err := p.Mend(ctx); err != nil {
		return err
	}
	for _, undo := range p.undo {
		if err := undo(ctx); err != nil {
			return err
		}
	}
	if err := p.operator.restoreService(ctx); err != nil {
		return err
	}
	p.noteRecovery(time.Since(began))
	return p.readAgainFrom(ctx, oldest)
}

// readAgainFrom lets the frame read sync points from this number on, less those from before any node's newest copy.
func (p *pairRound) readAgainFrom(ctx context.Context, oldest int64) error {
	for _, server := range p.Lab.Leaders(p.Standby()) {
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			first, err := trial.Ask[int64](ctx, server.AdminConninfo, firstPointOfCopy)
			oldest = max(oldest, first)
			return err
		}); err != nil {
			return err
		}
	}
	p.sampler.oldest.Store(oldest)
	return nil
}
