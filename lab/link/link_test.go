package link

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// These tests assert only lower bounds on time, which a busy machine cannot break. The benchmarks show the accuracy.
const (
	patience = time.Minute
	// quiet is how long a test listens to be satisfied that nothing comes.
	quiet = 300 * time.Millisecond
)

var (
	east = Place{Site: "east", Node: "east-n0"}
	west = Place{Site: "west", Node: "west-n0"}
)

func conditions(delay time.Duration, bandwidth int64, cuts ...Cut) Conditions {
	return Conditions{Cuts: cuts, Paths: []Path{{"east", "west", delay, bandwidth, 0}, {"west", "east", delay, bandwidth, 0}}}
}

func bothWays() []Cut { return []Cut{{"east", "west"}, {"west", "east"}} }

// wire is a link with one route, from east to a listener in west.
type wire struct {
	*Link
	t       testing.TB
	address string
	target  *net.TCPListener
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newWire(t testing.TB, c Conditions) *wire {
	listen := func() *net.TCPListener {
		port := must(claim.ReservePort()) // so that nobody else answers there once it is closed
		t.Cleanup(port.Close)
		return must(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port.First}))
	}
	entrance := listen()
	w := &wire{Link: New(c, slog.New(slog.DiscardHandler)), t: t, address: entrance.Addr().String(), target: listen()}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		w.Serve(ctx, []Route{{
			Listener: entrance, Target: w.target.Addr().String(), To: west, From: func(*net.TCPConn) (Place, bool) { return east, true },
		}})
	})
	t.Cleanup(func() { cancel(); serving.Wait(); w.target.Close() })
	return w
}

func (w *wire) own(conn net.Conn) *net.TCPConn {
	w.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	return conn.(*net.TCPConn)
}

func (w *wire) dial() *net.TCPConn { return w.own(must(net.Dial("tcp", w.address))) }

func (w *wire) accept() *net.TCPConn {
	_ = w.target.SetDeadline(time.Now().Add(patience))
	return w.own(must(w.target.Accept()))
}

// connect gives both ends of a connection that has carried bytes each way.
func (w *wire) connect() (caller, callee *net.TCPConn) {
	caller, callee = w.dial(), w.accept()
	send(caller, "?")
	w.expect(callee, "?")
	send(callee, "!")
	w.expect(caller, "!")
	return caller, callee
}

func send(conn net.Conn, text string) { must(io.WriteString(conn, text)) }

func (w *wire) expect(conn net.Conn, want string) {
	w.t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		w.t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func (w *wire) expectSilence(conn net.Conn) {
	w.t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(quiet))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		w.t.Fatalf("read %d bytes and %v; want silence", n, err)
	}
	_ = conn.SetReadDeadline(time.Now().Add(patience))
}

func (w *wire) expectAtLeast(since time.Time, want time.Duration) {
	w.t.Helper()
	if took := time.Since(since); took < want {
		w.t.Fatalf("took %v; want at least %v", took, want)
	}
}

func TestAConnectionPaysForItsHandshakeAndEveryCrossing(t *testing.T) {
	t.Parallel()
	const delay = 30 * time.Millisecond
	w := newWire(t, conditions(delay, 0))
	began := time.Now()
	caller, callee := w.connect()
	w.expectAtLeast(began, 4*delay)
	began = time.Now()
	send(callee, "last words")
	callee.Close()
	if got := must(io.ReadAll(caller)); string(got) != "last words" {
		t.Fatalf("read %q", got)
	}
	w.expectAtLeast(began, delay)
}

func TestCongestionAddsDelayAndALostPacketCostsATimeout(t *testing.T) {
	const delay = 30 * time.Millisecond
	c := conditions(delay, 0)
	c.Congested = []Path{{From: "east", To: "west", Delay: time.Hour}, {From: "east", To: "west", Delay: delay, Loss: 0.1}}
	lost := 0
	for range 10_000 {
		if took := c.path(east, west).crossing(); took >= 6*delay+leastResendAfter {
			lost++
		} else if took != 2*delay {
			t.Fatalf("a packet took %v", took)
		}
	}
	if lost < 700 || lost > 1300 || c.path(west, east).crossing() != delay {
		t.Fatalf("%d of 10,000 packets were lost, and the way back takes %v", lost, c.path(west, east).crossing())
	}
}

