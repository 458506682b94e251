package rejoin

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"unicode/utf8"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// This file saves changes that are too long to hold in memory. One row can be larger than an agent's whole budget.

const (
	// longestHeld is the size up to which a message, a delta or a changed row is read into memory. Describing it takes several times that.
	longestHeld = 16 << 20
	// textPiece is how much of a long value is encoded at once.
	textPiece = 256 << 10
)

// addLong stores a delta as a step of history, and its changes as rows of the report. The report reads each value more than once, so
// the delta is first put into a file that has no name.
func (s *saver) addLong(ctx context.Context, u fleet.Timestamp, step int64, table change.TableID, commit change.Commit, delta io.Reader) error {
	if err := os.MkdirAll(s.scratchDir, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.scratchDir, "lost-row-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	size, err := io.Copy(file, delta)
	if err != nil {
		return fmt.Errorf("could not set a long lost change aside in state_dir: %w", err)
	}
	insert := fmt.Sprintf(`INSERT INTO tidemark.history (u, step, table_id, delta) VALUES (%d, %d, %d, $1)`, int64(u), step, int64(table))
	if err := database.ExecLong(ctx, s.tx.Conn(), insert, size, func(server io.Writer) error {
		_, err := io.Copy(server, io.NewSectionReader(file, 0, size))
		return err
	}); err != nil {
		return err
	}
	for rest := (extent{file, 0, size}); rest.size > 0; {
		before, err := rest.takeImage()
		if err != nil {
			return err
		}
		after, err := rest.takeImage()
		if err != nil {
			return err
		}
		if err := s.noteStored(ctx, table, commit, before, after); err != nil {
			return err
		}
	}
	return nil
}

// noteStored adds a row to the report for two images in a file. An insert has no before, and a delete no after.
func (s *saver) noteStored(ctx context.Context, table change.TableID, commit change.Commit, before, after *extent) error {
	if before.length()+after.length() > longestHeld {
		return s.noteLong(ctx, table, commit, before, after)
	}
	old, err := before.read()
	if err != nil {
		return err
	}
	current, err := after.read()
	if err != nil {
		return err
	}
	if err := s.note(commit, describe(table, s.definitions[table], change.Pair{Old: old, New: current})); err != nil || s.size < storeAt {
		return err
	}
	return s.store(ctx)
}

// noteLong stores the change piece by piece, as it is encoded.
func (s *saver) noteLong(ctx context.Context, table change.TableID, commit change.Commit, before, after *extent) error {
	pieces := &pieceWriter{add: func(row []byte) error {
		if s.addRow(commit, row); s.size < storeAt {
			return nil
		}
		return s.store(ctx)
	}}
	if err := writeLongChange(pieces, table, s.definitions[table], before, after); err != nil {
		return err
	}
	return pieces.Close()
}

// writeLongChange writes the same JSON as json.Marshal makes of describe's Change.
func writeLongChange(w io.Writer, table change.TableID, d change.Definition, before, after *extent) error {
	// Empty images stand in for those that there are, which decides the operation.
	var outline change.Pair
	if before != nil {
		outline.Old = change.Image{}
	}
	if after != nil {
		outline.New = change.Image{}
	}
	c := describe(table, d, outline)
	c.Before = nil
	c.After = nil
	head, err := json.Marshal(c)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(w, textPiece) // it keeps errors of writing for Flush to give
	out.Write(head[:len(head)-1])
	if _, err := writeLongImage(out, "before", d, before); err != nil {
		return err
	}
	unchanged, err := writeLongImage(out, "after", d, after)
	if err != nil {
		return err
	}
	if unchanged != nil {
		names, _ := json.Marshal(unchanged) // strings always encode
		fmt.Fprintf(out, `,"unchanged":%s`, names)
	}
	out.WriteString("}")
	return out.Flush()
}

// writeLongImage leaves out the values that the image omits, and names their columns.
func writeLongImage(out *bufio.Writer, member string, d change.Definition, image *extent) (unchanged []string, err error) {
	if image == nil {
		return nil, nil
	}
	values := map[change.ColumnID]*extent{}
	for id, birth := range d.Values(change.Image{}) {
		values[id] = &extent{bytes.NewReader(birth), 0, int64(len(birth))}
	}
	var omitted change.Image
	for rest := *image; rest.size > 0; {
		id, err := rest.takeUvarint()
		if err != nil {
			return nil, err
		}
		size, err := rest.takeUvarint()
		if err != nil {
			return nil, err
		}
		if id == 0 { // an entry with no text, whose id follows its kind
			id, err = rest.takeUvarint()
			values[change.ColumnID(id)] = nil
			if change.EntryKind(size) == change.OmittedEntry {
				omitted = binary.AppendUvarint(append(omitted, 0, byte(size)), id)
			}
		} else {
			values[change.ColumnID(id)], err = rest.take(size)
		}
		if err != nil {
			return nil, err
		}
	}
	row := byName(d, values)
	unchanged = describe(d.ID, d, change.Pair{New: omitted}).Unchanged
	for _, name := range unchanged {
		delete(row, name)
	}
	fmt.Fprintf(out, `,%q:{`, member)
	for i, name := range slices.Sorted(maps.Keys(row)) {
		if i > 0 {
			out.WriteString(",")
		}
		key, _ := json.Marshal(name) // a string always encodes
		out.Write(append(key, ':'))
		if err := writeLongText(out, row[name]); err != nil {
			return nil, err
		}
	}
	out.WriteString("}")
	return unchanged, nil
}

// writeLongText follows Text.MarshalJSON.
func writeLongText(out *bufio.Writer, text *extent) error {
	if text == nil {
		out.WriteString("null")
		return nil
	}
	valid := true
	if err := text.eachPiece(func(piece []byte) { valid = valid && utf8.Valid(piece) }); err != nil {
		return err
	}
	if !valid {
		out.WriteString(`{"hex":"`)
		defer out.WriteString(`"}`)
		return text.eachPiece(func(piece []byte) { out.WriteString(hex.EncodeToString(piece)) })
	}
	out.WriteString(`"`)
	defer out.WriteString(`"`)
	return text.eachPiece(func(piece []byte) {
		quoted, _ := json.Marshal(string(piece))
		out.Write(quoted[1 : len(quoted)-1])
	})
}

// extent is a range of bytes in a file. A nil one is an image or a value that is absent.
type extent struct {
	file        io.ReaderAt
	start, size int64
}

func (e *extent) length() int64 {
	if e == nil {
		return 0
	}
	return e.size
}

func (e *extent) read() ([]byte, error) {
	if e == nil {
		return nil, nil
	}
	b := make([]byte, e.size)
	_, err := io.ReadFull(io.NewSectionReader(e.file, e.start, e.size), b)
	return b, err
}

// take cuts so many bytes off the front.
func (e *extent) take(size uint64) (*extent, error) {
	if size > uint64(e.size) {
		return nil, io.ErrUnexpectedEOF
	}
	front := &extent{e.file, e.start, int64(size)}
	e.start += front.size
	e.size -= front.size
	return front, nil
}

func (e *extent) takeUvarint() (uint64, error) {
	b, err := (&extent{e.file, e.start, min(e.size, binary.MaxVarintLen64)}).read()
	if err != nil {
		return 0, err
	}
	value, n := binary.Uvarint(b)
	if n <= 0 {
		return 0, io.ErrUnexpectedEOF
	}
	_, err = e.take(uint64(n))
	return value, err
}

// takeImage reads one half of a pair. See change.Delta.Append.
func (e *extent) takeImage() (*extent, error) {
	n, err := e.takeUvarint()
	if err != nil || n == 0 {
		return nil, err
	}
	return e.take(n - 1)
}

// eachPiece visits all the bytes, and cuts no character of UTF-8 in two.
func (e extent) eachPiece(visit func([]byte)) error {
	for e.size > 0 {
		b, err := (&extent{e.file, e.start, min(e.size, textPiece+utf8.UTFMax)}).read()
		if err != nil {
			return err
		}
		end := min(len(b), textPiece)
		for end < len(b) && !utf8.RuneStart(b[end]) {
			end++
		}
		visit(b[:end])
		e.start += int64(end)
		e.size -= int64(end)
	}
	return nil
}
