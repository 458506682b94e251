package timekeeper_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// These tests run the extension's rules for a whole fleet in simulated time, and let the barrier choose among the lines. Nothing in them
// depends on the machine's speed. Times are in microseconds.

const (
	ms       = 1000
	slotSpan = 5 * ms
	grid     = 20 * ms
	// A fleet runs for length, and is judged after settling.
	length, settling = 20_000 * ms, 1000 * ms
)

// slot is what a node meets for slotSpan. testdata/node.c reads a row of them.
type slot struct {
	ClockError, Flush, Behind int32
	// Ways lead to the three timekeepers, the oldest first. The first runs on the first node.
	Ways [3]way
}

// way has the trips of a question and of its answer. A negative Out loses the question.
type way struct{ Out, Back int32 }

// world gives a node's slot. It is called in the order of time.
type world func(node, at int) slot

type mark struct {
	node     int
	at, line fleet.Timestamp
	runs     fleet.Runs
}

// outcome is how a fleet has fared.
type outcome struct {
	// added has, for each line and sorted, how much later than the last node's mark there was a sound line at or above it.
	added []fleet.Timestamp
	// widths are the nodes' means of the time between their offsets, sorted. advice is the most by which a timekeeper was told to move.
	widths []fleet.Timestamp
	advice fleet.Timestamp
	// broken counts the lines at which some node's clock was wrong.
	broken int
}

func (o outcome) addedAt(share float64) fleet.Timestamp {
	return o.added[int(share*float64(len(o.added)-1))]
}

