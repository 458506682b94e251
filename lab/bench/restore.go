package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// NoIndex: a keyed read at D scanned its table.
const NoIndex oracle.Rule = "no-index"

// jobs is the connections to each node, for Tidemark and for PostgreSQL's tools alike.
const jobs = 4

// Speed is the median of several rounds over the same data.
type Speed struct {
	Seconds     []float64 `json:"seconds"`
	RowsPerS    float64   `json:"rows_per_s"`
	MegabytesPS float64   `json:"mb_per_s"`
}

func (s *Speed) time(work func() error) error {
	started := time.Now()
	err := work()
	s.Seconds = append(s.Seconds, time.Since(started).Round(time.Millisecond).Seconds())
	return err
}

func (s *Speed) conclude(rows, bytes int64) {
	median := slices.Sorted(slices.Values(s.Seconds))[len(s.Seconds)/2]
	s.RowsPerS, s.MegabytesPS = float64(rows)/median, float64(bytes)/1e6/median
}

func (s Speed) String() string {
	return fmt.Sprintf("%.0f rows/s, %.1f MB/s; rounds of %v s", s.RowsPerS, s.MegabytesPS, s.Seconds)
}

// AuditReport is what an auditor waits for. Every speed counts one cluster's rows, and the bytes of their images.
type AuditReport struct {
	Size
	Rows    int64 `json:"rows"`
	Bytes   int64 `json:"bytes"`
	Restore Speed `json:"restore"`
	Dump    Speed `json:"pg_dump_and_pg_restore"`
	Verify  Speed `json:"verify_deep"`
	// The keyed reads are made under the load, at random sync points of the last minute.
	Committed  float64 `json:"committed_per_s"`
	KeyedReads int     `json:"keyed_reads"`
	KeyedP50   float64 `json:"keyed_p50_ms"`
	KeyedP99   float64 `json:"keyed_p99_ms"`
	KeyedMax   float64 `json:"keyed_max_ms"`
	// Every fifth read is the hardest: the busiest account, at the oldest of those sync points.
	HardestReads int     `json:"hardest_reads"`
	HardestAge   float64 `json:"hardest_least_age_s"`
	HardestP50   float64 `json:"hardest_p50_ms"`
	HardestMax   float64 `json:"hardest_max_ms"`
	trial.Findings
	Machine string `json:"machine"`
	Commit  string `json:"commit"`
}

func (r AuditReport) String() string {
	return fmt.Sprintf(`data      %d rows, %.1f MB, on %d nodes; %d jobs a node
restore   %v
pg_dump   %v
verify    %v
keyed     p50 %.1f ms, p99 %.1f ms, max %.1f ms over %d reads, under %.0f transfers a second
hardest   p50 %.1f ms, max %.1f ms over %d reads of the busiest account, at least %.1f s back
where     %s; commit %s
checked   %v`, r.Rows, float64(r.Bytes)/1e6, r.Nodes, jobs, r.Restore, r.Dump, r.Verify,
		r.KeyedP50, r.KeyedP99, r.KeyedMax, r.KeyedReads, r.Committed, r.HardestP50, r.HardestMax, r.HardestReads, r.HardestAge,
		r.Machine, r.Commit, r.Findings)
}

// Audit times keyed reads of the past under load. Then, on the quiet lab, it times a restore of the last sync point, which
// needs all of that load's history, a dump and restore of the standby by PostgreSQL's tools, and a deep verification.
func Audit(ctx context.Context, o Options, rounds int) (report AuditReport, err error) {
	r, err := start(ctx, o)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	report = AuditReport{Size: o.Size, Commit: o.Commit}
	indexed, err := r.readKeyed(ctx, &report)
	if err == nil {
		err = r.Quiesce(ctx)
	}
	if err != nil {
		return report, err
	}
	last, err := r.AwaitFresh(ctx)
	if err != nil {
		return report, err
	}
	r.logf("restoring once for the oracle")
	if err := r.CaptureRestored(ctx, last); err != nil {
		return report, err
	}
	for round := range rounds {
		r.logf("round %d", round+1)
		if err := r.auditRound(ctx, last, &report); err != nil {
			return report, err
		}
	}
	for _, speed := range []*Speed{&report.Restore, &report.Dump, &report.Verify} {
		speed.conclude(report.Rows, report.Bytes)
	}
	report.Machine = Machine()
	verdict, err := r.Judge()
	if !indexed {
		verdict.Add(NoIndex, "the plan of a keyed read has no index scan")
	}
	report.Findings = trial.FindingsOf(verdict)
	return report, err
}

// onSpare gives work a cluster that has never been used.
func (r *run) onSpare(ctx context.Context, work func(*rig.Lab) error) error {
	spare, err := r.Lab.Spare(ctx, "timed")
	if err != nil {
		return err
	}
	return errors.Join(work(spare), spare.Down(), os.RemoveAll(spare.Dir))
}

