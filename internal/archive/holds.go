package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const maxHoldBytes = 64 << 10

// A hold that is gone would look like one that was released, and what it kept would expire. So each hold is stored twice, under one
// name in two folders. The copy is written last and deleted first: a copy without its hold is damage, and counts as the hold.
const (
	holdsFolder  = "holds"
	copiesFolder = "hold-copies"
)

// Hold keeps a sync point restorable, however old it gets.
type Hold struct {
	Point  Point     `json:"point"`
	Name   string    `json:"name"`
	Reason string    `json:"reason,omitempty"`
	Placed time.Time `json:"placed"`
	// Earlier also keeps all that is still there from before the point. A running restore needs that, because a newer base
	// may appear after it has chosen one.
	Earlier bool `json:"earlier,omitempty"`
	// Onward also keeps the commits up to the next sync point, for a hold on a time between the two.
	Onward bool `json:"onward,omitempty"`
	// Until is when the hold lapses by itself, or zero for never.
	Until time.Time `json:"until,omitzero"`
	// Missing says that the hold was deleted without being released, and is known only from its copy.
	Missing bool `json:"missing,omitempty"`
}

func (h Hold) fileName() string { return fmt.Sprintf("%020d-%s", h.Point.Number, h.Name) }
func (h Hold) key() string      { return path.Join(holdsFolder, h.fileName()) }
func (h Hold) copyKey() string  { return path.Join(copiesFolder, h.fileName()) }

// Same reports whether two holds have one name and one sync point.
func (h Hold) Same(other Hold) bool { return h.key() == other.key() }

// Lapsed reports whether the hold no longer counts.
func (h Hold) Lapsed(now time.Time) bool { return !h.Until.IsZero() && now.After(h.Until) }

// StartOfHold gives the time from which a hold that is placed at now must last. That is no earlier than the archive's newest sync
// point, in case this machine's clock is behind: the agents would take the hold for one that has lapsed.
func (a *Archive) StartOfHold(ctx context.Context, now time.Time) time.Time {
	view, err := a.Recent(ctx)
	if err == nil && view.Span().To.U.Time().After(now) {
		now = view.Span().To.U.Time()
	}
	return now.UTC()
}

var holdName = regexp.MustCompile(`^[0-9]{20}-`)

// Holds lists the holds, by sync point. One that cannot be read is an error, so that nothing expires on a guess.
func (a *Archive) Holds(ctx context.Context) ([]Hold, error) {
	var missing string
	for {
		holds, gone, err := a.readHolds(ctx)
		switch {
		case err != nil || gone == "":
			return holds, err
		case gone == missing:
			return nil, damaged("holds/"+gone, "It is listed, and cannot be opened. Nothing expires while it is there.")
		}
		// A hold is renewed by placing another and releasing the first. The listing may have missed the other.
		missing = gone
	}
}

// readHolds gives up at the first hold that is listed and not there, and names it. A hold that an earlier listing has shown is asked
// for by name, since a store's listing may leave something out.
func (a *Archive) readHolds(ctx context.Context) (holds []Hold, gone string, err error) {
	copies, err := a.list(ctx, copiesFolder)
	if err != nil {
		return nil, "", err
	}
	entries, err := a.list(ctx, holdsFolder)
	if err != nil {
		return nil, "", err
	}
	listed := map[string]bool{}
	for _, e := range copies {
		if holdName.MatchString(e.Name) {
			listed[e.Name] = false
		}
	}
	for name := range a.seenHolds.Range {
		listed[name.(string)] = false
	}
	for _, e := range entries {
		if holdName.MatchString(e.Name) {
			listed[e.Name] = true
		}
	}
	holds = []Hold{}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		key := path.Join(holdsFolder, name)
		content, err := a.bucket.Get(ctx, path.Join(a.root, key))
		missing := errors.Is(err, fs.ErrNotExist) && !listed[name]
		if missing {
			key = path.Join(copiesFolder, name)
			content, err = a.bucket.Get(ctx, path.Join(a.root, key))
		}
		if errors.Is(err, fs.ErrNotExist) {
			a.seenHolds.Delete(name)
			if listed[name] {
				return nil, name, nil
			}
			continue
		} else if err != nil {
			return nil, "", unavailable("read from", err)
		}
		text, err := io.ReadAll(io.LimitReader(content, maxHoldBytes))
		content.Close()
		if err != nil {
			return nil, "", unavailable("read from", err)
		}
		var h Hold
		if json.Unmarshal(text, &h) != nil || h.fileName() != name {
			return nil, "", damaged(key, "It is not a hold. Nothing expires while it is there.")
		}
		// StoreHold would write its copy without the members that it does not know.
		strict := json.NewDecoder(bytes.NewReader(text))
		if strict.DisallowUnknownFields(); strict.Decode(new(Hold)) != nil {
			return nil, "", problem.Newer("the archive's object " + key)
		}
		h.Missing = missing
		a.seenHolds.Store(name, true)
		holds = append(holds, h)
	}
	return holds, "", nil
}

