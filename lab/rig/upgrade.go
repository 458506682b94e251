package rig

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// upgradeUnfinished is the exit code with which "tidemark upgrade" asks for the restart.
const upgradeUnfinished = 10

type upgradeStep struct {
	name string
	do   func() error
}

// Upgrade follows docs/runbooks/upgrade.md on a lab that an earlier release has started. Of the options it takes BinDir and Progress.
// It can be killed anywhere and called again.
func (l *Lab) Upgrade(ctx context.Context, o Options) error {
	if l.setup.Mode != Replicated || !l.linked() {
		return problem.New(problem.Refused, "cannot upgrade the lab in %s: it is not a whole deployment on this machine", l.Dir).
			WithHint("Follow docs/runbooks/upgrade.md by hand.")
	}
	programs, err := findPrograms(o)
	if err != nil {
		return err
	}
	// From the restart on etcd may be down, so that "tidemark upgrade" cannot say how far things have come.
	restarting := l.path("run", "upgrade.restarting")
	if _, err := os.Stat(restarting); err != nil {
		now, err := l.beforeUpgrade(ctx, o)
		if err != nil {
			return err
		}
		if now.Role.Epoch != 0 && !now.Format1 && !now.Drained {
			return l.rollUpgrade(ctx, o, programs, now.Role)
		}
		if err := l.drainForUpgrade(ctx, o, programs); err != nil {
			return err
		}
		if err := os.WriteFile(restarting, nil, 0o644); err != nil {
			return err
		}
	}
	l.setup.BinDir = programs
	for _, step := range []upgradeStep{
		{"handing out the configuration", l.adoptRelease},
		{"stopping Tidemark's processes", func() error { return l.stopForUpgrade(ctx) }},
		{"restarting PostgreSQL", func() error { return l.restartServers(ctx, l.local(topology.Server)) }},
		{"starting etcd", func() error { return errors.Join(l.start(ctx, l.local(topology.Etcd)), l.awaitEtcd(ctx)) }},
		{"finishing the upgrade", func() error { return l.runUpgrade(ctx, o, false) }},
		{"starting the agents and the coordinators", func() error {
			return errors.Join(l.startKeeper(ctx), l.start(ctx, l.local(topology.Agent, topology.Coordinator)), l.describe(ctx))
		}},
		{"waiting for writes and a sync point", func() error { return errors.Join(l.awaitUpgraded(ctx), l.awaitFences(ctx)) }},
	} {
		o.say(step.name)
		if err := step.do(); err != nil {
			return err
		}
	}
	return os.Remove(restarting)
}

// beforeUpgrade asks etcd which format the lab has.
func (l *Lab) beforeUpgrade(ctx context.Context, o Options) (now store.Upgrading, err error) {
	if !l.table.Supervised() {
		o.say("starting the earlier release")
		if err := l.Mend(ctx); err != nil {
			return now, err
		}
	}
	etcd, err := l.openStore()
	if err != nil {
		return now, err
	}
	defer etcd.Close()
	err = until(ctx, "etcd answers", func() (err error) {
		now, err = etcd.Upgrading(ctx)
		return err
	})
	return now, err
}

// drainForUpgrade is the part of the runbook during which the release of format 1 runs.
func (l *Lab) drainForUpgrade(ctx context.Context, o Options, programs string) error {
	l.setup.BinDir = programs
	o.say("installing the extension")
	if err := l.installExtension(); err != nil {
		return err
	}
	o.say("issuing what the certificates lack")
	cfg, err := config.Load(l.wholeConfigPath(""))
	if err != nil {
		return err
	}
	if err := l.certify(cfg); err != nil {
		return err
	}
	return l.runUpgrade(ctx, o, true)
}

// installExtension replaces each file as a package does. A server that is running keeps the library that it has loaded.
func (l *Lab) installExtension() error {
	installed, err := l.install()
	if err != nil {
		return err
	}
	files, err := os.ReadDir(l.program("extension"))
	for _, file := range files {
		content, failed := os.ReadFile(filepath.Join(l.program("extension"), file.Name()))
		if failed == nil {
			failed = replaceFile(filepath.Join(installed.ExtensionDir, file.Name()), content)
		}
		err = errors.Join(err, failed)
	}
	return err
}

