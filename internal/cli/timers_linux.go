package cli

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. Rows, marks and markers wait for sockets and never for timers.
const timerSlack = time.Millisecond

// slackenTimers starts this program again, in the same process, with timerSlack on all its threads. If it cannot, it returns.
//
// Our processes wake hundreds of times a second to do very little. After each wake Go's monitor thread takes naps of
// 20 microseconds, which came to a quarter of an agent's CPU. A thread inherits its slack and only it can change that,
// and the monitor is born before our code runs.
func slackenTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	slack := func() time.Duration {
		nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return time.Duration(nanoseconds)
	}
	program, err := os.Executable()
	if err != nil || slack() >= timerSlack {
		return
	}
	// A real-time thread ignores the setting, and would start again for ever.
	if _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); slack() == timerSlack {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}