// StoreHold writes whichever of a hold's two objects is not there. It is for a hold that Holds has listed; a new one needs Place.
func (a *Archive) StoreHold(ctx context.Context, h Hold) error {
	h.Missing = false
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	for _, key := range []string{h.key(), h.copyKey()} {
		if err := a.bucket.Put(ctx, path.Join(a.root, key), bytes.NewReader(text), int64(len(text))); err != nil {
			return unavailable("write to", err)
		}
	}
	return nil
}

// Place stores a hold, and fails unless it is certain to be honoured.
//
// Expiry moves its horizon and then reads the holds; this writes the hold and then reads the horizons. So either expiry
// sees the hold, or we see that the point may be going.
func (a *Archive) Place(ctx context.Context, h Hold) error {
	text, err := json.Marshal(h)
	if err != nil || !config.ValidName(h.Name) || len(text) > maxHoldBytes {
		return problem.New(problem.BadConfig, "cannot name a hold %q", h.Name).
			WithHint("Use up to 63 letters, digits, '_', '.' and '-', and a short reason.")
	}
	before, err := a.Holds(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(before, h.Same) {
		return problem.New(problem.Refused, "cannot hold sync point %d as %q: there is such a hold already", h.Point.Number, h.Name).
			WithHint("Choose another name, or release that one afterwards.")
	}
	var after []Hold
	err = a.StoreHold(ctx, h)
	if err == nil {
		after, err = a.Holds(ctx)
	}
	if err == nil {
		// Only a hold that was there all along has kept the point for us. A restore's has kept none of the markers after it.
		err = a.requireKept(ctx, h.Point, slices.DeleteFunc(before, func(b Hold) bool { return !slices.ContainsFunc(after, b.Same) || b.Earlier && !h.Earlier }))
	}
	if err != nil {
		_ = a.Release(ctx, h) // if this fails, the hold only keeps what may be of no use
	}
	return err
}

// RequireKept fails if a sync point is past retention and has no hold.
func (a *Archive) RequireKept(ctx context.Context, p Point) error {
	holds, err := a.Holds(ctx)
	if err != nil {
		return err
	}
	return a.requireKept(ctx, p, holds)
}

func (a *Archive) requireKept(ctx context.Context, p Point, holds []Hold) error {
	if slices.ContainsFunc(holds, func(h Hold) bool { return h.Point == p && !h.Lapsed(time.Now()) }) {
		return nil
	}
	nodes, err := a.Nodes(ctx)
	for _, node := range nodes {
		if horizons, err := a.horizons(ctx, node); err != nil {
			return err
		} else if len(horizons) > 0 && p.U < slices.Max(horizons) {
			return (&Catalog{Node: node}).notKept(p.Number)
		}
	}
	return err
}

// Release removes a hold.
func (a *Archive) Release(ctx context.Context, h Hold) error {
	if err := a.delete(ctx, h.copyKey()); err != nil {
		return err
	}
	return a.delete(ctx, h.key())
}
