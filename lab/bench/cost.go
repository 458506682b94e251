package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// CostRun is one lab, driven first as fast as it goes and then at a fixed rate.
type CostRun struct {
	Replicator Peer    `json:"replicator"`
	Peak       float64 `json:"peak_per_s"`
	// AgeAtPeak shows whether replication kept up. If it did not, it has put off part of its cost.
	AgeAtPeak float64 `json:"age_p99_at_peak_ms"`
	HalfRate  int64   `json:"half_rate"`
	CommitP99 float64 `json:"commit_p99_at_half_ms"`
	CommitP50 float64 `json:"commit_p50_at_half_ms"`
	// CPUAtPeak is in seconds for a million transfers.
	CPUAtPeak CPU `json:"cpu_s_per_million_at_peak"`
	trial.Findings
}

// CostReport is what a replicator costs the primary. The ratios are medians over the rounds, with it over without it.
type CostReport struct {
	Size
	Cores     int       `json:"cores"`
	Replicas  int       `json:"replicas"`
	LocalRTT  float64   `json:"local_rtt_ms"`
	Flush     float64   `json:"flush_ms"`
	Runs      []CostRun `json:"runs"`
	PeakRatio float64   `json:"peak_ratio"`
	P50Ratio  float64   `json:"p50_ratio"`
	P99Ratio  float64   `json:"p99_ratio"`
	// CommitP99Ratio is the earlier name of P99Ratio.
	CommitP99Ratio float64 `json:"commit_p99_ratio"`
	Violations     int     `json:"violations"`
	Machine        string  `json:"machine"`
	Commit         string  `json:"commit"`
	Seed           uint64  `json:"seed"`
}

func (c CostReport) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d nodes of the primary, with their agents, on %d cores; %d replicas each; %g ms added to a local round trip, and %g to a flush\n",
		c.Nodes, c.Cores, c.Replicas, c.LocalRTT, c.Flush)
	for _, run := range c.Runs {
		fmt.Fprintf(&b, "%-9s peak %.0f a second (age p99 %.0f ms; CPU s a million: primary %.0f, decoding %.0f, its agents %.0f); commit p50 %.2f, p99 %.2f ms at %d; checked %v\n",
			run.Replicator, run.Peak, run.AgeAtPeak, run.CPUAtPeak.Primary, run.CPUAtPeak.Decoding, run.CPUAtPeak.Shipping, run.CommitP50, run.CommitP99, run.HalfRate, run.Findings)
	}
	fmt.Fprintf(&b, "ratios    peak %.3f, commit p50 %.3f, p99 %.3f\nwhere     %s; commit %s; seed %d", c.PeakRatio, c.P50Ratio, c.P99Ratio, c.Machine, c.Commit, c.Seed)
	return b.String()
}

// Cost compares stock PostgreSQL with the same servers under a replicator, in alternating runs on fresh labs.
//
// The primary's servers and their agents share the given number of cores, and all else runs on the others. Within a
// round, both runs take their commit latency at half of the peak that stock PostgreSQL reached.
func Cost(ctx context.Context, o Options, cores, rounds int) (CostReport, error) {
	report := CostReport{Size: o.Size, Cores: cores, Replicas: o.Replicas, LocalRTT: measure.Milliseconds(o.LocalRTT), Flush: measure.Milliseconds(o.Flush),
		Commit: o.Commit, Seed: o.Seed}
	var all, primary, others unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return report, err
	}
	if cores < 1 || cores >= all.Count() || rounds < 1 {
		return report, fmt.Errorf("cannot run %d rounds with %d of %d cores for the primary and the rest for all else", rounds, cores, all.Count())
	}
	others = all
	for cpu := 0; primary.Count() < cores; cpu++ {
		if all.IsSet(cpu) {
			primary.Set(cpu)
			others.Clear(cpu)
		}
	}
	pin(os.Getpid(), &others) // and so every process that the labs start
	defer pin(os.Getpid(), &all)

	var peaks, medians, tails []float64
	for round := range rounds {
		var half int64
		for _, peer := range []Peer{None, o.Peer} {
			one := o
			one.Peer, one.Dir, one.Seed = peer, filepath.Join(o.Dir, fmt.Sprintf("%s-%d", peer, round)), o.Seed+uint64(round)
			run, err := costRun(ctx, one, &primary, half)
			if err == nil && run.Violations == 0 {
				err = os.RemoveAll(one.Dir)
			}
			if err != nil {
				return report, err
			}
			half = run.HalfRate
			report.Runs, report.Violations = append(report.Runs, run), report.Violations+run.Violations
		}
		without, with := report.Runs[2*round], report.Runs[2*round+1]
		peaks = append(peaks, with.Peak/max(1, without.Peak))
		medians = append(medians, with.CommitP50/max(0.01, without.CommitP50))
		tails = append(tails, with.CommitP99/max(0.01, without.CommitP99))
	}
	slices.Sort(peaks)
	slices.Sort(medians)
	slices.Sort(tails)
	// Of two in the middle, the worse.
	report.PeakRatio, report.P50Ratio, report.P99Ratio = peaks[(rounds-1)/2], medians[rounds/2], tails[rounds/2]
	report.CommitP99Ratio, report.Machine = report.P99Ratio, Machine()
	return report, nil
}

func costRun(ctx context.Context, o Options, cores *unix.CPUSet, half int64) (result CostRun, err error) {
	if o.PrimaryDir != "" {
		if o.PrimaryDir, err = os.MkdirTemp(o.PrimaryDir, "tidemark-primary-"); err != nil {
			return result, err
		}
		defer os.RemoveAll(o.PrimaryDir)
		if err := os.Chmod(o.PrimaryDir, 0o755); err != nil { // the servers may run as another user
			return result, err
		}
	}
	r, err := start(ctx, o)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	for _, server := range r.Lab.Leaders(topology.East) {
		postmaster, err := process.Identify(server.Pid)
		if err != nil {
			return result, err
		}
		pin(server.Pid, cores)
		pin(server.AgentPid, cores)
		for _, backend := range process.Descendants(postmaster) {
			pin(backend.Pid, cores)
		}
	}
	w, err := r.offer(ctx, payments.Peak, peakWorkers)
	if err != nil {
		return result, err
	}
	atPeak, _, err := r.report(w)
	if err = errors.Join(err, r.replicator.catchUp(ctx)); err != nil {
		return result, err
	}
	if half == 0 {
		half = int64(atPeak.Committed/2) + 1
	}
	if w, err = r.offer(ctx, half, peakWorkers); err != nil {
		return result, err
	}
	atHalf, _, err := r.report(w)
	if err != nil {
		return result, err
	}
	verdict, err := r.judge(ctx, w)
	JudgeRate(&verdict, atHalf.Traffic, float64(half))
	return CostRun{o.Peer, atPeak.Committed, atPeak.P99, half, atHalf.CommitP99, atHalf.CommitP50, atPeak.CPUPerMillion, trial.FindingsOf(verdict)}, err
}

// pin confines every thread of a process. Threads and children that it starts later inherit that.
func pin(pid int, cores *unix.CPUSet) {
	threads, _ := procfs.AllThreads(pid) // none if it has ended
	for _, thread := range threads {
		_ = unix.SchedSetaffinity(thread.PID, cores)
	}
}
