package rig

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// SetClock puts the wall clock of the targets' servers at an offset from the machine's. Their monotonic clocks stay true.
//
// A server gets libfaketime only when it is first given an offset, and is restarted for that, unless the lab was
// started with FakeClocks. Every later call is a step under the running server.
func (l *Lab) SetClock(ctx context.Context, offset time.Duration, targets ...string) error {
	if _, err := libfaketime(); err != nil {
		return err
	}
	return l.act(ctx, only(topology.Server, targets), func(servers []topology.Process) error {
		return inParallel(ctx, servers, func(ctx context.Context, server topology.Process) error {
			_, untouched := os.Stat(l.clockFile(server))
			if err := l.writeClock(server, offset); err != nil {
				return err
			}
			if pid, _ := l.look(server.ID()); pid == 0 || untouched == nil {
				return nil
			}
			if err := l.table.Kill(ctx, server.ID()); err != nil {
				return err
			}
			return l.startServer(ctx, server)
		})
	})
}

// only narrows targets to one kind of process.
func only(kind topology.Kind, targets []string) []string {
	var narrowed []string
	for _, target := range targets {
		narrowed = append(narrowed, string(kind)+":"+target)
	}
	return narrowed
}

func (l *Lab) clockFile(server topology.Process) string { return l.dataDir(server) + ".clock" }

func (l *Lab) writeClock(server topology.Process, offset time.Duration) error {
	return l.postgres.WriteFile(l.clockFile(server), fmt.Appendf(nil, "%+.6f\n", offset.Seconds()))
}

func (l *Lab) clockEnvironment(server topology.Process) ([]string, error) {
	if _, err := os.Stat(l.clockFile(server)); err != nil {
		return nil, nil
	}
	library, err := libfaketime()
	return []string{
		"LD_PRELOAD=" + library,
		"FAKETIME_TIMESTAMP_FILE=" + l.clockFile(server),
		"FAKETIME_NO_CACHE=1", // or each backend would see a step at a different moment
		"FAKETIME_DONT_FAKE_MONOTONIC=1",
		"FAKETIME_DISABLE_SHM=1",
		"NO_FAKE_STAT=1",
	}, err
}

func libfaketime() (string, error) {
	for _, pattern := range []string{"/usr/lib*/*/faketime", "/usr/lib*/faketime", "/usr/local/lib/faketime"} {
		if found, _ := filepath.Glob(pattern + "/libfaketime.so.1"); len(found) > 0 {
			return found[0], nil
		}
	}
	return "", problem.New(problem.Refused, "cannot change a server's clock without libfaketime").
		WithHint("Install it: apt-get install libfaketime.")
}
