package session

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/apply"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
)

// Stage is how far a session has come.
type Stage string

// The stages, in order.
const (
	Starting           Stage = "starting"
	FindingTwin        Stage = "finding twin"
	Copying            Stage = "copying"
	FindingCoordinator Stage = "finding coordinator"
	Settling           Stage = "settling"
	Connecting         Stage = "connecting"
	Streaming          Stage = "streaming"
)

// Progress is where a standby node stands. The counters run on across sessions.
type Progress struct {
	Stage      Stage
	Copy       seed.Progress
	Heard      time.Time       // when the twin's last frame came
	Received   fleet.Timestamp // the newest cut in the spool
	Applied    fleet.Timestamp // the newest seal
	Point      fleet.Marker    // the newest marker in the node's table
	SpoolBytes int64
	SpoolFull  bool      // so the twin is being made to wait
	BatchBegan time.Time // zero between batches
	// LastBatch has the changes to each schema in the last batch.
	LastBatch     map[string]int64
	LastBatchTook time.Duration
	// Err ended the last session. It is cleared by the next seal.
	Err error
	// Gap says why the node is copied again, if a gap in the stream is the reason. It too is cleared by the next seal.
	Gap string

	Sessions, Batches int64
	Changes           map[string]int64 // by schema
	ApplyTime         time.Duration
}

// Monitor lets others watch an agent's sessions. The zero Monitor is ready.
type Monitor struct {
	mu       sync.Mutex
	progress Progress
}

// Progress is safe to call at any time.
func (m *Monitor) Progress() Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.progress
	p.Changes = maps.Clone(p.Changes)
	return p
}

func (m *Monitor) update(change func(*Progress)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.progress)
}

func (m *Monitor) enter(stage Stage) { m.update(func(p *Progress) { p.Stage = stage }) }

func (m *Monitor) sealed(batch apply.Sealed) {
	m.update(func(p *Progress) {
		p.Applied, p.Err, p.Gap = batch.U, nil, ""
		p.LastBatch, p.LastBatchTook, p.BatchBegan = batch.Changes, time.Since(p.BatchBegan), time.Time{}
		p.Batches++
		p.ApplyTime += p.LastBatchTook
		if p.Changes == nil {
			p.Changes = map[string]int64{}
		}
		for schema, n := range batch.Changes {
			p.Changes[schema] += n
		}
	})
}

func (m *Monitor) ended(err error) {
	m.update(func(p *Progress) {
		p.Sessions++
		p.Stage, p.SpoolBytes, p.SpoolFull, p.BatchBegan = Starting, 0, false, time.Time{}
		// A divergence is what an operator must hear of, whatever else goes wrong while it lasts.
		if !errors.Is(err, context.Canceled) && (problem.Has(err, problem.Diverged) || !problem.Has(p.Err, problem.Diverged)) {
			p.Err = err
		}
	})
}
