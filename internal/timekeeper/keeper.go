// Package timekeeper tells a primary's servers the time by which they check their grid lines.
//
// Up to three processes keep time at once, each with a clock of its own, and a sync point needs only one that all nodes have reached. The
// order of commits rests on one thing here: within a life, the clock never steps, and runs within mostSlew of the raw clock. All else only
// keeps the timekeepers so close that one offset fits them all. extension/src/node/timekeepers.c has the server's part, and
// journal/the-timekeeper.md the design.
package timekeeper

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A question holds the format, the key's id, a nonce and the asker's floor. An answer holds the nonce, the life, and the time as the
// question arrived and as the answer left. Each field has 8 bytes, and half of an HMAC follows. An answer's covers its question too.
const (
	// Format tells these datagrams from those for a partner, which come to the same port.
	Format = 3

	idSize     = 8
	fieldsSize = 4 * 8
	halfMAC    = sha256.Size / 2
	size       = fieldsSize + halfMAC
)

// mostSlew is in parts of a million.
const mostSlew = 1000

// Keeper is safe for concurrent use.
type Keeper struct {
	wire.UnimplementedTimekeeperServer
	secret [sha256.Size]byte
	raw    func() fleet.Timestamp

	mu   sync.Mutex
	life int64 // 0 while it has no time
	// The clock showed base at the raw time since, and has gained slew parts in a million from then on.
	base, since fleet.Timestamp
	slew        int64
	// floor is the highest that a server has sent since it was last looked at.
	floor fleet.Timestamp
}

// New gives a keeper that answers nothing until Run has found the time.
func New() *Keeper {
	k := &Keeper{raw: rawClock}
	rand.Read(k.secret[:])
	return k
}

func rawClock() fleet.Timestamp {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		panic(err) // every Linux since 2.6.28 has it
	}
	return fleet.Timestamp(now.Nano() / 1000)
}

// Register adds the service to a server.
func (k *Keeper) Register(server *grpc.Server) { wire.RegisterTimekeeperServer(server, k) }

// Enlist implements wire.TimekeeperServer.
func (k *Keeper) Enlist(context.Context, *wire.EnlistRequest) (*wire.Enlistment, error) {
	id := make([]byte, idSize)
	rand.Read(id)
	return &wire.Enlistment{Key: k.keyOf(id)}, nil
}

func (k *Keeper) keyOf(id []byte) []byte { return append(id[:idSize:idSize], sign(k.secret[:], id)...) }

func sign(key []byte, texts ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	for _, text := range texts {
		mac.Write(text)
	}
	return mac.Sum(nil)
}

func field(text []byte, place int) int64 { return int64(binary.BigEndian.Uint64(text[8*place:])) }

func fields(values ...int64) (text []byte) {
	for _, value := range values {
		text = binary.BigEndian.AppendUint64(text, uint64(value))
	}
	return text
}

// Answer gives the reply to a datagram that has waited for at least this long, or nil.
func (k *Keeper) Answer(question []byte, waited time.Duration) []byte {
	if len(question) != size || field(question, 0) != Format {
		return nil
	}
	life, arrived := k.now()
	key := k.keyOf(question[8 : 8+idSize])
	if life == 0 || !hmac.Equal(sign(key, question[:fieldsSize])[:halfMAC], question[fieldsSize:]) {
		return nil
	}
	k.mu.Lock()
	k.floor = max(k.floor, fleet.Timestamp(field(question, 3)))
	k.mu.Unlock()
	waited -= waited * mostSlew / 1e6
	answer := fields(field(question, 2), life, int64(arrived)-waited.Microseconds(), int64(arrived))
	return append(answer, sign(key, question[:fieldsSize], answer)[:halfMAC]...)
}

func (k *Keeper) now() (life int64, now fleet.Timestamp) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.life, k.at(k.raw())
}

func (k *Keeper) at(raw fleet.Timestamp) fleet.Timestamp {
	elapsed := int64(raw - k.since)
	return k.base + fleet.Timestamp(elapsed+elapsed*k.slew/1e6)
}

// stepTo begins a new life, whose clock leads the raw one by so much.
func (k *Keeper) stepTo(lead fleet.Timestamp) {
	var id [8]byte
	rand.Read(id[:])
	k.mu.Lock()
	defer k.mu.Unlock()
	k.life, k.since, k.slew = field(id[:], 0)|1, k.raw(), 0
	k.base = k.since + lead
}

// slewTo makes up the difference to such a lead within half a second, or as fast as it may.
func (k *Keeper) slewTo(lead fleet.Timestamp, most int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	raw := k.raw()
	k.base, k.since = k.at(raw), raw
	k.slew = max(-most, min(most, 2*int64(raw+lead-k.base)))
}
