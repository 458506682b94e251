package partner

import "encoding/binary"

// aheadSize is that of a question's number, a position, the lives of four replicas and a signature, in 8 bytes each.
const aheadSize = 7 * 8

// Ahead is the part of a note that tells of log which the server has flushed and its replicas may not have yet. It comes with each
// datagram from format 4 on. extension/src/node/overlap.c says what it means.
type Ahead [aheadSize]byte

func (a Ahead) number() int64 { return int64(binary.BigEndian.Uint64(a[:])) }

// Position is zero if no reply rests on more than the note's Through.
func (a Ahead) Position() int64 { return int64(binary.BigEndian.Uint64(a[8:])) }

// bytes gives nil if there is no position.
func (a Ahead) bytes() []byte {
	if a.Position() == 0 {
		return nil
	}
	return a[:]
}

// Recalled is a note with the newest Ahead of its life.
type Recalled struct {
	Note
	Ahead Ahead
}
