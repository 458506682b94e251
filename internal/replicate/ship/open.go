package ship

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// maxRunning bounds the transactions that are sent in pieces at once. The twin keeps a file open for each.
	maxRunning = 256
	// maxRuns bounds the runs that are remembered of one transaction, to about 0.6 MiB. Half of them cover 2 GiB of plain changes.
	maxRuns = 16 << 10
	// maxRolledBack bounds the ranges in an outcome. There is at most one for each block that the decoder hands over.
	maxRolledBack = 64 << 10
	// pieceOverhead is more than a piece takes in the twin's spool besides its records.
	pieceOverhead = 1024
)

// openTransaction is a large transaction that is hashed and sent while it runs. Its interval is not known before its commit.
type openTransaction struct {
	id     uint64
	pieces uint64
	bytes  int64 // that its pieces take in the twin's spool
	tags   tags  // of the changes that still count; wire.SchemaChanges is there if it has had one

	// A subtransaction that aborts takes back everything from some LSN on, so the tags of the newest changes are also kept apart.
	runs       []taggedRun // by rising LSN
	forgotten  fleet.LSN   // of the newest run that is no longer among them
	rolledBack []uint64    // as in wire.Outcome
}

// taggedRun is some changes of one subtransaction to one table.
type taggedRun struct {
	lsn   fleet.LSN
	table change.TableID
	tag   checksum.Tag
}

func (t *openTransaction) nextPiece() *wire.Piece {
	t.pieces++
	return &wire.Piece{Transaction: t.id, Number: t.pieces - 1}
}

func (t *openTransaction) noteSent(piece *wire.Frame) {
	t.bytes += int64(len(piece.Records)) + pieceOverhead
}

func (t *openTransaction) note(lsn fleet.LSN, table change.TableID, tag checksum.Tag) {
	if len(t.runs) == maxRuns {
		t.forgotten = t.runs[maxRuns/2-1].lsn
		t.runs = slices.Delete(t.runs, 0, maxRuns/2)
	}
	t.runs = append(t.runs, taggedRun{lsn, table, tag})
	t.tags.add(table, tag)
}

// rollBack takes back the changes from an LSN on.
func (t *openTransaction) rollBack(from fleet.LSN) error {
	if from <= t.forgotten || len(t.rolledBack) >= 2*maxRolledBack {
		return fmt.Errorf("%w: it has rolled back more than is remembered", errCannotStream)
	}
	var newest fleet.LSN
	for n := len(t.runs); n > 0 && t.runs[n-1].lsn >= from; n-- {
		r := t.runs[n-1]
		*t.tags[r.table] = t.tags[r.table].Minus(r.tag)
		t.runs, newest = t.runs[:n-1], max(newest, r.lsn)
	}
	if newest == 0 {
		return nil
	}
	// The new range swallows the earlier ones that it reaches.
	first, last := uint64(from), uint64(newest)
	for n := len(t.rolledBack); n > 0 && t.rolledBack[n-1] >= first; n -= 2 {
		first, last = min(first, t.rolledBack[n-2]), max(last, t.rolledBack[n-1])
		t.rolledBack = t.rolledBack[:n-2]
	}
	t.rolledBack = append(t.rolledBack, first, last)
	return nil
}

func (c *cutter) runningAs(xid uint32) *openTransaction {
	t := c.running[xid]
	if t == nil {
		t = &openTransaction{id: rand.Uint64(), tags: tags{}}
		c.running[xid] = t
	}
	return t
}

// feedOpen takes a message that has records of an open transaction, or its end.
func (c *cutter) feedOpen(message []byte) (p parcel, err error) {
	var lsn fleet.LSN
	current := tags{} // of the records since the last B
	endRun := func() {
		for table, tag := range current {
			p.of.note(lsn, table, *tag)
		}
		clear(current)
	}
	err = change.EachRecord(message, func(r *change.Record) (err error) {
		switch r.Kind {
		case change.KindBegin:
			endRun()
			p.records, p.of, lsn = message, c.runningAs(r.Commit.XID), r.Commit.LSN
		case change.KindRow:
			current.of(r.Table).Change(r.Row)
		case change.KindSchema:
			current.of(wire.SchemaChanges)
			p.schemaChanges++
		case change.KindCommit:
			p.outcome, err = c.commitOpen(r.Commit)
		case change.KindAbort:
			p.outcome, err = c.abortOpen(r.Commit)
		}
		return err
	})
	endRun()
	if err != nil || p.of == nil {
		return p, err
	}
	room := c.roomForPieces
	for _, t := range c.running {
		room -= t.bytes
	}
	if room < 0 || len(c.running) > maxRunning {
		return p, fmt.Errorf("%w: the twin's spool has no room for it", errCannotStream)
	}
	return p, nil
}

// abortOpen gives the outcome to send, if there is one.
func (c *cutter) abortOpen(abort change.Commit) (*wire.Outcome, error) {
	t := c.running[abort.XID]
	if t == nil {
		return nil, nil
	}
	if abort.LSN != 0 {
		return nil, t.rollBack(abort.LSN)
	}
	delete(c.running, abort.XID)
	return &wire.Outcome{Transaction: t.id}, nil
}

// commitOpen counts a transaction into its interval. It gives no outcome for one that changed nothing replicated.
func (c *cutter) commitOpen(commit change.Commit) (*wire.Outcome, error) {
	t := c.running[commit.XID]
	if t == nil {
		return nil, nil
	}
	delete(c.running, commit.XID)
	if commit.Timestamp == 0 {
		return nil, fmt.Errorf("%w: its commit has no timestamp", errCannotStream)
	}
	in, err := c.begin(commit)
	if err != nil || in == nil {
		return &wire.Outcome{Transaction: t.id}, err
	}
	outcome := &wire.Outcome{
		Transaction: t.id, Timestamp: int64(commit.Timestamp), Lsn: uint64(commit.LSN), Xid: commit.XID, Pieces: t.pieces, RolledBack: t.rolledBack,
	}
	for table, tag := range t.tags {
		var lacks bool
		if table == wire.SchemaChanges {
			if lacks, err = c.overlap.lacksSchemaChange(commit); err != nil {
				return nil, err
			}
		} else {
			lacks = c.overlap.lacksRow(commit, table)
		}
		if !lacks {
			outcome.LeftOut = append(outcome.LeftOut, int64(table))
		} else if table != wire.SchemaChanges {
			c.add(in, table, *tag)
		}
	}
	return outcome, nil
}
