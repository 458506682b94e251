package partner

import (
	"encoding/binary"
)

// A virtual machine that is taken back with its memory goes on as the same life of its server. From format 4 on, each note therefore
// has a serial, by which the server can tell whether it has made that note: see extension/src/node/serial.c. The partner's part is
// never to give up the serial of one run for that of another.

const (
	// repeatedNonces is how many a note carries: its own, and those of the notes just before it.
	repeatedNonces = 32
	// rememberedNonces bounds how late a datagram may be. A later one gets no answer, and its commit asks by the connection.
	rememberedNonces = 1024

	serialSize    = 3*8 + 4
	numberingSize = serialSize + 4*(repeatedNonces-1)
)

// Serial names one note of one run of a server. It holds the life, the number and the server's signature in 8 bytes each, and the nonce
// in 4. It is zero for a note of format 3.
type Serial [serialSize]byte

func (s Serial) life() int64   { return int64(binary.BigEndian.Uint64(s[:])) }
func (s Serial) number() int64 { return int64(binary.BigEndian.Uint64(s[8:])) }
func (s Serial) nonce() uint32 { return binary.BigEndian.Uint32(s[24:]) }

// bytes gives nil for the zero serial.
func (s Serial) bytes() []byte {
	if s == (Serial{}) {
		return nil
	}
	return s[:]
}

// numbering comes with a note. It is the serial and then the nonces of the notes before, going back. It is empty in format 3.
type numbering []byte

func (n numbering) serial() Serial { return Serial(n) }

// nonceOf gives the nonce of this note or of one just before it.
func (n numbering) nonceOf(number int64) (nonce uint32, repeated bool) {
	back := n.serial().number() - number
	if back < 0 || back >= repeatedNonces {
		return 0, false
	}
	return binary.BigEndian.Uint32(n[24+4*back:]), true
}

// run is what a partner knows of the notes that lead up to its newest one.
type run [rememberedNonces]struct {
	number int64
	nonce  uint32
}

// joins reports whether a note is known to be of the same run as the newest, which is of the same life.
func (r *run) joins(n numbering, newest Serial) bool {
	s := n.serial()
	if s.number() >= newest.number() {
		nonce, repeated := n.nonceOf(newest.number())
		return repeated && nonce == newest.nonce()
	}
	known := r[uint64(s.number())%rememberedNonces]
	return known.number == s.number() && known.nonce == s.nonce()
}

// advance takes in a note that becomes the newest.
func (r *run) advance(n numbering) {
	last := n.serial().number()
	for number := max(last-repeatedNonces+1, 1); number <= last; number++ {
		slot := &r[number%rememberedNonces]
		slot.number = number
		slot.nonce, _ = n.nonceOf(number)
	}
}
