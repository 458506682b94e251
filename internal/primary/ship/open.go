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
	// maxRunning bounds the transactions that are sent in pieces at once.
	maxRunning = 64
	// maxRuns bounds the runs that are remembered of one transaction, to about 0.6 MiB. Half of them cover 2 GiB of plain changes.
	maxRuns = 16 << 10
	// maxRolledBack bounds the ranges in an outcome. There is at most one for each block that the decoder hands over.
	maxRolledBack = 16 << 10
	// maxSchemaBytes bounds the schema changes that all open transactions hold.
	maxSchemaBytes = 32 << 20
)

type tags map[change.TableID]checksum.Tag

func (t tags) add(table change.TableID, tag checksum.Tag) { t[table] = t[table].Plus(tag) }

// openTransaction is a large transaction that is hashed and sent while it runs. Its interval is not known before its commit.
type openTransaction struct {
	id     uint64
	pieces uint64
	began  int64 // the sender's spooled, at the first piece

	// A subtransaction that aborts takes back everything from some LSN on, so the tags of the newest changes are kept apart.
	runs       []taggedRun // by rising LSN
	earlier    tags        // of the runs that are no longer among them
	forgotten  fleet.LSN   // of the newest of those
	rolledBack []uint64    // as in wire.Outcome

	// The checksum of a schema change covers its timestamp, so these wait for the commit.
	schemaChanges []change.Record
	schemaBytes   int
}

// taggedRun is some changes of one subtransaction to one table.
type taggedRun struct {
	lsn   fleet.LSN
	table change.TableID
	tag   checksum.Tag
}

func (t *openTransaction) nextPiece(spooled int64) *wire.Piece {
	if t.pieces == 0 {
		t.began = spooled
	}
	t.pieces++
	return &wire.Piece{Transaction: t.id, Number: t.pieces - 1}
}

func (t *openTransaction) note(lsn fleet.LSN, table change.TableID, tag checksum.Tag) {
	if len(t.runs) == maxRuns {
		t.forget(maxRuns / 2)
	}
	t.runs = append(t.runs, taggedRun{lsn, table, tag})
}

// forget moves the oldest n runs into earlier.
func (t *openTransaction) forget(n int) {
	for _, r := range t.runs[:n] {
		t.earlier.add(r.table, r.tag)
		t.forgotten = r.lsn
	}
	t.runs = slices.Delete(t.runs, 0, n)
}

// rollBack takes back the changes from an LSN on.
func (t *openTransaction) rollBack(from fleet.LSN) error {
	if from <= t.forgotten || len(t.rolledBack) >= 2*maxRolledBack {
		return fmt.Errorf("%w: it has rolled back more than is remembered", errWhole)
	}
	i := slices.IndexFunc(t.runs, func(r taggedRun) bool { return r.lsn >= from })
	if i < 0 {
		return nil
	}
	first, last := uint64(from), uint64(t.runs[len(t.runs)-1].lsn)
	t.runs = t.runs[:i]
	t.schemaChanges = slices.DeleteFunc(t.schemaChanges, func(r change.Record) bool { return r.Commit.LSN >= from })
	// The new range swallows the earlier ones that it reaches.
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
		t = &openTransaction{id: rand.Uint64(), earlier: tags{}}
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
			p.of.note(lsn, table, tag)
		}
		clear(current)
	}
	err = change.EachRecord(message, func(r *change.Record) (err error) {
		switch r.Kind {
		case change.KindBegin:
			endRun()
			p.records, p.of, lsn = message, c.runningAs(r.Commit.XID), r.Commit.LSN
		case change.KindRow:
			current.add(r.Table, checksum.TagOf(r.Row))
		case change.KindSchema:
			current.add(change.SchemaChanges, checksum.Tag{})
			p.of.schemaChanges = append(p.of.schemaChanges, change.Record{Commit: r.Commit, Schema: slices.Clone(r.Schema)})
			p.of.schemaBytes += len(r.Schema)
			p.schemaChanges += weighSchemaChange(r.Schema)
		case change.KindCommit:
			p.outcome, err = c.commitOpen(r.Commit)
		case change.KindAbort:
			p.outcome, err = c.abortOpen(r.Commit)
		}
		return err
	})
	endRun()
	return p, err
}

// requireRoom fails if the open transactions take too much, here or in the twin's spool. That can free nothing after the first piece
// of one, and it cannot make us wait either, since the outcome comes last.
func (c *cutter) requireRoom(spooled, room int64) error {
	schemaBytes := 0
	for _, t := range c.running {
		if t.pieces > 0 && spooled-t.began > room {
			return fmt.Errorf("%w: the twin's spool has no room for it", errWhole)
		}
		schemaBytes += t.schemaBytes
	}
	if len(c.running) > maxRunning || schemaBytes > maxSchemaBytes {
		return fmt.Errorf("%w: too many are open, or they have too many schema changes", errWhole)
	}
	return nil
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
	in, err := c.begin(commit)
	if err != nil || in == nil {
		return &wire.Outcome{Transaction: t.id}, err
	}
	t.forget(len(t.runs))
	for table, tag := range t.earlier {
		in.tags.add(table, tag)
	}
	for _, r := range t.schemaChanges {
		r.Commit = commit
		c.count(in, change.SchemaChanges, c.schemaOrder.AsRow(&r))
	}
	return &wire.Outcome{
		Transaction: t.id, Timestamp: int64(commit.Timestamp), Lsn: uint64(commit.LSN), Xid: commit.XID, Pieces: t.pieces, RolledBack: t.rolledBack,
		Home: commit.Home.Name(),
	}, nil
}
