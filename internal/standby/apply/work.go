package apply

import (
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
)

const (
	// longWork is the least time for which a subject is worth naming.
	longWork = 250 * time.Millisecond
	// bulkChanges is the least that makes one table the subject of a chunk.
	bulkChanges = 1000
)

// Subject is a table and what is done to it. Statement is a schema change's text, constants included, or the kind of the changes to rows.
type Subject struct{ Schema, Table, Statement string }

// Work is the subject on which a batch has spent most of its time. Ended is zero while that goes on.
type Work struct {
	Subject
	Took  time.Duration
	Ended time.Time
}

// timesheet shares a batch's time out among subjects, so that a stall can be explained. It is safe for concurrent use.
type timesheet struct {
	mu      sync.Mutex
	present Subject
	since   time.Time
	spent   map[Subject]time.Duration
	// rewrites are the schema changes that have sent all rows of their tables. The time for those rows counts towards them.
	rewrites []Subject
	last     Work // of the last batch that had any long work
}

// turnTo counts the time from now on towards a subject, or towards none.
func (t *timesheet) turnTo(subject Subject) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.book()
	t.present = subject
}

func (t *timesheet) noteRewrite(subject Subject) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rewrites = append(t.rewrites, subject)
}

func (t *timesheet) book() {
	now := time.Now()
	if t.present != (Subject{}) {
		if t.spent == nil {
			t.spent = map[Subject]time.Duration{}
		}
		t.spent[t.present] += now.Sub(t.since)
	}
	t.since = now
}

func (t *timesheet) longest() (work Work, long bool) {
	t.book()
	for subject, took := range t.spent {
		if took > work.Took {
			work = Work{Subject: subject, Took: took}
		}
	}
	if i := slices.IndexFunc(t.rewrites, func(s Subject) bool { return s.Schema == work.Schema && s.Table == work.Table }); i >= 0 {
		work.Subject = t.rewrites[i]
	}
	return work, work.Took >= longWork
}

func (t *timesheet) endBatch() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if work, long := t.longest(); long {
		t.last, t.last.Ended = work, t.since
	}
	t.present, t.spent, t.rewrites = Subject{}, nil, nil
}

// LongWork gives that of the present batch, else what is being applied early, else that of the last long batch. Any goroutine may call it.
func (a *Applier) LongWork() Work {
	a.early.mu.Lock()
	var early *Subject
	for _, g := range a.early.guesses {
		if subject := g.subject.Load(); subject != nil {
			early = subject
		}
	}
	a.early.mu.Unlock()

	a.time.mu.Lock()
	defer a.time.mu.Unlock()
	if work, long := a.time.longest(); long {
		return work
	} else if early != nil {
		return Work{Subject: *early}
	}
	return a.time.last
}

// subjectOfRows goes by one change of many.
func subjectOfRows(table change.Definition, sample change.Pair) Subject {
	kind := "UPDATE"
	if sample.Old == nil {
		kind = "INSERT"
	} else if sample.New == nil {
		kind = "DELETE"
	}
	return Subject{table.Schema, table.Name, kind}
}

// turnToChunk names the table that has most of the chunk's changes, if one has.
func (b *batch) turnToChunk() {
	var all int64
	for _, r := range b.chunk.tables {
		all += r.changes
	}
	for id, r := range b.chunk.tables {
		if r.changes >= bulkChanges && 2*r.changes > all && len(r.unfolded) > 0 {
			b.time.turnTo(subjectOfRows(b.state.Definitions[id], r.unfolded[len(r.unfolded)/2]))
			return
		}
	}
	if all >= bulkChanges {
		b.time.turnTo(Subject{})
	}
}

func (b *batch) turnToSchemaChange(s change.SchemaChange) {
	subject := Subject{Statement: s.SQL}
	subject.Schema, subject.Table = b.tableOf(s)
	b.time.turnTo(subject)
	for _, id := range s.Emptied {
		d := b.state.Definitions[id]
		b.time.noteRewrite(Subject{d.Schema, d.Name, s.SQL})
	}
}

// tableOf gives the first table that a schema change defines or drops, if there is one.
func (b *batch) tableOf(s change.SchemaChange) (schema, table string) {
	for _, d := range s.Defined {
		if d.IsTable() {
			return d.Schema, d.Name
		}
	}
	for _, dropped := range s.Dropped {
		if d := b.state.Definitions[dropped]; d.IsTable() {
			return d.Schema, d.Name
		}
	}
	return "", ""
}
