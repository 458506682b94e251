package feed

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/commits"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
)

const (
	// etcdPatience is short, because the archive may be wanted for the very reason that etcd is gone.
	etcdPatience = 3 * time.Second
	pollEvery    = 100 * time.Millisecond
)

func badOptions(fact, hint string, args ...any) error {
	return problem.New(problem.BadConfig, fact, args...).WithHint("%s", hint)
}

func (o Options) check() error {
	switch {
	case o.AfterPoint == 0 && o.Since.IsZero():
		return badOptions("cannot tell where the feed is to start",
			`Give --after-point with a number from 1 up, or --since. Sync point 1 comes from a copy, so load its rows with "tidemark restore".`)
	case o.AfterPoint != 0 && !o.Since.IsZero():
		return badOptions("cannot start the feed both at a sync point and at a time", "Give --after-point or --since.")
	case o.ToPoint != 0 && !o.Until.IsZero():
		return badOptions("cannot end the feed both at a sync point and at a time", "Give --to-point or --until.")
	case o.ToPoint != 0 && o.ToPoint < o.AfterPoint, !o.Until.IsZero() && o.Until.Before(o.Since):
		return badOptions("cannot end the feed before it starts", "Give the earlier sync point or time first.")
	case o.Wait < 0:
		return badOptions("cannot wait for %v", "Give --wait a time above 0.", o.Wait)
	}
	return nil
}

// connect holds the caller to the keys that a restore needs, although the standby's history is not encrypted.
func connect(ctx context.Context, o Options) (r *commits.Reader, done func(), err error) {
	r = &commits.Reader{Wait: cmp.Or(o.Wait, DefaultWait), Follow: o.Follow, Log: cmp.Or(o.Log, slog.New(slog.DiscardHandler))}
	if r.Config, err = config.Load(o.Config); err != nil {
		return nil, nil, err
	}
	if r.Config.Archive.URL != "" {
		if r.Archive, err = archive.Open(r.Config); err != nil {
			return nil, nil, err
		}
	}
	t, err := transport.New(r.Config, o.As)
	if err != nil {
		return nil, nil, err
	}
	s, err := store.Open(r.Config, "", t)
	if err != nil {
		t.Close()
		return nil, nil, err
	}
	done = func() {
		r.Close()
		s.Close()
		t.Close()
	}
	r.Deployment, err = s, requireKeys(r.Config)
	if hasEnd := o.ToPoint != 0 || !o.Until.IsZero(); err == nil && hasEnd && !o.Follow && r.Archive != nil {
		asking, cancel := context.WithTimeout(ctx, etcdPatience)
		defer cancel()
		if _, silence := s.Head(asking); silence != nil && (asking.Err() != nil || problem.Has(silence, problem.Unreachable)) {
			r.Log.Warn("etcd has no answer, so only the archive's own markers are used", "error", silence)
			r.Deployment, err = commits.WithoutEtcd(ctx, r.Archive, func(head fleet.Marker) bool {
				return head.Number >= o.ToPoint && !head.U.Time().Before(o.Until)
			})
		}
	}
	if err != nil {
		done()
	}
	return r, done, err
}

func requireKeys(cfg *config.Config) error {
	if cfg.Archive.URL == "" || cfg.UnencryptedArchive {
		return nil // the servers' passwords, or the right to read the archive, are then all that guards the rows
	}
	keys, err := identity.ArchiveKeys(cfg)
	if err != nil {
		return err
	}
	for _, node := range cfg.Clusters[0].Nodes {
		if len(keys.Ring(identity.RowsLabel(node.Name))) == 0 {
			return problem.New(problem.Forbidden, "cannot read the commits of node %q: %s has no key for its rows", node.Name, cfg.TLS.Dir).
				WithHint(`The feed needs what a restore does: an operator's or an auditor's NAME.pem in tls.dir. "tidemark certs issue" makes one.`)
		}
	}
	return nil
}

// span is what to read.
type span struct {
	after uint64
	// through is the last marker that is needed. It is zero if that has yet to be published, or there is no end.
	through      fleet.Marker
	last         uint64
	since, until fleet.Timestamp
}

func findSpan(ctx context.Context, r *commits.Reader, o Options) (s span, err error) {
	s = span{after: o.AfterPoint, last: cmp.Or(o.ToPoint, math.MaxUint64), until: math.MaxInt64}
	head, err := r.Head(ctx)
	if err == nil && o.AfterPoint > head.Number {
		_, err = r.Marker(ctx, s.after)
	} else if err == nil && !o.Since.IsZero() {
		s.since = fleet.TimestampAt(o.Since.Add(time.Microsecond - 1))
		s.after, err = pointBefore(ctx, r, s.since)
	}
	switch {
	case err != nil:
	case !o.Until.IsZero():
		s.until = fleet.TimestampAt(o.Until)
		s.through, err = pointFrom(ctx, r, s.until)
	case o.ToPoint != 0 && (o.ToPoint <= head.Number || !o.Follow):
		if s.through, err = r.Marker(ctx, o.ToPoint); err == nil && s.through.Number != o.ToPoint {
			err = problem.New(problem.NoSuchPoint, "cannot find sync point %d: the ledger skips that number, because etcd was rebuilt", o.ToPoint).
				WithHint("The sync points on either side are %d and %d.", s.through.Predecessor(), s.through.Number)
		}
	case !o.Follow:
		s.through = head
	}
	if err == nil && s.through.Number != 0 && s.through.Number < s.after {
		err = badOptions("cannot end the feed before it starts", "Give the earlier sync point or time first.")
	}
	return s, err
}

func pointBefore(ctx context.Context, r *commits.Reader, since fleet.Timestamp) (uint64, error) {
	below, above, err := r.Around(ctx, since)
	if err == nil && below.Number == 0 {
		err = problem.New(problem.NoSuchPoint, "cannot give the commits since %s: no sync point from before then is kept", since.Time().Format(time.RFC3339Nano)).
			WithHint("Sync point %d is at %s. Start after that.", above.Number, above.U.Time().Format(time.RFC3339Nano))
	}
	return below.Number, err
}

// pointFrom gives the first sync point that has all commits up to a time. A follower need not wait for that.
func pointFrom(ctx context.Context, r *commits.Reader, until fleet.Timestamp) (fleet.Marker, error) {
	for deadline := time.Now().Add(r.Wait); ; {
		head, above, err := r.Around(ctx, until)
		if err != nil || above.Number != 0 || r.Follow {
			return above, err
		} else if time.Now().After(deadline) || until.Time().After(deadline) {
			return above, problem.New(problem.NoSuchPoint, "cannot give the commits until %s: the newest sync point is at %s",
				until.Time().Format(time.RFC3339Nano), head.U.Time().Format(time.RFC3339Nano)).WithHint("Give an earlier time, or --follow.")
		}
		if err := supervise.Pause(ctx, pollEvery); err != nil {
			return above, err
		}
	}
}
