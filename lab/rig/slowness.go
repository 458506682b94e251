package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// awakeFor is how long a process that stutters runs between two stalls: enough to answer what has come, so that nobody takes it for dead.
const awakeFor = 100 * time.Millisecond

// Stutter pauses the targets for one stall after another, as on a machine that swaps. It returns when ctx ends, and leaves them running.
func (l *Lab) Stutter(ctx context.Context, stall time.Duration, targets ...string) error {
	whole := context.WithoutCancel(ctx)
	for ctx.Err() == nil {
		err := l.Pause(whole, targets...)
		if err == nil {
			_ = supervise.Pause(ctx, stall)
		}
		if err := errors.Join(err, l.Resume(whole, targets...)); err != nil {
			return err
		}
		_ = supervise.Pause(ctx, awakeFor)
	}
	return nil
}

// StallDisk delays each fsync and fdatasync of the targets that are running. It returns when ctx ends, and their disks are then quick again.
func (l *Lab) StallDisk(ctx context.Context, stall time.Duration, targets ...string) error {
	processes, err := l.Select(targets...)
	if err != nil {
		return err
	}
	const syncs = "fsync,fdatasync"
	args := []string{"-f", "-qq", "-o", os.DevNull, "-e", "trace=" + syncs, "-e", fmt.Sprintf("inject=%s:delay_enter=%dms", syncs, stall.Milliseconds())}
	for _, p := range processes {
		if p.Kind == topology.Server {
			return problem.New(problem.Refused, "cannot stall the disk of %s: a server has many processes", p.ID()).WithHint("Name agents, coordinators or members of etcd.")
		}
		if pid, _ := l.look(p.ID()); pid != 0 {
			args = append(args, "-p", strconv.Itoa(pid))
		}
	}
	tracer := exec.CommandContext(ctx, "strace", args...)
	tracer.Cancel = func() error { return tracer.Process.Signal(syscall.SIGTERM) } // it then lets go of them
	tracer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if said, err := tracer.CombinedOutput(); ctx.Err() == nil {
		return problem.New(problem.Refused, "cannot stall the disks of %s: strace has ended (%v)", strings.Join(targets, " and "), err).
			WithDetail("%s", said).WithHint("Name a process that is running. Install strace, and run as root or set kernel.yama.ptrace_scope to 0.")
	}
	return nil
}