func TestAPartitionHoldsBytesAndHidesTheEnd(t *testing.T) {
	t.Parallel()
	const delay = 20 * time.Millisecond
	for name, linger := range map[string]int{"close": -1, "reset": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWire(t, conditions(delay, 0))
			caller, callee := w.connect()
			w.Set(conditions(delay, 0, bothWays()...))
			send(callee, "held")
			w.expectSilence(caller)
			_ = callee.SetLinger(linger)
			callee.Close()
			send(caller, "into the void")
			w.expectSilence(caller)

			healed := time.Now()
			w.Set(conditions(delay, 0))
			got, err := io.ReadAll(caller)
			if errors.Is(err, os.ErrDeadlineExceeded) || string(got) != "held" {
				t.Fatalf("after healing, read %q and %v", got, err)
			}
			w.expectAtLeast(healed, delay)
		})
	}
}

func TestAPartitionHidesARefusal(t *testing.T) {
	t.Parallel()
	for _, cuts := range [][]Cut{bothWays(), bothWays()[:1], bothWays()[1:]} {
		w := newWire(t, conditions(0, 0, cuts...))
		w.target.Close()
		caller := w.dial()
		w.expectSilence(caller)
		w.Set(conditions(0, 0))
		if _, err := caller.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("after healing, read %v", err)
		}
	}
}

func TestACallerWhoGaveUpWasNeverConnected(t *testing.T) {
	t.Parallel()
	w := newWire(t, conditions(0, 0, bothWays()...))
	impatient, patient := w.dial(), w.dial()
	send(impatient, "stale")
	send(patient, "fresh")
	_ = impatient.CloseWrite()
	_, _ = io.ReadAll(impatient) // until the link has dropped it
	w.Set(conditions(0, 0))
	w.expect(w.accept(), "fresh")
}

func TestACutIsForOneDirectionAndOnePlace(t *testing.T) {
	t.Parallel()
	w := newWire(t, conditions(0, 0))
	caller, callee := w.connect()
	w.Set(conditions(0, 0, Cut{"east-n0", "west"}, Cut{"west-n1", "east"}, Cut{"west", "witness"}))
	send(caller, "held")
	send(callee, "passes")
	w.expect(caller, "passes")
	w.expectSilence(callee)
}

func TestTheCapIsSharedByAllConnections(t *testing.T) {
	t.Parallel()
	const rate, each, connections = 2 << 20, 256 << 10, 4
	w := newWire(t, conditions(time.Millisecond, rate))
	began := time.Now()
	var all sync.WaitGroup
	for range connections {
		caller, callee := w.dial(), w.accept()
		all.Go(func() { must(caller.Write(make([]byte, each))) })
		all.Go(func() { must(io.CopyN(io.Discard, callee, each)) })
	}
	all.Wait()
	w.expectAtLeast(began, time.Second*each*connections/rate)
}

func TestAFullWindowBlocksTheSender(t *testing.T) {
	t.Parallel()
	w := newWire(t, conditions(0, 0))
	caller, _ := w.connect()
	w.Set(conditions(0, 0, bothWays()...))
	_ = caller.SetWriteDeadline(time.Now().Add(2 * time.Second))
	if n, err := caller.Write(make([]byte, 8*window)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the link swallowed %d bytes: %v", n, err)
	}
}

