package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// lapseGrace keeps a lapsed hold for a while, in case its owner's clock is behind ours.
const lapseGrace = time.Minute

// Surplus gives the objects that no sync point at or above the horizon needs, nor any that is held.
//
// All is kept from the newest base at or below the horizon, because the sync point that --at would choose for the
// horizon lies between the two.
func (c *Catalog) Surplus(horizon fleet.Timestamp, holds []Hold) (bases []Base, segments []Segment) {
	oldest := c.oldestKept(horizon)
	var held []Run
	for _, h := range holds {
		// If no base is listed for a hold, the listing may be short, so all that could lead to the point is kept.
		b, found := c.BaseFor(h.Point.Number)
		if h.Earlier || !found {
			held = append(held, Run{To: h.Point})
		} else {
			held = append(held, Run{b.At, h.Point})
		}
	}
	for _, b := range c.Bases {
		if b.At.Number < oldest && !slices.ContainsFunc(held, func(r Run) bool { return r.Has(b.At.Number) }) {
			bases = append(bases, b)
		}
	}
	for _, s := range c.Segments {
		if slices.ContainsFunc(holds, func(h Hold) bool { return h.Onward && c.leadsOn(s, h.Point.Number) }) {
			continue
		}
		if s.To.Number <= oldest && !slices.ContainsFunc(held, func(r Run) bool { return s.To.Number > r.From.Number && s.From.Number < r.To.Number }) {
			segments = append(segments, s)
		}
	}
	return bases, segments
}

// leadsOn reports whether the instants just after a sync point need a segment. They need the first of a node that the next one adds.
func (c *Catalog) leadsOn(s Segment, number uint64) bool {
	if s.From.Number == number+1 {
		return !slices.ContainsFunc(c.Segments, func(before Segment) bool { return before.To == s.From })
	}
	return s.From.Number <= number && number < s.To.Number
}

// oldestKept is the sync point of the newest base at or below the horizon, or 0.
func (c *Catalog) oldestKept(horizon fleet.Timestamp) (oldest uint64) {
	for _, b := range c.Bases {
		if b.At.U <= horizon {
			oldest = b.At.Number
		}
	}
	return oldest
}

// catalogBelow has every base, but only the segments that could be surplus.
func (a *Archive) catalogBelow(ctx context.Context, node fleet.NodeName, horizon fleet.Timestamp) (c *Catalog, err error) {
	c = &Catalog{Node: node}
	if c.Bases, err = a.bases(ctx, node, "bases"); err == nil {
		c.Segments, err = a.listSegments(ctx, Segment{Node: node}, 0, c.oldestKept(horizon))
	}
	return c, err
}

// Expire deletes a node's objects that are past retention, and counts them. It can be interrupted anywhere.
func (a *Archive) Expire(ctx context.Context, node fleet.NodeName, retention time.Duration, now time.Time) (deleted int, err error) {
	return a.ExpireAsOf(ctx, node, retention, now, 0)
}

// ExpireAsOf is Expire for an archive that has not got the node's newest sync point, which is at u.
func (a *Archive) ExpireAsOf(ctx context.Context, node fleet.NodeName, retention time.Duration, now time.Time, u fleet.Timestamp) (deleted int, err error) {
	c, err := a.CatalogFrom(ctx, node, Newest)
	if err != nil {
		return 0, err
	}
	// Either clock may have jumped ahead, so both must agree that a point is old, and that a hold has lapsed.
	now = min(fleet.TimestampAt(now), max(c.Span().To.U, u)).Time()
	horizon := fleet.TimestampAt(now) - fleet.Timestamp(retention.Microseconds())
	if c, err = a.catalogBelow(ctx, node, horizon); err != nil {
		return 0, err
	}
	holds, err := a.liveHolds(ctx, now)
	if err != nil {
		return 0, err
	}
	bases, segments := c.Surplus(horizon, holds)
	if len(bases)+len(segments) > 0 {
		if err := a.moveHorizon(ctx, c, horizon); err != nil {
			return 0, err
		}
		// Again, for those that were placed before the horizon moved.
		if holds, err = a.liveHolds(ctx, now); err != nil {
			return 0, err
		}
		bases, segments = c.Surplus(horizon, holds)
	}
	for _, b := range bases {
		if err := a.delete(ctx, b.Key()); err != nil {
			return deleted, err
		}
		deleted++
	}
	// A full archive needs the room of their parts for the chain.
	unswept := a.sweep(ctx, node, horizon)
	if kept := slices.IndexFunc(c.Bases, func(b Base) bool { return !slices.Contains(bases, b) }); unswept == nil && kept > 0 {
		unswept = a.expireStandbyDumps(ctx, c.Bases[kept])
	}
	if len(segments) > 0 {
		if err := a.keepChain(ctx, node, segments, holds); err != nil {
			return deleted, err
		}
	}
	for _, s := range segments {
		if err := a.delete(ctx, s.Key()); err != nil {
			return deleted, err
		}
		deleted++
	}
	return deleted, unswept
}

