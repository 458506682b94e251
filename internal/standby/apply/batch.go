package apply

import (
	"context"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxMessage is the most that PostgreSQL can put in one message.
const maxMessage = 1 << 30

// batch is one call of Through.
type batch struct {
	*Applier
	end       fleet.Position
	expected  map[change.TableID]checksum.Tag // of the primary's changes in this batch
	lastCut   fleet.Timestamp                 // the newest cut that is counted in expected
	sequences []change.TableID                // those that moved
	changes   map[string]int64
	word      *wire.Word // the primary's newest among the frames; the last of them has a cut at or above end

	message []byte         // being put together from frames
	long    io.WriteCloser // takes the rest of the message instead, if it is a long row
	chunk   chunk
	log     commitLog
	step    int32
	crew    crew             // applies the chunks before
	changed checksum.Effects // by the chunks that are done

	schemaChanges checksum.Sum // of those that were replayed, as rows of change.SchemaChanges
	schemaOrder   change.SchemaOrder
	// defined and dropped have the ids that those changes list.
	defined, dropped []change.TableID
	// inTransaction is set from the first schema change on. All that follows goes into one transaction on conn.
	inTransaction bool
	// rewritten has the tables whose next rows a schema change has logged.
	rewritten map[change.TableID]bool
	renewed   map[change.TableID]bool // those that have been given new files
	repaired  bool
}

func (b *batch) addFrame(ctx context.Context, f *wire.Frame) error {
	if fleet.Timestamp(f.High) > b.state.U && fleet.Timestamp(f.Low) <= b.end.U {
		if f.Outcome != nil && f.Piece == nil {
			return b.adopt(ctx, f.Outcome)
		}
		if err := b.addRecords(ctx, f); err != nil {
			return err
		}
	}
	cutBefore := b.lastCut
	for _, cut := range f.Cuts {
		if at := cut.GetPosition().Value(); at.U > b.lastCut && at.U <= b.end.U {
			b.lastCut = at.U
			// If no cut falls exactly on the batch's end, nothing was committed between the last one and the end.
			b.end.Resume, b.end.Anchor = at.Resume, at.Anchor
			for table, tag := range cut.TableTags() {
				b.expected[table] = b.expected[table].Plus(tag)
			}
		}
	}
	if f.Word.GetThrough() > b.word.GetThrough() {
		b.word = f.Word
	}
	// A sample covers all the cuts that came with it, so it is taken in even if the first of them lies further on.
	sample := f.Sample()
	b.sequences = append(b.sequences, b.state.SeeSample(sample, b.end.U)...)
	b.log.addSample(sample, cutBefore)
	b.xidEpoch.Store(int32(b.state.UnusedXidEpoch()))
	return nil
}

func (b *batch) addRecords(ctx context.Context, f *wire.Frame) (err error) {
	first := len(b.message) == 0 && b.long == nil
	if b.message, err = decompress(b.decompressor, b.message, f); err != nil {
		return err
	}
	if b.long != nil {
		_, err := b.long.Write(b.message)
		if b.message = b.message[:0]; f.Remaining == 0 {
			b.long.Close()
			b.long = nil
		}
		return err
	}
	if size := int64(len(b.message)) + int64(f.Remaining); first && size > change.Long && f.Low == f.High {
		if before, row := change.SplitLong(b.message, size); row != nil {
			b.message = before
			if err := b.addMessage(ctx, f); err != nil {
				return err
			}
			if f.CommitOf(row.Commit).Timestamp == 0 {
				b.long = nowhere{}
				return nil
			}
			b.log.begin(f.CommitOf(row.Commit))
			return b.startLong(ctx, row)
		}
	}
	if f.Remaining > 0 {
		b.message = slices.Grow(b.message, int(f.Remaining))
		return nil
	}
	return b.addMessage(ctx, f)
}

func newDecompressor() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
}

