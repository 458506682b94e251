package labtest

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// TurnVariable is set by test/runner, which hands out the turns itself. It names the one test whose turn it is.
const TurnVariable = "TIDEMARK_TEST_TURN"

const postponed = "needs a turn of its own: "

// TakeTurn waits until the machine has a core for another lab, and keeps it until the test is over. The limit holds
// across test processes. Turns are named after cores, so runs that are pinned apart do not wait for each other.
// Start calls it. Under "go test -short", which is what "make check" runs, the test is skipped instead.
//
// Under test/runner a subtest that calls it is run later, in a process of its own. So it must not need its siblings.
func TakeTurn(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("this test needs a whole lab")
	}
	if turn := os.Getenv(TurnVariable); turn == t.Name() {
		return
	} else if turn != "" {
		t.Skip(postponed + t.Name())
	}
	var allowed unix.CPUSet
	pgtest.Must(t, unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	for ; ; time.Sleep(250 * time.Millisecond) {
		for _, core := range cores {
			held, err := claim.Name(fmt.Sprintf("turn-%d", core))
			if err == nil {
				t.Cleanup(func() { held.Close() })
				return
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				t.Fatal(err)
			}
		}
	}
}

// Postponed names the subtests that TakeTurn has left for later, given the verbose output of a test.
func Postponed(output string) []string {
	var names []string
	for _, match := range regexp.MustCompile(postponed+`(\S+)`).FindAllStringSubmatch(output, -1) {
		names = append(names, match[1])
	}
	return names
}
