package resync

import (
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// A sketch starts with one cell for every keysPerFirstCell keys, and grows by a third at each round trip.
	keysPerFirstCell = 256
	fewestCells      = 16
	// maxCells keeps the symbols that one bucket's sketch can yield within one request.
	maxCells = 384 << 10
	// A wave is the buckets that share round trips.
	waveKeys    = 1 << 20
	waveBuckets = 1000
)

// search is the hunt for one bucket's difference.
type search struct {
	*lore
	number   int
	entries  []entry
	decoder  decoder
	complete bool
	next     int // the length that the sketch is to have after the next round trip
}

// lore is what is known of a table's buckets. Keys are hashes, so each bucket differs about as much as any other.
type lore struct {
	*task
	first int // cells to start with
	// limit is where the rows become cheaper than more of the sketch. With a cell for each key, over a third of the rows have changed.
	limit int
}

// compare finds the rows that differ. It tells the primary which of them to send, and selects the others for removal.
func (n *round) compare() error {
	var wave []*search
	keys := 0
	for _, t := range n.tasks {
		if !t.there || n.keys.tables[t.ID].sum == *n.theirs[t.ID] {
			continue
		}
		own, theirs := int(n.keys.tables[t.ID].sum.Rows)/t.buckets, int(n.theirs[t.ID].Rows)/t.buckets
		l := &lore{task: t, first: max(fewestCells, own/keysPerFirstCell, (theirs-own)*4/3, (own-theirs)*4/3)}
		l.limit = min(max(own, theirs)+2*fewestCells, maxCells)
		for number := range t.buckets {
			entries, err := n.keys.entries(t.ID, number)
			if err != nil {
				return err
			}
			wave = append(wave, &search{lore: l, number: number, entries: entries, next: l.first})
			if keys += max(own, theirs); keys < waveKeys && len(wave) < waveBuckets {
				continue
			}
			if err := n.searchAll(wave); err != nil {
				return err
			}
			wave, keys = nil, 0
		}
	}
	return n.searchAll(wave)
}

func (n *round) searchAll(wave []*search) error {
	for len(wave) > 0 {
		var asked []*search
		request := &wire.CompareRequest{}
		for _, s := range wave {
			if len(s.entries) == 0 || s.next > s.limit {
				if len(s.entries) > 0 {
					s.first = s.next // so the table's later buckets are not tried
				}
				if err := n.choose(s, s.entries, &wire.Choice{All: true}); err != nil {
					return err
				}
				continue
			}
			asked = append(asked, s)
			request.Asks = append(request.Asks, &wire.CellRange{
				Table: int64(s.ID), Bucket: uint32(s.number), From: uint32(len(s.decoder.cells)), To: uint32(s.next),
			})
		}
		n.send(request)
		// Nothing more is sent until all the answers are in, or each side could wait for the other to read.
		if err := n.hearCells(asked); err != nil {
			return err
		}
		wave = nil
		for _, s := range asked {
			if !s.complete {
				s.next, wave = s.next+s.next/3, append(wave, s)
				continue
			}
			s.first = min(max(fewestCells, len(s.decoder.found)*3/2), s.limit)
			surplus, missing := pick(s.entries, s.decoder.found)
			if err := n.choose(s, surplus, &wire.Choice{Symbols: missing}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *round) hearCells(asked []*search) error {
	var decoding errgroup.Group
	decoding.SetLimit(hashers)
	defer decoding.Wait()
	for _, s := range asked {
		reply, err := n.receive()
		if err != nil {
			return err
		}
		if len(reply.Cells) != (s.next-len(s.decoder.cells))*cellSize {
			return problem.New(problem.WrongPeer, "cannot use the twin's sketch: it is not the one that was asked for")
		}
		decoding.Go(func() error {
			if s.decoder.own == nil {
				s.decoder.own = symbolsOf(s.entries)
			}
			s.complete = s.decoder.extend(reply.Cells)
			return nil
		})
	}
	return nil
}

func (n *round) choose(s *search, surplus []entry, wanted *wire.Choice) error {
	wanted.Table, wanted.Bucket = int64(s.ID), uint32(s.number)
	if wanted.All || len(wanted.Symbols) > 0 {
		n.send(&wire.CompareRequest{Choices: []*wire.Choice{wanted}})
	}
	return n.surplus.add(change.TableID(wanted.Table), s.number, s.buckets, surplus)
}