func (r *run) auditRound(ctx context.Context, last oracle.Sighting, report *AuditReport) error {
	if err := r.onSpare(ctx, func(spare *rig.Lab) error {
		var restored trial.Restored
		err := report.Restore.time(func() error {
			return r.Tidemark(ctx, topology.West, &restored, "restore", "--point", strconv.FormatInt(last.Number, 10), "--into", spare.ConfigPath(), "--jobs", strconv.Itoa(jobs))
		})
		report.Rows, report.Bytes = restored.Rows, restored.Bytes
		return err
	}); err != nil {
		return err
	}
	if err := r.onSpare(ctx, func(spare *rig.Lab) error {
		return report.Dump.time(func() error { return r.dumpInto(ctx, spare) })
	}); err != nil {
		return err
	}
	return report.Verify.time(func() error { return r.Verify(ctx, "--deep", "--rate", "0") })
}

// dumpInto goes through a folder, since the tools cannot work in parallel through a pipe. Not compressing it, and not
// syncing it, makes them faster here.
func (r *run) dumpInto(ctx context.Context, spare *rig.Lab) error {
	return onEach(ctx, r.Lab.Leaders(topology.West), func(ctx context.Context, i int, from rig.Server) error {
		folder, parallel := filepath.Join(spare.Dir, "dump-"+from.Node), "--jobs="+strconv.Itoa(jobs)
		for _, command := range [][]string{
			{"pg_dump", "--format=directory", "--compress=0", "--no-sync", parallel, "--schema=shard_*", "--file=" + folder, from.AdminConninfo},
			{"pg_restore", "--exit-on-error", parallel, "--dbname=" + spare.Leaders(topology.East)[i].AdminConninfo, folder},
		} {
			if out, err := r.Lab.PostgresTool(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", command[0], err, out)
			}
		}
		return nil
	})
}

// readKeyed runs the load, and reads one account after another meanwhile. It reports whether the plan uses the index.
func (r *run) readKeyed(ctx context.Context, report *AuditReport) (indexed bool, err error) {
	load, err := r.StartLoad(ctx, payments.Load{Rate: r.Rate, Hot: r.Hot, Workers: Workers(r.Rate, r.Nodes)})
	if err != nil {
		return false, err
	}
	conn, err := pgx.Connect(ctx, r.Lab.Leaders(topology.West)[0].AdminConninfo)
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	r.logf("loading for %v, then reading the past for %v more", r.Warmup, r.For)
	started, random := time.Now(), rand.New(rand.NewPCG(r.Seed, 0))
	var times, hardest []time.Duration
	var query string
	for pause := r.Warmup; time.Since(started) < r.Warmup+r.For || len(hardest) == 0; pause = 50 * time.Millisecond {
		if err := trial.Sleep(ctx, pause); err != nil {
			return false, err
		}
		points := r.Points.Sightings()
		recent := points[max(0, slices.IndexFunc(points, func(p oracle.Sighting) bool { return p.U > trial.Now()-time.Minute.Microseconds() })):]
		shard, point, account := random.IntN(shardsPerNode), recent[random.IntN(len(recent))], random.Int64N(int64(r.Accounts))
		hard := len(times) > 4*len(hardest)
		if hard {
			shard, point, account = 0, recent[0], 0 // the load draws the first of each most often
			if age := float64(trial.Now()-point.U) / 1e6; len(hardest) == 0 || age < report.HardestAge {
				report.HardestAge = age
			}
		}
		query = fmt.Sprintf("SELECT balance FROM tidemark.at(NULL::%s.accounts, %d) WHERE id = %d",
			payments.ShardName(shard), point.D, r.Layout.FirstAccount(shard)+account)
		asked := time.Now()
		if err := conn.QueryRow(ctx, query, pgx.QueryExecModeSimpleProtocol).Scan(new(int64)); err != nil {
			return false, fmt.Errorf("%s: %w", query, err)
		}
		if hard {
			hardest = append(hardest, time.Since(asked))
		} else {
			times = append(times, time.Since(asked))
		}
	}
	report.Committed = float64(load.Counts().Acknowledged) / time.Since(started).Seconds()
	slices.Sort(times)
	report.KeyedReads, report.KeyedP50 = len(times), measure.Milliseconds(times[len(times)/2])
	report.KeyedP99, report.KeyedMax = measure.Milliseconds(times[len(times)*99/100]), measure.Milliseconds(times[len(times)-1])
	slices.Sort(hardest)
	report.HardestReads, report.HardestP50 = len(hardest), measure.Milliseconds(hardest[len(hardest)/2])
	report.HardestMax = measure.Milliseconds(hardest[len(hardest)-1])
	rows, _ := conn.Query(ctx, "EXPLAIN "+query)
	plan, err := pgx.CollectRows(rows, pgx.RowTo[string])
	return strings.Contains(strings.Join(plan, "\n"), "accounts_pkey"), err
}
