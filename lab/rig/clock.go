package rig

import (
	"context"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// SetClock puts the wall clock of the targets' servers at an offset from the machine's. Their monotonic clocks stay true.
//
// A server gets the library of lab/wallclock only when it is first given an offset, and is restarted for that, unless the lab was
// started with FakeClocks. Every later call is a step under the running server.
func (l *Lab) SetClock(ctx context.Context, offset time.Duration, targets ...string) error {
	return l.setClocks(ctx, targets, func(offsets []atomic.Int64) { offsets[0].Store(int64(offset)) })
}

// LoseTime sets all the clocks of the targets' servers back, the monotonic ones too. A paused server that loses the length of its pause
// wakes as a machine does that a hypervisor has frozen. SetClock puts the wall clock right again.
func (l *Lab) LoseTime(ctx context.Context, span time.Duration, targets ...string) error {
	return l.setClocks(ctx, targets, func(offsets []atomic.Int64) {
		for i := range offsets {
			offsets[i].Add(-int64(span))
		}
	})
}

// fakedClocks is how many offsets the library reads. The first is the wall clock's.
const fakedClocks = 3

func (l *Lab) setClocks(ctx context.Context, targets []string, change func(offsets []atomic.Int64)) error {
	return l.act(ctx, only(topology.Server, targets), func(servers []topology.Process) error {
		return inParallel(ctx, servers, func(ctx context.Context, server topology.Process) error {
			_, untouched := os.Stat(l.clockFile(server))
			if err := l.writeClock(server, change); err != nil {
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

// clockLibrary is a copy, because the servers' user may not be able to reach the programs' folder.
func (l *Lab) clockLibrary(server topology.Process) string { return l.clockFile(server) + ".so" }

// writeClock changes each offset in place and in one store, since a running server has the file mapped.
func (l *Lab) writeClock(server topology.Process, change func(offsets []atomic.Int64)) error {
	const size = 8 * fakedClocks
	if _, err := os.Stat(l.clockFile(server)); err != nil {
		library, err := os.ReadFile(l.program("wallclock.so"))
		if err != nil {
			return problem.New(problem.Refused, "cannot change a server's clock: %v", err).WithHint(`Run "make build".`)
		}
		if err := l.postgres.WriteFile(l.clockLibrary(server), library); err != nil {
			return err
		}
		if err := l.postgres.WriteFile(l.clockFile(server), make([]byte, size)); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(l.clockFile(server), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	change(unsafe.Slice((*atomic.Int64)(unsafe.Pointer(&mapped[0])), fakedClocks))
	return unix.Munmap(mapped)
}

func (l *Lab) clockEnvironment(server topology.Process) []string {
	if _, err := os.Stat(l.clockFile(server)); err != nil {
		return nil
	}
	return []string{"LD_PRELOAD=" + l.clockLibrary(server), "TIDEMARK_LAB_CLOCK=" + l.clockFile(server)}
}
