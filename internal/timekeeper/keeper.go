// Package timekeeper tells a primary's servers the time by which they check their grid lines.
//
// Several processes keep time at once, each with a clock of its own, and a sync point needs only one that all nodes have reached. The
// order of commits rests on one thing here: a clock never steps, and runs within mostSlew of the raw clock. A timekeeper that has to step
// begins a new life, which counts as another clock. extension/src/node/timekeepers.c has the server's part.
package timekeeper

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The fields of a question. Each has 8 bytes, and half of an HMAC follows. An answer has the nonce, the life, and the clock as the
// question arrived and as the answer left.
const (
	atFormat = iota
	atID
	atNonce
	atLife // that which the next two are about, or 0
	atAdvice
	atRoom
	questionFields
)

const (
	// format tells these datagrams from those for a partner, which come to the same port.
	format = 0x74696d65

	idSize     = 8
	fieldsSize = 8 * questionFields
	halfMAC    = sha256.Size / 2
)

// Keeper is safe for concurrent use. It does nothing unless it is asked.
type Keeper struct {
	wire.UnimplementedTimekeeperServer
	secret [sha256.Size]byte
	agreed func() (time.Time, bool)

	mu       sync.Mutex
	clock    clock
	arrivals arrivals
}

// New gives a keeper that answers once there is an agreed time, which is truetime's.
func New(agreed func() (time.Time, bool)) *Keeper {
	k := &Keeper{agreed: agreed}
	rand.Read(k.secret[:])
	wall, raw := readClocks()
	k.arrivals.lead = wall - raw
	return k
}

// Register adds the service to a server.
func (k *Keeper) Register(server *grpc.Server) { wire.RegisterTimekeeperServer(server, k) }

// Enlist implements wire.TimekeeperServer.
func (k *Keeper) Enlist(context.Context, *wire.EnlistRequest) (*wire.Enlistment, error) {
	id := make([]byte, idSize)
	rand.Read(id)
	return &wire.Enlistment{Key: k.keyOf(id)}, nil
}

// Ask implements wire.TimekeeperServer.
func (k *Keeper) Ask(_ context.Context, question *wire.Datagram) (*wire.Datagram, error) {
	if answer := k.Answer(question.Text, nil); answer != nil {
		return &wire.Datagram{Text: answer}, nil
	}
	return nil, problem.New(problem.Unreachable, "could not tell the time: the timekeeper has just started").WithHint("This passes by itself.")
}

// Answer gives the reply to a datagram, or nil if that is not for a timekeeper. control is what the kernel has sent with it.
func (k *Keeper) Answer(question, control []byte) []byte {
	if len(question) != fieldsSize+halfMAC || field(question, atFormat) != format {
		return nil
	}
	key := k.keyOf(question[8*atID:])
	agreed, known := k.agreed()
	if !known || !hmac.Equal(sign(key, question[:fieldsSize])[:halfMAC], question[fieldsSize:]) {
		return nil
	}
	k.mu.Lock()
	wall, raw := readClocks()
	waited := k.arrivals.waited(control, wall, raw)
	k.clock.steer(raw, fleet.TimestampAt(agreed))
	k.clock.hear(field(question, atLife), fleet.Timestamp(field(question, atAdvice)), fleet.Timestamp(field(question, atRoom)))
	life, now := k.clock.life, k.clock.at(raw)
	k.mu.Unlock()
	answer := fields(field(question, atNonce), life, int64(now-(waited-waited*mostSlew/1e6)), int64(now))
	return append(answer, sign(key, answer)[:halfMAC]...)
}

// keyOf derives a key from its id, so that no table of keys is needed.
func (k *Keeper) keyOf(id []byte) []byte {
	return append(id[:idSize:idSize], sign(k.secret[:], id[:idSize])...)
}

func sign(key, text []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(text)
	return mac.Sum(nil)
}

func field(text []byte, place int) int64 { return int64(binary.BigEndian.Uint64(text[8*place:])) }

func fields(values ...int64) (text []byte) {
	for _, value := range values {
		text = binary.BigEndian.AppendUint64(text, uint64(value))
	}
	return text
}
