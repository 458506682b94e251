package pace

import (
	"testing"
	"time"
)

func TestAResumedStageGoesByWhatItHasDoneItself(t *testing.T) {
	start := Start{At: time.Unix(1000, 0), Done: 500, Bytes: 1 << 30}
	at := func(seconds, done, mebibytes int64) Pace {
		return start.Until(time.Unix(1000+seconds, 0), done, 1000, start.Bytes+mebibytes<<20)
	}
	for _, c := range []struct {
		pace Pace
		want string
	}{
		{at(0, 600, 1), "rows"},
		{at(10, 500, 0), "rows"},
		{at(10, 600, 120), "rows, 12 MiB/s, about 40s left"},
		{at(10, 1001, 120), "rows, 12 MiB/s"},
		{at(10, 600, 120).With(at(10, 550, 80)), "rows, 20 MiB/s, about 1m30s left"},
	} {
		if got := c.pace.After("rows"); got != c.want {
			t.Errorf("it says %q, not %q", got, c.want)
		}
	}
}
