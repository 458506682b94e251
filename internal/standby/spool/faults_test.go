package spool

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// logged is a commit, or a mark if its id is 0.
type logged struct {
	id uint64
	at fleet.Timestamp
	// large says that the transaction is sent in two pieces, the first of them a while before its place in the log. Only such a one aborts.
	large, aborts bool
}

// lookAhead is how far before its commit a large transaction may start.
const lookAhead = 20

// server is one spool under test, with what a loss of power would leave of it.
type server struct {
	*Spool
	stream *Stream
	next   int               // the stream's place in the log
	opened map[uint64]uint64 // the ids that the stream has given to large transactions
	synced map[string]int64  // the size of each file at the last Sync
}

// world is a primary's log, and the two servers of its twin.
type world struct {
	t               *rapid.T
	now             context.Context // has ended, so that nothing waits
	limit           int64
	maxEntries      int // small, at times, so that entries are joined
	log             []logged
	leader, replica *server
	transactions    uint64
	reader          *Reader
	applied, head   fleet.Timestamp
}

func position(u fleet.Timestamp) fleet.Position { return fleet.Position{U: u, Resume: 1} }

func (w *world) must(err error) {
	if err != nil {
		w.t.Fatal(err)
	}
}

// receive appends one frame, as the twin would make it.
func (w *world) receive() {
	s := w.leader
	if s.stream == nil {
		s.stream, s.next, s.opened = s.Begin(), 0, map[uint64]uint64{}
	}
	for s.next < len(w.log) && w.log[s.next].at <= s.stream.From.U && s.opened[w.log[s.next].id] == 0 {
		s.next++
	}
	if frames := w.pieces(); frames != nil {
		if slices.ContainsFunc(frames, func(f *wire.Frame) bool { return s.stream.Append(w.now, f) != nil }) {
			s.stream = nil
		}
		return
	}
	f := &wire.Frame{}
	for n := rapid.IntRange(1, 4).Draw(w.t, "records"); n > 0 && s.next < len(w.log) && !w.log[s.next].large; s.next++ {
		switch l := w.log[s.next]; {
		case l.at <= s.stream.From.U:
		case l.id == 0:
			f.Cuts, n = append(f.Cuts, &wire.Cut{Position: wire.NewPosition(position(l.at))}), n-1
		default:
			if f.Low == 0 || int64(l.at) < f.Low {
				f.Low = int64(l.at)
			}
			f.High, n = max(f.High, int64(l.at)), n-1
			f.Records = binary.BigEndian.AppendUint64(f.Records, l.id)
		}
	}
	if s.stream.Append(w.now, f) != nil {
		s.stream = nil
	}
}

// pieces gives the start of a large transaction that ends soon, or the rest of one that ends now, or else nil. Each piece has its id.
func (w *world) pieces() []*wire.Frame {
	s := w.leader
	piece := func(l logged, number uint64) *wire.Frame {
		return &wire.Frame{Records: binary.BigEndian.AppendUint64(nil, l.id), RecordsSize: 8, Piece: &wire.Piece{Transaction: s.opened[l.id], Number: number}}
	}
	for _, l := range w.log[s.next:min(s.next+lookAhead, len(w.log))] {
		if l.large && s.opened[l.id] == 0 {
			w.transactions++
			s.opened[l.id] = w.transactions
			return []*wire.Frame{piece(l, 0)}
		}
	}
	if s.next == len(w.log) || !w.log[s.next].large {
		return nil
	}
	l := w.log[s.next]
	s.next++
	if l.aborts {
		return []*wire.Frame{{Outcome: &wire.Outcome{Transaction: s.opened[l.id]}}}
	}
	return []*wire.Frame{piece(l, 1), {Low: int64(l.at), High: int64(l.at), Outcome: &wire.Outcome{Transaction: s.opened[l.id], Timestamp: int64(l.at), Pieces: 2}}}
}

