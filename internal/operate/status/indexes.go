package status

import (
	"fmt"
	"io"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// shownBuilds is how many index builds get a line, unless all is asked for.
const shownBuilds = 3

// IndexBuild is an index that a server has declared, and is yet to build in the background.
type IndexBuild struct {
	Node   fleet.NodeName   `json:"node"`
	Server fleet.ServerName `json:"server"`
	Index  string           `json:"index"`
	Table  string           `json:"table"`
	// Enforces says that it is a unique index or an exclusion constraint. On a primary, its table takes no new rows meanwhile.
	Enforces bool `json:"enforces"`
	// Phase is "waiting", "scanning", "sorting", "catching up" or "failed". Percent is of the phase.
	Phase     string `json:"phase"`
	Percent   int64  `json:"percent"`
	AgeMillis int64  `json:"age_ms"`
	Error     string `json:"error,omitempty"`
}

// findIndexBuilds lists those of both leaders, since a failover leaves them to the new primary.
func (d *diagnosis) findIndexBuilds() {
	d.report.IndexBuilds = []IndexBuild{}
	for _, p := range d.pairs {
		for _, s := range []side{p.primary, p.standby} {
			d.report.UnbuiltIndexes += s.database().GetUnbuiltIndexes()
			for _, b := range s.database().GetIndexBuilds() {
				d.report.IndexBuilds = append(d.report.IndexBuilds, IndexBuild{
					Node: p.name, Server: s.server, Index: b.Index, Table: b.Table, Enforces: b.Enforces,
					Phase: b.Phase, Percent: b.Percent, AgeMillis: b.AgeMs, Error: b.Error,
				})
				if b.Error != "" {
					d.warn("index_build_failed", string(s.server), fmt.Sprintf("the index %s cannot be built: %s", b.Index, b.Error),
						"Give the server what the index lacks there, or drop the index on the primary. A switchover is refused meanwhile.")
				}
				if b.Enforces && s.server == p.primary.server {
					d.warn("table_closed", string(s.server), fmt.Sprintf("%s takes no inserts or updates until its index %s is built", b.Table, b.Index),
						"The server was promoted in the middle of the build, which goes on by itself.")
				}
			}
		}
	}
}

func (r *Report) printIndexBuilds(w io.Writer, limit int) {
	if len(r.IndexBuilds) == 0 {
		return
	}
	fmt.Fprintln(w, "\nIndexes that are being built in the background:")
	shown := r.IndexBuilds[:min(limit, len(r.IndexBuilds))]
	for _, b := range shown {
		phase := b.Phase
		if b.Percent > 0 {
			phase = fmt.Sprintf("%s, %d%%", b.Phase, b.Percent)
		}
		fmt.Fprintf(w, "  %s: %s (%s), declared %s ago\n", b.Server, b.Index, phase, span(millis(b.AgeMillis)))
	}
	if more := r.UnbuiltIndexes - int64(len(shown)); more > 0 {
		fmt.Fprintf(w, "  and %d more\n", more)
	}
}
