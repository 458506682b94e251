package bench_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/bench"
	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// planHosts gives two nodes five servers in each region, each with an address of its own on this machine.
func planHosts(t *testing.T, firstPort int) (*topology.Topology, []string) {
	var names []string
	for i := range 13 {
		names = append(names, fmt.Sprint("127.0.0.", i+2))
	}
	plan, err := topology.Spread(topology.Shape{Nodes: 2, Shards: 80, ReplicasOf: bench.BadHourReplicas(2, 1)},
		topology.Hosts{Servers: names[:5], Control: names[10:11]}, topology.Hosts{Servers: names[5:10], Control: names[11:12]}, names[12], firstPort)
	pgtest.Must(t, err)
	bench.SetUpBadHour(plan, bench.ShortestBadHour)
	return plan, names
}

func TestATimetableCutsThreeMachinesAndMendsEachAMinuteLater(t *testing.T) {
	plan, _ := planHosts(t, 7000)
	for seed := range uint64(50) {
		orders, err := bench.Timetable(bench.Options{Topology: plan, Seed: seed, For: bench.ShortestBadHour}, nil)
		pgtest.Must(t, err)
		cuts := 0
		for _, cut := range orders {
			if cut.Do[0] == bench.CutPower && slices.ContainsFunc(orders, func(back bench.Order) bool {
				return slices.Equal(back.Hosts, cut.Hosts) && int(back.At-cut.At+0.5) == 60 && back.At < 1200 && (back.Do[0] == "mend" || back.Do[0] == bench.Reinstall)
			}) {
				cuts++
			}
		}
		if cuts != 3 {
			t.Fatalf("seed %d gives %+v", seed, orders)
		}
	}
	plan.Processes[0].Host = plan.Processes[2].Host
	if _, err := bench.Timetable(bench.Options{Topology: plan, For: time.Minute}, nil); err == nil {
		t.Error("two servers may share a host")
	}
}

func TestABadHourIsPlayedOnOtherHosts(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	ports, err := claim.ReservePorts(64, topology.PortLimit)
	pgtest.Must(t, err)
	t.Cleanup(ports.Close)
	plan, names := planHosts(t, ports.First)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
	defer cancel()

	var hosts sync.Map
	do := func(name string, what []string) error {
		if what[0] == bench.Reinstall {
			host, err := rig.UpHost(ctx, rig.Options{Dir: labtest.Dir(t), BinDir: pgtest.BinDir(), Tethered: true, Settings: []string{"shared_buffers = 32MB"},
				Tune: func(c *config.Config) { c.Failover.MaxLoss = time.Hour }}, plan, name) // on a busy machine the watermark lags
			if err == nil {
				hosts.Store(name, host)
				labtest.Adopt(t, host)
			}
			return err
		}
		stored, _ := hosts.Load(name)
		switch host := stored.(*rig.Lab); what[0] {
		case bench.CutPower:
			return host.Down()
		case "mend":
			return host.Mend(ctx) // here, so that its new supervisor ends with the test
		default:
			out, err := exec.CommandContext(ctx, filepath.Join(pgtest.BinDir(), "tidemark-lab"), append([]string{"fault", "--dir", host.Dir}, what...)...).CombinedOutput()
			if err != nil {
				err = errors.Join(err, fmt.Errorf("%v on %s: %s", what, name, out))
			}
			return err
		}
	}
	var obeyed []bench.Order
	o := options(t, bench.Tidemark)
	o.Topology, o.Rate, o.Obey = plan, 50, func(order bench.Order) error {
		obeyed = append(obeyed, order)
		var all errgroup.Group
		for _, name := range order.Hosts {
			all.Go(func() error { return do(name, order.Do) })
		}
		return all.Wait()
	}
	pgtest.Must(t, o.Obey(bench.Order{Hosts: names, Do: []string{bench.Reinstall}}))

	events := []string{"primary-leader-dies", "standby-leader-moves", "standby-agent-restarts", "failover"}
	printed, err := bench.Timetable(o, events)
	pgtest.Must(t, err)
	report, err := bench.BadHour(ctx, o, bench.WeekOptions{}, events)
	pgtest.Must(t, err)
	if wrong(report.Findings) > 0 || report.RowsChecked == 0 || len(report.Events) != len(events) {
		t.Fatalf("%v", report)
	}
	if inWindow := obeyed[1 : len(obeyed)-2]; !reflect.DeepEqual(inWindow, printed) {
		t.Errorf("the run gave the orders %+v, and its timetable %+v", inWindow, printed)
	}
	for _, event := range report.Events {
		// No node commits between its leader's death and the promotion.
		if (event.Name == "primary-leader-dies" || event.Name == "failover") && event.Gap < 1900 {
			t.Errorf("%s was not measured: %+v", event.Name, event)
		}
	}
}
