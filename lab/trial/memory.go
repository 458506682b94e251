package trial

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark-db/tidemark/lab/rig"
)

// WatchAgentMemory follows the resident memory of the lab's agents. The function that it returns ends the watch, and
// gives the highest that any one of them reached, in MiB.
//
// The kernel keeps each process's peak, so the samples only need to be there before a kill takes that away.
func WatchAgentMemory(lab *rig.Lab) func() float64 {
	ctx, stop := context.WithCancel(context.Background())
	result := make(chan uint64)
	go func() {
		var peak uint64
		for last := false; !last; {
			last = Sleep(ctx, 500*time.Millisecond) != nil
			for _, server := range lab.Servers() {
				if agent, err := procfs.NewProc(server.AgentPid); err == nil {
					status, _ := agent.NewStatus()
					peak = max(peak, status.VmHWM)
				}
			}
		}
		result <- peak
	}()
	return sync.OnceValue(func() float64 {
		stop()
		return math.Ceil(float64(<-result) / (1 << 20))
	})
}
