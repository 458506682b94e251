// Package nap sleeps for less than a millisecond. In an idle program, Go's own timers round up to a whole one.
package nap

import (
	"time"

	"golang.org/x/sys/unix"
)

// Until holds its thread, and cannot be cancelled.
func Until(due time.Time) {
	for left := time.Until(due); left > 0; left = time.Until(due) {
		span := unix.NsecToTimespec(left.Nanoseconds())
		_ = unix.Nanosleep(&span, nil) // after a signal we look at the clock again
	}
}
