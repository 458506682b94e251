package session

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/standby/spares"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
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
	Copy       initcopy.Progress
	Heard      time.Time       // when the twin's last frame came
	Received   fleet.Timestamp // the newest cut in the spool
	Spooled    fleet.Timestamp // the newest cut that is durable there
	Secured    fleet.Timestamp // how far the node holds its changes durably; 0 except on its leader
	CatchUp    time.Duration   // about how long applying all of the spool would take
	Applied    fleet.Timestamp // the newest seal
	Point      fleet.Marker    // the newest marker in the node's table
	SpoolBytes int64
	SpoolFull  bool      // so the twin is being made to wait
	BatchBegan time.Time // zero between batches
	// LastBatch has the changes to each schema in the last batch.
	LastBatch     map[string]int64
	LastBatchTook time.Duration
	Work          apply.Work
	// Err ended the last stream, until the next frame comes, or the last session, until the next seal.
	Err error
	// CopyErr ended the last attempt at a copy, until one succeeds.
	CopyErr error
	// Gap says why the node is copied again, if a gap in the stream is the reason. It too is cleared by the next seal.
	Gap string
	// SecuredAlone says why Secured would not outlive this machine, or is empty.
	SecuredAlone string
	// Sound has the lines in the spool that the twin has found sound.
	Sound fleet.Runs
	// MostSecured is the highest Secured that this process has told a coordinator.
	MostSecured fleet.Timestamp
	// Deputies are the partners that it has ever allowed to do that in its place.
	Deputies []string
	// failure is that of the last batch that failed for good, until the next seal.
	failure failure
	// refusals counts the batches since the last seal that the server has ended with an error, and refusal is the last one.
	refusals int
	refusal  error
	// gaveUp says that a salvage has been given up since the last copy.
	gaveUp bool

	Sessions, Batches int64
	Changes           map[string]int64 // by schema
	ApplyTime         time.Duration
}

// refusalsToRepeat is more than a deadlock or a cancelled statement explains.
const refusalsToRepeat = 3

// RepeatedFailure says why the node does not get past a batch, whatever the kind of the error. It is empty if nothing shows that. It leaves
// out the error's detail, which may quote a row.
func (p Progress) RepeatedFailure() string {
	if p.refusals < refusalsToRepeat {
		return ""
	}
	return p.refusal.Error()
}

// Monitor lets others watch an agent's sessions. The zero Monitor is ready.
type Monitor struct {
	mu        sync.Mutex
	progress  Progress
	receiver  *Receiver                     // set once, before the Monitor is shared
	applier   atomic.Pointer[apply.Applier] // nil unless a session may apply early
	builder   atomic.Pointer[spares.Builder]
	streaming bool
	streamErr error
	rate      float64 // of applying a backlog, in bytes of records a second; 0 until there has been one
}

const (
	// backlogBytes is the smallest batch whose time says how fast a backlog is applied. Smaller ones mostly wait for their commit.
	backlogBytes = 4 << 20
	// assumedRate stands in until there has been such a batch. It is low for a server, so that a forecast errs on the long side.
	assumedRate = 10 << 20
)

