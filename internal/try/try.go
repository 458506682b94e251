// Package try is for measuring only: it writes timed events to /var/tmp/trace, if that folder exists.
package try

import (
	"bufio"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

var mu sync.Mutex

var out = sync.OnceValue(func() *bufio.Writer {
	f, err := os.Create(fmt.Sprintf("/var/tmp/trace/go.%d", os.Getpid()))
	if err != nil {
		return nil
	}
	w := bufio.NewWriterSize(f, 1<<18)
	go func() {
		for range time.Tick(time.Second) {
			mu.Lock()
			w.Flush()
			mu.Unlock()
		}
	}()
	return w
})

// Ev notes an event of the grid line u.
func Ev[T ~int64](kind string, u T) {
	if w := out(); w != nil {
		now := time.Now().UnixMicro()
		mu.Lock()
		fmt.Fprintln(w, now, kind, int64(u))
		mu.Unlock()
	}
}

// Ahead reports whether targets are to be named before the last nodes have them: while /var/tmp/trace/ahead exists.
// That is unsafe with schema changes. journal/running-ahead.md says why, and what it gains.
func Ahead() bool { return ahead().Load() }

var ahead = sync.OnceValue(func() *atomic.Bool {
	var on atomic.Bool
	go func() {
		for range time.Tick(time.Second) {
			_, err := os.Stat("/var/tmp/trace/ahead")
			on.Store(err == nil)
		}
	}()
	return &on
})
