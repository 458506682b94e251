package scan

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Interrupted is the code for a scan that could not go on, mostly because it gave way to a schema change. It may be tried again.
const Interrupted problem.Code = "scan_interrupted"

const (
	// maxRestarts is how often one table may start again because it was rewritten or rolled back.
	maxRestarts = 4
	// restStep is the most bytes that one call of Rest is for. A standby's history is followed between the calls.
	restStep = 1 << 20
)

// Sink takes what a scan finds. Its methods are called by one goroutine, often with a snapshot open, so they must not sleep.
type Sink interface {
	// Count adds elements to a table, or takes them back. The delta has only new images, and is good only during the call.
	// Read only adds. Correct does both, and takes back nothing that Read did not add.
	Count(table change.TableID, delta change.Flow, back bool) error
	// Forget drops all that has been counted for a table, which is then read again.
	Forget(table change.TableID) error
}

// Options say what to scan, and how.
type Options struct {
	Server config.Server
	Tables []change.TableID
	Sink   Sink
	// Rest, if it is set, is told how many bytes have been read, at moments when nothing is held. It may sleep.
	Rest func(ctx context.Context, bytes int) error
	// PiecePages is the most pages that a table with a key is read by under one snapshot.
	PiecePages int
	// ReadsSetAside has a standby read a discarded table from the files that it has set aside, if it has them.
	ReadsSetAside bool
	// Dir is where the scan keeps its notes. It is the system's folder for temporary files if this is empty.
	Dir string
	// Patience is how long to wait for a table's lock. The default is a minute.
	Patience time.Duration
}

// OptionsFor fills in what comes from the configuration.
func OptionsFor(cfg *config.Config, server config.Server) Options {
	return Options{Server: server, PiecePages: cfg.Agent.ScanPages, Dir: filepath.Join(cfg.StateDir, string(server.Name), "scans")}
}

// source is where a scan learns of changes.
type source interface {
	// view says which changes the open transaction's snapshot holds.
	view(ctx context.Context) (view, error)
	// noteUnpublished notes a table's changes that the open snapshot holds, and that the source itself will not note.
	noteUnpublished(ctx context.Context, r *reading) error
	// keepUp notes the changes that have come, so that the server need not keep them.
	keepUp(ctx context.Context) error
	// await returns once every change at or below u has been noted.
	await(ctx context.Context, u fleet.Timestamp) error
	// discarded reports whether a statement has ended a table's id without logging its rows as deleted.
	discarded(ctx context.Context, table change.TableID) (bool, error)
	close()
}

// view is the changes that a snapshot holds.
//
// On a primary it goes by visibility. Commits become visible in an order that is neither the log's nor their timestamps',
// so no position in the log divides those that a snapshot saw from the rest.
type view struct {
	through  fleet.Timestamp
	snapshot *database.Snapshot // only on a primary
	// unrecorded counts the times that a standby's rows have changed without a trace in history.
	unrecorded int64
}

func (v view) holds(n *note) bool {
	return n.timestamp <= v.through && (v.snapshot == nil || v.snapshot.Saw(n.xid))
}

// Scan reads some tables of one server. Call Read, then Correct, and always Close.
type Scan struct {
	// Slot is the position from which a primary's log is read.
	Slot fleet.LSN

	options   Options
	conn      *pgx.Conn
	source    source
	isStandby bool
	notes     *notes
	readings  []*reading // the newest of each table, in the order of the options
	begun     uint32     // readings so far
	clock     fleet.Timestamp
	owed      int // bytes that Rest has not been told of
}

func open(ctx context.Context, o Options) (*Scan, error) {
	if o.PiecePages <= 0 {
		o.PiecePages = config.DefaultScanPages
	}
	if o.Patience <= 0 {
		o.Patience = time.Minute
	}
	s := &Scan{options: o, notes: newNotes(o.Dir, o.Tables)}
	var err error
	s.conn, err = Connect(ctx, o.Server, "scan")
	return s, err
}

