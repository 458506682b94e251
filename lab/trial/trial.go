// Package trial puts a lab under load and writes down what can be seen from outside, for the oracle to judge.
//
// It is what the fault checks and the benchmark share. It reaches Tidemark only through its commands and its SQL.
package trial

import (
	"bufio"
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
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// Patience bounds a wait for something that must happen in a healthy lab. Only a failing run reaches it.
const Patience = 3 * time.Minute

// Trial is a lab, and the record of all that was sent to it and seen of it. Its methods are safe for concurrent use.
type Trial struct {
	Lab    *rig.Lab
	Layout payments.Layout
	Record oracle.Folder
	// Points is nil until Follow is called.
	Points *Follower
	// ProbesRest keeps ProbeEveryServer from beginning a write while it is set.
	ProbesRest atomic.Bool

	program  string
	probeIDs atomic.Int64 // they lie below those of any generator
	spare    *rig.Lab     // for Restore

	mu       sync.Mutex
	loads    []*Load
	handoffs []oracle.Handoff
	listings []oracle.Listing
	lead     time.Duration
	audit    oracle.History   // what has been observed so far; Judge adds the fields above
	joined   map[string]int64 // the first sync point at which an added node is read
	left     []formerNode
}

// Populate is the hook that fills a new lab with the payments data.
func Populate(layout payments.Layout) func(context.Context, *rig.Lab) error {
	return func(ctx context.Context, lab *rig.Lab) error {
		if err := layout.Save(lab.Dir); err != nil {
			return err
		}
		return layout.Create(ctx, Conninfos(lab.Leaders(topology.East)))
	}
}

// Conninfos are the application's, in the order of the servers.
func Conninfos(servers []rig.Server) []string {
	conninfos := make([]string, len(servers))
	for i, server := range servers {
		conninfos[i] = server.Conninfo
	}
	return conninfos
}

// Start brings up a lab with the payments data, and whatever the options add. The record goes into the folder "record" in the lab's own.
func Start(ctx context.Context, options rig.Options, layout payments.Layout) (*Trial, error) {
	return start(ctx, options, layout, rig.Up)
}

// Enrol is Start for a topology whose hosts are started by others, and hold no data yet.
func Enrol(ctx context.Context, options rig.Options, layout payments.Layout, spread *topology.Topology) (*Trial, error) {
	return start(ctx, options, layout, func(ctx context.Context, o rig.Options) (*rig.Lab, error) { return rig.Enrol(ctx, o, spread) })
}

func start(ctx context.Context, options rig.Options, layout payments.Layout, up func(context.Context, rig.Options) (*rig.Lab, error)) (*Trial, error) {
	options.Nodes, options.Shards, options.Tethered = layout.Nodes, layout.Shards, true
	if options.Hooks.Fence == "" {
		options.Hooks.Fence = rig.TrustingFence
	}
	more := options.Populate
	options.Populate = func(ctx context.Context, lab *rig.Lab) error {
		if err := Populate(layout)(ctx, lab); err != nil || more == nil {
			return err
		}
		return more(ctx, lab)
	}
	lab, err := up(ctx, options)
	if err != nil {
		return nil, err
	}
	t := &Trial{
		Lab: lab, Layout: layout, Record: oracle.Folder(filepath.Join(lab.Dir, "record")),
		program: lab.Tidemark(ctx).Path, joined: map[string]int64{},
	}
	if err := os.Mkdir(string(t.Record), 0o755); err != nil {
		return nil, errors.Join(err, lab.Down())
	}
	return t, nil
}

// Follow starts to watch for sync points from these sites.
func (t *Trial) Follow(ctx context.Context, sites ...string) {
	var configs []string
	for _, site := range sites {
		configs = append(configs, t.Lab.SiteConfigPath(site))
	}
	t.Points = Follow(ctx, t.program, configs...)
}

// Close stops the load and the lab, and leaves their files.
func (t *Trial) Close() error {
	for _, load := range t.Loads() {
		load.abort()
	}
	err := t.StopLoads()
	if t.Points != nil {
		t.Points.Stop()
	}
	return errors.Join(err, t.Lab.Down())
}

// Tidemark runs a command with --json from a site, and decodes the last line of its output, or else all of it, into
// result. That is done even if the command fails.
func (t *Trial) Tidemark(ctx context.Context, site string, result any, args ...string) error {
	cmd := exec.CommandContext(ctx, t.program, slices.Concat([]string{"-c", t.Lab.SiteConfigPath(site)}, args, []string{"--json"})...)
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	out = bytes.TrimSpace(out)
	if !json.Valid(out) {
		out = out[bytes.LastIndexByte(out, '\n')+1:]
	}
	if malformed := json.Unmarshal(out, result); err == nil {
		err = malformed
	}
	if err != nil {
		return fmt.Errorf("tidemark %s: %w: %s %s", args[0], err, out, complaints.Bytes())
	}
	return nil
}

// Interrupt runs a command at a site, and kills it as soon as it prints a line that contains a text.
func (t *Trial) Interrupt(ctx context.Context, site, at string, args ...string) error {
	cmd := exec.CommandContext(ctx, t.program, slices.Concat([]string{"-c", t.Lab.SiteConfigPath(site)}, args, []string{"--json"})...)
	commentary, err := cmd.StderrPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	var said []string
	for lines := bufio.NewScanner(commentary); lines.Scan(); said = append(said, lines.Text()) {
		if strings.Contains(lines.Text(), at) {
			err := cmd.Process.Kill()
			_ = cmd.Wait() // it reports the kill
			return err
		}
	}
	return fmt.Errorf("tidemark %s ended (%v) before it said %q: %s", args[0], cmd.Wait(), at, strings.Join(said, "\n"))
}

// AddHandoff notes that the primary changed. The oracle takes any other write on the standby for a stale one.
func (t *Trial) AddHandoff(handoff oracle.Handoff) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.handoffs = append(t.handoffs, handoff)
	for i, amnesia := range t.audit.Amnesias {
		t.audit.Amnesias[i].Until = min(amnesia.Until, handoff.Finished)
	}
}

// ExpectLead tells the oracle that timestamps may be this far ahead of true time.
func (t *Trial) ExpectLead(lead time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lead = max(t.lead, lead)
}

// Reign is the last handoff, or a stand-in for it that names the first primary.
func (t *Trial) Reign() oracle.Handoff {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.handoffs) == 0 {
		return oracle.Handoff{Primary: topology.East}
	}
	return t.handoffs[len(t.handoffs)-1]
}

// Primary is the cluster that the last handoff named.
func (t *Trial) Primary() string { return t.Reign().Primary }

// Standby is the other cluster.
func (t *Trial) Standby() string {
	if t.Primary() == topology.East {
		return topology.West
	}
	return topology.East
}

// Judge saves the history, and has the oracle judge it from the saved files. The loads must have stopped.
func (t *Trial) Judge() (oracle.Verdict, error) {
	t.mu.Lock()
	history := t.audit
	history.Layout = t.Layout
	history.FirstPrimary = topology.East
	history.Handoffs = t.handoffs
	history.Listings = t.listings
	history.ClockLead = t.lead.Microseconds()
	t.mu.Unlock()
	history.Restarts = t.restarts()
	if t.Points != nil {
		history.Listings = append(t.Points.Listings(), history.Listings...)
		history.Sightings = t.Points.Sightings()
	}
	if err := t.Record.Save(history); err != nil {
		return oracle.Verdict{}, err
	}
	return t.Record.Judge()
}