// Progress is safe to call at any time.
func (m *Monitor) Progress() Progress {
	var held spool.Holding
	var secured fleet.Timestamp
	var alone string
	var sound fleet.Runs
	if m.receiver != nil {
		m.mu.Lock()
		claimed := m.progress.MostSecured
		m.mu.Unlock()
		held = m.receiver.usable()
		sound = m.receiver.spool.Sound(held.Final)
		secured, alone = m.receiver.secured(held), m.receiver.securedAlone(held, claimed)
	}
	var work apply.Work
	if applier := m.applier.Load(); applier != nil {
		work = applier.LongWork()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.progress
	p.Work = work
	p.Changes = maps.Clone(p.Changes)
	p.Received, p.Spooled, p.Secured, p.SpoolBytes, p.SpoolFull = held.Received, held.Durable, secured, held.Bytes, held.Full
	p.SecuredAlone, p.Sound = alone, sound
	p.CatchUp = time.Duration(float64(held.Weight) / cmp.Or(m.rate, assumedRate) * float64(time.Second))
	if p.Stage == Connecting && m.streaming {
		p.Stage = Streaming
	}
	if m.streamErr != nil && p.Stage != Copying && !stopsApply(p.Err) && !problem.Has(p.Err, NeedsRecopy) && !problem.Has(p.Err, archiver.Awaited) {
		p.Err = m.streamErr
	}
	return p
}

// stopsApply reports whether the next session will probably fail in the same way.
func stopsApply(err error) bool {
	return problem.Has(err, problem.Diverged) || problem.Has(err, apply.SchemaChangeFailed) || problem.Has(err, apply.RowFailed)
}

// obstacle says why the node is not applying what it has, or is empty. It leaves out an error's detail, which may quote a row.
func (m *Monitor) obstacle() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch p := m.progress; {
	case stopsApply(p.Err):
		return p.Err.Error()
	case p.RepeatedFailure() != "":
		return p.RepeatedFailure()
	case p.Stage == Settling || p.Stage == Connecting:
		return ""
	case p.Stage == FindingCoordinator:
		return "it has no coordinator"
	case p.Stage == Copying && p.Copy.Stage == initcopy.StageSalvage:
		return "" // a refill is how it catches up, and it would need one for an earlier sync point too
	case p.Stage == Copying || p.Stage == FindingTwin:
		return "it has no complete copy"
	}
	return "its server does not answer, or cannot commit"
}

func (m *Monitor) lastFailure() failure {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.progress.failure
}

func (m *Monitor) hasGivenUp() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.progress.gaveUp
}

// archiveAnswered ends a salvage's wait for the archive.
func (m *Monitor) archiveAnswered() {
	m.update(func(p *Progress) {
		if problem.Has(p.Err, archiver.Awaited) {
			p.Err = nil
		}
	})
}

// heard is called for each frame from the twin.
func (m *Monitor) heard() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streaming, m.progress.Heard = true, time.Now()
}

// spooled is called for each frame that has been stored. A heartbeat says nothing about whether the last failure has passed.
func (m *Monitor) spooled() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streamErr = nil
}

func (m *Monitor) streamEnded(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streaming, m.streamErr = false, err
}

func (m *Monitor) update(change func(*Progress)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.progress)
}

func (m *Monitor) enter(stage Stage) {
	m.update(func(p *Progress) {
		p.Stage = stage
		// Only a node with a complete copy comes this far, but after a gap that may still be the old one.
		if stage == FindingCoordinator && p.Gap == "" {
			p.CopyErr = nil
		}
	})
}

func (m *Monitor) sealed(batch apply.Sealed, weight int64) {
	m.update(func(p *Progress) {
		p.Applied, p.Err, p.Gap = batch.U, nil, ""
		p.failure, p.refusals = failure{}, 0
		p.LastBatch, p.LastBatchTook, p.BatchBegan = batch.Changes, time.Since(p.BatchBegan), time.Time{}
		if weight >= backlogBytes {
			rate := float64(weight) / p.LastBatchTook.Seconds()
			m.rate = (3*cmp.Or(m.rate, rate) + rate) / 4
		}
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
		if p.Stage == Copying && !errors.Is(err, context.Canceled) {
			p.CopyErr = err
		}
		if e := database.ServerError(err); !p.BatchBegan.IsZero() && e.SeverityUnlocalized == "ERROR" && e.Code != database.StaleTerm {
			p.refusals, p.refusal = p.refusals+1, e
		}
		p.Stage, p.BatchBegan = Starting, time.Time{}
		// A divergence is what an operator must hear of, whatever else goes wrong while it lasts.
		if !errors.Is(err, context.Canceled) && (problem.Has(err, problem.Diverged) || !problem.Has(p.Err, problem.Diverged)) {
			p.Err = err
		}
	})
}