// Connect opens a connection for History. Its queries want a little of a long table, whose statistics may be out of date.
func Connect(ctx context.Context, server config.Server, purpose string) (*pgx.Conn, error) {
	conn, err := database.Connect(ctx, server, purpose)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, `SET enable_seqscan = off`); err != nil {
		database.Close(conn)
		return nil, err
	}
	return conn, nil
}

// Close ends the scan, and frees its files.
func (s *Scan) Close() {
	if s.source != nil {
		s.source.close()
	}
	database.Close(s.conn)
	s.notes.close()
}

// Read gives the sink every table's pieces. What the sink holds afterwards means nothing until Correct has returned.
func (s *Scan) Read(ctx context.Context) error {
	for _, table := range s.options.Tables {
		r, err := s.readTable(ctx, table)
		if err != nil {
			return err
		}
		s.readings = append(s.readings, r)
	}
	return nil
}

// readTable starts again if rows have moved without a change that names them. The other tables are not affected.
func (s *Scan) readTable(ctx context.Context, table change.TableID) (*reading, error) {
	whole := false
	for restarts := 0; ; restarts++ {
		s.begun++
		r := &reading{table: table, number: s.begun, whole: whole}
		err := s.read(ctx, r)
		if !errors.Is(err, errMoved) && !errors.Is(err, errNeedsOneSnapshot) {
			return r, err
		}
		if err := s.options.Sink.Forget(table); err != nil {
			return nil, err
		}
		// A standby that cannot apply a batch rolls it back again and again, and that is when a repair needs to scan it.
		// One snapshot always gets through, and no payment waits behind it there.
		stuck := r.last.unrecorded != r.first.unrecorded && r.last.through == r.first.through
		whole = errors.Is(err, errNeedsOneSnapshot) || s.isStandby && (stuck || restarts == maxRestarts)
		if !whole && restarts == maxRestarts {
			return nil, problem.New(Interrupted, "could not finish a scan of %s: it was rewritten %d times meanwhile", r.name, restarts+1).WithHint(afterMigration)
		}
	}
}

// rest pays for what has been read. A scan whose notes grow large stops resting, so as to finish before they are too large.
func (s *Scan) rest(ctx context.Context) error {
	for {
		if err := s.source.keepUp(ctx); err != nil {
			return err
		}
		if s.owed == 0 || s.options.Rest == nil || s.notes.crowded() {
			return nil
		}
		bytes := min(s.owed, restStep)
		s.owed -= bytes
		if err := s.options.Rest(ctx, bytes); err != nil {
			return err
		}
	}
}

// Clock is a timestamp such that no piece holds a commit above it. On a standby it is a published batch, and leaves out
// the changes that the pieces held of later ones.
func (s *Scan) Clock() fleet.Timestamp { return s.clock }

// Gone reports whether Read found that the server no longer has a table of this id. It then counts as empty at that moment.
func (s *Scan) Gone(table change.TableID) bool {
	return slices.ContainsFunc(s.readings, func(r *reading) bool { return r.table == table && r.gone })
}

// Discarded reports, after Correct, whether a table is Gone because a statement did away with its rows and did not log them.
// What the sink holds for it is then of no use. A table that is Gone otherwise was logged as emptied, or is missing by damage.
func (s *Scan) Discarded(table change.TableID) bool {
	return slices.ContainsFunc(s.readings, func(r *reading) bool { return r.table == table && r.discarded })
}

// Correct leaves the sink with exactly what the tables held at u. On a primary, the slot must not have been past any commit
// above u when the scan began. On a standby, u is a published batch at or after the one that the scan began from.
func (s *Scan) Correct(ctx context.Context, u fleet.Timestamp) error {
	if err := s.source.await(ctx, max(u, s.clock)); err != nil {
		return err
	}
	s.source.close()
	for _, r := range s.readings {
		var err error
		if r.gone {
			r.discarded, err = s.source.discarded(ctx, r.table)
		}
		if err != nil {
			return err
		}
	}
	if err := s.correct(ctx, u); err != nil || s.options.Rest == nil {
		return err
	}
	return s.options.Rest(ctx, s.owed)
}
