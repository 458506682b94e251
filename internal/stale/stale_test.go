package stale

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// history is every state that a deployment's etcd has had, oldest first.
type history []Etcd

func begin() history {
	identity := fleet.Identity{ID: "1", Since: 1}
	return history{{Role: fleet.Role{Epoch: 1, Reign: 1, Identity: identity, Nodes: []fleet.NodeName{"a"}, Revision: 1}, Cluster: "1"}}
}

var events = []string{"publish", "abort", "failover", "rebuild"}

func (h history) then(event string) history {
	e, now := h[len(h)-1], time.Unix(int64(len(h)), 0)
	if event == "publish" {
		e.Head = e.Head.Next(e.Role.Epoch, fleet.TimestampAt(now), 1, fleet.Digest{}, now)
		return append(h, e)
	}
	e.Role.Epoch++
	e.Role.Revision++
	switch event {
	case "failover":
		e.Role.Reign = e.Role.Epoch
	case "rebuild":
		e.Cluster = fmt.Sprint(e.Role.Epoch)
		e.Role.Identity = fleet.Identity{ID: e.Cluster, Since: e.Role.Epoch, At: fleet.TimestampAt(now)}
		e.Role.Revision = 1
	}
	return append(h, e)
}

// witness remembers etcd as it was in one state. kind is standby, primary, agent or coordinator.
func witness(kind string, node fleet.NodeName, saw Etcd) Witness {
	w := Witness{Name: strings.TrimSpace(kind + " " + string(node)), Node: node}
	switch kind {
	case "standby":
		w.Pinned, w.Point = saw.Role.Version(), saw.Head.Number
	case "primary":
		w.Pinned, w.Led, w.LeasedFrom = saw.Role.Version(), fleet.Led{Reign: saw.Role.Reign, IdentityAt: saw.Role.Identity.At}, saw.Cluster
	default:
		w.Overheard, w.Follows = saw.Head, saw.Role
	}
	return w
}

// Each file in testdata tells one story. Run with -rewrite to record a new one.
//
//	publish, abort, failover, rebuild       etcd goes on
//	snapshot, restore, empty                etcd is saved, goes back to that, or loses everything
//	standby|primary|agent node=A            one that answers, and has seen etcd as it is now
//	coordinator [far]
//	silence                                 all of those stop answering
//	judge rule=NAME [disbelieve=A]
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		h := begin()
		var saved Etcd
		var witnesses []Witness
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				cmd, args, err := datadriven.ParseLine(strings.TrimSpace(line))
				if err != nil {
					t.Fatal(err)
				}
				event, now := datadriven.TestData{CmdArgs: args}, h[len(h)-1]
				var node, rule string
				_ = event.MaybeScanArgs(t, "node", &node) || event.MaybeScanArgs(t, "disbelieve", &node)
				switch cmd {
				case "snapshot":
					saved = now
				case "restore":
					h = append(h, saved)
				case "empty":
					h = append(h, Etcd{})
				case "silence":
					witnesses = nil
				case "standby", "primary", "agent", "coordinator":
					w := witness(cmd, fleet.NodeName(node), now)
					w.Far = event.HasArg("far")
					witnesses = append(witnesses, w)
				case "judge":
					event.ScanArgs(t, "rule", &rule)
					rules := map[string]Rule{"anyone": Anyone(), "promoting": Promoting(fleet.NodeName(node)), "opening": Opening()}
					fmt.Fprintf(&out, "%s: %s\n", rule, describe(Judge(now, rules[rule], witnesses...)))
				default:
					if !slices.Contains(events, cmd) {
						t.Fatalf("unknown event %q", cmd)
					}
					h = h.then(cmd)
				}
			}
			return out.String()
		})
	})
}

func describe(v Verdict) string {
	switch {
	case v.Stale:
		return "stale, since " + v.Fact()
	case v.OneShort:
		return "passes, unless the far coordinators object"
	case len(v.Claims) > 0:
		return "passes, although " + v.Claims[0].Fact
	}
	return "passes"
}

// Each seed draws a history, and witnesses that last heard of etcd at any moment of it.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(5_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := begin()
		for range random.IntN(8) {
			h = h.then(events[max(0, random.IntN(len(events)+2)-2)])
		}
		now, restored := h[len(h)-1], h[random.IntN(len(h))]
		var witnesses []Witness
		knowsMore := false // some server has stored what the restored etcd lacks
		for range random.IntN(6) {
			kind, saw := []string{"standby", "primary", "agent", "coordinator"}[random.IntN(4)], h[random.IntN(len(h))]
			w := witness(kind, fleet.NodeName(rune('a'+random.IntN(3))), saw)
			if kind == "coordinator" {
				w.Node, w.Far = "", random.IntN(2) == 0
			}
			witnesses = append(witnesses, w)
			knowsMore = knowsMore || w.Pinned.Epoch > restored.Role.Epoch || w.Point > restored.Head.Number
		}
		require := func(holds bool, promise string) {
			if !holds {
				t.Fatalf("seed %d: %s", seed, promise)
			}
		}

		for _, rule := range []Rule{Anyone(), Promoting(""), Opening()} {
			require(len(Judge(now, rule, witnesses...).Claims) == 0, "nobody honest contradicts an etcd that has not gone back")
			verdict, shuffled := Judge(restored, rule, witnesses...), slices.Clone(witnesses)
			random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
			require(Judge(restored, rule, shuffled...).Stale == verdict.Stale, "the order of the answers does not matter")
		}
		require(!knowsMore || Judge(restored, Anyone(), witnesses...).Stale, "one server that knows more is enough")
		losesSomething := slices.ContainsFunc(witnesses, func(w Witness) bool {
			return w.Point > restored.Head.Number || w.Led.Reign > restored.Role.Reign || w.Pinned.Since > restored.Role.Identity.Since
		})
		require(!losesSomething || Judge(restored, Promoting(""), witnesses...).Stale, "no handoff passes over sync points, writes or a later etcd unasked")

		far := witness("coordinator", "", h.then("publish")[len(h)])
		far.Far, far.Follows.Revision, far.Follows.Identity = true, 1000, restored.Role.Identity
		if verdict := Judge(restored, Opening(), witnesses...); !verdict.Stale {
			require(verdict.OneShort == Judge(restored, Opening(), append(witnesses, far)...).Stale, "the far coordinators are asked just when they could decide")
		}

		// A thief makes up a future, and speaks for all of one node.
		forged := slices.Clone(h)
		for range 1 + random.IntN(3) {
			forged = forged.then(events[random.IntN(len(events))])
		}
		for _, kind := range []string{"standby", "primary", "agent"} {
			witnesses = append(witnesses, witness(kind, "stolen", forged[len(forged)-1]))
		}
		require(!Judge(now, Promoting("stolen"), append(witnesses, witness("standby", "honest", now))...).Stale, "one stolen node cannot block a failover")
		require(!Judge(now, Opening(), append(witnesses, witness("coordinator", "", now))...).Stale, "one stolen node cannot keep another closed")
	}
}
