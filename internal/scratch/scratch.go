// Package scratch gives temporary files for rows that do not fit in memory.
//
// A command may run on any machine, and read from an encrypted archive. Its temporary folder is then less protected than the rows
// are anywhere else, and a file's blocks stay on the disk after it has been removed. So a file here has no name, and is encrypted
// with a key that only this process's memory ever holds. That hides the rows. It does not show whether they have been altered.
package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
)

// File is written from its start to its end by one goroutine. Any number may read what has been written.
type File struct {
	file   *os.File
	cipher cipher.Block
	writer io.Writer
}

// Create makes a file in a folder, or in TMPDIR if that is empty. The collector closes one that nobody has closed.
func Create(folder string) (*File, error) {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(folder, "tidemark-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f := &File{file: file, cipher: block}
	f.writer = cipher.StreamWriter{S: f.streamAt(0), W: file}
	return f, nil
}

// streamAt gives the key stream from an offset on. Each file has a key of its own, so the counter is just the number of the block.
func (f *File) streamAt(offset int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.cipher, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

// writeBytes bounds the copy that a write makes.
const writeBytes = 256 << 10

// Write appends. After an error the file is of no more use.
func (f *File) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = f.writer.Write(p[written:min(written+writeBytes, len(p))])
		written += n
	}
	return written, err
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(p, offset)
	if n > 0 {
		f.streamAt(offset).XORKeyStream(p[:n], p[:n])
	}
	return n, err
}

// Close gives the file's room back.
func (f *File) Close() error { return f.file.Close() }
