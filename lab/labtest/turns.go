package labtest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A lab at work can use three cores, but most labs spend most of their time waiting: for a lease to end, or for a fault to
// have lasted. So there is always a turn for every three cores, and there are spare turns while the cores are seen to be idle.
const (
	coresPerLab = 3
	// leastCoresPerLab bounds the spare turns, since labs that wait may all wake at once. Every test must pass on two cores.
	leastCoresPerLab = 2
	// A spare turn is given after idleShare of the cores has been idle for idleFor. That is long enough for the previous lab
	// to have begun to use them.
	idleShare = 1.0 / 6
	idleFor   = 2 * time.Second
)

// TakeTurn waits until the machine has room for another lab, and keeps that room until the test is over. The limit
// holds across test processes. Turns are named after cores, so runs that are pinned apart do not wait for each other.
// Start calls it. Under "go test -short", which is what "make check" runs, the test is skipped instead.
func TakeTurn(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("this test needs a whole lab")
	}
	cores, asked := allowedCores(t), time.Now()
	for ; ; time.Sleep(250 * time.Millisecond) {
		turn := claimTurn(t, "turn", cores, max(1, len(cores)/coresPerLab))
		if turn == nil {
			turn = claimSpareTurn(t, cores)
		}
		if turn != nil {
			given := time.Now()
			t.Cleanup(func() {
				turn.Close()
				t.Logf("waited %.0f s for a turn, and held it for %.0f s", given.Sub(asked).Seconds(), time.Since(given).Seconds())
			})
			return
		}
	}
}

func allowedCores(t testing.TB) (cores []int) {
	var allowed unix.CPUSet
	pgtest.Must(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// claimTurn takes one of count turns of a kind, or gives nil if all are taken.
func claimTurn(t testing.TB, kind string, cores []int, count int) io.Closer {
	for turn := range count {
		held, err := claim.Name(fmt.Sprintf("%s-%d", kind, cores[turn*coresPerLab]))
		if err == nil {
			return held
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
	return nil
}

// claimSpareTurn lets one test at a time watch the cores, so that the same idle time never admits two labs.
func claimSpareTurn(t testing.TB, cores []int) io.Closer {
	watching := claimTurn(t, "watching-cores", cores, 1)
	if watching == nil {
		return nil
	}
	defer watching.Close()
	spare := claimTurn(t, "spare-turn", cores, len(cores)/leastCoresPerLab-max(1, len(cores)/coresPerLab))
	if spare == nil {
		return nil
	}
	idleBefore, allBefore := coreTicks(t, cores)
	time.Sleep(idleFor)
	if idle, all := coreTicks(t, cores); float64(idle-idleBefore) <= idleShare*float64(all-allBefore) {
		spare.Close()
		return nil
	}
	return spare
}

// coreTicks sums the kernel's counts for these cores. Time that is spent waiting for the disk does not count as idle.
func coreTicks(t testing.TB, cores []int) (idle, all int64) {
	text, err := os.ReadFile("/proc/stat")
	pgtest.Must(t, err)
	for line := range strings.Lines(string(text)) {
		var core int
		var user, nice, system, unused, disk, interrupts, softInterrupts, stolen int64
		if strings.HasPrefix(line, "cpu ") { // the sum over all cores
			continue
		}
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &unused, &disk, &interrupts, &softInterrupts, &stolen)
		if err == nil && slices.Contains(cores, core) {
			idle += unused
			all += user + nice + system + unused + disk + interrupts + softInterrupts + stolen
		}
	}
	return idle, all
}
