package second

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const payment = "a payment of 100"

// frameAt has one commit, and a cut at the same timestamp.
func frameAt(u int64) *wire.Frame {
	return &wire.Frame{Records: []byte(payment), RecordsSize: 16, Low: u, High: u, Cuts: []*wire.Cut{{Position: &wire.Position{U: u}, Tags: []byte(payment)}}}
}

func TestAShelfKeepsWhatMayBeTheOnlySecondCopy(t *testing.T) {
	s, err := openShelf(t.TempDir(), "n0", 1<<20)
	pgtest.Must(t, err)
	expect := func(when string, starts, received fleet.Timestamp, grounded, troubled bool) {
		t.Helper()
		if k := s.kept(); k.Starts != starts || k.Received != received || k.Grounded != grounded || (k.Trouble != "") != troubled {
			t.Fatalf("%s, it has %+v", when, k)
		}
	}
	pgtest.Must(t, s.trim(1, 10, Need{}))
	into := s.frames.Begin()
	pgtest.Must(t, errors.Join(s.append(t.Context(), into, frameAt(20)), s.append(t.Context(), into, frameAt(30))))
	expect("before there is a base snapshot", 10, 30, false, false)
	pgtest.Must(t, s.trim(1, 10, Need{Needless: 10, Grounded: 10}))

	s.frames.Close()
	s, err = openShelf(s.dir, "n0", 1<<20)
	pgtest.Must(t, err)
	defer s.frames.Close()
	expect("after a restart", 10, 30, true, false)
	pgtest.Must(t, s.trim(1, 50, Need{}))
	expect("under a new leader that lacks the next frames", 10, 30, true, true)
	pgtest.Must(t, s.trim(1, 50, Need{Needless: 30, Grounded: 30}))
	expect("once the archive has all that it had", 50, 50, false, false)
	pgtest.Must(t, s.trim(1, 50, Need{Needless: 50, Grounded: 50}))
	expect("once the archive has closed the gap", 50, 50, true, false)
}

func TestAPartnerIsDroppedOnlyWhenAnEarlierOneHasAllThatItHas(t *testing.T) {
	const look, follow, drop = wire.TendRequest_LOOK, wire.TendRequest_FOLLOW, wire.TendRequest_DROP
	own, err := openShelf(t.TempDir(), "n0", 1<<20)
	pgtest.Must(t, errors.Join(err, own.trim(1, 10, Need{})))
	has := func(starts, through fleet.Timestamp) contact {
		return contact{Source: Source{Kept: Kept{Reign: 1, Starts: starts, Durable: through, Received: through}}}
	}
	silent := has(10, 90)
	silent.err = errors.New("silent")
	for name, c := range map[string]struct {
		first, second contact
		want          wire.TendRequest_Order
	}{
		"works":                   {has(10, 50), contact{}, look},
		"is silent":               {silent, contact{}, follow},
		"had more, and is silent": {silent, has(10, 50), follow},
		"is catching up":          {has(10, 40), has(10, 50), follow},
		"lacks the oldest frames": {has(20, 50), has(10, 50), follow},
		"has caught up":           {has(10, 50), has(10, 50), drop},
	} {
		copies := &Copies{keeper: &Keeper{}, role: fleet.Role{Reign: 1}, own: own, partners: []contact{c.first, c.second}}
		if _, got := copies.order(1, Need{Needless: 10}); got.Order != c.want {
			t.Errorf("when the first %s, the second is told to %v", name, got.Order)
		}
	}
}

func TestNoBatchWaitsForFramesThatCannotBeCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, err := openShelf(t.TempDir(), "n0", 1<<20)
		pgtest.Must(t, errors.Join(err, first.trim(1, 20, Need{})))
		own, err := openShelf(t.TempDir(), "n0", 1<<20)
		pgtest.Must(t, errors.Join(err, own.trim(1, 10, Need{})))
		copies := &Copies{keeper: &Keeper{}, role: fleet.Role{Reign: 1}, first: first.frames, own: own, partners: []contact{{}}}
		pgtest.Must(t, copies.Standing().Trouble)
		time.Sleep(2 * stalledAfter)
		if copies.Standing().Trouble == nil {
			t.Error("the batch would wait for ever")
		}
	})
}

func TestAPartnerCanNeitherReadNorAlterWhatItKeeps(t *testing.T) {
	cluster := func(name fleet.ClusterName) config.Cluster {
		return config.Cluster{Name: name, Nodes: []config.Node{{Name: "n0", Servers: []config.Server{{Name: fleet.ServerName(name), Node: "n0"}}}}}
	}
	cfg := &config.Config{Deployment: "d", TLS: config.TLS{Dir: t.TempDir()}, Agent: config.Agent{SecondSpoolMiB: 1}, Clusters: []config.Cluster{cluster("east"), cluster("west")}}
	_, err := identity.Provide(cfg, time.Hour, false)
	pgtest.Must(t, err)
	twin, err := identity.Open(cfg.TLS.Dir, "east")
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "west")
	pgtest.Must(t, err)

	for name, harm := range map[string]func([]*wire.Frame) []*wire.Frame{
		"nothing":           func(f []*wire.Frame) []*wire.Frame { return f },
		"altered records":   func(f []*wire.Frame) []*wire.Frame { f[1].Records[40]++; return f },
		"an altered cut":    func(f []*wire.Frame) []*wire.Frame { f[1].Cuts[0].Position.U++; return f },
		"a frame held back": func(f []*wire.Frame) []*wire.Frame { return f[1:] },
	} {
		cfg.StateDir = t.TempDir()
		k := NewKeeper(Env{Config: cfg, Name: "west", Node: "n0", Transport: network, Log: slog.Default()})
		w, err := k.open("n0")
		pgtest.Must(t, errors.Join(err, w.trim(1, 10, Need{})))
		sealer, err := k.sealer()
		pgtest.Must(t, err)
		frames, signer := []*wire.Frame{frameAt(20), frameAt(30)}, word.Signer{Keys: twin, Reign: 1, From: fleet.Position{U: 10}}
		for _, f := range frames {
			pgtest.Must(t, errors.Join(signer.Sign(f), sealer.Seal(f)))
		}
		into := w.frames.Begin()
		for _, f := range harm(frames) {
			pgtest.Must(t, into.Append(t.Context(), f))
		}
		files, _ := filepath.Glob(filepath.Join(w.dir, "*.spool"))
		if text, err := os.ReadFile(files[0]); err != nil || bytes.Contains(text, []byte(payment)) {
			t.Errorf("the partner's file shows the rows (%v)", err)
		}

		own, err := spool.Open(t.TempDir(), 1<<20)
		pgtest.Must(t, err)
		own.Release(spool.Lineage{Reign: 1}, fleet.Position{U: 10})
		err = k.Fetch(t.Context(), fleet.Role{Primary: "east", Reign: 1}, Source{Candidate: partner.Candidate{Name: "west"}, Kept: w.kept()}, own.Begin())
		if taken := own.Holding().Received >= 30; taken != (name == "nothing") || taken != (err == nil) {
			t.Errorf("with %s, the node has received up to %d (%v)", name, own.Holding().Received, err)
		}
		own.Close()
		w.frames.Close()
	}
}
