package check_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/check"
	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// transcript is a run's log, which the test reads as a person would.
type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *transcript) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *transcript) await(ctx context.Context, words string) error {
	return trial.Until(ctx, 2*trial.Patience, func(context.Context) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !bytes.Contains(l.text.Bytes(), []byte(words)) {
			return fmt.Errorf("the run has not said %q", words)
		}
		return nil
	})
}

// The run is told of no fault. It must find the new leaders, fail over by itself, and judge the whole.
func TestFaultsFromOutsideAreJudged(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	ports, err := claim.ReservePorts(64, topology.PortLimit)
	pgtest.Must(t, err)
	t.Cleanup(ports.Close)
	const eastA, eastB, westA, westB = 0, 1, 2, 3
	names := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6"}
	plan, err := topology.Spread(topology.Shape{Nodes: 1, Shards: 4, Replicas: 1},
		topology.Hosts{Servers: names[:2]}, topology.Hosts{Servers: names[2:4]}, names[4], ports.First)
	pgtest.Must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 4*trial.Patience)
	defer cancel()

	hosts := make([]*rig.Lab, len(names))
	logs := make([][]string, len(names))
	install := func(i int) error {
		host, err := rig.UpHost(ctx, rig.Options{Dir: labtest.Dir(t), BinDir: pgtest.BinDir(), Tethered: true}, plan, names[i])
		if err == nil {
			hosts[i], logs[i] = host, append(logs[i], filepath.Join(host.Dir, "log", "*"))
			labtest.Adopt(t, host)
		}
		return err
	}
	var starting errgroup.Group
	for i := range hosts {
		starting.Go(func() error { return install(i) })
	}
	pgtest.Must(t, starting.Wait())

	var log transcript
	// replace has a machine go down, and its replica take over once that could do so with no copy.
	replace := func(leader, replica int, name string, back func() error) error {
		server, _ := plan.Find(topology.Server, name)
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			_, err := trial.Ask[bool](ctx, plan.Conninfo(server, rig.AppRole, ""), "SELECT true FROM pg_replication_slots WHERE slot_name = 'tidemark'")
			return err
		}); err != nil {
			return err
		}
		return errors.Join(hosts[leader].Down(), hosts[replica].Promote(ctx, name), back(), log.await(ctx, name+" leads"))
	}
	var harmed atomic.Bool
	harm := func() error {
		defer harmed.Store(true)
		if err := log.await(ctx, "ready for faults"); err != nil {
			return err
		}
		if err := replace(westA, westB, "west-n0-b", func() error { return hosts[westA].Mend(ctx) }); err != nil {
			return err
		}
		// The primary has one node, so the run takes this for the loss of all of it.
		return replace(eastA, eastB, "east-n0-b", func() error {
			return errors.Join(log.await(ctx, "failover from east"), install(eastA))
		})
	}

	var harming errgroup.Group
	harming.Go(harm)
	report, err := check.Play(ctx, check.Outside(24*time.Hour), check.Options{
		Dir: labtest.Dir(t), BinDir: pgtest.BinDir(), Seed: pgtest.Seed(t), Topology: plan,
		Extent: check.Extent{Points: 3}, Going: func() bool { return !harmed.Load() }, Log: io.MultiWriter(t.Output(), &log),
		Resize: func(s *check.Setup) { s.Load.Rate = 200 },
	})
	t.Log(report)
	pgtest.Must(t, errors.Join(err, harming.Wait()))
	if report.Violations > 0 || report.PointsChecked == 0 || report.Notes["promotions_seen"] != 2 {
		t.Fatalf("%d violations, %d sync points checked, and %v", report.Violations, report.PointsChecked, report.Notes)
	}

	// Only a lab over several hosts has a password, and by now many connections that use it have failed.
	texts := map[string][]byte{"what the commands said": log.text.Bytes()}
	for _, pattern := range slices.Concat(logs...) {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			texts[path], err = os.ReadFile(path)
			pgtest.Must(t, err)
		}
	}
	for _, host := range hosts {
		for _, p := range host.Processes() {
			texts["the command line of "+p.ID], _ = os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.Pid)) // the keeper may be restarting it
		}
	}
	for source, text := range texts {
		if bytes.Contains(text, []byte(plan.Password)) {
			t.Errorf("the password is in %s", source)
		}
	}
}
