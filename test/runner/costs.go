package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// A cost is how long a job runs, and how many cores it keeps busy on average.
type cost struct{ seconds, cores float64 }

// fewestCores bounds how many tests run at once. One that mostly waits still holds memory and ports.
const fewestCores = 0.4

// unmeasured is for a new test. It may be a long one, so it starts early.
var unmeasured = cost{seconds: 90, cores: 1.5}

type costs map[string]cost

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	all := costs{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var c cost
		var folder, test string
		if _, err := fmt.Sscan(line, &c.seconds, &c.cores, &folder, &test); err != nil {
			return nil, fmt.Errorf("%s: cannot read %q: %w", path, line, err)
		}
		all[folder+" "+test] = c
	}
	return all, nil
}

// of gives the cost by which a job is scheduled. A test whose subtests are jobs of their own must run before they can,
// so it counts as long as the longest of them.
func (all costs) of(name string) cost {
	c, ok := all[name]
	for _, v := range versions {
		if first, repeated := strings.CutPrefix(name, v.name+":"); repeated && !ok {
			return all.of(first)
		}
	}
	if !ok {
		return unmeasured
	}
	for other, part := range all {
		if strings.HasPrefix(other, name+"/") {
			c.seconds = max(c.seconds, part.seconds)
		}
	}
	c.cores = max(c.cores, fewestCores)
	return c
}

func (all costs) update(path string, results []result) error {
	for _, r := range results {
		if !strings.HasPrefix(r.name, step) && r.verdict != failed {
			all[r.name] = r.cost
		}
	}
	var text strings.Builder
	text.WriteString("# Seconds, cores, folder and test, as \"go run ./test/runner -update\" measured them. They only set the order and the pace.\n")
	for _, name := range slices.Sorted(maps.Keys(all)) {
		fmt.Fprintf(&text, "%.0f %.1f %s\n", all[name].seconds, all[name].cores, name)
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