func (l *Lab) install() (*pgserver.Install, error) {
	return pgserver.NewInstall(l.program("extension"), filepath.Join(l.setup.ServersDir, "install"))
}

// runUpgrade runs "tidemark upgrade", and passes its steps on.
func (l *Lab) runUpgrade(ctx context.Context, o Options, beforeRestart bool) error {
	cmd := l.Tidemark(ctx, "upgrade", "--yes")
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	steps, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	for lines := bufio.NewScanner(steps); lines.Scan(); {
		o.say("tidemark upgrade: " + lines.Text())
	}
	if err := cmd.Wait(); err != nil && !(beforeRestart && cmd.ProcessState.ExitCode() == upgradeUnfinished) {
		return fmt.Errorf("tidemark upgrade: %w\n%s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return nil
}

// adoptRelease makes the folder this release's: later commands start its programs, and earlier ones refuse the configuration.
func (l *Lab) adoptRelease() error {
	if err := l.noteFormat(true); err != nil {
		return err
	}
	// A lab of format 1 had the library's settings in its data folders.
	installed, err := l.install()
	if err != nil {
		return err
	}
	include, err := installLibrary(installed, l.setup.ServersDir)
	if err != nil {
		return err
	}
	rest := slices.DeleteFunc(l.setup.Settings, func(line string) bool { return line == include || slices.Contains(installed.Settings, line) })
	l.setup.Settings = append([]string{include}, rest...)
	return writeJSON(l.path("setup.json"), l.setup)
}

// noteFormat does to every copy of the configuration what "tidemark upgrade" has done to its own.
func (l *Lab) noteFormat(fromFormat1 bool) (err error) {
	for site, path := range l.configPaths() {
		for _, path := range []string{l.wholeConfigPath(site), path} {
			err = errors.Join(err, (&config.Config{Path: path}).NoteFormat(fromFormat1))
		}
	}
	return err
}

// stopForUpgrade also replaces the lab's own link. The supervisor stays, since it holds the ports and only starts what it is told to.
func (l *Lab) stopForUpgrade(ctx context.Context) error {
	if !l.table.Supervised() {
		if err := l.supervise(l.tethered); err != nil {
			return err
		}
	}
	if err := l.table.Kill(ctx, append(ids(l.local(topology.Agent, topology.Coordinator, topology.Etcd)), keeperDaemon, linkDaemon)...); err != nil {
		return err
	}
	if err := os.RemoveAll(l.path("run", appliedConditions)); err != nil {
		return err
	}
	daemon, err := l.startDaemon(ctx, linkDaemon)
	if err != nil {
		return err
	}
	return l.awaitLink(ctx, daemon)
}

// restartServers shuts the leaders down first, so that their replicas get all of their logs.
func (l *Lab) restartServers(ctx context.Context, servers []topology.Process) error {
	for _, leaders := range []bool{true, false} {
		some := slices.DeleteFunc(slices.Clone(servers), func(p topology.Process) bool { return l.leads(p) != leaders })
		if err := inParallel(ctx, some, func(ctx context.Context, server topology.Process) error {
			postmaster, started := l.table.Lookup(server.ID())
			if !started {
				return nil
			}
			l.table.Dismiss(server.ID())
			postmaster.Signal(syscall.SIGINT)
			return process.Wait(ctx, postmaster)
		}); err != nil {
			return err
		}
	}
	return l.start(ctx, servers)
}

// awaitUpgraded waits for the primary's leases, and for a sync point of the epoch that the upgrade has begun.
func (l *Lab) awaitUpgraded(ctx context.Context) error {
	etcd, err := l.openStore()
	if err != nil {
		return err
	}
	defer etcd.Close()
	return l.whileNoneCrashed(ctx, "the upgraded deployment is in service", func() error {
		now, err := etcd.Standing(ctx, 0)
		if err != nil {
			return err
		}
		for _, leader := range l.Leaders(string(now.Role.Primary)) {
			server, _ := l.Topology.Find(topology.Server, leader.Name)
			if err := l.expect(ctx, server, "SELECT writable AND lease_ms > 0 FROM tidemark.state()"); err != nil {
				return err
			}
		}
		if now.Head.Epoch < now.Role.Epoch {
			return errNotYet
		}
		return nil
	})
}
