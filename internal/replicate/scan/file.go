package scan

import (
	"bufio"
	"io"
	"os"

	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// The notes are divided by fingerprint, so that only one part of them need be in memory at a time.
	partitionCount = 256
	blockBytes     = 16 << 10
)

// file is a nameless file that only grows. It is made when it is first written to, and goes with the process.
type file struct {
	dir  string
	disk *os.File
	out  *bufio.Writer
	size int64
}

// extent is a range of a file.
type extent struct{ offset, size int64 }

func (f *file) Write(b []byte) (n int, err error) {
	if f.disk == nil {
		if f.dir != "" {
			if err := os.MkdirAll(f.dir, 0o700); err != nil {
				return 0, f.explain(err)
			}
		}
		if f.disk, err = os.CreateTemp(f.dir, "scan"); err != nil {
			return 0, f.explain(err)
		}
		os.Remove(f.disk.Name())
		f.out = bufio.NewWriterSize(f.disk, 256<<10)
	}
	n, err = f.out.Write(b)
	f.size += int64(n)
	return n, f.explain(err)
}

// flush makes all that has been written readable.
func (f *file) flush() error {
	if f.disk == nil {
		return nil
	}
	return f.explain(f.out.Flush())
}

func (f *file) read(e extent) io.Reader { return io.NewSectionReader(f.disk, e.offset, e.size) }

func (f *file) close() {
	if f.disk != nil {
		f.disk.Close()
	}
}

func (f *file) explain(err error) error {
	if err == nil {
		return nil
	}
	return problem.New(Interrupted, "could not keep the notes of a scan: %w", err).
		WithHint("Make room in state_dir. A scan needs 12 bytes for each row of its tables, and room for their changes meanwhile.")
}

// partitions are sequences of small records. Each is a list of blocks of a file, and a last block that is still in memory.
type partitions [partitionCount]struct {
	blocks []extent
	last   []byte
}

func (p *partitions) add(to *file, part int, record []byte) error {
	if p[part].last = append(p[part].last, record...); len(p[part].last) < blockBytes {
		return nil
	}
	return p.store(to, part)
}

func (p *partitions) store(to *file, part int) error {
	block := p[part].last
	if len(block) == 0 {
		return nil
	}
	p[part].blocks, p[part].last = append(p[part].blocks, extent{to.size, int64(len(block))}), block[:0]
	_, err := to.Write(block)
	return err
}

// each visits the records of one partition, which all have the same size.
func (p *partitions) each(from *file, part, size int, visit func(record []byte)) error {
	if err := from.flush(); err != nil {
		return err
	}
	visitAll := func(block []byte) {
		for ; len(block) > 0; block = block[size:] {
			visit(block[:size])
		}
	}
	buffer := make([]byte, blockBytes+size)
	for _, e := range p[part].blocks {
		if _, err := io.ReadFull(from.read(e), buffer[:e.size]); err != nil {
			return from.explain(err)
		}
		visitAll(buffer[:e.size])
	}
	visitAll(p[part].last)
	return nil
}
