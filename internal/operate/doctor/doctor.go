// Package doctor checks everything that Tidemark needs of a deployment, and says how to fix what is missing.
//
// It changes nothing, and works at every stage of adoption: before the extension is installed, before etcd runs, and
// on a deployment in service. Facts are gathered first (survey.go), and judged by pure functions.
package doctor

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/transport"
)

// Level says how much a finding matters.
type Level string

// The levels.
const (
	// Failure: Tidemark cannot work, or cannot keep a promise.
	Failure Level = "failure"
	// Warning: it works, at a cost that the operator should know of.
	Warning Level = "warning"
	// Note: nothing is wrong, but the operator should not learn of it in a failover.
	Note Level = "note"
)

// Area groups the checks.
type Area string

// The areas, in the order in which they are shown.
const (
	Security   Area = "security"
	Etcd       Area = "etcd"
	Privileges Area = "privileges"
	Extension  Area = "extension"
	Settings   Area = "settings"
	Tables     Area = "tables"
	Clocks     Area = "clocks"
	Disks      Area = "disks"
	Processes  Area = "processes"
	Failover   Area = "failover"
)

func areas() []Area {
	return []Area{Security, Etcd, Privileges, Extension, Settings, Tables, Clocks, Disks, Processes, Failover}
}

// Finding is one thing that is wrong, on every server that has it.
type Finding struct {
	Area     Area     `json:"area"`
	Level    Level    `json:"level"`
	Subjects []string `json:"subjects"`
	Fact     string   `json:"fact"`
	Fix      string   `json:"fix"`
}

// Report is the result of an examination.
type Report struct {
	OK       bool      `json:"ok"` // no finding is a failure
	Findings []Finding `json:"findings"`
	// Unchecked lists the areas that could be checked on no server.
	Unchecked []Area `json:"unchecked,omitempty"`
}

// Examine checks a deployment. t is nil if the caller has no usable certificate, and cause says why.
func Examine(ctx context.Context, cfg *config.Config, t *transport.Transport, cause error) *Report {
	r := &Report{OK: true, Findings: []Finding{}}
	archived := archivedKeys(ctx, cfg) // first, so that no object is newer than what its agent says of its keys
	s := survey(ctx, cfg, t)
	r.checkSecurity(cfg, cause)
	r.checkKeys(cfg, s.fleet, archived)
	r.checkEtcd(cfg, s)
	r.checkProcesses(cfg, s)
	r.checkServers(cfg, s)
	r.checkFailover(s)
	r.checkFenceHook(cfg)
	order, levels := areas(), []Level{Failure, Warning, Note}
	slices.SortStableFunc(r.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(slices.Index(order, a.Area), slices.Index(order, b.Area)), cmp.Compare(slices.Index(levels, a.Level), slices.Index(levels, b.Level)))
	})
	return r
}

// add merges findings that differ only in their subject, so that a mistake made on 120 servers is told once.
func (r *Report) add(area Area, level Level, subject, fact, fix string) {
	r.OK = r.OK && level != Failure
	for i, f := range r.Findings {
		if f.Area == area && f.Fact == fact && f.Fix == fix {
			r.Findings[i].Subjects = append(f.Subjects, subject)
			return
		}
	}
	r.Findings = append(r.Findings, Finding{area, level, []string{subject}, fact, fix})
}

// Count is how many findings have this level.
func (r *Report) Count(level Level) (n int) {
	for _, f := range r.Findings {
		if f.Level == level {
			n++
		}
	}
	return n
}

// Print lays the report out for people.
func (r *Report) Print(w io.Writer) {
	for _, area := range areas() {
		clean := true
		for _, f := range r.Findings {
			if f.Area == area {
				clean = false
				fmt.Fprintf(w, "%-8s %s: %s\n         on:  %s\n         fix: %s\n", strings.ToUpper(string(f.Level)), area, f.Fact, some(f.Subjects, 6), f.Fix)
			}
		}
		if slices.Contains(r.Unchecked, area) {
			fmt.Fprintf(w, "%-8s %s\n", "skipped", area)
		} else if clean {
			fmt.Fprintf(w, "%-8s %s\n", "ok", area)
		}
	}
	fmt.Fprintf(w, "\nFailures: %d. Warnings: %d.\n", r.Count(Failure), r.Count(Warning))
}

func some(names []string, most int) string {
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}
