package coordinator

import (
	"context"
	"log/slog"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/try"
)

// publisher sends markers to the ledger without waiting for the ones before.
//
// Requests may overtake each other, or be lost. So each one also carries the earlier markers that are not known to be in the ledger,
// and whichever arrives first publishes them. model/ledger.pml checks that.
type publisher struct {
	// append is store.Store.Append.
	append    func(context.Context, ...fleet.Marker) error
	published func(fleet.Marker)
	log       *slog.Logger

	flights []flight // oldest first; the barrier bounds how many
	answers chan answer
}

// flight is a marker that is not known to be in the ledger. Until it has been refused, a request that ends with it is under way.
type flight struct {
	marker  fleet.Marker
	refusal error
}

// answer is the outcome of the request that ended with the marker of this number.
type answer struct {
	number uint64
	err    error
}

// run calls published for each marker, in order. It keeps trying until it knows the outcome, because no node can be
// welcomed before then.
func (p *publisher) run(ctx context.Context, proposals <-chan fleet.Marker) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.answers = make(chan answer)
	for len(p.flights) == 0 || p.flights[0].refusal == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case m := <-proposals:
			p.flights = append(p.flights, flight{marker: m})
			p.send(ctx, p.flights)
		case a := <-p.answers:
			p.hear(ctx, a)
		}
	}
	return p.flights[0].refusal
}

func (p *publisher) hear(ctx context.Context, a answer) {
	i := slices.IndexFunc(p.flights, func(f flight) bool { return f.marker.Number == a.number })
	switch {
	case i < 0: // a later request has published it
	case a.err == nil:
		for _, f := range p.flights[:i+1] {
			try.Ev("published", f.marker.U)
			p.published(f.marker)
		}
		p.flights = p.flights[i+1:]
	case problem.Has(a.err, problem.Unreachable):
		if i == 0 {
			p.log.Warn("could not publish yet", "point", a.number, "error", a.err)
		}
		p.send(ctx, p.flights[:i+1])
	default:
		p.flights[i].refusal = a.err // those before it may still turn out to be published
	}
}

func (p *publisher) send(ctx context.Context, flights []flight) {
	run := make([]fleet.Marker, len(flights))
	for i, f := range flights {
		run[i] = f.marker
	}
	go func() {
		a := answer{run[len(run)-1].Number, p.append(ctx, run...)}
		select {
		case p.answers <- a:
		case <-ctx.Done():
		}
	}()
}
