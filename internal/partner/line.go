package partner

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"net"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A line is the quick way for a server's commits to be heard: the first of each flush sends a datagram to the port on which this process listens.
// extension/src/node/line.c has the layout and the reasons.
const (
	lineFormat = 1
	lineIDSize = 8
	halfMAC    = sha256.Size / 2
	signedSize = 8 * 8
)

// The places of a question's fields, of 8 bytes each.
const (
	atFormat = 8 * iota
	atLine
	_ // a nonce
	atLeaseEnd
	atReign
	atLife
	atThrough
	atSignature
)

type lineID [lineIDSize]byte

// line belongs to one attendance. Its key begins with its id.
type line struct {
	key   []byte
	mac   hash.Hash
	notes *notebook
}

func (l *line) sign(text []byte) []byte {
	l.mac.Reset()
	l.mac.Write(text)
	return l.mac.Sum(nil)
}

// switchboard holds a process's lines, by their ids.
type switchboard struct{ lines sync.Map }

func (b *switchboard) connect(notes *notebook) *line {
	key := make([]byte, lineIDSize+sha256.Size)
	rand.Read(key)
	l := &line{key: key, mac: hmac.New(sha256.New, key), notes: notes}
	b.lines.Store(lineID(key), l)
	return l
}

func (b *switchboard) disconnect(l *line) { b.lines.Delete(lineID(l.key)) }

// answer gives nil to a stranger, and once the lease has ended. The server then asks the other way, and learns why.
// It belongs to one goroutine.
func (b *switchboard) answer(question []byte) []byte {
	field := func(at int) int64 { return int64(binary.BigEndian.Uint64(question[at:])) }
	if len(question) != signedSize+halfMAC || field(atFormat) != lineFormat {
		return nil
	}
	found, connected := b.lines.Load(lineID(question[atLine:]))
	if !connected {
		return nil
	}
	l := found.(*line)
	mac := l.sign(question[:signedSize])
	note := Note{Reign: field(atReign), Life: field(atLife), Through: field(atThrough), Signature: field(atSignature)}
	now := clock()
	if !hmac.Equal(mac[:halfMAC], question[signedSize:]) || !l.notes.extend(note) || now >= field(atLeaseEnd) {
		return nil
	}
	return binary.BigEndian.AppendUint64(mac[halfMAC:], uint64(now))
}

// listenBlocking gives a socket on which a thread of its own waits. Go's poller would look at it only between the agent's other work.
func listenBlocking(address string) (socket int, err error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	raw, err := conn.(*net.UDPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	failure := raw.Control(func(polled uintptr) {
		if err = unix.SetNonblock(int(polled), false); err == nil {
			socket, err = unix.FcntlInt(polled, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	return socket, cmp.Or(failure, err)
}

func (b *switchboard) serve(ctx context.Context, address string) error {
	socket, err := listenBlocking(address)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for question := make([]byte, 2*signedSize); ctx.Err() == nil; {
			size, from, err := unix.Recvfrom(socket, question, 0)
			if err != nil && err != unix.EINTR {
				return err
			}
			if answer := b.answer(question[:max(size, 0)]); answer != nil {
				_ = unix.Sendto(socket, answer, unix.MSG_DONTWAIT, from) // as good as lost on the way
			}
		}
		return nil
	})
	<-ctx.Done()
	_ = unix.Shutdown(socket, unix.SHUT_RD) // it ends the wait, though it says that the socket is not connected
	return group.Wait()
}

// Listen answers datagrams until the service is closed. Commits are only slower while it cannot.
func (s *Service) Listen(address string) {
	s.running.Go(func() {
		_ = supervise.Retry(s.life, s.log, "hearing commits by UDP", func(ctx context.Context) error { return s.board.serve(ctx, address) })
	})
}
