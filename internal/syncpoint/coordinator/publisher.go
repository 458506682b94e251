package coordinator

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/try"
)

// sendGap keeps two appends from racing each other through the client and the server.
const sendGap = 2 * time.Millisecond

// publisher sends markers to the ledger without waiting for the ones before.
//
// etcd takes them in order as a rule. One that overtakes fails its comparison with the head, and so do all that follow
// it. They are then all sent again, together. If each were sent again only in its turn, every new marker would fail
// behind them too, and one accident would leave the ledger at one marker a round trip for good.
type publisher struct {
	// append must be safe to repeat, and must refuse a marker that does not follow the head.
	append    func(context.Context, fleet.Marker) error
	vet       func(context.Context, fleet.Marker) error // may be nil; an error ends the run before the marker is sent
	proposed  func(fleet.Marker) error                  // may be nil
	published func(fleet.Marker)
	log       *slog.Logger

	flights  []flight // oldest first; the barrier bounds how many
	lastSent time.Time
}

type flight struct {
	marker fleet.Marker
	inTurn bool // all before it were in the ledger when it was sent, so a refusal is final
	result chan error
}

// run calls published for each marker, in order. It keeps trying until it knows the outcome, because no node can be
// welcomed before then.
//
// An earlier run, here or in another coordinator, may have proposed a rival to the first marker, so that one is not sent unless it
// has been recorded. The others follow markers of this run and can have no earlier rival, so they go out even if the disk hangs.
func (p *publisher) run(ctx context.Context, proposals <-chan fleet.Marker) error {
	first := true
	for ctx.Err() == nil {
		var oldest flight
		if len(p.flights) > 0 {
			oldest = p.flights[0]
		}
		select {
		case <-ctx.Done():
		case m := <-proposals:
			if p.vet != nil {
				if err := p.vet(ctx, m); err != nil {
					return err
				}
			}
			if p.proposed != nil {
				if err := p.proposed(m); err != nil && first {
					return err
				}
			}
			first = false
			try.Ev("recorded", m.U)
			p.send(ctx, m)
		case err := <-oldest.result:
			if err == nil {
				p.flights = p.flights[1:]
				try.Ev("published", oldest.marker.U)
				p.published(oldest.marker)
				continue
			}
			if problem.Has(err, problem.Unreachable) {
				p.log.Warn("could not publish yet", "point", oldest.marker.Number, "error", err)
			} else if oldest.inTurn {
				return err
			}
			again := p.flights
			try.Ev("resent", oldest.marker.U)
			p.flights = nil
			for _, f := range again {
				p.send(ctx, f.marker)
			}
		}
	}
	return context.Cause(ctx)
}

func (p *publisher) send(ctx context.Context, m fleet.Marker) {
	f := flight{marker: m, inTurn: len(p.flights) == 0, result: make(chan error, 1)}
	if !f.inTurn {
		time.Sleep(sendGap - time.Since(p.lastSent))
	}
	p.flights, p.lastSent = append(p.flights, f), time.Now()
	go func() { f.result <- p.append(ctx, m) }()
}
