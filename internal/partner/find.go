package partner

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// A reply waits this long for the partner before it also asks for a renewal.
	nearPatience = 50 * time.Millisecond
	farPatience  = 500 * time.Millisecond
	// askNextAfter is how long a candidate may take before the next is asked as well. A far one is asked only after farPatience.
	askNextAfter = 100 * time.Millisecond
	// demotedFor is how long a candidate that was too slow stays behind the others of its region.
	demotedFor = 10 * time.Second
)

// Found is a partner that has agreed to attend a server. The zero Found stands for none.
type Found struct {
	Name   string
	Secret int64
	// Clock is the partner's own, in microseconds.
	Clock    int64
	Edition  Edition
	Serial   []byte // of its newest note, or nil
	Patience time.Duration
	// Line is where commits send their datagrams, if there is a LineKey. A far partner has none.
	Line    netip.AddrPort
	LineKey []byte
}

// Finder chooses one server's partner, anew for each lease. The zero Finder is ready, and belongs to one goroutine.
type Finder struct {
	// Machine is ThisMachine as the server sees it, or empty.
	Machine string

	// beside says, of each candidate that has answered, whether it was then on the server's machine.
	beside       map[string]bool
	demotedUntil map[string]time.Time
	editions     map[string]int64
}

// Editions gives the last Edition that each of these partners has shown, of those that have been found.
func (f *Finder) Editions(names []string) map[string]int64 {
	shown := maps.Clone(f.editions)
	maps.DeleteFunc(shown, func(name string, _ int64) bool { return !slices.Contains(names, name) })
	return shown
}

// Demote puts a candidate behind the others of its region for a while.
func (f *Finder) Demote(name string) {
	if f.demotedUntil == nil {
		f.demotedUntil = map[string]time.Time{}
	}
	f.demotedUntil[name] = time.Now().Add(demotedFor)
}

// StayingWith puts a server's present partner first, if that is a neighbour. One neighbour is as good as another, and going back to one that
// has been slow would only meet its next stall. A coordinator is left as soon as a neighbour will do.
func StayingWith(present string, candidates []Candidate) []Candidate {
	at := slices.IndexFunc(candidates, func(c Candidate) bool { return c.Name == present && !c.Far && !c.Fallback })
	if at < 0 {
		return candidates
	}
	return slices.Concat(candidates[at:at+1], candidates[:at], candidates[at+1:])
}

func (f *Finder) inOrder(candidates []Candidate) []Candidate {
	now := time.Now()
	rank := func(c Candidate) (rank int) {
		if c.Far {
			rank = 2
		}
		if now.Before(f.demotedUntil[c.Name]) {
			rank++
		}
		return rank
	}
	return slices.SortedStableFunc(slices.Values(candidates), func(a, b Candidate) int { return cmp.Compare(rank(a), rank(b)) })
}

// Find gives the first candidate that agrees to attend the server for a span of time. It gives none if all fail, or ctx ends.
func (f *Finder) Find(ctx context.Context, t *transport.Transport, candidates []Candidate, server config.Server, span time.Duration) Found {
	return f.find(ctx, t, candidates, &wire.AttendRequest{Server: string(server.Name), ForMs: span.Milliseconds()})
}

// FindClock gives the clock of the first near candidate that answers, and the line on which the server's readers can ask for it again.
func (f *Finder) FindClock(ctx context.Context, t *transport.Transport, candidates []Candidate, server config.Server) Found {
	near := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.Far })
	return f.find(ctx, t, near, &wire.AttendRequest{Server: string(server.Name), OnlyClock: true})
}

func (f *Finder) find(ctx context.Context, t *transport.Transport, candidates []Candidate, request *wire.AttendRequest) Found {
	var reached sync.Map // the address of each candidate that has answered
	found := f.first(ctx, candidates, func(ctx context.Context, c Candidate) (*wire.Attendance, error) {
		conn, err := t.Shared(c.Address)
		if err != nil {
			return nil, err
		}
		var at peer.Peer
		defer func() { reached.Store(c.Name, at.Addr) }()
		return wire.NewPartnerClient(conn).Attend(ctx, request, grpc.Peer(&at))
	})
	at, _ := reached.Load(found.Name)
	if address, known := at.(*net.TCPAddr); known {
		found.Line = address.AddrPort()
	}
	return found
}

// passesOver applies the rule of Candidates to one that turns out to run on the server's machine, under another name or in another container.
func (f *Finder) passesOver(c Candidate, machine string, all []Candidate) bool {
	if f.beside == nil {
		f.beside = map[string]bool{}
	}
	f.beside[c.Name] = c.apart && machine != "" && machine == f.Machine
	return f.beside[c.Name] && slices.ContainsFunc(all, func(other Candidate) bool { return other.apart && !f.beside[other.Name] })
}

// first asks the candidates in turn, and does not wait for one that hangs.
func (f *Finder) first(ctx context.Context, candidates []Candidate, ask func(context.Context, Candidate) (*wire.Attendance, error)) Found {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		place      int
		attendance *wire.Attendance
		err        error
	}
	candidates = f.inOrder(candidates)
	answers := make(chan answer, len(candidates))
	failed := map[int]bool{}
	for asked := 0; len(failed) < len(candidates); {
		// A far candidate's turn does not come early just because one of those before it has failed.
		var turn <-chan time.Time
		switch {
		case asked == len(candidates):
		case asked == len(failed):
			turn = time.After(0)
		case candidates[asked].Far:
			turn = time.After(farPatience)
		default:
			turn = time.After(askNextAfter)
		}
		select {
		case <-ctx.Done():
			return Found{}
		case <-turn:
			go func(place int) {
				attendance, err := ask(ctx, candidates[place])
				answers <- answer{place, attendance, err}
			}(asked)
			asked++
		case a := <-answers:
			if a.err != nil || f.passesOver(candidates[a.place], a.attendance.Machine, candidates) {
				failed[a.place] = true
				continue
			}
			for place, overtaken := range candidates[:a.place] {
				if !failed[place] {
					f.Demote(overtaken.Name)
				}
			}
			found := Found{Name: candidates[a.place].Name, Secret: a.attendance.Secret, Clock: a.attendance.Clock, Edition: Edition(a.attendance.Edition), Serial: a.attendance.Serial, Patience: nearPatience}
			if candidates[a.place].Far {
				found.Patience = farPatience
			} else {
				found.LineKey = a.attendance.LineKey
			}
			if f.editions == nil {
				f.editions = map[string]int64{}
			}
			f.editions[found.Name] = a.attendance.Edition
			return found
		}
	}
	return Found{}
}
