package change

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
)

// Long is the size above which a message or a delta is passed along in pieces, and never held whole. One row can be
// larger than an agent's whole budget.
const Long = 4 << 20

// Flow is a delta of any size: Head, and then all that Rest gives. Rest is nil unless the delta is long.
type Flow struct {
	Head []byte
	Rest io.Reader
}

// Reader gives the whole delta, once.
func (f Flow) Reader() io.Reader {
	if f.Rest == nil {
		return bytes.NewReader(f.Head)
	}
	return io.MultiReader(bytes.NewReader(f.Head), f.Rest)
}

// EachImage reads a delta to its end, and calls visit for every image. visit need not read all of it.
func EachImage(delta io.Reader, visit func(image io.Reader, size int64, isNew bool) error) error {
	return EachOptionalImage(delta, func(image io.Reader, size int64, isNew bool) error {
		if image == nil {
			return nil
		}
		return visit(image, size, isNew)
	})
}

// EachOptionalImage is EachImage that also visits the absent side of a pair, as nil.
func EachOptionalImage(delta io.Reader, visit func(image io.Reader, size int64, isNew bool) error) error {
	in := bufio.NewReaderSize(delta, 64<<10)
	for isNew, read := false, 0; ; isNew = !isNew {
		n, err := binary.ReadUvarint(in)
		switch {
		case err == io.EOF && !isNew:
			return nil
		case err == io.EOF || err == io.ErrUnexpectedEOF || err == nil && n > 1<<31:
			return malformed("delta", read)
		case err != nil:
			return err
		case n == 0:
			if err := visit(nil, 0, isNew); err != nil {
				return err
			}
			continue
		}
		image := &io.LimitedReader{R: in, N: int64(n - 1)}
		if err := visit(image, image.N, isNew); err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, image); err != nil {
			return err
		}
		if read += int(n); image.N > 0 {
			return malformed("delta", read)
		}
	}
}

// LongRow is a change to one row that ends a long message.
type LongRow struct {
	Commit Commit
	Table  TableID
	Size   int64 // of Delta, which is one pair
	Delta  Flow
}

// SplitLong takes the head of a message of the given size, and finds the row that begins in it and runs to the message's
// end. It gives the whole records before that row, and leaves Delta.Rest to the caller. It gives no row if the head ends
// in anything else.
//
// The plugin ends a message after the first record that takes it past 256 KiB, so no record follows a long one.
func SplitLong(head []byte, size int64) (before []byte, row *LongRow) {
	var last Record
	whole := 0
	_ = EachRecord(head, func(r *Record) error { // fails at the record that is cut short
		last, whole = *r, whole+len(r.Raw)
		return nil
	})
	c := cursor{rest: head[whole:]}
	kind, table := c.take(1), TableID(c.uint64())
	if c.short || Kind(kind[0]) != KindRow || whole == 0 || last.Kind == KindMark {
		return nil, nil
	}
	return head[:whole], &LongRow{last.Commit, table, size - int64(len(head)-len(c.rest)), Flow{Head: c.rest}}
}

// SplitMessage takes the head of a message of the given size, and what reads the rest. If the message ends with a long row, it gives
// that apart from the other records, with most of it still to be read.
func SplitMessage(head []byte, size int64, rest io.Reader) (records []byte, long *LongRow, err error) {
	if int64(len(head)) == size {
		return head, nil, nil
	}
	if records, long := SplitLong(head, size); long != nil {
		long.Delta.Rest = rest
		return records, long, nil
	}
	// It is a schema change, whose statement has to be held whole in any case.
	whole := make([]byte, size)
	_, err = io.ReadFull(rest, whole[copy(whole, head):])
	return whole, nil, err
}

// AppendStart encodes a message of only this row, up to its delta.
func (r *LongRow) AppendStart(b []byte) []byte {
	b = Record{Kind: KindBegin, Commit: r.Commit}.AppendTo(b)
	return binary.BigEndian.AppendUint64(append(b, byte(KindRow)), uint64(r.Table))
}

// EachEntry is Image.Entries for an image that is read as it is used. Only the entry's bytes before its text are in Raw, and the
// text comes as a reader, of which visit need not read all.
func EachEntry(image io.Reader, visit func(e Entry, text *io.LimitedReader) error) error {
	in := bufio.NewReader(image)
	for read := 0; ; {
		head, err := in.Peek(2 * binary.MaxVarintLen32)
		if err != nil && err != io.EOF {
			return err
		} else if len(head) == 0 {
			return nil
		}
		e, size, ok := entryHead(bytes.Clone(head))
		if !ok {
			return malformed("row image", read)
		}
		_, _ = in.Discard(len(e.Raw)) // they are in the buffer
		text := &io.LimitedReader{R: in, N: size}
		if err := visit(e, text); err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, text); err != nil {
			return err
		}
		if read += len(e.Raw) + int(size); text.N > 0 {
			return malformed("row image", read)
		}
	}
}

// entryHead reads an entry up to its text, and gives the length of that.
func entryHead(head Image) (e Entry, size int64, ok bool) {
	if head[0] == 0 {
		e, _, ok = head.Cut()
		return e, 0, ok
	}
	c := cursor{rest: head}
	e.ID = ColumnID(c.uvarint())
	size = int64(c.uvarint())
	e.Raw = head[:len(head)-len(c.rest)]
	return e, size, !c.short && size >= 0
}
