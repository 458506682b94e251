package suites

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/pgserver"
)

// Options say what to run, and how.
type Options struct {
	// Source is PostgreSQL's source tree, of the servers' major version. It is only read.
	Source string
	// RegressLibrary is regress.so, built for the servers. Many tests of regress load functions from it.
	RegressLibrary string
	// Dir takes the labs, and keeps the logs of those with findings. BinDir is as in rig.Options.
	Dir, BinDir string
	// Labs is how many run at once.
	Labs int
	// Only, if not empty, names the parts ("regress/2"), suites ("contrib") or tests ("alter_table") to run.
	Only []string
	// Thorough also compares the schemas in the middle of a test, before it drops what it has made.
	Thorough bool
	Log      io.Writer
}

// pieces is how many parts regress and isolation are each cut into. It is fixed, so that a part's name always means the same tests.
const pieces = 6

// Kind is the kind of a finding.
type Kind string

const (
	// Stop means that no sync point came, that a process crashed, or that a restore or a switchover failed.
	Stop Kind = "stop"
	// Difference means that sync points flowed, though the two sides were not the same.
	Difference Kind = "difference"
	// Uncompared means that a test left the primary in a state that pg_dump or a query cannot read. That is not a failure.
	Uncompared Kind = "uncompared"
)

// Finding is one thing that went wrong.
type Finding struct {
	Kind Kind   `json:"kind"`
	Test string `json:"test"`
	Text string `json:"text"`
	Logs string `json:"logs"`
}

// Report is the result of a whole run.
type Report struct {
	Parts       int `json:"parts"`
	Tests       int `json:"tests"`
	Statements  int `json:"statements"`
	Comparisons int `json:"comparisons"`
	// Endings counts the parts whose result went through a restore, a switchover, a fresh copy and another restore.
	Endings     int `json:"endings"`
	Stops       int `json:"stops"`
	Differences int `json:"differences"`
	// Refusals counts the statements that the primary refused, by its message.
	Refusals map[string]int `json:"refusals"`
	// NotInstalled are the modules of contrib that have tests, and that the server lacks.
	NotInstalled []string  `json:"not_installed"`
	Findings     []Finding `json:"findings"`
}

// Failures counts the findings that fail the run.
func (r *Report) Failures() int { return r.Stops + r.Differences }

func (r *Report) String() string {
	var b strings.Builder
	for _, message := range slices.Sorted(maps.Keys(r.Refusals)) {
		fmt.Fprintf(&b, "refused %4d times: %s\n", r.Refusals[message], message)
	}
	fmt.Fprintf(&b, "%d tests with %d statements: %d stops and %d differences in %d comparisons. %d of %d parts were restored, switched over and copied.\n",
		r.Tests, r.Statements, r.Stops, r.Differences, r.Comparisons, r.Endings, r.Parts)
	return b.String()
}

// player is what the labs of one run share.
type player struct {
	Options
	serverBinDir, drivers, libraries string

	mu     sync.Mutex
	report Report
}

// Run plays the suites. Its error means that the run itself could not go on, and says nothing about Tidemark.
func Run(ctx context.Context, o Options) (*Report, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	install, err := pgserver.Find(filepath.Join(cmp.Or(o.BinDir, filepath.Dir(self)), "extension"))
	if err != nil {
		return nil, err
	}
	out, err := exec.Command(filepath.Join(install.BinDir, "pg_config"), "--pkglibdir", "--sharedir").Output()
	if err != nil {
		return nil, fmt.Errorf("could not run pg_config: %w", err)
	}
	modules, share, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	p := &player{Options: o, serverBinDir: install.BinDir, drivers: filepath.Join(modules, "pgxs", "src", "test"), libraries: filepath.Join(o.Dir, "lib")}
	p.report.Refusals = map[string]int{}
	if err := p.gatherLibraries(o.RegressLibrary, filepath.Join(modules, "refint.so"), filepath.Join(modules, "autoinc.so")); err != nil {
		return nil, err
	}
	parts, missing, err := Plan(o.Source, pieces, func(module string) bool {
		return exists(filepath.Join(modules, module+".so")) || exists(filepath.Join(share, "extension", module+".control"))
	})
	if err != nil {
		return nil, err
	}
	parts = p.choose(parts)
	if len(parts) == 0 {
		return nil, fmt.Errorf("no part, suite or test is named %s", strings.Join(o.Only, " or "))
	}
	p.report.Parts, p.report.NotInstalled = len(parts), missing

	labs, ctx := errgroup.WithContext(ctx)
	labs.SetLimit(o.Labs)
	for _, part := range parts {
		labs.Go(func() error { return p.playAll(ctx, part) })
	}
	return &p.report, labs.Wait()
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// gatherLibraries copies them to the one folder in which the tests look.
func (p *player) gatherLibraries(paths ...string) error {
	if err := os.MkdirAll(p.libraries, 0o755); err != nil {
		return err
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(filepath.Join(p.libraries, filepath.Base(path)), content, 0o755)
		}
		if err != nil {
			return fmt.Errorf("could not copy a library that the tests load: %w", err)
		}
	}
	return nil
}

func (p *player) choose(all []Part) (chosen []Part) {
	for _, part := range all {
		suite, _, _ := strings.Cut(part.Name, "/")
		if len(p.Only) > 0 && !slices.Contains(p.Only, part.Name) && !slices.Contains(p.Only, suite) {
			part = part.Only(p.Only)
		}
		if len(part.Tests) > 0 {
			chosen = append(chosen, part)
		}
	}
	return chosen
}

// playAll goes on in a new lab after a test has stopped the stream, so that one run finds every stop.
func (p *player) playAll(ctx context.Context, part Part) error {
	began := time.Now()
	for len(part.Tests) > 0 {
		played, err := p.playPart(ctx, part)
		if err != nil {
			return fmt.Errorf("%s: %w", part.Name, err)
		}
		// The test that stopped it would do so again as a part of the prelude.
		part.Tests = slices.Delete(slices.Clone(part.Tests), played-1, played)
		part = part.from(played - 1)
	}
	p.count(func(*Report) { fmt.Fprintf(p.Log, "%s took %v\n", part.Name, time.Since(began).Round(time.Second)) })
	return nil
}

func (p *player) count(change func(*Report)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.report)
}

func (p *player) countTest(pacer *pacer) {
	pacer.mu.Lock()
	defer pacer.mu.Unlock()
	p.count(func(report *Report) {
		report.Tests++
		report.Statements += pacer.statements
		for message, n := range pacer.refusals {
			report.Refusals[strings.Join(strings.Fields(message), " ")] += n
		}
	})
}

func (p *player) addFinding(f Finding) {
	p.count(func(report *Report) {
		report.Findings = append(report.Findings, f)
		switch f.Kind {
		case Stop:
			report.Stops++
		case Difference:
			report.Differences++
		}
		fmt.Fprintf(p.Log, "%s in %s: %s (logs in %s)\n", strings.ToUpper(string(f.Kind)), f.Test, f.Text, f.Logs)
	})
}