func buildNode(t *testing.T) string {
	headers, err := exec.Command(cmp.Or(os.Getenv("PG_CONFIG"), "pg_config"), "--includedir-server").Output()
	pgtest.Must(t, err)
	program := filepath.Join(t.TempDir(), "node")
	compile := exec.Command("cc", "-O1", "-D_GNU_SOURCE", "-I../../extension/src", "-I"+strings.TrimSpace(string(headers)), "-o", program, "testdata/node.c")
	if out, err := compile.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// simulate fails if a node calls a line sound at which its clock was wrong.
func simulate(t *testing.T, nodes int, w world) (o outcome) {
	t.Parallel()
	program := buildNode(t)
	var marks []mark
	for node := range nodes {
		slots := make([]slot, length/slotSpan)
		for i := range slots {
			slots[i] = w(node, i*slotSpan)
		}
		input, err := binary.Append(nil, binary.NativeEndian, slots)
		pgtest.Must(t, err)
		command := exec.Command(program, strconv.Itoa(-min(node, 1)))
		command.Stdin = bytes.NewReader(input)
		output, err := command.Output()
		pgtest.Must(t, err)
		var claimed fleet.Runs
		for text := range strings.Lines(string(output)) {
			words := strings.Fields(text)
			number := func(i int) fleet.Timestamp {
				n, _ := strconv.ParseInt(words[i], 10, 64)
				return fleet.Timestamp(n)
			}
			switch words[0] {
			case "mark":
				m := mark{node: node, at: number(1), line: number(2)}
				for i := 3; i < len(words); i += 3 {
					run := fleet.Run{Life: int64(number(i)), From: number(i + 1), Through: number(i + 2)}
					m.runs, claimed = append(m.runs, run), claimed.With(run)
				}
				marks = append(marks, m)
			case "broken":
				if o.broken++; slices.ContainsFunc(claimed, func(r fleet.Run) bool { return r.From < number(1) && number(1) <= r.Through }) {
					t.Errorf("node %d has called the line %d sound, at which its clock was wrong", node, number(1))
				}
			case "width":
				o.widths = append(o.widths, number(1))
			case "advice":
				o.advice = max(o.advice, number(1))
			}
		}
	}
	o.added = addedByVerdicts(nodes, marks)
	slices.Sort(o.widths)
	t.Logf("verdicts add %d, %d and %d ms at the median, p99 and most; offsets lie %.1f ms apart on the median node, and %.1f on the worst",
		o.addedAt(0.5)/ms, o.addedAt(0.99)/ms, o.addedAt(1)/ms, float64(o.widths[nodes/2])/ms, float64(o.widths[nodes-1])/ms)
	return o
}

func addedByVerdicts(nodes int, marks []mark) (added []fleet.Timestamp) {
	slices.SortStableFunc(marks, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	order := barrier.OrderOf(fleet.Role{Nodes: []fleet.NodeName{"a", "b"}, Grid: fleet.Grid(grid * time.Microsecond)}.Upgrade(), 0)
	marked, runs := make([]fleet.Timestamp, nodes), make([]fleet.Runs, nodes)
	var markedAt []fleet.Timestamp // by all, for each line
	var sound fleet.Timestamp
	advance := func(to, at fleet.Timestamp) {
		for ; sound < to; sound += grid {
			if sound >= settling {
				added = append(added, at-markedAt[sound/grid])
			}
		}
	}
	for _, m := range marks {
		before := slices.Min(marked)
		marked[m.node] = m.line
		runs[m.node] = slices.DeleteFunc(runs[m.node], func(r fleet.Run) bool { return r.Through <= sound })
		for _, run := range m.runs {
			runs[m.node] = runs[m.node].With(run)
		}
		for line := before; line < slices.Min(marked); line += grid {
			markedAt = append(markedAt, m.at)
		}
		advance(order.Highest(runs, sound+1, slices.Min(marked)), m.at)
	}
	advance(slices.Min(marked), marks[len(marks)-1].at)
	slices.Sort(added)
	return added
}

// network draws delays like those of busy virtual machines: around a median, with a long tail. journal/lines-that-are-not-sound.md has real ones.
type network struct{ *rand.Rand }

func newNetwork() network { return network{rand.New(rand.NewPCG(1, 2))} }

func (n network) delay(median float64) int32 { return int32(median * math.Exp(0.9*n.NormFloat64())) }

// slot has the delays of a node's own machine, which all its datagrams share, and those of each timekeeper's.
func (n network) slot(node int, own float64, keepers [3]float64) slot {
	s := slot{Flush: 300 + n.delay(own)}
	out, back := 500+n.delay(own), 500+n.delay(own)
	for k, theirs := range keepers {
		s.Ways[k] = way{out + n.delay(theirs), back + n.delay(theirs)}
	}
	if node == 0 {
		s.Ways[0] = way{50, 50}
	}
	return s
}

func (o outcome) expectAtMost(t *testing.T, p99, most fleet.Timestamp) {
	t.Helper()
	if o.addedAt(0.99) > p99 || o.addedAt(1) > most {
		t.Errorf("verdicts may add %d ms at p99, and %d at most", p99/ms, most/ms)
	}
}

func TestBusyTimekeepersDoNotHoldRepliesWhileOneIsQuick(t *testing.T) {
	n := newNetwork()
	o := simulate(t, 60, func(node, _ int) slot { return n.slot(node, 300, [3]float64{2500, 2500, 200}) })
	o.expectAtMost(t, 60*ms, 100*ms)
	if width := o.widths[len(o.widths)/2]; width > 9*ms {
		t.Errorf("the offsets lie %d µs apart", width)
	}
}

// Each of a dozen nodes is starved for a third of the time, in spells of about half a second.
func TestTheDoubtsOfStarvedNodesDoNotAddUp(t *testing.T) {
	n := newNetwork()
	var starved bool
	simulate(t, 60, func(node, _ int) slot {
		if starved = node%5 == 1 && (starved && n.IntN(100) > 0 || !starved && n.IntN(200) == 0); starved {
			return n.slot(node, 10*ms, [3]float64{500, 500, 500})
		}
		return n.slot(node, 300, [3]float64{500, 500, 500})
	}).expectAtMost(t, 500*ms, 700*ms)
}

// It is near to its own agent, which is far from all the others.
func TestAStarvedFirstNodeHasATimekeeperInCommonWithTheRest(t *testing.T) {
	n := newNetwork()
	simulate(t, 20, func(node, _ int) slot {
		if node == 0 {
			return n.slot(node, 12*ms, [3]float64{0, 200, 200})
		}
		return n.slot(node, 300, [3]float64{12 * ms, 200, 200})
	}).expectAtMost(t, 300*ms, 400*ms)
}

// Questions queue before the oldest timekeeper, so its clock seems ahead. A step of the others would end every run against them.
func TestUnevenDelaysMakeNoTimekeeperStep(t *testing.T) {
	n := newNetwork()
	o := simulate(t, 4, func(node, _ int) slot {
		s := n.slot(node+1, 100, [3]float64{100, 100, 100})
		s.Ways[0].Out += 9 * ms
		return s
	})
	if o.advice > 2*ms {
		t.Errorf("a timekeeper was told to move by %d µs", o.advice)
	}
}

func TestANodeMayLackTheTimekeeperThatIsQuickestForTheOthers(t *testing.T) {
	n := newNetwork()
	simulate(t, 60, func(node, _ int) slot {
		s := n.slot(node, 300, [3]float64{2500, 2500, 200})
		if node == 7 {
			s.Ways[2].Out = -1
		}
		return s
	}).expectAtMost(t, 400*ms, 500*ms)
}

func TestTheQuickestTimekeeperMayDie(t *testing.T) {
	n := newNetwork()
	simulate(t, 60, func(node, at int) slot {
		s := n.slot(node, 300, [3]float64{2500, 2500, 200})
		if at > length/2 {
			s.Ways[2].Out = -1
		}
		return s
	}).expectAtMost(t, 300*ms, 500*ms)
}

func TestClocksMayRunSomePercentFastOrSlow(t *testing.T) {
	n := newNetwork()
	simulate(t, 20, func(node, at int) slot {
		s := n.slot(node, 100, [3]float64{100, 100, 100})
		s.ClockError = int32(at / 100 * (node%9 - 4))
		return s
	}).expectAtMost(t, 100*ms, 200*ms)
}

// Half of the nodes' clocks only jump ahead, and the others only lose time, as in a pause.
func TestNoLineIsCalledSoundAtWhichAClockWasWrong(t *testing.T) {
	n := newNetwork()
	var errors [40]int32
	o := simulate(t, len(errors), func(node, _ int) slot {
		s := n.slot(node, float64(int(100)<<(node/2%7)), [3]float64{2500, 500, 200})
		if n.IntN(100) == 0 {
			errors[node] += min(n.delay(6*ms), 100*ms) * int32(node%2*2-1)
		}
		s.ClockError, s.Behind = errors[node], int32(node%3*15*ms)
		return s
	})
	if o.broken < 100 {
		t.Errorf("clocks were wrong at only %d lines, so little was tested", o.broken)
	}
}
