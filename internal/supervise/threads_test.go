package supervise

import (
	"testing"
	"time"
)

func TestThreadsFollowTheUse(t *testing.T) {
	fit := threadFit{threads: 4, least: 4, most: 24}
	for _, c := range []struct {
		why     string
		span    time.Duration
		cores   float64 // that the process would use
		threads int
	}{
		{"light work", time.Minute, 1, 4},
		{"a backlog", time.Second, 100, 24},
		{"a short lull", narrowAfter / 2, 0, 24},
		{"steady work", time.Minute, 2, 12},
		{"light work again", time.Minute, 0.1, 4},
	} {
		for range c.span / fitEvery {
			fit.after(fitEvery, time.Duration(min(c.cores, float64(fit.threads))*float64(fitEvery)))
		}
		if fit.threads != c.threads {
			t.Errorf("after %s there are %d threads, not %d", c.why, fit.threads, c.threads)
		}
	}
}
