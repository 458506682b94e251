package bench_test

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/bench"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// floor is half of the link's round trip. No honest measurement of age stays under it.
const floor = 40

func options(t *testing.T, peer bench.Peer) bench.Options {
	return bench.Options{
		Size: bench.Size{Name: "tiny", Nodes: 2, Accounts: 50, Rate: 200}, Dir: labtest.Dir(t), BinDir: pgtest.BinDir(),
		Peer: peer, Seed: 1, Warmup: time.Second, For: 3 * time.Second, Log: t.Output(),
	}
}

// wrong counts the violations that a busy machine cannot explain.
func wrong(f trial.Findings) int { return f.Violations - f.ByRule[bench.SlowPrimary] }

func TestAWeekDoesAndMeasuresEveryChore(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	report, err := bench.Week(t.Context(), options(t, bench.Tidemark), bench.WeekOptions{Rows: 20_000, Bulk: true, Stock: true})
	pgtest.Must(t, err)
	if wrong(report.Findings) > 0 || report.RowsChecked == 0 || report.SecuredP99 < floor*0.9 || len(report.Chores) != 16 {
		t.Fatalf("%v", report)
	}
	for _, chore := range report.Chores {
		if chore.Stock == nil || chore.Seconds == 0 || chore.LongestWait == 0 {
			t.Errorf("%s was not measured: %+v", chore.Name, chore)
		}
	}
}

func TestABadHourPlaysAndMeasuresEveryEvent(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	o := options(t, bench.Tidemark)
	o.For = 30 * time.Second
	o.Tune = func(c *config.Config) { c.Failover.MaxLoss = time.Hour } // on a busy machine the watermark lags
	report, err := bench.BadHour(t.Context(), o, bench.WeekOptions{Rows: 20_000, Stock: true}, nil)
	pgtest.Must(t, err)
	if wrong(report.Findings) > 0 || report.RowsChecked == 0 || len(report.Events) != 14 || len(report.Chores) != 12 ||
		min(report.Stock.Move, report.Stock.BulkUpdate, report.Stock.CommitP99) == 0 {
		t.Fatalf("%v", report)
	}
	if last := report.Events[13]; last.Name != "failover" || last.Gap < 1900 {
		t.Errorf("the failover was not measured: %+v", last)
	}
	for _, event := range report.Events[:13] {
		// No node commits between its leader's death and the promotion.
		if event.Age < floor*0.9 || event.Secured < floor*0.9 || event.Secured > event.Age || event.Name == "primary-leader-dies" && event.Gap < 1900 {
			t.Errorf("%s was not measured: %+v", event.Name, event)
		}
	}
}

func TestMeasuresAndChecksEachReplicator(t *testing.T) {
	for _, peer := range []bench.Peer{bench.Tidemark, bench.Logical, bench.Physical} {
		t.Run(string(peer), func(t *testing.T) {
			t.Parallel()
			labtest.TakeTurn(t)
			o := options(t, peer)
			o.Series = filepath.Join(t.TempDir(), "age.csv")
			report, err := bench.Age(t.Context(), o)
			pgtest.Must(t, err)
			_, err = os.Stat(o.Series)
			pgtest.Must(t, err)
			if wrong(report.Findings) > 0 || report.RowsChecked == 0 || report.Max < floor*0.9 || report.LinkBytes == 0 || report.CPUPerMillion.Apply == 0 {
				t.Errorf("%v", report)
			}

			const backlog = 1000
			o = options(t, peer)
			o.Hot = true
			report, err = bench.Drain(t.Context(), o, backlog)
			pgtest.Must(t, err)
			if wrong(report.Findings) > 0 || report.Drained == 0 || report.Drained > backlog*1000/floor || report.RetainedWALMiB[0] == 0 {
				t.Errorf("%v", report)
			}
		})
	}
}

// Not parallel, because it confines the whole process to some of the cores.
func TestCostComparesAtTheSameRate(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("needs a core for the primary and one for the rest")
	}
	labtest.TakeTurn(t)
	o := options(t, bench.Tidemark)
	o.Nodes, o.For = 1, 2*time.Second
	report, err := bench.Cost(t.Context(), o, 1, 1)
	pgtest.Must(t, err)
	if without, with := report.Runs[0], report.Runs[1]; wrong(without.Findings)+wrong(with.Findings) > 0 || with.HalfRate != without.HalfRate {
		t.Errorf("%v", report)
	}
}

func TestMergesSeveralGenerators(t *testing.T) {
	t.Parallel()
	layout := payments.Layout{Nodes: 2, Shards: 4, Accounts: 100}
	lab := labtest.Start(t, rig.Options{Nodes: 2, Shards: 4, RTT: 80 * time.Millisecond, Populate: trial.Populate(layout)})
	dir := t.TempDir()
	observation, records := filepath.Join(dir, "points"), []string{filepath.Join(dir, "a"), filepath.Join(dir, "b")}
	observing, stop := context.WithCancel(t.Context())
	defer stop()
	var observer errgroup.Group
	observer.Go(func() error { return bench.Observe(observing, lab, topology.West, observation) })
	var loads []*trial.Load
	for i, record := range records {
		load, err := trial.StartLoad(t.Context(), lab, payments.Load{Layout: layout, Rate: 100, Count: 1000, Seed: uint64(i), Workers: 4}, record)
		pgtest.Must(t, err)
		loads = append(loads, load)
	}
	for _, load := range loads {
		<-load.Done()
		pgtest.Must(t, load.Finish())
	}
	stop()
	pgtest.Must(t, observer.Wait())
	merged, _, err := bench.Merge(observation, records, time.Second)
	pgtest.Must(t, err)
	if wrong(merged.Findings) > 0 || merged.Offered < 195 || merged.Offered > 205 || merged.Max < floor*0.9 {
		t.Errorf("%v", merged)
	}
}

func TestAuditTimesARestoreThatTheOracleAccepts(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	report, err := bench.Audit(t.Context(), options(t, bench.Tidemark), 1)
	pgtest.Must(t, err)
	if report.Violations > 0 || report.RowsChecked == 0 || report.Rows < report.RowsChecked || report.KeyedReads == 0 {
		t.Errorf("%v", report)
	}
}

func TestWhatIsKeptStaysFlat(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	o := options(t, bench.Tidemark)
	o.For = time.Minute
	report, err := bench.Growth(t.Context(), o)
	pgtest.Must(t, err)
	if report.Violations > 0 || report.RowsChecked == 0 {
		t.Errorf("%v", report)
	}
}
