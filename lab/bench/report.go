package bench

import (
	"fmt"
	"math"
	"runtime"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Report is the result of a run. It has no score if there are violations.
type Report struct {
	Size
	Replicator Peer    `json:"replicator"`
	Workload   string  `json:"workload"`
	Seconds    float64 `json:"seconds"`
	measure.Age
	measure.Traffic
	Drained         float64 `json:"drain_per_s"` // 0 unless a backlog was drained
	PointsPerSecond float64 `json:"points_per_s"`
	AgentPeakMiB    float64 `json:"agent_peak_mib"`
	Usage
	Storage *Storage `json:"storage,omitempty"`
	trial.Findings
	Machine string `json:"machine"`
	Commit  string `json:"commit"`
	Seed    uint64 `json:"seed"`
}

func (r Report) String() string {
	var b strings.Builder
	line := func(name, format string, args ...any) {
		fmt.Fprintf(&b, "%-9s %s\n", name, fmt.Sprintf(format, args...))
	}
	line("run", "%s with %s at size %s (%d nodes a region, %d accounts a shard), %.1f s", r.Replicator, r.Workload, r.Name, r.Nodes, r.Accounts, r.Seconds)
	if r.Drained > 0 {
		line("drain", "%.0f transfers a second, from a backlog of %d", r.Drained, r.Transactions)
	} else {
		line("age", "%v", r.Age)
	}
	if r.Storage != nil {
		line("data", "%v", r.Storage)
	}
	line("load", "%v", r.Traffic)
	line("points", "%.1f a second", r.PointsPerSecond)
	line("link", "%.0f bytes a transaction", r.LinkBytes)
	cpu := r.CPUPerMillion
	line("cpu", "seconds for a million transactions: agents %.1f, decoding %.1f, apply %.1f; coordinators and etcd %.1f; primary %.1f, generator %.1f",
		cpu.Agents, cpu.Decoding, cpu.Apply, cpu.Control, cpu.Primary, cpu.Load)
	line("memory", "%.0f MiB at most in any agent", r.AgentPeakMiB)
	line("retained", "WAL %.1f MiB at the start and %.1f at the end; spool %.1f and %.1f",
		r.RetainedWALMiB[0], r.RetainedWALMiB[1], r.SpoolMiB[0], r.SpoolMiB[1])
	line("where", "%s; commit %s; seed %d", r.Machine, r.Commit, r.Seed)
	line("checked", "%v", r.Findings)
	return strings.TrimSuffix(b.String(), "\n")
}

func workloadName(hot bool) string {
	if hot {
		return "hot"
	}
	return "payments"
}

// PointsPerSecond counts the sync points that were seen inside a window.
func PointsPerSecond(progress []measure.Progress, window *measure.Tally) float64 {
	points := 0
	for _, p := range progress {
		if window.From <= p.Seen && p.Seen < window.To {
			points++
		}
	}
	return math.Round(float64(points)*1e7/float64(max(1, window.To-window.From))) / 10
}

// Machine describes this machine, with its load average, which shows whether a run had it to itself.
func Machine() string {
	text := fmt.Sprintf("%d cores", runtime.NumCPU())
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return text
	}
	if cpus, err := proc.CPUInfo(); err == nil && len(cpus) > 0 {
		text += " of " + cpus[0].ModelName
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemTotal != nil {
		text += fmt.Sprintf(", %d GiB", *memory.MemTotal>>20)
	}
	if load, err := proc.LoadAvg(); err == nil {
		text += fmt.Sprintf(", load average %.1f", load.Load1)
	}
	return text
}
