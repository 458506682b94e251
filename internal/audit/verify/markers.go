package verify

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

const (
	markersPerQuery = 5000
	// maxFindings bounds what is said about one chain. One is enough to distrust it.
	maxFindings = 100
)

// chain checks markers that come in rising order. Trust flows the other way: each is vouched for by the hash in the next.
type chain struct {
	base     uint64 // the reign's. A node has none of the markers from while it was the primary.
	previous fleet.Marker
	found    []Mismatch
}

func (c *chain) add(m fleet.Marker) {
	switch p := c.previous; {
	case p.Number == 0:
	case m.Predecessor() > p.Number && (p.Number > c.base || p.Epoch == m.Epoch):
		c.missing(p.Number+1, m.Predecessor())
	case m.Predecessor() > p.Number:
		c.missing(c.base+1, m.Predecessor())
	case !m.Follows(p):
		c.altered(p.Number)
	}
	c.previous = m
}

func (c *chain) missing(first, last uint64) {
	detail := fmt.Sprintf("Sync points %d to %d are missing from tidemark.markers.", first, last)
	if first == last {
		detail = fmt.Sprintf("Sync point %d is missing from tidemark.markers.", first)
	}
	if first <= last && len(c.found) < maxFindings {
		c.found = append(c.found, Mismatch{In: InMarkers, First: first, Last: last, Detail: detail})
	}
}

func (c *chain) altered(number uint64) {
	// A marker that is itself altered is no witness against the one before it.
	if n := len(c.found); n > 0 && c.found[n-1].Last == number-1 && c.found[n-1].Detail == alteredDetail(number-1) {
		c.found = c.found[:n-1]
	}
	if len(c.found) < maxFindings {
		c.found = append(c.found, Mismatch{In: InMarkers, First: number, Last: number, Detail: alteredDetail(number)})
	}
}

func alteredDetail(number uint64) string {
	return fmt.Sprintf("Sync point %d in tidemark.markers is not the one that was published.", number)
}

// checkMarkers checks the node's copy of the ledger, from its oldest marker to one that etcd still has.
func (a *audit) checkMarkers(ctx context.Context, conn *pgx.Conn) error {
	last, anchor, err := a.anchor(ctx, conn)
	if err != nil {
		return err
	}
	c := chain{base: a.role.Base.Number}
	var expected uint64
	if err := conn.QueryRow(ctx, `SELECT greatest($1::bigint + 1, (SELECT first_point FROM tidemark.copy WHERE reign = $2))`,
		int64(c.base), int64(a.role.Reign)).Scan(&expected); err != nil {
		return err
	}
	for from := uint64(0); from <= last; from = c.previous.Number + 1 {
		markers, err := history.Markers(ctx, conn, from, int(min(markersPerQuery, last+1-from)))
		if err != nil {
			return err
		} else if len(markers) == 0 || markers[0].Number > last {
			break
		}
		if from == 0 {
			c.missing(expected, markers[0].Predecessor())
		}
		for _, m := range markers {
			if m.Number > last {
				break // the page was sized by numbers, and some of those were skipped
			}
			c.add(m)
			if m.Number == anchor.Number && m.Hash() != anchor.Hash() {
				c.altered(m.Number)
			}
		}
	}
	switch {
	case last > 0 && anchor.Number == 0:
		c.found = append(c.found, Mismatch{In: InMarkers, First: last, Last: last, Detail: fmt.Sprintf("Sync point %d in tidemark.markers was never published.", last)})
	case anchor.Number <= c.previous.Number:
	case last >= expected:
		c.add(anchor)
	default:
		c.missing(expected, anchor.Predecessor())
	}
	// Pruning, which may have gone on meanwhile, leaves a marker at or below the oldest batch.
	var prunedBelow uint64
	if err := conn.QueryRow(ctx, `
		SELECT coalesce(min(number), 0) FROM (SELECT number, u FROM tidemark.markers ORDER BY number LIMIT 1) oldest
		WHERE u <= (SELECT min(u) FROM tidemark.batches)`).Scan(&prunedBelow); err != nil {
		return err
	}
	for _, m := range c.found {
		if m.Last >= prunedBelow {
			a.report(m)
		}
	}
	return a.checkBatches(ctx, conn)
}

// anchor gives the number of the node's newest marker, and etcd's marker of that number or else its oldest later one.
func (a *audit) anchor(ctx context.Context, q database.Querier) (last uint64, anchor fleet.Marker, err error) {
	// etcd is trimmed behind the nodes. So if it has passed a node that has not moved, markers are gone.
	for before := ^uint64(0); ; before = last {
		if last, err = history.LastMarker(ctx, q); err != nil || last == before {
			return last, anchor, err
		}
		recent, err := a.Store.Markers(ctx, last, 1)
		if err != nil || len(recent) == 0 {
			return last, fleet.Marker{}, err
		}
		if anchor = recent[0]; anchor.Predecessor() <= last {
			return last, anchor, nil
		}
	}
}

// checkBatches makes sure that every marker within the node's history can be read.
func (a *audit) checkBatches(ctx context.Context, q database.Querier) error {
	var first, last uint64
	err := q.QueryRow(ctx, `
		SELECT coalesce(min(number), 0), coalesce(max(number), 0) FROM tidemark.markers m,
			(SELECT greatest(min(u), (SELECT ready_at FROM tidemark.copy)), max(u) FROM tidemark.batches) kept (oldest, newest)
		WHERE number > $1 AND d > oldest AND u BETWEEN oldest AND newest AND NOT EXISTS (SELECT FROM tidemark.batches b WHERE b.u = m.u)`,
		int64(a.role.Base.Number)).Scan(&first, &last)
	if first > 0 && len(a.found) == 0 { // an altered U would look the same
		a.report(Mismatch{In: InRecords, First: first, Last: last, Detail: fmt.Sprintf("tidemark.batches has no row for sync point %d.", first)})
	}
	return err
}
