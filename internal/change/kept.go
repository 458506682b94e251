package change

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A standby keeps each batch's commits for the archive, as the plugin's rows and schema changes. A kept B has the timestamp, which is
// all of it that the chain of commits covers, and the home.

// KindSample is a kept record with a sample of sequences.
const KindSample Kind = 'Q'

// maxField is more than PostgreSQL can hold in one value.
const maxField = 1 << 31

// Kept is one kept record.
type Kept struct {
	Kind  Kind
	At    fleet.Timestamp // of the commit that it belongs to; for a sample, the cut before it
	Home  Home            // of that commit
	Table TableID
	Row   Pair
	Text  []byte // of a schema change or a sample
	Raw   []byte // the whole record
}

// AppendTo encodes the record. A row is kept as it came, and needs no encoding.
func (k Kept) AppendTo(b []byte) []byte {
	b = append(b, byte(k.Kind))
	if k.Kind != KindSchema {
		b = binary.BigEndian.AppendUint64(b, uint64(k.At))
	}
	if k.Kind == KindBegin {
		return k.Home.appendTo(b)
	}
	return append(binary.AppendUvarint(b, uint64(len(k.Text))), k.Text...)
}

// EachKept calls visit for every record, until it fails. The record and its bytes are reused between calls.
func EachKept(records io.Reader, visit func(*Kept) error) error {
	in := &fields{in: bufio.NewReaderSize(records, 64<<10)}
	var k Kept
	for inCommit := false; ; {
		in.raw.Reset()
		kind, err := in.ReadByte()
		if err == io.EOF {
			return nil
		}
		in.err = err
		k.Kind = Kind(kind)
		switch {
		case k.Kind == KindBegin:
			in.take(8)
			if in.isNext(homeFollows) {
				in.take(1)
				in.take(in.uvarint())
			}
			inCommit = true
		case k.Kind == KindSample:
			in.take(8)
			in.take(in.uvarint())
			inCommit = false
		case k.Kind == KindSchema && inCommit:
			in.take(in.uvarint())
		case k.Kind == KindRow && inCommit:
			in.take(8)
			in.take(max(in.uvarint(), 1) - 1)
			in.take(max(in.uvarint(), 1) - 1)
		case err == nil:
			in.err = io.EOF
		}
		if in.err == io.EOF || in.err == io.ErrUnexpectedEOF {
			return malformed("record", in.raw.Len())
		} else if in.err != nil {
			return in.err
		}
		k.parse(in.raw.Bytes())
		if err := visit(&k); err != nil {
			return err
		}
	}
}

// parse takes a whole record of the kind that k has.
func (k *Kept) parse(raw []byte) {
	k.Raw = raw
	switch c := (cursor{rest: raw[1:]}); k.Kind {
	case KindBegin:
		k.At, k.Home = fleet.Timestamp(c.uint64()), c.home()
	case KindSample:
		k.At, k.Text = fleet.Timestamp(c.uint64()), c.take(c.uvarint())
	case KindSchema:
		k.Text = c.take(c.uvarint())
	case KindRow:
		k.Table, k.Row = TableID(c.uint64()), c.pair()
	}
}

// fields gathers the bytes of one record from a stream. After an error it reads no more.
type fields struct {
	in  *bufio.Reader
	raw bytes.Buffer
	err error
}

func (f *fields) ReadByte() (byte, error) {
	b, err := f.in.ReadByte()
	f.raw.WriteByte(b)
	return b, err
}

// isNext looks ahead by a byte, where the records may also end.
func (f *fields) isNext(b byte) bool {
	next, err := f.in.Peek(1)
	if f.err == nil && err != io.EOF {
		f.err = err
	}
	return err == nil && next[0] == b
}

func (f *fields) uvarint() (n uint64) {
	if f.err == nil {
		n, f.err = binary.ReadUvarint(f)
	}
	return n
}

// take uses memory only as the bytes arrive, so a damaged length costs none.
func (f *fields) take(n uint64) {
	if f.err == nil && n > maxField {
		f.err = io.EOF
	}
	if f.err == nil {
		_, f.err = io.CopyN(&f.raw, f.in, int64(n))
	}
}
