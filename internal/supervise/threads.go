package supervise

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"
)

// Most of an agent's or a coordinator's work is tiny wake-ups. With each, and with each collection, Go wakes further threads to look for more, as many as the
// machine has cores. But a backlog, a copy or a large fleet can use them all. So the number of threads follows the use.

const (
	fitEvery = 250 * time.Millisecond
	// narrowAfter is how long the threads must have been mostly unused. Each change stops the process for a moment.
	narrowAfter = 10 * time.Second
)

// Threads is how many goroutines this process can run at once when it has the work. Size a pool of workers by it.
var Threads = runtime.GOMAXPROCS(0)

// FitThreads runs until ctx ends. It does nothing if the operator has set GOMAXPROCS.
func FitThreads(ctx context.Context, least int) {
	if os.Getenv("GOMAXPROCS") != "" || Threads <= least {
		return
	}
	fit := threadFit{threads: least, least: least, most: Threads}
	usedBefore, before := cpuTime(), time.Now()
	_ = Every(ctx, fitEvery, func(context.Context) error {
		used, now := cpuTime(), time.Now()
		runtime.GOMAXPROCS(fit.after(now.Sub(before), used-usedBefore))
		usedBefore, before = used, now
		return nil
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for other arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type threadFit struct {
	threads, least, most int
	spareFor             time.Duration
}

// after gives the threads that are to follow a span in which the process used so much CPU. Work comes in bursts, so it keeps
// three times the mean use.
func (f *threadFit) after(span, used time.Duration) int {
	all := span * time.Duration(f.threads)
	if f.spareFor += span; 8*used > all {
		f.spareFor = 0
	}
	switch {
	case 3*used > all:
		f.threads = min(2*f.threads, f.most)
	case f.spareFor >= narrowAfter:
		f.threads, f.spareFor = max(f.threads/2, f.least), 0
	}
	return f.threads
}