func TestBytesSurviveChangingConditions(t *testing.T) {
	t.Parallel()
	w := newWire(t, conditions(0, 0))
	caller, callee := w.connect()
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	seed := pgtest.Seed(t)
	all.Go(func() {
		random := rand.New(rand.NewPCG(seed, 0))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		for sleep(ctx, upTo(20*time.Millisecond)) {
			w.Set(conditions(upTo(10*time.Millisecond), random.Int64N(3)*50<<20, bothWays()[random.IntN(3):]...))
		}
		w.Set(conditions(0, 0))
	})
	all.Go(func() { must(io.Copy(callee, struct{ io.Reader }{callee})); _ = callee.CloseWrite() })
	sent, received := sha256.New(), sha256.New()
	all.Go(func() {
		defer stop()
		source, random := rand.NewChaCha8([32]byte{}), rand.New(rand.NewPCG(seed, 1))
		for range 2000 {
			must(io.CopyN(io.MultiWriter(caller, sent), source, 1+random.Int64N(1<<random.IntN(19))))
		}
		_ = caller.CloseWrite()
	})
	must(io.Copy(received, caller))
	all.Wait()
	if !bytes.Equal(sent.Sum(nil), received.Sum(nil)) {
		t.Fatal("the echo differs")
	}
}

func TestASocketIsTracedToItsProcess(t *testing.T) {
	t.Parallel()
	w := newWire(t, conditions(0, 0))
	w.own(must(net.Dial("tcp", w.target.Addr().String())))
	conn := w.accept()
	socket := must(FarEnd(conn))
	own := Place{Node: "own"}
	if place, found := NewSearch().Holder(socket, maps.All(map[Place]int{{Node: "parent"}: os.Getppid(), own: os.Getpid()})); !found || place != own {
		t.Errorf("%+v is traced to %+v", socket, place)
	}
	if place, found := NewSearch().Holder(socket, maps.All(map[Place]int{{Node: "parent"}: os.Getppid()})); found {
		t.Errorf("%+v is traced to %+v", socket, place)
	}
	if slow := must(farEndFromProc(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))); slow != socket {
		t.Errorf("/proc gives %+v, and sock_diag %+v", slow, socket)
	}
}

func TestCallersWhoComeTogetherShareOneSearch(t *testing.T) {
	t.Parallel()
	const callers = 50
	w := newWire(t, conditions(0, 0))
	search, own := NewSearch(), Place{Node: "own"}
	var looks atomic.Int32
	pids := func(yield func(Place, int) bool) {
		looks.Add(1)
		yield(own, os.Getpid())
	}
	search.turn <- struct{}{} // as if a pass were under way
	var all sync.WaitGroup
	for range callers {
		w.own(must(net.Dial("tcp", w.target.Addr().String())))
		socket := must(FarEnd(w.accept()))
		all.Go(func() {
			if place, _ := search.Holder(socket, pids); place != own {
				t.Errorf("%+v is traced to %+v", socket, place)
			}
		})
	}
	for waiting := 0; waiting < callers; time.Sleep(time.Millisecond) {
		search.mu.Lock()
		waiting = len(search.waiting)
		search.mu.Unlock()
	}
	<-search.turn
	if all.Wait(); looks.Load() != 1 {
		t.Errorf("the processes were searched %d times", looks.Load())
	}
}

func BenchmarkRoundTripOf80ms(b *testing.B) {
	w := newWire(b, conditions(40*time.Millisecond, 0))
	caller, callee := w.connect()
	var trips []time.Duration
	for b.Loop() {
		began := time.Now()
		send(caller, "?")
		w.expect(callee, "?")
		send(callee, "!")
		w.expect(caller, "!")
		trips = append(trips, time.Since(began))
	}
	slices.Sort(trips)
	b.ReportMetric(trips[len(trips)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(trips[len(trips)*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkThroughputAt80ms(b *testing.B) {
	for name, rate := range map[string]int64{"uncapped": 0, "100MB": 100e6, "10MB": 10e6} {
		b.Run(name, func(b *testing.B) {
			w := newWire(b, conditions(40*time.Millisecond, rate))
			caller, callee := w.connect()
			go func() {
				for block := make([]byte, 1<<20); ; {
					if _, err := caller.Write(block); err != nil {
						return
					}
				}
			}()
			block := make([]byte, 1<<20)
			b.SetBytes(int64(len(block)))
			for b.Loop() {
				must(io.ReadFull(callee, block))
			}
		})
	}
}
