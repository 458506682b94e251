package rejoin

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/session"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// NotForReplay opens every report of unapplied changes.
const NotForReplay = "NOT FOR REPLAY. These changes had reached the standby, but lie above the sync point that was promoted. Other " +
	"nodes had received less, so a transaction across nodes may be here in part: half a transfer. Use this to reconcile by hand."

// roomPerByte is about twice the size of a report, for each byte of records. The report names every column, and the records do not.
const roomPerByte = 6

// UnappliedHeading is the first line of one server's report.
type UnappliedHeading struct {
	Notice string           `json:"notice"`
	Node   fleet.NodeName   `json:"node"`
	Server fleet.ServerName `json:"server"`
	Point  uint64           `json:"point"`
	// The report holds the node's commits above After. Up to ReceivedThrough, none is missing.
	After           fleet.Timestamp `json:"after"`
	ReceivedThrough fleet.Timestamp `json:"received_through"`
}

// newestSettled is history.Newest, but finds nothing amid a salvage, whose first batches may lack some tables.
func newestSettled(ctx context.Context, q database.Querier, u fleet.Timestamp) (history.Batch, bool, error) {
	before, errBefore := initcopy.Salvaging(ctx, q)
	batch, found, err := history.Newest(ctx, q, u)
	after, errAfter := initcopy.Salvaging(ctx, q)
	return batch, found && (batch.U == u || !before && !after), errors.Join(errBefore, err, errAfter)
}

// ReportUnapplied writes out what a server of the new primary had received above the base of a reign that began with a
// failover, and then removes that spool. It needs nothing from the old primary. It does nothing if there is no such spool.
func ReportUnapplied(ctx context.Context, cfg *config.Config, server config.Server, role fleet.Role, log *slog.Logger) error {
	dir := session.UnappliedSpool(cfg, server, role.Reign)
	if _, err := os.Stat(dir); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	frames, err := spool.Open(dir, math.MaxInt64)
	if err != nil {
		return err
	}
	defer frames.Close()
	// The disk may be the new primary's own, so the report must never fill it.
	var disk syscall.Statfs_t
	if need := roomPerByte * frames.Holding().Weight; syscall.Statfs(dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < uint64(need) {
		return errors.Join(problem.New(spool.DiskTrouble, "cannot write the report of unapplied changes: it may need %d MiB", need>>20+1).
			WithHint("Make room in state_dir. Until then the changes are kept in %s.", dir), supervise.Pause(ctx, time.Minute))
	}
	conn, err := database.Connect(ctx, server, "unapplied")
	if err != nil {
		return err
	}
	// After a failover to an earlier point the report starts at the last one. What lies between was applied, and has its own report.
	last := role.Base
	if role.Forked() {
		last = role.Fork.From
	}
	after := max(last.U, frames.Holding().Final)
	contents := history.NewContents()
	batch, found, err := newestSettled(ctx, conn, after)
	if found {
		contents, err = history.ContentsAt(ctx, conn, batch.U)
	} else if state, unread := database.ReadState(ctx, conn); err == nil && (unread != nil || state.Reign < role.Reign) && cfg.Archive.URL != "" {
		err = errors.New("the report of unapplied changes waits for the node's refill, which brings the names of its tables")
	}
	database.Close(conn)
	if err != nil {
		return err
	}

	path := session.UnappliedReport(cfg, server, role.Reign)
	w := &unappliedWriter{node: server.Node, contents: contents, received: max(frames.Unbroken(after), after)}
	err = writeDurably(path, func(out *bufio.Writer) error {
		w.out = out
		w.line(UnappliedHeading{NotForReplay, server.Node, server.Name, role.Origin().Number, after, w.received})
		return w.writeAll(ctx, frames, after)
	})
	if err != nil {
		return fmt.Errorf("could not write the report of unapplied changes: %w", err)
	}
	log.Info("wrote the report of changes that were received but not promoted", "transactions", w.count, "file", path)
	return os.RemoveAll(dir)
}

// writeDurably makes a file appear whole or not at all.
func writeDurably(path string, write func(*bufio.Writer) error) error {
	// The report is several times the size of the spool, so what an agent left when it was killed must go.
	left, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"*"))
	for _, name := range left {
		_ = os.Remove(name)
	}
	file, err := durable.Create(path, 0o600)
	if err != nil {
		return err
	}
	defer file.Cleanup()
	out := bufio.NewWriter(file)
	if err := errors.Join(write(out), out.Flush()); err != nil {
		return err
	}
	return file.Commit()
}

