package check

import (
	"fmt"
	"strings"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Report is the result of a scenario.
type Report struct {
	Scenario     string         `json:"scenario"`
	Seed         uint64         `json:"seed"`
	Faults       int            `json:"faults"`
	FaultsByKind map[string]int `json:"faults_by_kind"`
	// Drawn has every fault that the scenario could draw, even at 0. One of them may count as several kinds above.
	Drawn map[string]int `json:"drawn,omitempty"`
	trial.Findings
	measure.Age
	measure.Traffic
	// Recovery runs from the start of healing, and so includes restarts, until a sync point covers the primary's clock.
	RecoveryP50  float64 `json:"recovery_p50_ms"`
	RecoveryMax  float64 `json:"recovery_max_ms"`
	AgentPeakMiB float64 `json:"agent_peak_mib"`
	// Notes are figures that only this scenario measures.
	Notes map[string]int64 `json:"notes,omitempty"`
	// Figures are the scenario's own.
	Figures map[string]float64 `json:"figures,omitempty"`
}

func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "scenario  %s, seed %d\n", r.Scenario, r.Seed)
	fmt.Fprintf(&b, "faults    %d %s\n", r.Faults, strings.TrimPrefix(fmt.Sprint(r.FaultsByKind), "map"))
	fmt.Fprintf(&b, "load      %v\n", r.Traffic)
	fmt.Fprintf(&b, "age       %v\n", r.Age)
	fmt.Fprintf(&b, "recovery  p50 %.0f ms, max %.0f ms\n", r.RecoveryP50, r.RecoveryMax)
	if r.AgentPeakMiB > 0 { // those on other machines are not measured
		fmt.Fprintf(&b, "memory    %.0f MiB at most in any agent\n", r.AgentPeakMiB)
	}
	if len(r.Figures) > 0 {
		fmt.Fprintf(&b, "figures   %s\n", strings.TrimPrefix(fmt.Sprint(r.Figures), "map"))
	}
	if len(r.Notes) > 0 {
		fmt.Fprintf(&b, "notes     %s\n", strings.TrimPrefix(fmt.Sprint(r.Notes), "map"))
	}
	fmt.Fprintf(&b, "checked   %v", r.Findings)
	return b.String()
}
