// Package suites uses PostgreSQL's own test suites as workloads: regress, isolation, and those of contrib.
//
// Between them they run nearly every statement that PostgreSQL has, in forms that nobody here would think of. What the tests
// print is not judged. The questions are whether the stream stops, whether the two sides come to differ in silence, and whether
// a restore, a switchover and a fresh copy of what the tests leave behind agree with the primary.
package suites

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Part is a run of tests from one suite, in a lab of its own.
type Part struct {
	Name string
	// Dir is the suite's folder, relative to the source tree.
	Dir string
	// Prelude are the tests that make the tables which later ones use. They are played first, and not judged.
	Prelude, Tests []string
}

const (
	regressDir   = "src/test/regress"
	isolationDir = "src/test/isolation"
)

// regressPrelude are the tests of regress that others depend on, according to the comments in its schedule.
var regressPrelude = []string{
	"test_setup", "point", "lseg", "line", "box", "path", "polygon", "circle", "date", "time", "timetz", "timestamp", "timestamptz", "interval",
	"create_misc", "create_operator", "create_index", "create_view", "create_aggregate", "create_cast",
}

// Plan divides the suites of a source tree into parts. regress and isolation are each cut into the given number. A module of
// contrib is one part, and is left out unless isInstalled says that the server has it.
func Plan(source string, pieces int, isInstalled func(module string) bool) (parts []Part, missing []string, err error) {
	regress, err := scheduled(filepath.Join(source, regressDir, "parallel_schedule"))
	if err != nil {
		return nil, nil, err
	}
	isolation, err := scheduled(filepath.Join(source, isolationDir, "isolation_schedule"))
	if err != nil {
		return nil, nil, err
	}
	parts = append(divide(regressDir, regress, regressPrelude, pieces), divide(isolationDir, isolation, nil, pieces)...)

	makefiles, err := filepath.Glob(filepath.Join(source, "contrib", "*", "Makefile"))
	for _, makefile := range makefiles {
		text, err := os.ReadFile(makefile)
		if err != nil {
			return nil, nil, err
		}
		module := filepath.Base(filepath.Dir(makefile))
		tests := append(listed(string(text), "REGRESS"), listed(string(text), "ISOLATION")...)
		if len(tests) > 0 && isInstalled(module) {
			parts = append(parts, Part{Name: "contrib/" + module, Dir: "contrib/" + module, Tests: tests})
		} else if len(tests) > 0 {
			missing = append(missing, module)
		}
	}
	return parts, missing, err
}

// divide keeps the order of the schedule, since a test may use what the one before it left.
func divide(dir string, tests, prelude []string, pieces int) (parts []Part) {
	var earlier []string
	for some := range slices.Chunk(tests, (len(tests)+pieces-1)/pieces) {
		name := fmt.Sprintf("%s/%d", filepath.Base(dir), len(parts)+1)
		parts = append(parts, Part{Name: name, Dir: dir, Prelude: among(earlier, prelude), Tests: some})
		earlier = append(earlier, some...)
	}
	return parts
}

// among gives those of tests that are wanted, in their order.
func among(tests, wanted []string) []string {
	return slices.DeleteFunc(slices.Clone(tests), func(test string) bool { return !slices.Contains(wanted, test) })
}

// from gives the rest of the part, from its i-th test on.
func (p Part) from(i int) Part {
	if p.Dir == regressDir {
		p.Prelude = append(slices.Clone(p.Prelude), among(p.Tests[:i], regressPrelude)...)
	}
	p.Tests = p.Tests[i:]
	return p
}

// Only narrows the part to the given tests.
func (p Part) Only(tests []string) Part {
	first := slices.IndexFunc(p.Tests, func(test string) bool { return slices.Contains(tests, test) })
	p = p.from(max(first, 0))
	p.Tests = among(p.Tests, tests)
	return p
}

// scheduled reads the names of the tests in a schedule.
func scheduled(path string) (tests []string, err error) {
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if names, ok := strings.CutPrefix(line, "test:"); ok {
			tests = append(tests, strings.Fields(names)...)
		}
	}
	if err == nil && len(tests) == 0 {
		err = fmt.Errorf("%s lists no tests", path)
	}
	return tests, err
}

// listed reads the plain words that a Makefile assigns to a variable.
func listed(makefile, variable string) (words []string) {
	assignment := regexp.MustCompile(`(?m)^` + variable + `\s*\+?=(.*)$`)
	for _, match := range assignment.FindAllStringSubmatch(strings.ReplaceAll(makefile, "\\\n", " "), -1) {
		words = append(words, strings.Fields(match[1])...)
	}
	return slices.DeleteFunc(words, func(word string) bool { return strings.Contains(word, "$") })
}
