package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Grows: something that retention should bound kept growing.
const Grows oracle.Rule = "grows"

const (
	growthSamples = 90
	// A size is flat if its peak in the last third of the run is within growthSlack of its peak before. Steady growth from
	// nothing gives 1.5.
	growthSlack = 1.25
	// furtherThirds bounds the wait for a backlog to pass.
	furtherThirds = 6
	// Smaller changes than these are noise.
	noiseMiB, noiseRows = 4, 500
	// Files stop growing only once vacuum and etcd's compaction have come round a few times.
	filesSettleAfter = 20 * time.Minute
)

// GrowthReport gives the peak of each size in each third of a run.
type GrowthReport struct {
	Size
	Seconds   float64               `json:"seconds"`
	Retention config.Retention      `json:"retention_ns"`
	Peaks     map[string][3]float64 `json:"peaks"`
	Transfers int64                 `json:"transfers"`
	Points    int64                 `json:"points"`
	trial.Findings
	Machine string `json:"machine"`
	Commit  string `json:"commit"`
}

func (r GrowthReport) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d transfers and %d sync points in %.0f s, with %v of history and %v of archive\npeaks in each third of the run:\n",
		r.Transfers, r.Points, r.Seconds, r.Retention.History, r.Retention.Archive)
	for _, name := range slices.Sorted(maps.Keys(r.Peaks)) {
		fmt.Fprintf(&b, "  %-18s %10.1f\n", name, r.Peaks[name])
	}
	fmt.Fprintf(&b, "%s; commit %s\n%v", r.Machine, r.Commit, r.Findings)
	return b.String()
}

// Growth runs the load under a retention far shorter than the run, and checks that what Tidemark keeps stays flat.
func Growth(ctx context.Context, o Options) (report GrowthReport, err error) {
	retention := config.Retention{History: max(o.For/60, 2*time.Second), Archive: max(o.For/15, 3*time.Second)}
	o.Tune = func(c *config.Config) {
		c.Retention, c.Archive.Every = retention, min(5*time.Second, retention.History/2)
	}
	r, err := start(ctx, o)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	load, err := r.StartLoad(ctx, payments.Load{Rate: o.Rate, Hot: o.Hot, Workers: Workers(o.Rate, o.Nodes)})
	if err != nil {
		return report, err
	}
	report = GrowthReport{Size: o.Size, Retention: retention, Peaks: map[string][3]float64{}, Commit: o.Commit}
	r.logf("sampling sizes for %v", o.For)
	excess, err := r.watchGrowth(ctx, &report, o.For/3)
	if err != nil {
		return report, err
	}
	report.Machine, report.Points = Machine(), r.Points.Newest().Number
	failure := r.Quiesce(ctx)
	report.Transfers = load.Counts().Acknowledged

	// What is left after all that expiry must still restore to what the clients were told.
	if failure == nil {
		failure = r.restoreLast(ctx)
	}
	verdict, err := r.Judge()
	if failure != nil {
		verdict.Add(Unfinished, "%v", failure)
	}
	for _, what := range excess {
		verdict.Add(Grows, "%s", what)
	}
	report.Findings = trial.FindingsOf(verdict)
	return report, err
}

// watchGrowth fills in the peaks, and says what is kept in excess. History rightly waits for a base snapshot, however long a busy
// machine takes over that. So while there is an excess the load goes on, and a further third takes the place of the last. The
// limits stay those of the first two, so whatever grows only gets further from them.
func (r *run) watchGrowth(ctx context.Context, report *GrowthReport, third time.Duration) (excess []string, err error) {
	var lastThirdBegan int64
	for i := range 3 + furtherThirds {
		if i == 2 {
			lastThirdBegan = trial.Now()
		}
		if err := r.samplePeaks(ctx, report.Peaks, min(i, 2), third); err != nil {
			return nil, err
		}
		if report.Seconds += third.Seconds(); i < 2 {
			continue
		}
		if excess, err = r.keptFromBefore(ctx, lastThirdBegan); err != nil {
			return nil, err
		}
		if excess = append(excess, grown(report.Peaks, 3*third >= filesSettleAfter)...); len(excess) == 0 {
			break
		}
		r.logf("after %.0f s: %s", report.Seconds, strings.Join(excess, "; "))
	}
	return excess, nil
}