// apply reads a batch, which must hold each of its commits exactly once.
func (w *world) apply(through fleet.Timestamp) error {
	var got, want []uint64
	if err := w.reader.Read(w.now, through, func(f *wire.Frame) error {
		for record := range slices.Chunk(f.Records, 8) {
			l := w.log[binary.BigEndian.Uint64(record)-1]
			if l.at > w.applied && l.at <= through && int64(l.at) >= f.Low && int64(l.at) <= f.High {
				got = append(got, l.id)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	for _, l := range w.log {
		if l.id != 0 && !l.aborts && l.at > w.applied && l.at <= through {
			want = append(want, l.id)
			if l.large {
				want = append(want, l.id)
			}
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		w.t.Fatalf("the batch from %v through %v has commits %v, not %v", w.applied, through, got, want)
	}
	w.applied = through
	return nil
}

func (w *world) newSession() {
	w.reader, w.applied = w.leader.Follow(lineage, position(w.head), grid, func() {}), w.head
}

func (w *world) sync(s *server) {
	if s.Sync(w.now) != nil {
		return // there was no new cut
	}
	for _, segment := range s.segments {
		s.synced[segment.file.Name()] = segment.end
	}
}

// losePower keeps any part of what was not synced, file by file. Nothing that was called durable may be lost.
func (w *world) losePower(s *server) {
	promised := s.Holding().Durable
	s.Close()
	for i, segment := range s.segments {
		name := segment.file.Name()
		info, err := os.Stat(name)
		w.must(err)
		synced, known := s.synced[name]
		if !known && s.folderDirty && i == len(s.segments)-1 && rapid.Bool().Draw(w.t, "vanishes") {
			w.must(os.Remove(name))
		} else {
			w.must(os.Truncate(name, rapid.Int64Range(min(synced, info.Size()), info.Size()).Draw(w.t, "size")))
		}
	}
	reopened, err := Open(s.dir, w.limit)
	w.must(err)
	reopened.maxEntries = w.maxEntries
	s.Spool, s.stream = reopened, nil
	w.sync(s)
	if claimed := s.Holding().Durable; claimed > w.head {
		promised = max(promised, claimed)
	}
	s.Release(lineage, fleet.Position{U: w.head})
	s.CloseHoles()
	if s.Holding().Received < promised {
		w.t.Fatalf("%v was durable, but only %v is left", promised, s.Holding().Received)
	}
	w.sync(s)
}

// relay passes some frames from one server to the other.
func (w *world) relay(from, to *server) {
	to.Release(lineage, fleet.Position{U: w.head})
	to.stream = nil
	into, left := to.Begin(), rapid.IntRange(1, 10).Draw(w.t, "relayed")
	_ = from.Relay(w.now, lineage, into.From.U, func(f *wire.Frame) error {
		if left--; left < 0 {
			return errors.New("the connection broke")
		}
		return into.Append(w.now, f)
	})
}

// Commits are far out of timestamp order, and streams, sessions and machines end anywhere. Every batch must still hold exactly
// its own commits, and whatever was called durable must still be there.
func TestNoFaultRepeatsOrLosesACommit(t *testing.T) {
	now, end := context.WithCancel(t.Context())
	end()
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		w := &world{t: t, now: now, limit: rapid.SampledFrom([]int64{150, 400, 1 << 20}).Draw(t, "limit")}
		w.maxEntries = rapid.SampledFrom([]int{maxEntries, 8}).Draw(t, "entries")
		var resolved fleet.Timestamp
		withPieces := rapid.Bool().Draw(t, "pieces")
		for i := range 200 {
			l := logged{id: uint64(i + 1), at: resolved + fleet.Timestamp(rapid.IntRange(1, 35).Draw(t, "ahead"))}
			l.large = withPieces && rapid.IntRange(0, 9).Draw(t, "size") == 9
			l.aborts = l.large && rapid.IntRange(0, 3).Draw(t, "outcome") == 3
			if rapid.IntRange(0, 5).Draw(t, "kind") == 5 {
				resolved = grid.Ceil(l.at)
				l = logged{at: resolved}
			}
			w.log = append(w.log, l)
		}
		for _, s := range []**server{&w.leader, &w.replica} {
			dir, err := os.MkdirTemp(root, "")
			w.must(err)
			defer os.RemoveAll(dir)
			opened, err := Open(dir, w.limit)
			w.must(err)
			opened.maxEntries = w.maxEntries
			*s = &server{Spool: opened, synced: map[string]int64{}}
			defer func() { (*s).Close() }()
		}
		w.newSession()
		receive := func(*rapid.T) {
			for range rapid.IntRange(1, 6).Draw(t, "frames") {
				w.receive()
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"receive": receive, "receive more": receive,
			"break the stream": func(*rapid.T) { w.leader.stream = nil },
			"apply": func(*rapid.T) {
				offer, received := w.reader.Offer(w.applied, rapid.Int64Range(0, 100).Draw(t, "budget"))
				if offer <= w.applied {
					return
				}
				if err := w.apply(offer); errors.Is(err, context.Canceled) && offer <= received {
					t.Fatalf("%v was received, and could not be read", offer)
				} else if err != nil {
					w.newSession()
				}
			},
			"publish": func(*rapid.T) {
				w.head = w.applied
				w.leader.Release(lineage, position(w.head))
			},
			"start a session":   func(*rapid.T) { w.newSession() },
			"sync":              func(*rapid.T) { w.sync(w.leader); w.sync(w.replica) },
			"lose power":        func(*rapid.T) { w.losePower(w.leader); w.newSession() },
			"lose its replica":  func(*rapid.T) { w.losePower(w.replica) },
			"relay":             func(*rapid.T) { w.relay(w.leader, w.replica) },
			"pull from replica": func(*rapid.T) { w.relay(w.replica, w.leader) },
			"move the leader": func(*rapid.T) {
				w.reader.Close()
				w.leader, w.replica = w.replica, w.leader
				w.leader.stream = nil
				w.newSession()
			},
		})
		w.newSession()
		if received := w.leader.Holding().Received; received > w.head {
			w.must(w.apply(received))
		}
	})
}
