package archive

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// An object is a header and a run of blocks, of which only the last is empty:
//
//	block = u32 length, that many bytes of Zstandard, BLAKE3(the hash before, the length, the bytes)
//
// The first "hash before" is that of the header and the object's key. So a block is checked before it is used, and one
// that is moved, dropped or taken from another object fails as a flipped bit does. The bytes begin with a signature: see signature.go.
// What follows it may be encrypted: see encrypt.go.
const (
	magic  = "tidemark archive "
	header = magic + "1\n"

	// blockBytes is what a block of changes is filled to. One delta can make it larger, up to what PostgreSQL can hold.
	blockBytes = 1 << 20
	maxBlock   = 1<<30 + 1<<26
)

type codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func newCodec() codec {
	// Both make their working memory when they are first used, and neither starts a goroutine for whole frames.
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
		zstd.WithWindowSize(blockBytes), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true))
	decoder, err2 := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlock))
	if err = errors.Join(err, err2); err != nil {
		panic(err) // the options are constants
	}
	return codec{encoder, decoder}
}

// chain is the hash of an object so far.
type chain [32]byte

func startChain(key string) chain { return blake3.Sum256([]byte(header + key)) }

// seal moves the chain past a block. The block's first 32 bytes are room for the hash before it.
func (c *chain) seal(block []byte) {
	copy(block, c[:])
	*c = blake3.Sum256(block)
}

const blockPrefix = len(chain{}) + 4

// Writer makes one object. It fills a local file first, so that a slow store keeps no transaction open.
type Writer struct {
	archive *Archive
	key     string
	file    *os.File // nil if the object is streamed
	stream  *stream
	chain   chain
	size    int64
	keys    *tls.Certificate // nil if the object is not signed

	encryptTo *identity.KeySet // nil if the object is not encrypted
	encrypted bytes.Buffer

	pending              wire.ArchivedChanges
	pendingBytes         int
	plain, packed, block []byte
}