// decompress appends a frame's records to a message.
func decompress(decompressor *zstd.Decoder, message []byte, f *wire.Frame) ([]byte, error) {
	var err error
	if f.RecordsSize <= wire.MaxFrameRecords && f.Remaining <= maxMessage {
		message = slices.Grow(message, int(f.RecordsSize))
		want := len(message) + int(f.RecordsSize)
		if message, err = decompressor.DecodeAll(f.Records, message); err == nil && len(message) == want {
			return message, nil
		}
	}
	return nil, problem.New(problem.Corrupt, "could not read frame %d from the twin: it is damaged", f.Number).
		WithDetail("%v", err).WithHint("Nothing is lost: the primary sends it again. If this repeats, check the link and both machines' memory.")
}

// addMessage takes the message that f has completed.
func (b *batch) addMessage(ctx context.Context, f *wire.Frame) error {
	low, high := max(b.state.U+1, fleet.Timestamp(f.Low)), min(b.end.U, fleet.Timestamp(f.High))
	message := b.message
	b.message = nil
	err := change.EachRecord(message, func(r *change.Record) error {
		r.Commit = f.CommitOf(r.Commit)
		switch at := r.Commit.Timestamp; {
		case at < low || at > high:
		case r.Kind == change.KindRow:
			b.log.begin(r.Commit)
			b.log.add(r.Raw)
			return b.addRow(ctx, r.Table, r.Row)
		case r.Kind == change.KindSchema:
			b.log.begin(r.Commit)
			if err := b.log.addSchemaChange(r.Schema); err != nil {
				return err
			}
			b.schemaChanges.Change(b.schemaOrder.AsRow(r))
			return b.changeSchema(ctx, at, r.Schema)
		}
		return nil
	})
	if b.chunk.memory += cap(message); err != nil || b.chunk.memory < b.limits.ChunkBytes {
		return err
	}
	return b.flush(ctx)
}

// take gives the chunk, as the next step, and begins another.
func (b *batch) take(ctx context.Context) (chunk, error) {
	b.turnToChunk()
	whole, err := b.takeWholeTables()
	if err == nil {
		err = b.replace(ctx, whole)
	}
	c := b.chunk
	for id, r := range c.tables {
		b.changes[b.state.Definitions[id].Schema] += r.changes
	}
	b.chunk = chunk{}
	b.step++
	return c, err
}

// takeRest folds the chunk for the batch's own connection, and waits until it may be applied.
func (b *batch) takeRest(ctx context.Context) ([]share, error) {
	c, err := b.take(ctx)
	if err != nil {
		return nil, err
	}
	return c.whole(b.countTag), b.join()
}

func (b *batch) changeSchema(ctx context.Context, committed fleet.Timestamp, text []byte) error {
	s, err := change.ParseSchemaChange(text)
	if err != nil {
		return err
	}
	b.expectRows(s.Emptied)
	b.expectRows(losingColumns(b.state.Definitions, s))
	whole, err := b.takeWholeTables()
	if err != nil {
		return err
	}
	if err := b.flush(ctx); err != nil {
		return err
	}
	if err := b.join(); err != nil {
		return err
	}
	shadows, err := b.awaitShadows(ctx, s)
	if err != nil {
		return err
	}
	if !b.inTransaction {
		// Few of them are in a statement's way, so a failure to drop them must not stop the batch.
		_, _ = b.conn.Exec(ctx, `SELECT tidemark.drop_orphaned_temporary_objects()`)
		if _, err := b.conn.Exec(ctx, b.beginSchemaChanges()); err != nil {
			return err
		}
		b.inTransaction = true
		go b.evictReaders(ctx, b.conn.PgConn().PID())
	}
	if err := b.replace(ctx, whole); err != nil {
		return err
	}
	b.step++
	b.turnToSchemaChange(s)
	if err := b.turnSums(ctx, s); err != nil {
		return err
	}
	done, err := b.replayOntoShadows(ctx, shadows, committed, text)
	if err == nil && !done {
		err = b.replay(ctx, committed, s, text)
	}
	if err != nil {
		return err
	}
	b.state.Redefine(s)
	b.dropped = append(b.dropped, s.Dropped...)
	for _, d := range s.Defined {
		b.defined = append(b.defined, d.ID)
	}
	b.lookups = nil
	b.expectRows(s.Emptied)
	return nil
}
