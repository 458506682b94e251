package rig

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

type upgradeStep struct {
	name string
	do   func(context.Context) error
}

// Upgrade follows docs/runbooks/upgrade.md on a lab that the former release has started. Of the options it takes BinDir and Progress.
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
	role, err := l.beforeUpgrade(ctx, o)
	if err != nil {
		return err
	}
	return l.rollUpgrade(ctx, o, programs, role)
}

// beforeUpgrade asks etcd which format the lab has.
func (l *Lab) beforeUpgrade(ctx context.Context, o Options) (role fleet.Role, err error) {
	if !l.table.Supervised() {
		o.say("starting the earlier release")
		if err := l.Mend(ctx); err != nil {
			return role, err
		}
	}
	etcd, err := l.openStore()
	if err != nil {
		return role, err
	}
	defer etcd.Close()
	var refusal error
	err = until(ctx, "etcd answers", func() (err error) {
		if role, err = etcd.Role(ctx); problem.Has(err, problem.WrongFormat) || problem.Has(err, store.NotInitialised) {
			refusal, err = err, nil
		}
		return err
	})
	return role, cmp.Or(err, refusal)
}

// InstallExtension replaces each file with that of a folder of programs, as a package does. A server that is running keeps the library that it has loaded.
func (l *Lab) InstallExtension(programs string) error {
	from := filepath.Join(programs, "extension")
	installed, err := pgserver.NewInstall(from, filepath.Join(l.setup.ServersDir, "install"))
	if err != nil {
		return err
	}
	files, err := os.ReadDir(from)
	for _, file := range files {
		content, failed := os.ReadFile(filepath.Join(from, file.Name()))
		if failed == nil {
			failed = replaceFile(filepath.Join(installed.ExtensionDir, file.Name()), content)
		}
		err = errors.Join(err, failed)
	}
	return err
}

// runUpgrade runs "tidemark upgrade", and passes its steps on.
func (l *Lab) runUpgrade(ctx context.Context, o Options) error {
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
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("tidemark upgrade: %w\n%s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return nil
}

// noteFormat does to every copy of the configuration what "tidemark upgrade" has done to its own.
func (l *Lab) noteFormat() (err error) {
	for site, path := range l.configPaths() {
		for _, path := range []string{l.wholeConfigPath(site), path} {
			err = errors.Join(err, (&config.Config{Path: path}).NoteFormat())
		}
	}
	return errors.Join(err, l.writeOwnConfigs())
}

// restartServers shuts the leaders down first, so that their replicas get all of their logs. It turns page checksums on meanwhile,
// also for the disks that the lab makes later.
func (l *Lab) restartServers(ctx context.Context, servers []topology.Process) error {
	if err := l.shutDown(ctx, servers); err != nil {
		return err
	}
	folders := []string{l.firstVersion().template()}
	for _, server := range servers {
		folders = append(folders, l.dataDir(server))
	}
	for _, folder := range folders {
		if err := (pgserver.Server{Install: l.postgres, Dir: folder}).SetPageChecksums(true); err != nil {
			return errors.Join(err, l.start(ctx, servers)) // one that had crashed can be shut down cleanly the next time
		}
	}
	return l.start(ctx, servers)
}

// shutDown stops servers cleanly, the leaders first.
func (l *Lab) shutDown(ctx context.Context, servers []topology.Process) error {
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
	return nil
}
