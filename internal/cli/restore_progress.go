package cli

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/pace"
)

// restoreLineEvery is how often a log gets a line for a node that stays in one stage.
const restoreLineEvery = 5 * time.Second

// restoring is the last that was heard of one node's restore.
type restoring struct {
	restore.Progress
	start pace.Start
	told  time.Time
}

// note reports whether a log is due for another line.
func (r *restoring) note(p restore.Progress, now time.Time) bool {
	entered := p.Stage != r.Stage
	if entered || p.Done < r.Done { // the stage "schema" counts twice
		r.start = pace.Start{At: now}
	}
	r.Progress = p
	if !entered && now.Sub(r.told) < restoreLineEvery {
		return false
	}
	r.told = now
	return true
}

func (r *restoring) describe(now time.Time) string {
	if r.Total == 0 {
		return r.Stage
	}
	var read int64
	if r.Stage == restore.StageRows {
		read = r.Done // that stage counts the archive's bytes
	}
	return r.start.Until(now, r.Done, r.Total, read).After(fmt.Sprintf("%s %d%%", r.Stage, min(100, 100*r.Done/r.Total)))
}
