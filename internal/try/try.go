// Package try is for measuring only: it writes timed events to /var/tmp/trace, if that folder exists.
package try

import (
	"bufio"
	"fmt"
	"os"
	"sync"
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