// samplePeaks replaces one third's peaks by those of the coming period.
func (r *run) samplePeaks(ctx context.Context, all map[string][3]float64, third int, period time.Duration) error {
	highest := map[string]float64{}
	for started := time.Now(); time.Since(started) < period; {
		sizes, err := r.sizes(ctx)
		if err != nil {
			return err
		}
		for name, size := range sizes {
			highest[name] = max(highest[name], size)
		}
		if err := trial.Sleep(ctx, 3*period/growthSamples); err != nil {
			return err
		}
	}
	for name, size := range highest {
		peaks := all[name]
		peaks[third] = size
		all[name] = peaks
	}
	return nil
}

// grown describes the sizes that are not flat.
func grown(all map[string][3]float64, filesHaveSettled bool) (excess []string) {
	for name, peaks := range all {
		noise := float64(noiseRows)
		if strings.HasSuffix(name, "_mib") {
			noise = noiseMiB
		}
		// The archive holds snapshots of a ledger that grows.
		judged := name != "archive_mib" && (noise == noiseRows || filesHaveSettled)
		if judged && peaks[2] > growthSlack*max(peaks[0], peaks[1])+noise {
			excess = append(excess, fmt.Sprintf("%s peaked at %.1f", name, peaks))
		}
	}
	return excess
}

// keptFromBefore describes the standby's tables that still have rows from before u.
func (r *run) keptFromBefore(ctx context.Context, u int64) (excess []string, err error) {
	for _, server := range r.Lab.Leaders(topology.West) {
		for _, table := range []string{"tidemark.history", "tidemark.batches", "tidemark.markers"} {
			rows, err := trial.Ask[int64](ctx, server.AdminConninfo, `SELECT count(*) FROM `+table+` WHERE u < $1`, u)
			if err != nil {
				return nil, err
			}
			if rows > 0 {
				excess = append(excess, fmt.Sprintf("%s of %s keeps %d rows of the first two thirds", table, server.Name, rows))
			}
		}
	}
	return excess, nil
}

// restoreLast stops sync points, and restores the newest. Retention counts back from the newest, and here it is shorter than
// the time that it takes to start the servers of a restore.
func (r *run) restoreLast(ctx context.Context) error {
	if _, err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	if err := r.Lab.Kill(ctx, "agent:"+topology.East); err != nil {
		return err
	}
	var last oracle.Sighting
	for last.Number != r.Points.Newest().Number {
		last = r.Points.Newest()
		if err := trial.Sleep(ctx, 2*time.Second); err != nil {
			return err
		}
	}
	return r.CaptureRestored(ctx, last)
}

// sizes adds up what all standby nodes keep.
func (r *run) sizes(ctx context.Context) (map[string]float64, error) {
	sizes := map[string]float64{}
	for _, server := range r.Lab.Leaders(topology.West) {
		own, err := trial.Ask[map[string]float64](ctx, server.AdminConninfo, `
			SELECT jsonb_build_object(
				'history_rows', (SELECT count(*) FROM tidemark.history), 'batch_rows', (SELECT count(*) FROM tidemark.batches),
				'marker_rows', (SELECT count(*) FROM tidemark.markers),
				'history_mib', (SELECT sum(pg_total_relation_size(oid)) / 1048576 FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace AND relkind = 'r'))`)
		if err != nil {
			return nil, err
		}
		for name, size := range own {
			sizes[name] += size
		}
	}
	for name, patterns := range map[string][]string{
		"spool_mib": {"state/*/spool"}, "archive_mib": {"archive"}, "etcd_mib": {"state/*/member/snap/db", "state/*/*/member/snap/db"},
	} {
		for _, pattern := range patterns {
			folders, _ := filepath.Glob(filepath.Join(r.Lab.Dir, pattern))
			for _, folder := range folders {
				_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
					if err != nil || entry.IsDir() {
						return nil // files come and go
					}
					if info, err := entry.Info(); err == nil {
						if sizes[name] += float64(info.Size()) / (1 << 20); name == "archive_mib" {
							sizes["archive_objects"]++
						}
					}
					return nil
				})
			}
		}
	}
	if sizes["etcd_mib"] == 0 {
		return nil, errors.New("cannot find etcd's database")
	}
	return sizes, nil
}