func (a *Archive) liveHolds(ctx context.Context, now time.Time) ([]Hold, error) {
	holds, err := a.Holds(ctx)
	return slices.DeleteFunc(holds, func(h Hold) bool {
		if !h.Lapsed(now.Add(-lapseGrace)) {
			return false
		}
		// An operator may place the hold again under its name at any time, and a store cannot delete on a condition. So only a restore's is removed.
		if !h.Earlier {
			return true
		}
		// A node that has credentials of its own may only read holds. A lapsed one must not keep its objects for good.
		err := a.Release(ctx, h)
		return err == nil || errors.Is(err, fs.ErrPermission)
	}), err
}

func (a *Archive) moveHorizon(ctx context.Context, c *Catalog, horizon fleet.Timestamp) error {
	key := func(u fleet.Timestamp) string { return nodeKey(c.Node, "horizon", fmt.Sprintf(horizonName, int64(u))) }
	if err := a.bucket.Put(ctx, path.Join(a.root, key(horizon)), bytes.NewReader(nil), 0); err != nil {
		return unavailable("write to", err)
	}
	// The one before stays too, so that a listing that runs meanwhile cannot miss both.
	horizons, err := a.horizons(ctx, c.Node)
	for i := 0; err == nil && i < len(horizons)-2; i++ {
		err = a.delete(ctx, key(horizons[i]))
	}
	return err
}

// sweep deletes the parts that no manifest names: those of expired bases, and of attempts that died. An attempt above the
// horizon may still be running.
func (a *Archive) sweep(ctx context.Context, node fleet.NodeName, horizon fleet.Timestamp) error {
	attempts, err := a.bases(ctx, node, "rows")
	if err != nil {
		return err
	}
	finished, err := a.bases(ctx, node, "bases")
	for _, b := range attempts {
		if err == nil && b.At.U < horizon && !slices.Contains(finished, b) {
			err = a.discardIfUnfinished(ctx, b)
		}
	}
	return err
}

// discardIfUnfinished asks for a base's manifest by name, because a listing may have left it out.
func (a *Archive) discardIfUnfinished(ctx context.Context, b Base) error {
	finished, err := a.has(ctx, b.Key())
	if err != nil || finished {
		return err
	}
	return a.DiscardParts(ctx, b)
}

// DiscardParts deletes the parts of a base that has no manifest.
func (a *Archive) DiscardParts(ctx context.Context, b Base) error {
	parts, err := a.list(ctx, b.PartKey(""))
	for i := 0; err == nil && i < len(parts); i++ {
		err = a.delete(ctx, b.PartKey(parts[i].Name))
	}
	if err == nil {
		_ = a.delete(ctx, b.PartKey("")) // the folder, where there is such a thing
	}
	return err
}

// PartSizes lists the parts of a base that are stored.
func (a *Archive) PartSizes(ctx context.Context, b Base) (map[string]int64, error) {
	parts, err := a.list(ctx, b.PartKey(""))
	sizes := make(map[string]int64, len(parts))
	for _, p := range parts {
		sizes[p.Name] = p.Size
	}
	return sizes, err
}
