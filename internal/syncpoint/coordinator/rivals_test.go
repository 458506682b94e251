package coordinator

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOnlyARefusalAfterAConnectionShowsAnExit(t *testing.T) {
	t.Parallel()
	address := fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
	brief, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	if awaitExit(brief, address) {
		t.Fatal("an address that has never answered was taken for a process that has ended")
	}

	listener, err := net.Listen("tcp", address)
	pgtest.Must(t, err)
	ended := make(chan bool, 1)
	go func() {
		ended <- awaitExit(t.Context(), address)
		listener.Close()
	}()
	first, err := listener.Accept()
	pgtest.Must(t, err)
	first.Close()
	second, err := listener.Accept() // a closed connection alone is no exit
	pgtest.Must(t, err)
	listener.Close()
	second.Close()
	pgtest.Eventually(t, "the exit is seen", func() bool { return len(ended) == 1 })
}

func TestOnlyAProcessThatHasAnsweredCanFallSilent(t *testing.T) {
	for name, c := range map[string]struct {
		answers int
		takes   time.Duration
		silent  bool
	}{
		"it was never reached": {0, 0, false},
		"its machine dies":     {5, 0, true},
		"it is slow":           {1000, 4 * probeEvery, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			silent := awaitSilence(ctx, func(ctx context.Context) error {
				if c.answers--; c.answers < 0 {
					<-ctx.Done()
					return ctx.Err()
				}
				return supervise.Pause(ctx, c.takes)
			})
			if silent != c.silent {
				t.Errorf("%s: silent is %v", name, silent)
			}
		})
	}
}