// unappliedWriter writes a line for each transaction, in the order of the primary's log and in the form of WriteReport. It
// leaves errors of writing for Flush to give.
type unappliedWriter struct {
	out      *bufio.Writer
	node     fleet.NodeName
	contents history.Contents
	received fleet.Timestamp

	open  change.Commit // the transaction whose line is being written, or zero
	count int
}

func (w *unappliedWriter) line(value any) {
	text, _ := json.Marshal(value) // our own types always encode
	w.out.Write(append(text, '\n'))
}

func (w *unappliedWriter) writeAll(ctx context.Context, frames *spool.Spool, after fleet.Timestamp) error {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2<<30))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	var message []byte
	skipping := false // the rest of a long row
	err = frames.Remains(after, func(f *wire.Frame) (err error) {
		if skipping || f.RecordsSize == 0 {
			skipping = f.Remaining > 0
			return nil
		}
		first := len(message) == 0
		if message, err = decompressor.DecodeAll(f.Records, message); err != nil {
			return err
		}
		if size := int64(len(message)) + int64(f.Remaining); first && size > change.Long {
			if _, row := change.SplitLong(message, size); row != nil {
				d := w.contents.Definitions[row.Table]
				if commit := f.CommitOf(row.Commit); commit.Timestamp != 0 {
					w.add(commit, map[string]any{"op": "unlisted", "schema": d.Schema, "table": d.Name, "bytes": row.Size})
				}
				message, skipping = nil, f.Remaining > 0
				return nil
			}
		}
		if f.Remaining == 0 {
			err = w.addMessage(message, f)
			message = message[:0]
		}
		return errors.Join(err, ctx.Err())
	})
	w.finish()
	return err
}

func (w *unappliedWriter) addMessage(message []byte, f *wire.Frame) error {
	low, high := fleet.Timestamp(f.Low), fleet.Timestamp(f.High)
	return change.EachRecord(message, func(r *change.Record) error {
		r.Commit = f.CommitOf(r.Commit)
		switch at := r.Commit.Timestamp; {
		case at < low || at > high:
		case r.Kind == change.KindRow:
			w.add(r.Commit, describe(r.Table, w.contents.Definitions[r.Table], r.Row))
		case r.Kind == change.KindSchema:
			s, err := change.ParseSchemaChange(r.Schema)
			if err != nil {
				return err
			}
			w.contents.Redefine(s)
			for _, statement := range statementsOf(s) {
				w.add(r.Commit, statement)
			}
		}
		return nil
	})
}

func (w *unappliedWriter) add(commit change.Commit, what any) {
	separator := ","
	if commit != w.open {
		w.finish()
		text, _ := json.Marshal(struct {
			heading
			// Above the last cut, the stream may have ended in the middle of a transaction.
			MayBePartial bool `json:"may_be_partial,omitempty"`
		}{heading{w.node, commit.Timestamp, commit.Timestamp.Time(), commit.LSN.String(), int64(commit.XID), false}, commit.Timestamp > w.received})
		w.out.Write(text[:len(text)-1])
		w.open, separator = commit, `,"changes":[`
		w.count++
	}
	text, _ := json.Marshal(what)
	w.out.WriteString(separator)
	w.out.Write(text)
}

func (w *unappliedWriter) finish() {
	if w.open != (change.Commit{}) {
		w.out.WriteString("]}\n")
		w.open = change.Commit{}
	}
}
