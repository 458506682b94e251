// Package rig starts a whole Tidemark deployment from real processes, breaks it, and takes it down again.
//
// All that is known about a lab is in its folder, so any number of programs can open it and act on it at once:
//
//	lab.json               the servers, for scripts; rewritten after every fault
//	tidemark.yaml          the operator's configuration, which bypasses the link
//	sites/SITE.yaml        the configuration of that site's processes
//	topology.json          which process has which port
//	setup.json             how the lab was started
//	servers/SERVER/        PostgreSQL's data
//	state/, archive/       Tidemark's data
//	log/KIND-NAME.log      the output of each process
//	run/                   process records, locks, leaders, and the link's conditions
package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// AppRole is the application's role. It is no superuser, and may create schemas.
const AppRole = "app"

// Mode says how much of a lab runs.
type Mode string

// The modes. The last two have PostgreSQL and the link, and no process of Tidemark's.
const (
	Replicated    Mode = ""
	ControlOnly   Mode = "control-only"   // etcd, the coordinators and the link; no servers and no agents
	ExtensionOnly Mode = "extension-only" // the extension is loaded, but not created
	Plain         Mode = "plain"
)

// setup is what later commands must know about how the lab was started.
type setup struct {
	Mode   Mode          `json:"mode"`
	BinDir string        `json:"bin_dir"`
	RTT    time.Duration `json:"rtt_ns"`
	Flush  time.Duration `json:"flush_ns,omitempty"`
	// Host is the part of the topology that runs from this folder.
	Host        string `json:"host"`
	OnlyEast    bool   `json:"only_east"`
	PostgresDir string `json:"postgres_dir"`
	// ServersDir is outside the lab's folder if the servers' user cannot reach that.
	ServersDir string   `json:"servers_dir"`
	EastDir    string   `json:"east_dir,omitempty"`
	Settings   []string `json:"settings"`
}

// Lab is a handle on a lab's folder. It is safe for concurrent use.
type Lab struct {
	Dir      string
	Topology *topology.Topology

	setup    setup
	table    process.Table
	postgres *pgserver.Install
	tethered bool // to this process
}

// Open finds the lab that was started in a folder.
func Open(dir string) (*Lab, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	l := &Lab{Dir: dir, table: process.Table{Dir: filepath.Join(dir, "run")}}
	if err := readJSON(l.path("setup.json"), &l.setup); err != nil {
		return nil, problem.New(problem.BadConfig, "cannot find a lab in %s", dir).
			WithDetail("%v", err).WithHint(`Give the --dir that "tidemark-lab up" was given.`)
	}
	if l.Topology, err = topology.Load(l.path("topology.json")); err != nil {
		return nil, err
	}
	l.postgres, err = pgserver.At(l.setup.PostgresDir)
	return l, err
}

// Down ends every process that the lab started. Its data and logs stay. It is safe to repeat.
func (l *Lab) Down() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	var errs []error
	spares, _ := os.ReadDir(l.path("spares"))
	for _, entry := range spares {
		if spare, err := Open(l.path("spares", entry.Name())); err == nil {
			errs = append(errs, spare.Down())
		}
	}
	if err := l.table.Close(ctx); err != nil {
		return err
	}
	return errors.Join(append(errs, l.retrieveServersDir(), l.describe(ctx))...)
}

// Shards is how many shards the lab was asked for.
func (l *Lab) Shards() int { return l.Topology.Shards }

// Mode is how much of the lab runs.
func (l *Lab) Mode() Mode { return l.setup.Mode }

// RTT is the round trip between the regions that the lab was asked for.
func (l *Lab) RTT() time.Duration { return l.setup.RTT }

// ConfigPath is the operator's configuration. It reaches every site directly, whatever is cut.
func (l *Lab) ConfigPath() string { return l.path("tidemark.yaml") }

// SiteConfigPath is the configuration of a process that runs at a site, and reaches the others over the link.
func (l *Lab) SiteConfigPath(site string) string { return l.path("sites", site+".yaml") }

// LogPath is where a process's output goes.
func (l *Lab) LogPath(id string) string {
	return l.path("log", strings.Replace(id, ":", "-", 1)+".log")
}

// Tidemark prepares a command of the product, as the operator would run it.
func (l *Lab) Tidemark(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, l.program("tidemark"), append([]string{"-c", l.ConfigPath()}, args...)...)
}

// PostgresTool prepares one of PostgreSQL's client programs, such as psql, from the servers' own installation.
func (l *Lab) PostgresTool(ctx context.Context, name string, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, filepath.Join(l.setup.PostgresDir, name), args...)
}

// Output runs a command of the product, and returns what it printed. An error carries what it said on stderr.
func (l *Lab) Output(ctx context.Context, args ...string) ([]byte, error) {
	out, err := l.Tidemark(ctx, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("tidemark %s: %w\n%s", strings.Join(args, " "), err, bytes.TrimSpace(exit.Stderr))
	}
	return out, err
}

func (l *Lab) path(parts ...string) string {
	return filepath.Join(append([]string{l.Dir}, parts...)...)
}
func (l *Lab) program(name string) string { return filepath.Join(l.setup.BinDir, name) }

// local lists the processes of these kinds that run from this folder.
func (l *Lab) local(kinds ...topology.Kind) []topology.Process {
	return l.Topology.Where(func(p topology.Process) bool { return l.runs(p) && slices.Contains(kinds, p.Kind) })
}

func (l *Lab) runs(p topology.Process) bool {
	if l.setup.Mode == ControlOnly {
		return p.Kind == topology.Etcd || p.Kind == topology.Coordinator
	}
	return p.Host == l.setup.Host && l.InService(p) && (!l.setup.OnlyEast || p.Site == topology.East) &&
		(l.setup.Mode == Replicated || p.Kind == topology.Server)
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(text, '\n'))
}

// replaceFile lets a reader see the old content or the new, never a part. Writers of one path must take turns.
func replaceFile(path string, content []byte) error {
	if err := os.WriteFile(path+".new", content, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