// Create starts an object, with its local file in the folder scratch. Close must follow.
func (a *Archive) Create(key, scratch string) (*Writer, error) {
	file, err := os.CreateTemp(scratch, "object-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return (&Writer{archive: a, key: key, file: file}).begin()
}

func (w *Writer) begin() (_ *Writer, err error) {
	w.chain = startChain(w.key)
	if w.archive.Keys != nil {
		w.keys = w.archive.Keys.Certificate()
	}
	if w.encryptTo, err = w.archive.keychain.forWriting(); err == nil {
		err = w.write([]byte(header))
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

func (w *Writer) sink() io.WriteCloser {
	if w.stream != nil {
		return w.stream
	}
	return w.file
}

// Close drops what has not been stored.
func (w *Writer) Close() { w.sink().Close() }

// Size is the bytes written so far.
func (w *Writer) Size() int64 { return w.size }

func (w *Writer) write(b []byte) error {
	n, err := w.sink().Write(b)
	w.size += int64(n)
	return err
}

// Block adds a block.
func (w *Writer) Block(m proto.Message) (err error) {
	if w.plain, err = (proto.MarshalOptions{}).MarshalAppend(w.plain[:0], m); err != nil {
		return err
	}
	w.packed = w.archive.codec.encoder.EncodeAll(w.plain, w.packed[:0])
	data, err := w.encrypt(kindOf(m), w.packed)
	if err != nil {
		return err
	}
	if w.block, err = w.appendSignature(append(w.block[:0], make([]byte, blockPrefix)...), data); err != nil {
		return err
	}
	w.block = append(w.block, data...)
	return w.frame(w.block)
}

func (w *Writer) frame(block []byte) error {
	binary.BigEndian.PutUint32(block[len(w.chain):], uint32(len(block)-blockPrefix))
	w.chain.seal(block)
	return errors.Join(w.write(block[len(w.chain):]), w.write(w.chain[:]))
}

// Change adds a change to the block that is being filled. It keeps the delta.
func (w *Writer) Change(c *wire.ArchivedChange) error {
	w.pending.Changes = append(w.pending.Changes, c)
	if w.pendingBytes += len(c.Delta) + 20; w.pendingBytes < blockBytes {
		return nil
	}
	return w.flush()
}

func (w *Writer) flush() error {
	if w.pendingBytes == 0 {
		return nil
	}
	err := w.Block(&w.pending)
	w.pending.Changes, w.pendingBytes = nil, 0
	return err
}

// Store ends the object and puts it in the archive.
func (w *Writer) Store(ctx context.Context) error {
	stored, err := w.finish()
	if err != nil {
		return err
	}
	if w.stream != nil {
		return w.stream.end()
	}
	return unavailable("write to", w.archive.bucket.Put(ctx, path.Join(w.archive.root, w.key), stored, w.size))
}

// finish ends the object, and gives its bytes. They can be read only if it is not streamed.
func (w *Writer) finish() (*io.SectionReader, error) {
	if w.keys != nil {
		// Nobody would believe the object, and it would take the name of the one that can be written with a new key.
		if _, err := w.archive.Keys.Recheck([]*x509.Certificate{w.keys.Leaf}); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(w.flush(), w.frame(make([]byte, blockPrefix))); err != nil {
		return nil, err
	}
	return io.NewSectionReader(w.file, 0, w.size), nil
}

// Reader reads one object, and gives out nothing that it has not checked.
type Reader struct {
	// Shorten, if it is set, is given each long delta as a stream, and gives what the change is to have in its place.
	Shorten func(c *wire.ArchivedChange, delta io.Reader) ([]byte, error)

	archive  *Archive
	signer   *x509.Certificate // from the first block
	unsigned bool              // a block was refused for having no signature
	// Of a revoked signer, only the vouched blocks are believed: see revoked.go.
	revoked     bool
	vouched     map[chain]bool
	unvouched   error  // why another one was refused
	onUnvouched func() // if set, is called in place of that refusal
	// vet, if set, is to judge the next block, which is a segment's index: see merged.go.
	vet func(*wire.SegmentIndex) error

	key     string
	content io.ReadCloser
	chain   chain
	offset  int64
	block   bytes.Buffer
	plain   []byte

	decrypted  bytes.Buffer
	generation string // the id of the last block's key, if it is encrypted
}

// Read opens an object that is not a segment. Close must follow.
func (a *Archive) Read(ctx context.Context, key string) (*Reader, error) {
	content, err := a.bucket.Get(ctx, path.Join(a.root, key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged(key, "It is missing.")
	} else if err != nil {
		return nil, unavailable("read from", err)
	}
	return a.readStored(key, key, content)
}

// readStored opens the bytes of the object that was written under a key. Errors call it label.
func (a *Archive) readStored(key, label string, content io.ReadCloser) (*Reader, error) {
	r := &Reader{archive: a, key: label, content: content, chain: startChain(key)}
	err := r.fill(len(header))
	if found := r.block.String(); err == nil && found != header {
		err = damaged(label, "It does not start as an object of this release does, but with %q. A newer release may have written it.", found)
	}
	if err != nil {
		content.Close()
		return nil, err
	}
	return r, nil
}

// Close may come before the end.
func (r *Reader) Close() { r.content.Close() }

// Offset is the bytes read so far.
func (r *Reader) Offset() int64 { return r.offset }

// fill reads n more bytes. The buffer grows only as they arrive, so a damaged length costs no memory.
func (r *Reader) fill(n int) error {
	r.block.Grow(min(n, 2*blockBytes) + bytes.MinRead)
	read, err := io.CopyN(&r.block, r.content, int64(n))
	if r.offset += read; err == io.EOF {
		return damaged(r.key, "It ends too soon, at byte %d.", r.offset)
	}
	return unavailable("read from", err)
}

// Next reads a block into m, or skips it if m is nil. It is false at the end. Changes come with whole deltas.
func (r *Reader) Next(m proto.Message) (bool, error) {
	if r.vet != nil {
		return r.nextVetted(m)
	}
	more, err := r.next(m)
	if changes, ok := m.(*wire.ArchivedChanges); ok && more {
		err = r.join(changes)
	}
	return more && err == nil, err
}

func (r *Reader) next(m proto.Message) (bool, error) {
	start := r.offset
	before := r.chain
	r.block.Reset()
	r.block.Write(r.chain[:])
	if err := r.fill(4); err != nil {
		return false, err
	}
	length := int(binary.BigEndian.Uint32(r.block.Bytes()[len(r.chain):]))
	if err := r.fill(min(length, maxBlock) + len(r.chain)); err != nil {
		return false, err
	}
	block := r.block.Bytes()
	block, stored := block[:len(block)-len(r.chain)], chain(block[len(block)-len(r.chain):])
	if r.chain.seal(block); r.chain != stored {
		return false, damaged(r.key, "The block at byte %d fails its checksum.", start)
	}
	if length == 0 {
		if n, _ := io.CopyN(io.Discard, r.content, 1); n > 0 {
			return false, damaged(r.key, "It goes on after its end, at byte %d.", r.offset)
		}
		return false, nil
	}
	data, err := r.authenticate(before, block[blockPrefix:])
	if r.generation = generationOf(data); err != nil || m == nil {
		return err == nil, err
	}
	if data, err = r.decrypt(data); err != nil {
		return false, err
	}
	if r.plain, err = r.archive.codec.decoder.DecodeAll(data, r.plain[:0]); err == nil {
		err = proto.Unmarshal(r.plain, m)
	}
	if err != nil {
		return false, damaged(r.key, "The block at byte %d cannot be parsed: %v.", start, err)
	}
	return true, nil
}

// readBlocks reads an object's first blocks, which must be there.
func (a *Archive) readBlocks(ctx context.Context, key string, blocks ...proto.Message) error {
	r, err := a.Read(ctx, key)
	if err != nil {
		return err
	}
	defer r.Close()
	return r.blocks(blocks...)
}

// blocks reads the next blocks, which must be there.
func (r *Reader) blocks(blocks ...proto.Message) error {
	for _, m := range blocks {
		if more, err := r.Next(m); err != nil {
			return err
		} else if !more {
			return damaged(r.key, "It has too few blocks.")
		}
	}
	return nil
}
