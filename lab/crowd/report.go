package crowd

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Report is the result of a run. Times are in milliseconds.
type Report struct {
	Pairs    int     `json:"pairs"`
	Interval float64 `json:"interval_ms"`

	// Of the steady spell. Age is that of a fleet that commits all the time, and includes the stand-ins' made-up delays.
	Cores           CPU     `json:"cores"`
	PointsPerSecond float64 `json:"points_per_s"`
	measure.Age
	PublishP50 float64 `json:"seal_to_marker_p50_ms"`
	PublishP99 float64 `json:"seal_to_marker_p99_ms"`

	Election   Election   `json:"election"`
	Switchover Switchover `json:"switchover"`
	// Starved is how long the stand-ins waited for a core, for each second that they had one. They share one process, so
	// unless this is near 0 the times say more about the machine than about Tidemark.
	Starved float64 `json:"starved"`
	trial.Findings
	Machine string `json:"machine"`
	Commit  string `json:"commit"`
}

// Election is what follows the coordinator's death.
type Election struct {
	Elected    float64 `json:"kill_to_elected_ms"`
	Rejoined   float64 `json:"elected_to_all_rejoined_ms"`
	FirstPoint float64 `json:"elected_to_point_ms"`
}

// Switchover is timed from its start. Each step is one compare-and-swap in etcd.
type Switchover struct {
	Steps      []Step  `json:"steps"`
	Total      float64 `json:"total_ms"`
	Gap        float64 `json:"gap_ms"` // from the first node's seal to the last one's new lease
	FirstPoint float64 `json:"first_point_ms"`
	CPU        CPU     `json:"cpu_s"` // until the first point
}

// Step says when a switchover took one.
type Step struct {
	Step fleet.Step `json:"step"`
	At   float64    `json:"at_ms"`
}

// CPU is processor time by process.
type CPU map[string]float64

func readCPU(lab *rig.Lab) CPU {
	cpu := CPU{}
	for _, p := range lab.Processes() {
		if process, err := procfs.NewProc(p.Pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				cpu[p.ID] = stat.CPUTime()
			}
		}
	}
	return cpu
}

func (c CPU) since(before CPU, per float64) CPU {
	for id := range c {
		c[id] = math.Round((c[id]-before[id])/per*100) / 100
	}
	return c
}

func (c CPU) String() string {
	var parts []string
	for _, id := range slices.Sorted(maps.Keys(c)) {
		parts = append(parts, fmt.Sprintf("%s %.2f", id, c[id]))
	}
	return strings.Join(parts, ", ")
}

func starvation() float64 {
	var running, waiting uint64
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			running, waiting = running+stat.RunningNanoseconds, waiting+stat.WaitingNanoseconds
		}
	}
	return math.Round(float64(waiting)/float64(max(running, 1))*100) / 100
}

func millis(from, to time.Time) float64 { return measure.Milliseconds(to.Sub(from)) }

// summarise takes the sync points through the first that was seen after the window.
func (r *Report) summarise(points []point, from, to time.Time) {
	var progress []measure.Progress
	var publishing measure.Series
	for _, p := range points {
		progress = append(progress, measure.Progress{Seen: p.seen.UnixMicro(), Through: int64(p.U)})
		if p.seen.After(from) && p.seen.Before(to) {
			publishing.Ages = append(publishing.Ages, p.seen.Sub(p.lastSeal))
		}
	}
	stream := measure.NewStream(progress)
	for _, p := range points {
		stream.Add(int64(p.U)+1, int64(p.U)+1)
	}
	r.Age = measure.Ages(from.UnixMicro(), to.UnixMicro(), stream).Summary()
	r.PointsPerSecond = math.Round(float64(len(publishing.Ages))/to.Sub(from).Seconds()*10) / 10
	summary := publishing.Summary()
	r.PublishP50, r.PublishP99 = summary.P50, summary.P99
}

func (r Report) String() string {
	e, s := r.Election, r.Switchover
	var steps []string
	for _, step := range s.Steps {
		steps = append(steps, fmt.Sprintf("%s %.0f", step.Step, step.At))
	}
	return strings.Join([]string{
		fmt.Sprintf("run         %d pairs of stand-ins, interval %.0f ms", r.Pairs, r.Interval),
		fmt.Sprintf("cores       %v", r.Cores),
		fmt.Sprintf("points      %.1f a second; last seal to marker p50 %.0f ms, p99 %.0f ms", r.PointsPerSecond, r.PublishP50, r.PublishP99),
		fmt.Sprintf("age         %v", r.Age),
		fmt.Sprintf("election    %.0f ms after the kill; then %.0f ms until all had rejoined, %.0f ms until a sync point", e.Elected, e.Rejoined, e.FirstPoint),
		fmt.Sprintf("switchover  %.0f ms; no writes for %.0f ms; first sync point at %.0f ms", s.Total, s.Gap, s.FirstPoint),
		fmt.Sprintf("            steps at ms: %s", strings.Join(steps, ", ")),
		fmt.Sprintf("            CPU seconds: %v", s.CPU),
		fmt.Sprintf("starved     the stand-ins waited %.2f s for a core for each second on one", r.Starved),
		fmt.Sprintf("where       %s; commit %s", r.Machine, r.Commit),
		fmt.Sprintf("checked     %v", r.Findings),
	}, "\n")
}
